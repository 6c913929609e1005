//! What the pool says of its exposure, and what it does about it while no command runs.

use super::*;

const KEYS: Range<usize> = 0..1000;

impl Site {
    pub(super) fn states(&self) -> String {
        let nodes = self.status()["memory_nodes"].take();
        Vec::from_iter(nodes.as_array().into_iter().flatten().filter_map(|node| node["state"].as_str()))
            .join(" ")
    }

    fn reading(&self, name: &str) -> u64 {
        let Reply::Bulk(info) = call(self.port.address, &["INFO"]) else { panic!("INFO failed") };
        let info = String::from_utf8_lossy(&info);
        info.lines().find_map(|line| line.strip_prefix(&format!("{name}:"))?.parse().ok()).unwrap()
    }

    pub(super) fn with_pool<T: 'static>(&self, act: impl AsyncFnOnce(Pool) -> T + 'static) -> T {
        let addresses = Vec::from_iter(self.memory.iter().map(|node| node.address.to_string()));
        block_on(async move { act(Pool::open(&addresses, &Secrets::default()).await.unwrap()).await })
            .unwrap()
    }

    /// With no compute node to do the work, so that all of it is left.
    fn begin(&mut self, command: &str) -> Tenure {
        self.compute = None;
        let tool = Tenure::start(&self.line(command));
        self.await_status("repairing");
        tool
    }
}

#[test]
fn what_has_its_other_copy_on_a_node_that_is_down_is_exposed() {
    let mut site = Site::new(&[1, 2, 3], 32, "");
    site.write(KEYS);
    assert_eq!(site.await_status("can_lose_a_zone")["exposed_bytes"], 0);
    assert_eq!(site.reading("exposed_bytes"), 0);
    site.stop(&[0]);
    let (status, all) = (site.status(), (KEYS.len() * VALUE_BYTES) as u64);
    let exposed = status["exposed_bytes"].as_u64().unwrap();
    assert!((all / 2..all * 3 / 2).contains(&exposed) && status["can_lose_a_zone"] == false, "{status}");
    eventually("the owner's count", || (site.reading("exposed_bytes") > all / 2).then_some(()));
    site.start(0);
    assert_eq!(site.await_status("can_lose_a_zone")["exposed_bytes"], 0);
}

#[test]
fn a_zone_can_be_lost_only_of_three_and_with_room_to_spare() {
    let site = Site::new(&[1; 4], 16, "--zones a,a,b,b");
    let status = site.await_status(SAFE);
    assert!(status["can_lose_a_zone"] == false && status["zone_warning"].to_string().contains("three zones"));

    let site = Site::new(&[1; 3], 16, "--zones a,b,c");
    site.await_status("can_lose_a_zone");
    site.write(0..site.reading("pool_capacity_without_a_zone_bytes") as usize / VALUE_BYTES + 50);
    assert_eq!(site.await_status(SAFE)["can_lose_a_zone"], false);
    assert!(succeeds(&site.line("status")).contains("of memory nodes to each zone"));
}

#[test]
fn a_drain_goes_on_without_its_command_unless_it_is_cancelled() {
    let mut site = Site::new(&[1; 4], 32, "");
    site.write(KEYS);
    site.await_status(SAFE);
    let mut drain = site.begin("repair --drain 1");
    assert!(succeeds(&site.line("repair --cancel")).contains("Memory node 1 stays"));
    site.restart_compute();
    assert!(!drain.wait().success() && drain.output().contains("memory node 1 is still in the pool"));
    site.read_without(&[0], KEYS);
    assert_eq!(site.await_status(SAFE)["repairing"], false);
    assert_eq!(site.states(), "up up up up");

    drop(site.begin("repair --drain 1"));
    site.restart_compute();
    eventually("the drain's end", || (site.status()["repairing"] == false).then_some(()));
    assert_eq!(site.states(), "up up up");
    site.read_without(&[1, 2], KEYS);
}

