//! With two copies, one memory node at a time fails under load. No wait is excused.

mod crowded;

use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use tenure_audit::{Connection, Record, Reply};
use tenure_fleet::NodeId::{Compute, Memory};

use crate::ballast::{Ballast, holders, placement};
use crate::memory_faults::{MemoryFault, destroy};
use crate::trial::*;

/// The aim is 250 ms, but that needs an idle machine, so only the 5 s is asserted.
fn print_longest_wait(record: &Record, what: &str, span: &Range<u64>) {
    let waits = record.waits.iter().filter(|wait| wait.start < span.end && span.start < wait.end);
    let longest = waits.map(|wait| wait.end - wait.start).max().unwrap();
    println!("{}: {what}: longest wait {} ms", test_name(), longest / 1000);
}

/// Kills `compute_victims` of four compute nodes at the moment of each fault.
fn suffer_every_memory_fault(memory_nodes: usize, compute_victims: usize) -> (Trial, Record) {
    let mut trial = Trial::with_two_copies(4, memory_nodes);
    let ballast = Ballast::store(&mut trial, 0..200, 10_000);
    let recording = trial.record_every_partition();
    let mut spans = Vec::new();
    for fault in MemoryFault::shuffled() {
        let victim = Memory(rand::random_range(..memory_nodes));
        let beside = Vec::from_iter(trial.compute_nodes().sample(&mut rand::rng(), compute_victims).copied());
        println!("{}: {fault:?} of {victim}, beside {beside:?}, at {}", test_name(), recording.now());
        let began = recording.now();
        fault.begin(&mut trial, victim, &beside);
        await_brief_service(&recording);
        ballast.verify(&mut trial);
        beside.iter().for_each(|&node| trial.fleet.restart(node).unwrap());
        await_brief_service(&recording);
        fault.end(&mut trial, victim);
        trial.settle();
        spans.push((fault, began..recording.now()));
    }
    ballast.verify(&mut trial);
    let record = trial.judge(recording);
    spans.iter().for_each(|(fault, span)| print_longest_wait(&record, &format!("{fault:?}"), span));
    (trial, record)
}

#[test]
fn any_one_memory_node_may_fail_and_no_client_meets_an_error() {
    let (trial, record) = suffer_every_memory_fault(3, 0);
    trial.forbid_errors(&record);
}

#[test]
fn a_memory_node_of_three_and_half_the_compute_nodes_fail_together() {
    suffer_every_memory_fault(3, 2);
}

#[test]
fn a_memory_node_of_five_and_all_but_one_compute_node_fail_together() {
    suffer_every_memory_fault(5, 3);
}

/// What is written while one node is away must be on both others, so either can then be lost with every owner.
#[test]
fn writes_made_during_an_outage_outlive_either_node_that_took_them() {
    for (round, fault) in
        rounds(3).zip([MemoryFault::Crash, MemoryFault::Freeze, MemoryFault::Cut].iter().cycle())
    {
        let mut trial = Trial::with_two_copies(2, 3);
        let mut members = trial.memory_nodes();
        members.shuffle(&mut rand::rng());
        let (away, lost) = (members[0], members[1]);
        let recording = trial.record_every_partition();
        fault.begin(&mut trial, away, &[]);
        let ballast = Ballast::store(&mut trial, 0..200, 1000);
        let found = placement(&trial);
        for key in ballast.keys.clone() {
            let holders = holders(&found, key);
            assert!(
                members[1..].iter().all(|node| holders.contains(node)),
                "round {round}: {key} is on {holders:?}"
            );
        }
        fault.end(&mut trial, away);

        destroy(&mut trial, lost);
        trial.compute_nodes().into_iter().for_each(|node| trial.fleet.restart(node).unwrap());
        ballast.verify(&mut trial);
        await_brief_service(&recording);
        trial.uphold(&recording.finish());
    }
}

#[test]
fn no_write_is_acknowledged_while_only_one_memory_node_answers() {
    let mut trial = Trial::with_two_copies(1, 3);
    let ballast = Ballast::store(&mut trial, 0..50, 1000);
    for survivor in trial.memory_nodes() {
        let others = Vec::from_iter(trial.memory_nodes().into_iter().filter(|&node| node != survivor));
        others.iter().for_each(|&node| trial.fleet.cut(node).unwrap());
        // One connection for each, since a write that waits holds up the replies behind it.
        let send = |key| {
            let mut client =
                Connection::open(trial.address(Compute(0)), None, Duration::from_millis(10)).unwrap();
            client.queue(&["SET", &format!("alone:{key}"), "value"]);
            client.flush().map(|()| client).unwrap()
        };
        let mut clients = Vec::from_iter((0..32).map(send));
        sleep(Duration::from_secs(1));
        assert!(clients.iter_mut().all(|client| !matches!(client.receive(), Ok(Reply::Status(_)))));
        others.iter().for_each(|&node| trial.fleet.heal(node).unwrap());
        ballast.verify(&mut trial);
        trial.await_safety();
    }
}

/// `AUDIT_DOWN_SECONDS` is how long each stays down.
#[test]
fn all_memory_nodes_are_restarted_in_turn_with_no_error_and_no_repair() {
    let seconds = std::env::var("AUDIT_DOWN_SECONDS").map_or(1, |seconds| seconds.parse().unwrap());
    let mut trial = Trial::with_two_copies(3, 4);
    let ballast = Ballast::store(&mut trial, 0..200, 10_000);
    let recording = trial.record_every_partition();
    let began = recording.now();
    for node in trial.memory_nodes() {
        trial.await_safety();
        trial.fleet.terminate(node).unwrap();
        assert!(trial.fleet.wait_for_exit(node).unwrap().success());
        assert_eq!(trial.status()["safe_to_stop_a_memory_node"], false);
        sleep(Duration::from_secs(seconds));
        trial.fleet.restart(node).unwrap();
    }
    until("the pool is whole", || trial.status()["ok"] == true);
    assert_eq!(trial.status()["single_copy_bytes"], 0);
    ballast.verify(&mut trial);
    let span = began..recording.now();
    let record = trial.judge(recording);
    print_longest_wait(&record, "restarts", &span);
    trial.forbid_errors(&record);
}
