//! Collections of up to thousands of members, which commands change in many places at once.

use rand::seq::IndexedRandom;
use tenure_audit::{Recording, Role};
use tenure_fleet::Port;

use crate::faults::Fault;
use crate::memory_faults::MemoryFault;
use crate::trial::*;

/// The any-key port's node is the last.
fn start() -> (Trial, Recording, Port) {
    let mut trial = Trial::start(3, |config| {
        (config.memory_nodes, config.copies, config.memory_bytes) = (3, Some(2), 256 * MIB);
        (config.init_flags, config.cuttable_links) = (vec!["--partitions=16".into()], true);
    });
    let port = trial.add_any_key_node();
    trial.settle();
    trial.await_safety();
    let recording = trial.record(|options| {
        options.roles.push(Role::SteadyAnyKey(port.address));
        (options.collections, options.largest_value) = (true, 40_000);
    });
    (trial, recording, port)
}

#[test]
fn collections_stay_whole_while_compute_nodes_fail() {
    let (mut trial, recording, _port) = start();
    for fault in Fault::shuffled(1) {
        let victim = *trial.compute_nodes()[..3].choose(&mut rand::rng()).unwrap();
        fault.strike(&mut trial, victim, &recording);
        trial.settle();
        await_service(&recording);
    }
    trial.judge(recording);
}

#[test]
fn collections_stay_whole_while_memory_nodes_fail() {
    let (mut trial, recording, _port) = start();
    for fault in MemoryFault::shuffled() {
        let victim = *trial.memory_nodes().choose(&mut rand::rng()).unwrap();
        let beside = *trial.compute_nodes()[..3].choose(&mut rand::rng()).unwrap();
        fault.begin(&mut trial, victim, &[beside]);
        await_brief_service(&recording);
        trial.fleet.restart(beside).unwrap();
        fault.end(&mut trial, victim);
    }
    trial.judge(recording);
}
