use std::thread;
use std::time::Duration;

use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::Value;

use crate::order::Takeover;
use crate::support::*;

#[test]
fn a_transaction_runs_whole_or_not_at_all() {
    let cluster = Cluster::start(1, 1);
    let (mut wire, mut rival) = (cluster.connect(0), cluster.connect(0));
    let mut exec = |commands: &[&str]| wire.pipeline(commands).unwrap().pop().unwrap();
    let replies = exec(&["MULTI", "SET {t}a 1", "PING", "INCR {t}a", "MGET {t}a {t}b", "EXEC"]);
    let values = Value::Array(vec![bulk("2"), Value::Null]);
    assert_eq!(replies, Value::Array(vec![ok(), status("PONG"), Value::Integer(2), values]));
    assert_eq!(exec(&["MULTI", "EXEC"]), Value::Array(Vec::new()));

    assert_eq!(error_code(&exec(&["MULTI", "SET {t}a lost", "NONSENSE", "EXEC"])), Some("EXECABORT"));
    assert_eq!(error_code(&exec(&["MULTI", "SET {t}a lost", "FLUSHALL", "EXEC"])), Some("EXECABORT"));
    assert_eq!(error_code(&exec(&["MULTI", "SET {t}a lost", "SET {u}a lost", "EXEC"])), Some("CROSSSLOT"));
    assert_eq!(error_code(&exec(&["MULTI", "SET {t}a lost", "DISCARD", "EXEC"])), Some("ERR"));

    // A change counts even if it is undone, and even for a key that is absent before and after.
    for (key, change) in [("{t}a", ["SET {t}a 3", "SET {t}a 2"]), ("{t}b", ["SET {t}b 1", "DEL {t}b"])] {
        assert_eq!(exec(&[&format!("WATCH {key}")]), ok());
        rival.pipeline(&change).unwrap();
        assert_eq!(exec(&["MULTI", "SET {t}a lost", "EXEC"]), Value::Null, "{key}");
    }
    assert_eq!(exec(&["WATCH {t}a", "MULTI", "GET {t}a", "EXEC"]), Value::Array(vec![bulk("2")]));
}

#[test]
fn watched_increments_through_two_nodes_are_never_lost() {
    let mut cluster = Cluster::start(1, 2);
    let ports = [0, 1].map(|_| cluster.add_with_port("--any-key-listen").1);
    thread::scope(|scope| {
        for port in [ports, ports].concat() {
            scope.spawn(move || {
                let (mut wire, mut done) = (Wire::connect(port), 0);
                while done < 50 {
                    let seen = wire.pipeline(&["WATCH count", "GET count"]).unwrap();
                    assert_eq!(seen[0], ok());
                    let next = seen[1].as_text().map_or(1, |count| count.parse::<u32>().unwrap() + 1);
                    let replies = wire.pipeline(&["MULTI", &format!("SET count {next}"), "EXEC"]).unwrap();
                    done += usize::from(replies[2] == Value::Array(vec![ok()]));
                }
            });
        }
    });
    assert_eq!(Wire::connect(ports[0]).call("GET count"), bulk("200"));
}

fn assert_invites_no_resend(replies: &[Value]) {
    let codes: Vec<_> = replies.iter().filter_map(error_code).collect();
    assert!(codes.iter().all(|&code| code == "ERR"), "{replies:?}");
}

#[test]
fn a_watch_whose_slot_moves_is_never_redirected_and_ends_in_null() {
    let mut cluster = Cluster::start(1, 1);
    let mut watchers: Vec<_> = (0..64).map(|key| (format!("k{key}"), cluster.connect(0))).collect();
    watchers.iter_mut().for_each(|(key, wire)| assert_eq!(wire.call(&format!("WATCH {key}")), ok()));
    let (mut rival, mut stale) =
        (Wire::connect(cluster.add_with_port("--any-key-listen").1), cluster.connect(0));
    let mut moved = Vec::new();
    eventually("watched keys have moved", || {
        moved = Vec::from_iter((0..64).filter(|key| moved_to(&stale.call(&format!("GET k{key}"))).is_some()));
        moved.len() >= 2
    });
    for (key, wire) in &mut watchers {
        assert_eq!(rival.call(&format!("SET {key} changed")), ok());
        assert_eq!(wire.call(&format!("GET {key}")), bulk("changed"));
        assert_eq!(wire.call(&format!("WATCH {{{key}}}more")), ok());
        assert_invites_no_resend(&[wire.call(&format!("GET k{}", moved[0]))]);
        let replies = wire.pipeline(&["MULTI", &format!("SET {key} stale"), "EXEC"]).unwrap();
        assert_eq!(replies, [ok(), status("QUEUED"), Value::Null]);
        assert_eq!(rival.call(&format!("GET {key}")), bulk("changed"));
    }

    // The next attempt is redirected by its `WATCH`. A transaction that is sent with that one must not run.
    let (key, wire) = &mut watchers[moved[1]];
    let write = format!("SET {key} stale");
    eventually("the watch is redirected", || {
        let replies = wire.pipeline(&[&format!("WATCH {key}"), "MULTI", &write, "EXEC"]).unwrap();
        moved_to(&replies[0]).inspect(|_| assert_eq!(replies[3], Value::Null)).is_some()
    });
    assert_ne!(wire.pipeline(&["MULTI", &write, "EXEC"]).unwrap()[2], Value::Null, "nothing is watched");
}

