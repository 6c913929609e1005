//! `tenure standby`.

use std::fs::File;
use std::net::TcpListener;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value as Json;
use tempfile::TempDir;
use tenure_archive::Archive;
use tenure_conformance::{Connection, Script, Server};
use tenure_fleet::{Config, Fleet, Gateway, NodeId, Port};
use tenure_resp::Value;

use crate::archive::{
    Running, dumps, fetch, files_in, have, make_a_gap, numbered, quiet_second, scripts_of_every_type,
    set_all, until,
};
use crate::changes::{change_large, lines_of};
use crate::{Cluster, TENURE, assert_ends};

impl Cluster {
    /// `memory_bytes`: of each memory node.
    fn with_memory(partitions: u32, memory_bytes: u64) -> Cluster {
        let (directory, init_flags) = (TempDir::new().unwrap(), vec![format!("--partitions={partitions}")]);
        let config = Config { init_flags, memory_bytes, ..Config::new(TENURE, directory.path()) };
        let (mut fleet, [any_key, port]) =
            (Fleet::start(config).unwrap(), [(); 2].map(|()| Port::reserve(0).unwrap()));
        fleet.wait_until_ready().unwrap();
        let gateway = Gateway::start(&mut fleet, port, &[], &Default::default()).unwrap().into();
        Cluster { fleet, any_key, gateway, directory }
    }

    fn following(&self, source: &Cluster, flags: &[&str]) -> Command {
        self.command(&[&["standby", "--from", source.history().to_str().unwrap()], flags].concat())
    }

    pub fn follow(&self, source: &Cluster, flags: &[&str]) -> Running {
        Running(self.following(source, flags).spawn().unwrap())
    }

    pub fn try_to_follow(&self, source: &Cluster, flags: &[&str]) -> Output {
        self.following(source, flags).output().unwrap()
    }

    fn status(&self, flags: &[&str]) -> String {
        let status = Command::new(TENURE)
            .args(["status", "--standby", "--pool", &self.fleet.pool()])
            .args(flags)
            .output();
        String::from_utf8(status.unwrap().stdout).unwrap()
    }

    pub fn await_standby(&self, second: u32) {
        until("the standby", || {
            let status: Json = serde_json::from_str(&self.status(&["--json"])).unwrap();
            status["standby"]["until"].as_u64().filter(|&until| until >= second.into())
        });
    }
}

pub fn signal(process: &Running, signal: Signal) {
    kill_process(Pid::from_child(&process.0), signal).unwrap();
}

