//! Imports from a `valkey-server` that goes on changing, or that drops its connections.

use std::fs;
use std::io::{BufRead, BufReader, Lines};
use std::process::{Child, ChildStderr, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tenure_conformance::{Connection, Server, Valkey};
use tenure_fleet::{NodeId, Port};
use tenure_resp::Value;
use tenure_tls::testing::Authority;

use crate::{Cluster, assert_ends};

const KEYS: u32 = 1500;

/// A running `import --follow` or `export --follow`, killed when dropped.
pub struct Follower {
    process: Child,
    said: Lines<BufReader<ChildStderr>>,
}

impl Follower {
    fn start(cluster: &Cluster, source: &Valkey, flags: &[&str]) -> Follower {
        let mut command = cluster.command(&["import", "--follow", "--from", &source.address().to_string()]);
        Follower::spawn(command.args(flags))
    }

    pub fn spawn(command: &mut Command) -> Follower {
        let mut process = command.stderr(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        Follower { said: BufReader::new(process.stderr.take().unwrap()).lines(), process }
    }

    /// It reports every few seconds, so no read waits for long. Lines that are there already use up no patience.
    #[track_caller]
    pub fn says(&mut self, words: &str) {
        let (mut lines, began) = (Vec::new(), std::time::Instant::now());
        let in_time = self.said.by_ref().take_while(|_| began.elapsed().as_secs() < 80);
        let mut said = in_time.map(Result::unwrap).inspect(|line| lines.push(line.clone()));
        assert!(said.any(|line| line.contains(words)), "no {words:?} in {lines:#?}");
    }

    pub fn cut_over(&self) {
        let kill = format!("kill -USR1 {}", self.process.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }

    #[track_caller]
    pub fn ends(mut self, code: i32, words: &str) {
        self.says(words);
        assert_eq!(self.process.wait().unwrap().code(), Some(code));
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// The reply of the node that has the key.
fn say(nodes: &mut [Connection], command: &str) -> Value {
    let mut replies = nodes.iter_mut().map(|node| node.say(command));
    replies.find(|reply| !matches!(reply, Value::Error(text) if text.starts_with(b"MOVED"))).unwrap()
}

fn name(number: u32) -> String {
    format!("{{{}}}{number}", number / 2)
}

fn write_at_random(nodes: &[Valkey], stop: &AtomicBool) {
    let (mut nodes, mut random) =
        (Vec::from_iter(nodes.iter().map(Valkey::connect)), SmallRng::seed_from_u64(1));
    while !stop.load(Relaxed) {
        let (number, value) = (random.random_range(0..KEYS), random.random_range(0..1_000_000));
        let (key, field) = (name(number), value % 4);
        let command = match random.random_range(0..10) {
            0 => format!("SET {key} {value}"),
            1 => format!("INCR {key}"),
            2 => format!("DEL {key}"),
            3 | 4 => format!("HSET {key} {field} {value}"),
            5 => format!("HDEL {key} {field}"),
            6 => format!("PEXPIRE {key} {}", 1 + value % 200),
            7 => format!("EXPIRE {key} {}", 100_000 + value),
            8 => format!("PERSIST {key}"),
            _ => format!("RENAME {key} {}", name(number ^ 1)),
        };
        say(&mut nodes, &command);
    }
}

/// Stops the writers even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn follow_under_writes(nodes: &[Valkey]) {
    let (mut cluster, stop) = (Cluster::start(8), AtomicBool::new(false));
    let mut source = Vec::from_iter(nodes.iter().map(Valkey::connect));
    (0..KEYS).for_each(|number| drop(say(&mut source, &format!("SET {} first", name(number)))));
    let import = thread::scope(|scope| {
        let _stop = Stop(&stop);
        scope.spawn(|| write_at_random(nodes, &stop));
        let mut import = Follower::start(&cluster, &nodes[0], &["--rate", "4MiB"]);
        import.says("Following");
        cluster.fleet.kill(NodeId::Compute(1)).unwrap();
        // Too early: it must wait for the writer.
        import.cut_over();
        import.says("cutting over once");
        import.says("s behind");
        import
    });
    import.ends(0, "is a whole copy");

    let (mut copy, mut kinds) = (cluster.connect(), Vec::new());
    for key in (0..KEYS).map(name) {
        kinds.push(copy.say(&format!("TYPE {key}")));
        for question in ["GET _", "HMGET _ 0 1 2 3", "PEXPIRETIME _"].map(|form| form.replace('_', &key)) {
            assert_eq!(copy.say(&question), say(&mut source, &question), "{question}");
        }
    }
    assert!(["string", "hash", "none"].iter().all(|kind| kinds.contains(&Value::Status((*kind).into()))));
}

#[test]
fn a_followed_server_is_copied_whole_under_writes_and_a_crash() {
    follow_under_writes(&[Valkey::start(&[])]);
}

#[test]
fn a_followed_cluster_is_copied_whole_under_writes_and_a_crash() {
    follow_under_writes(&Valkey::start_cluster());
}

#[test]
fn a_swap_behind_a_reset_of_statistics_ends_a_follow() {
    let (cluster, valkey) = (Cluster::start(8), Valkey::start(&[]));
    let mut import = Follower::start(&cluster, &valkey, &[]);
    import.says("Following");
    let mut source = valkey.connect();
    let [.., replies] =
        ["MULTI", "SWAPDB 0 1", "CONFIG RESETSTAT", "EXEC"].map(|command| source.say(command));
    assert_eq!(replies, Value::Array(vec![Value::Status("OK".into()); 2]));
    import.cut_over();
    import.ends(1, "were reset");
}

#[test]
fn whatever_could_hide_a_change_ends_a_follow() {
    let (cluster, nobody) = (Cluster::start(8), Port::reserve(0).unwrap());
    for (command, reason) in [
        ("CLIENT KILL TYPE pubsub", "any more"),
        ("FLUSHALL", "flushed"),
        ("SWAPDB 0 1", "swapped"),
        (&format!("REPLICAOF 127.0.0.1 {}", nobody.address.port()), "replica"),
    ] {
        let valkey = Valkey::start(&[]);
        let mut import = Follower::start(&cluster, &valkey, &[]);
        import.says("Following");
        valkey.connect().say(command);
        import.cut_over();
        import.ends(1, reason);
    }
}

#[test]
fn a_change_that_the_source_does_not_report_is_copied_at_the_cut_over() {
    let (cluster, valkey) = (Cluster::start(8), Valkey::start(&[]));
    let mut source = valkey.connect();
    source.say("SET flags a");
    let mut import = Follower::start(&cluster, &valkey, &[]);
    import.says("Following");
    source.say("BITFIELD flags OVERFLOW FAIL INCRBY u2 100 9");
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = Stop(&stop);
        scope.spawn(|| {
            while !stop.load(Relaxed) {
                source.say("BITFIELD flags GET u2 0");
            }
        });
        import.cut_over();
        import.ends(0, "is a whole copy");
    });
    assert_eq!(cluster.connect().say("STRLEN flags"), Value::Integer(13));
}

#[test]
fn a_slot_that_moves_ends_a_follow_and_stops_an_import() {
    let (cluster, nodes) = (Cluster::start(8), Valkey::start_cluster());
    let mut import = Follower::start(&cluster, &nodes[0], &[]);
    import.says("Following");
    let heir = nodes[1].connect().say("CLUSTER MYID").as_text().unwrap().to_owned();
    nodes[0].connect().say(&format!("CLUSTER SETSLOT 7 MIGRATING {heir}"));
    import.ends(1, "moving slots");
    assert_ends(&cluster.run(&["import", "--from", &nodes[1].address().to_string()]), 1, "moving slots");

    nodes[0].connect().say("CLUSTER SETSLOT 7 STABLE");
    let mut import = Follower::start(&cluster, &nodes[0], &[]);
    import.says("Following");
    nodes[0].connect().say(&format!("CLUSTER SETSLOT 7 NODE {heir}"));
    import.ends(1, "slots have moved");
}

#[test]
fn a_cut_over_takes_what_consumer_groups_did_unreported() {
    let (cluster, valkey) = (Cluster::start(8), Valkey::start(&[]));
    let mut source = valkey.connect();
    for command in
        ["XADD events 1 a b", "XADD events 2 c d", "XGROUP CREATE events riders 0", "ZADD pings 1 ana"]
    {
        source.say(command);
    }
    let mut import = Follower::start(&cluster, &valkey, &[]);
    import.says("Following");
    for command in
        ["XREADGROUP GROUP riders ana STREAMS events >", "XACK events riders 1", "ZADD pings 2 ana 3 bo"]
    {
        source.say(command);
    }
    import.cut_over();
    import.ends(0, "is a whole copy");
    for question in ["XINFO GROUPS events", "XPENDING events riders", "ZRANGE pings 0 -1 WITHSCORES"] {
        assert_eq!(cluster.connect().say(question), source.say(question), "{question}");
    }
}

#[test]
fn a_cut_over_counts_the_keys_that_cannot_be_taken_by_then() {
    let (cluster, valkey) = (Cluster::start(8), Valkey::start(&["--databases", "17"]));
    let mut source = valkey.connect();
    let long = format!("SET {} text", "k".repeat(100_000));
    for command in ["SETRANGE mended 10000000 x", "SET retyped text", "SET grown text"] {
        source.say(command);
    }
    let mut import = Follower::start(&cluster, &valkey, &[]);
    import.says("Following");
    for command in [
        "SET mended text",
        "DEL retyped",
        "SETRANGE retyped 10000000 x",
        "SETRANGE grown 10000000 x",
        &long,
        "SELECT 16",
        "SET other text",
    ] {
        source.say(command);
    }
    import.cut_over();
    import.ends(1, "4 keys were left out");
    let mut copy = cluster.connect();
    assert_eq!(copy.say("GET mended"), Value::Bulk("text".into()));
    assert_eq!([copy.say("GET retyped"), copy.say("GET grown")], [Value::Null, Value::Null]);
    Follower::start(&cluster, &valkey, &[]).ends(1, "needs an empty one");
}

#[test]
fn an_import_reconnects_with_its_certificate() {
    let (cluster, port, authority) = (Cluster::start(8), Port::reserve(0).unwrap(), Authority::new("source"));
    let [ca, server, client] = ["ca", "server", "client"].map(|name| cluster.directory.path().join(name));
    fs::write(&ca, authority.pem()).unwrap();
    authority.issue("127.0.0.1", 2100, &server);
    authority.issue("importer", 2100, &client);
    let (ca, server, number) =
        (ca.to_str().unwrap(), server.to_str().unwrap(), port.address.port().to_string());
    let tls = [
        "--tls-port",
        &number,
        "--tls-cert-file",
        server,
        "--tls-key-file",
        server,
        "--tls-ca-cert-file",
        ca,
    ];
    let valkey = Valkey::start(&[&tls[..], &["--enable-debug-command", "yes"]].concat());
    let mut source = valkey.connect();
    source.say("DEBUG POPULATE 2000");

    let import = ["import", "--from", &port.address.to_string(), "--from-tls-ca", "ca", "--rate", "1MiB"];
    assert_ends(&cluster.run(&import), 1, &number);
    let mut command = cluster.command(&import);
    command.args(["--from-tls-cert", "client", "--from-tls-key", "client", "--jobs", "2"]);
    let mut slow = command.stderr(Stdio::piped()).spawn().unwrap();
    while cluster.connect().say("DBSIZE") == Value::Integer(0) && slow.try_wait().unwrap().is_none() {}
    assert!(matches!(source.say("CLIENT KILL TYPE normal"), Value::Integer(2..)));
    assert_ends(&slow.wait_with_output().unwrap(), 0, "Imported 2,000 keys");
    assert_eq!(cluster.connect().say("GET key:1999"), Value::Bulk("value:1999".into()));
}
