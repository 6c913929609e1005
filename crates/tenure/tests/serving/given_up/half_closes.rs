//! A half-close stops only the writes whose keys someone else has written.

use std::io::Write;
use std::net::{Shutdown, SocketAddr};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use tenure_resp::Value;

use crate::gateway::start_gateway;
use crate::support::*;

fn send_and_half_close(address: SocketAddr, commands: &[impl AsRef<str>]) -> Wire {
    let mut wire = Wire::connect(address);
    socket2::SockRef::from(&wire.stream).set_tcp_cork(true).unwrap();
    wire.stream.write_all(&encode(commands)).unwrap();
    wire.stream.shutdown(Shutdown::Write).unwrap();
    wire
}

#[test]
fn a_pipeline_outlasts_a_stall_of_the_pool_unless_one_of_its_keys_is_written_meanwhile() {
    const WRITES: usize = 1500;
    let mut cluster = Cluster::start(1, 1);
    cluster.await_plan();
    let memory = Vec::from_iter(cluster.fleet.ids().filter(|node| !node.is_compute()));
    let (last, mut other) = (WRITES - 1, cluster.connect(0));
    let pipeline = encode(&Vec::from_iter((0..WRITES).map(|key| format!("SET {key} old"))));
    for (hang_up_ms, is_written) in [(0, true), (80, true), (250, true), (0, false), (250, false)] {
        // A node that finds that it was starved drops the requests of all who have hung up.
        eventually("it runs whole", || {
            memory.iter().for_each(|&node| cluster.fleet.freeze(node).unwrap());
            let mut wire = cluster.connect(0);
            wire.stream.write_all(&pipeline).unwrap();
            thread::sleep(Duration::from_millis(hang_up_ms));
            wire.stream.shutdown(Shutdown::Write).unwrap();
            let later = if is_written { format!("SET {last} new") } else { "SET another new".into() };
            other.stream.write_all(&encode(&[later])).unwrap();
            thread::sleep(Duration::from_millis(350 - hang_up_ms));
            memory.iter().for_each(|&node| cluster.fleet.thaw(node).unwrap());
            let applied =
                (0..WRITES).map_while(|_| wire.receive().ok()).filter(|reply| *reply == ok()).count();
            assert_eq!(other.receive().unwrap(), ok());
            assert!(!is_written || other.call(&format!("GET {last}")) == bulk("new"));
            is_written || applied == WRITES
        });
    }
}

#[test]
fn a_pipeline_runs_whole_while_others_write_and_list_other_keys() {
    let mut cluster = Cluster::start(1, 1);
    let (gateway, is_over) = (start_gateway(&mut cluster, &[]), AtomicBool::new(false));
    let (ports, is_over) = ([cluster.address(0), gateway.address()], &is_over);
    let pipeline = Vec::from_iter((0..3000).map(|key| format!("SET k{} v", key % 2000)));
    thread::scope(|scope| {
        let _end = SetOnDrop(is_over);
        for port in ports {
            scope.spawn(move || {
                let mut wire = Wire::connect(port);
                for round in (0..).take_while(|_| !is_over.load(SeqCst)) {
                    let writes = (0..200).map(|key| format!("DEL other:{round}:{key}"));
                    wire.pipeline(&Vec::from_iter(writes.chain(["SCAN 0".into()]))).unwrap();
                }
            });
        }
        for port in ports {
            eventually("it runs whole", || {
                let mut wire = send_and_half_close(port, &pipeline);
                pipeline.iter().map_while(|_| wire.receive().ok()).filter(|reply| *reply == ok()).count()
                    == pipeline.len()
            });
        }
    });
}

#[test]
fn a_flush_is_not_held_against_itself() {
    let mut cluster = Cluster::start(1, 1);
    let (gateway, mut other) = (start_gateway(&mut cluster, &[]), cluster.connect(0));
    for port in [cluster.address(0), gateway.address()] {
        eventually("it is flushed", || {
            assert_eq!(super::for_each_key(&mut Wire::connect(port), "SET k# v"), vec![ok(); 256]);
            thread::sleep(Duration::from_millis(100));
            let mut wire = send_and_half_close(port, &["FLUSHALL", "SET k v"]);
            (0..2).all(|_| wire.receive().is_ok_and(|reply| reply == ok()))
        });
        assert_eq!(other.call("DBSIZE"), Value::Integer(1));
    }
}

#[test]
fn an_idle_gateway_knows_that_a_write_came_before_the_connection() {
    let mut cluster = Cluster::start(1, 1);
    cluster.await_plan();
    // Each try has a gateway that has never forwarded anything.
    eventually("its first write runs", || {
        let gateway = start_gateway(&mut cluster, &[]);
        assert_eq!(Wire::connect(gateway.address()).call("PING"), status("PONG"));
        thread::sleep(Duration::from_millis(200));
        assert_eq!(cluster.connect(0).call("SET k earlier"), ok());
        thread::sleep(Duration::from_millis(1500));
        send_and_half_close(gateway.address(), &["SET k later"]).receive().unwrap() == ok()
    });
}
