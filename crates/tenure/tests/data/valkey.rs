//! The tests that need `valkey-server` on PATH.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use std::{fs, thread};

use tenure_conformance::{Connection, Script, Server, Valkey, assert_same_keys, compare};
use tenure_fleet::{Client, Port};
use tenure_resp::{Value, key_slot};

use crate::export::{fill, keys_of};
use crate::paging::many;
use crate::{Cluster, assert_ends};

#[test]
fn random_commands_and_transactions_get_valkeys_replies() {
    // A move aborts a watched transaction, and a lone partition never moves.
    let (mut cluster, valkey) = (Cluster::start(1), Valkey::start(&["--databases", "1"]));
    let owner = Client::connect(cluster.fleet.compute_addresses()[0]).unwrap().slots().unwrap()[0].owner;
    assert_ne!(owner, cluster.fleet.compute_addresses()[2], "the any-key port would forward nothing");
    for seed in 0..12 {
        // Some seeds are served where they arrive, and the rest are forwarded.
        let mut ours = if seed % 4 < 2 { Connection::open(owner) } else { cluster.connect() };
        let mut theirs = valkey.connect();
        if seed % 2 == 1 {
            ours.say("HELLO 3");
            theirs.say("HELLO 3");
        }
        compare(Script::new(seed).with_transactions(), 2000, &mut ours, &mut theirs);
    }
}

#[test]
fn an_import_keeps_deadlines_and_names_what_it_cannot_take() {
    let (cluster, valkey) =
        (Cluster::start(8), Valkey::start(&["--requirepass", "sesame", "--databases", "17"]));
    let mut source = valkey.connect();
    for command in [
        "AUTH sesame",
        "SET plain text",
        "SET expiring text PXAT 90000000000123",
        "HSET trip rider ana fare 12",
        "PEXPIREAT trip 90000000000456",
        "SETRANGE wide\n 10000000 x",
        "HSETEX partly PXAT 90000000000789 FIELDS 1 name value",
        "SETRANGE large 10000000 x",
        "SETRANGE huge 20000000 x",
        "SELECT 16",
        "SET elsewhere text",
        "SELECT 0",
    ] {
        assert!(!matches!(source.say(command), Value::Error(_)), "{command}");
    }
    let from = valkey.address().to_string();
    assert_ends(&cluster.run(&["import", "--from", &from]), 1, "NOAUTH");

    fs::write(cluster.directory.path().join("password"), "sesame\n").unwrap();
    let output = cluster.run(&["import", "--from", &from, "--from-password-file", "password"]);
    assert_ends(&output, 1, "Imported 4 keys");
    assert_ends(&output, 1, "4 keys were left out");
    let named = String::from_utf8(output.stdout).unwrap();
    let mut named: Vec<_> = named.lines().map(|line| line.split_once('\t').unwrap().0).collect();
    named.sort();
    assert_eq!(named, [r#""huge""#, r#""large""#, r#""wide\n""#, "1 keys in db16"]);

    let mut imported = cluster.connect();
    for question in [
        "GET plain",
        "TTL plain",
        "GET expiring",
        "PEXPIRETIME expiring",
        "HGETALL trip",
        "PEXPIRETIME trip",
        "TTL partly",
        "HPEXPIRETIME partly FIELDS 1 name",
    ] {
        assert_eq!(imported.say(question), source.say(question), "{question}");
    }
}

#[test]
fn an_import_skips_a_hash_whose_fields_have_all_expired() {
    let (cluster, valkey) = (Cluster::start(8), Valkey::start(&["--enable-debug-command", "yes"]));
    let mut source = valkey.connect();
    for command in
        ["DEBUG SET-ACTIVE-EXPIRE 0", "HSETEX gone PX 50 FIELDS 1 name value", "HSET trip rider ana"]
    {
        assert!(!matches!(source.say(command), Value::Error(_)), "{command}");
    }
    while source.say("HEXISTS gone name") != Value::Integer(0) {}
    assert_ends(&cluster.run(&["import", "--from", &valkey.address().to_string()]), 0, "Imported 1 keys");
}

/// The address of a relay that calls `act` before it passes on anything with `word` in it.
pub fn relay_to(server: SocketAddr, word: &'static str, act: impl Fn() + Clone + Send + 'static) -> String {
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = relay.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut near in relay.incoming().flatten() {
            let (mut far, act) = (TcpStream::connect(server).unwrap(), act.clone());
            let (mut replies, mut back) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut replies, &mut back));
            thread::spawn(move || {
                let mut chunk = vec![0; 1 << 16];
                while let Ok(length @ 1..) = near.read(&mut chunk) {
                    if chunk[..length].windows(word.len()).any(|bytes| bytes == word.as_bytes()) {
                        act();
                    }
                    far.write_all(&chunk[..length]).unwrap();
                }
            });
        }
    });
    address
}

