//! No failure or join copies a value: by the nodes' counters, and by searching the memory nodes' files.

use std::thread::sleep;
use std::time::Duration;

use tenure_fleet::Client;
use tenure_fleet::NodeId::{self, Compute, Memory};

use crate::ballast::{Ballast, holders, placement};
use crate::memory_faults::{MemoryFault, destroy};
use crate::trial::*;

fn add_member(trial: &mut Trial) {
    let joiner = trial.fleet.add_memory().unwrap();
    trial.settle();
    let added = trial.operate(&["add-memory", "--address", &trial.address(joiner).to_string()]);
    assert!(added.status.success(), "{added:?}");
}

#[test]
fn no_join_leave_or_failure_copies_a_value_to_another_memory_node() {
    let mut trial = Trial::start(2, |config| (config.memory_nodes, config.memory_bytes) = (3, 32 * MIB));
    let ballast = Ballast::store(&mut trial, 0..1000, 1000);
    let before = placement(&trial);
    for key in ballast.keys.clone() {
        // With two copies, a write that met a slow one was sent to a third node too.
        let count = holders(&before, key).len();
        assert!(if trial.copies == 1 { count == 1 } else { count >= 2 }, "{key} is on {count} nodes");
    }
    trial.fleet.add_compute().unwrap();
    trial.fleet.add_compute().unwrap();
    trial.settle();
    trial.fleet.kill(Compute(0)).unwrap();
    trial.settle();
    trial.fleet.terminate(Compute(1)).unwrap();
    trial.fleet.wait_for_exit(Compute(1)).unwrap();
    trial.fleet.restart(Memory(1)).unwrap();
    add_member(&mut trial);
    ballast.verify(&mut trial);
    assert_eq!(placement(&trial).difference(&before).count(), 0);
}

/// The relocated, the reappended and all the written bytes of the running compute nodes.
fn counters(trial: &mut Trial) -> [u64; 3] {
    let fields = |node| Client::connect(node).unwrap().fields(&["INFO"]).unwrap();
    let nodes = Vec::from_iter(trial.fleet.compute_addresses().into_iter().map(fields));
    ["relocated_bytes", "reappended_bytes", "pool_bytes_written"]
        .map(|name| nodes.iter().map(|fields| fields[name].parse::<u64>().unwrap()).sum())
}

/// The node that wrote the values is the first to die, so all the others' counters start from nothing.
#[test]
fn with_no_write_in_flight_only_a_repair_copies_values() {
    let mut trial = Trial::with_two_copies(1, 3);
    let ballast = Ballast::store(&mut trial, 0..500, 10_000);
    assert!(counters(&mut trial)[2] >= ballast.bytes());
    // A log that has been quiet for a moment records that nothing is in flight.
    sleep(Duration::from_secs(2));
    let before = placement(&trial);
    let assert_nothing_copied = |trial: &mut Trial, event: &str| {
        ballast.verify(trial);
        let [relocated, reappended, written] = counters(trial);
        assert_eq!((relocated, reappended), (0, 0), "after {event}");
        // Index pages and the first records of runs are written, but they are small.
        assert!(written < ballast.bytes() / 20, "{written} bytes were written after {event}");
    };
    let mut owner = Compute(0);
    let faults = [MemoryFault::Crash, MemoryFault::Freeze, MemoryFault::Cut];
    for (fault, member) in faults.into_iter().zip(trial.memory_nodes()) {
        let heir: NodeId = trial.fleet.add_compute().unwrap();
        trial.settle();
        fault.begin(&mut trial, member, &[owner]);
        assert_nothing_copied(&mut trial, &format!("a {fault:?} beside an owner's death"));
        fault.end(&mut trial, member);
        assert_nothing_copied(&mut trial, &format!("the end of a {fault:?}"));
        owner = heir;
    }
    for member in trial.memory_nodes() {
        trial.fleet.restart(member).unwrap();
        trial.await_safety();
    }
    add_member(&mut trial);
    assert_nothing_copied(&mut trial, "restarts and a join");
    trial.restart_everything();
    trial.settle();
    trial.await_safety();
    assert_nothing_copied(&mut trial, "a restart of everything");
    assert_eq!(placement(&trial).difference(&before).count(), 0);

    destroy(&mut trial, Memory(1));
    trial.fleet.restart(Memory(1)).unwrap();
    trial.await_listening(Memory(1));
    assert_nothing_copied(&mut trial, "the loss of a disk");
    // The same evidence does show copying, when there is some.
    trial.repair(&[]);
    assert!(counters(&mut trial)[2] > ballast.bytes() / 4);
    let after = placement(&trial);
    assert!(ballast.keys.clone().all(|key| holders(&after, key).len() >= 2));
}
