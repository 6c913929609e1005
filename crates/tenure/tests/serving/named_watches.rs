//! Clients whose names begin with `watch:`. `tests/clients/check_watches.py` runs the real libraries.

use tempfile::NamedTempFile;
use tenure_resp::Value;

use crate::support::*;

const NAME: &str = "CLIENT SETNAME watch:dispatch";
const IOREDIS: [&str; 3] = ["CLIENT SETINFO LIB-VER 6.2.0", "CLIENT SETINFO LIB-NAME ioredis", "info"];

/// The last reply to a greeting, some watches and a transaction, on a new connection.
fn commit(cluster: &Cluster, greeting: &[&str], watches: &[&str]) -> Value {
    let requests = [greeting, watches, &["MULTI", "INCR {trip}fare", "EXEC"]].concat();
    cluster.connect(0).pipeline(&requests).unwrap().pop().unwrap()
}

#[test]
fn a_transaction_commits_only_after_exactly_one_watch() {
    let cluster = Cluster::start(1, 1);
    let greetings: [&[&str]; 8] = [
        &["CLIENT SETINFO LIB-NAME watch:redis-rs", "CLIENT SETINFO LIB-VER 1"],
        &["CLIENT SETINFO LIB-NAME watch:redis-rs", "CLIENT SETNAME dispatch"],
        &[NAME],
        &[&[NAME], &IOREDIS[..]].concat(),
        &[&["hello 3 AUTH default secret", NAME], &IOREDIS[..]].concat(),
        &[NAME, "info"],
        &["HELLO 3 SETNAME watch:", "CLIENT SETINFO LIB-VER 6.4.0", "CLIENT SETINFO LIB-NAME node-redis"],
        &["PING", NAME, "CLIENT SETINFO LIB-NAME redis-py"],
    ];
    let (one, other) = ("WATCH {trip}fare {trip}driver", "WATCH {trip}rider");
    for (greeting, commits) in greetings.iter().zip(1..) {
        let spent = [one, "MULTI", "EXEC"];
        for watches in [&[][..], &[one, "UNWATCH"], &spent, &[one, other], &[one, one, other]] {
            assert_eq!(error_code(&commit(&cluster, greeting, watches)), Some("EXECABORT"), "{watches:?}");
        }
        // A refusal leaves the connection fit for another try.
        let again = [one, other, "MULTI", "EXEC", one];
        assert_eq!(commit(&cluster, greeting, &again).as_array(), Some(&[Value::Integer(commits)][..]));
        let conflict = commit(&cluster, greeting, &[one, "SET {trip}driver 7"]);
        assert!(conflict.as_array().is_none() && error_code(&conflict).is_none(), "{conflict:?}");
    }
}

/// S320.
#[test]
fn a_watch_that_was_abandoned_at_one_node_does_not_stand_in_for_one_at_another() {
    let mut cluster = Cluster::start(1, 1);
    let mut rival = Wire::connect(cluster.add_with_port("--any-key-listen").1);
    cluster.wait_until_all_have_slots();
    assert_eq!(rival.call("SET {trip}other 1"), ok());
    let mut has_committed = |nodes: [usize; 2], has_rival: bool| {
        let [mut first, mut second] = nodes.map(|node| cluster.connect(node));
        for (wire, watch) in [(&mut first, "WATCH {trip}first"), (&mut second, "WATCH {trip}second")] {
            // A connection that has listed keys is served them, as at a relay.
            assert_eq!(wire.pipeline(&[NAME, "SCAN 0 MATCH {trip}*", watch]).unwrap()[2], ok());
        }
        if has_rival {
            assert_eq!(rival.call("SET {trip}second rival"), ok());
        }
        first.pipeline(&["MULTI", "SET {trip}second mine", "EXEC"]).unwrap()[2].as_array().is_some()
    };
    for nodes in [[0, 1], [1, 0]] {
        // A move also ends a watch.
        eventually("a transaction with no rival commits", || has_committed(nodes, false));
        assert!(!has_committed(nodes, true));
    }
}