#[test]
fn a_hash_that_loses_a_field_in_every_reading_is_imported() {
    let (cluster, valkey) = (Cluster::start(1), Valkey::start(&[]));
    let (mut source, address) = (valkey.connect(), valkey.address());
    source.say(&many("HSET online", 0..20, |number| format!("{number} yes")));
    let expire =
        "EVAL return(redis.call('HPEXPIREAT','online',1,'FIELDS',1,redis.call('HRANDFIELD','online'))) 0";
    let from = relay_to(address, "FIELDS", move || drop(Connection::open(address).say(expire)));
    assert_ends(&cluster.run(&["import", "--from", &from]), 0, "Imported 1 keys");
    assert_ne!(source.say("HLEN online"), Value::Integer(20));
    assert_same_keys(&keys_of(&mut source), &mut source, &mut cluster.connect());
}

#[test]
fn a_range_of_long_members_has_few() {
    let (cluster, valkey) = (Cluster::start(1), Valkey::start(&[]));
    let (mut source, push) = (valkey.connect(), format!("RPUSH long{}", format!(" {:02000}", 7).repeat(100)));
    (0..42).for_each(|_| drop(source.say(&push)));
    source.say("CONFIG SET commandlog-reply-larger-than 1100000");
    assert_ends(&cluster.run(&["import", "--from", &valkey.address().to_string()]), 0, "Imported");
    assert_eq!(source.say("COMMANDLOG LEN large-reply").as_integer(), Some(0));
    assert_same_keys(&["long".into()], &mut source, &mut cluster.connect());
    assert_eq!(source.say("COMMANDLOG LEN large-reply").as_integer(), Some(1));
}

#[test]
fn large_collections_are_read_in_ranges_unless_they_change_meanwhile() {
    let (cluster, valkey) = (Cluster::start(1), Valkey::start(&[]));
    let (mut source, address) = (valkey.connect(), valkey.address());
    let keys = fill(&mut source);
    // Between two ranges, the list turns round by one.
    let turn = move || drop(Connection::open(address).say("RPOPLPUSH list:large list:large"));
    let from = relay_to(address, "list:large\r\n$4\r\n4096", turn);
    assert_ends(&cluster.run(&["import", "--from", &from]), 0, "Imported");
    let commands = source.say("INFO commandstats");
    assert!(!commands.as_text().unwrap().contains("cmdstat_smembers:calls=2"), "{commands:?}");
    assert!(commands.as_text().unwrap().contains("cmdstat_rpoplpush"), "{commands:?}");
    assert_same_keys(&keys, &mut source, &mut cluster.connect());
}

#[test]
fn a_key_that_expires_before_the_clocks_are_compared_is_not_imported() {
    let (cluster, valkey) = (Cluster::start(1), Valkey::start(&[]));
    let address = valkey.address();
    valkey.connect().say("SET key value EX 100000");
    // So it looks when the source's clock is that far ahead.
    let from = relay_to(address, "PTTL", move || drop(Connection::open(address).say("PEXPIREAT key 1")));
    assert_ends(&cluster.run(&["import", "--from", &from]), 0, "Imported 0 keys");
}

