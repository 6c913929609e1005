//! Clients that ask for far more than a node may hold are made to wait, and are all served.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use tenure_fleet::NodeId;
use tenure_resp::Value;

use crate::support::*;

/// What the manifests leave beside the cache.
const MOST_MIB: u64 = 384;

type Clients<'a> = Vec<(Wire, &'a [u8])>;

fn start() -> Cluster {
    Cluster::start_with(|config| {
        (config.compute_nodes, config.cache_bytes) = (1, 16 << 20);
    })
}

fn assert_stayed_small(cluster: &mut Cluster) {
    for node in cluster.fleet.running().into_iter().filter(|node| node.is_compute()) {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.fleet.pid(node).unwrap()));
        let status = status.unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
        let peak_mib = peak.unwrap().trim().parse::<u64>().unwrap() >> 10;
        assert!(peak_mib < MOST_MIB, "{node} took {peak_mib} MiB");
        let mut wire = Wire::connect(cluster.fleet.address(node).unwrap());
        assert_eq!(wire.counter("evicted_clients"), 0);
        eventually("nothing is charged", || wire.counter("client_buffer_bytes") < 16 << 10);
    }
}

fn keys_of(cluster: &Cluster, node: usize, count: usize) -> Vec<String> {
    let mut wire = cluster.connect(node);
    let keys = (0..).map(|key: u32| key.to_string());
    keys.filter(|key| wire.named_for(key) == Some(cluster.address(node))).take(count).collect()
}

/// A pool that a flood keeps busy may refuse some.
fn is_served(reply: &Value, expected: &Value) -> bool {
    assert!(reply == expected || error_code(reply) == Some("TRYAGAIN"), "{:?}", error_code(reply));
    reply == expected
}

fn set(address: SocketAddr, key: &str, value: &str) {
    eventually("it is set", || is_served(&Wire::connect(address).call(&format!("SET {key} {value}")), &ok()));
}

/// Sends the requests at once. Returns how many were served, or an error if the connection ended with none refused.
fn exchange(mut wire: Wire, requests: &[u8], replies: usize, expected: &Value) -> io::Result<usize> {
    wire.stream.write_all(requests)?;
    let mut served = 0;
    for answered in 0..replies {
        match wire.receive() {
            Err(error) if served < answered && is_end(&error) => break,
            reply => served += usize::from(is_served(&reply?, expected)),
        }
    }
    Ok(served)
}

