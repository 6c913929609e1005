//! Collections that are larger than the cache, and than any value, beside `valkey-server`.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use tempfile::TempDir;
use tenure_conformance::{Connection, Model, Server, Valkey, assert_same_keys};
use tenure_fleet::{Config, Fleet, NodeId, Port};
use tenure_resp::{Protocol, Value};

use crate::valkey::relay_to;
use crate::{Cluster, TENURE, assert_ends};

const MEMBERS: u32 = 100_000;

/// With a cache of a small part of one collection.
fn cluster_of(memory_bytes: u64) -> Cluster {
    let (directory, any_key) = (TempDir::new().unwrap(), Port::reserve(0).unwrap());
    let (init_flags, cache_bytes) = (vec!["--partitions=4".into()], 2 << 20);
    let config = Config { init_flags, cache_bytes, memory_bytes, ..Config::new(TENURE, directory.path()) };
    let mut fleet = Fleet::start(config).unwrap();
    fleet.add_compute_with(&["--any-key-listen", &any_key.address.to_string()]).unwrap();
    fleet.wait_until_ready().unwrap();
    Cluster { fleet, any_key, gateway: None, directory }
}

pub fn many(start: &str, numbers: impl Iterator<Item = u32>, item: impl Fn(u32) -> String) -> String {
    numbers.fold(start.to_owned(), |command, number| command + " " + &item(number))
}

fn filling_commands() -> impl Iterator<Item = String> {
    let thousands = (0..MEMBERS).step_by(1000).flat_map(|first| {
        let numbers = first..first + 1000;
        [
            many("ZADD {a}scores", numbers.clone(), |number| {
                format!("{} driver:{number}", number * 7919 % 50_021)
            }),
            many("SADD {b}set", numbers.clone(), |number| format!("rider:{number}")),
            many("RPUSH {c}list", numbers.step_by(10), |number| {
                format!("{number}{}", "x".repeat(number as usize % 900))
            }),
        ]
    });
    let entries = (1..500).map(|number| format!("XADD {{d}}stream {number}-1 n {}", "y".repeat(number)));
    thousands.chain(entries).chain(
        ["XGROUP CREATE {d}stream g 0", "XREADGROUP GROUP g c COUNT 300 STREAMS {d}stream >"].map(Into::into),
    )
}

fn assert_sound(cluster: &Cluster) {
    let checked = Command::new(TENURE).args(["check", "--pool", &cluster.fleet.pool()]).output().unwrap();
    assert!(checked.status.success(), "{checked:?}");
}

fn pages_in(server: &mut Connection) -> usize {
    let (mut pages, mut snapshots) = (0, Vec::from_iter([0, 4096, 8192, 12288].map(|slot| (slot, 0))));
    while let Some((slot, cursor)) = snapshots.pop() {
        match server.insist(&format!("TENURE.SNAPSHOT {slot} 1 {cursor} 1000")).as_array() {
            Some([Value::Integer(next), Value::Array(entries)]) => {
                pages += entries.iter().filter(|entry| entry.as_array().unwrap().len() == 3).count();
                snapshots.extend((*next >= 0).then_some((slot, *next)));
            }
            _ => snapshots.push((slot, 0)),
        }
    }
    pages
}

