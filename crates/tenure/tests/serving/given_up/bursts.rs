//! Neither a redirect nor a close falls within a pipeline, whose library would send its front again.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use tenure_fleet::NodeId;
use tenure_resp::Value;

use crate::support::*;

#[test]
fn a_join_redirects_all_of_a_pipeline_on_one_slot_or_none_of_it() {
    let mut cluster = Cluster::start(1, 1);
    let (is_over, has_moved) = (&AtomicBool::new(false), &AtomicBool::new(false));
    thread::scope(|scope| {
        let _end = SetOnDrop(is_over);
        for key in 0..16 {
            let mut wire = cluster.connect(0);
            scope.spawn(move || {
                let pipeline = encode(&vec![format!("INCR k{key}"); 2000]);
                while !is_over.load(Relaxed) {
                    wire.stream.write_all(&pipeline).unwrap();
                    let ran = (0..2000).filter(|_| wire.receive().unwrap().as_integer().is_some()).count();
                    if ran < 2000 {
                        has_moved.store(true, Relaxed);
                        return assert_eq!(ran, 0, "the front of a pipeline ran");
                    }
                }
            });
        }
        cluster.fleet.add_compute().unwrap();
        eventually("a pipeline is redirected", || has_moved.load(Relaxed));
        thread::sleep(Duration::from_secs(1));
    });
}

#[test]
fn a_leaver_waits_for_a_sender_that_stalls_within_a_long_pipeline() {
    leave_while_pipelines_come_in(2);
}

#[test]
fn a_leaver_waits_for_a_sender_that_stalls_twice() {
    leave_while_pipelines_come_in(3);
}

fn leave_while_pipelines_come_in(parts: usize) {
    let (mut cluster, leaver) = (Cluster::start(2, 1), NodeId::Compute(1));
    let wires = [(); 4].map(|()| cluster.connect(1));
    thread::scope(|scope| {
        for (client, mut wire) in wires.into_iter().enumerate() {
            assert_eq!(wire.call("CLIENT SETINFO LIB-NAME redis-py"), ok());
            scope.spawn(move || {
                let part = encode(&vec!["ECHO something"; 600 / parts]);
                loop {
                    for _ in 1..parts {
                        _ = wire.stream.write_all(&part);
                        thread::sleep(Duration::from_millis(300 + 100 * client as u64));
                    }
                    _ = wire.stream.write_all(&part);
                    let answered = (0..600).map_while(|_| wire.receive().ok()).count();
                    if answered < 600 {
                        return assert_eq!(answered, 0, "a pipeline was cut");
                    }
                }
            });
        }
        cluster.fleet.terminate(leaver).unwrap();
    });
    assert!(cluster.fleet.wait_for_exit(leaver).unwrap().success());
}

#[test]
fn a_leaver_waits_longer_for_the_end_of_a_pipeline_that_would_be_sent_again_whole() {
    let mut cluster = Cluster::start(2, 1);
    let [mut other, mut resender] = ["redis-rs", "redis-py"].map(|library| {
        let mut wire = cluster.connect(1);
        assert_eq!(wire.call(&format!("CLIENT SETINFO LIB-NAME {library}")), ok());
        wire.stream.write_all(b"PING\r\nPI").unwrap();
        assert_eq!(wire.receive().unwrap(), status("PONG"));
        wire
    });
    cluster.fleet.terminate(NodeId::Compute(1)).unwrap();
    assert!(other.is_closed());
    resender.stream.write_all(b"NG\r\n").unwrap();
    assert_eq!(resender.receive().unwrap(), status("PONG"));
}

/// go-redis sends a whole pipeline again if its first reply is `TRYAGAIN`.
#[test]
fn a_read_at_the_front_of_a_pipeline_waits_for_the_heir() {
    let mut cluster = Cluster::start(1, 1);
    let (survivor, port) = cluster.add_with_port("--any-key-listen");
    let (mut wire, mut map) = (Wire::connect(port), cluster.connect(1));
    let mut key_on = |node| {
        let owner = Some(cluster.fleet.address(node).unwrap());
        (0..).map(|key| format!("k{key}")).find(|key| map.named_for(key) == owner).unwrap()
    };
    let pipeline = [format!("GET {}", key_on(NodeId::Compute(0))), format!("INCR {}", key_on(survivor))];
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let (began, mut count) = (Instant::now(), 0);
    while began.elapsed() < Duration::from_millis(500) {
        count += 1;
        assert_eq!(wire.pipeline(&pipeline).unwrap(), [Value::Null, Value::Integer(count)]);
    }
}
