//! Deadlines, while wall clocks are wrong or jump, and an owner whose clocks stop.
//! All these nodes are on one machine; the simulator has many.

use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use tenure_audit::{Connection, Reply, Role};
use tenure_fleet::NodeId::{self, Compute, Memory};

use crate::stale_reads::StaleReads;
use crate::trial::*;

const SKEW_SECONDS: i64 = 3600;
const LIFETIME_SECONDS: i64 = SKEW_SECONDS / 4;

/// A program that runs `tenure`. Each process has a skew of its own, which starts as that in the file `skew`.
fn skewed_tenure(directory: &Path, variables: &str) -> PathBuf {
    let (library, script) = (directory.join("skewed_clock.so"), directory.join("skewed-tenure"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/audit/skewed_clock.c");
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success()
    );
    let skew = directory.join("skew");
    fs::write(&skew, [0; 16]).unwrap();
    let text = format!(
        "#!/bin/sh\ncp {skew:?} {skew:?}-$$\n{variables} CLOCK_SKEW_FILE={skew:?}-$$ LD_PRELOAD={library:?} exec {TENURE:?} \"$@\"\n"
    );
    fs::write(&script, text).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    script
}

fn start(compute_nodes: usize, memory_nodes: usize) -> Trial {
    let mut trial = Trial::start(compute_nodes, |config| {
        (config.binary, config.memory_nodes) = (skewed_tenure(&config.directory, ""), memory_nodes);
        config.copies = (memory_nodes == 1).then_some(1);
    });
    trial.settle();
    trial
}

fn skew_new_processes(trial: &Trial, seconds: i64) {
    fs::write(trial.path().join("skew"), [seconds, 0].map(i64::to_ne_bytes).concat()).unwrap();
}

fn jump(trial: &Trial, node: NodeId, seconds: i64) {
    set_skew(trial, node, 0, seconds);
}

fn set_skew(trial: &Trial, node: NodeId, field: u64, seconds: i64) {
    let path = trial.path().join(format!("skew-{}", trial.fleet.pid(node).unwrap()));
    fs::File::options()
        .write(true)
        .open(path)
        .unwrap()
        .write_all_at(&seconds.to_ne_bytes(), 8 * field)
        .unwrap();
}

fn unix_seconds() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64
}

fn tells_time_with_skew(trial: &Trial, node: NodeId, skew: i64) -> bool {
    let Ok(Reply::Array(time)) = trial.connect(node).call(&["TIME"]) else { panic!("no time") };
    (seconds_of(&time) - unix_seconds() - skew).abs() < LIFETIME_SECONDS / 2
}

fn seconds_of(time: &[Reply]) -> i64 {
    let Reply::Bulk(seconds) = &time[0] else { panic!("{time:?}") };
    str::from_utf8(seconds).unwrap().parse().unwrap()
}

/// Enough keys for every node to own some.
fn set_keys(trial: &mut Trial, prefix: &str, expiry: &str, amount: i64) -> Vec<String> {
    let keys: Vec<String> = (0..60).map(|key| format!("{prefix}:{key}")).collect();
    for key in &keys {
        assert_eq!(trial.call(&["SET", key, "v", expiry, &amount.to_string()]), ok());
    }
    keys
}

#[track_caller]
fn assert_lifetimes_are_kept(trial: &mut Trial, keys: &[String]) {
    for key in keys {
        let Reply::Integer(left) = trial.call(&["TTL", key]) else { panic!("no lifetime") };
        assert!((LIFETIME_SECONDS / 2..=LIFETIME_SECONDS + 1).contains(&left), "{key} has {left} s left");
    }
}

/// `DBSIZE` would not do, since it deletes the expired keys that it lists.
fn expired_keys(trial: &Trial) -> u64 {
    trial.compute_nodes().into_iter().map(|node| trial.reading(node, "expired_keys")).sum()
}

fn key_count(trial: &Trial) -> Option<usize> {
    let count = |node| match trial.connect(node).call(&["DBSIZE"]) {
        Ok(Reply::Integer(count)) => Some(count as usize),
        _ => None,
    };
    trial.compute_nodes().into_iter().map(count).sum()
}

