//! Takeovers of a partition whose log ends in a large batch, over slow or narrow links.

use std::time::{Duration, Instant};

use tenure_audit::Reply;
use tenure_fleet::NodeId::{self, Memory};

use crate::trial::*;

const KEY: &str = "small";

fn start(memory_flags: &[&str]) -> Trial {
    let mut trial = Trial::start(3, |config| {
        (config.memory_nodes, config.copies, config.memory_bytes) = (3, Some(2), 128 * MIB);
        config.memory_flags = memory_flags.iter().map(|&flag| flag.into()).collect();
        config.init_flags = ["--partitions", "16", "--segment-size", "32KiB"].map(String::from).into();
    });
    trial.settle();
    trial.await_safety();
    trial
}

/// Writes `megabytes` to the partition of [`KEY`] at once, and returns its owner.
fn write_batch(trial: &mut Trial, megabytes: usize, may_be_overdue: bool) -> NodeId {
    assert_eq!(trial.call(&["SET", KEY, "v"]), ok());
    let (owner, value) = (trial.map().node_for(KEY).unwrap(), "x".repeat(1_000_000));
    let (owner, keys) =
        (trial.node_at(owner), Vec::from_iter((0..megabytes).map(|n| format!("{{{KEY}}}{n}"))));
    let words =
        Vec::from_iter(["MSET"].into_iter().chain(keys.iter().flat_map(|key| [key.as_str(), &value])));
    let reply = trial.connect(owner).call(&words).unwrap();
    if !(may_be_overdue && matches!(&reply, Reply::Error(error) if error.starts_with("UNKNOWN "))) {
        assert_eq!(reply, ok());
    }
    let exists = Vec::from_iter(["EXISTS"].into_iter().chain(keys.iter().map(String::as_str)));
    until("the batch has landed", || trial.call(&exists) == Reply::Integer(megabytes as i64));
    let owner = trial.map().node_for(KEY).unwrap();
    trial.node_at(owner)
}

fn kill_and_expect_service(trial: &mut Trial, victims: &[NodeId]) {
    victims.iter().for_each(|&node| trial.fleet.kill(node).unwrap());
    let began = Instant::now();
    assert_eq!(trial.call(&["EXISTS", KEY]), Reply::Integer(1));
    assert!(began.elapsed() < Duration::from_secs(5), "the key waited {:?}", began.elapsed());
}

/// A memory node that has a copy of the partition's log, found by who writes when it grows.
fn log_holder(trial: &mut Trial) -> NodeId {
    let written = |trial: &Trial, node| -> u64 {
        let counts = std::fs::read_to_string(format!("/proc/{}/io", trial.fleet.pid(node).unwrap())).unwrap();
        counts.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
    };
    let before = [0, 1, 2].map(|member| written(trial, Memory(member)));
    write_batch(trial, 1, false);
    Memory((0..3).max_by_key(|&member| written(trial, Memory(member)) - before[member]).unwrap())
}

#[test]
fn a_copy_that_is_too_slow_to_walk_and_too_quick_to_avoid_delays_no_heir() {
    let mut trial = start(&[]);
    let slow = log_holder(&mut trial);
    trial.fleet.restart_with(slow, &["--delay", "25ms"]).unwrap();
    trial.await_listening(slow);
    trial.await_safety();
    let owner = write_batch(&mut trial, 16, false);
    kill_and_expect_service(&mut trial, &[owner]);
}

#[test]
fn an_heir_does_not_wait_to_write_a_large_batch_again_over_narrow_links() {
    let mut trial = start(&["--bandwidth", "40Mbit"]);
    let holder = log_holder(&mut trial);
    // Its bytes alone take 2.8 s of the 3 s that a request may wait.
    let owner = write_batch(&mut trial, 14, true);
    kill_and_expect_service(&mut trial, &[owner, holder]);
}
