use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::Value;

use super::{always_overruns, owner_of, ways_in, with_gateway, words};
use crate::support::{Cluster, SetOnDrop, Wire, bulk, error_code, eventually, moved_to, ok, status};

#[test]
fn a_message_from_any_way_in_reaches_subscribers_on_all_of_them() {
    let (mut cluster, gateway) = with_gateway(2);
    let ways = ways_in(&mut cluster, &gateway);
    let mut subscribers = ways.map(Wire::connect);
    for wire in &mut subscribers {
        // It is served a sharded channel on any node's cluster port (S97).
        wire.call("CLIENT SETINFO LIB-NAME redis-py");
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
fn a_subscription_does_not_overtake_its_connections_message() {
    let (_cluster, gateway) = with_gateway(1);
    let replies =
        Wire::connect(gateway.address()).pipeline(&["SET a 1", "PUBLISH a 1", "SUBSCRIBE a"]).unwrap();
    assert_eq!(replies[1], Value::Integer(0));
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
            let counts = publisher.pipeline(&Vec::from_iter((0..4 * CHANNELS).map(message))).unwrap();
            assert!(counts.iter().all(|count| *count == Value::Integer(1)), "{counts:?}");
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

/// S97.
#[test]
fn a_sharded_subscription_stays_at_no_former_owner() {
    let mut cluster = Cluster::start(1, 1);
    let subscriptions = Vec::from_iter((0..64).map(|channel| format!("SSUBSCRIBE {channel}")));
    let address = cluster.address(0);
    let subscribe = |library| {
        let mut wire = Wire::connect(address);
        wire.call(&format!("CLIENT SETINFO LIB-NAME {library}"));
        (wire.pipeline(&subscriptions).ok().iter().flatten().find_map(moved_to), wire)
    };
    let mut followers = ["node-redis", "ioredis", "unknown"].map(|library| subscribe(library).1);
    let keepers = ["redis-py", "valkey-py", "go-redis", "GlideJS"].map(|library| subscribe(library).1);
    followers.iter_mut().for_each(|it| assert_eq!(it.call("PING still"), words("pong still")));
    cluster.fleet.add_compute().unwrap();
    for mut follower in followers {
        let pushes = Vec::from_iter(std::iter::from_fn(|| follower.receive().ok()));
        assert!(!pushes.is_empty());
        assert!(pushes.iter().all(|it| it.as_array().unwrap()[0] == bulk("sunsubscribe")), "{pushes:?}");
        assert!(follower.pipeline(&["PING"]).is_err());
    }
    eventually("it is redirected", || subscribe("unknown").0 == Some(cluster.address(1)));
    for mut keeper in keepers {
        assert_eq!(keeper.call("PING still"), words("pong still"));
    }
}

#[test]
fn a_cluster_client_gets_no_message_from_both_owners_just_after_a_move() {
    let mut cluster = Cluster::start(1, 1);
    let subscribe = |address, channel| {
        let mut wire = Wire::connect(address);
        wire.call(&format!("SSUBSCRIBE {channel}"));
        wire
    };
    let (giver, mut publisher) = (cluster.address(0), cluster.connect(0));
    let mut at_giver = Vec::from_iter((0..16).map(|channel| subscribe(giver, channel)));
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut moved = None;
            eventually("a channel moves", || {
                let receiver_of = |channel: usize| {
                    Some((channel, publisher.named_for(&channel.to_string()).filter(|&it| it != giver)?))
                };
                moved = (0..at_giver.len()).find_map(receiver_of);
                moved.is_some()
            });
            let (channel, receiver) = moved.unwrap();
            let mut at_receiver = subscribe(receiver, channel);
            assert!(publisher.call(&format!("SPUBLISH {channel} once")).as_integer() >= Some(1));
            assert_eq!(at_receiver.receive().unwrap(), words(&format!("smessage {channel} once")));
            assert_eq!(at_giver[channel].receive().unwrap().as_array().unwrap()[0], bulk("sunsubscribe"));
            assert_eq!(at_giver[channel].receive().ok(), None);
        });
        cluster.fleet.add_compute().unwrap();
    });
}

/// S120.
#[test]
fn a_pipeline_with_a_message_is_redirected_whole_or_not_at_all() {
    let mut cluster = Cluster::start(2, 1);
    cluster.wait_until_all_have_slots();
    let mut key = None;
    eventually("a key is redirected", || {
        key = (0..64).find(|key| moved_to(&cluster.connect(0).call(&format!("GET {key}"))).is_some());
        key.is_some()
    });
    let [write, plain, sharded] =
        ["SET", "PUBLISH", "SPUBLISH"].map(|name| format!("{name} {} 1", key.unwrap()));
    let (channel, mut subscriber) = (key.unwrap(), cluster.connect(0));
    subscriber.call(&format!("SUBSCRIBE {channel}"));
    for message in [&plain, &sharded] {
        for (pipeline, are_redirected) in [([&write, message], true), ([message, &write], false)] {
            let mut wire = cluster.connect(0);
            wire.call("CLIENT SETINFO LIB-NAME redis-rs");
            let replies = wire.pipeline(&pipeline).unwrap();
            let code = are_redirected.then_some("MOVED");
            assert!(replies.iter().all(|it| error_code(it) == code), "{pipeline:?}: {replies:?}");
        }
    }
    // The one that was redirected is not heard.
    cluster.connect(0).call(&format!("PUBLISH {channel} end"));
    for text in ["1", "end"] {
        assert_eq!(subscriber.receive().unwrap(), words(&format!("message {channel} {text}")));
    }
}