#[test]
fn a_node_whose_clock_jumps_is_outvoted_and_reported() {
    let mut trial = start(2, 3);
    let mut lasting = set_keys(&mut trial, "before", "EX", LIFETIME_SECONDS);
    for (node, skew) in [Compute(0), Memory(1)].into_iter().flat_map(|node| [(node, 1), (node, -1)]) {
        jump(&trial, node, skew * SKEW_SECONDS);
        assert_lifetimes_are_kept(&mut trial, &lasting);
        until("the clock is reported", || trial.reading(Compute(0), "clocks_wrong") == 1);
        assert_eq!(trial.reading(Compute(0), "clock_error_ms") > 3_000_000, node.is_compute());
        assert!(tells_time_with_skew(&trial, Compute(0), 0));

        lasting.extend(set_keys(&mut trial, &format!("{node}{skew}"), "EX", LIFETIME_SECONDS));
        let expired_before = expired_keys(&trial);
        let brief = set_keys(&mut trial, "brief", "PX", 50).len() as u64;
        until("keys expire unread", || expired_keys(&trial) == expired_before + brief);
        until("the others are left", || key_count(&trial) == Some(lasting.len()));
        assert_lifetimes_are_kept(&mut trial, &lasting);
        jump(&trial, node, 0);
        until("the report is withdrawn", || trial.reading(Compute(0), "clocks_wrong") == 0);
    }
    assert_lifetimes_are_kept(&mut trial, &lasting);
    let logs = trial.compute_logs();
    for clock in ["this node".to_owned(), trial.address(Memory(1)).to_string()] {
        assert!(logs.lines().any(|line| line.contains("is outvoted") && line.contains(&clock)), "{logs}");
    }
}

#[test]
fn a_node_that_starts_with_a_wrong_clock_is_outvoted_at_once() {
    let mut trial = start(1, 2);
    let mut keys = set_keys(&mut trial, "before", "EX", LIFETIME_SECONDS);
    for skew in [SKEW_SECONDS, -SKEW_SECONDS, 0] {
        trial.fleet.kill(Compute(0)).unwrap();
        skew_new_processes(&trial, skew);
        trial.fleet.restart(Compute(0)).unwrap();
        keys.extend(set_keys(&mut trial, &skew.to_string(), "EX", LIFETIME_SECONDS));
        assert_lifetimes_are_kept(&mut trial, &keys);
        assert_eq!(trial.reading(Compute(0), "clock_error_ms") > 3_000_000, skew != 0);
    }
}

#[test]
fn two_clocks_that_differ_keep_the_data() {
    let mut trial = start(1, 1);
    let mut keys = set_keys(&mut trial, "before", "EX", LIFETIME_SECONDS);
    for (node, skew) in [Compute(0), Memory(0)].into_iter().flat_map(|node| [(node, 1), (node, -1)]) {
        jump(&trial, node, skew * SKEW_SECONDS);
        until("the clocks are reported", || trial.reading(Compute(0), "clocks_wrong") == 2);
        keys.extend(set_keys(&mut trial, &format!("{node}{skew}"), "EX", LIFETIME_SECONDS));
        keys.extend(set_keys(
            &mut trial,
            &format!("at{node}{skew}"),
            "EXAT",
            unix_seconds() + LIFETIME_SECONDS,
        ));
        keys.iter().for_each(|key| assert_eq!(trial.call(&["EXISTS", key]), Reply::Integer(1), "{key}"));

        let unwanted = keys.pop().unwrap();
        trial.call(&["EXPIRE", &unwanted, "0"]);
        assert_eq!(trial.call(&["GET", &unwanted]), Reply::Nil);
        jump(&trial, node, 0);
        until("the report is withdrawn", || trial.reading(Compute(0), "clocks_wrong") == 0);
    }
    keys.iter().for_each(|key| assert_eq!(trial.call(&["EXISTS", key]), Reply::Integer(1), "{key}"));
    assert!(trial.compute_logs().contains("too few to outvote"));
}

