//! A forwarded write whose answer is lost is sent again, and applies once.

use std::io::Write;
use std::thread;
use std::time::Duration;

use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::Value;

use super::{for_each_key, gateway};
use crate::support::*;

#[test]
fn writes_whose_answers_are_lost_get_their_first_answers() {
    let (mut cluster, port, link) = gateway();
    cluster.await_plan();
    let mut wire = Wire::connect(port);
    let commands = ["INCR k#", "SET lock# mine NX", "SET absent# 1 XX", "SET absent# 2"];
    let pipeline =
        Vec::from_iter((0..64).flat_map(|key| commands.map(|it| it.replace('#', &key.to_string()))));
    for count in 1..=3 {
        for command in ["DEL lock#", "DEL absent#"] {
            assert!(for_each_key(&mut wire, command).iter().all(|reply| reply.as_integer().is_some()));
        }
        *link.delay.lock().unwrap() = Duration::from_millis(300);
        wire.stream.write_all(&encode(&pipeline)).unwrap();
        thread::sleep(Duration::from_millis(150));
        *link.delay.lock().unwrap() = Duration::ZERO;
        // The last time, it is the heir that has the receipts.
        if count == 3 {
            cluster.fleet.kill(NodeId::Compute(2)).unwrap();
        }
        link.sever();
        for _ in 0..64 {
            assert_eq!(
                commands.map(|_| wire.receive().unwrap()),
                [Value::Integer(count), ok(), Value::Null, ok()]
            );
        }
    }
    assert_eq!(for_each_key(&mut wire, "GET k#")[..64], vec![bulk("3"); 64]);
}

/// Sends `commands` through a gateway, and then through the any-key port. `#a`, `#b` and `#c` are tags of one node, whose keys
/// `k` are 0. Its answers are held up, and it is killed once those of `written` are 1. Returns the two lists of replies.
fn lose_answers(preparation: &[&str], commands: &[&str], written: &[&str]) -> [Vec<Value>; 2] {
    [true, false].map(|has_gateway| {
        let (mut cluster, port, link) = gateway();
        cluster.await_plan();
        let start =
            || Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default());
        let gateway = has_gateway.then(start).transpose().unwrap();
        let (mut wire, mut owner) =
            (Wire::connect(gateway.as_ref().map_or(port, Gateway::address)), cluster.connect(2));
        let tags = (0..).filter(|tag| owner.call(&format!("SET {{{tag}}}k 0")) == ok());
        let tags = Vec::from_iter(["#a", "#b", "#c"].into_iter().zip(tags));
        let fill = |text: &&str| {
            tags.iter().fold(text.to_string(), |text, (name, tag)| text.replace(name, &format!("{{{tag}}}")))
        };
        ["SET #ak 0"]
            .iter()
            .chain(preparation)
            .for_each(|command| assert_eq!(wire.call(&fill(command)), ok()));
        *link.delay.lock().unwrap() = PATIENCE;
        wire.stream.write_all(&encode(&Vec::from_iter(commands.iter().map(fill)))).unwrap();
        eventually("the writes have run", || {
            written.iter().all(|tag| owner.call(&format!("GET {}k", fill(tag))) == bulk("1"))
        });
        cluster.fleet.kill(NodeId::Compute(2)).unwrap();
        link.sever();
        commands.iter().map(|_| wire.receive().unwrap()).collect()
    })
}

#[test]
fn a_read_whose_answer_is_lost_sees_no_write_behind_it_though_a_script_does_not_name_the_key() {
    let commands = [
        "GET #ak",
        "EVAL return(redis.call('incr',ARGV[1])) 1 #aother #ak",
        "EVAL_RO return(redis.call('get',ARGV[1])) 1 #bother #bk",
        "INCR #bk",
        "GET #ck",
        "MULTI",
        "EVAL return(redis.call('incr',ARGV[1])) 1 #cother #ck",
        "EXEC",
    ];
    for replies in lose_answers(&[], &commands, &["#a", "#c"]) {
        assert_eq!(replies[..5], [bulk("0"), Value::Integer(1), bulk("0"), Value::Integer(1), bulk("0")]);
    }
}

#[test]
fn a_lost_answer_is_no_error_for_a_transaction_or_a_long_read_or_one_ahead_of_a_write_that_fails() {
    let long = "x".repeat(40_000);
    let commands = [
        ["GET #along", "DEL #along", "APPEND #along y", "DEL #along"],
        ["MULTI", "GET #bk", "EXEC", "INCR #bk"],
        ["GET #ck", "LPUSH #ck x", "INCR #ck", "GET #ck"],
    ];
    for replies in lose_answers(&[&format!("SET #along {long}")], commands.as_flattened(), &["#c"]) {
        assert_eq!(replies[..4], [bulk(&long), Value::Integer(1), Value::Integer(1), Value::Integer(1)]);
        assert_eq!(replies[6..9], [Value::Array(vec![bulk("0")]), Value::Integer(1), bulk("0")]);
        assert_eq!(error_code(&replies[9]), Some("WRONGTYPE"));
        assert_eq!(replies[10..], [Value::Integer(1), bulk("1")]);
    }
}