#[test]
fn a_watch_whose_owner_dies_gets_no_retry_hint_and_ends_in_null() {
    // Longer than a request is held.
    let mut takeover = Takeover::prepare(Duration::from_secs(4));
    let orphan = takeover.orphan.clone();
    let (read, write) = (format!("GET {orphan}"), format!("SET {orphan} stale"));
    let watchers = [vec![], vec![&read[..]], vec![&format!("WATCH {orphan}more")[..]]].map(|before| {
        let mut wire = Wire::connect(takeover.ports[1]);
        assert_eq!(wire.call(&format!("WATCH {orphan}")), ok());
        (wire, Vec::from_iter(before.into_iter().map(String::from)))
    });
    takeover.begin();
    thread::scope(|scope| {
        for (mut wire, before) in watchers {
            let write = &write;
            scope.spawn(move || {
                assert_invites_no_resend(&wire.pipeline(&before).unwrap());
                let replies = wire.pipeline(&["MULTI", write, "EXEC", "PING"]).unwrap();
                assert_eq!(replies, [ok(), status("QUEUED"), Value::Null, status("PONG")]);
            });
        }
    });
}

#[test]
fn a_transaction_behind_a_watch_that_failed_does_not_run() {
    let cluster = Cluster::start(1, 1);
    let (mut wire, too_long) = (cluster.connect(0), format!("WATCH {{t}}{}", "x".repeat(5000)));
    let write = ["MULTI", "INCR {t}", "EXEC"];
    assert_eq!(wire.pipeline(&[&[&too_long[..]], &write[..]].concat()).unwrap()[3], Value::Null);
    assert_eq!(wire.call("WATCH {t}"), ok());
    assert_eq!(error_code(&wire.call(&too_long)), Some("ERR"));
    assert_eq!(wire.pipeline(&write).unwrap()[2], Value::Null);
    // The program may never look at the error.
    let too_many = format!("WATCH{}", " {t}".repeat(70_000));
    for (watch, count) in [&too_long[..], &too_many, "WATCH {t} {u}", "WATCH"].into_iter().zip(1..) {
        assert!(error_code(&wire.call(watch)).is_some());
        assert_eq!(wire.pipeline(&write).unwrap()[2], Value::Null, "{watch:.20}");
        assert_eq!(wire.pipeline(&write).unwrap()[2], Value::Array(vec![Value::Integer(count)]));
    }
}

#[test]
fn a_watch_that_an_outage_refused_spoils_only_its_own_slot() {
    let mut cluster = Cluster::start(1, 1);
    let gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default()).unwrap();
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let mut wires = [(); 2].map(|()| Wire::connect(gateway.address()));
    wires.iter_mut().for_each(|wire| assert_eq!(error_code(&wire.call("WATCH a")), Some("TRYAGAIN")));
    cluster.fleet.restart(NodeId::Compute(0)).unwrap();
    eventually("both keys are served", || {
        Wire::connect(gateway.address()).call("DEL a b") == Value::Integer(0)
    });
    for (wire, (write, reply)) in
        wires.iter_mut().zip([("SET a 1", Value::Null), ("SET b 1", Value::Array(vec![ok()]))])
    {
        assert_eq!(wire.pipeline(&["MULTI", write, "EXEC"]).unwrap()[2], reply);
    }
}

#[test]
fn a_leaving_node_waits_for_a_watch_to_end() {
    let mut cluster = Cluster::start(2, 1);
    let mut owner = cluster.address(0);
    let mut wire = Wire::connect(owner);
    while let Some(next) = moved_to(&wire.call("WATCH key")) {
        (owner, wire) = (next, Wire::connect(next));
    }
    let leaver = cluster.node_at(owner);
    cluster.fleet.terminate(leaver).unwrap();
    // Longer than it would wait for a quiet client with no watch.
    thread::sleep(Duration::from_secs(4));
    assert_invites_no_resend(&wire.pipeline(&["MULTI", "SET key 1", "EXEC"]).unwrap());
    assert!(cluster.fleet.wait_for_exit(leaver).unwrap().success());
}