#[test]
fn an_import_waits_for_a_read_that_takes_long() {
    let (cluster, valkey) = (Cluster::start(1), Valkey::start(&[]));
    valkey.connect().say("XADD stream 1-1 name value");
    let from = relay_to(valkey.address(), "XINFO", || thread::sleep(Duration::from_secs(7)));
    assert_ends(&cluster.run(&["import", "--from", &from]), 0, "Imported 1 keys");
}

#[test]
fn a_field_that_expires_during_an_import_is_not_copied_as_a_lasting_one() {
    const HASHES: usize = 20;
    let (cluster, valkey) = (Cluster::start(8), Valkey::start(&[]));
    let mut source = valkey.connect();
    for number in 0..HASHES {
        source.say(&format!("HSET trip{number} rider ana"));
        source.say(&format!("HSETEX trip{number} PX 100000000 FIELDS 1 offer open"));
    }
    // Every offer expires just before the import first asks about any deadline of a field.
    let address = valkey.address();
    let expire = Arc::new(LazyLock::new(move || {
        let mut source = Connection::open(address);
        (0..HASHES).for_each(|number| drop(source.say(&format!("HPEXPIREAT trip{number} 1 FIELDS 1 offer"))));
    }));
    let trigger = expire.clone();
    let from = relay_to(address, "FIELDS", move || *LazyLock::force(&trigger));

    assert_ends(&cluster.run(&["import", "--from", &from]), 0, "Imported 20 keys");
    assert!(LazyLock::get(&expire).is_some());
    let mut imported = cluster.connect();
    for question in (0..HASHES).map(|number| format!("HGETALL trip{number}")) {
        assert_eq!(imported.say(&question), source.say(&question), "{question}");
    }
}

#[test]
fn an_import_from_an_older_server_keeps_lifetimes() {
    let older = ["--rename-command", "PEXPIRETIME", "", "--rename-command", "HPEXPIRETIME", ""];
    let (cluster, valkey) = (Cluster::start(8), Valkey::start(&older));
    for command in ["HSET trip rider ana", "EXPIRE trip 100000", "SET plain text"] {
        valkey.connect().say(command);
    }
    assert_ends(&cluster.run(&["import", "--from", &valkey.address().to_string()]), 0, "Imported 2 keys");
    assert!(matches!(cluster.connect().say("TTL trip"), Value::Integer(99_000..=100_000)));
    assert_eq!(cluster.connect().say("TTL plain"), Value::Integer(-1));
}

#[test]
fn an_import_reads_every_node_of_a_cluster() {
    let (cluster, nodes) = (Cluster::start(8), Valkey::start_cluster());
    // Each node accepts the keys that are its own, and redirects the rest.
    for mut node in nodes.iter().map(Valkey::connect) {
        (0..3000).for_each(|number| drop(node.say(&format!("SET key{number} {number}"))));
    }
    assert_ends(
        &cluster.run(&["import", "--from", &nodes[1].address().to_string()]),
        0,
        "Imported 3,000 keys",
    );
    let mut imported = cluster.connect();
    for number in 0..3000 {
        assert_eq!(imported.say(&format!("GET key{number}")), Value::Bulk(number.to_string().into()));
    }
}

