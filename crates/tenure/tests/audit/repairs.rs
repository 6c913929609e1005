//! `tenure repair` under load. Each test then loses further machines, which only a whole repair can survive.

use std::fs::{self, File};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::Duration;

use rand::seq::SliceRandom;
use tenure_audit::Recording;
use tenure_fleet::NodeId::{self, Compute, Memory};

use crate::ballast::Ballast;
use crate::memory_faults::{MemoryFault, copy_disk, destroy};
use crate::trial::*;

/// A `tenure repair` in the background, which is killed when dropped.
struct Repairer(Child);

impl Repairer {
    fn start(trial: &Trial, flags: &[&str]) -> Self {
        let log = File::create(trial.path().join("repair.log")).unwrap();
        let mut command = Command::new(TENURE);
        command.args(["repair", "--pool", &trial.fleet.pool()]).args(flags);
        Self(command.stderr(log.try_clone().unwrap()).stdout(log).spawn().unwrap())
    }
}

impl Drop for Repairer {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// Also returns the members' numbers, in random order.
fn start(memory_nodes: usize) -> (Trial, Ballast, Recording, Vec<usize>) {
    let mut trial = Trial::with_two_copies(3, memory_nodes);
    let ballast = Ballast::store(&mut trial, 0..400, 20_000);
    let recording = trial.record_every_partition();
    let mut members = Vec::from_iter(0..memory_nodes);
    members.shuffle(&mut rand::rng());
    println!("{}: members {members:?}", test_name());
    (trial, ballast, recording, members)
}

/// Loses one more machine and every cache, so that what is read comes from the copies that remain.
fn finish(mut trial: Trial, ballast: &Ballast, recording: Recording, last: NodeId) {
    trial.check();
    destroy(&mut trial, last);
    trial.compute_nodes().into_iter().for_each(|node| trial.fleet.restart(node).unwrap());
    ballast.verify(&mut trial);
    await_brief_service(&recording);
    trial.uphold(&recording.finish());
    assert_eq!(trial.fleet.crashed(), []);
}

fn empty(trial: &mut Trial, member: usize) {
    MemoryFault::Empty.begin(trial, Memory(member), &[]);
}

fn single_copy_bytes(trial: &Trial) -> Option<u64> {
    trial.status()["single_copy_bytes"].as_u64()
}

#[test]
fn every_machine_is_lost_in_turn_and_replaced() {
    let (mut trial, ballast, recording, members) = start(3);
    empty(&mut trial, members[0]);
    trial.repair(&[]);

    empty(&mut trial, members[1]);
    trial.repair(&["--lost", &members[1].to_string()]);

    destroy(&mut trial, Memory(members[2]));
    let replacement = trial.fleet.add_memory().unwrap();
    trial.await_listening(replacement);
    let address = trial.address(replacement).to_string();
    trial.repair(&["--lost", &members[2].to_string(), "--address", &address]);
    trial.fleet.add_to_pool_flags(&address);
    finish(trial, &ballast, recording, Memory(members[0]));
}

#[test]
fn three_machines_of_five_are_lost_in_turn_and_none_is_replaced() {
    let (mut trial, ballast, recording, members) = start(5);
    for &member in &members[..2] {
        destroy(&mut trial, Memory(member));
        await_brief_service(&recording);
        trial.repair(&["--lost", &member.to_string(), "--wait", "0s"]);
    }
    finish(trial, &ballast, recording, Memory(members[2]));
}

#[test]
fn drained_machines_can_go_and_no_client_notices() {
    let (mut trial, ballast, recording, members) = start(5);
    for &member in &members[..2] {
        trial.repair(&["--drain", &member.to_string()]);
        destroy(&mut trial, Memory(member));
        let status = trial.status();
        assert!(status["single_copy_bytes"] == 0 && status["partitions"]["short_of_seats"] == 0, "{status}");
        // A partition whose log has just moved to another member is unchecked for a moment.
        trial.await_safety();
    }
    let too_many = trial.operate(&["repair", "--drain", &members[2].to_string()]);
    assert!(!too_many.status.success(), "two copies need three nodes: {too_many:?}");
    let record = trial.judge(recording);
    trial.forbid_errors(&record);
    let recording = trial.record_every_partition();
    finish(trial, &ballast, recording, Memory(members[2]));
}

#[test]
fn a_repair_carries_on_after_it_and_the_owners_are_killed() {
    let (mut trial, ballast, recording, members) = start(5);
    for &member in &members[..2] {
        destroy(&mut trial, Memory(member));
        let flags = ["--lost", &member.to_string(), "--wait", "0s"];
        for longest_ms in rounds(1).flat_map(|_| [30, 100, 300, 1000]) {
            let _repairer = Repairer::start(&trial, &flags);
            sleep_up_to(longest_ms);
            trial.fleet.restart(Compute(rand::random_range(0..2))).unwrap();
        }
        trial.repair(&flags);
    }
    finish(trial, &ballast, recording, Memory(members[2]));
}

#[test]
fn a_watch_restores_copies_but_declares_nothing_lost() {
    let (mut trial, ballast, recording, members) = start(3);
    let mut watch = Repairer::start(&trial, &["--watch"]);
    let away = Memory(members[0]);
    MemoryFault::Crash.begin(&mut trial, away, &[]);
    sleep(Duration::from_secs(2));
    assert_eq!(trial.status()["memory_nodes"][members[0]]["state"], "down");
    MemoryFault::Crash.end(&mut trial, away);
    for &member in &members[..2] {
        MemoryFault::Rollback.begin(&mut trial, Memory(member), &[]);
        trial.await_safety();
        assert_eq!(single_copy_bytes(&trial), Some(0));
    }
    assert!(watch.0.try_wait().unwrap().is_none());
    drop(watch);
    finish(trial, &ballast, recording, Memory(members[2]));
}

#[test]
fn a_loss_is_reported_until_it_is_repaired_and_no_second_one_can_be_declared() {
    let (mut trial, _, mut recording, members) = start(3);
    let [rolled_back, other, _] = [0, 1, 2].map(|place| Memory(members[place]));
    let (disk, old_disk) = (trial.fleet.data_directory(rolled_back), trial.path().join("old-disk"));
    trial.fleet.kill(rolled_back).unwrap();
    copy_disk(&disk, &old_disk);
    MemoryFault::Crash.end(&mut trial, rolled_back);
    // Written while `other` is away, so the node that is rolled back has one of the two copies.
    MemoryFault::Cut.begin(&mut trial, other, &[]);
    let later = Ballast::store(&mut trial, 400..600, 20_000);
    MemoryFault::Cut.end(&mut trial, other);
    destroy(&mut trial, rolled_back);
    fs::rename(&old_disk, &disk).unwrap();
    trial.fleet.restart(rolled_back).unwrap();

    until("status counts the loss", || single_copy_bytes(&trial) >= Some(later.bytes()));
    assert_eq!(trial.status()["safe_to_stop_a_memory_node"], false);
    let metric = |node| trial.reading(node, "single_copy_bytes");
    until("the metrics count it", || {
        trial.compute_nodes().into_iter().map(metric).sum::<u64>() >= later.bytes()
    });
    let report: serde_json::Value =
        serde_json::from_slice(&trial.operate(&["check", "--json"]).stdout).unwrap();
    assert!(report["single_copy_bytes"].as_u64() >= Some(later.bytes()), "{report}");
    let top = String::from_utf8(trial.operate(&["top", "--frames", "1"]).stdout).unwrap();
    assert!(top.contains("one copy"), "{top}");

    let began = recording.now();
    trial.fleet.freeze(other).unwrap();
    let refusal = trial.operate(&["repair", "--lost", &members[1].to_string(), "--wait", "0s"]);
    // Long enough for owners to give up on it, and for partitions to change hands while they lack a copy.
    sleep(Duration::from_secs(4));
    trial.fleet.thaw(other).unwrap();
    recording.note_outage(began);
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("another loss"), "{refusal:?}");
    trial.repair(&[]);
    finish(trial, &later, recording, Memory(members[2]));
}

