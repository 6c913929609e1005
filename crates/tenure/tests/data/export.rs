//! Exports into `valkey-server`, and into another cluster.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_conformance::{Connection, Server, Valkey, assert_same_keys};
use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::Value;

use crate::follow::Follower;
use crate::paging::many;
use crate::valkey::relay_to;
use crate::{Cluster, TENURE, assert_ends};

const FAR_MS: u64 = 99_999_999_999_999;

/// Keys of every type, small and large. Returns their names.
pub fn fill(server: &mut Connection) -> Vec<String> {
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
            format!("PEXPIREAT fading:{size} {}", FAR_MS + 1),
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
        assert!(!matches!(server.insist(&command), Value::Error(_)), "{command:.60}");
    }
    keys_of(server)
}

pub fn keys_of(server: &mut Connection) -> Vec<String> {
    let keys = server.insist("KEYS *");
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
    assert_eq!(theirs.say("PEXPIRETIME fading:small"), Value::Integer(FAR_MS as i64 + 1));

    theirs.say("CONFIG SET maxmemory 1");
    assert_ends(&second.run(&["export", "--to", &address, "--overwrite"]), 1, "OOM");
}

#[test]
fn a_cluster_is_not_copied_onto_itself() {
    let (cluster, dead) = (Cluster::start(4), Port::reserve(0).unwrap());
    cluster.connect().insist("SET key value");
    let node = cluster.fleet.address(NodeId::Compute(1)).unwrap();
    let seeds = format!("{0},{node},{0}", dead.address);
    for itself in [node, cluster.any_key.address].map(|address| address.to_string()) {
        for words in [&["import", "--overwrite", "--from"][..], &["import", "--from"], &["export", "--to"]] {
            let output = Command::new(TENURE).args(words).args([&itself, "--cluster", &seeds]).output();
            assert_ends(&output.unwrap(), 1, "the same cluster");
        }
    }
}

/// Most keys are written once, so a change that was missed stays so.
fn change_at_random(server: &mut Connection, random: &mut SmallRng, number: u32) {
    let earlier = random.random_range(0..=number);
    let command = match random.random_range(0..100) {
        0 => format!("ZADD zset:large {number} {earlier}"),
        1..10 => format!("RPUSH list:{} {number}", earlier % 20),
        10..20 => format!("DEL {earlier}"),
        20..25 => format!("PEXPIRE {earlier} 1"),
        25..30 => format!("PEXPIREAT {earlier} {FAR_MS}"),
        _ => format!("SET {number} {earlier}"),
    };
    server.insist(&command);
}