#[test]
fn an_import_fails_if_a_slot_leaves_and_returns_meanwhile() {
    let (cluster, valkeys) = (Cluster::start(8), Valkey::start_cluster());
    let mut nodes = valkeys.each_ref().map(Valkey::connect);
    (0..3000).for_each(|number| drop(nodes[1].say(&format!("SET {{a}}{number} v"))));
    assert_eq!(nodes[0].say("SET b v"), Value::Status("OK".into()));
    let import = ["import", "--rate", "1MiB", "--from", &valkeys[0].address().to_string()];
    let slow = cluster.command(&import).stderr(Stdio::piped()).spawn().unwrap();
    while cluster.connect().say("DBSIZE") == Value::Integer(0) {}
    let (slot, ids) = (key_slot(b"b"), nodes.each_mut().map(|node| node.say("CLUSTER MYID")));
    for (from, to) in [(0, 1), (1, 0)] {
        let (giver, taker) = (ids[from].as_text().unwrap(), ids[to].as_text().unwrap());
        for (node, command) in [
            (to, format!("CLUSTER SETSLOT {slot} IMPORTING {giver}")),
            (from, format!("CLUSTER SETSLOT {slot} MIGRATING {taker}")),
            (from, format!("MIGRATE 127.0.0.1 {} b 0 5000", valkeys[to].address().port())),
            (to, format!("CLUSTER SETSLOT {slot} NODE {taker}")),
            (from, format!("CLUSTER SETSLOT {slot} NODE {taker}")),
        ] {
            assert_eq!(nodes[node].say(&command), Value::Status("OK".into()), "{command}");
        }
    }
    assert_ends(&slow.wait_with_output().unwrap(), 1, "slots");
}

fn wait_for_info(server: &Valkey, line: &str) {
    while !server.connect().say("INFO").as_text().is_some_and(|info| info.contains(line)) {
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn an_import_takes_a_replica_only_while_it_is_in_sync() {
    let (cluster, primary) = (Cluster::start(8), Valkey::start(&["--repl-diskless-sync-delay", "0"]));
    let (replica, nobody) = (Valkey::start(&[]), Port::reserve(0).unwrap());
    let mut source = primary.connect();
    (0..2000).for_each(|number| drop(source.say(&format!("SET key{number} v"))));
    let follow =
        |address: SocketAddr| replica.connect().say(&format!("REPLICAOF 127.0.0.1 {}", address.port()));
    let import = ["import", "--overwrite", "--from", &replica.address().to_string()];

    follow(nobody.address);
    assert_ends(&cluster.run(&import), 1, "not in sync");
    follow(primary.address());
    wait_for_info(&replica, "master_link_status:up");

    let slow = cluster.command(&import).args(["--rate", "1MiB"]).stderr(Stdio::piped()).spawn().unwrap();
    while cluster.connect().say("DBSIZE") == Value::Integer(0) {}
    follow(nobody.address);
    assert_ends(&slow.wait_with_output().unwrap(), 1, "not in sync");

    follow(primary.address());
    wait_for_info(&replica, "master_link_status:up");
    assert_ends(&cluster.run(&import), 0, "Imported 2,000 keys");
}

#[test]
fn an_import_refuses_a_replica_that_lags_with_its_link_up() {
    let (cluster, primary) = (Cluster::start(8), Valkey::start(&["--repl-diskless-sync-delay", "0"]));
    let (relay, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), primary.address());
    let replica =
        Valkey::start(&["--replicaof", "127.0.0.1", &relay.local_addr().unwrap().port().to_string()]);
    // Nothing reaches the replica from this write on. The import's own questions to the primary are answered.
    thread::spawn(move || {
        for mut near in relay.incoming().flatten() {
            let mut far = TcpStream::connect(address).unwrap();
            let (mut requests, mut onward) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut requests, &mut onward));
            thread::spawn(move || {
                let mut chunk = vec![0; 1 << 16];
                while let Ok(length @ 1..) = far.read(&mut chunk)
                    && !chunk[..length].windows(6).any(|word| word == b"unseen")
                    && near.write_all(&chunk[..length]).is_ok()
                {}
            });
        }
    });
    wait_for_info(&replica, "master_link_status:up");
    primary.connect().say("SET trip unseen");
    assert_ends(&cluster.run(&["import", "--from", &replica.address().to_string()]), 1, "not in sync");
}

