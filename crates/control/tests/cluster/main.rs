//! The control plane steering real partitions through joins, leaves and faults.

mod harness;
mod holder;

use std::collections::BTreeMap;
use std::time::Duration;

use harness::{Cluster, Order, PARTITIONS, Status, is_whole};

#[test]
fn a_fleet_grows_and_shrinks_by_handover() {
    let mut cluster = Cluster::start(2, 2);
    cluster.add(6);
    let statuses = cluster.wait_until_balanced();
    assert!((2..8).all(|joiner| statuses[&joiner].stats.moves_in > 0));
    cluster.remove(0..6, || Order::Leave);
    cluster.wait_until_balanced();
    cluster.wait_for("the leavers to be delisted", |statuses| {
        statuses.values().all(|it| it.workers_listed == 2)
    });
}

#[test]
fn a_leaver_keeps_each_partition_until_a_slow_receiver_has_it() {
    let mut cluster = Cluster::start(2, 2);
    let before = cluster.wait_until_balanced();
    cluster.tell(1, Order::Dawdle(std::time::Duration::from_secs(11)));
    cluster.remove([0], || Order::Leave);
    let moves = cluster.wait_until_balanced()[&1].stats.moves_in - before[&1].stats.moves_in;
    assert!(moves >= before[&0].held.len() as u64, "only {moves} were handed over");
}

#[test]
fn a_dead_workers_partitions_are_shared_and_its_cell_is_reused() {
    let mut cluster = Cluster::start(3, 4);
    let victim = (cluster.planner() + 1) % 4;
    cluster.remove([victim], || Order::Crash);
    let statuses = cluster.wait_until_balanced();
    assert!(statuses.values().filter(|status| status.stats.takeovers > 0).count() >= 2);
    let statuses = cluster.wait_for("its cell to be freed", |_| cluster.occupied_cells() == 3);
    let lowest_free = (0..).find(|cell| statuses.values().all(|status| status.cell != Some(*cell)));
    cluster.add(1);
    assert_eq!(cluster.wait_until_balanced()[&4].cell, lowest_free);
}

#[test]
fn each_planner_in_turn_is_killed() {
    let mut cluster = Cluster::start(3, 4);
    for suspected in [true, false, true] {
        let planner = cluster.planner();
        cluster.remove([planner], || Order::Crash);
        for number in cluster.statuses().into_keys().filter(|_| suspected) {
            cluster.tell(number, Order::Suspect(planner));
        }
        cluster.wait_until_balanced();
    }
}

#[test]
fn a_frozen_planner_is_evicted_and_joins_again() {
    let cluster = Cluster::start(3, 3);
    let (frozen, (thaw, thawed)) = (cluster.planner(), std::sync::mpsc::channel());
    cluster.tell(frozen, Order::Freeze(thawed));
    cluster.wait_for("eviction", |statuses| {
        let others = statuses.iter().filter(|(number, _)| **number != frozen).map(|(_, status)| status);
        is_whole(others.clone()) && others.into_iter().all(|status| status.workers_listed == 2)
    });
    drop(thaw);
    cluster.wait_until_balanced();
    cluster
        .wait_for("one planner", |statuses| statuses.values().filter(|it| it.stats.is_planner).count() == 1);
}

#[test]
fn a_fleet_that_crashes_whole_is_replaced() {
    let mut cluster = Cluster::start(1, 3);
    cluster.remove(0..3, || Order::Crash);
    cluster.memory[0].restart();
    cluster.add(2);
    cluster.wait_until_balanced();
}

#[test]
fn a_fleet_that_leaves_whole_releases_everything() {
    let mut cluster = Cluster::start(2, 3);
    cluster.remove(0..3, || Order::Leave);
    assert_eq!((cluster.occupied_cells(), cluster.owned_partitions()), (0, 0));
    cluster.add(1);
    cluster.wait_until_balanced();
}

