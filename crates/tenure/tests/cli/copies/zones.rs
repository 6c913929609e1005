//! Copies and seats stay apart as a pool gains, moves and loses hosts and zones.

use super::*;

#[test]
fn a_pool_that_has_grown_from_one_host_survives_that_host() {
    let mut site = Site::new(&[1; 3], 32, "");
    site.write(0..500);
    for host in 2..5 {
        succeeds(&site.start_another(host, ""));
    }
    succeeds(&site.line("repair"));
    site.read_without(&[0, 1, 2], 0..500);
}

#[test]
fn a_first_host_that_goes_back_to_before_the_pool_grew_is_not_believed() {
    let mut site = Site::new(&[1; 3], 32, "");
    site.write(0..100);
    site.compute = None;
    site.stop(&[0, 1, 2]);
    let snapshots = [0, 1, 2].map(|member| {
        let (snapshot, disk) = (TempDir::new().unwrap(), site.memory[member].directory.path().join("disk"));
        assert!(Command::new("cp").arg("-a").arg(disk).arg(snapshot.path()).status().unwrap().success());
        site.start(member);
        snapshot
    });
    site.restart_compute();
    // So that the first host answers first.
    site.delay_ms = 5;
    for host in 2..4 {
        succeeds(&site.start_another(host, ""));
    }
    succeeds(&site.line("repair"));
    site.write(100..200);
    site.await_status(SAFE);
    (site.compute, site.delay_ms) = (None, 0);
    site.stop(&[0, 1, 2]);
    for (member, snapshot) in snapshots.into_iter().enumerate() {
        site.memory[member].directory = snapshot;
        site.start(member);
    }
    site.restart_compute();
    site.read(0..200);
}

#[test]
fn a_pool_that_has_gained_a_third_zone_survives_either_of_the_first() {
    let mut site = Site::new(&[1, 2, 3, 4], 32, "--zones x,x,y,y");
    site.write(0..500);
    succeeds(&site.start_another(5, "--zone z"));
    succeeds(&site.line("repair"));
    site.read_without(&[0, 1], 0..500);
    site.read_without(&[2, 3], 0..500);
}

#[test]
fn a_node_joins_a_pool_of_named_zones_only_with_a_zone_that_was_given_for_it() {
    let mut site = Site::new(&[1, 2, 3], 16, "--zones a,b,c");
    // Its members no longer show whether they ever had zones.
    (0..3).for_each(|member| site.move_to(member, 11 + member as u8));
    let line = site.start_another(4, "");
    let mut from_a_compute_node = Tenure::start_with(&line, |command| _ = command.env("TENURE_ZONE", "a"));
    assert!(!from_a_compute_node.wait().success());
    from_a_compute_node.expect("give --zone");
    succeeds(&format!("{line} --zone b"));
    site.restart_compute();
    let status = site.await_status("can_lose_a_zone");
    assert!(status["zones"] == 3 && status["zones_are_named"] == true, "{status}");
}

#[test]
fn hosts_that_a_pool_has_left_do_not_pass_for_zones() {
    let mut site = Site::new(&[1, 2, 3, 4], 16, "");
    (0..).zip([11, 11, 12, 13]).for_each(|(member, host)| site.move_to(member, host));
    let status = site.status();
    assert!(status["zones"] == 3 && status["zones_are_named"] == false, "{status}");
    succeeds(&site.start_another(14, ""));
}

#[test]
fn one_machine_does_not_pass_for_three_zones() {
    let mut site = Site::uninitialised(&[1; 3], 16);
    // It leads to this machine, and is not on loopback.
    let addresses = Vec::from_iter(site.memory.iter().map(|node| format!("0.0.0.0:{}", node.address.port())));
    site.listed = Some(addresses.join(","));
    succeeds(&site.line("init --zones a,b,c"));
    site.restart_compute();
    let status = site.await_status(SAFE);
    assert_eq!(status["can_lose_a_zone"], false);
    assert!(status["zone_warning"].as_str().unwrap().contains("run on one machine"), "{status}");
    eventually("the compute node to doubt the zones", || {
        let fields = Client::connect(site.port.address).ok()?.fields(&["INFO"]).ok()?;
        let shown = ["pool_zones_in_doubt", "pool_capacity_without_a_zone_bytes"].map(|name| &*fields[name]);
        (shown == ["1", "0"]).then_some(())
    });
}

