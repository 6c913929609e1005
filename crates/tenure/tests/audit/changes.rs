//! Changes to the pool's members that are mistyped, refused, interrupted, made at once, or met by a fault.

use std::fs::File;
use std::process::{Command, Output, Stdio};
use std::thread;

use tenure_fleet::NodeId::{self, Memory};
use tenure_partition::format_member;
use tenure_pool::{AdminError, MemberId, Pool, begin_leaving, declare_lost};
use tenure_verbs::Secrets;

use crate::ballast::Ballast;
use crate::memory_faults::{MemoryFault, copy_disk, destroy};
use crate::trial::*;

fn start(memory_nodes: usize) -> (Trial, Ballast) {
    let mut trial = Trial::with_two_copies(2, memory_nodes);
    let ballast = Ballast::store(&mut trial, 0..200, 10_000);
    trial.await_safety();
    (trial, ballast)
}

fn spare(trial: &mut Trial) -> (NodeId, String) {
    let node = trial.fleet.add_memory().unwrap();
    trial.await_listening(node);
    (node, trial.address(node).to_string())
}

#[track_caller]
fn succeeds(trial: &Trial, arguments: &[&str]) {
    let output = trial.operate(arguments);
    assert!(output.status.success(), "{arguments:?}: {output:?}");
}

/// The members stay as they were.
#[track_caller]
fn is_refused(trial: &Trial, arguments: &[&str], reason: &str) {
    let before = members(trial);
    let output = trial.operate(arguments);
    assert!(says(&output, reason), "{arguments:?}: {output:?}");
    assert_eq!(members(trial), before);
}

fn says(failure: &Output, reason: &str) -> bool {
    !failure.status.success() && String::from_utf8_lossy(&failure.stderr).contains(reason)
}

fn members(trial: &Trial) -> Vec<String> {
    let nodes = eventually("the pool can be read", || trial.status()["memory_nodes"].as_array().cloned());
    nodes
        .iter()
        .map(|node| format!("{} {} {}", node["id"], node["address"], node["state"] == "draining"))
        .collect()
}

/// Interrupts the command as soon as the drain has been recorded.
fn begin_draining(trial: &Trial, member: usize) {
    let log = trial.path().join("drain.log");
    let mut command = Command::new(TENURE);
    command.args(["repair", "--drain", &member.to_string(), "--pool", &trial.fleet.pool()]);
    let mut drain = command.stdout(File::create(&log).unwrap()).stderr(Stdio::null()).spawn().unwrap();
    until("the drain begins", || std::fs::read_to_string(&log).unwrap().contains("is being drained"));
    drain.kill().and_then(|()| drain.wait()).unwrap();
}

fn verify_afresh(trial: &mut Trial, ballast: &Ballast) {
    trial.compute_nodes().into_iter().for_each(|node| trial.fleet.restart(node).unwrap());
    ballast.verify(trial);
}

#[test]
fn a_node_that_dies_as_a_drain_begins_stops_no_key_and_can_be_replaced() {
    let (mut trial, ballast) = start(4);
    // The owners hear of the drain only once the other node is dead.
    trial.compute_nodes().into_iter().for_each(|node| trial.fleet.freeze(node).unwrap());
    begin_draining(&trial, 0);
    destroy(&mut trial, Memory(2));
    trial.compute_nodes().into_iter().for_each(|node| trial.fleet.thaw(node).unwrap());
    until("the death is noticed", || trial.compute_logs().contains("memory node 2 ("));
    verify_afresh(&mut trial, &ballast);
    let (_, address) = spare(&mut trial);
    trial.repair(&["--lost", "2", "--address", &address]);
    [0, 1].into_iter().for_each(|member| destroy(&mut trial, Memory(member)));
    trial.fleet.add_to_pool_flags(&address);
    verify_afresh(&mut trial, &ballast);
}

/// Its compute nodes are stopped.
fn start_with_three_added() -> (Trial, Ballast) {
    let (mut trial, ballast) = start(3);
    for _ in 0..3 {
        let (_, address) = spare(&mut trial);
        succeeds(&trial, &["add-memory", "--address", &address]);
    }
    trial.compute_nodes().into_iter().for_each(|node| trial.fleet.kill(node).unwrap());
    (trial, ballast)
}

