//! The starts and ends of subscriptions.

use std::io::Write;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::Value;

use super::{send, words};
use crate::support::{Cluster, SetOnDrop, Wire, bulk, encode, error_code, status};

fn with_gateways<const N: usize>() -> (Cluster, [Gateway; N]) {
    let mut cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.init_flags) = (1, vec!["--partitions".into(), "1".into()]);
    });
    let gateways = [(); N].map(|()| {
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default()).unwrap()
    });
    (cluster, gateways)
}

fn confirmation(command: &str, name: &str, count: i64) -> Value {
    Value::Array(vec![bulk(command), bulk(name), Value::Integer(count)])
}

/// The numbers in the messages that come ahead of `reply`.
fn numbers_before(wire: &mut Wire, reply: Value) -> Vec<usize> {
    let messages = std::iter::repeat_with(|| wire.receive().unwrap()).take_while(|it| *it != reply);
    messages.map(|it| it.as_array().unwrap()[2].as_text().unwrap().parse().unwrap()).collect()
}

#[test]
fn a_subscription_ends_behind_every_message_that_was_published_before() {
    let (cluster, [mut gateway]) = with_gateways();
    let (mut subscriber, mut publisher) = (Wire::connect(gateway.address()), cluster.connect(0));
    for (end, reply) in [("UNSUBSCRIBE", confirmation("unsubscribe", "a", 0)), ("RESET", status("RESET"))] {
        subscriber.call("SUBSCRIBE a");
        // So that it finds the request and the messages together.
        gateway.freeze().unwrap();
        let counts = publisher.pipeline(&Vec::from_iter((0..200).map(|it| format!("PUBLISH a {it:02000}"))));
        assert_eq!(counts.unwrap(), vec![Value::Integer(1); 200]);
        send(&mut subscriber, end);
        gateway.thaw().unwrap();
        assert_eq!(numbers_before(&mut subscriber, reply), Vec::from_iter(0..200));
        assert_eq!(subscriber.call("PING"), status("PONG"));
    }
}

#[test]
fn a_subscriber_that_comes_and_goes_hears_no_message_twice_and_sees_no_hole() {
    let (cluster, [gateway]) = with_gateways();
    let (mut publisher, is_over, address) = (cluster.connect(0), AtomicBool::new(false), gateway.address());
    let publish = || {
        for first in (0..).step_by(8).take_while(|_| !is_over.load(Relaxed)) {
            publisher
                .pipeline(&Vec::from_iter((first..first + 8).map(|it| format!("PUBLISH a {it}"))))
                .unwrap();
        }
    };
    let come_and_go = |at_once| {
        let (_stop, mut wire, mut last) = (SetOnDrop(&is_over), Wire::connect(address), None);
        for _ in 0..200 {
            wire.stream.write_all(&encode(&["SUBSCRIBE a", "UNSUBSCRIBE a"].repeat(at_once))).unwrap();
            for _ in 0..at_once {
                assert_eq!(wire.receive().unwrap(), confirmation("subscribe", "a", 1));
                let heard = numbers_before(&mut wire, confirmation("unsubscribe", "a", 0));
                assert!(heard.windows(2).all(|pair| pair[0] + 1 == pair[1]), "{heard:?}");
                assert!(heard.into_iter().all(|number| last.replace(number) < Some(number)));
            }
        }
    };
    thread::scope(|scope| {
        scope.spawn(publish);
        scope.spawn(|| come_and_go(1));
        come_and_go(3);
    });
}

#[test]
fn a_subscriber_that_leaves_a_frozen_owner_gets_an_error_and_is_disconnected() {
    let (mut cluster, [gateway]) = with_gateways();
    let mut wire = Wire::connect(gateway.address());
    wire.call("SUBSCRIBE a");
    cluster.fleet.freeze(NodeId::Compute(0)).unwrap();
    assert_eq!(error_code(&wire.call("UNSUBSCRIBE")), Some("ERR"));
    assert!(wire.is_closed());
}

#[test]
fn a_request_over_a_limit_gets_one_error_and_changes_nothing() {
    let (cluster, gateways) = with_gateways::<9>();
    let [mut wire, mut others @ ..] = gateways.each_ref().map(|it| Wire::connect(it.address()));
    let patterns = Vec::from_iter((1..8192).map(|it| format!("PSUBSCRIBE {it}:*")));
    for (other, patterns) in others.iter_mut().zip(patterns.chunks(1024)) {
        assert_eq!(other.pipeline(patterns).unwrap().iter().find_map(error_code), None);
    }
    let (many, long) = (String::from_iter((0..5000).map(|it| format!("{it} "))), "x".repeat(5000));
    for refused in
        ["PSUBSCRIBE a* b* c*", &format!("SUBSCRIBE a b {long}"), &format!("SUBSCRIBE a {many}{long}")]
    {
        let replies = wire.pipeline(&["SUBSCRIBE a", refused, "SUBSCRIBE b", "UNSUBSCRIBE b"]).unwrap();
        assert_eq!(error_code(&replies[1]), Some("ERR"), "{replies:?}");
        assert_eq!(replies[2..], [confirmation("subscribe", "b", 2), confirmation("unsubscribe", "b", 1)]);
        assert_eq!(cluster.connect(0).call("PUBLISH a 1"), Value::Integer(1));
        assert_eq!(wire.receive().unwrap(), words("message a 1"));
        let replies = wire.pipeline(&["UNSUBSCRIBE", "PING"]).unwrap();
        assert_eq!(replies, [confirmation("unsubscribe", "a", 0), status("PONG")]);
    }
}
