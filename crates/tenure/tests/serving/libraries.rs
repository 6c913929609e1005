//! What nodes do for particular client libraries, whose bytes these tests send. `tests/clients` runs the real ones.

use std::thread;
use std::time::Duration;

use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::Value;

use crate::support::*;

const WATCHED: [&str; 4] = ["watch k", "multi", "set k 1", "exec"];

#[test]
fn a_greeting_shows_which_clients_may_not_watch_whatever_their_names() {
    let cluster = Cluster::start(1, 1);
    let commits = |greeting: &[&str]| {
        let replies = cluster.connect(0).pipeline(&[greeting, &WATCHED].concat()).unwrap();
        assert_eq!(replies[greeting.len()] == ok(), error_code(replies.last().unwrap()).is_none());
        replies[greeting.len()] == ok()
    };
    let renamed = "CLIENT SETINFO LIB-NAME dispatch";
    let ioredis_and_glide: [&[&str]; 6] = [
        &["info"],
        &["hello 3", "select 0", "client setname rider", "info"],
        &["hello 3", "client MAINT_NOTIFICATIONS ON moving-endpoint-type internal-ip"],
        &["hello 3 AUTH default secret"],
        &["HELLO 3", renamed, "PING"],
        &["HELLO 3", renamed, "INFO REPLICATION"],
    ];
    ioredis_and_glide.iter().for_each(|greeting| assert!(!commits(greeting), "{greeting:?}"));
    let nameless_node_redis = ["HELLO 3", "CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type internal-ip"];
    assert!(!commits(&nameless_node_redis));
    for library in ["dispatch", "Lettuce", "coredis", "node-redis"] {
        assert!(!commits(&[&format!("CLIENT SETINFO LIB-NAME {library}")]), "{library}");
    }
    let others: [&[&str]; 6] = [
        &["INFO"],
        &["get k", "info"],
        &["COMMAND COUNT", "info"],
        &["hello 3", "client maint_notifications on moving-endpoint-type internal-ip"],
        &["HELLO 3", "CLIENT SETINFO LIB-NAME redis-py", "PING", "PING"],
        &["hello 3", "client setinfo LIB-NAME go-redis(,go1.26)", "info"],
    ];
    others.iter().for_each(|greeting| assert!(commits(greeting), "{greeting:?}"));
    let refusal = cluster.connect(0).pipeline(&["info", "watch k"]).unwrap().remove(1);
    assert!(format!("{refusal:?}").contains("begins with 'watch:'"), "{refusal:?}");
}

#[test]
fn a_renamed_glide_may_not_watch_in_resp2() {
    let cluster = Cluster::start(1, 1);
    let may_watch = |version: &str, check: &str| {
        let greeting =
            ["CLIENT SETINFO LIB-NAME dispatch", &format!("CLIENT SETINFO LIB-VER {version}"), check];
        greeted(&cluster, 0, &greeting).call("WATCH k") == ok()
    };
    assert!(!may_watch("1", "INFO REPLICATION"));
    assert!(!may_watch("2", "PING"));
}

/// redis-py 4.6 would take it for a replica, and leave it out of its scans.
#[test]
fn a_node_that_is_alone_does_not_redirect_to_itself() {
    let (mut cluster, key) = with_a_key_elsewhere();
    let (mut wire, set) = (cluster.connect(0), format!("SET {key} 1"));
    assert_eq!(moved_to(&wire.call(&set)), Some(cluster.address(1)));
    cluster.fleet.terminate(NodeId::Compute(1)).unwrap();
    assert!(cluster.fleet.wait_for_exit(NodeId::Compute(1)).unwrap().success());
    eventually("the key has come back", || cluster.connect(0).call(&set) == ok());
    assert_eq!(error_code(&wire.call(&format!("SET {key} 2"))), Some("TRYAGAIN"));
    assert!(wire.is_closed());
    assert_eq!(cluster.connect(0).call(&format!("GET {key}")), bulk("1"));
}

