//! How long a leaving node stays for its clients. `tests/clients` shows that the real libraries need no more.

use std::io::Write;
use std::time::{Duration, Instant};

use tenure_fleet::NodeId;
use tenure_resp::Value;

use crate::support::*;

#[test]
fn a_leaving_node_serves_its_any_key_port_until_a_load_balancer_can_have_noticed() {
    let mut cluster = Cluster::start(1, 1);
    let (leaver, port) = cluster.add_with_port("--any-key-listen");
    let began = Instant::now();
    cluster.fleet.terminate(leaver).unwrap();
    eventually("the port closes", || {
        let wire = Wire::connect_from([127, 0, 0, 1].into(), port);
        let replies = wire.and_then(|mut wire| wire.pipeline(&["SET key 1", "GET key"]));
        replies.map(|replies| assert_eq!(replies, [ok(), bulk("1")])).is_err()
    });
    assert!(began.elapsed() >= Duration::from_secs(10));
    assert!(cluster.fleet.wait_for_exit(leaver).unwrap().success());
}

/// On a busy machine, some briefings may be too late.
#[test]
fn joiners_and_leavers_brief_their_receivers() {
    let mut cluster = Cluster::start(1, 1);
    eventually("moves each way are briefed", || {
        let joiner = cluster.fleet.add_compute().unwrap();
        cluster.wait_until_all_have_slots();
        let NodeId::Compute(number) = joiner else { unreachable!() };
        let briefed = cluster.connect(number).counter("moves_briefed");
        cluster.fleet.terminate(joiner).unwrap();
        assert!(cluster.fleet.wait_for_exit(joiner).unwrap().success());
        briefed > 0 && cluster.connect(0).counter("moves_briefed") > 0
    });
}

#[test]
fn a_leaving_node_outlives_the_map_of_a_go_redis_that_has_only_talked_to_others() {
    let mut cluster = Cluster::start(2, 2);
    let mut wire = cluster.connect(0);
    wire.pipeline(&["CLIENT SETINFO LIB-NAME go-redis(,go1.26)", "CLIENT SETINFO LIB-VER 9.17.2"]).unwrap();
    let began = Instant::now();
    cluster.fleet.terminate(NodeId::Compute(1)).unwrap();
    assert!(cluster.fleet.wait_for_exit(NodeId::Compute(1)).unwrap().success());
    assert!(began.elapsed() >= Duration::from_secs(10));
}

#[test]
fn a_leaving_node_outlives_the_map_of_a_quiet_go_redis() {
    let mut cluster = Cluster::start(2, 2);
    let (address, mut wire) = (cluster.address(1), cluster.connect(1));
    let greeting = ["CLIENT SETINFO LIB-NAME go-redis(,go1.26)", "CLIENT SETINFO LIB-VER 9.17.2", "GET key"];
    assert_eq!(wire.pipeline(&greeting).unwrap()[..2], [ok(), ok()]);
    let (leaver, began) = (cluster.node_at(address), Instant::now());
    cluster.fleet.terminate(leaver).unwrap();
    assert!(wire.is_closed());
    assert!(began.elapsed() >= Duration::from_secs(10));
    assert!(cluster.fleet.wait_for_exit(leaver).unwrap().success());
}

/// A client that waits for an answer sends nothing, and has yet to see a redirect.
#[test]
fn a_leaving_node_stays_to_redirect_a_client_that_it_has_kept_waiting() {
    let mut cluster = Cluster::start(1, 1);
    let leaver = cluster.fleet.add_compute().unwrap();
    cluster.wait_until_all_have_slots();
    cluster.await_plan();
    let (mut keys, mut key) = ((0..).map(|key| format!("k{key}")), String::new());
    let mut wire = cluster.connect(1);
    eventually("the leaver has a key", || {
        key = keys.next().unwrap();
        wire.named_for(&key) == Some(cluster.address(1))
    });
    let script = format!("EVAL for\ti=1,1e7\tdo\tend;return(redis.call('INCR',KEYS[1])) 1 {key}");
    let timings = (1..=3).map(|count| {
        let began = Instant::now();
        assert_eq!(wire.call(&script), Value::Integer(count));
        began.elapsed()
    });
    let count = Duration::from_secs(6).div_duration_f32(timings.min().unwrap()).ceil() as usize;

    let mut wires = Vec::from_iter((0..count).map(|_| cluster.connect(1)));
    wires.iter_mut().for_each(|wire| wire.stream.write_all(&encode(&[&script])).unwrap());
    cluster.fleet.terminate(leaver).unwrap();
    wires.iter_mut().for_each(|wire| drop(wire.receive().unwrap()));
    for wire in &mut wires {
        let reply = wire.call(&format!("GET {key}"));
        assert!(moved_to(&reply) == Some(cluster.address(0)) || matches!(reply, Value::Bulk(_)), "{reply:?}");
    }
}
