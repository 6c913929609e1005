mod bystanders;
mod flight;

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tenure_fleet::NodeId;

use crate::support::*;

const MIB: u64 = 1 << 20;

fn resident_bytes(cluster: &mut Cluster) -> u64 {
    cluster.fleet.usage(NodeId::Compute(0)).unwrap().resident_bytes
}

fn assert_serves(wire: &mut Wire) {
    assert_eq!(wire.pipeline(&["SET other v", "GET other"]).unwrap(), [ok(), bulk("v")]);
}

#[test]
fn clients_that_never_read_are_bounded_and_then_closed() {
    let mut cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    assert_eq!(wire.call(&format!("SET large {}", "x".repeat(MIB as usize))), ok());
    let (requests, stop) = (encode(&["GET large"; 4096]), AtomicBool::new(false));
    thread::scope(|scope| {
        let _stop = SetOnDrop(&stop);
        for _ in 0..32 {
            let mut stream = cluster.connect(0).stream;
            let (requests, stop) = (&requests, &stop);
            scope.spawn(move || {
                stream.set_write_timeout(Some(Duration::from_secs(5))).unwrap();
                while !stop.load(Relaxed) && stream.write_all(requests).is_ok() {}
            });
        }
        eventually("the worst are closed", || {
            assert_serves(&mut wire);
            assert!(resident_bytes(&mut cluster) < 1024 * MIB);
            wire.counter("evicted_clients") >= 16
        });
    });
    eventually("the buffers are freed", || wire.counter("client_buffer_bytes") < MIB);
    assert_eq!(wire.counter("takeovers"), 0);
}

#[test]
fn a_pipeline_sent_whole_before_any_reply_is_read_completes_in_little_memory() {
    let mut cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    for (bytes, count) in [(1000, 500_000), (MIB as usize, 1000)] {
        let value = "x".repeat(bytes);
        assert_eq!(wire.call(&format!("SET value {value}")), ok());
        wire.stream.write_all(&encode(&vec!["GET value"; count])).unwrap();
        assert!(resident_bytes(&mut cluster) < 256 * MIB);
        let value = bulk(value);
        (0..count).for_each(|_| assert!(wire.receive().unwrap() == value));
    }
}

#[test]
fn endless_pipelines_starve_nobody_and_cause_no_takeover() {
    let mut cluster = Cluster::start(1, 1);
    let port = cluster.add_with_port("--any-key-listen").1;
    let commands: Vec<String> =
        (0..2000).map(|key| format!("{} k{key}", ["INCR", "GET", "GET"][key % 3])).collect();
    let (requests, stop) = (encode(&commands), AtomicBool::new(false));
    let mut wire = Wire::connect(port);
    thread::scope(|scope| {
        let _stop = SetOnDrop(&stop);
        for _ in 0..8 {
            let mut stream = Wire::connect(port).stream;
            let mut replies = stream.try_clone().unwrap();
            let (requests, stop) = (&requests, &stop);
            scope.spawn(move || std::io::copy(&mut replies, &mut std::io::sink()));
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    stream.write_all(requests).unwrap();
                }
                stream.shutdown(std::net::Shutdown::Both).unwrap();
            });
        }
        eventually("a million requests have been served", || {
            assert_serves(&mut wire);
            wire.counter("total_commands_processed") > 1_000_000
        });
    });
    assert_eq!(wire.counter("takeovers") + cluster.connect(0).counter("takeovers"), 0);
}

/// Neither kind of input is long or counts as many requests, but both take long to get through.
#[test]
fn costly_input_causes_no_takeover() {
    let mut cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    assert_eq!(wire.call(&format!("SET large {}", "x".repeat(4_000_000))), ok());
    cluster.fleet.add_compute().unwrap();
    cluster.wait_until_all_have_slots();
    let port = cluster.add_with_port("--any-key-listen").1;
    let (mut wire, blank_lines) = (Wire::connect(port), vec![b'\n'; 16 << 20]);
    thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                let mut wire = Wire::connect(port);
                wire.stream.write_all(&blank_lines).unwrap();
                assert_serves(&mut wire);
            });
        }
    });
    let replies = wire.pipeline(&["APPEND large x"; 1000]).unwrap();
    assert_eq!(replies.last(), Some(&tenure_resp::Value::Integer(4_001_000)));
    assert_eq!((0..3).map(|node| cluster.connect(node).counter("takeovers")).sum::<u64>(), 0);
}