#[test]
fn a_slow_greeting_or_a_reset_lets_no_client_watch_that_may_not() {
    let cluster = Cluster::start(1, 1);
    let renamed = "CLIENT SETINFO LIB-NAME dispatch";
    // What comes before a pause, what comes after it, and whether the client may watch.
    let cases: [(&[&str], &[&str], bool); 9] = [
        (&[], &["info"], false),
        (&["hello 3"], &["info"], false),
        (&[], &["HELLO 3", renamed, "PING"], false),
        (&["CLIENT SETINFO LIB-NAME ioredis"], &["RESET"], false),
        (&["info"], &["RESET"], false),
        (&["ping"], &["info"], true),
        (&["HELLO 3", renamed], &["PING"], false),
        (&[renamed], &["INFO REPLICATION"], false),
        (&["HELLO 3", "CLIENT SETINFO LIB-NAME redis-py"], &["PING"], true),
    ];
    let mut wires = cases.map(|(before, ..)| greeted(&cluster, 0, before));
    thread::sleep(Duration::from_millis(1200));
    let outcomes = cases.iter().zip(&mut wires).map(|((_, after, _), wire)| {
        wire.pipeline(&[after, &WATCHED[..]].concat()).unwrap()[after.len()] == ok()
    });
    assert_eq!(Vec::from_iter(outcomes), cases.map(|(.., may_watch)| may_watch));
}

#[test]
fn a_flush_does_not_take_a_script_from_a_client_that_sends_it_once() {
    const BY_NAME: &str = "EVALSHA 930269f31393d0be681588b6ab08dccee7d6bb67 0";
    let cluster = Cluster::start(1, 1);
    let (mut ioredis, mut other) = (cluster.connect(0), cluster.connect(0));
    ioredis.pipeline(&["CLIENT SETINFO LIB-NAME ioredis", "EVAL return(1) 0"]).unwrap();
    let mut flush = || {
        let replies = other.pipeline(&["SCRIPT FLUSH", BY_NAME]).unwrap();
        assert_eq!(error_code(&replies[1]), Some("NOSCRIPT"));
    };
    flush();
    assert_eq!(ioredis.call(BY_NAME), Value::Integer(1));
    flush();
    let committed = ioredis.pipeline(&["MULTI", BY_NAME, "EXEC"]).unwrap().remove(2);
    assert_eq!(committed.as_array().unwrap(), [Value::Integer(1)]);
}

/// A cluster, and a key whose requests its first node redirects.
fn with_a_key_elsewhere() -> (Cluster, String) {
    let (cluster, mut key) = (Cluster::start(2, 1), None);
    eventually("the first node redirects", || {
        key = (0..64).find(|key| moved_to(&cluster.connect(0).call(&format!("GET {key}"))).is_some());
        key.is_some()
    });
    (cluster, key.unwrap().to_string())
}

fn greeted(cluster: &Cluster, node: usize, greeting: &[&str]) -> Wire {
    let mut wire = cluster.connect(node);
    wire.pipeline(greeting).unwrap();
    wire
}

#[test]
fn pipelines_are_forwarded_for_libraries_that_would_report_their_redirects() {
    let (cluster, key) = with_a_key_elsewhere();
    let (get, incr) = (&format!("GET {key}")[..], &format!("INCR {key}")[..]);
    let redirects = |wire: &mut Wire, commands: &[&str]| {
        wire.pipeline(commands).unwrap().iter().filter_map(moved_to).count()
    };
    let node_redis = &mut greeted(&cluster, 0, &["CLIENT SETINFO LIB-NAME node-redis"]);
    assert_eq!(redirects(node_redis, &[get, get, incr, get]), 0);
    assert_eq!(redirects(node_redis, &[incr]), 1, "it would never learn of the move");

    let blocking = &mut greeted(&cluster, 0, &["CLIENT SETINFO LIB-NAME redis-rs", "PING", "PING"]);
    assert_eq!(redirects(blocking, &[get, incr]), 0);
    assert_eq!(redirects(blocking, &[incr]), 0, "this may be one node's share of a pipeline");
    assert_eq!(redirects(blocking, &["MULTI", incr, "EXEC"]), 1);

    let asynchronous = &mut greeted(&cluster, 0, &["CLIENT SETINFO LIB-NAME redis-rs", "PING"]);
    assert_eq!(redirects(asynchronous, &[get, incr]), 2);
}