#[test]
fn one_board_member_is_enough_to_replace_a_planner() {
    let mut cluster = Cluster::with_copies(1, 4, 3);
    let (planner, reachable) = (cluster.planner(), cluster.homed_on(2..4));
    cluster.memory[..2].iter_mut().for_each(|node| node.stop());
    cluster.remove([planner], || Order::Crash);
    cluster.wait_for("the partitions of the live homes", |statuses| {
        reachable.iter().all(|id| statuses.values().any(|it| it.held.contains(id)))
    });
    cluster.memory[..2].iter_mut().for_each(|node| node.restart());
    cluster.wait_until_balanced();
}

#[test]
fn a_busy_partition_gets_a_worker_to_itself_only_once_that_is_short_of_capacity() {
    let cluster = Cluster::start(2, 3);
    // The levelling that follows a join is over by then.
    std::thread::sleep(Duration::from_secs(3));
    let before = cluster.wait_until_balanced();
    cluster
        .loads
        .lock()
        .unwrap()
        .extend((0..PARTITIONS).map(|id| (id, [if id == 30 { 100_000 } else { 1000 }, 0])));
    std::thread::sleep(Duration::from_secs(3));
    assert!(cluster.statuses().iter().all(|(number, status)| status.held == before[number].held));
    cluster.tell((0..3).find(|number| before[number].held.contains(&30)).unwrap(), Order::FallBehind);
    cluster.wait_for("its owner to be cleared", |statuses| {
        is_whole(statuses.values()) && statuses.values().any(|status| status.held == [30])
    });
}

#[test]
fn costly_partitions_are_spread_once_their_worker_is_strained() {
    let cluster = Cluster::start(2, 4);
    let statuses = cluster.wait_until_balanced();
    let strained = (cluster.planner() + 1) % 4;
    let costly = &statuses[&strained].held;
    let load = |id| (id, [10_000, if costly.contains(&id) { 90_000 } else { 0 }]);
    cluster.loads.lock().unwrap().extend((0..PARTITIONS).map(load));
    cluster.tell(strained, Order::FallBehind);
    cluster.wait_for("no worker to have over half of them", |statuses| {
        let has_few = |held: &[u16]| 2 * held.iter().filter(|id| costly.contains(id)).count() <= costly.len();
        is_whole(statuses.values()) && statuses.values().all(|status| has_few(&status.held))
    });
}

#[test]
fn a_lone_survivor_takes_all_that_it_reaches_with_no_keeper_and_no_planner() {
    let mut cluster = Cluster::with_copies(1, 7, 12);
    let (survivor, reachable) = ((cluster.planner() + 1) % 12, cluster.homed_on(3..7));
    cluster.memory[..3].iter_mut().for_each(|node| node.stop());
    cluster.remove((0..12).filter(|&number| number != survivor), || Order::Crash);
    cluster.wait_for("the partitions of the live homes", |statuses| {
        reachable.iter().all(|id| statuses[&survivor].routed_here.contains(id))
    });
    cluster.memory[..3].iter_mut().for_each(|node| node.restart());
    cluster.wait_until_balanced();
}

#[test]
fn a_relay_that_is_cut_from_the_owner_is_none_until_it_reaches_it_again() {
    let cluster = Cluster::start(2, 6);
    let owner_in = |statuses: &BTreeMap<usize, Status>| (0..6).find(|it| statuses[it].held.contains(&0));
    let owner = owner_in(&cluster.wait_until_balanced()).unwrap();
    cluster.tell(owner, Order::FallBehind);
    cluster.tell(owner, Order::Flood);
    // It is not one of the owner's witnesses.
    let relay = (owner + 1) % 6;
    let is_relay = |statuses: &BTreeMap<usize, Status>| statuses[&relay].relays.contains(&relay);
    let statuses = cluster.wait_for("it to be a relay", is_relay);
    assert_eq!(owner_in(&statuses), Some(owner));
    cluster.tell(relay, Order::Reach(owner, false));
    cluster.wait_for("it to be dropped", |statuses| !is_relay(statuses));
    for _ in 0..100 {
        std::thread::sleep(Duration::from_millis(20));
        let statuses = cluster.statuses();
        assert!(!is_relay(&statuses) && !statuses[&relay].relays.is_empty(), "{statuses:#?}");
    }
    cluster.tell(relay, Order::Reach(owner, true));
    cluster.wait_for("it to be a relay again", is_relay);
}