#[test]
fn a_drain_waits_until_the_seats_of_an_earlier_one_have_moved() {
    let (mut trial, ballast) = start_with_three_added();
    begin_draining(&trial, 0);
    is_refused(&trial, &["repair", "--drain", "1"], "still being drained");
    verify_afresh(&mut trial, &ballast);
    trial.repair(&[]);
    ["1", "2"].into_iter().for_each(|member| trial.repair(&["--drain", member]));
    (0..3).for_each(|member| destroy(&mut trial, Memory(member)));
    ballast.verify(&mut trial);
}

/// Changes the members with no check, as release 0.3.0 did.
fn force(trial: &Trial, change: impl AsyncFnOnce(&Pool) + 'static) {
    let addresses = Vec::from_iter(trial.fleet.pool().split(',').map(String::from));
    let open = async move { change(&Pool::open(&addresses, &Secrets::none()).await.unwrap()).await };
    tenure_host::os::block_on(open).unwrap();
}

async fn no_check() -> Result<(), AdminError> {
    Ok(())
}

#[test]
fn seats_are_found_on_three_nodes_that_are_all_being_drained() {
    let (mut trial, ballast) = start_with_three_added();
    force(&trial, async |pool| {
        for member in 0..3 {
            begin_leaving(pool, MemberId(member), no_check).await.unwrap();
        }
    });
    is_refused(&trial, &["accept-loss", "--member", "3"], "no loss to accept");
    verify_afresh(&mut trial, &ballast);
    trial.repair(&[]);
    assert_eq!(members(&trial).len(), 3);
}

#[test]
fn of_two_disks_that_were_given_up_one_is_taken_back_and_no_key_is_lost() {
    let (mut trial, ballast) = start(6);
    trial.compute_nodes().into_iter().for_each(|node| trial.fleet.kill(node).unwrap());
    force(&trial, async |pool| {
        for member in 0..2 {
            declare_lost(pool, MemberId(member), None, no_check, format_member).await.unwrap();
        }
    });
    is_refused(&trial, &["accept-loss", "--member", "2"], "Take it back with `tenure accept-loss --member 0");
    succeeds(&trial, &["accept-loss", "--member", "0"]);
    verify_afresh(&mut trial, &ballast);
    trial.repair(&[]);
    assert_eq!(members(&trial).len(), 4);
}

#[test]
fn no_disk_is_given_up_while_it_is_in_service_or_its_partner_is_down() {
    let (mut trial, ballast) = start(4);
    let (_, address) = spare(&mut trial);
    destroy(&mut trial, Memory(1));
    is_refused(&trial, &["repair", "--lost", "2", "--address", &address], "is in service");
    trial.fleet.kill(Memory(2)).unwrap();
    let before = members(&trial);
    let declare = |member| trial.operate(&["repair", "--lost", member, "--wait", "0s"]);
    let (first, second) = thread::scope(|scope| {
        let (first, second) = (scope.spawn(|| declare("1")), declare("2"));
        (first.join().unwrap(), second)
    });
    assert!(says(&first, "too few") && says(&second, "too few"), "{first:?} {second:?}");
    assert_eq!(members(&trial), before);
    trial.fleet.restart(Memory(2)).unwrap();
    trial.await_listening(Memory(2));
    trial.repair(&["--lost", "1", "--address", &address]);
    verify_afresh(&mut trial, &ballast);
}

fn is_given_up_only_once_the_other_is_back(lost: usize, other: usize, reason: &str) {
    let (mut trial, ballast) = start(6);
    [lost, other].into_iter().for_each(|member| trial.fleet.kill(Memory(member)).unwrap());
    is_refused(&trial, &["repair", "--lost", &lost.to_string(), "--wait", "0s"], reason);
    trial.fleet.restart(Memory(other)).unwrap();
    trial.await_listening(Memory(other));
    trial.repair(&["--lost", &lost.to_string(), "--wait", "0s"]);
    verify_afresh(&mut trial, &ballast);
}

#[test]
fn of_two_nodes_that_are_down_in_a_larger_pool_neither_is_given_up() {
    is_given_up_only_once_the_other_is_back(2, 3, "Memory node 3 is down");
}

#[test]
fn of_two_keepers_that_are_down_in_a_larger_pool_neither_is_given_up() {
    is_given_up_only_once_the_other_is_back(0, 1, "Bring back those that are not (1)");
}

#[derive(Debug, PartialEq)]
enum Lack {
    DifferentData,
    TheSameSegment,
}

#[test]
fn an_old_disk_and_an_empty_one_that_lack_different_data_are_repaired() {
    // Unasked, an owner may begin a segment on nodes 1 and 2 while they catch up. That sets up the other case.
    assert!((0..3).any(|_| repair_an_old_disk_and_an_empty_one(0) == Lack::DifferentData));
}

