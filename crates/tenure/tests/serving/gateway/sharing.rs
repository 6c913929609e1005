//! One client's slow or large requests cost the others nothing.

use std::io::{Read, Write};
use std::thread;
use std::time::Duration;

use tenure_fleet::Gateway;
use tenure_resp::{Value, key_slot};

use super::start_gateway;
use super::trust::{OPENING, hello, message, read_order};
use crate::support::{Cluster, Wire, bulk, encode, error_code, eventually, ok};

/// It runs for a second.
const ENDLESS: &str = "while(1)do\tend 1 {a}slow";

/// Returns once the gateway has taken them.
fn send(gateway: &Gateway, commands: &[&str]) -> Wire {
    let [mut wire, mut observer] = [(); 2].map(|()| Wire::connect(gateway.address()));
    wire.stream.write_all(&encode(commands)).unwrap();
    let last = format!("cmd={} ", commands[commands.len() - 1].split(' ').next().unwrap().to_lowercase());
    eventually("they have been taken", || observer.call("CLIENT LIST").as_text().unwrap().contains(&last));
    wire
}

/// S104.
#[test]
fn requests_that_wait_behind_those_that_wait_behind_slow_ones_are_not_refused() {
    let mut cluster = Cluster::start(1, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    let script = format!("EVAL {ENDLESS}");
    let _slow = send(&gateway, &[&script[..]; 4]);
    let commands = ["MGET {a}slow {a}other", "GET {a}other", "FLUSHALL"];
    let replies = commands.map(|command| send(&gateway, &[command])).map(|mut wire| wire.receive().unwrap());
    assert_eq!(replies, [Value::Array(vec![Value::Null; 2]), Value::Null, ok()]);
}

/// S109.
#[test]
fn slow_requests_that_go_first_to_an_heir_hold_up_no_other_key() {
    let mut cluster = Cluster::start(2, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    cluster.await_plan();
    let owner = cluster.connect(0).named_for("{a}").unwrap();
    let (owner, script) = (cluster.node_at(owner), format!("EVAL_RO {ENDLESS}"));
    let mut slow = send(&gateway, &[&script[..]; 24]);
    cluster.fleet.kill(owner).unwrap();
    assert_eq!(error_code(&slow.receive().unwrap()), Some("ERR"));
    assert_eq!(Wire::connect(gateway.address()).call("SET {a}other 1"), ok());
    let mut replies = [0; 10_000];
    slow.stream.set_nonblocking(true).unwrap();
    let length = slow.stream.peek(&mut replies).unwrap_or(0);
    assert!(replies[..length].iter().filter(|&&byte| byte == b'\n').count() < 10);
}

/// S106.
#[test]
fn a_reply_that_many_clients_await_counts_once() {
    let mut cluster = Cluster::start(1, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    let mut subscribers = Vec::from_iter((0..100).map(|_| Wire::connect(gateway.address())));
    subscribers.iter_mut().for_each(|wire| drop(wire.call("SUBSCRIBE news")));
    let (mut publisher, message) = (Wire::connect(gateway.address()), "m".repeat(4_000_000));
    publisher.call(&format!("PUBLISH news {message}"));
    let message = bulk(message);
    for mut wire in subscribers {
        assert!(wire.receive().unwrap().as_array().unwrap()[2] == message);
    }
    eventually("nothing is charged", || publisher.counter("client_buffer_bytes") < 16 << 10);
}

/// S110.
#[test]
fn a_gateway_that_reads_slowly_holds_up_no_other_user_of_its_key() {
    const TAKEN: u8 = 66;
    const VALUE_BYTES: usize = 100_000;
    let cluster = Cluster::start(1, 1);
    let (mut client, mut channel, value) =
        (cluster.connect(0), cluster.connect(0).stream, "v".repeat(VALUE_BYTES));
    assert_eq!(client.call(&format!("SET key {value}")), ok());
    channel.write_all(&hello(client.pool_and_node(), "5")).unwrap();
    channel.read_exact(&mut [0; 5]).unwrap();
    let reads = read_order(0, key_slot(b"key"), &encode(&["GET key"])).repeat(1000);
    channel.write_all(&[message(OPENING, &[7; 32]), reads].concat()).unwrap();
    let (mut buffer, mut received) = (vec![0; VALUE_BYTES], 0);
    let mut count_replies = || {
        channel.write_all(&message(TAKEN, &[0; 16])).unwrap();
        let count = channel.read(&mut buffer).unwrap();
        assert_ne!(count, 0, "the channel has ended");
        received += count;
        received / VALUE_BYTES
    };
    while count_replies() < 10 {
        thread::sleep(Duration::from_millis(20));
    }
    let other = thread::spawn(move || client.pipeline(&["GET key", "APPEND key v"]).unwrap());
    while !other.is_finished() {
        assert!(count_replies() < 500, "the other client has waited for half of the gateway's replies");
        thread::sleep(Duration::from_millis(20));
    }
    assert!(other.join().unwrap() == [bulk(value), Value::Integer(VALUE_BYTES as i64 + 1)]);
    while count_replies() < 1000 {}
}