#[test]
fn blocking_redis_rs_is_redirected_once_when_its_map_names_a_node_that_has_gone() {
    const GREETING: [&str; 3] = ["CLIENT SETINFO LIB-NAME redis-rs", "PING", "PING"];
    let mut cluster = Cluster::start(1, 1);
    let never_knew = &mut greeted(&cluster, 0, &GREETING);
    let joiner = cluster.fleet.add_compute().unwrap();
    cluster.wait_until_all_have_slots();
    let [knew, has_learnt, pipelines] = &mut [(); 3].map(|()| greeted(&cluster, 0, &GREETING));
    let redirects = |wire: &mut Wire, commands: &[&str]| {
        wire.pipeline(commands).unwrap().iter().filter_map(moved_to).count()
    };
    assert_eq!(redirects(pipelines, &["GET a", "GET b"]), 0);
    let gone = cluster.address(1);
    cluster.fleet.kill(joiner).unwrap();
    eventually("the map has one node", || {
        let info = cluster.connect(0).call("CLUSTER INFO");
        ["cluster_state:ok", "cluster_size:1\r"].iter().all(|line| info.as_text().unwrap().contains(line))
    });
    has_learnt.call("PING");
    assert_eq!([never_knew, has_learnt].map(|wire| redirects(wire, &["GET a"])), [0, 0]);
    assert_eq!(["GET a", "GET b"].map(|command| moved_to(&knew.call(command))), [Some(gone), None]);
    // B170: this may be a pipeline's share.
    let requests: [&[&str]; 2] = [&["GET a", "GET b"], &["GET a"]];
    assert_eq!(requests.map(|commands| redirects(pipelines, commands)), [0, 0]);
}

#[test]
fn a_leaver_stays_for_a_node_redis_that_it_cannot_tell() {
    let (mut cluster, key) = with_a_key_elsewhere();
    let mut quiet = greeted(&cluster, 1, &["CLIENT SETINFO LIB-NAME node-redis"]);
    cluster.fleet.terminate(NodeId::Compute(1)).unwrap();
    let survivor = Some(cluster.address(0));
    eventually("the key has moved", || cluster.connect(0).named_for(&key) == survivor);
    thread::sleep(Duration::from_secs(4));
    assert_eq!(moved_to(&quiet.call(&format!("GET {key}"))), survivor);
    drop(quiet);
    assert!(cluster.fleet.wait_for_exit(NodeId::Compute(1)).unwrap().success());
}

/// S113.
#[test]
fn a_nameless_client_that_checks_its_connection_as_redis_rs_does_is_not_asked_to_repeat_a_write() {
    let mut cluster = Cluster::start(1, 1);
    let gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default()).unwrap();
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    thread::scope(|scope| {
        for (start, code) in [
            ("PING;INCR a", "ERR"),
            ("AUTH a;READONLY;INCR a", "ERR"),
            ("PING;GET a", "TRYAGAIN"),
            ("PING;AUTH a;INCR a", "TRYAGAIN"),
        ] {
            let mut wire = Wire::connect(gateway.address());
            scope.spawn(move || {
                let replies = wire.pipeline(&Vec::from_iter(start.split(';').chain(["GET b"]))).unwrap();
                assert_eq!(error_code(replies.last().unwrap()), Some(code), "{replies:?}");
            });
        }
    });
}