#[test]
fn large_collections_outlive_their_owners_and_leave_no_pages() {
    let (mut cluster, valkey) = (cluster_of(128 << 20), Valkey::start(&["--databases", "1"]));
    let (mut ours, mut theirs) = (cluster.connect(), valkey.connect());
    let mut both = |command: &str| {
        let (answer, expected) = (ours.insist(command), theirs.say(command));
        assert!(answer == expected, "{:.60}: {:.200}", command, format!("{answer:?}"));
    };
    filling_commands().for_each(|command| both(&command));
    (0..2).for_each(|number| cluster.fleet.kill(NodeId::Compute(number)).unwrap());
    let script =
        "local\tn=0\tfor\ti=1,300\tdo\tn=n+redis.call('ZINCRBY',KEYS[1],1,'driver:'..i*331)\tend\treturn\tn";
    for command in [
        "ZRANK {a}scores driver:77777",
        &many("ZMSCORE {a}scores", (0..MEMBERS).step_by(50), |number| format!("driver:{number}")),
        &format!("EVAL {script} 1 {{a}}scores"),
        "ZREMRANGEBYSCORE {a}scores 1000 9000",
        "COPY {a}scores {a}copy",
        "RENAME {a}scores {a}renamed",
        "ZINCRBY {a}copy 5 driver:1",
        "ZINTERCARD 2 {a}copy {a}renamed LIMIT 5000",
        "EXPIRE {b}set 100000",
        "PERSIST {b}set",
        "SREM {b}set rider:5",
        "LINSERT {c}list BEFORE 90000 new",
        "LTRIM {c}list 1000 -1000",
        "XTRIM {d}stream MAXLEN 400",
    ] {
        both(command);
    }
    let keys = ["{a}scores", "{a}copy", "{a}renamed", "{b}set", "{c}list", "{d}stream"].map(String::from);
    assert_same_keys(&keys, &mut ours, &mut theirs);
    assert!(pages_in(&mut ours) > 5000);
    (0..2).for_each(|number| cluster.fleet.restart(NodeId::Compute(number)).unwrap());
    assert_sound(&cluster);

    for command in [
        "RENAME {a}copy {a}renamed",
        "SET {a}renamed plain",
        "DEL {b}set",
        "PEXPIRE {c}list 1",
        "UNLINK {d}stream",
    ] {
        assert!(!matches!(ours.insist(command), Value::Error(_)), "{command}");
    }
    let began = Instant::now();
    while pages_in(&mut ours) > 0 {
        assert!(began.elapsed() < Duration::from_secs(60), "pages are left");
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn large_collections_are_imported_and_are_saved_whole_while_they_change() {
    let (cluster, restored, valkey) =
        (cluster_of(128 << 20), cluster_of(128 << 20), Valkey::start(&["--databases", "1"]));
    let mut source = valkey.connect();
    filling_commands().for_each(|command| drop(source.say(&command)));
    assert_ends(&cluster.run(&["import", "--from", &valkey.address().to_string()]), 0, "Imported 4 keys");
    let keys = ["{a}scores", "{b}set", "{c}list", "{d}stream"].map(String::from);
    assert_same_keys(&keys, &mut cluster.connect(), &mut source);

    // Each step raises a member, and counts itself.
    let step = "redis.call('ZINCRBY',KEYS[1],1,'driver:'..redis.call('INCR',KEYS[2])*7%100000)";
    let (file, is_saved) = (cluster.directory.path().join("backup"), AtomicBool::new(false));
    let (file, step) = (file.to_str().unwrap(), format!("EVAL {step} 2 {{a}}scores {{a}}steps"));
    let mut writer = cluster.connect();
    writer.insist(&step);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_saved.load(Relaxed) {
                assert_eq!(writer.insist(&step), Value::Null);
            }
        });
        let saved = cluster.run(&["backup", file]);
        is_saved.store(true, Relaxed);
        assert_ends(&saved, 0, "Saved 5 keys");
    });
    let mut ours = restored.connect();
    assert_ends(&restored.run(&["restore", file]), 0, "Restored 5 keys");
    let steps: u32 = ours.say("GET {a}steps").as_text().unwrap().parse().unwrap();
    (0..steps).for_each(|_| drop(source.say(&step)));
    assert_same_keys(&keys, &mut ours, &mut source);

    ours.say("SADD {b}set late");
    assert_ends(&restored.run(&["restore", file, "--only-missing"]), 0, "5 of them existed");
    assert_eq!(ours.say("SISMEMBER {b}set late"), Value::Integer(1));
    assert_ends(&restored.run(&["restore", file, "--overwrite"]), 0, "Restored 5 keys");
    assert_same_keys(&keys, &mut ours, &mut source);
    assert_eq!(ours.say("DBSIZE"), Value::Integer(5));
    assert_sound(&restored);
}