#[test]
fn a_flood_of_uncached_reads_at_a_slow_memory_node_stops_no_join_and_causes_no_takeover() {
    const CONNECTIONS: usize = 16;
    const KEYS_EACH: usize = 160;
    let mut cluster = Cluster::start_with(|config| {
        (config.memory_nodes, config.compute_nodes, config.cache_bytes) = (1, 1, 256 << 10);
        // Reading every key takes four seconds.
        config.memory_flags = ["--bandwidth", "40Mbit", "--delay", "2ms"].map(String::from).into();
    });
    let port = cluster.add_with_port("--any-key-listen").1;
    let keys = |connection| (0..KEYS_EACH).map(move |key| format!("{connection}:{key}"));
    let value = "x".repeat(8000);
    for connection in 0..CONNECTIONS {
        let writes = Vec::from_iter(keys(connection).map(|key| format!("SET {key} {value}")));
        assert!(Wire::connect(port).pipeline(&writes).unwrap().iter().all(|reply| *reply == ok()));
    }
    let (value, stop) = (bulk(value), AtomicBool::new(false));
    thread::scope(|scope| {
        let _stop = SetOnDrop(&stop);
        for connection in 0..CONNECTIONS {
            let reads = Vec::from_iter(keys(connection).map(|key| format!("GET {key}")));
            let (mut wire, value, stop) = (Wire::connect(port), &value, &stop);
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    let replies = wire.pipeline(&reads).unwrap();
                    assert!(
                        replies.iter().all(|reply| reply == value || error_code(reply) == Some("TRYAGAIN"))
                    );
                    if replies.iter().any(|reply| reply != value) {
                        wire.connect_anew();
                    }
                }
            });
        }
        let mut wire = cluster.connect(0);
        eventually("the flood has begun", || wire.counter("pool_read_verbs") > 300);
        for _ in 0..3 {
            cluster.fleet.add_compute().unwrap();
        }
        cluster.wait_until_all_have_slots();
    });
    assert_eq!((0..5).map(|node| cluster.connect(node).counter("takeovers")).sum::<u64>(), 0);
}

#[test]
fn oversized_requests_cost_no_memory_and_change_nothing() {
    let mut cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    let _declared: Vec<Wire> = (0..200)
        .map(|index| {
            let mut wire = cluster.connect(0);
            let length = [500 * MIB, 15 * MIB][index % 2];
            write!(wire.stream, "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${length}\r\nabc").unwrap();
            wire
        })
        .collect();
    assert_serves(&mut wire);
    assert!(wire.counter("client_buffer_bytes") < MIB && resident_bytes(&mut cluster) < 256 * MIB);
    let large = |bytes: u64| "x".repeat(bytes as usize);
    for command in [
        format!("SET k {}", large(20 * MIB)),
        format!("SET k {}", large(5 * MIB)),
        format!("SET {} v", large(5000)),
    ] {
        assert_eq!(error_code(&wire.call(&command)), Some("ERR"));
    }
    assert_eq!(wire.call("DBSIZE"), tenure_resp::Value::Integer(1));
}

#[test]
fn ten_thousand_idle_connections_are_cheap() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut cluster = Cluster::start(1, 1);
    assert_serves(&mut cluster.connect(0));
    let before = resident_bytes(&mut cluster);
    let mut wires: Vec<Wire> = (0..10_000_u32)
        .map(|index| Wire::connect_from([127, 0, 1, index as u8 | 1].into(), cluster.address(0)).unwrap())
        .collect();
    wires.iter_mut().for_each(|wire| assert_eq!(wire.call("GET other"), bulk("v")));
    assert_eq!(wires[0].counter("connected_clients"), 10_000);
    assert!(resident_bytes(&mut cluster).saturating_sub(before) < 10_000 * 8192);
    assert_eq!(wires[0].call("CLIENT KILL TYPE normal"), tenure_resp::Value::Integer(9999));
    assert!(wires[1..].iter_mut().all(Wire::is_closed));
}