#[test]
fn backup_and_restore_ignore_the_clock_of_their_own_machine() {
    let mut trial = start(1, 2);
    let keys = set_keys(&mut trial, "key", "EX", LIFETIME_SECONDS);
    skew_new_processes(&trial, SKEW_SECONDS);
    let run = |trial: &Trial, tool| {
        let mut command = Command::new(trial.path().join("skewed-tenure"));
        command.arg(tool).arg(trial.path().join("backup")).arg("--cluster");
        let output = command.arg(trial.address(Compute(0)).to_string()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    run(&trial, "backup");
    keys.iter().for_each(|key| drop(trial.call(&["DEL", key])));
    run(&trial, "restore");
    assert_lifetimes_are_kept(&mut trial, &keys);
}

#[test]
fn a_key_that_has_expired_does_not_return_when_every_clock_goes_back() {
    let mut trial = start(2, 2);
    let (heir, owner) = (Compute(0), Compute(1));
    let set_all_clocks = |trial: &mut Trial, skew| {
        trial.fleet.running().into_iter().for_each(|node| jump(trial, node, skew));
        for node in trial.fleet.running().into_iter().filter(|node| node.is_compute()) {
            until("the cluster's time follows", || tells_time_with_skew(trial, node, skew));
        }
    };
    let recording =
        trial.record(|options| options.clock_error = Duration::from_secs(SKEW_SECONDS as u64 + 1));
    for round in rounds(2) {
        set_all_clocks(&mut trial, -SKEW_SECONDS);
        let keys = set_keys(&mut trial, &round.to_string(), "EXAT", unix_seconds() - LIFETIME_SECONDS);
        assert_ne!(trial.call(&["GET", &keys[0]]), Reply::Nil);
        set_all_clocks(&mut trial, SKEW_SECONDS);
        for key in &keys {
            until("the key expires", || trial.call(&["GET", key]) == Reply::Nil);
        }
        await_service(&recording);
        set_all_clocks(&mut trial, -SKEW_SECONDS);
        if round % 2 == 0 { trial.fleet.kill(owner) } else { trial.fleet.terminate(owner) }.unwrap();
        trial.fleet.wait_for_exit(owner).unwrap();
        assert!(tells_time_with_skew(&trial, heir, -SKEW_SECONDS));
        for key in &keys {
            assert_eq!(trial.call(&["GET", key]), Reply::Nil, "{key} came back");
        }
        trial.fleet.restart(owner).unwrap();
        trial.settle();
        await_service(&recording);
    }
    trial.judge(recording);
}

/// As when its virtual machine is paused. It wakes cut off from the pool, to requests for keys that it has cached
/// and that others have overwritten, and none of its clocks shows that time has passed.
#[test]
fn an_owner_whose_clocks_stop_gives_no_old_value() {
    let mut trial = Trial::start(3, |config| {
        config.binary = skewed_tenure(&config.directory, "CLOCKS_MAY_STOP=1");
        config.cuttable_links = true;
    });
    let (sleeper, address) = (Compute(0), trial.address(Compute(0)));
    let recording = trial.record(|options| {
        options.roles.extend([Role::Loyal(address); 4]);
        options.largest_value = 2000;
    });
    let mut stood_still = 0;
    for round in rounds(2) {
        let mut reads = StaleReads::prepare(&mut trial, sleeper, round);
        let stopped = Instant::now();
        trial.fleet.freeze(sleeper).unwrap();
        trial.fleet.cut(sleeper).unwrap();
        reads.send(&mut trial);
        // A pause of whole seconds, and a little more so that no clock goes back.
        let seconds = stopped.elapsed().as_secs() + 1;
        stood_still += seconds as i64;
        set_skew(&trial, sleeper, 1, stood_still);
        std::thread::sleep(Duration::from_millis(seconds * 1000 + 20).saturating_sub(stopped.elapsed()));
        trial.fleet.thaw(sleeper).unwrap();
        sleep_up_to(1000);
        trial.fleet.heal(sleeper).unwrap();
        reads.forbid_old_values();
        await_service(&recording);
    }
    trial.settle();
    trial.judge(recording);
}

/// Each request is the first after a pause of its own, which none of the node's clocks counts.
#[test]
fn a_woken_machine_goes_by_no_time_from_before_its_pause() {
    const PAUSE_SECONDS: i64 = 2;
    let mut trial =
        Trial::start(1, |config| config.binary = skewed_tenure(&config.directory, "CLOCKS_MAY_STOP=1"));
    let (sleeper, mut stood_still) = (Compute(0), 0);
    let mut first_after_pause = |request: &[&str]| {
        assert_eq!(trial.call(&["SET", "key", "held", "PX", "1000"]), ok());
        let mut connection = trial.connect(sleeper);
        assert!(connection.call(&["PING"]).is_ok());
        trial.fleet.freeze(sleeper).unwrap();
        stood_still += PAUSE_SECONDS;
        set_skew(&trial, sleeper, 1, stood_still);
        std::thread::sleep(Duration::from_millis(PAUSE_SECONDS as u64 * 1000 + 20));
        let woke = unix_seconds();
        trial.fleet.thaw(sleeper).unwrap();
        (connection.call(request).unwrap(), woke)
    };
    assert_eq!(first_after_pause(&["GET", "key"]).0, Reply::Nil);
    assert_eq!(first_after_pause(&["PERSIST", "key"]).0, Reply::Integer(0));
    assert_eq!(first_after_pause(&[&["EXISTS"][..], &["key"; 100]].concat()).0, Reply::Integer(0));
    let (page, _) =
        first_after_pause(&["TENURE.SCAN", &tenure_resp::key_slot(b"key").to_string(), "0", "10"]);
    assert!(matches!(&page, Reply::Array(page) if page[2] == Reply::Array(Vec::new())), "{page:?}");
    for request in [&["TIME"][..], &["EVAL", "return redis.call('TIME')", "0"]] {
        let (Reply::Array(time), woke) = first_after_pause(request) else { panic!("no time") };
        assert!(seconds_of(&time) >= woke - 1, "{request:?} gave {time:?} at {woke}");
    }
}

#[test]
fn a_woken_machine_forwards_no_write_whose_client_has_hung_up() {
    let mut trial =
        Trial::start(1, |config| config.binary = skewed_tenure(&config.directory, "CLOCKS_MAY_STOP=1"));
    let (entry, sleeper) = (trial.add_any_key_node(), Compute(1));
    for stood_still in 1..=2 {
        trial.settle();
        let (map, owner) = (trial.map(), trial.address(Compute(0)));
        let mut keys = (0..).map(|key: u32| key.to_string());
        let key = &keys.find(|key| map.node_for(key) == Some(owner)).unwrap();
        let mut first = Connection::open(entry.address, None, Duration::from_secs(10)).unwrap();
        assert_eq!(first.call(&["SET", key, "first"]).unwrap(), ok());
        trial.fleet.freeze(sleeper).unwrap();
        first.queue(&["SET", key, "old"]);
        first.flush().unwrap();
        std::thread::sleep(Duration::from_secs(1));
        drop(first);
        assert_eq!(trial.connect(Compute(0)).call(&["SET", key, "new"]).unwrap(), ok());
        set_skew(&trial, sleeper, 1, stood_still);
        trial.fleet.thaw(sleeper).unwrap();
        std::thread::sleep(Duration::from_millis(300));
        assert_eq!(trial.call(&["GET", key]), Reply::Bulk("new".into()));
    }
}

#[cfg(feature = "valkey")]
#[test]
fn an_import_keeps_lifetimes_whatever_the_source_and_its_own_machine_take_the_time_to_be() {
    use tenure_conformance::{Server, Valkey};

    let mut trial = start(1, 2);
    let before_redis_7 = ["--rename-command", "PEXPIRETIME", ""];
    for (flags, skew) in [(&[][..], SKEW_SECONDS), (&[], -SKEW_SECONDS), (&before_redis_7, SKEW_SECONDS)] {
        trial.fleet.ids().for_each(|node| jump(&trial, node, skew));
        until("the cluster's time follows", || tells_time_with_skew(&trial, Compute(0), skew));
        skew_new_processes(&trial, -skew);
        let (valkey, key) = (Valkey::start(flags), format!("key{skew}{}", flags.len()));
        valkey.connect().say(&format!("SET {key} value EX {LIFETIME_SECONDS}"));
        let (from, to) = (valkey.address().to_string(), trial.address(Compute(0)).to_string());
        let mut import = Command::new(trial.path().join("skewed-tenure"));
        let output =
            import.args(["import", "--overwrite", "--from", &from, "--cluster", &to]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        assert_lifetimes_are_kept(&mut trial, &[key]);
    }
}