#[test]
fn it_has_every_type_through_restarts_and_can_be_promoted() {
    let (source, standby, mut scripts) =
        (Cluster::behind_a_gateway(8), Cluster::behind_a_gateway(2), scripts_of_every_type());
    let others =
        ["hash", "set", "zset", "list", "stream", "copy", "late"].map(|name| format!("large:{name}"));
    let mut keys =
        Vec::from_iter(scripts.iter().flat_map(Script::keys).chain(others).chain(numbered("{long}", 6)));
    keys.extend(["{large:set}:copy".into(), "stray".into()]);
    let dump = |cluster: &Cluster| {
        let mut client = cluster.connect();
        let mut all = Vec::from_iter(keys.iter().map(|key| client.ask(&["TENURE.DUMP", key]).value));
        all.extend(
            ["FUNCTION LIST WITHCODE", "SELECT 3", "GET numbered", "DBSIZE"]
                .map(|command| client.say(command)),
        );
        all
    };
    let (mut client, mut other, mut stray) = (source.connect(), source.connect(), standby.connect());
    let (_archiver, port) = (source.archiver(&[]), Port::reserve(0).unwrap());
    source.await_cover(0);
    other.say("SELECT 3");
    // This slot's copy is more than a request can hold.
    for keys in numbered("many", 10_000).chunks(500) {
        other.insist(&format!(
            "MSET{}",
            String::from_iter(keys.iter().map(|key| format!(" {key} {key:-<1000}")))
        ));
    }
    stray.insist("SET stray value");
    assert_ends(&standby.try_to_follow(&source, &[]), 1, "already holds keys");
    assert_ends(&source.try_to_follow(&source, &[]), 1, "this cluster's own archive");
    assert_ends(&standby.run(&["standby", "--promote"]), 1, "is not a standby");
    assert_ends(
        &standby.try_to_follow(&source, &["--overwrite", "--delay", "8d"]),
        1,
        "shorter than the archive's --keep",
    );
    assert!(standby.status(&[]).contains("! this cluster is not a standby"));

    let mut follower = None;
    for round in 0..3 {
        scripts.iter_mut().flat_map(|script| script.take(100)).for_each(|command| drop(client.ask(&command)));
        change_large(&mut client, round);
        other.insist(&format!("SET numbered {round}"));
        client.insist("COPY large:set {large:set}:copy REPLACE");
        client.say("FUNCTION FLUSH");
        client.ask(&[
            "FUNCTION",
            "LOAD",
            &format!("#!lua name=round{round}\nredis.register_function('f', function() return 1 end)"),
        ]);
        // One transaction writes more than a request can hold.
        let filling = format!(
            "for _, key in ipairs(KEYS) do redis.call('SETRANGE', key, 3500000, '{round}') end return 1"
        );
        let long = numbered("{long}", 6);
        assert_eq!(
            client.ask(&[vec!["EVAL".into(), filling, "6".into()], long].concat()).value,
            Value::Integer(1)
        );
        let second = quiet_second();
        if round < 2 {
            source.await_cover(second);
            drop(follower.take());
            follower = Some(
                standby.follow(&source, &["--overwrite", "--metrics-listen", &port.address.to_string()]),
            );
        }
        standby.await_standby(second);
        assert!(dump(&source) == dump(&standby), "round {round}");
        // A patch no longer fits it, so it is written whole.
        stray.insist("ZADD large:zset 0 stray");
    }
    assert!(standby.status(&[]).contains(" s behind, with every write before 20"));
    let metrics = fetch(&port, "/metrics").unwrap();
    assert!(
        metrics.contains("\ntenure_standby_active 1\n")
            && metrics.contains("\ntenure_standby_partitions_to_copy 0\n")
    );
    let manual = include_str!("../../../../docs/standby.md");
    let mut names = metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next());
    assert_eq!(names.find(|name| name.contains("standby") && !manual.contains(name)), None);
    let alerts = include_str!("../../../../deploy/monitoring/standby-alerts.yaml");
    let mut words = alerts.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    assert_eq!(
        words.find(|word| word.starts_with("tenure_") && !metrics.contains(&format!("\n{word} "))),
        None
    );

    client.insist("ZADD large:zset 1 last");
    assert_ends(&standby.try_to_follow(&source, &["--promote"]), 0, "Promoted, with every write");
    assert!(dump(&source) == dump(&standby));
    assert_eq!(client.insist("DBSIZE"), stray.insist("DBSIZE"));
    assert_eq!(follower.unwrap().0.wait().unwrap().code(), Some(1));
    assert_ends(&standby.try_to_follow(&source, &["--overwrite"]), 1, "has been promoted");
    assert_ends(&standby.run(&["standby", "--promote"]), 0, "promoted already");
}