#[test]
fn an_old_disk_and_an_empty_one_that_lack_the_same_data_wait_for_the_disk_that_has_it() {
    assert_eq!(repair_an_old_disk_and_an_empty_one(1000), Lack::TheSameSegment);
}

/// `keys` are written after node 1's disk was copied, with all nodes up. Every key must be there in the end.
fn repair_an_old_disk_and_an_empty_one(keys: usize) -> Lack {
    let (mut trial, ballast) = start(3);
    let (disk, old_disk) = (trial.fleet.data_directory(Memory(1)), trial.path().join("old-disk"));
    trial.fleet.kill(Memory(1)).unwrap();
    copy_disk(&disk, &old_disk);
    MemoryFault::Crash.end(&mut trial, Memory(1));
    let anywhere = Ballast::store(&mut trial, 300..300 + keys, 10_000);
    // Written while node 2 is away, so nodes 0 and 1 have it.
    MemoryFault::Cut.begin(&mut trial, Memory(2), &[]);
    let later = Ballast::store(&mut trial, 200..300, 10_000);
    MemoryFault::Cut.end(&mut trial, Memory(2));
    destroy(&mut trial, Memory(1));
    std::fs::rename(&old_disk, &disk).unwrap();
    trial.fleet.restart(Memory(1)).unwrap();
    until("the old disk has been checked", || {
        let status = trial.status();
        let partitions = &status["partitions"];
        status["single_copy_bytes"].as_u64() > Some(0)
            && partitions["short_of_seats"] == 0
            && partitions["unchecked"] == 0
    });
    let (disk, full_disk) = (trial.fleet.data_directory(Memory(2)), trial.path().join("full-disk"));
    trial.fleet.kill(Memory(2)).unwrap();
    std::fs::rename(&disk, &full_disk).unwrap();
    std::fs::create_dir(&disk).unwrap();
    trial.fleet.restart(Memory(2)).unwrap();
    trial.await_listening(Memory(2));
    let output = trial.operate(&["repair"]);
    if !output.status.success() {
        assert!(says(&output, "needs memory node 2") && says(&output, "nothing was changed"), "{output:?}");
        assert!(says(&output, "on memory node 1") && says(&output, "on memory node 2"), "{output:?}");
        destroy(&mut trial, Memory(2));
        std::fs::rename(&full_disk, &disk).unwrap();
        trial.fleet.restart(Memory(2)).unwrap();
        trial.await_listening(Memory(2));
        succeeds(&trial, &["repair"]);
    }
    trial.assert_repaired();
    destroy(&mut trial, Memory(0));
    verify_afresh(&mut trial, &ballast);
    later.verify(&mut trial);
    anywhere.verify(&mut trial);
    if output.status.success() { Lack::DifferentData } else { Lack::TheSameSegment }
}

#[test]
fn a_node_in_service_that_is_declared_lost_leaves_although_its_disk_is_old() {
    let (mut trial, _) = start(4);
    let (disk, old_disk) = (trial.fleet.data_directory(Memory(1)), trial.path().join("old-disk"));
    trial.fleet.kill(Memory(1)).unwrap();
    copy_disk(&disk, &old_disk);
    MemoryFault::Crash.end(&mut trial, Memory(1));
    let later = Ballast::store(&mut trial, 200..600, 20_000);
    destroy(&mut trial, Memory(1));
    std::fs::rename(&old_disk, &disk).unwrap();
    trial.fleet.restart(Memory(1)).unwrap();
    trial.await_listening(Memory(1));
    trial.repair(&["--lost", "1"]);
    assert_eq!(members(&trial).len(), 3);
    [1, 2].into_iter().for_each(|member| destroy(&mut trial, Memory(member)));
    verify_afresh(&mut trial, &later);
}

#[test]
fn a_drain_that_cannot_fit_is_refused() {
    let mut trial = Trial::start(1, |config| {
        (config.memory_nodes, config.memory_bytes, config.copies) = (4, 16 * MIB, Some(2));
    });
    Ballast::store(&mut trial, 0..2000, 10_000);
    is_refused(&trial, &["repair", "--drain", "1"], "have room for");
    Ballast::store(&mut trial, 2000..2020, 10_000);
    // What has been deleted does not count, although its space may not have been cleaned.
    for key in 500..2020 {
        trial.call(&["DEL", &key.to_string()]);
    }
    trial.repair(&["--drain", "1"]);
}
