//! Exports into `valkey-server`, and into another cluster.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_conformance::{Server, Valkey, assert_same_keys};
use tenure_fleet::NodeId;
use tenure_resp::Value;

use crate::follow::Follower;
use crate::paging::{insist, many};
use crate::{Cluster, assert_ends};

const FAR_MS: u64 = 99_999_999_999_999;

/// Keys of every type, small and large. Returns their names.
pub fn fill(server: &mut impl Server) -> Vec<String> {
    let mut commands = Vec::new();
    for (size, count) in [("small", 3), ("large", 9000)] {
        let numbers = || 0..count;
        commands.extend([
            many(&format!("ZADD zset:{size} -inf low"), numbers(), |number| {
                format!("{} {number}", f64::from(number) / 7.0)
            }),
            many(&format!("SADD set:{size}"), numbers(), |number| format!("member:{number}")),
            many(&format!("RPUSH list:{size}"), numbers(), |number| format!("{}", number * 7919 % 1000)),
            many(&format!("HSET hash:{size}"), numbers(), |number| format!("{number} value")),
            many(&format!("HSET fading:{size}"), numbers(), |number| format!("{number} value")),
            format!("HPEXPIREAT fading:{size} {FAR_MS} FIELDS 3 0 1 2"),
            format!("PEXPIREAT zset:{size} {FAR_MS}"),
        ]);
    }
    commands.extend((1..=60).map(|number| format!("XADD stream {number}-1 n {}", "y".repeat(3000))));
    commands.extend(
        [
            "XGROUP CREATE stream first 0",
            "XGROUP CREATE stream second $",
            "XGROUP CREATECONSUMER stream second idle",
            "XREADGROUP GROUP first reader COUNT 10 STREAMS stream >",
            // Entries that are pending and gone, before the first and after it.
            "XTRIM stream MINID 3",
            "XDEL stream 5-1 60-1",
            "XGROUP CREATE empty only $ MKSTREAM",
            "SET plain value",
            &format!("SET expiring value PXAT {FAR_MS}"),
        ]
        .map(String::from),
    );
    for command in commands {
        assert!(!matches!(insist(server, &command), Value::Error(_)), "{command:.60}");
    }
    keys_of(server)
}

pub fn keys_of(server: &mut impl Server) -> Vec<String> {
    let keys = insist(server, "KEYS *");
    let mut keys =
        Vec::from_iter(keys.as_array().unwrap().iter().map(|key| key.as_text().unwrap().to_owned()));
    keys.sort();
    keys
}

#[test]
fn every_type_is_exported_to_another_cluster_and_from_there_to_valkey() {
    let (first, second, valkey) = (Cluster::start(4), Cluster::start(8), Valkey::start(&[]));
    let keys = fill(&mut first.connect());
    let [itself, other] =
        [&first, &second].map(|cluster| cluster.fleet.address(NodeId::Compute(1)).unwrap().to_string());
    assert_ends(&first.run(&["export", "--to", &itself, "--overwrite"]), 1, "the same cluster");
    assert_ends(&first.run(&["export", "--to", &other]), 0, "Exported 14 keys");
    assert_ends(&first.run(&["export", "--to", &other]), 1, "already holds keys");

    let (mut theirs, address) = (valkey.connect(), valkey.address().to_string());
    theirs.say("SADD set:large stale");
    theirs.say("SET list:small stale");
    assert_ends(&second.run(&["export", "--to", &address]), 1, "already holds keys");
    assert_ends(&second.run(&["export", "--to", &address, "--overwrite"]), 0, "Exported 14 keys");
    assert_same_keys(&keys, &mut first.connect(), &mut theirs);
    assert_eq!(theirs.say("DBSIZE"), Value::Integer(14));
    let deadlines = "HPEXPIRETIME fading:large FIELDS 2 2 3";
    assert_eq!(theirs.say(deadlines), first.connect().say(deadlines));

    theirs.say("CONFIG SET maxmemory 1");
    assert_ends(&second.run(&["export", "--to", &address, "--overwrite"]), 1, "OOM");
}

/// Most keys are written once, so a change that was missed stays so.
fn change_at_random(server: &mut impl Server, random: &mut SmallRng, number: u32) {
    let earlier = random.random_range(0..=number);
    let command = match random.random_range(0..100) {
        0 => format!("ZADD zset:large {number} {earlier}"),
        1..10 => format!("RPUSH list:{} {number}", earlier % 20),
        10..20 => format!("DEL {earlier}"),
        20..25 => format!("PEXPIRE {earlier} 1"),
        25..30 => format!("PEXPIREAT {earlier} {FAR_MS}"),
        _ => format!("SET {number} {earlier}"),
    };
    insist(server, &command);
}

