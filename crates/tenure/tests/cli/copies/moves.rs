//! Pools whose directories are all served at new addresses.

use super::*;

const KEYS: Range<usize> = 0..20;

fn stopped_pool() -> Site {
    let mut site = Site::new(&[1; 3], 16, "");
    site.write(KEYS);
    site.compute = None;
    site.stop(&[0, 1, 2]);
    site
}

/// A stopped pool, and a copy whose memory nodes run.
fn original_and_copy() -> (Site, Site) {
    let (original, mut copy) = (stopped_pool(), Site::uninitialised(&[1; 3], 16));
    copy.stop(&[0, 1, 2]);
    for member in 0..3 {
        let [from, to] = [&original, &copy].map(|site| site.memory[member].directory.path());
        assert!(Command::new("cp").arg("-rT").args([from, to]).status().unwrap().success());
        copy.start(member);
    }
    (original, copy)
}

#[test]
fn no_command_changes_a_pool_through_addresses_that_mix_it_with_its_copy() {
    let (mut original, mut copy) = original_and_copy();
    original.start(2);
    copy.start_another(1, "");
    let [first, second, spare] = [0, 1, 3].map(|member| copy.memory[member].address);
    for address in [first, second, original.memory[2].address] {
        let greet = || async move {
            Link::connect(&address.to_string(), &Secrets::none(), Rc::default()).await.is_ok()
        };
        eventually("a greeting", || block_on(greet()).unwrap().then_some(()));
    }
    copy.listed = Some(format!("{first},{second},{}", original.memory[2].address));
    for command in
        [&format!("add-memory --address {spare}"), "migrate --rename other", "accept-loss --member 0"]
    {
        fails(&copy.line(command), "may be copies");
    }
    original.start(0);
    original.start(1);
    assert_eq!(original.with_pool(async |pool| (pool.members().len(), pool.name())), (3, None));
}

#[test]
fn a_compute_node_that_finds_a_pool_beside_its_copy_names_both_and_serves_neither_for_good() {
    let (mut original, mut copy) = original_and_copy();
    copy.restart_compute();
    copy.compute.as_ref().unwrap().expect("run `tenure move-memory`");
    original.start(1);
    let (old, new) = (original.memory[1].address, copy.memory[1].address);
    let compute = copy.compute.as_mut().unwrap();
    compute.expect("this pool runs twice");
    compute.expect(&format!("memory node 1 is recorded at {old}, and has also run at {new}"));

    original.stop(&[1]);
    let reply = eventually("a reply", || Client::connect(copy.port.address).ok()?.call(&["GET", "0"]).ok());
    assert!(matches!(reply, Reply::Error(_)), "{reply:?}");
    compute.signal(Signal::TERM);
    assert!(!compute.wait().success());
    (0..3).for_each(|member| copy.move_to(member, 1));
    copy.restart_compute();
    copy.read(KEYS);
}

#[test]
fn a_move_waits_for_memory_nodes_that_have_changed_places_and_start_one_by_one() {
    let mut site = stopped_pool();
    let addresses = [1, 2, 0].map(|member| site.memory[member].address);
    site.memory.iter_mut().zip(addresses).for_each(|(node, address)| node.address = address);
    let moves = addresses.map(|address| site.line(&format!("move-memory --address {address} --wait 60s")));
    let mut first = Tenure::start(&moves[0]);
    first.expect("waiting");
    (0..3).for_each(|member| site.start(member));
    assert!(first.wait().success(), "{}", first.output());
    moves[1..].iter().for_each(|line| drop(succeeds(line)));
    site.restart_compute();
    site.read(KEYS);
}
