//! Long replies on their way to another node keep nobody else waiting.

use std::io::{Read, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::key_slot;

use crate::support::*;

const VALUE_BYTES: usize = 4_000_000;

/// Node 0 has eight large values, which are read through another node, at `port`.
struct Scene {
    cluster: Cluster,
    port: SocketAddr,
    large_keys: Vec<String>,
    /// In another partition of that node.
    other_key: String,
}

fn one_node() -> Cluster {
    Cluster::start_with(|config| {
        (config.compute_nodes, config.threads, config.cache_bytes) = (1, 1, 64 << 20)
    })
}

impl Scene {
    fn through_an_any_key_port() -> (Scene, NodeId) {
        let mut cluster = one_node();
        let (front, port) = cluster.add_with_port("--any-key-listen");
        cluster.await_plan();
        (Scene::new(cluster, port), front)
    }

    fn new(cluster: Cluster, port: SocketAddr) -> Scene {
        let mut wire = cluster.connect(0);
        let mut keys = (0..).map(|key: u32| key.to_string());
        let mut is_owned = |key: &String| wire.named_for(key) == Some(cluster.address(0));
        let tag = keys.find(&mut is_owned).unwrap();
        let is_far = |key: &String| key_slot(key.as_bytes()).abs_diff(key_slot(tag.as_bytes())) > 2048;
        let other_key = keys.filter(is_far).find(is_owned).unwrap();
        let large_keys = Vec::from_iter((0..8).map(|number| format!("{{{tag}}}{number}")));
        for key in &large_keys {
            let set = format!("SET {key} {}", "x".repeat(VALUE_BYTES));
            eventually("it is set", || Wire::connect(port).call(&set) == ok());
        }
        Scene { cluster, port, large_keys, other_key }
    }

    /// Each reader takes 4.5 MB a second at most, which is fast enough to be waited for.
    fn with_readers(&self, readers: usize, meanwhile: impl FnOnce()) {
        let stop = &AtomicBool::new(false);
        thread::scope(|scope| {
            let _stop = SetOnDrop(stop);
            for key in self.large_keys.iter().cycle().take(readers) {
                let mut stream = Wire::connect(self.port).stream;
                stream.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
                stream.write_all(&encode(&vec![format!("GET {key}"); 16])).unwrap();
                scope.spawn(move || {
                    while !stop.load(Relaxed) {
                        drop(std::io::copy(&mut (&stream).take(225_000), &mut std::io::sink()));
                        thread::sleep(Duration::from_millis(50));
                    }
                });
            }
            meanwhile();
        });
    }
}

#[test]
fn small_writes_pass_the_long_replies_of_their_channel() {
    let (scene, _) = Scene::through_an_any_key_port();
    let (mut wire, set) = (Wire::connect(scene.port), format!("SET {} 1", scene.other_key));
    scene.with_readers(250, || {
        let mut waits = [(); 21].map(|()| {
            thread::sleep(Duration::from_millis(200));
            let began = Instant::now();
            assert_eq!(wire.call(&set), ok());
            began.elapsed()
        });
        waits.sort();
        assert!(waits[15] < Duration::from_millis(150) && waits[20] < Duration::from_secs(2), "{waits:?}");
    });
}

#[test]
fn after_a_pause_a_small_write_does_not_wait_for_the_long_reads_of_its_partition() {
    let (scene, front) = Scene::through_an_any_key_port();
    let (mut wire, set) = (Wire::connect(scene.port), format!("SET {}small 1", scene.large_keys[0]));
    let pids = [NodeId::Compute(0), front].map(|node| scene.cluster.fleet.pid(node).unwrap());
    let tell = |signal| pids.map(|pid| kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap());
    scene.with_readers(250, || {
        thread::sleep(Duration::from_millis(500));
        tell(Signal::STOP);
        thread::sleep(Duration::from_millis(200));
        wire.stream.write_all(&encode(&[&set])).unwrap();
        tell(Signal::CONT);
        assert_eq!(wire.receive().unwrap(), ok());
        (0..5).for_each(|_| assert_eq!(wire.call(&set), ok()));
    });
}

/// The frozen node is a gateway, so that the owner has no heir, and keeps its keys however short of CPU it is.
#[test]
fn replies_for_a_frozen_node_do_not_hold_up_the_owners_clients() {
    let (mut cluster, port) = (one_node(), Port::reserve(0).unwrap());
    let mut gateway = Gateway::start(&mut cluster.fleet, port, &[], &Default::default()).unwrap();
    let scene = Scene::new(cluster, gateway.address());
    let (mut wire, value) = (scene.cluster.connect(0), "x".repeat(300_000));
    assert_eq!(wire.call(&format!("SET {} {value}", scene.other_key)), ok());
    scene.with_readers(100, || {
        eventually("replies pile up", || wire.counter("client_buffer_bytes") > 24 << 20);
    });
    gateway.freeze().unwrap();
    let (frozen_at, value) = (Instant::now(), bulk(value));
    while frozen_at.elapsed() < Duration::from_secs(1) {
        let began = Instant::now();
        let replies = [&scene.other_key, &scene.large_keys[0]].map(|key| wire.call(&format!("GET {key}")));
        assert!(began.elapsed() < Duration::from_secs(2), "it took {:?}", began.elapsed());
        assert!(replies[0] == value, "{:.200}", format!("{:?}", replies[0]));
        assert!(
            replies[1].as_text().map(str::len) == Some(VALUE_BYTES),
            "{:.200}",
            format!("{:?}", replies[1])
        );
    }
}
