//! Disks that are lost, rolled back or full.

use std::fs;
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tenure_audit::{Options, Outcome, Record, Reply, slot, tag};
use tenure_fleet::NodeId::{Compute, Memory};

use crate::memory_faults::copy_disk;
use crate::trial::*;

fn has_refusal(record: &Record, words: &str) -> bool {
    let says = |outcome: &Outcome| matches!(outcome, Outcome::Refused(error) if error.contains(words));
    record.operations.iter().any(|operation| says(&operation.outcome))
}

fn return_with_wrong_disk(is_empty: bool) {
    let mut trial = Trial::start(3, |config| (config.memory_nodes, config.copies) = (3, Some(1)));
    let member = rand::random_range(0..3);
    let (node, disk) = (Memory(member), trial.fleet.data_directory(Memory(member)));
    let (wrong, latest) = (trial.path().join("wrong-disk"), trial.path().join("latest-disk"));
    let expect_refusal =
        |options: &mut Options| options.expected_errors.push(format!("memory node {member} "));
    let mut recording = trial.record(|options| {
        options.timeout = Duration::from_secs(4);
        expect_refusal(options);
    });
    let began = recording.now();
    trial.fleet.kill(node).unwrap();
    if is_empty {
        fs::create_dir(&wrong).unwrap();
    } else {
        copy_disk(&disk, &wrong);
    }
    let swap_disks = |trial: &mut Trial, outgoing, incoming| {
        trial.fleet.kill(node).unwrap();
        fs::rename(&disk, outgoing).unwrap();
        fs::rename(incoming, &disk).unwrap();
        trial.fleet.restart(node).unwrap();
    };
    let await_refusal = |trial: &Trial| {
        until("the disk is refused", || trial.status()["memory_nodes"][member]["state"] == "refused");
    };
    trial.fleet.restart(node).unwrap();
    await_service(&recording);
    // The other members' notes trail by up to 1.5 s.
    thread::sleep(Duration::from_secs(2));

    swap_disks(&mut trial, &latest, &wrong);
    await_refusal(&trial);
    thread::sleep(Duration::from_secs(1));
    // New compute nodes remember nothing, and must refuse it too.
    trial.compute_nodes().into_iter().for_each(|node| trial.fleet.restart(node).unwrap());
    thread::sleep(Duration::from_secs(4));
    swap_disks(&mut trial, &wrong, &latest);
    trial.fleet.wait_until_ready().unwrap();
    recording.note_outage(began);
    await_service(&recording);
    let record = trial.judge(recording);
    assert!(has_refusal(&record, &format!("memory node {member}")), "no error named the member");

    swap_disks(&mut trial, &latest, &wrong);
    await_refusal(&trial);
    let accepted = trial.operate(&["accept-loss", "--member", &member.to_string()]);
    assert!(accepted.status.success(), "{accepted:?}");
    trial.settle();
    let mut recording = trial.record(expect_refusal);
    // The disk that was given up is now the wrong one.
    let began = recording.now();
    swap_disks(&mut trial, &wrong, &latest);
    await_refusal(&trial);
    swap_disks(&mut trial, &latest, &wrong);
    trial.fleet.wait_until_ready().unwrap();
    recording.note_outage(began);
    await_service(&recording);
    trial.judge(recording);
}

#[test]
fn an_empty_disk_is_never_served_until_its_loss_is_accepted() {
    return_with_wrong_disk(true);
}

#[test]
fn an_old_copy_is_never_served_until_its_loss_is_accepted() {
    return_with_wrong_disk(false);
}

/// The pool has room, so each partition lies wholly on its home, and only those of the lost member may change.
#[test]
fn accepting_a_loss_under_load_and_beside_crashes_spares_the_other_members_keys() {
    for round in rounds(2) {
        let mut trial = Trial::start(4, |config| {
            (config.memory_nodes, config.memory_bytes, config.copies) = (4, 128 * MIB, Some(1));
            config.init_flags = vec!["--partitions".into(), "32".into()];
        });
        let member = rand::random_range(0..4);
        let (node, disk) = (Memory(member), trial.fleet.data_directory(Memory(member)));
        let expect_refusal = |options: &mut Options| {
            options.largest_value = 40_000;
            options.expected_errors.push(format!("memory node {member} "));
        };
        let mut recording = trial.record(expect_refusal);
        let (began, old) = (recording.now(), trial.path().join("old-disk"));
        trial.fleet.kill(node).unwrap();
        if round % 2 == 0 {
            copy_disk(&disk, &old)
        } else {
            fs::create_dir(&old).unwrap()
        }
        trial.fleet.restart(node).unwrap();
        await_service(&recording);
        // The other members' notes trail by up to 1.5 s.
        thread::sleep(Duration::from_secs(2));
        trial.fleet.kill(node).unwrap();
        fs::remove_dir_all(&disk).unwrap();
        fs::rename(&old, &disk).unwrap();
        trial.fleet.restart(node).unwrap();
        until("the disk is refused", || trial.status()["memory_nodes"][member]["state"] == "refused");

        let (sleeper, victim) = (Compute(0), Compute(1));
        trial.fleet.freeze(sleeper).unwrap();
        let arguments = ["accept-loss", "--member", &member.to_string(), "--pool", &trial.fleet.pool()];
        let mut command = Command::new(TENURE).args(arguments).spawn().unwrap();
        sleep_up_to(1000);
        trial.fleet.restart(victim).unwrap();
        assert!(command.wait().unwrap().success());
        let accepted = recording.now();
        trial.fleet.thaw(sleeper).unwrap();
        recording.note_outage(began);
        // The lost member's partitions begin a new history, which must keep every promise.
        let afterwards = trial.record(expect_refusal);
        await_service(&recording);
        trial.fleet.restart(Compute(2)).unwrap();
        await_service(&afterwards);

        let mut record = recording.finish();
        let seed = record.seed;
        record.operations.retain(|operation| usize::from(slot(&tag(seed, operation.group))) / 4096 != member);
        assert!(record.operations.iter().any(|operation| operation.sent > accepted));
        trial.uphold(&record);
        trial.judge(afterwards);
    }
}

