//! Compute nodes that freeze, die, or lose the pool while they own keys.

use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tenure_audit::{Operation, Outcome, Role, slot, tag};
use tenure_fleet::NodeId::Compute;

use crate::faults::Fault;
use crate::stale_reads::StaleReads;
use crate::trial::*;

#[test]
fn an_owner_woken_after_its_keys_moved_and_their_space_was_reused_does_no_harm() {
    const POOL_BYTES: u64 = 96 * MIB;
    let mut trial = Trial::start(3, |config| config.memory_bytes = POOL_BYTES / 2);
    let (sleeper, address) = (Compute(0), trial.address(Compute(0)));
    let recording = trial.record(|options| options.roles.extend([Role::Loyal(address); 4]));
    for round in rounds(1) {
        let mut reads = StaleReads::prepare(&mut trial, sleeper, round);
        trial.fleet.freeze(sleeper).unwrap();
        reads.send(&mut trial);
        let filler = "x".repeat(128 << 10);
        for write in 0..2 * POOL_BYTES as usize / filler.len() {
            assert_eq!(trial.call(&["SET", &format!("filler:{}", write % 100), &filler]), ok());
        }
        trial.fleet.thaw(sleeper).unwrap();
        reads.forbid_old_values();
        await_service(&recording);
    }
    trial.settle();
    await_service(&recording);
    trial.judge(recording);
}

/// The partitions that the nodes' logs say were taken from `owner`.
fn taken_from(trial: &Trial, owner: SocketAddr) -> Vec<u16> {
    let logs = trial.compute_logs();
    let lines = logs.lines().filter(|line| line.contains(&format!("from=\"{owner}\"")));
    let entries = lines.filter_map(|line| line.split_once("took over a partition partition="));
    entries.map(|(_, entry)| entry.split(' ').next().unwrap().parse().unwrap()).collect()
}

/// A slot map cannot say which keys are the victim's: the balancer may be giving it more as it fails.
#[test]
fn other_owners_keys_meet_no_error_when_a_node_dies_or_freezes() {
    const PARTITIONS: u16 = 16;
    for round in rounds(2) {
        let mut trial =
            Trial::start(4, |config| config.init_flags = vec!["--partitions".into(), PARTITIONS.to_string()]);
        trial.settle();
        let victim = *trial.compute_nodes().choose(&mut rand::rng()).unwrap();
        let recording = trial.record(|options| options.timeout = Duration::from_secs(2));
        if round % 2 == 0 { trial.fleet.kill(victim) } else { trial.fleet.freeze(victim) }.unwrap();
        await_service(&recording);
        let record = trial.judge(recording);
        let address = trial.address(victim);
        let lost = taken_from(&trial, address);
        assert!((1..=usize::from(PARTITIONS) / 2).contains(&lost.len()), "took over {lost:?}");
        let is_victims = |operation: &Operation| {
            let partition = slot(&tag(record.seed, operation.group)) / (16_384 / PARTITIONS);
            operation.node == address || lost.contains(&partition)
        };
        let is_harmed = |operation: &&Operation| match &operation.outcome {
            Outcome::Answered(_) => false,
            Outcome::Refused(error) => !error.starts_with("MOVED") && !is_victims(operation),
            Outcome::Unknown(_) => !is_victims(operation),
        };
        if let Some(operation) = record.operations.iter().find(is_harmed) {
            trial.fail(&record, &format!("another owner's key was not served: {operation:?}"));
        }
    }
}

fn suffer_every_compute_fault(threads: usize) {
    let mut trial = Trial::start(1, |config| {
        (config.threads, config.cuttable_links) = (threads, true);
        config.init_flags = vec!["--partitions".into(), "64".into()];
    });
    let ports = [(); 3].map(|()| trial.add_any_key_node());
    trial.settle();
    let recording = trial.record(|options| {
        options.roles.extend(ports.iter().flat_map(|port| [Role::AnyKey(port.address); 2]));
    });
    for fault in Fault::shuffled(2) {
        let victim = *trial.compute_nodes().choose(&mut rand::rng()).unwrap();
        fault.strike(&mut trial, victim, &recording);
        await_service(&recording);
    }
    trial.settle();
    trial.judge(recording);
}

#[test]
fn nodes_die_freeze_leave_and_are_cut_off_behind_any_key_ports() {
    suffer_every_compute_fault(1);
}

#[test]
fn nodes_of_three_threads_die_freeze_leave_and_are_cut_off() {
    suffer_every_compute_fault(3);
}
