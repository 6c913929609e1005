//! A gateway's clients while nodes fail.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::thread;
use std::time::{Duration, Instant};

use tenure_fleet::NodeId;
use tenure_resp::Value;

use super::start_gateway;
use crate::support::{Cluster, SetOnDrop, Wire, bulk, error_code, eventually, ok};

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