/// The most that it held outside of files, in MiB.
fn memory_of(mut command: Command) -> u64 {
    let (mut tool, mut most_kib) = (command.spawn().unwrap(), 0);
    while tool.try_wait().unwrap().is_none() {
        let status = fs::read_to_string(format!("/proc/{}/status", tool.id())).unwrap();
        let kib = status.split_once("RssAnon:").and_then(|(_, rest)| rest.split_whitespace().next());
        most_kib = most_kib.max(kib.map_or(0, |kib| kib.parse().unwrap()));
        thread::sleep(Duration::from_millis(5));
    }
    assert!(tool.wait().unwrap().success());
    most_kib >> 10
}

#[test]
fn long_members_behind_short_ones_are_imported_in_little_memory() {
    let (cluster, valkey) = (cluster_of(128 << 20), Valkey::start(&["--databases", "1"]));
    let (mut source, long) = (valkey.connect(), "x".repeat(40_000));
    source.say(&many("RPUSH list", 0..4096, |it| it.to_string()));
    (0..1500).for_each(|it| drop(source.say(&format!("RPUSH list {it}{long}"))));
    let mebibytes = memory_of(cluster.command(&["import", "--from", &valkey.address().to_string()]));
    assert!((1..100).contains(&mebibytes), "{mebibytes} MiB");
    for question in ["LLEN list", "LRANGE list 4090 4100", "LINDEX list -1"] {
        assert!(cluster.connect().insist(question) == source.say(question), "{question}");
    }
}

#[test]
fn a_list_that_grows_just_before_it_is_watched_is_imported_whole() {
    let (cluster, valkey) = (Cluster::start(1), Valkey::start(&[]));
    let address = valkey.address();
    // Ranges end just at this length.
    valkey.connect().say(&many("RPUSH list", 0..8192, |it| it.to_string()));
    let relay = relay_to(address, "WATCH", move || drop(Connection::open(address).say("LPUSH list new")));
    assert_ends(&cluster.run(&["import", "--from", &relay]), 0, "Imported 1 key");
    assert_same_keys(&["list".to_owned()], &mut valkey.connect(), &mut cluster.connect());
}

#[test]
fn large_hashes_are_imported_with_their_deadlines_in_little_memory() {
    let (cluster, valkey) = (cluster_of(128 << 20), Valkey::start(&["--databases", "1"]));
    let mut source = valkey.connect();
    for (key, fields, expiring) in [("lasting", 400_000, 0), ("mixed", 40_000, 7), ("fading", 40_000, 1000)] {
        for first in (0..fields).step_by(1000) {
            source.say(&many(&format!("HSET {key}"), first..first + 1000, |it| format!("field:{it} {it}")));
            let deadline_ms = 4_000_000_000_000 + u64::from(first * 17 % 40_000);
            let start = format!("HPEXPIREAT {key} {deadline_ms} FIELDS {expiring}");
            source.say(&many(&start, first..first + expiring, |it| format!("field:{it}")));
        }
    }
    source.say("PEXPIREAT fading 5000000000000");
    let mebibytes = memory_of(cluster.command(&["import", "--from", &valkey.address().to_string()]));
    assert!((1..100).contains(&mebibytes), "{mebibytes} MiB");
    let mut ours = cluster.connect();
    for key in ["lasting", "mixed", "fading"] {
        let fields = many("FIELDS 1600", (0..400_000).step_by(250), |it| format!("field:{it}"));
        let questions = ["HGETEX", "HPEXPIRETIME"].map(|command| format!("{command} {key} {fields}"));
        for question in questions.into_iter().chain(["HLEN", "PEXPIRETIME"].map(|it| format!("{it} {key}"))) {
            assert!(ours.insist(&question) == source.say(&question), "{question:.40}");
        }
    }
    assert_eq!(
        ours.insist("TENURE.DUMP fading").as_array().unwrap()[..2],
        [6, 5_000_000_000_000].map(Value::Integer)
    );
    assert_eq!(ours.insist("PERSIST fading"), Value::Integer(1));
    // A whole value is checked against its type's rules as it is loaded.
    for (key, kind, deadline_ms) in [("mixed", 6, 0), ("fading", 7, 4_000_000_039_000)] {
        let dump = ours.insist(&format!("TENURE.DUMP {key}"));
        let [numbers @ .., Value::Bulk(value)] = dump.as_array().unwrap() else { panic!("{key}") };
        assert_eq!(numbers, [kind, deadline_ms].map(Value::Integer));
        let [kind, deadline_ms] = [kind, deadline_ms].map(|it| it.to_string().into_bytes());
        let mut model = Model::new(Protocol::Resp2);
        model.max_value_bytes = value.len();
        assert_eq!(
            model.ask(&[&b"TENURE.LOAD"[..], b"copy", &kind, &deadline_ms, value]).value.as_text(),
            Some("OK")
        );
    }
    assert_sound(&cluster);
}