/// S119.
#[test]
fn a_script_is_told_how_many_subscriptions_its_message_is_for() {
    let (mut cluster, gateway) = with_gateway(2);
    cluster.wait_until_all_have_slots();
    let [mut subscriber, mut wire] = [gateway.address(); 2].map(Wire::connect);
    subscriber.call("PSUBSCRIBE news*");
    for command in ["SUBSCRIBE", "SSUBSCRIBE"] {
        subscriber.pipeline(&Vec::from_iter((0..8).map(|it| format!("{command} news{it}")))).unwrap();
    }
    let script = "redis.call('publish',ARGV[1],1)\
        local\tsharded=redis.pcall('spublish',ARGV[1],2)\
        return{redis.call('incr',KEYS[1]),sharded,redis.call('publish',ARGV[1],3),redis.call('publish','other',4)}";
    for round in 0..8 {
        let counts = wire.call(&format!("EVAL {script} 1 runs news{round}"));
        assert_eq!(counts.as_array().unwrap(), [round + 1, 1, 2, 0].map(Value::Integer));
        for heard in
            ["message # 1", "pmessage news* # 1", "smessage # 2", "message # 3", "pmessage news* # 3"]
        {
            assert_eq!(subscriber.receive().unwrap(), words(&heard.replace('#', &format!("news{round}"))));
        }
    }
}

#[test]
fn a_burst_for_many_subscriptions_is_delivered_in_short_turns() {
    const SUBSCRIBERS: usize = 400;
    let cluster = Cluster::start(1, 1);
    let script = "EVAL for\ti=1,250\tdo\tredis.call('publish','news',i)end 0";
    let subscribe = |_| {
        let mut wire = cluster.connect(0);
        wire.pipeline(&Vec::from_iter((0..16).map(|it| format!("PSUBSCRIBE new[s{it}]")))).unwrap();
        wire
    };
    assert!(!always_overruns(&mut cluster.connect(0), 0, |wire| {
        let mut subscribers = Vec::from_iter((0..SUBSCRIBERS).map(subscribe));
        assert_eq!(wire.call(script), Value::Null);
        let last = (0..250 * 16).map(|_| subscribers[0].receive().unwrap()).reduce(|_, next| next);
        assert_eq!(last, Some(words("pmessage new[s9] news 250")));
    }));
}

#[test]
fn a_write_of_many_keys_makes_its_events_in_short_turns() {
    let cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    assert_eq!(wire.call("CONFIG SET notify-keyspace-events K$"), ok());
    let pairs = String::from_iter((0..16_000).map(|key| format!(" {{a}}{key} 1")));
    assert!(!always_overruns(&mut wire, 0, |wire| {
        let mut subscriber = cluster.connect(0);
        subscriber.call("SUBSCRIBE __keyspace@0__:{a}0");
        assert_eq!(wire.call(&format!("MSETEX 16000{pairs} EX 1000")), Value::Integer(1));
        assert_eq!(subscriber.receive().unwrap(), words("message __keyspace@0__:{a}0 set"));
    }));
}

/// The bound is a share of the work's own time, so that it holds at any speed.
fn assert_stalls_nobody(cluster: &Cluster, work: impl FnOnce() + Send) {
    let (mut bystander, began, mut longest) = (cluster.connect(0), Instant::now(), Duration::ZERO);
    thread::scope(|scope| {
        let worker = scope.spawn(work);
        while !worker.is_finished() {
            let asked = Instant::now();
            bystander.call("PING");
            longest = longest.max(asked.elapsed());
            thread::sleep(Duration::from_millis(1));
        }
    });
    assert!(longest < began.elapsed() / 2, "a client waited for {longest:?} of {:?}", began.elapsed());
}

#[test]
fn matching_many_patterns_stalls_no_other_client() {
    let cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.init_flags) = (1, vec!["--partitions".into(), "1".into()]);
    });
    let (mut subscriber, mut publisher) = (cluster.connect(0), cluster.connect(0));
    subscriber.pipeline(&Vec::from_iter((0..1000).map(|it| format!("PSUBSCRIBE *{it}")))).unwrap();
    let script = format!("EVAL for\ti=1,200\tdo\tredis.call('publish',ARGV[1],i)end 0 {}", "c".repeat(4000));
    assert_stalls_nobody(&cluster, || assert_eq!(publisher.call(&script), Value::Null));
}