#[test]
fn seats_that_no_owner_has_moved_yet_are_found_without_the_one_that_stays() {
    let mut site = Site::new(&[1; 3], 32, "");
    site.write(0..500);
    site.await_status(SAFE);
    site.compute = None;
    for host in 2..4 {
        succeeds(&site.start_another(host, ""));
    }
    site.stop(&[0]);
    site.restart_compute();
    site.read(0..500);
}

#[test]
fn compute_nodes_leave_each_other_alone_while_two_seats_have_yet_to_move() {
    let (mut site, other) = (Site::new(&[1; 3], 32, ""), port());
    site.write(0..100);
    site.compute = None;
    for host in 2..5 {
        succeeds(&site.start_another(host, ""));
    }
    site.restart_compute();
    let _other = Tenure::start(&site.line(&format!("compute --listen {} --threads 1", other.address)));
    site.await_status("ok");
    site.read(0..100);
}

#[test]
fn a_second_host_that_could_not_hold_a_copy_of_everything_is_refused() {
    let mut site = Site::new(&[1; 3], 16, "");
    site.write(0..3600);
    let mut refused = Tenure::start(&site.start_another(2, ""));
    assert!(!refused.wait().success());
    let advised = refused.output().split_once("--size of ").unwrap().1.split(' ').next().unwrap().parse();
    site.stop(&[2]);
    fails(&site.line(&format!("repair --lost 2 --address {}", site.memory[3].address)), "second host");
    site.start(2);
    site.memory.pop();
    site.mebibytes = advised.unwrap();
    succeeds(&site.start_another(2, ""));
    site.write(0..3600);
}

#[test]
fn a_move_to_a_second_host_that_could_not_hold_a_copy_of_everything_is_refused() {
    let mut site = Site::new(&[1; 3], 16, "");
    site.write(0..3600);
    site.start_on(2, 2);
    fails(&site.line(&format!("move-memory --address {}", site.memory[2].address)), "second host");
    site.start_on(2, 1);
    site.write(0..3600);

    (0..3).for_each(|member| site.start_on(member, 2));
    (0..3).for_each(|member| site.move_to(member, 2));
    site.restart_compute();
    site.write(0..3600);
}

#[test]
fn a_move_that_leaves_one_of_two_hosts_too_small_is_refused() {
    let mut site = Site::new(&[1, 1, 2, 2], 16, "");
    site.write(0..3600);
    site.start_on(3, 1);
    fails(
        &site.line(&format!("move-memory --address {}", site.memory[3].address)),
        "move more nodes at once",
    );
    site.start_on(2, 1);
    [2, 3].into_iter().for_each(|member| site.move_to(member, 1));
    site.restart_compute();
    site.write(0..3600);
}

#[test]
fn members_that_move_together_are_made_to_find_each_other() {
    let mut site = Site::new(&[1, 2, 3], 16, "");
    let former = site.line("move-memory");
    (0..3).for_each(|member| site.start_on(member, 11 + member as u8));
    fails(&format!("{former} --address {}", site.memory[0].address), "give --pool the addresses");
    (0..3).for_each(|member| site.move_to(member, 11 + member as u8));
    site.restart_compute();
    site.await_status(SAFE);
    for node in &site.memory {
        let status = succeeds(&format!("status --pool {}", node.address));
        assert!(site.memory.iter().all(|other| status.contains(&other.address.to_string())), "{status}");
    }
}

#[test]
fn two_lost_machines_are_given_up_though_their_replacements_have_other_addresses() {
    let mut site = Site::new(&[1, 2, 3], 16, "");
    site.write(0..100);
    site.await_status(SAFE);
    let mut flags = Vec::new();
    for member in [0, 1] {
        site.stop(&[member]);
        site.memory[member].directory = TempDir::new().unwrap();
        site.start_on(member, 4 + member as u8);
        flags.push(format!("--member {member} --address {}", site.memory[member].address));
    }
    fails(&site.line(&format!("accept-loss {}", flags[0])), "--member 1 --address NEW");
    succeeds(&site.line(&format!("accept-loss {}", flags.join(" "))));
    succeeds(&site.line("repair"));
    let read = |key: usize| (key, call(site.port.address, &["GET", &key.to_string()]));
    let kept = Vec::from_iter((0..100).map(read).filter(|(_, reply)| *reply != Reply::Nil));
    assert!(kept.len() > 30 && kept.iter().all(|(key, reply)| *reply == Reply::Bulk(value_of(*key).into())));
    site.write(0..100);
    site.read_without(&[2], 0..100);
}

