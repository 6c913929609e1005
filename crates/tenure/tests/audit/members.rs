//! Memory nodes that join the pool, change their address, are down, or are one of many, under load.

use std::fs;
use std::thread;
use std::time::Duration;

use tenure_audit::{Reply, Role, slot, tag};
use tenure_fleet::NodeId::{self, Compute, Memory};

use crate::faults::Fault;
use crate::trial::*;

fn announce(trial: &Trial, action: &str, node: NodeId) {
    let address = trial.address(node).to_string();
    trial.await_listening(node);
    let output = trial.operate(&[action, "--address", &address]);
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_member_that_was_added_takes_data_and_keeps_it_through_a_move() {
    let mut trial = Trial::start(3, |config| config.memory_bytes = 32 * MIB);
    let mut recording = trial.record(|options| {
        options.largest_value = 40_000;
        options.expected_errors.push("OOM the pool is full".into());
    });
    let [joiner, _] = [(); 2].map(|()| {
        let joiner = trial.fleet.add_memory().unwrap();
        announce(&trial, "add-memory", joiner);
        joiner
    });
    // More than the founders hold.
    let (keys, value) = (0..700, |key: usize| format!("{key:05}").repeat(20_000));
    for key in keys.clone() {
        until("a put is accepted", || trial.call(&["SET", &key.to_string(), &value(key)]) == ok());
    }

    let successor = trial.fleet.add_memory().unwrap();
    let began = recording.now();
    [successor, joiner, Compute(0)].into_iter().for_each(|node| trial.fleet.kill(node).unwrap());
    let directory = trial.fleet.data_directory(successor);
    if directory.exists() {
        fs::remove_dir_all(&directory).unwrap();
    }
    fs::rename(trial.fleet.data_directory(joiner), directory).unwrap();
    trial.fleet.restart(successor).unwrap();
    announce(&trial, "move-memory", successor);
    trial.note_return(&mut recording, began);
    await_service(&recording);
    for key in keys {
        assert!(trial.call(&["GET", &key.to_string()]) == Reply::Bulk(value(key).into()), "{key} was lost");
    }
    trial.judge(recording);
}

/// The pool has room, so with one copy each partition lies wholly on its home. With two, every partition can do
/// without one memory node, and none without three. The last outage takes every copy of the board.
#[test]
fn partitions_are_served_while_memory_nodes_that_they_do_not_use_are_down() {
    const OUTAGE: Duration = Duration::from_secs(4);
    let mut trial = Trial::start(3, |config| {
        config.memory_nodes = 4;
        config.init_flags = vec!["--partitions".into(), "16".into()];
    });
    trial.settle();
    let mut recording = trial.record(|options| {
        (options.roles, options.timeout) = (Role::sentries(16).collect(), Duration::from_secs(2));
    });
    let mut outages = Vec::new();
    for members in rounds(1).flat_map(|_| [vec![rand::random_range(0..4)], vec![0, 1, 2]]) {
        let began = recording.now();
        members.iter().for_each(|&member| trial.fleet.kill(Memory(member)).unwrap());
        thread::sleep(OUTAGE);
        outages.push((members.clone(), began..recording.now()));
        members.iter().for_each(|&member| trial.fleet.restart(Memory(member)).unwrap());
        trial.fleet.wait_until_ready().unwrap();
        if members.len() == 1 {
            trial.note_return(&mut recording, began)
        } else {
            recording.note_outage(began)
        }
        await_service(&recording);
        if trial.copies == 2 {
            trial.await_safety();
        }
    }
    let record = trial.judge(recording);
    for (members, outage) in outages {
        let is_spared = |partition: &u16| match trial.copies {
            1 => !members.contains(&usize::from(partition / 4)),
            _ => members.len() == 1,
        };
        for partition in (0..16).filter(is_spared) {
            let mut operations = record.operations.iter().filter(|operation| {
                outage.contains(&operation.sent)
                    && slot(&tag(record.seed, operation.group)) / 1024 == partition
            });
            let harmed = operations.clone().find(|operation| is_error(&operation.outcome));
            if harmed.is_some() || operations.next().is_none() {
                trial.fail(&record, &format!("partition {partition} needed one of {members:?}: {harmed:?}"));
            }
        }
    }
}

/// Most workers have no seat on a given member, and 128 partitions do not divide by seven.
#[test]
#[ignore = "needs eight cores; scripts/audit.sh runs it"]
fn eighty_workers_on_seven_members_survive_faults_of_both_kinds() {
    let mut trial = Trial::start(8, |config| {
        (config.memory_nodes, config.memory_bytes) = (7, 48 * MIB);
        (config.threads, config.cache_bytes, config.cuttable_links) = (10, 4 * MIB, true);
        config.init_flags = vec!["--partitions".into(), "128".into()];
    });
    trial.settle();
    let mut recording = trial.record(|options| options.largest_value = 40_000);
    for (turn, fault) in Fault::shuffled(1).into_iter().enumerate() {
        let (member, began) = (Memory((3 + turn) % 7), recording.now());
        trial.fleet.kill(member).unwrap();
        sleep_up_to(1500);
        trial.fleet.restart(member).unwrap();
        trial.await_listening(member);
        trial.note_return(&mut recording, began);
        fault.strike(&mut trial, Compute(7 - turn % 8), &recording);
        await_service(&recording);
    }
    trial.settle();
    trial.judge(recording);
}