/// Only a client that has been refused may be closed.
fn flood(clients: Clients, replies: usize, expected: &Value, meanwhile: impl FnOnce()) {
    let outcomes = thread::scope(|scope| {
        let start = |(wire, requests)| scope.spawn(move || exchange(wire, requests, replies, expected));
        let threads = Vec::from_iter(clients.into_iter().map(start));
        meanwhile();
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    assert!(outcomes.iter().flatten().sum::<usize>() > 0, "none was served");
    let errors = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
    assert!(errors.is_empty(), "{errors:?}");
}

#[test]
fn forwarded_replies_wait_for_their_readers() {
    let mut cluster = start();
    let port = cluster.add_with_port("--any-key-listen").1;
    let (keys, value) = (keys_of(&cluster, 0, 5), "x".repeat(4_000_000));
    keys[..4].iter().for_each(|key| set(port, key, &value));
    let requests = Vec::from_iter(keys[..4].iter().map(|key| encode(&vec![format!("GET {key}"); 16])));
    let clients = (0..40).map(|client| (Wire::connect(port), &requests[client % 4][..])).collect();
    flood(clients, 16, &bulk(value), || set(port, &keys[4], "small"));
    assert_stayed_small(&mut cluster);
}

#[test]
fn replies_that_come_before_their_turn_close_no_client() {
    let mut cluster = start();
    let port = cluster.add_with_port("--any-key-listen").1;
    cluster.await_plan();
    let (keys, value) = ([0, 1].map(|node| keys_of(&cluster, node, 4)), "x".repeat(4_000_000));
    keys.iter().flatten().for_each(|key| set(port, key, &value));
    // The first four are forwarded, and the node has the others itself.
    let requests = encode(&Vec::from_iter(keys.iter().flatten().map(|key| format!("GET {key}"))));
    flood((0..40).map(|_| (Wire::connect(port), &requests[..])).collect(), 8, &bulk(value), || ());
    assert_stayed_small(&mut cluster);
}

#[test]
fn two_nodes_that_forward_large_writes_to_each_other_stop_reading_and_go_on() {
    let mut cluster = start();
    let ports = [(); 2].map(|()| cluster.add_with_port("--any-key-listen").1);
    cluster.await_plan();
    let value = "x".repeat(4_000_000);
    let requests = [2, 1].map(|owner| encode(&[format!("SET {} {value}", keys_of(&cluster, owner, 1)[0])]));
    for stalls in [true, false] {
        let clients = (0..300).map(|at| (Wire::connect(ports[at % 2]), &requests[at % 2][..])).collect();
        flood(clients, 1, &ok(), || {
            if stalls {
                stall(&mut cluster, || ());
            }
            ports.iter().for_each(|&port| set(port, "small", "small"));
        });
    }
    assert_stayed_small(&mut cluster);
}

#[test]
fn large_writes_stay_in_their_sockets_while_the_pool_takes_none() {
    let mut cluster = start();
    let (request, address) = (encode(&[format!("SET key {}", "x".repeat(4_000_000))]), cluster.address(0));
    let clients = (0..100).map(|_| (cluster.connect(0), &request[..])).collect();
    let mut observer = cluster.connect(0);
    flood(clients, 1, &ok(), || {
        stall(&mut cluster, || {
            for _ in 0..15 {
                thread::sleep(Duration::from_millis(50));
                assert!(observer.counter("client_buffer_bytes") < 160 << 20);
            }
        });
    });
    set(address, "key", &"y".repeat(4_000_000));
    assert_stayed_small(&mut cluster);
}

fn stall(cluster: &mut Cluster, meanwhile: impl FnOnce()) {
    let memory: Vec<NodeId> = cluster.fleet.ids().filter(|node| !node.is_compute()).collect();
    memory.iter().for_each(|&node| cluster.fleet.freeze(node).unwrap());
    meanwhile();
    thread::sleep(Duration::from_secs(1));
    memory.iter().for_each(|&node| cluster.fleet.thaw(node).unwrap());
}

#[test]
fn the_requests_of_closed_connections_stay_charged() {
    const BYTES: u64 = 1_000_000;
    let mut cluster = start();
    let (address, mut observer) = (cluster.address(0), cluster.connect(0));
    // The unread reply makes the close a reset.
    let requests = encode(&["PING".to_owned(), format!("SET key {}", "x".repeat(BYTES as usize))]);
    stall(&mut cluster, || {
        // A request is refused after 2 s, so one try may be too slow.
        eventually("a request is charged after its connection has gone", || {
            let mut wire = Wire::connect(address);
            wire.stream.write_all(&requests).unwrap();
            thread::sleep(Duration::from_millis(200));
            drop(wire);
            eventually("it has gone", || observer.counter("connected_clients") == 1);
            observer.counter("client_buffer_bytes") >= BYTES
        });
    });
    thread::scope(|scope| {
        stall(&mut cluster, || {
            for _ in 0..200 {
                scope.spawn(|| {
                    for _ in 0..4 {
                        let mut wire = Wire::connect(address);
                        wire.stream.write_all(&requests).unwrap();
                        thread::sleep(Duration::from_millis(150));
                    }
                });
            }
            assert_eq!(observer.call("PING"), status("PONG"));
        });
    });
    assert_stayed_small(&mut cluster);
}

#[test]
fn replies_of_every_size_wait_while_the_pool_confirms_none() {
    for (bytes, clients) in [(1_000_000, 30), (100_000, 300)] {
        let (mut cluster, value) = (start(), "x".repeat(bytes));
        set(cluster.address(0), "key", &value);
        let (value, requests) = (bulk(value), encode(&["GET key"; 32]));
        let mut wires = Vec::from_iter((0..clients).map(|_| cluster.connect(0)));
        wires.iter_mut().for_each(|wire| assert!(wire.call("GET key") == value));
        // Short replies widen a connection's window.
        wires.iter_mut().for_each(|wire| drop(wire.pipeline(&["EXISTS key"; 32]).unwrap()));
        stall(&mut cluster, || wires.iter_mut().for_each(|wire| wire.stream.write_all(&requests).unwrap()));
        flood(wires.into_iter().map(|wire| (wire, &[][..])).collect(), 32, &value, || ());
        eventually("it is read again", || is_served(&cluster.connect(0).call("GET key"), &value));
        assert_stayed_small(&mut cluster);
    }
}

#[test]
fn clients_that_stop_halfway_keep_no_large_request_waiting() {
    let mut cluster = start();
    let value = "x".repeat(4_000_000);
    set(cluster.address(0), "key", &value);
    let (write, reads) = (encode(&[format!("SET key {value}")]), encode(&["GET key"; 8]));
    let mut idlers = Vec::from_iter((0..44).map(|_| cluster.connect(0)));
    for (number, idler) in idlers.iter_mut().enumerate() {
        idler.stream.write_all(if number < 4 { &reads } else { &write[..100_000] }).unwrap();
    }
    let mut wire = cluster.connect(0);
    eventually("they hold more than is waited for", || wire.counter("client_buffer_bytes") > 100 << 20);
    set(cluster.address(0), "other", &value);
    assert!(wire.call("GET other") == bulk(value));
    // They were only slow.
    idlers[43].stream.write_all(&write[100_000..]).unwrap();
    assert_eq!(idlers[43].receive().unwrap(), ok());
    drop(idlers);
    assert_stayed_small(&mut cluster);
}

/// S161. All of these together are several times what a node may hold.
fn gather_at_once(clients: usize, fill: &[String], command: &str, is_whole: impl Fn(&Value) -> bool + Sync) {
    let mut cluster = start();
    let port = cluster.add_with_port("--any-key-listen").1;
    cluster.await_plan();
    for some in fill.chunks(100) {
        eventually("they are set", || {
            Wire::connect(port)
                .pipeline(some)
                .is_ok_and(|replies| replies.iter().all(|it| is_served(it, &ok())))
        });
    }
    let mut wires = Vec::from_iter((0..clients).map(|_| Wire::connect(port)));
    wires.iter_mut().for_each(|wire| wire.stream.write_all(&encode(&[command])).unwrap());
    let served = thread::scope(|scope| {
        let receive = |mut wire: Wire| {
            let is_whole = &is_whole;
            scope.spawn(move || {
                // An owner's pages wait for room too, and not for long.
                let reply = wire.receive().unwrap();
                assert!(
                    is_whole(&reply) || error_code(&reply) == Some("TRYAGAIN"),
                    "{:?}",
                    error_code(&reply)
                );
                is_whole(&reply)
            })
        };
        let threads = Vec::from_iter(wires.into_iter().map(receive));
        eventually("a small one is served", || {
            is_served(&Wire::connect(port).call("MGET a b"), &Value::Array(vec![Value::Null; 2]))
        });
        threads.into_iter().map(|thread| usize::from(thread.join().unwrap())).sum::<usize>()
    });
    assert!(served > 0, "none was served");
    assert_stayed_small(&mut cluster);
}

#[test]
fn reads_over_several_slots_wait_for_room_for_their_values() {
    for (clients, count, bytes) in [(60, 500, 30_000), (60, 8, 2_000_000)] {
        let values = Vec::from_iter((0..count).map(|key| format!("{key}{}", "x".repeat(bytes))));
        let fill = Vec::from_iter(values.iter().enumerate().map(|(key, value)| format!("SET {key} {value}")));
        let command = format!("MGET{}", String::from_iter((0..count).map(|key| format!(" {key}"))));
        let expected = Value::Array(values.into_iter().map(bulk).collect());
        gather_at_once(clients, &fill, &command, |reply| *reply == expected);
    }
}

#[test]
fn listings_wait_for_room_for_their_keys() {
    let fill = Vec::from_iter((0..1800).map(|key| format!("SET {key}{} x", "k".repeat(4000))));
    gather_at_once(120, &fill, "KEYS *", |reply| {
        reply.as_array().is_some_and(|keys| keys.len() == fill.len())
    });
}