#[test]
fn copies_and_seats_that_a_move_put_on_one_host_are_counted_and_separated() {
    let mut site = Site::new(&[1, 2, 3, 4], 32, "");
    site.write(0..500);
    site.move_to(1, 1);
    let is_counted = |status: &Value| status["ok"] == true && status["same_zone_bytes"].as_u64() > Some(0);
    assert_eq!(eventually("the count", || Some(site.status()).filter(is_counted))[SAFE], false);
    assert!(!succeeds(&site.line("repair")).contains("But"));
    assert_eq!(site.status()["same_zone_bytes"], 0);
    site.write(500..1000);
    site.read_without(&[0, 1], 0..1000);

    // The seats follow it back with no repair.
    site.await_status(SAFE);
    site.move_to(1, 2);
    site.read_without(&[0], 0..1000);
}

#[test]
fn a_drain_is_refused_if_the_data_would_not_fit_outside_the_largest_host() {
    let site = Site::new(&[1, 1, 1, 2, 3], 16, "");
    site.write(0..4200);
    site.await_status(SAFE);
    fails(&site.line("repair --drain 4"), "nothing was changed");
    succeeds(&site.line("repair --drain 0"));
}

#[test]
fn a_migration_goes_by_the_hosts_that_nodes_have_moved_to() {
    let mut site = Site::new(&[9; 9], 16, "--copies 1");
    site.write(0..300);
    site.compute = None;
    (0..9).for_each(|member| site.move_to(member, 1 + member as u8 / 3));
    succeeds(&site.line("migrate --copies 2"));
    site.restart_compute();
    succeeds(&site.line("repair"));
    site.read_without(&[6, 7, 8], 0..300);
}

#[test]
fn no_write_is_acknowledged_while_only_one_host_is_up() {
    let mut site = Site::new(&[1, 1, 2], 32, "");
    site.write(0..100);
    let status = site.await_status("ok");
    assert!(status[SAFE] == false && status["host_warning"].to_string().contains("but 2"), "{status}");
    site.stop(&[2]);
    site.read(0..100);
    let reply = Client::connect(site.port.address).unwrap().call(&["SET", "refused", "1"]);
    assert!(
        reply.as_ref().is_ok_and(|reply| matches!(reply, Reply::Error(_))) || reply.is_err(),
        "{reply:?}"
    );
    site.start(2);
    site.write(100..200);
    assert_eq!(site.json("check --json")["same_zone_bytes"], 0);
}

#[test]
fn copies_share_a_zone_while_no_other_is_in_service_and_repair_separates_them() {
    let mut site = Site::new(&[1; 3], 32, "--zones a,a,b");
    site.write(0..100);
    site.await_status(SAFE);
    site.memory[2].process.as_ref().unwrap().signal(Signal::STOP);
    site.write(100..400);
    site.start(2);
    eventually("the count", || (site.await_status(SAFE)["same_zone_bytes"].as_u64() > Some(0)).then_some(()));
    succeeds(&site.line("repair"));
    site.write(400..500);
    assert_eq!(site.json("check --json")["same_zone_bytes"], 0);
}

