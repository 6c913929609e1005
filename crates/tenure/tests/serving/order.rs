//! One connection's commands keep their order through refusals, and no pipeline waits for ever.

use std::io::Write;
use std::iter::repeat;
use std::net::{Shutdown, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tenure_fleet::NodeId;
use tenure_resp::{SLOT_COUNT, Value, key_slot};

use crate::support::*;

/// Two nodes of one partition each, of which the first is killed while its partition's memory node is frozen.
pub struct Takeover {
    pub cluster: Cluster,
    /// The survivor's cluster port and any-key port.
    pub ports: [SocketAddr; 2],
    /// A hash tag of the survivor's, and one of the other's.
    pub kept: String,
    pub orphan: String,
    length: Duration,
}

impl Takeover {
    pub fn prepare(length: Duration) -> Takeover {
        let mut cluster = Cluster::start_with(|config| {
            (config.compute_nodes, config.threads, config.memory_nodes) = (1, 1, 2);
            config.init_flags = ["--partitions", "2"].map(String::from).to_vec();
        });
        let any_key = cluster.add_with_port("--any-key-listen").1;
        let mut tags = (0..).map(|tag| format!("{{{tag}}}"));
        let [orphan, kept] = [0, 1].map(|node| {
            let mut wire = cluster.connect(node);
            eventually("the node has slots", || {
                (0..64).any(|key| wire.named_for(&key.to_string()) == Some(cluster.address(node)))
            });
            let tag = tags.find(|tag| wire.named_for(tag) == Some(cluster.address(node))).unwrap();
            eventually("the key is written", || wire.call(&format!("SET {tag} 0")) == ok());
            tag
        });
        Takeover { ports: [cluster.address(1), any_key], cluster, kept, orphan, length }
    }

    pub fn begin(&mut self) {
        let (fleet, length) = (&mut self.cluster.fleet, self.length);
        let seat = NodeId::Memory(usize::from(key_slot(self.orphan.as_bytes()) / (SLOT_COUNT / 2)));
        let pid = Pid::from_raw(fleet.pid(seat).unwrap().cast_signed()).unwrap();
        fleet.freeze(seat).unwrap();
        fleet.kill(NodeId::Compute(0)).unwrap();
        let began = Instant::now();
        let reads = [&self.orphan; 2].map(|key| format!("GET {key}"));
        eventually("the orphan has been waited for in vain", || {
            error_code(&Wire::connect(self.ports[1]).pipeline(&reads).unwrap()[0]) == Some("TRYAGAIN")
        });
        // However long that took, the test gets to see the takeover.
        thread::spawn(move || {
            thread::sleep(length.saturating_sub(began.elapsed()).max(length / 2));
            kill_process(pid, Signal::CONT)
        });
    }
}

#[test]
fn nothing_overtakes_a_refused_write_however_long_the_pipeline() {
    let mut takeover = Takeover::prepare(Duration::from_secs(2));
    takeover.begin();
    let Takeover { ports, kept, orphan, .. } = &takeover;
    let (first, filler) = (format!("SET {orphan} 1"), format!("GET {kept}"));
    let endings = [
        vec![format!("SET {orphan} 2")],
        vec![first.clone()],
        vec!["MULTI".into(), format!("SET {orphan} 2"), "EXEC".into()],
        vec![format!("WATCH {orphan}")],
        vec!["FLUSHALL".into()],
    ];
    thread::scope(|scope| {
        for (port, length) in ports.iter().flat_map(|&port| [(port, 2), (port, 2000), (port, 50_000)]) {
            for ending in &endings {
                let commands: Vec<_> =
                    [&first].into_iter().chain(vec![&filler; length]).chain(ending).collect();
                scope.spawn(move || {
                    let replies = Wire::connect(port).pipeline(&commands).unwrap();
                    let refused =
                        [&replies[0], replies.last().unwrap()].map(|reply| error_code(reply).is_some());
                    assert_ne!(refused, [true, false], "{ending:?} overtook, {length} requests later");
                });
            }
        }
    });
}

/// Writes 64 keys with no pause until the node closes the connection, which must have refused them all.
fn be_refused_until_closed(port: SocketAddr, prefix: &str) {
    let (mut wire, value) = (Wire::connect(port), "x".repeat(1000));
    let mut writes = (0..).map(|key| format!("SET {prefix}{} {value}{key}", key % 64));
    let mut send = |wire: &mut Wire, count| {
        wire.stream.write_all(&encode(&writes.by_ref().take(count).collect::<Vec<_>>()))
    };
    let is_refusal = |reply: &Value| matches!(error_code(reply), Some("TRYAGAIN" | "MOVED"));
    send(&mut wire, 8000).unwrap();
    assert!(is_refusal(&wire.receive().unwrap()));
    let began = Instant::now();
    loop {
        assert!(began.elapsed() < PATIENCE, "the connection is still refused");
        // Once this fails, the replies end too.
        _ = send(&mut wire, 100);
        for _ in 0..100 {
            match wire.receive() {
                Err(error) if is_end(&error) => return,
                reply => assert!(reply.as_ref().is_ok_and(is_refusal), "{reply:?}"),
            }
        }
    }
}

#[test]
fn a_client_that_never_pauses_and_never_resends_is_not_refused_for_good() {
    let mut takeover = Takeover::prepare(Duration::from_secs(4));
    takeover.begin();
    thread::scope(|scope| {
        for port in takeover.ports {
            let prefix = format!("{}{port}:", takeover.orphan);
            scope.spawn(move || {
                be_refused_until_closed(port, &prefix);
                let keys = String::from_iter((0..64).map(|key| format!(" {prefix}{key}")));
                let replies =
                    Wire::connect(port).pipeline(&[format!("EXISTS{keys}"), format!("SET {prefix}0 1")]);
                assert_eq!(replies.unwrap(), [Value::Integer(0), ok()], "nothing unanswered may have run");
            });
        }
    });
}

/// Sends `SET`s and `GET`s of 1 KiB, and reads nothing until all are sent.
fn send_blindly(wire: &mut Wire, mebibytes: usize) -> usize {
    let value = "x".repeat(1024);
    let requests = encode(&[&format!("SET key {value}"), "GET key", "INCR sent"]).repeat(1000);
    (0..mebibytes).for_each(|_| wire.stream.write_all(&requests).unwrap());
    mebibytes * 3000
}

#[test]
fn a_pipeline_sent_before_reading_is_answered_up_to_its_limit_and_then_ends_in_an_error() {
    let cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    for _ in 0..send_blindly(&mut wire, 60) {
        assert_eq!(error_code(&wire.receive().unwrap()), None);
    }
    assert_eq!(wire.call("GETDEL sent"), bulk("60000"));

    let (count, mut increments) = (send_blindly(&mut wire, 200), 0);
    let error = (0..count).find_map(|_| match wire.receive().unwrap() {
        Value::Integer(count) => {
            increments = count;
            None
        }
        Value::Error(error) => Some(error),
        _ => None,
    });
    assert!(error.unwrap().starts_with(b"ERR a pipeline is limited to 128 MiB"));
    assert!(wire.is_closed());
    assert_eq!(cluster.connect(0).call("GET sent"), bulk(increments.to_string()));
}

#[test]
fn a_client_that_reads_slowly_is_only_made_to_wait() {
    let cluster = Cluster::start(1, 1);
    let (mut wire, stop) = (cluster.connect(0), AtomicBool::new(false));
    let (mut sender, mut observer) = (wire.stream.try_clone().unwrap(), cluster.connect(0));
    let requests = encode(&[format!("ECHO {}", "x".repeat(60_000))]);
    thread::scope(|scope| {
        let _stop = SetOnDrop(&stop);
        scope.spawn(|| {
            repeat(&requests)
                .take_while(|_| !stop.load(Relaxed))
                .try_for_each(|bytes| sender.write_all(bytes))
        });
        eventually("the node has stopped reading", || observer.counter("client_buffer_bytes") >= 32 << 20);
        // For longer than a client that reads nothing is given.
        for _ in 0..2000 {
            assert_eq!(error_code(&wire.receive().unwrap()), None);
            thread::sleep(Duration::from_millis(2));
        }
        assert_eq!(observer.counter("evicted_clients"), 0);
        wire.stream.shutdown(Shutdown::Both).unwrap();
    });
}