#[test]
fn nothing_in_a_transaction_runs_before_exec_or_without_it() {
    let mut cluster = Cluster::start(1, 1);
    let port = cluster.add_with_port("--any-key-listen").1;
    let (mut wire, mut rival) = (Wire::connect(port), Wire::connect(port));
    let milliseconds = |time: &Value| {
        let part = |index: usize| time.as_array().unwrap()[index].as_text().unwrap().parse::<u64>().unwrap();
        part(0) * 1000 + part(1) / 1000
    };
    // The keys' owners are this node and the other.
    for queued in ["PING", "SET a 1", "SET b 1", "SET c 1", "SET d 1"] {
        wire.pipeline(&["MULTI", "TIME", queued]).unwrap();
        thread::sleep(Duration::from_millis(200));
        let before = milliseconds(&rival.call("TIME"));
        assert!(milliseconds(&wire.call("EXEC").as_array().unwrap()[0]) + 100 >= before);
    }

    let name = wire.call("SCRIPT LOAD return(1)").as_text().unwrap().to_owned();
    let (exists, run) = (format!("SCRIPT EXISTS {name}"), format!("EVALSHA {name} 0"));
    let is_known = |wire: &mut Wire| wire.call(&exists) == Value::Array(vec![Value::Integer(1)]);
    for (change, is_known_before) in [("SCRIPT FLUSH", true), ("SCRIPT LOAD return(1)", false)] {
        wire.pipeline(&["MULTI", change, "DISCARD", "MULTI", change, "NONSENSE", "EXEC", "WATCH a"]).unwrap();
        rival.call("INCR a");
        assert_eq!(wire.pipeline(&["MULTI", change, "EXEC"]).unwrap()[2], Value::Null);
        assert_eq!(is_known(&mut wire), is_known_before, "{change}");
        let replies = wire.pipeline(&["MULTI", change, &run, "INCR a", "EXEC", &run]).unwrap();
        for ran in [&replies[4].as_array().unwrap()[1], &replies[5]] {
            assert_eq!(error_code(ran), is_known_before.then_some("NOSCRIPT"), "{change}");
        }
    }
    wire.pipeline(&["MULTI", "SCRIPT FLUSH", "EXEC", "MULTI", "EVAL return(1) 0", "DISCARD"]).unwrap();
    assert!(!is_known(&mut wire));
    let evaluation = ["MULTI", "EVAL return(1) 1 a", "EXEC"];
    wire.pipeline(&["WATCH a", "INCR a"]).unwrap();
    assert_eq!(wire.pipeline(&evaluation).unwrap()[2], Value::Null);
    assert!(!is_known(&mut wire));
    wire.pipeline(&evaluation).unwrap();
    assert!(is_known(&mut wire));
}

#[test]
fn a_library_that_may_not_watch_commits_nothing_by_overlooking_the_refusal() {
    let mut cluster = Cluster::start(1, 1);
    let port = cluster.add_with_port("--any-key-listen").1;
    for (library, protocol) in [("ioredis", 2), ("GlideJS", 3), ("redis-rs", 3), ("redis-rs(manager)", 2)] {
        let mut wire = Wire::connect(port);
        wire.pipeline(&[format!("HELLO {protocol}"), format!("CLIENT SETINFO LIB-NAME {library}")]).unwrap();
        assert_eq!(error_code(&wire.pipeline(&["WATCH k", "GET k"]).unwrap()[0]), Some("ERR"));
        let transaction = ["MULTI", &format!("SET k {library}"), "EXEC", "GET k"];
        let replies = wire.pipeline(&transaction).unwrap();
        assert!(error_code(&replies[2]) == Some("ERR") && replies[3] != bulk(library), "{replies:?}");
        assert_eq!(wire.pipeline(&transaction).unwrap()[3], bulk(library));
    }
}

