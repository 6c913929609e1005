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

#[test]
fn a_read_whose_answer_a_gateway_loses_sees_no_write_behind_it_though_a_script_does_not_name_the_key() {
    let (mut cluster, _, link) = gateway();
    cluster.await_plan();
    let gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default()).unwrap();
    let (mut wire, mut owner) = (Wire::connect(gateway.address()), cluster.connect(2));
    let mut tags = (0..).filter(|tag| owner.call(&format!("SET {{{tag}}}k 0")) == ok());
    let [a, b, c] = [(); 3].map(|()| format!("{{{}}}", tags.next().unwrap()));
    assert_eq!(wire.call(&format!("SET {a}k 0")), ok());
    *link.delay.lock().unwrap() = PATIENCE;
    let commands = [
        format!("GET {a}k"),
        format!("EVAL return(redis.call('incr',ARGV[1])) 1 {a}other {a}k"),
        format!("EVAL_RO return(redis.call('get',ARGV[1])) 1 {b}other {b}k"),
        format!("INCR {b}k"),
        format!("GET {c}k"),
        "MULTI".to_owned(),
        format!("EVAL return(redis.call('incr',ARGV[1])) 1 {c}other {c}k"),
        "EXEC".to_owned(),
    ];
    wire.stream.write_all(&encode(&commands)).unwrap();
    eventually("the writes have run", || {
        [&a, &b, &c].iter().all(|tag| owner.call(&format!("GET {tag}k")) == bulk("1"))
    });
    cluster.fleet.kill(NodeId::Compute(2)).unwrap();
    link.sever();
    let [read, _, scripts_read, _, last_read, ..] = commands.map(|_| wire.receive().unwrap());
    assert_eq!([read, last_read], [bulk("0"), bulk("0")]);
    assert!(scripts_read == bulk("0") || error_code(&scripts_read) == Some("UNKNOWN"), "{scripts_read:?}");
}
