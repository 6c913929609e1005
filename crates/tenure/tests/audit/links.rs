//! Links that stay bad for far longer than the promised 5 s.

use std::thread::sleep;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use tenure_audit::{Reply, SlotMap};
use tenure_fleet::NodeId::{Compute, Memory};

use crate::trial::*;

/// No outage is as long as a node that is late with its beats is waited for, and no return is long enough
/// for much to get through.
#[test]
fn an_owner_whose_links_flap_loses_its_keys_until_they_are_steady() {
    const SPAN: Duration = Duration::from_secs(15);
    let mut trial = Trial::start(3, |config| config.cuttable_links = true);
    trial.settle();
    let recording = trial.record(|_| {});
    for _ in rounds(1) {
        let victim = *trial.compute_nodes().choose(&mut rand::rng()).unwrap();
        let other = trial.compute_nodes().into_iter().find(|&node| node != victim).unwrap();
        let (began, mut outage) = (Instant::now(), Duration::from_millis(350));
        while began.elapsed() < SPAN {
            trial.fleet.cut(victim).unwrap();
            sleep(outage);
            trial.fleet.heal(victim).unwrap();
            sleep(Duration::from_millis(30));
            outage = Duration::from_millis(1100);
            if began.elapsed() > Duration::from_secs(5) {
                let map = SlotMap::fetch(&mut trial.connect(other)).unwrap();
                assert_eq!(map.slots_of(trial.address(victim)), 0, "after {:?}", began.elapsed());
            }
        }
        trial.settle();
        await_service(&recording);
    }
    trial.judge(recording);
}

/// It stalls every node's links alike, and a takeover would mend nothing.
#[test]
fn a_memory_node_that_keeps_freezing_is_held_against_no_owner() {
    let mut trial = Trial::start(3, |config| config.memory_nodes = 4);
    trial.settle();
    let recording = trial.record(|_| {});
    for member in [Memory(0), Memory(3)] {
        for _ in rounds(6) {
            trial.fleet.freeze(member).unwrap();
            sleep_up_to(900);
            trial.fleet.thaw(member).unwrap();
            sleep_up_to(600);
        }
    }
    await_service(&recording);
    let record = trial.judge(recording);
    if trial.compute_logs().contains("took over a partition") {
        trial.fail(&record, "a node was blamed for a memory node's pauses");
    }
}

/// To the others this looks like a split, but there is nobody on the far side to send clients to. With two copies
/// there is nothing to tell.
#[test]
fn when_a_host_of_both_kinds_of_node_falls_silent_clients_are_told_the_cause() {
    let mut trial = Trial::start(3, |config| config.memory_nodes = 3);
    trial.settle();
    let (survivor, victim) = (Compute(0), Compute(2));
    let map = trial.map();
    let keys = (0..200).map(|key| key.to_string());
    let keys = Vec::from_iter(keys.filter(|key| map.node_for(key) == Some(trial.address(survivor))));
    let dead_end = trial.address(victim).to_string();
    for member in [0, 1, 2].map(Memory) {
        [victim, member].into_iter().for_each(|node| trial.fleet.freeze(node).unwrap());
        sleep(Duration::from_secs(5));
        let mut client = trial.connect(survivor);
        keys.iter().for_each(|key| client.queue(&["GET", key]));
        client.flush().unwrap();
        let errors = keys.iter().filter_map(|_| match client.receive().unwrap() {
            Reply::Error(error) => Some(error),
            _ => None,
        });
        let errors = Vec::from_iter(errors);
        [victim, member].into_iter().for_each(|node| trial.fleet.thaw(node).unwrap());
        assert!(!errors.iter().any(|error| error.ends_with(&dead_end)), "{errors:?}");
        if trial.copies == 2 {
            assert!(errors.iter().all(|error| error.starts_with("MOVED")), "{errors:?}");
            trial.await_safety();
        } else if errors.iter().any(|error| error.starts_with("TRYAGAIN") && error.contains("memory node")) {
            return;
        }
        trial.settle();
    }
    assert_eq!(trial.copies, 2, "no error named a memory node");
}