#[test]
fn a_transaction_may_reach_its_limits_and_not_pass_them() {
    const KEYS: usize = 65_536;
    let cluster = Cluster::start_with(|config| (config.compute_nodes, config.memory_bytes) = (1, 192 << 20));
    let mut wire = cluster.connect(0);
    let mut transact = |count, command: &dyn Fn(usize) -> String| {
        assert_eq!(wire.call("MULTI"), ok());
        Vec::from_iter((0..count).map(command))
            .chunks(1000)
            .for_each(|part| drop(wire.pipeline(part).unwrap()));
        wire.call("EXEC").as_array().map(<[_]>::len)
    };
    // Each takes 256 bytes.
    let set = |key| format!("SET {{t}}{key:05} {}", "v".repeat(221));
    assert_eq!(encode(&[set(0)]).len() * KEYS, 16 << 20);
    assert_eq!(transact(KEYS, &set), Some(KEYS));
    assert_eq!(transact(KEYS, &|key| set(key) + if key == 0 { "v" } else { "" }), None);
    assert_eq!(transact(KEYS + 1, &|key| format!("GET {{t}}{key}")), None);
    assert_eq!(transact(2 * KEYS, &|_| "PING".into()), Some(2 * KEYS));
    assert_eq!(transact(2 * KEYS + 1, &|_| "PING".into()), None);
}

#[test]
fn watches_of_many_keys_in_many_commands_fail_only_for_a_write() {
    let cluster = Cluster::start(1, 1);
    let mut wires = [0, 1, 2].map(|_| cluster.connect(0));
    for (client, wire) in wires.iter_mut().enumerate() {
        for part in 0..65 {
            let keys = String::from_iter((0..1000).map(|key| format!(" {{t}}{client}:{part}:{key}")));
            assert_eq!(wire.call(&format!("WATCH{keys}")), ok());
        }
    }
    assert_eq!(cluster.connect(0).call("SET {t}1:0:0 changed"), ok());
    let replies = wires.map(|mut wire| wire.pipeline(&["MULTI", "SET {t}a 1", "EXEC"]).unwrap().remove(2));
    assert_eq!(replies, [Value::Array(vec![ok()]), Value::Null, Value::Array(vec![ok()])]);
}

#[test]
fn an_exec_with_arguments_discards_the_transaction() {
    let cluster = Cluster::start(1, 1);
    let replies = cluster.connect(0).pipeline(&["MULTI", "SET a 1", "EXEC x", "GET a"]).unwrap();
    assert_eq!((error_code(&replies[2]), &replies[3]), (Some("EXECABORT"), &Value::Null));
}

#[test]
fn a_script_that_is_sent_once_outlives_a_transaction_that_did_not_run() {
    const BY_NAME: &str = "EVALSHA 930269f31393d0be681588b6ab08dccee7d6bb67 0";
    let cluster = Cluster::start(2, 1);
    let (mut wire, mut key) = (cluster.connect(0), None);
    eventually("the first node redirects", || {
        key = (0..64).find(|key| moved_to(&cluster.connect(0).call(&format!("GET {key}"))).is_some());
        key.is_some()
    });
    let redirected = ["MULTI", &format!("EVAL return(1) 1 {}", key.unwrap()), "EXEC"];
    assert_eq!(error_code(&wire.pipeline(&redirected).unwrap()[2]), Some("MOVED"));
    assert_eq!(cluster.connect(0).call(BY_NAME), Value::Integer(1));

    let mut wire = cluster.connect(0);
    wire.pipeline(&["SCRIPT FLUSH", "CLIENT SETINFO LIB-NAME ioredis"]).unwrap();
    let aborted = wire.pipeline(&["MULTI", "EVAL return(1) 0", "NONSENSE", "EXEC", BY_NAME]).unwrap();
    assert_eq!((error_code(&aborted[3]), &aborted[4]), (Some("EXECABORT"), &Value::Integer(1)));
}

#[test]
fn a_field_that_expires_spoils_a_watch_once() {
    let cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    // A transaction of many keys is given only the values that it needs.
    for others in [0, 100] {
        let watch = (0..others).fold("WATCH {t}offers".to_owned(), |line, key| format!("{line} {{t}}{key}"));
        let commit = |wire: &mut Wire| wire.pipeline(&["MULTI", "SET {t}taken 1", "EXEC"]).unwrap().remove(2);
        let mut is_watched_in_time = false;
        while !is_watched_in_time {
            wire.pipeline(&[
                "UNWATCH",
                "HSET {t}offers lasting 1",
                "HSETEX {t}offers PX 300 FIELDS 1 brief 1",
                &watch,
            ])
            .unwrap();
            is_watched_in_time = wire.call("HEXISTS {t}offers brief") == Value::Integer(1);
        }
        thread::sleep(Duration::from_millis(500));
        assert_eq!(commit(&mut wire), Value::Null);
        eventually("a retry commits", || {
            wire.call(&watch) == ok() && commit(&mut wire) == Value::Array(vec![ok()])
        });
    }
}