/// The limit of one copy, and proof that the audit notices lost writes in a real cluster.
#[test]
fn a_rollback_that_outlives_every_witness_is_seen_only_by_clients() {
    let mut trial = Trial::start(1, |config| (config.memory_nodes, config.copies) = (1, Some(1)));
    let (disk, copy) = (trial.fleet.data_directory(Memory(0)), trial.path().join("copy"));
    trial.fleet.kill(Memory(0)).unwrap();
    copy_disk(&disk, &copy);
    trial.fleet.restart(Memory(0)).unwrap();
    trial.fleet.wait_until_ready().unwrap();
    let recording = trial.record(|_| ());
    [Compute(0), Memory(0)].into_iter().for_each(|node| trial.fleet.kill(node).unwrap());
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(&copy, &disk).unwrap();
    [Memory(0), Compute(0)].into_iter().for_each(|node| trial.fleet.restart(node).unwrap());
    let violations = tenure_audit::check(&recording.finish()).violations;
    assert!(violations.iter().any(|violation| violation.contains("is not linearizable")), "{violations:?}");
}

/// A memory node reserves its space at the start, so a file-size limit stands in for a disk that fills anyway.
#[test]
fn a_disk_that_takes_no_more_writes_gives_no_false_ok_and_heals() {
    let mut trial = Trial::start(2, |_| ());
    let mut recording = trial.record(|_| ());
    for round in rounds(2) {
        let (node, began) = (Memory(round % 2), recording.now());
        let pid = Pid::from_raw(trial.fleet.pid(node).unwrap() as i32);
        let bytes = Some(rand::random_range(1..8) * MIB);
        prlimit(pid, Resource::Fsize, Rlimit { current: bytes, maximum: bytes }).unwrap();
        trial.fleet.wait_for_exit(node).unwrap();
        until("it is reported down", || trial.status()["memory_nodes"][round % 2]["state"] == "down");
        sleep_up_to(3000);
        trial.fleet.restart(node).unwrap();
        trial.fleet.wait_until_ready().unwrap();
        trial.note_return(&mut recording, began);
        await_service(&recording);
    }
    trial.judge(recording);
}

#[test]
fn a_full_pool_refuses_puts_through_a_takeover_and_heals_when_keys_are_deleted() {
    let mut trial = Trial::start(3, |config| config.memory_bytes = 32 * MIB);
    let recording = trial.record(|options| {
        options.largest_value = 40_000;
        options.expected_errors.push("OOM the pool is full".into());
    });
    let (filler, key) = ("x".repeat(100_000), |number: usize| format!("filler:{number}"));
    // Each put is sent once. One that waits for cleaning can outlast the time-out, and then apply.
    let (mut stored, mut refused, mut unknown) = (Vec::new(), Vec::new(), Vec::new());
    for key in (0..).map(key) {
        match trial.attempt(&["SET", &key, &filler]) {
            Some(Reply::Error(error)) if error.starts_with("OOM") => {
                assert!(trial.call(&["GET", &key]) == Reply::Nil, "{key} was refused, yet stored");
                refused.push(key);
            }
            Some(reply) => {
                assert_eq!(reply, ok());
                stored.push(key);
            }
            None => unknown.push(key),
        }
        assert!(unknown.len() < 200, "puts get no answer");
        // By now every partition has met the limit.
        if refused.len() == 200 {
            break;
        }
    }
    trial.fleet.kill(trial.compute_nodes()[0]).unwrap();
    await_service(&recording);
    for key in &refused {
        assert!(trial.call(&["GET", key]) == Reply::Nil, "{key} was refused, yet stored");
    }
    for key in &stored {
        assert!(trial.call(&["GET", key]) == Reply::Bulk(filler.clone().into()), "{key} was lost");
    }
    for key in stored.iter().chain(&unknown) {
        until("a delete is accepted", || matches!(trial.call(&["DEL", key]), Reply::Integer(_)));
    }
    for key in &stored[..stored.len() / 2] {
        until("a put is accepted", || trial.call(&["SET", key, &filler]) == ok());
    }
    await_service(&recording);
    assert!(has_refusal(&trial.judge(recording), "OOM"));
}