#[test]
fn writers_that_are_doubled_killed_and_paused_split_no_transaction_and_undo_none() {
    const SLOTS: usize = 24;
    let (source, mut standby) = (Cluster::behind_a_gateway(8), Cluster::behind_a_gateway(16));
    let keys_of = |slot: usize| numbered(&format!("{{{slot}}}"), 4);
    // Each transaction raises two of a slot's first three keys, and their total.
    let check = |client: &mut Connection, totals: &mut [u64; SLOTS]| {
        for (slot, last) in totals.iter_mut().enumerate() {
            let reply = client.insist(&format!("MGET {}", keys_of(slot).join(" ")));
            let numbers =
                reply.as_array().unwrap().iter().map(|it| it.as_text().map_or(0, |it| it.parse().unwrap()));
            let [a, b, c, total] = Vec::<u64>::from_iter(numbers)[..] else { panic!("{reply:?}") };
            assert!(a + b + c == 2 * total && total >= *last, "{reply:?} after {last}");
            *last = total;
        }
    };
    let _archiver = source.archiver(&[]);
    source.await_cover(0);
    let (is_over, addresses) = (AtomicBool::new(false), [&source, &standby].map(|it| it.address()));
    let paused = thread::scope(|scope| {
        struct End<'a>(&'a AtomicBool);
        impl Drop for End<'_> {
            fn drop(&mut self) {
                self.0.store(true, Relaxed);
            }
        }
        let _end = End(&is_over);
        scope.spawn(|| {
            let mut client = Connection::open(addresses[0]);
            while !is_over.load(Relaxed) {
                let (mut keys, script) = (
                    keys_of(rand::random_range(0..SLOTS)),
                    "for i = 1, 3 do redis.call('INCR', KEYS[i]) end",
                );
                keys.remove(rand::random_range(0..3));
                client.ask(&[vec!["EVAL".into(), script.into(), "3".into()], keys].concat());
                sleep(Duration::from_millis(10));
            }
        });
        scope.spawn(|| {
            let (mut client, mut totals) = (Connection::open(addresses[1]), [0; SLOTS]);
            while !is_over.load(Relaxed) {
                check(&mut client, &mut totals);
            }
        });
        // At this rate it is always in the middle of a round.
        let start = |standby: &Cluster| standby.follow(&source, &["--rate", "64KiB", "--jobs", "4"]);
        let first = start(&standby);
        standby.await_standby(quiet_second());
        let second = start(&standby);
        signal(&first, Signal::STOP);
        standby.fleet.kill(NodeId::Compute(1)).unwrap();
        standby.await_standby(quiet_second());
        signal(&first, Signal::CONT);
        drop(second);
        standby.await_standby(quiet_second());
        signal(&first, Signal::STOP);
        first
    });
    assert_ends(&standby.try_to_follow(&source, &["--promote"]), 0, "Promoted");
    let (keys, mut client) = (Vec::from_iter((0..SLOTS).flat_map(keys_of)), standby.connect());
    assert!(dumps(&mut client, &keys) == dumps(&mut source.connect(), &keys));
    set_all(&mut client, &keys, "newer");
    signal(&paused, Signal::CONT);
    assert_eq!({ paused }.0.wait().unwrap().code(), Some(1));
    assert!(have(&mut client, &keys, "newer"));
}

#[test]
fn a_gap_is_reported_and_its_keys_are_copied_afresh() {
    let (source, standby, keys) =
        (Cluster::behind_a_gateway(1), Cluster::behind_a_gateway(4), numbered("trip", 30));
    let mut client = source.connect();
    set_all(&mut client, &keys[..20], "old");
    change_large(&mut client, 0);
    let archiver = source.archiver(&[]);
    source.await_cover(0);
    let feed = |flags: &[&str]| {
        let flags = [&["--match", "trip:*", "--cursor-file", "cursor", "--until", "now"], flags].concat();
        source.changes(&flags).output().unwrap()
    };
    let _follower = standby.follow(&source, &[]);
    assert_ends(&feed(&[]), 0, "");
    standby.await_standby(0);
    drop(archiver);
    make_a_gap(&mut client, |client| {
        set_all(client, &keys[10..], "new");
        change_large(client, 1);
        client.insist("DEL trip:0");
    });
    let _archiver = source.archiver(&[]);

    let stopped = feed(&[]);
    assert_ends(&stopped, 1, "add --resync");
    assert_eq!(lines_of(&stopped).last().unwrap()["slots"], serde_json::json!([0, 16383]));
    change_large(&mut client, 2);
    let lines =
        Vec::from_iter(lines_of(&feed(&["--resync"])).into_iter().filter(|line| line["op"] != "cursor"));
    assert!(lines[0]["op"] == "gap" && lines[1]["op"] == "copy" && lines.len() == 2 + 29, "{lines:?}");
    standby.await_standby(quiet_second());
    let keys = [&keys[..], &["large:hash".into(), "large:list".into()]].concat();
    assert!(dumps(&mut client, &keys) == dumps(&mut standby.connect(), &keys));
}

