use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use tenure_fleet::NodeId;
use tenure_resp::Value;

use super::{owner_of, ways_in, with_gateway, words};
use crate::support::{SetOnDrop, Wire, bulk, error_code, eventually, ok, status};

#[test]
fn a_message_from_any_way_in_reaches_subscribers_on_all_of_them() {
    let (mut cluster, gateway) = with_gateway(2);
    let ways = ways_in(&mut cluster, &gateway);
    let mut subscribers = ways.map(Wire::connect);
    for wire in &mut subscribers {
        wire.pipeline(&["SUBSCRIBE news", "PSUBSCRIBE n*", "SSUBSCRIBE news"]).unwrap();
    }
    for mut publisher in ways.map(Wire::connect) {
        assert_eq!(
            publisher.pipeline(&["PUBLISH news 1", "SPUBLISH news 2"]).unwrap(),
            [6, 3].map(Value::Integer)
        );
        for wire in &mut subscribers {
            let expected = ["message news 1", "pmessage n* news 1", "smessage news 2"];
            expected.into_iter().for_each(|message| assert_eq!(wire.receive().unwrap(), words(message)));
        }
    }
    drop(subscribers);
    let mut wire = Wire::connect(gateway.address());
    let described = wire.call("COMMAND INFO publish");
    assert_eq!(
        described.as_array().unwrap()[0].as_array().unwrap()[2],
        Value::Array(vec![status("pubsub"), status("fast")])
    );
    eventually("closed connections are forgotten", || wire.call("PUBLISH news 3") == Value::Integer(0));
}

#[test]
fn joins_and_a_leave_lose_no_message_and_keep_each_channels_order() {
    const CHANNELS: usize = 32;
    let (mut cluster, gateway) = with_gateway(1);
    let (mut subscriber, mut publisher) =
        (Wire::connect(gateway.address()), Wire::connect(gateway.address()));
    subscriber
        .pipeline(&Vec::from_iter((0..CHANNELS).map(|channel| format!("SSUBSCRIBE {channel}"))))
        .unwrap();
    let is_over = AtomicBool::new(false);
    let converse = || {
        let mut next = [0; CHANNELS];
        while !is_over.load(Relaxed) {
            let message = |count| format!("SPUBLISH {} {}", count % CHANNELS, next[0] + count / CHANNELS);
            publisher.pipeline(&Vec::from_iter((0..4 * CHANNELS).map(message))).unwrap();
            for _ in 0..4 * CHANNELS {
                let message = subscriber.receive().unwrap();
                let [channel, number] = [1, 2]
                    .map(|at| message.as_array().unwrap()[at].as_text().unwrap().parse::<usize>().unwrap());
                assert_eq!(number, std::mem::replace(&mut next[channel], number + 1));
            }
        }
    };
    thread::scope(|scope| {
        let (_stop, _client) = (SetOnDrop(&is_over), scope.spawn(converse));
        cluster.fleet.add_compute().unwrap();
        cluster.wait_until_all_have_slots();
        cluster.fleet.terminate(NodeId::Compute(0)).unwrap();
        cluster.fleet.wait_for_exit(NodeId::Compute(0)).unwrap();
    });
}

#[test]
fn a_subscriber_whose_channels_owner_is_killed_or_frozen_is_disconnected() {
    let (mut cluster, gateway) = with_gateway(3);
    for is_kill in [true, false] {
        let mut subscriber = Wire::connect(gateway.address());
        subscriber.call("PSUBSCRIBE news*");
        let owner = owner_of(&mut cluster, "news");
        if is_kill { cluster.fleet.kill(owner) } else { cluster.fleet.freeze(owner) }.unwrap();
        assert!(subscriber.is_closed());
    }
}

#[test]
fn a_message_does_not_pass_the_writes_that_were_sent_before_it() {
    let (_cluster, gateway) = with_gateway(2);
    let [mut subscriber, mut writer, mut reader] = [gateway.address(); 3].map(Wire::connect);
    subscriber.call("SUBSCRIBE changed");
    for round in 0..200 {
        super::send(&mut writer, &format!("SET key:{round} new"));
        super::send(&mut writer, "PUBLISH changed now");
        subscriber.receive().unwrap();
        assert_eq!(reader.call(&format!("GET key:{round}")), bulk("new"));
    }
}