#[test]
fn requests_with_thousands_of_channels_are_answered_in_order() {
    let cluster = Cluster::start(1, 1);
    let (mut wire, names) = (cluster.connect(0), Vec::from_iter((10_000..20_000).map(|it| it.to_string())));
    let (all, count) = (names.join(" "), names.len() as i64);
    for command in [
        format!("subscribe {all}"),
        format!("unsubscribe {all}"),
        format!("subscribe {all}"),
        "unsubscribe".into(),
    ] {
        super::send(&mut wire, &command);
    }
    for (word, first, step) in [("subscribe", 1, 1), ("unsubscribe", count - 1, -1)].repeat(2) {
        for (at, name) in (0..).zip(&names) {
            assert_eq!(
                wire.receive().unwrap(),
                Value::Array(vec![bulk(word), bulk(name), Value::Integer(first + step * at)])
            );
        }
    }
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

#[test]
fn a_key_that_is_written_just_after_its_deadline_is_announced_as_expired_first() {
    let (_cluster, gateway) = with_gateway(1);
    let [mut subscriber, mut wire] = [gateway.address(); 2].map(Wire::connect);
    assert_eq!(wire.call("CONFIG SET notify-keyspace-events K$x"), ok());
    subscriber.call("SUBSCRIBE __keyspace@0__:key");
    for (write, event) in [("SET key 1", "set"), ("INCR key", "incrby")] {
        wire.call("SET key 1 PX 5");
        wire.call("SET {key}later 1 PX 20");
        while wire.call("EXISTS {key}later") == Value::Integer(1) {}
        wire.call(write);
        for event in ["set", "expired", event] {
            assert_eq!(subscriber.receive().unwrap(), words(&format!("message __keyspace@0__:key {event}")));
        }
    }
}

#[test]
fn a_node_that_the_pool_does_not_confirm_keeps_no_subscriber() {
    let mut cluster = Cluster::start_with(|config| (config.compute_nodes, config.cuttable_links) = (1, true));
    let mut subscriber = cluster.connect(0);
    assert_eq!(error_code(&subscriber.call("SUBSCRIBE news")), None);
    cluster.fleet.cut(NodeId::Compute(0)).unwrap();
    eventually("it is disconnected", || subscriber.pipeline(&["PING"]).is_err());
}

#[test]
fn with_no_node_up_a_subscriber_is_disconnected_with_no_error() {
    let (mut cluster, gateway) = with_gateway(1);
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let subscribers = ["SUBSCRIBE news", "PSUBSCRIBE n*", "SUBSCRIBE __keyevent@0__:set"].map(|command| {
        let mut wire = Wire::connect(gateway.address());
        super::send(&mut wire, command);
        wire
    });
    let mut pipeliner = Wire::connect(gateway.address());
    let replies = pipeliner.pipeline(&["SUBSCRIBE news", "PING behind"]).unwrap();
    assert_eq!(
        (&replies[0].as_array().unwrap()[0], &replies[1]),
        (&bulk("subscribe"), &words("pong behind"))
    );
    assert!(pipeliner.is_closed());
    for mut wire in subscribers {
        assert_eq!(wire.receive().unwrap().as_array().unwrap()[2], Value::Integer(1));
        assert!(wire.is_closed());
    }
}

#[test]
fn patterns_beyond_an_owners_limit_are_refused_and_disturb_nobody() {
    let mut cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.init_flags) = (1, vec!["--partitions".into(), "1".into()]);
    });
    let gateways = [(); 9].map(|()| {
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default()).unwrap()
    });
    let [mut last, mut others @ ..] = gateways.each_ref().map(|it| Wire::connect(it.address()));
    for (number, wire) in others.iter_mut().enumerate() {
        let patterns = Vec::from_iter((0..1024).map(|it| format!("PSUBSCRIBE {number}:{it}:*")));
        assert_eq!(wire.pipeline(&patterns).unwrap().iter().find_map(error_code), None);
    }
    last.call("SUBSCRIBE news");
    let replies = last.pipeline(&["PSUBSCRIBE more*"; 2]).unwrap();
    assert!(replies.iter().all(|reply| error_code(reply) == Some("ERR")), "{replies:?}");
    assert_eq!(cluster.connect(0).call("PUBLISH news 1"), Value::Integer(1));
    assert_eq!(last.receive().unwrap(), words("message news 1"));
    assert_eq!(last.pipeline(&["SUBSCRIBE a", "UNSUBSCRIBE a"]).unwrap().iter().find_map(error_code), None);
    drop(others);
    eventually("there is room again", || error_code(&last.call("PSUBSCRIBE more*")).is_none());
}