#[test]
fn a_break_that_outlasts_the_archive_empties_nothing_and_a_delay_keeps_a_bad_write_out() {
    let (source, standby, keys) =
        (Cluster::behind_a_gateway(4), Cluster::behind_a_gateway(4), numbered("trip", 30));
    let (mut client, mut copy) = (source.connect(), standby.connect());
    set_all(&mut client, &keys, "old");
    let archiver = source.archiver(&["--keep", "4s"]);
    source.await_cover(0);
    let mut follower = standby.follow(&source, &[]);
    assert_ends(&source.changes(&["--cursor-file", "cursor", "--until", "now"]).output().unwrap(), 0, "");
    standby.await_standby(0);
    signal(&follower, Signal::TERM);
    assert!(follower.0.wait().unwrap().success());
    set_all(&mut client, &keys, "good");
    client.insist("DEL trip:0");
    let second = quiet_second();
    until("a deletion", || source.covered().first().filter(|(first, _)| *first > second + 2).map(drop));
    drop(archiver);
    let _archiver = source.archiver(&["--keep", "1h"]);
    source.await_cover(quiet_second());
    assert_ends(
        &source.changes(&["--cursor-file", "cursor"]).output().unwrap(),
        1,
        "older than the archive keeps",
    );

    let log = standby.directory.path().join("log");
    let follow = |delay| {
        let mut command = standby.following(&source, &["--delay", delay]);
        Running(command.stderr(File::create(&log).unwrap()).spawn().unwrap())
    };
    let await_log = |text| until(text, || std::fs::read_to_string(&log).unwrap().find(text));
    // H19: all that the archive still has is too young for it.
    let follower = follow("10m");
    await_log("within the standby's delay");
    assert!(have(&mut copy, &keys, "old"));
    drop(follower);
    let follower = follow("3s");
    standby.await_standby(second);
    await_log("every partition is copied afresh");
    assert!(have(&mut copy, &keys[1..], "good") && copy.insist("GET trip:0") == Value::Null);
    drop(follower);
    let follower = follow("10m");
    await_log("following");
    set_all(&mut client, &keys, "bad");
    source.await_cover(quiet_second());
    assert!(standby.status(&[]).contains("its delay is 10m"));
    // It is not told the delay again.
    assert_ends(&standby.try_to_follow(&source, &["--promote"]), 0, "Promoted");
    drop(follower);
    assert!(have(&mut copy, &keys[1..], "good"));
}

/// H45.
#[test]
fn nothing_writes_a_promoted_cluster_until_it_is_demoted_and_an_overwrite_applies_once() {
    let (source, standby) = (Cluster::behind_a_gateway(2), Cluster::behind_a_gateway(2));
    let (mut client, mut application) = (source.connect(), standby.connect());
    client.insist("SET fare first");
    let archiver = source.archiver(&[]);
    source.await_cover(0);
    let mut earlier = standby.follow(&source, &["--overwrite", "--delay", "1h"]);
    standby.await_standby(0);
    signal(&earlier, Signal::STOP);
    drop(archiver);
    let _archiver = Running(source.command(&["archive", "moved"]).spawn().unwrap());
    let moved = source.directory.path().join("moved");
    let from_moved =
        |flags: &[&str]| standby.command(&[&["standby", "--from", moved.to_str().unwrap()], flags].concat());
    let copy_afresh = |application: &mut Connection| {
        application.insist("SET stray value");
        let follower = Running(from_moved(&["--overwrite"]).spawn().unwrap());
        until("the copy", || (application.insist("GET stray") == Value::Null).then_some(()));
        standby.await_standby(0);
        assert!(standby.status(&[]).contains("its delay is 1h"));
        follower
    };
    until("the archive", || moved.join("tenure-archive").exists().then_some(()));
    // The second is for the same archive.
    let followers = [(); 2].map(|()| copy_afresh(&mut application));

    assert_ends(&standby.run(&["standby", "--promote"]), 0, "Promoted");
    application.insist("SET fare second");
    signal(&earlier, Signal::CONT);
    assert_eq!(earlier.0.wait().unwrap().code(), Some(1));
    assert!(followers.into_iter().all(|mut it| it.0.wait().unwrap().code() == Some(1)));
    // As their units would start them again.
    for flags in [&["--overwrite"][..], &["--overwrite", "--promote"]] {
        assert_ends(&standby.try_to_follow(&source, flags), 1, "has been promoted");
        assert_ends(&from_moved(flags).output().unwrap(), 1, "has been promoted");
    }
    assert_eq!(application.insist("GET fare").as_text(), Some("second"));
    assert_eq!(application.insist("DBSIZE"), Value::Integer(1));
    application.insist("FLUSHALL");
    assert_ends(&from_moved(&[]).output().unwrap(), 1, "has been promoted");
    application.insist("SET fare third");

    assert_ends(&standby.run(&["standby", "--demote"]), 0, "can now replace its keys");
    assert_ends(&from_moved(&[]).output().unwrap(), 1, "already holds keys");
    let _follower = copy_afresh(&mut application);
    assert_eq!(application.insist("GET fare").as_text(), Some("first"));
}