#[test]
fn a_cluster_and_valkey_both_follow_through_a_join_a_kill_and_a_leave() {
    let (mut source, standby, valkey) = (Cluster::start(16), Cluster::start(4), Valkey::start(&[]));
    // A setting is no key.
    assert_eq!(standby.connect().insist("CONFIG SET notify-keyspace-events Ex").as_text(), Some("OK"));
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

fn follow(source: &Cluster, destination: SocketAddr, flags: &[&str]) -> Follower {
    let mut command = source.command(&["export", "--follow", "--to", &destination.to_string()]);
    let mut follower = Follower::spawn(command.args(flags));
    follower.says("Following");
    follower
}

fn assert_copied(source: &Cluster, mut copy: Connection) {
    let mut ours = source.connect();
    for select in ["SELECT 0", "SELECT 3"] {
        assert_eq!(ours.say(select), copy.say(select));
        let keys = keys_of(&mut ours);
        assert!(keys_of(&mut copy) == keys, "after {select}");
        assert_same_keys(&keys, &mut ours, &mut copy);
    }
}

#[test]
fn an_export_that_has_missed_changes_says_so_and_deletes_nothing() {
    let (source, valkey) = (Cluster::start(4), Valkey::start(&[]));
    source.connect().insist("SET {tag}gone value");
    let follower = follow(&source, valkey.address(), &[]);
    // One batch, whose keys are more than a feed keeps.
    let flood = many("MSET", 0..2200, |number| format!("{{tag}}{number:x>4000} value"));
    let commit = |mut ours: Connection| ["MULTI", "DEL {tag}gone", &flood, "EXEC"].map(|it| ours.say(it));
    assert!((0..100).any(|_| commit(source.connect())[3].as_array().is_some()));
    follower.cut_over();
    follower.ends(1, "no longer known");
    assert_eq!(valkey.connect().say("GET {tag}gone").as_text(), Some("value"));
}

#[test]
fn no_export_cuts_over_through_a_gateway_to_a_lone_memory_node_that_has_accepted_a_loss() {
    let (source, mut standby) = (Cluster::with_memory_nodes(4, 1), Cluster::with_memory_nodes(4, 1));
    let fleet = &mut standby.fleet;
    let gateway = Gateway::start(fleet, Port::reserve(0).unwrap(), &[], &Default::default()).unwrap();
    let export = follow(&source, gateway.address(), &[]);
    let accepted =
        Command::new(TENURE).args(["accept-loss", "--member", "0", "--pool", &fleet.pool()]).output();
    assert_ends(&accepted.unwrap(), 0, "");
    fleet.wait_until_ready().unwrap();
    export.cut_over();
    export.ends(1, "has accepted a loss");
}

#[test]
fn no_tool_cuts_over_to_a_cluster_that_has_accepted_a_loss() {
    let (source, valkey, mut standby) = (
        Cluster::start(4),
        Valkey::start(&["--notify-keyspace-events", "AKE"]),
        Cluster::with_memory_nodes(4, 2),
    );
    let export = follow(&source, standby.fleet.address(NodeId::Compute(0)).unwrap(), &[]);
    let mut import = Follower::spawn(&mut standby.command(&[
        "import",
        "--follow",
        "--from",
        &valkey.address().to_string(),
    ]));
    import.says("Following");
    let (fleet, lost) = (&mut standby.fleet, NodeId::Memory(1));
    fleet.kill(lost).unwrap();
    std::fs::remove_dir_all(fleet.data_directory(lost)).unwrap();
    fleet.restart(lost).unwrap();
    let accepted =
        Command::new(TENURE).args(["accept-loss", "--member", "1", "--pool", &fleet.pool()]).output();
    assert_ends(&accepted.unwrap(), 0, "");
    fleet.wait_until_ready().unwrap();
    for follower in [export, import] {
        follower.cut_over();
        follower.ends(1, "has accepted a loss");
    }
}

#[test]
fn valkey_gets_numbered_databases_and_functions() {
    let (source, valkey) = (Cluster::start(4), Valkey::start(&[]));
    let (mut ours, mut theirs) = (source.connect(), valkey.connect());
    for name in ["kept", "deleted"] {
        let text = format!("#!lua name={name}\nredis.register_function('{name}', function() return 7 end)");
        assert_eq!(ours.ask(&["FUNCTION", "LOAD", &text]).value.as_text(), Some(name));
    }
    ["SELECT 3", "RPUSH kept a", "SET deleted b"].into_iter().for_each(|command| drop(ours.insist(command)));
    let follower = follow(&source, valkey.address(), &[]);
    ["DEL deleted", "FUNCTION DELETE deleted"].into_iter().for_each(|command| drop(ours.insist(command)));
    follower.cut_over();
    follower.ends(0, "is a whole copy");
    assert!(matches!(theirs.say("FCALL deleted 0"), Value::Error(_)));
    let counts = ["FCALL kept 0", "DBSIZE", "SELECT 3", "DBSIZE", "LLEN kept"]
        .map(|command| theirs.say(command).as_integer());
    assert_eq!(counts, [Some(7), Some(0), None, Some(1), Some(1)]);
}

#[test]
fn a_large_hash_may_lose_all_its_fields_on_the_way_to_valkey() {
    let (source, valkey) = (Cluster::start(1), Valkey::start(&[]));
    let field = |number| format!("{number} {}", "x".repeat(1000));
    source.connect().insist(&many(&format!("HSETEX hash PXAT {FAR_MS} FIELDS 200"), 0..200, field));
    // Every field that has a deadline reaches it just before the hash gets its name.
    let script = "local key = redis.call('RANDOMKEY') for _, field in ipairs(redis.call('HKEYS', key)) do \
                  redis.call('HPEXPIREAT', key, 1, 'XX', 'FIELDS', 1, field) end";
    let address = valkey.address();
    let to = relay_to(address, "RENAME", move || drop(Connection::open(address).ask(&["EVAL", script, "0"])));
    assert_ends(&source.run(&["export", "--to", &to]), 0, "Exported 1 keys");
    assert_eq!(valkey.connect().say("DBSIZE"), Value::Integer(0));
}

#[test]
fn an_export_goes_on_when_valkey_has_closed_its_idle_connections() {
    let (source, valkey) = (Cluster::start(1), Valkey::start(&[]));
    let mut ours = source.connect();
    ["SELECT 3", "SET key old"].iter().for_each(|command| drop(ours.insist(command)));
    let follower = follow(&source, valkey.address(), &["--jobs", "1"]);
    assert!(valkey.connect().say("CLIENT KILL TYPE normal").as_integer() > Some(0));
    ours.insist("SET key new");
    follower.cut_over();
    follower.ends(0, "is a whole copy");
    assert_copied(&source, valkey.connect());
}