#[test]
fn an_import_neither_makes_its_source_evict_nor_overlooks_it() {
    let flags = [
        "--enable-debug-command",
        "yes",
        "--maxmemory-policy",
        "allkeys-lru",
        "--repl-diskless-sync-delay",
        "0",
    ];
    let (cluster, valkey) = (Cluster::start(8), Valkey::start(&flags));
    let mut source = valkey.connect();
    source.say("DEBUG POPULATE 4000 key 1000");
    let mut limit_to = |percent: u64| {
        let info = source.say("INFO memory");
        let used = info.as_text().unwrap().lines().find_map(|line| line.strip_prefix("used_memory:"));
        source
            .say(&format!("CONFIG SET maxmemory {}", used.unwrap().parse::<u64>().unwrap() * percent / 100));
    };
    let import = ["import", "--overwrite", "--from", &valkey.address().to_string()];
    // Room for the requests that ask how much there is.
    limit_to(112);
    assert_ends(&cluster.run(&import), 1, "maxmemory");
    assert_eq!(valkey.connect().say("DBSIZE"), Value::Integer(4000));

    limit_to(1000);
    let replica = Valkey::start(&["--replicaof", "127.0.0.1", &valkey.address().port().to_string()]);
    wait_for_info(&replica, "master_link_status:up");
    limit_to(112);
    assert_ends(&cluster.run(&["import", "--from", &replica.address().to_string()]), 1, "maxmemory");

    limit_to(1000);
    let slow = cluster.command(&import).args(["--rate", "1MiB"]).stderr(Stdio::piped()).spawn().unwrap();
    while cluster.connect().say("DBSIZE") == Value::Integer(0) {}
    limit_to(50);
    assert_ends(&slow.wait_with_output().unwrap(), 1, "has evicted keys");
}

#[test]
fn an_import_fails_if_the_source_is_loading_or_has_reloaded() {
    let flags = ["--enable-debug-command", "yes", "--loading-process-events-interval-bytes", "1024"];
    let (cluster, valkey) = (Cluster::start(8), Valkey::start(&flags));
    let mut source = valkey.connect();
    source.say("DEBUG POPULATE 2000");
    let import = ["import", "--overwrite", "--from", &valkey.address().to_string()];
    let slow = cluster.command(&import).args(["--rate", "1MiB"]).stderr(Stdio::piped()).spawn().unwrap();
    while cluster.connect().say("DBSIZE") == Value::Integer(0) {}
    source.say("DEBUG RELOAD");
    assert_ends(&slow.wait_with_output().unwrap(), 1, "load");

    let mut reload = TcpStream::connect(valkey.address()).unwrap();
    reload.write_all(b"CONFIG SET key-load-delay 5000\r\nDEBUG RELOAD\r\n").unwrap();
    wait_for_info(&valkey, "\nloading:1");
    assert_ends(&cluster.run(&import), 1, "still loading");
}

#[test]
fn an_import_refuses_a_cluster_that_lacks_a_slot() {
    let (cluster, nodes) = (Cluster::start(8), Valkey::start_cluster());
    for command in ["CONFIG SET cluster-require-full-coverage no", "CLUSTER DELSLOTS 100"] {
        assert!(!matches!(nodes[0].connect().say(command), Value::Error(_)), "{command}");
    }
    assert_ends(&cluster.run(&["import", "--from", &nodes[0].address().to_string()]), 1, "every slot");
}

#[test]
fn clusterscan_refuses_what_valkey_refuses() {
    let (cluster, nodes) = (Cluster::start(8), Valkey::start_cluster());
    for arguments in [
        "5",
        "x-y-z",
        "0 SLOT 16384",
        "0 SLOT x",
        "0 SLOT 1 SLOT 2",
        "0-{b}-0 SLOT 3",
        "0 COUNT 0",
        "0 COUNT x",
        "0 TYPE strnig",
        "0 MATCH",
        "0 LIMIT 1",
    ] {
        let command = format!("CLUSTERSCAN {arguments}");
        // One of them redirects the cursor.
        let theirs = nodes.each_ref().map(|node| node.connect().say(&command));
        let ours = cluster.connect().say(&command);
        assert!(matches!(ours, Value::Error(_)) && theirs.contains(&ours), "{command}: {ours:?}, {theirs:?}");
    }
    assert_eq!(cluster.connect().say("SCAN 0 TYPE strnig"), nodes[0].connect().say("SCAN 0 TYPE strnig"));
}