/// H46.
#[test]
fn a_promotion_takes_nothing_that_has_become_due_since_its_target_was_fixed() {
    const DELAY: u32 = 6;
    let [source, stopped, empty] = [(); 3].map(|()| Cluster::behind_a_gateway(2));
    let (mut client, delay) = (source.connect(), format!("{DELAY}s"));
    let fare = |cluster: &Cluster| cluster.connect().insist("GET fare").as_text().map(str::to_owned);
    client.insist("SET fare good");
    let archiver = source.archiver(&[]);
    source.await_cover(0);
    let follower = stopped.follow(&source, &["--delay", &delay]);
    stopped.await_standby(quiet_second());
    drop(follower);
    // A first try, which fails.
    let mistyped = empty.run(&["standby", "--from", "nowhere", "--promote", "--delay", &delay]);
    assert_ends(&mistyped, 1, "It takes no write from 20");
    let good = quiet_second();
    client.insist("SET fare bad");
    source.await_cover(quiet_second() + DELAY + 2);

    assert_ends(&stopped.try_to_follow(&source, &["--promote"]), 0, "as it is");
    let again = empty.try_to_follow(&source, &["--promote", "--delay", &delay]);
    assert_ends(&again, 1, "at an earlier try");
    let said = String::from_utf8(again.stderr).unwrap();
    let time = said.split("--until ").nth(1).unwrap().split(' ').next().unwrap();
    assert_ends(&empty.try_to_follow(&source, &["--promote", "--until", time]), 0, "Promoted");
    assert_eq!([fare(&stopped), fare(&empty)], [(); 2].map(|()| Some("good".into())));

    assert_ends(&empty.run(&["standby", "--demote"]), 0, "");
    let follower = empty.follow(&source, &["--overwrite"]);
    empty.await_standby(quiet_second());
    assert!(!empty.status(&[]).contains("its delay"));
    drop((follower, archiver));
    let promote = |flags: &[&str]| empty.try_to_follow(&source, &[&["--promote", "--until"], flags].concat());
    assert_ends(&promote(&["now"]), 1, "the standby is not promoted");
    assert_ends(&promote(&[&good.to_string()]), 1, "may already have writes");
    assert_eq!(fare(&empty).unwrap(), "bad");
    assert_ends(&promote(&[&good.to_string(), "--overwrite"]), 0, "Promoted");
    assert_eq!(fare(&empty).unwrap(), "good");
}

/// H46. One commit has all of an archiver's break.
#[test]
fn a_promotion_takes_the_part_of_a_commit_that_is_before_its_time() {
    let (source, empty) = (Cluster::behind_a_gateway(2), Cluster::behind_a_gateway(2));
    let (mut client, archiver) = (source.connect(), source.archiver(&[]));
    let keys = ["large:hash", "large:list", "large:stream"].map(String::from);
    change_large(&mut client, 0);
    source.await_cover(0);
    source.await_cover(quiet_second());
    drop(archiver);
    change_large(&mut client, 1);
    sleep(Duration::from_secs(4));
    let (good, second) = (dumps(&mut client, &keys), quiet_second());
    change_large(&mut client, 2);
    let _archiver = source.archiver(&[]);
    source.await_cover(quiet_second());
    assert_ends(&empty.try_to_follow(&source, &["--promote", "--until", &second.to_string()]), 0, "Promoted");
    assert!(dumps(&mut empty.connect(), &keys) == good);
}