#[test]
fn a_standing_order_repairs_one_loss_after_another_while_the_rest_have_room() {
    // Two copies fit on three nodes, and not on two.
    const KEYS: Range<usize> = 0..3400;
    let mut site = Site::new(&[1; 5], 16, "");
    site.write(KEYS);
    site.await_status(SAFE);
    succeeds(&site.line("repair --after 1s"));
    for (member, left) in [(0, "up up up up"), (1, "up up up")] {
        site.stop(&[member]);
        eventually("the loss", || (site.states() == left).then_some(()));
        assert_eq!(site.await_status(SAFE)["exposed_bytes"], 0);
    }
    site.stop(&[2]);
    site.compute.as_ref().unwrap().expect("is not declared lost: the pool holds");
    assert_eq!(site.states(), "down up up");
    site.restart_compute();
    site.read(KEYS);
    succeeds(&site.line("repair --after never"));
    assert_eq!(site.status()["repair_after_seconds"], Value::Null);
}

#[test]
fn a_node_that_the_standing_order_gave_up_rejoins_empty_and_gets_its_share_back() {
    const KEYS: Range<usize> = 0..3000;
    let mut site = Site::new(&[1; 4], 16, "");
    site.write(KEYS);
    let before = site.await_status(SAFE)["memory_nodes"][1].take();
    succeeds(&site.line("repair --after 2s"));
    site.stop(&[1]);
    eventually("the loss", || (site.states() == "up up up").then_some(()));
    site.start(1);
    site.memory[1].process.as_ref().unwrap().expect("starting empty");
    eventually("its share", || (site.live_bytes(1) > KEYS.len() * VALUE_BYTES / 3).then_some(()));
    let after = site.await_status(SAFE)["memory_nodes"][1].take();
    assert_eq!((&after["id"], &after["partitions"]), (&before["id"], &before["partitions"]));
    succeeds(&site.line("repair --after never"));
    site.read_without(&[2], KEYS);
}

/// The standing order has given up node 1, whose disk has the only sound copy of some values.
fn site_without_the_sound_copy() -> Site {
    let mut site = Site::new(&[1; 4], 16, "");
    site.write(KEYS);
    site.await_status(SAFE);
    succeeds(&site.line("repair --after 2s"));
    site.damage_values(0);
    site.stop(&[1]);
    eventually("the loss", || (site.states() == "up up up").then_some(()));
    site
}

#[test]
fn a_returning_disk_is_kept_while_the_pool_has_damage() {
    let mut site = site_without_the_sound_copy();
    site.start(1);
    site.memory[1].process.as_ref().unwrap().expect("its disk is kept: `tenure check` does not pass");
    fails(&site.line("check"), "is invalid");
    assert!(succeeds(&site.line("accept-loss --member 1")).contains("Nothing was given up"));
    site.restart_compute();
    site.read(KEYS);
    succeeds(&site.line("repair"));
    site.memory[1].process.as_ref().unwrap().expect("starting empty");
}

/// The original is stopped. The clone runs, and awaits node 3 at the original's address.
fn original_and_clone() -> (Site, Site) {
    let mut site = Site::new(&[1; 4], 16, "");
    site.write(KEYS);
    site.await_status(SAFE);
    site.compute = None;
    site.stop(&[0, 1, 2, 3]);
    let mut clone = Site::uninitialised(&[1; 4], 16);
    clone.stop(&[0, 1, 2, 3]);
    clone.memory[3].address = site.memory[3].address;
    for member in 0..4 {
        let [from, to] = [&site, &clone].map(|site| site.memory[member].directory.path());
        assert!(Command::new("cp").arg("-rT").args([from, to]).status().unwrap().success());
        clone.start(member);
    }
    // For node 3 its directory keeps the original's address.
    for node in &clone.memory[..3] {
        succeeds(&clone.line(&format!("move-memory --address {}", node.address)));
    }
    clone.restart_compute();
    clone.await_status(SAFE);
    succeeds(&clone.line("repair --after 2s"));
    clone.stop(&[3]);
    eventually("the loss", || (clone.states() == "up up up").then_some(()));
    clone.await_status(SAFE);
    (site, clone)
}