/// S320. A cluster library reaches a numbered database through every node.
#[test]
fn nor_does_one_in_a_numbered_database() {
    let mut cluster = Cluster::start(2, 1);
    cluster.wait_until_all_have_slots();
    let has_committed = |has_rival: bool| {
        let [mut first, mut second, mut rival] = [0, 1, 0].map(|node| cluster.connect(node));
        for (wire, watch) in [(&mut first, "WATCH first"), (&mut second, "WATCH second")] {
            assert_eq!(wire.pipeline(&[NAME, "SELECT 1", watch]).unwrap()[2], ok());
        }
        if has_rival {
            assert_eq!(rival.pipeline(&["SELECT 1", "SET second rival"]).unwrap()[1], ok());
        }
        first.pipeline(&["MULTI", "SET second mine", "EXEC"]).unwrap()[2].as_array().is_some()
    };
    eventually("a transaction with no rival commits", || has_committed(false));
    assert!(!has_committed(true));
}

#[test]
fn node_redis_needs_the_name_on_every_port() {
    let mut cluster = Cluster::start(1, 1);
    let port = cluster.add_with_port("--any-key-listen").1;
    for greeting in ["CLIENT SETINFO LIB-NAME node-redis", "CLIENT MAINT_NOTIFICATIONS ON"] {
        let watch = |name| Wire::connect(port).pipeline(&[name, greeting, "WATCH k"]).unwrap().remove(2);
        assert_eq!((error_code(&watch("HELLO 3")), watch(NAME)), (Some("ERR"), ok()), "{greeting}");
    }
}

#[test]
fn a_greeting_counts_even_if_it_is_denied() {
    let file = NamedTempFile::new().unwrap();
    let users =
        "user default on nopass ~* &* +@all\nuser app on >secret ~{trip}* +@read +@write +@transaction";
    std::fs::write(&file, users).unwrap();
    let flags = vec!["--acl-file".into(), file.path().display().to_string()];
    let cluster = Cluster::start_with(|config| (config.compute_nodes, config.compute_flags) = (1, flags));
    let (login, watch) = ("AUTH app secret", "WATCH {trip}fare");
    let named = [&[login, NAME], &IOREDIS[..]].concat();
    assert_eq!(error_code(&commit(&cluster, &named, &[])), Some("EXECABORT"));
    assert_eq!(commit(&cluster, &named, &[watch]).as_array(), Some(&[Value::Integer(1)][..]));
    for greeting in [[login, IOREDIS[1]], [IOREDIS[1], login], [login, "info"]] {
        assert_eq!(error_code(&commit(&cluster, &greeting, &[watch])), Some("ERR"), "{greeting:?}");
    }
    assert_eq!(commit(&cluster, &[login], &["WATCH forbidden{trip}"]), Value::Null);
}

#[test]
fn a_name_that_the_library_would_not_repeat_lets_nobody_watch() {
    let cluster = Cluster::start(1, 1);
    let redis_rs = ["CLIENT SETINFO LIB-NAME redis-rs", "CLIENT SETINFO LIB-VER 1.8.6"];
    for greeting in [&IOREDIS[..], &IOREDIS[..2], &["info"], &redis_rs] {
        for names in [&[NAME][..], &[], &["CLIENT SETNAME watcher"]] {
            let Value::Error(error) = commit(&cluster, &[greeting, names].concat(), &["WATCH {trip}fare"])
            else {
                panic!("{greeting:?} and {names:?} may watch");
            };
            assert!(String::from_utf8_lossy(&error).contains("begins with 'watch:'"), "{error:?}");
        }
    }
    let renamed = [redis_rs[0], redis_rs[1], "CLIENT SETINFO LIB-NAME watch:redis-rs"];
    assert_eq!(error_code(&commit(&cluster, &renamed, &["WATCH {trip}fare"])), Some("ERR"));
    assert_eq!(cluster.connect(0).call("GET {trip}fare"), Value::Null);
}