#[test]
fn zones_that_an_earlier_release_took_for_two_are_noticed_and_mended() {
    const KEYS: Range<usize> = 0..1000;
    let mut site = Site::uninitialised(&[1; 6], 16);
    let addresses = Vec::from_iter(site.memory.iter().map(|node| node.address.to_string()));
    let zones = Vec::from_iter("east, east, west, west, north, north\r".split(',').map(String::from));
    let options = Options { zones, partitions: Some(16), ..Options::default() };
    let init = async move { tenure_pool::init(&addresses, &Secrets::none(), &options, found_member).await };
    block_on(init).unwrap().unwrap();
    site.restart_compute();
    site.write(KEYS);
    assert_eq!(site.await_status(SAFE)["same_zone_bytes"], 0);
    site.compute = None;

    // The directory as format 3 wrote it, without the mark of a plain name.
    let addresses = Vec::from_iter(site.memory.iter().map(|node| node.address.to_string()));
    let unmark = async move {
        let pool = Pool::open_now(&addresses, &Secrets::none()).await.unwrap();
        for member in pool.members() {
            let link = pool.link(member, Lane::Bulk).await.unwrap();
            for address in (1..=6).map(|entry| 256 * entry) {
                let mut entry = link.read(address, 248).await.unwrap().to_vec();
                assert_eq!(std::mem::take(&mut entry[49]), 1);
                entry.extend(checksum(&entry).to_le_bytes());
                link.write(address, 256, entry.into()).await.unwrap();
            }
        }
    };
    block_on(unmark).unwrap();

    site.restart_compute();
    eventually("the count", || (site.status()["same_zone_bytes"].as_u64() > Some(0)).then_some(()));
    succeeds(&site.line("repair"));
    for zone in [[0, 1], [4, 5]] {
        site.read_without(&zone, KEYS);
    }
}

#[test]
fn an_outage_under_overwrites_puts_no_two_copies_in_one_zone() {
    const KEYS: usize = 4000;
    let mut site = Site::new(&[1; 6], 12, "--zones a,a,b,b,c,c");
    site.write(0..KEYS);
    let (address, is_over, batches) = (site.port.address, AtomicBool::new(false), AtomicUsize::new(0));
    let overwrite = || {
        while !is_over.load(SeqCst) {
            let tag = rand::random_range(0..64);
            let pair = |_| [format!("{{{tag}}}{}", rand::random_range(0..8)), value_of(0)];
            let words = Vec::from_iter(["MSET".into()].into_iter().chain((0..8).flat_map(pair)));
            _ = Client::connect(address).and_then(|mut client| {
                client.call(&words)?;
                let key = rand::random_range(0..KEYS);
                client.call(&["SET", &key.to_string(), &value_of(key)])
            });
            batches.fetch_add(1, SeqCst);
        }
    };
    let await_batches = |count| {
        let until = batches.load(SeqCst) + count;
        eventually("overwrites", || (batches.load(SeqCst) >= until).then_some(()));
    };
    thread::scope(|scope| {
        let outages = scope.spawn(|| {
            await_batches(2000);
            for member in 0..2 {
                site.stop(&[member]);
                await_batches(2000);
                site.start(member);
                site.await_status(SAFE);
            }
        });
        (0..8).for_each(|_| _ = scope.spawn(overwrite));
        let outcome = outages.join();
        is_over.store(true, SeqCst);
        outcome.unwrap();
    });
    for zone in [[2, 3], [4, 5], [0, 1]] {
        site.read_without(&zone, 0..KEYS);
    }
}

#[test]
fn where_one_zone_lacks_room_repair_makes_two_copies_and_says_so() {
    // Twice this is 72% of three nodes.
    const KEYS: usize = 4350;
    let mut site = Site::new(&[1; 4], 16, "--zones a,a,b,b");
    site.write(0..KEYS);
    site.await_status(SAFE);
    site.stop(&[1]);
    assert!(succeeds(&site.line("repair --lost 1 --wait 0s")).contains("in one zone"));
    site.write(KEYS..KEYS + 200);
    site.read_without(&[2], 0..KEYS + 200);
}

/// B720: the room that is held for the repair counts as room, and no member is filled while another has plenty.
#[test]
fn where_one_zone_lacks_room_and_the_other_is_uneven_repair_makes_two_copies() {
    const KEYS: usize = 4550;
    const WHILE_AWAY: usize = 1300;
    let mut site = Site::new(&[1; 4], 16, "--zones a,a,b,b");
    site.write(0..KEYS - WHILE_AWAY);
    site.await_status(SAFE);
    site.stop(&[3]);
    site.write(KEYS - WHILE_AWAY..KEYS);
    site.start(3);
    site.await_status(SAFE);
    site.stop(&[1]);
    assert!(succeeds(&site.line("repair --lost 1 --wait 0s")).contains("in one zone"));
    site.read_without(&[2], 0..KEYS);
}