#[test]
fn collections_shrink_in_a_full_pool_and_give_their_room_back() {
    let cluster = cluster_of(24 << 20);
    let (mut ours, padding) = (cluster.connect(), "x".repeat(120));
    let add = |first: u32| {
        many("ZADD {a}scores", first..first + 200, |number| format!("{number} {number}{padding}"))
    };
    let push = |first: u32| many("RPUSH {a}list", first..first + 200, |number| format!("{number}{padding}"));
    let mut commands = (0..).step_by(200).flat_map(|first| [add(first), push(first)]);
    let refusal = commands
        .find_map(|command| Some(ours.insist(&command)).filter(|answer| answer.as_integer().is_none()));
    assert!(matches!(&refusal, Some(Value::Error(text)) if text.starts_with(b"OOM")), "{refusal:?}");
    while ours.say("LLEN {a}list").as_integer() > Some(1000) {
        for command in
            ["ZPOPMIN {a}scores", "LPOP {a}list", "ZREMRANGEBYRANK {a}scores 100 299", "LTRIM {a}list 200 -1"]
        {
            let answer = ours.insist(command);
            assert!(!matches!(answer, Value::Error(_)), "{command}: {answer:?}");
        }
    }
    let began = Instant::now();
    while ours.insist(&add(1 << 30)) != Value::Integer(200) {
        assert!(began.elapsed() < Duration::from_secs(60), "the pool is still full");
        thread::sleep(Duration::from_millis(100));
    }
    assert_sound(&cluster);
}

/// Removals that only waited in buffers would take nearly as much room again as their members.
#[test]
fn a_full_pool_takes_removals_from_all_over_a_set() {
    let cluster = cluster_of(24 << 20);
    let (mut ours, member) = (cluster.connect(), |number| format!("{number:0>100}"));
    let mut is_added =
        |&first: &u32| ours.insist(&many("SADD set", first..first + 5000, member)).as_integer().is_some();
    let count = (0..).step_by(5000).find(|first| !is_added(first)).unwrap();
    let mut filler = (0..).map(|number| ours.insist(&format!("SET {number} {}", "x".repeat(20_000))));
    assert!(
        matches!(filler.find(|answer| answer.as_text() != Some("OK")), Some(Value::Error(text)) if text.starts_with(b"OOM"))
    );
    for first in (0..count / 4).step_by(20) {
        assert_eq!(ours.insist(&many("SREM set", first..first + 20, member)), Value::Integer(20), "{first}");
    }
}