/// H48.
#[test]
fn a_copy_that_begins_during_a_gap_has_the_keys_from_before_it() {
    let (source, empty, keys) =
        (Cluster::behind_a_gateway(1), Cluster::behind_a_gateway(2), numbered("trip", 30));
    let mut client = source.connect();
    set_all(&mut client, &keys, "old");
    let (archiver, written) = (source.archiver(&[]), quiet_second());
    source.await_cover(0);
    source.await_cover(quiet_second() + 3);
    drop(archiver);
    // At the rate below, they are not copied before the test ends.
    make_a_gap(&mut client, |client| set_all(client, &numbered("ballast", 2000), &"x".repeat(2000)));
    let archiver = source.archiver(&["--rate", "1KiB"]);
    let archive = Archive::open(source.history().to_str().unwrap()).unwrap();
    until("the gap", || archive.newest().unwrap().filter(|newest| newest.all_gaps > 0));
    drop(archiver);

    let feed = source.changes(&["--match", "trip:*", "--until", &written.to_string()]).output().unwrap();
    assert_ends(&feed, 0, "");
    assert_eq!(lines_of(&feed).iter().filter(|line| line["op"] == "set").count(), keys.len());
    assert_ends(&empty.try_to_follow(&source, &["--promote"]), 0, "any later writes are left out");
    assert!(have(&mut empty.connect(), &keys, "old"));
}

#[test]
fn a_slot_at_the_stated_limits_appears_all_at_once() {
    let (source, standby) = (Cluster::with_memory(1, 400 << 20), Cluster::with_memory(1, 400 << 20));
    let (keys, value) = (numbered("{trip}", 65_000), "x".repeat(640));
    let (mut client, mut reader) = (source.connect(), standby.connect());
    for keys in keys.chunks(1000) {
        client
            .insist(&format!("MSET{}", String::from_iter(keys.iter().map(|key| format!(" {key} {value}")))));
    }
    let _archiver = source.archiver(&[]);
    source.await_cover(0);
    let (_follower, count) = (standby.follow(&source, &[]), format!("EXISTS {}", keys[..200].join(" ")));
    let began = Instant::now();
    while reader.insist(&count) == Value::Integer(0) {
        assert!(began.elapsed() < Duration::from_secs(90));
    }
    assert_eq!(reader.insist(&format!("EXISTS {}", keys.join(" "))), Value::Integer(65_000));
    assert!(have(&mut reader, &keys[..200], &value));
    assert_eq!(staged_keys(&mut reader), 0);
}

/// Of a cluster with one partition.
fn staged_keys(client: &mut Connection) -> usize {
    let (mut count, mut hash) = (0, 0);
    while hash >= 0 {
        let page = client.insist(&format!("TENURE.SCAN 0 {hash} 512"));
        let [_, Value::Integer(next), Value::Array(keys)] = page.as_array().unwrap() else {
            panic!("{page:?}")
        };
        let names = keys.iter().map(|key| String::from_utf8_lossy(key.as_bytes().unwrap()));
        count += names.filter(|name| name.contains("}staged:") || name.contains("}loading:")).count();
        hash = *next;
    }
    count
}

/// H49.
#[test]
fn a_request_that_fails_leaves_no_hidden_copy_and_a_full_standby_can_be_promoted() {
    let (source, standby) = (Cluster::behind_a_gateway(1), Cluster::with_memory(1, 32 << 20));
    let (mut client, mut stray) = (source.connect(), standby.connect());
    let pairs = |count, length| String::from_iter((0..count).map(|it| format!(" {it} {it:-<length$}")));
    client.insist(&format!("HSET {{a}}patched{}", pairs(1000, 10)));
    client.insist(&format!("HSET {{a}}large{}", pairs(2000, 200)));
    let _archiver = source.archiver(&[]);
    source.await_cover(0);
    let follower = standby.follow(&source, &[]);
    standby.await_standby(0);
    // So the patch fails, beside a copy that has been staged.
    stray.insist("HSET {a}patched stray 1");
    let script = "redis.call('HSET', KEYS[1], 'new', 1) return redis.call('COPY', KEYS[2], KEYS[3])";
    client.ask(&["EVAL", script, "3", "{a}patched", "{a}large", "{a}copy"]);
    standby.await_standby(quiet_second());
    assert_eq!(stray.insist("HLEN {a}copy"), Value::Integer(2000));
    assert_eq!(staged_keys(&mut stray), 0);

    drop(follower);
    let mut numbers = 0..;
    for length in [20_000, 20_000, 10] {
        let mut set = || stray.insist(&format!("SET {} {}", numbers.next().unwrap(), "x".repeat(length)));
        while set().as_text() == Some("OK") {}
    }
    assert_ends(&standby.try_to_follow(&source, &["--promote"]), 0, "Promoted");
}