#[test]
fn a_cluster_and_valkey_both_follow_through_a_join_a_kill_and_a_leave() {
    let (mut source, standby, valkey) = (Cluster::start(16), Cluster::start(4), Valkey::start(&[]));
    // A setting is no key.
    assert_eq!(insist(&mut standby.connect(), "CONFIG SET notify-keyspace-events Ex").as_text(), Some("OK"));
    let mut writer = source.connect();
    fill(&mut writer);
    let written = &AtomicU32::new(0);
    let followers = thread::scope(|scope| {
        let (_running, ended) = channel::<()>();
        let writing = scope.spawn(move || {
            let mut random = SmallRng::seed_from_u64(1);
            while ended.recv_timeout(Duration::from_micros(300)) == Err(RecvTimeoutError::Timeout) {
                change_at_random(&mut writer, &mut random, written.fetch_add(1, Relaxed));
            }
        });
        let await_writes = || {
            let enough = written.load(Relaxed) + 500;
            while written.load(Relaxed) < enough && !writing.is_finished() {
                thread::sleep(Duration::from_millis(10));
            }
        };
        let mut followers =
            [valkey.address(), standby.fleet.address(NodeId::Compute(0)).unwrap()].map(|address| {
                Follower::spawn(&mut source.command(&["export", "--follow", "--to", &address.to_string()]))
            });
        followers.iter_mut().for_each(|follower| follower.says("Following"));
        source.fleet.add_compute().unwrap();
        await_writes();
        source.fleet.kill(NodeId::Compute(0)).unwrap();
        await_writes();
        source.fleet.terminate(NodeId::Compute(1)).unwrap();
        await_writes();
        followers.iter_mut().for_each(|follower| follower.says("s behind"));
        followers
    });
    followers.iter().for_each(Follower::cut_over);
    followers.into_iter().for_each(|follower| follower.ends(0, "is a whole copy"));
    let keys = keys_of(&mut source.connect());
    for mut copy in [valkey.connect(), standby.connect()] {
        assert!(keys_of(&mut copy) == keys);
        assert_same_keys(&keys, &mut source.connect(), &mut copy);
    }
}

#[test]
fn an_export_that_has_missed_changes_says_so() {
    let (source, valkey) = (Cluster::start(4), Valkey::start(&[]));
    let mut follower =
        Follower::spawn(&mut source.command(&["export", "--follow", "--to", &valkey.address().to_string()]));
    follower.says("Following");
    // One batch, whose keys are more than a feed keeps.
    let keys = many("MSET", 0..2200, |number| format!("{{tag}}{number:x>4000} value"));
    assert_eq!(insist(&mut source.connect(), &keys).as_text(), Some("OK"));
    follower.ends(1, "no longer known");
}

#[test]
fn valkey_gets_numbered_databases_and_functions() {
    let (source, valkey) = (Cluster::start(4), Valkey::start(&[]));
    let (mut ours, mut theirs) = (source.connect(), valkey.connect());
    for name in ["kept", "deleted"] {
        let text = format!("#!lua name={name}\nredis.register_function('{name}', function() return 7 end)");
        assert_eq!(ours.ask(&["FUNCTION", "LOAD", &text]).value.as_text(), Some(name));
    }
    ["SELECT 3", "RPUSH kept a", "SET deleted b"]
        .into_iter()
        .for_each(|command| drop(insist(&mut ours, command)));
    let mut follower =
        Follower::spawn(&mut source.command(&["export", "--follow", "--to", &valkey.address().to_string()]));
    follower.says("Following");
    ["DEL deleted", "FUNCTION DELETE deleted"]
        .into_iter()
        .for_each(|command| drop(insist(&mut ours, command)));
    follower.cut_over();
    follower.ends(0, "is a whole copy");
    assert!(matches!(theirs.say("FCALL deleted 0"), Value::Error(_)));
    let counts = ["FCALL kept 0", "DBSIZE", "SELECT 3", "DBSIZE", "LLEN kept"]
        .map(|command| theirs.say(command).as_integer());
    assert_eq!(counts, [Some(7), Some(0), None, Some(1), Some(1)]);
}