/// Each collection is written by one command, and so is whole in its head if it is small.
#[test]
fn a_full_pool_can_be_emptied_after_any_removals() {
    let mut cluster = cluster_of(16 << 20);
    let (mut ours, mut removals) = (cluster.connect(), Vec::new());
    loop {
        let (key, count) = (removals.len(), [3, 40, 40, 40, 40, 40, 40, 200][rand::random_range(0..8)]);
        let length = [5, 170, 170, 190][rand::random_range(0..4)];
        let (member, pair) = (|it| format!("{it:0length$}"), |it| format!("{it} {it:0length$}"));
        let (addition, removal) = match key % 4 {
            0 => (many(&format!("RPUSH {key}"), 0..count, member), format!("LPOP {key}")),
            1 => (many(&format!("SADD {key}"), 0..count, member), format!("SPOP {key}")),
            2 => (many(&format!("ZADD {key}"), 0..count, pair), format!("ZPOPMAX {key}")),
            _ => (many(&format!("HSET {key}"), 0..count, pair), format!("HDEL {key} 1")),
        };
        if ours.insist(&addition).as_integer().is_none() {
            break;
        }
        removals.push(removal);
    }
    assert!(removals.len() > 500, "the pool took {} keys", removals.len());
    for removal in &removals {
        let answer = ours.insist(removal);
        assert!(!matches!(answer, Value::Error(_)), "{removal}: {answer:?}");
    }
    (0..2).for_each(|number| cluster.fleet.kill(NodeId::Compute(number)).unwrap());
    for key in 0..removals.len() {
        if key == 20 {
            cluster.fleet.kill(NodeId::Memory(0)).unwrap();
        }
        assert_eq!(ours.insist(&format!("DEL {key}")), Value::Integer(1), "{key}");
    }
    let began = Instant::now();
    while ours.insist(&format!("SET new {}", "x".repeat(100_000))).as_text() != Some("OK") {
        assert!(began.elapsed() < Duration::from_secs(60), "the pool is still full");
        thread::sleep(Duration::from_millis(100));
    }
}

/// Twenty deadlines are right, and fewer are the expected failure B690. It leaves under eight in one pool of forty, so three
/// such pools in a row are some other bug.
#[test]
fn a_full_pool_says_so_and_takes_deadlines() {
    assert!((0..3).any(|_| deadlines_taken_by_a_full_pool() >= 8));
}

fn deadlines_taken_by_a_full_pool() -> usize {
    let cluster = cluster_of(24 << 20);
    let (mut ours, value) = (cluster.connect(), "x".repeat(20_000));
    let says_full = || {
        let status = Command::new(TENURE).args(["status", "--pool", &cluster.fleet.pool()]).output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains("the pool is full")
    };
    assert!(!says_full());
    let (mut keys, began) = (0, Instant::now());
    // A node calls the pool full only until it sees a free segment.
    while ours.insist(&format!("SET {keys} {value}")).as_text() == Some("OK") || !says_full() {
        assert!(began.elapsed() < Duration::from_secs(60), "status never says that the pool is full");
        keys += 1;
    }
    for key in 0..20 {
        let (began, mut reply) = (Instant::now(), ours.insist(&format!("EXPIRE {key} 600")));
        let is_oom = |reply: &Value| matches!(reply, Value::Error(error) if error.starts_with(b"OOM"));
        // The first few fit in the reserve's share (S182). The rest go as fast as cleaning allows.
        while key >= 6 && is_oom(&reply) {
            if began.elapsed() > Duration::from_secs(10) {
                eprintln!("expected failure, B690: the pool takes no deadline after {key} of 20");
                return key;
            }
            reply = ours.insist(&format!("EXPIRE {key} 600"));
        }
        assert_eq!(reply, Value::Integer(1), "{key}");
        assert!(ours.insist(&format!("TTL {key}")).as_integer().is_some_and(|seconds| seconds > 0));
        assert_eq!(ours.insist(&format!("GET {key}")).as_text(), Some(&value[..]));
    }
    20
}
