//! A forwarded write whose answer is lost is sent again, and applies once.

use std::io::Write;
use std::thread;
use std::time::Duration;

use tenure_fleet::NodeId;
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
