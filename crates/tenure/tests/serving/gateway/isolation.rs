//! S57: a request fails alone, and none can stop a gateway.

use std::io::{Read, Write};

use bytes::BytesMut;
use rand::prelude::*;
use tenure_commands::{Database, commands};
use tenure_fleet::NodeId;
use tenure_resp::{Limits, Value, key_slot, write_request};

use super::start_gateway;
use crate::support::{Cluster, Wire, bulk, encode, error_code, eventually, ok};

#[test]
fn requests_that_grow_beyond_a_clients_limits_on_their_way_leave_the_channel_open() {
    let mut cluster = Cluster::start(1, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    let [mut wire, mut subscriber] = [(); 2].map(|()| Wire::connect(gateway.address()));
    subscriber.call("SUBSCRIBE news");
    assert_eq!(wire.call("SELECT 1"), ok());
    let (most_bytes, most_words) =
        (Limits::DEFAULT.request_bytes as usize, Limits::DEFAULT.arguments as usize);
    let keys = format!(" {}", "k".repeat(4000)).repeat(most_bytes / 4009);
    for (request, reply) in [
        (format!("EVAL return(7) 0{}", " a".repeat(most_words - 3)), 7),
        (format!("EXISTS{keys}"), 0),
        (format!("PUBLISH c {}", "m".repeat(most_bytes - 37)), 0),
    ] {
        assert_eq!(wire.call(&request), Value::Integer(reply));
    }
    let reply = wire.call("EVAL redis.call('PUBLISH','c',string.rep('m',26e6)) 0");
    assert_eq!(error_code(&reply), Some("ERR"));
    assert_eq!(wire.call("PUBLISH news all-well"), Value::Integer(1));
    assert_eq!(subscriber.receive().unwrap().as_array().unwrap()[2], bulk("all-well"));
}

#[test]
fn a_write_that_waits_for_its_reads_holds_up_no_other_connection() {
    let mut cluster = Cluster::start(1, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    let [mut slow, mut other] = [(); 2].map(|()| Wire::connect(gateway.address()));
    let endless = "EVAL_RO while(1)do\tend 1 {a}slow";
    slow.stream.write_all(&encode(&[endless, endless, endless, "INCR {a}slow"])).unwrap();
    eventually("all have been taken", || other.call("CLIENT LIST").as_text().unwrap().contains("cmd=incr"));
    assert_eq!(other.call("SET {a}other 1"), ok());
    // Each script runs for a second.
    let mut replies = [0; 1000];
    slow.stream.set_nonblocking(true).unwrap();
    let length = slow.stream.peek(&mut replies).unwrap_or(0);
    assert!(replies[..length].iter().filter(|&&byte| byte == b'\n').count() < 3);
}

#[test]
fn a_write_does_not_fail_for_a_read_that_is_ahead_of_it() {
    let mut cluster = Cluster::start(1, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    let read = format!("MGET {{a}} {{a}}{}", "k".repeat(5000));
    let replies = Wire::connect(gateway.address()).pipeline(&[&read, "SET {a} 1", "INCR {a}"]).unwrap();
    assert_eq!((error_code(&replies[0]), &replies[1..]), (Some("ERR"), &[ok(), Value::Integer(2)][..]));
}

#[test]
fn a_pipeline_of_long_reads_and_writes_does_not_come_back_for_each_key() {
    let mut cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.threads) = (1, 1);
        config.init_flags = vec!["--partitions".into(), "1".into()];
    });
    let gateway = start_gateway(&mut cluster, &[]);
    let mut wire = Wire::connect(gateway.address());
    (0..100).for_each(|key| assert_eq!(wire.call(&format!("SET {key} {}", "v".repeat(34_000))), ok()));
    let before = wire.counter("returned_requests");
    let pairs = Vec::from_iter((0..100).flat_map(|key| [format!("GET {key}"), format!("DEL {key}")]));
    assert!(wire.pipeline(&pairs).unwrap().chunks(2).all(|pair| pair[1] == Value::Integer(1)));
    assert!(wire.counter("returned_requests") - before <= 200);
}