/// Pipelines `round` many times. Each `#` is the next message, and each `@` a new key.
fn assert_messages_keep_their_order(round: &[&str]) {
    let (mut cluster, gateway) = with_gateway(2);
    let (mut commands, mut sent) = (Vec::new(), 0);
    for command in round.repeat(100) {
        commands.push(command.replace(['#', '@'], &sent.to_string()));
        sent += usize::from(command.contains('#'));
    }
    let [gateway_address, any_key, _] = ways_in(&mut cluster, &gateway);
    for way in [gateway_address, any_key] {
        let [mut subscriber, mut publisher] = [way; 2].map(Wire::connect);
        subscriber.call("SUBSCRIBE news");
        let replies = publisher.pipeline(&commands).unwrap();
        assert_eq!(replies.iter().find_map(error_code), None);
        for number in 0..sent {
            assert_eq!(subscriber.receive().unwrap(), words(&format!("message news {number}")));
        }
    }
}

const PUBLISHING_SCRIPT: &str = "EVAL redis.call('incr',KEYS[1]);redis.call('publish','news',ARGV[1]) 1 @ #";

#[test]
fn messages_of_pipelined_scripts_and_transactions_pass_no_earlier_one() {
    let (script, plain) = (PUBLISHING_SCRIPT, "PUBLISH news #");
    assert_messages_keep_their_order(&[script, plain, script, script, "MULTI", "INCR @", plain, "EXEC"]);
}

#[test]
fn a_transactions_messages_and_its_scripts_come_in_the_order_queued() {
    let (script, plain) = (&*PUBLISHING_SCRIPT.replace('@', "key"), "PUBLISH news #");
    assert_messages_keep_their_order(&["MULTI", plain, script, plain, plain, script, "EXEC"]);
}

#[test]
fn a_subscriber_that_does_not_read_is_dropped_and_limits_are_errors() {
    let (_cluster, gateway) = with_gateway(1);
    let [mut deaf, mut wire] = [gateway.address(); 2].map(Wire::connect);
    deaf.call("SUBSCRIBE flood");
    let message = format!("PUBLISH flood {}", "x".repeat(1 << 20));
    let heard = (0..100).take_while(|_| wire.call(&message) == Value::Integer(1)).count();
    assert!((32..100).contains(&heard), "{heard}");

    assert_eq!(error_code(&wire.call(&format!("SUBSCRIBE {}", "x".repeat(5000)))), Some("ERR"));
    let replies =
        wire.pipeline(&Vec::from_iter((0..1025).map(|number| format!("PSUBSCRIBE {number}*")))).unwrap();
    assert_eq!(replies.iter().position(|reply| error_code(reply).is_some()), Some(1024));
}

#[test]
fn the_setting_for_events_outlasts_every_node_and_keys_that_nobody_reads_are_announced() {
    let (mut cluster, gateway) = with_gateway(1);
    assert_eq!(cluster.connect(0).call("CONFIG SET notify-keyspace-events Ex"), ok());
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    cluster.fleet.restart(NodeId::Compute(0)).unwrap();
    cluster.wait_until_all_have_slots();
    let [mut subscriber, mut wire] = [gateway.address(); 2].map(Wire::connect);
    subscriber.call("SUBSCRIBE __keyevent@0__:expired");
    wire.pipeline(&Vec::from_iter((100..200).map(|key| format!("SET {key} v PX 100")))).unwrap();
    let mut heard = Vec::from_iter((0..100).map(|_| subscriber.receive().unwrap()));
    heard.sort();
    assert_eq!(
        heard,
        Vec::from_iter((100..200).map(|key| words(&format!("message __keyevent@0__:expired {key}"))))
    );
    assert_eq!(wire.call("KEYS *"), words(""));
}
