//! A gateway's clients while nodes fail.

use std::io::Write;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::thread;
use std::time::{Duration, Instant};

use tenure_fleet::NodeId;
use tenure_resp::Value;

use super::start_gateway;
use crate::support::{Cluster, SetOnDrop, Wire, bulk, encode, error_code, eventually, ok};

#[test]
fn reads_and_writes_that_alternate_get_no_error_and_run_once_in_order_through_kills_and_freezes() {
    let mut cluster = Cluster::start(3, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    let (is_over, rounds, address) = (AtomicBool::new(false), AtomicI64::new(0), gateway.address());
    let count = || {
        let mut wire = Wire::connect(address);
        let commands = Vec::from_iter(
            (0..30).flat_map(|key| ["INCR", "GET", "INCR"].map(|name| format!("{name} {key}"))),
        );
        while !is_over.load(Relaxed) {
            let before = 2 * rounds.load(Relaxed);
            let expected =
                [Value::Integer(before + 1), bulk((before + 1).to_string()), Value::Integer(before + 2)];
            wire.pipeline(&commands).unwrap().chunks(3).for_each(|replies| assert_eq!(replies, expected));
            rounds.fetch_add(1, Relaxed);
        }
    };
    thread::scope(|scope| {
        let (_stop, client) = (SetOnDrop(&is_over), scope.spawn(count));
        let go_on = || {
            let before = rounds.load(Relaxed);
            eventually("the client goes on", || client.is_finished() || rounds.load(Relaxed) > before + 3);
        };
        for event in 0..6 {
            let node = NodeId::Compute(event % 3);
            go_on();
            if event % 2 == 0 { cluster.fleet.kill(node) } else { cluster.fleet.freeze(node) }.unwrap();
            go_on();
            if event % 2 == 0 { cluster.fleet.restart(node) } else { cluster.fleet.thaw(node) }.unwrap();
            cluster.wait_until_all_have_slots();
        }
    });
}

#[test]
fn a_refusal_comes_within_five_seconds_and_its_connection_is_served_after_the_outage() {
    let mut cluster = Cluster::start(1, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    let mut wire = Wire::connect(gateway.address());
    assert_eq!(wire.call("CLIENT SETINFO LIB-NAME redis-py"), ok());
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let began = Instant::now();
    let replies = wire.pipeline(&["INCR key"; 2000]).unwrap();
    assert!(replies.iter().all(|reply| error_code(reply) == Some("TRYAGAIN")), "{:?}", replies[0]);
    assert!(began.elapsed() < Duration::from_secs(5), "{:?}", began.elapsed());

    cluster.fleet.restart(NodeId::Compute(0)).unwrap();
    eventually("the key is served", || wire.call("GET key") == Value::Null);
    assert_eq!(wire.pipeline(&["INCR key", "DBSIZE"]).unwrap(), [1, 1].map(Value::Integer));
}

#[test]
fn writes_are_tried_twice_at_most_while_the_pool_is_down() {
    is_tried_twice_at_most("SET key 1");
}

#[test]
fn increments_are_tried_twice_at_most_while_the_pool_is_down() {
    is_tried_twice_at_most("INCR key");
}

/// An owner gives a request up after 2 s, so a third try would end after 6 s.
fn is_tried_twice_at_most(write: &str) {
    let mut cluster = Cluster::start(1, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    let mut wire = Wire::connect(gateway.address());
    assert_eq!(wire.call("SET key 0"), ok());
    let memory_nodes = Vec::from_iter(cluster.fleet.ids().filter(|node| matches!(node, NodeId::Memory(_))));
    memory_nodes.into_iter().for_each(|node| cluster.fleet.freeze(node).unwrap());
    thread::scope(|scope| {
        // Each comes at another point of the earlier ones' tries.
        for mut wire in [(); 8].map(|()| Wire::connect(gateway.address())) {
            scope.spawn(move || {
                let mut refused_after = || {
                    let (began, replies) = (Instant::now(), wire.pipeline(&[write; 100]).unwrap());
                    assert!(replies.iter().all(|it| matches!(error_code(it), Some("TRYAGAIN" | "UNKNOWN"))));
                    began.elapsed()
                };
                let waits = [refused_after(), refused_after()];
                assert!(waits.iter().all(|wait| wait.as_secs() < 6), "{waits:?}");
            });
            thread::sleep(Duration::from_millis(400));
        }
    });
}

#[test]
fn a_gateway_that_stood_still_for_longer_than_its_hold_still_takes_lost_requests_to_the_heir() {
    let mut cluster = Cluster::start(1, 1);
    let mut gateway = start_gateway(&mut cluster, &[]);
    let [mut wire, mut monitor] = [(); 2].map(|()| Wire::connect(gateway.address()));
    assert_eq!(wire.call("SET key 0"), ok());
    cluster.fleet.freeze(NodeId::Compute(0)).unwrap();
    wire.stream.write_all(&encode(&["GET other", "INCR key"])).unwrap();
    eventually("both have been taken", || {
        monitor.call("CLIENT LIST").as_text().unwrap().contains("cmd=incr")
    });
    gateway.freeze().unwrap();
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    cluster.fleet.restart(NodeId::Compute(0)).unwrap();
    cluster.wait_until_all_have_slots();
    thread::sleep(Duration::from_secs(3));
    gateway.thaw().unwrap();
    assert_eq!([(); 2].map(|()| wire.receive().unwrap()), [Value::Null, Value::Integer(1)]);
}

#[test]
fn a_long_pipeline_that_was_abandoned_at_once_does_not_land_behind_a_later_write() {
    let mut cluster = Cluster::start(1, 1);
    let mut gateway = start_gateway(&mut cluster, &[]);
    let pipeline = encode(&Vec::from_iter((0..2000).map(|key| format!("SET {key} {}", "old".repeat(70)))));
    let mut later = Wire::connect(gateway.address());
    for _ in 0..5 {
        let mut first = Wire::connect(gateway.address());
        assert_eq!(first.call("SET 1999 first"), ok());
        gateway.freeze().unwrap();
        // The hang-up is behind more than the gateway's socket holds.
        first.stream.write_all(&pipeline).unwrap();
        drop(first);
        later.stream.write_all(&encode(&["SET 1999 new"])).unwrap();
        gateway.thaw().unwrap();
        assert_eq!(later.receive().unwrap(), ok());
        eventually("the first connection has gone", || later.counter("connected_clients") == 1);
        assert_eq!(later.call("GETDEL 1999"), bulk("new"));
    }
}

#[test]
fn a_request_is_not_refused_as_soon_as_its_owner_has_given_up_on_the_pool() {
    let mut cluster = Cluster::start(1, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    let mut wire = Wire::connect(gateway.address());
    assert_eq!(wire.call("SET key 0"), ok());
    let memory_nodes = Vec::from_iter(cluster.fleet.ids().filter(|node| !node.is_compute()));
    memory_nodes.into_iter().for_each(|node| cluster.fleet.freeze(node).unwrap());
    let began = Instant::now();
    assert_eq!(error_code(&wire.call("GET key")), Some("TRYAGAIN"));
    assert!(began.elapsed() > Duration::from_millis(2700), "{:?}", began.elapsed());
}

#[test]
fn a_bulk_load_goes_on_after_a_pause_of_its_gateway() {
    const COUNT: usize = 60_000;
    let mut cluster = Cluster::start(1, 1);
    let mut gateway = start_gateway(&mut cluster, &[]);
    let mut wire = Wire::connect(gateway.address());
    let mut stream = wire.stream.try_clone().unwrap();
    let request = encode(&[format!("SET key {}", "v".repeat(1000))]);
    let sender = thread::spawn(move || stream.write_all(&request.repeat(COUNT)));
    for count in 0..COUNT {
        assert_eq!(wire.receive().unwrap(), ok());
        if [100, 3000, 6000].contains(&count) {
            gateway.freeze().unwrap();
            thread::sleep(Duration::from_millis(600));
            gateway.thaw().unwrap();
        }
    }
    sender.join().unwrap().unwrap();
}