#[test]
fn a_node_that_hangs_at_the_start_of_the_list_stops_no_tool() {
    let (cluster, hung) = (Cluster::start(2), TcpListener::bind("127.0.0.1:0").unwrap());
    let nodes =
        format!("{},{}", hung.local_addr().unwrap(), cluster.fleet.address(NodeId::Compute(0)).unwrap());
    let mut backup = Command::new(TENURE);
    backup.args(["backup", "backup.tenure", "--cluster", &nodes]).current_dir(&cluster.directory);
    assert_ends(&backup.output().unwrap(), 0, "");
}

/// H37. A replica of a bucket gets its objects in any order.
#[test]
fn a_promotion_ends_before_a_pack_that_has_not_arrived() {
    let (source, empty) = (Cluster::behind_a_gateway(2), Cluster::behind_a_gateway(2));
    let (mut client, archiver) = (source.connect(), source.archiver(&[]));
    client.insist("SET trip paid");
    source.await_cover(0);
    source.await_cover(quiet_second());
    client.insist(&format!(
        "SET late {}",
        String::from_iter((0..100_000).map(|_| rand::random_range('a'..='z')))
    ));
    source.await_cover(quiet_second());
    drop(archiver);
    let largest = files_in(&source.history()).into_iter().max_by_key(|path| path.metadata().unwrap().len());
    std::fs::remove_file(largest.unwrap()).unwrap();
    assert_ends(&empty.try_to_follow(&source, &["--promote"]), 0, "it is missing");
    assert_eq!(empty.connect().insist("KEYS *"), Value::Array(vec![Value::Bulk("trip".into())]));
}

/// H51.
#[test]
fn followers_pass_on_a_collection_whose_load_spans_several_commits() {
    let (source, standby) = (Cluster::behind_a_gateway(2), Cluster::behind_a_gateway(2));
    let mut client = source.connect();
    client
        .insist(&format!("HSET fares{}", String::from_iter((0..4000).map(|it| format!(" {it} {it:-<120}")))));
    assert_ends(&source.run(&["backup", "backup.tenure"]), 0, "");
    client.insist("DEL fares");
    let _archiver = source.archiver(&[]);
    source.await_cover(0);
    let feed = || source.changes(&["--cursor-file", "cursor", "--until", "now"]).output().unwrap();
    let _follower = standby.follow(&source, &[]);
    assert_ends(&feed(), 0, "");
    standby.await_standby(0);
    assert_ends(&source.run(&["restore", "backup.tenure", "--rate", "128KiB"]), 0, "");
    set_all(&mut client, &numbered("trip", 100), "paid");

    let printed = feed();
    assert_ends(&printed, 0, "");
    let lines = lines_of(&printed);
    assert!(lines.iter().any(|line| line["value"].as_array().is_some_and(|fields| fields.len() == 4000)));
    assert_ends(&standby.try_to_follow(&source, &["--promote", "--until", "now"]), 0, "Promoted");
    assert!(dumps(&mut client, &["fares".into()]) == dumps(&mut standby.connect(), &["fares".into()]));
    // H18: a copy comes by slot, so that a standby can end a round between two.
    let copy = lines_of(&source.changes(&["--until", "now"]).output().unwrap());
    let slots = Vec::from_iter(copy.iter().filter_map(|line| line["slot"].as_u64()));
    assert!(slots.len() == 101 && slots.is_sorted(), "{slots:?}");
}
