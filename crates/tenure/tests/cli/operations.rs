//! Looking at a running cluster, and changing its memory nodes.

use std::fs;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use tenure_fleet::NodeId::{Compute, Memory};
use tenure_fleet::{Client, Fleet, Reply};

use crate::support::{
    KEYS, Tenure, call, check_keys, eventually, fails, fleet, memory_line, one_copy_fleet, port, read_keys,
    succeeds, write_keys,
};

#[track_caller]
fn status_when(fleet: &Fleet, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    let status = || succeeds(&format!("status --json --log off --pool {}", fleet.pool()));
    eventually(what, || Some(serde_json::from_str(&status()).unwrap()).filter(&holds))
}

#[test]
fn status_and_top_follow_the_cluster() {
    let directory = TempDir::new().unwrap();
    let mut fleet = fleet(directory.path());
    let seed = fleet.address(Compute(0)).unwrap();
    write_keys(seed, "value");
    check_keys(seed, "value");
    let status = status_when(&fleet, "two active nodes", |status| {
        status["ok"] == true && (0..2).all(|node| status["compute_nodes"][node]["state"] == "active")
    });
    let sum = |list: &str, field: &str| -> u64 {
        status[list].as_array().unwrap().iter().map(|item| item[field].as_u64().unwrap()).sum()
    };
    assert_eq!(status["partitions"]["total"], sum("compute_nodes", "partitions"));
    assert!((1..sum("memory_nodes", "capacity_bytes")).contains(&sum("memory_nodes", "used_bytes")));
    assert!((0..2).any(|node| status["compute_nodes"][node]["value_hit_rate"].is_f64()));
    let top = succeeds(&format!("top --frames 2 --pool {}", fleet.pool()));
    assert!(top.matches(&seed.to_string()).count() >= 2, "{top}");

    fleet.kill(Memory(1)).unwrap();
    status_when(&fleet, "a memory node down", |status| {
        status["ok"] == false && status["memory_nodes"][1]["state"] == "down"
    });
    fleet.restart(Memory(1)).unwrap();
    [0, 1].into_iter().for_each(|node| fleet.kill(Compute(node)).unwrap());
    status_when(&fleet, "nothing served", |status| {
        status["memory_nodes"][1]["state"] == "up" && status["partitions"]["served"] == 0
    });
}

/// Adds a memory node for each copy, because the last node with room has no partner.
fn grow_a_full_pool(mut fleet: Fleet, added_members: &[usize]) {
    let (seed, value) = (fleet.address(Compute(0)).unwrap(), "v".repeat(500_000));
    let put = |key: u32| call(seed, &["SET", &format!("large {key}"), &value]) == Reply::Status("OK".into());
    write_keys(seed, "before");
    let refused = (0..).find(|&key| !put(key)).unwrap();

    let members = fleet.pool();
    for member in added_members {
        let added = fleet.add_memory().unwrap();
        fleet.wait_until_ready().unwrap();
        let add = format!("add-memory --pool {members} --address {}", fleet.address(added).unwrap());
        assert!(succeeds(&add).contains(&format!("memory node {member}")));
        fails(&add, &format!("already memory node {member}"));
    }
    (refused..refused + 50).for_each(|key| eventually("room", || put(key).then_some(())));
    status_when(&fleet, "data on the new node", |status| {
        added_members
            .iter()
            .all(|member| status["memory_nodes"][member]["used_bytes"].as_u64() > Some(10_000_000))
    });
    check_keys(seed, "before");
}

#[test]
fn added_memory_nodes_take_what_a_full_pool_refused() {
    let directory = TempDir::new().unwrap();
    grow_a_full_pool(one_copy_fleet(directory.path().join("one")), &[2]);
    grow_a_full_pool(fleet(directory.path().join("two")), &[3, 4]);
}

#[test]
fn a_memory_node_can_restart_at_a_new_address() {
    let (directory, elsewhere) = (TempDir::new().unwrap(), port());
    let mut fleet = fleet(directory.path());
    let seed = fleet.address(Compute(0)).unwrap();
    write_keys(seed, "before");
    fleet.kill(Memory(0)).unwrap();
    let moved = Tenure::start(&memory_line(elsewhere.address, &fleet.data_directory(Memory(0))));
    moved.expect("memory node starting");
    succeeds(&format!("move-memory --pool {} --address {}", fleet.pool(), elsewhere.address));
    check_keys(seed, "before");
    write_keys(seed, "after");
}

/// Brings memory node 1 back with an old copy of its disk, or with none, and returns the keys' values once
/// that loss has been accepted.
fn lose_a_disk(empty: bool) -> Vec<Reply> {
    let directory = TempDir::new().unwrap();
    let mut fleet = one_copy_fleet(directory.path());
    let (seed, disk, copy) =
        (fleet.address(Compute(0)).unwrap(), fleet.data_directory(Memory(1)), directory.path().join("copy"));
    write_keys(seed, "old");
    fleet.kill(Memory(1)).unwrap();
    assert!(Command::new("cp").arg("-r").arg(&disk).arg(&copy).status().unwrap().success());
    fleet.restart(Memory(1)).unwrap();
    write_keys(seed, "new");
    let accept = format!("accept-loss --member 1 --pool {}", fleet.pool());
    fails(&accept, "not refused");

    fleet.kill(Memory(1)).unwrap();
    fs::remove_dir_all(&disk).unwrap();
    if !empty {
        fs::rename(copy, disk).unwrap();
    }
    fleet.restart(Memory(1)).unwrap();
    status_when(&fleet, "the refusal", |status| status["memory_nodes"][1]["state"] == "refused");
    fails(&format!("init --pool {}", fleet.pool()), "already");
    let nodes = fleet.compute_addresses();
    eventually("an error that names the memory node", || {
        let ask = |node, key: u32| Client::connect(node).unwrap().call(&["GET", &key.to_string()]).unwrap();
        let replies = nodes.iter().flat_map(|&node| KEYS.map(move |key| ask(node, key)));
        let errors = replies.filter_map(|reply| match reply {
            Reply::Error(error) => Some(error),
            value => (value != Reply::Bulk("new".into())).then(|| panic!("answered {value:?}")),
        });
        Vec::from_iter(errors)
            .into_iter()
            .find(|error| error.contains("memory node 1") && error.contains("accept-loss"))
    });

    succeeds(&accept);
    let values = read_keys(seed);
    write_keys(seed, "after");
    check_keys(seed, "after");
    status_when(&fleet, "health", |status| status["ok"] == true);
    assert!(succeeds(&format!("check --pool {}", fleet.pool())).contains("sound"));
    values
}

#[test]
fn an_old_or_empty_disk_is_refused_until_its_loss_is_accepted() {
    for (empty, lost) in [(false, Reply::Bulk("old".into())), (true, Reply::Nil)] {
        let (kept, others): (Vec<Reply>, Vec<Reply>) =
            lose_a_disk(empty).into_iter().partition(|value| *value == Reply::Bulk("new".into()));
        assert!(
            !kept.is_empty() && !others.is_empty() && others.iter().all(|value| *value == lost),
            "{others:?}"
        );
    }
}