/// Any commands that get one reply at once, with words that often make sense to them.
fn random_pipeline(random: &mut impl Rng, key: &str) -> (BytesMut, usize) {
    const LENGTH: usize = 150;
    let is_left_out = |name: &str| {
        name.contains("subscribe") || name.starts_with("client") || ["quit", "tenure.peer"].contains(&name)
    };
    let commands = Vec::from_iter(commands().filter(|it| !it.blocks && !is_left_out(it.name)));
    let slots = [Some(key_slot(key.as_bytes())), Database::numbered(1).unwrap().slot()];
    let [slot, other_slot] = slots.map(|slot| slot.unwrap().to_string());
    let words = [key, key, key, key, "0", "1", "1", "-1", "", "return(1)", "4294967296", &slot, &other_slot];
    let mut bytes = BytesMut::new();
    for _ in 0..LENGTH {
        let command = commands.choose(random).unwrap();
        let mut request = Vec::from_iter(command.name.split('|'));
        let more = if command.arity < 0 { random.random_range(0..3) } else { 0 };
        request.resize_with(command.arity.unsigned_abs() as usize + more, || words.choose(random).unwrap());
        write_request(&mut bytes, &request);
    }
    (bytes, LENGTH)
}

#[test]
fn pipelines_of_all_commands_are_answered_though_their_owner_freezes() {
    let mut cluster = Cluster::start(2, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    cluster.await_plan();
    let (mut direct, owner) = (cluster.connect(0), Some(cluster.address(0)));
    let key = (0..).map(|key| format!("k{key}")).find(|key| direct.named_for(key) == owner).unwrap();
    let [mut listing, mut switching] = [(); 2].map(|()| Wire::connect(gateway.address()));
    assert_eq!(switching.call(&format!("ZADD {{{key}}}z 1.5 m")), Value::Integer(1));

    cluster.fleet.freeze(NodeId::Compute(0)).unwrap();
    let slot = key_slot(key.as_bytes());
    let commands = [format!("TENURE.SCAN {slot} 0 10"), format!("EVAL return(7) 1 {key}")];
    listing.stream.write_all(&encode(&commands)).unwrap();
    let commands = [format!("ZSCORE {{{key}}}z m"), "HELLO 3".into(), format!("ZADD {{{key}}}z 2 m")];
    switching.stream.write_all(&encode(&commands)).unwrap();
    let mut score = [0; 6];
    switching.stream.read_exact(&mut score).unwrap();
    assert_eq!(&score, b"$3\r\n1.");
    assert!(listing.receive().unwrap().as_array().is_some());
    assert_eq!(listing.receive().unwrap(), Value::Integer(7));
    cluster.fleet.thaw(NodeId::Compute(0)).unwrap();

    let mut random = StdRng::seed_from_u64(std::env::var("FUZZ_SEED").map_or(0, |it| it.parse().unwrap()));
    for node in [1, 0].map(NodeId::Compute) {
        cluster.wait_until_all_have_slots();
        let pipelines = Vec::from_iter((0..40).map(|key| random_pipeline(&mut random, &format!("k{key}"))));
        cluster.fleet.freeze(node).unwrap();
        let wires = pipelines.into_iter().map(|(bytes, count)| {
            let mut wire = Wire::connect(gateway.address());
            wire.stream.write_all(&bytes).unwrap();
            (wire, count)
        });
        for (mut wire, count) in Vec::from_iter(wires) {
            for _ in 0..count {
                let reply = format!("{:?}", wire.receive().unwrap());
                assert!(!reply.contains("owner cannot run") && !reply.contains("malformed"), "{reply}");
            }
        }
        cluster.fleet.thaw(node).unwrap();
    }
    assert!(cluster.fleet.crashed().is_empty());
}