#[test]
fn a_clone_that_takes_an_empty_node_of_the_original_does_not_take_its_compute_nodes() {
    let (mut site, mut clone) = original_and_clone();
    assert_eq!(call(clone.port.address, &["SET", "0", "the clone's"]), Reply::Status("OK".into()));
    site.memory[3].directory = TempDir::new().unwrap();
    (0..4).for_each(|member| site.start(member));
    clone.compute.as_ref().unwrap().expect("has rejoined empty");

    site.restart_compute();
    eventually("a refusal", || {
        let reply = Client::connect(site.port.address).ok().and_then(|mut it| it.call(&["GET", "0"]).ok());
        assert_ne!(reply, Some(Reply::Bulk("the clone's".into())));
        site.compute.as_ref()?.output().contains("this pool runs twice").then_some(())
    });
    assert_ne!(site.status()[SAFE], true);

    clone.compute = None;
    clone.stop(&[0, 1, 2]);
    site.stop(&[3]);
    site.memory[3].directory = TempDir::new().unwrap();
    site.start(3);
    site.restart_compute();
    succeeds(&site.line("repair"));
    site.read(KEYS);
}

#[test]
fn a_running_clone_cannot_have_a_disk_of_the_original_erased() {
    let (mut site, _clone) = original_and_clone();
    (0..4).for_each(|member| site.start(member));
    site.restart_compute();
    let has_verdict = |log: &String| log.contains("starting empty") || log.contains("its disk is kept");
    let log =
        eventually("its verdict", || Some(site.memory[3].process.as_ref()?.output()).filter(has_verdict));
    assert!(!log.contains("starting empty"), "{log}");
    site.memory[3].process.as_ref().unwrap().expect("Is a copy of this pool running?");
    site.read_without(&[2], KEYS);
    site.read_without(&[0], KEYS);
}

#[test]
fn an_operator_who_declares_a_node_lost_after_the_standing_order_did_keeps_its_disk() {
    let mut site = Site::new(&[1; 4], 16, "");
    site.await_status(SAFE);
    succeeds(&site.line("repair --after 2s"));
    site.stop(&[1]);
    eventually("the loss", || (site.states() == "up up up").then_some(()));
    // With no planner, a summons can be made in good faith, and sent too late.
    site.compute = None;
    site.start(1);
    site.with_pool(async |pool| {
        let returner = pool.returner(MemberId(1)).await.unwrap();
        tenure_partition::declare_lost(&pool, MemberId(1), None).await.unwrap();
        assert_eq!(pool.awaited(), []);
        returner.summon().await.unwrap();
    });
    site.memory[1].process.as_ref().unwrap().expect("its disk is kept");
}

#[test]
fn no_disk_is_awaited_for_erasure_once_a_loss_has_been_accepted_without_it() {
    let mut site = site_without_the_sound_copy();
    site.compute = None;
    let awaited = || site.with_pool(async |pool| pool.awaited());
    assert_eq!(awaited(), [MemberId(1)]);
    let damaged = site.json("check --json")["damaged_members"].take();
    let member = damaged.as_array().unwrap().iter().find(|&member| member != 1).unwrap();
    succeeds(&site.line(&format!("accept-loss --member {member}")));
    assert_eq!(awaited(), []);
}

#[test]
fn a_distant_memory_node_is_checked_when_it_restarts() {
    let mut site = Site::new(&[1; 3], 32, "");
    site.write(0..200);
    site.await_status(SAFE);
    site.delay_ms = 150;
    site.start(2);
    // Only one who waits for a node tests it, and the first writes may pass it over as being down.
    eventually("it to lag", || {
        site.write(200..220);
        site.compute.as_ref()?.output().contains("a memory node lags").then_some(())
    });
    site.start(2);
    site.await_status(SAFE);
}

#[test]
fn a_drain_straight_after_an_addition_waits_for_the_seats_that_this_moves() {
    let mut site = Site::new(&[1, 1, 2, 2], 16, "");
    site.write(KEYS);
    site.await_status(SAFE);
    drop(site.begin("repair --drain 3"));
    succeeds(&site.line("repair --cancel"));
    succeeds(&site.start_another(3, ""));
    let mut drain = Tenure::start(&site.line("repair --drain 3"));
    drain.expect("waiting for seats");
    site.restart_compute();
    assert!(drain.wait().success(), "{}", drain.output());
    site.stop(&[3]);
    site.read(KEYS);
}