/// Nothing shows that the restarted disks are not old, so the partitions wait for the operator's word.
#[test]
fn a_loss_can_be_declared_after_the_other_machines_have_restarted() {
    let (mut trial, ballast, mut recording, members) = start(4);
    destroy(&mut trial, Memory(members[0]));
    await_brief_service(&recording);
    let began = recording.now();
    for node in trial.fleet.running() {
        trial.fleet.restart(node).unwrap();
    }
    trial.fleet.running().into_iter().for_each(|node| trial.await_listening(node));
    sleep_up_to(3000);
    trial.repair(&["--lost", &members[0].to_string(), "--wait", "0s"]);
    recording.note_outage(began);
    finish(trial, &ballast, recording, Memory(members[1]));
}

/// Its disk has all that it ever had, but the pool has moved on.
#[test]
fn a_node_that_wakes_after_it_was_declared_lost_does_no_harm() {
    let (mut trial, ballast, _, members) = start(4);
    let recording = trial.record(|options| options.largest_value = 40_000);
    let sleepers = [Memory(members[0]), Compute(0)];
    sleepers.iter().for_each(|&node| trial.fleet.freeze(node).unwrap());
    trial.repair(&["--lost", &members[0].to_string(), "--wait", "0s"]);
    sleepers.iter().for_each(|&node| trial.fleet.thaw(node).unwrap());
    await_brief_service(&recording);
    trial.fleet.restart(sleepers[0]).unwrap();
    await_brief_service(&recording);
    trial.await_safety();
    finish(trial, &ballast, recording, Memory(members[1]));
}
