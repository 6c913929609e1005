//! A request that somebody gave up on never runs late, and no node makes a client send again what has run.

mod bursts;
mod half_closes;
mod late;
mod repeats;
mod seen_hang_ups;
mod unnamed_keys;

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use tenure_fleet::{NodeId, Port};
use tenure_resp::Value;

use crate::support::*;

/// A link to a node that stalls each connection on which a certain word is sent, and delivers it all later.
#[derive(Default)]
struct Link {
    target: OnceLock<SocketAddr>,
    stalls_at: Mutex<Option<&'static [u8]>>,
    /// Of everything that comes back.
    delay: Mutex<Duration>,
    /// Of everything on the way there, which goes on flowing.
    lag: Mutex<Duration>,
    /// After each 64 KiB on the way there.
    pace: Mutex<Duration>,
    /// Connections that have stalled, and that the node has not yet read to their ends.
    stalled: AtomicUsize,
    deliveries: AtomicUsize,
    callers: Mutex<Vec<TcpStream>>,
}

impl Link {
    fn open() -> (Arc<Link>, SocketAddr) {
        let (link, listener) = (Arc::<Link>::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let opened = (link.clone(), listener.local_addr().unwrap());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let link = link.clone();
                thread::spawn(move || link.carry(&near));
            }
        });
        opened
    }

    fn carry(&self, mut near: &TcpStream) -> io::Result<()> {
        let far = &TcpStream::connect(self.target.wait())?;
        [near, far].into_iter().try_for_each(|stream| stream.set_nodelay(true))?;
        self.callers.lock().unwrap().push(near.try_clone()?);
        let (mut buffer, mut has_stalled) = (vec![0; 1 << 16], false);
        thread::scope(|scope| {
            scope.spawn(move || {
                let mut buffer = vec![0; 1 << 16];
                while let Ok(length @ 1..) = { far }.read(&mut buffer) {
                    let delay = *self.delay.lock().unwrap();
                    thread::sleep(delay);
                    _ = { near }.write_all(&buffer[..length]);
                }
            });
            let (lagging, pieces) = mpsc::channel::<(Instant, Vec<u8>)>();
            let carrier = scope.spawn(move || {
                for (due, piece) in pieces {
                    thread::sleep(due.saturating_duration_since(Instant::now()));
                    _ = { far }.write_all(&piece);
                }
            });
            while let Ok(length @ 1..) = near.read(&mut buffer) {
                let word = *self.stalls_at.lock().unwrap();
                if word.is_some_and(|word| buffer[..length].windows(word.len()).any(|it| it == word)) {
                    let before = self.deliveries.load(SeqCst);
                    self.stalled.fetch_add(1, SeqCst);
                    eventually("it is delivered", || self.deliveries.load(SeqCst) != before);
                    has_stalled = true;
                }
                _ = lagging.send((Instant::now() + *self.lag.lock().unwrap(), buffer[..length].to_vec()));
                let pace = *self.pace.lock().unwrap();
                thread::sleep(pace.mul_f64(length as f64 / buffer.len() as f64));
            }
            drop(lagging);
            carrier.join().unwrap();
            _ = far.shutdown(Shutdown::Write);
        });
        self.stalled.fetch_sub(has_stalled.into(), SeqCst);
        Ok(())
    }

    /// Calls `command` until its word has stalled a connection. The key may be elsewhere for a moment.
    fn stall(&self, word: &'static [u8], mut command: impl FnMut() -> Value) -> Value {
        let mut reply = Value::Null;
        *self.stalls_at.lock().unwrap() = Some(word);
        eventually("a connection stalls", || {
            reply = command();
            self.stalled.load(SeqCst) > 0
        });
        *self.stalls_at.lock().unwrap() = None;
        reply
    }

    fn sever(&self) {
        self.callers.lock().unwrap().drain(..).for_each(|near| _ = near.shutdown(Shutdown::Both));
    }

    fn deliver_and_go_on(&self) {
        self.deliveries.fetch_add(1, SeqCst);
    }

    fn deliver(&self) {
        self.deliver_and_go_on();
        eventually("the node has read it all", || self.stalled.load(SeqCst) == 0);
    }
}

fn for_each_key(wire: &mut Wire, command: &str) -> Vec<Value> {
    wire.pipeline(&Vec::from_iter((0..256).map(|key| command.replace('#', &key.to_string())))).unwrap()
}

/// An any-key port, and a link from there to a node that has some of the keys of [`for_each_key`].
fn gateway() -> (Cluster, SocketAddr, Arc<Link>) {
    gateway_beside(Cluster::start(1, 1))
}

fn gateway_beside(mut cluster: Cluster) -> (Cluster, SocketAddr, Arc<Link>) {
    let (port, (link, address)) = (cluster.add_with_port("--any-key-listen").1, Link::open());
    let node = cluster.fleet.add_compute_with(&["--advertise", &address.to_string()]).unwrap();
    link.target.set(cluster.fleet.address(node).unwrap()).unwrap();
    let mut wire = cluster.connect(1);
    eventually("it has a good share of the keys", || {
        (0..256).filter(|key| wire.named_for(&format!("k{key}")) == Some(address)).count() > 32
    });
    (cluster, port, link)
}

#[test]
fn a_forwarded_write_of_unknown_outcome_does_not_land_after_a_later_one() {
    let (_cluster, port, link) = gateway();
    let mut wire = Wire::connect(port);
    assert_eq!(for_each_key(&mut wire, "SET k# first"), vec![ok(); 256]);
    let reply = link.stall(b"delayed", || {
        for_each_key(&mut wire, "SET k# delayed").into_iter().find(|reply| *reply != ok()).unwrap_or(ok())
    });
    assert_eq!(error_code(&reply), Some("UNKNOWN"));
    assert_eq!(for_each_key(&mut wire, "SET k# new"), vec![ok(); 256]);
    link.deliver();
    assert_eq!(for_each_key(&mut wire, "GET k#"), vec![bulk("new"); 256]);
}

#[test]
fn a_write_that_is_said_to_have_ended_is_not_still_being_saved() {
    const KEYS: usize = 256;
    // This pool has too few segments for side logs, so a frozen member holds a write until the log is cut.
    let (mut cluster, port, link) = gateway_beside(Cluster::start_with(|config| {
        (config.compute_nodes, config.threads) = (1, 1);
        config.init_flags = ["--partitions", "64", "--segment-size", "128KiB"].map(String::from).into();
    }));
    let (mut ended, mut turns) = (0, (0..3).cycle().map(NodeId::Memory));
    eventually("enough writes have ended unknown", || {
        let slow = turns.next().unwrap();
        assert_eq!(for_each_key(&mut Wire::connect(port), "SET k# old"), vec![ok(); KEYS]);
        // Each has a connection to itself, so that no reply waits for another.
        let mut wires = Vec::from_iter((0..KEYS).map(|_| Wire::connect(port)));
        // A new channel cannot vouch for a client that has hung up, so no write is sent again.
        thread::sleep(Duration::from_millis(200));
        cluster.fleet.freeze(slow).unwrap();
        for (key, wire) in wires.iter_mut().enumerate() {
            wire.stream.write_all(&encode(&[format!("SET k{key} new")])).unwrap();
        }
        thread::sleep(Duration::from_millis(5));
        wires.iter().for_each(|wire| wire.stream.shutdown(Shutdown::Write).unwrap());
        link.sever();
        let seen = thread::scope(|scope| {
            let read_if_ended = |(key, mut wire): (usize, Wire)| {
                scope.spawn(move || {
                    matches!(wire.receive().unwrap(), Value::Error(text) if text.ends_with(b"will not be later"))
                        .then(|| (key, Wire::connect(port).call(&format!("GET k{key}"))))
                })
            };
            let clients = Vec::from_iter(wires.into_iter().enumerate().map(read_if_ended));
            Vec::from_iter(clients.into_iter().filter_map(|client| client.join().unwrap()))
        });
        cluster.fleet.thaw(slow).unwrap();
        thread::sleep(Duration::from_millis(700));
        let values = for_each_key(&mut Wire::connect(port), "GET k#");
        seen.iter().for_each(|(key, value)| assert_eq!(*value, values[*key], "k{key} changed afterwards"));
        ended += seen.len();
        ended >= 64
    });
    assert_eq!(cluster.connect(2).counter("bridged_batches"), 0);
}

#[test]
fn a_flush_that_has_failed_deletes_nothing_that_is_written_afterwards() {
    let (_cluster, port, link) = gateway();
    let mut wire = Wire::connect(port);
    let reply = link.stall(b"\r\nDEL\r\n", || {
        for_each_key(&mut wire, "SET k# old");
        wire.call("FLUSHALL")
    });
    assert!(matches!(error_code(&reply), Some("UNKNOWN" | "ERR")), "{reply:?}");
    eventually("every key is written", || {
        for_each_key(&mut Wire::connect(port), "SET k# new") == vec![ok(); 256]
    });
    link.deliver();
    assert_eq!(for_each_key(&mut Wire::connect(port), "GET k#"), vec![bulk("new"); 256]);
}

#[test]
fn a_flush_whose_delete_may_yet_land_bars_its_connections_listings() {
    let (cluster, port, link) = gateway();
    cluster.await_plan();
    let mut wire = Wire::connect(port);
    assert_eq!(for_each_key(&mut wire, "SET key# old"), vec![ok(); 256]);
    // The deletes name keys, and so do the reads that would show them to have ended. Listings do not.
    *link.stalls_at.lock().unwrap() = Some(b"\r\nkey");
    let [flush, scan] = ["FLUSHALL", "SCAN 0"].map(|command| format!("{:?}", wire.call(command)));
    assert!(flush.contains("may yet be"), "{flush}");
    assert!(scan.contains("TRYAGAIN an earlier request"), "{scan}");
}

#[test]
fn a_flush_whose_client_has_hung_up_does_not_send_its_deletes_again() {
    let (cluster, port, link) = gateway();
    let (mut first, mut other) = (Wire::connect(port), Wire::connect(cluster.address(2)));
    assert_eq!(for_each_key(&mut first, "SET k# old"), vec![ok(); 256]);
    *link.stalls_at.lock().unwrap() = Some(b"\r\nDEL\r\n");
    first.stream.write_all(&encode(&["FLUSHALL"])).unwrap();
    eventually("its deletes stall", || link.stalled.load(SeqCst) > 0);
    *link.stalls_at.lock().unwrap() = None;
    thread::sleep(Duration::from_millis(200));
    drop(first);
    let written = for_each_key(&mut other, "SET k# new");
    assert!(written.contains(&ok()));
    link.deliver_and_go_on();
    thread::sleep(Duration::from_millis(300));
    let values = for_each_key(&mut Wire::connect(port), "GET k#");
    assert!(written.iter().zip(values).all(|(reply, value)| *reply != ok() || value == bulk("new")));
}

#[test]
fn a_client_that_closes_its_half_at_once_has_its_write_forwarded_on_a_quiet_channel() {
    let (cluster, port, _link) = gateway();
    // The port must have heard of each partition's arrival, which counts as a write.
    cluster.await_plan();
    assert_eq!(for_each_key(&mut Wire::connect(port), "SET k# first"), vec![ok(); 256]);
    for round in 0..4 {
        thread::sleep(Duration::from_millis(300));
        let mut wire = Wire::connect(port);
        wire.stream
            .write_all(&encode(&Vec::from_iter((0..32).map(|key| format!("SET k{key} {round}")))))
            .unwrap();
        wire.stream.shutdown(Shutdown::Write).unwrap();
        (0..32).for_each(|_| assert_eq!(wire.receive().unwrap(), ok()));
    }
}

#[test]
fn a_node_that_wakes_replaced_runs_no_waiting_write_though_it_sees_no_hang_up() {
    let mut cluster = Cluster::start(1, 1);
    let (frozen, any_key) = cluster.add_with_port("--any-key-listen");
    let ports = [any_key, cluster.fleet.address(frozen).unwrap()];
    let mut wires = Vec::from(ports.map(Wire::connect));
    wires.iter_mut().for_each(|wire| assert_eq!(wire.call("PING"), status("PONG")));
    cluster.fleet.freeze(frozen).unwrap();
    wires.extend([any_key, any_key, ports[1]].map(Wire::connect));
    let writes = Vec::from_iter((0..256).map(|key| format!("SET k{key} old")));
    for (number, wire) in wires.iter_mut().enumerate() {
        let flush = if number == 2 { &encode(&["FLUSHALL"])[..] } else { &[] };
        wire.stream.write_all(&[flush, &encode(&writes)].concat()).unwrap();
    }
    eventually("the other node has taken every key", || {
        (0..256)
            .all(|key| cluster.connect(0).pipeline(&[format!("SET k{key} new")]).is_ok_and(|it| it == [ok()]))
    });

    cluster.fleet.thaw(frozen).unwrap();
    for wire in &mut wires {
        for reply in writes.iter().map_while(|_| wire.receive().ok()) {
            assert!(matches!(error_code(&reply), Some("TRYAGAIN" | "MOVED" | "ERR")), "{reply:?}");
        }
    }
    cluster.wait_until_all_have_slots();
    assert_eq!(for_each_key(&mut Wire::connect(any_key), "GET k#"), vec![bulk("new"); 256]);
}

/// Several libraries send a transaction again after `MOVED`, and not after `TRYAGAIN`.
#[test]
fn a_node_that_wakes_replaced_redirects_the_transaction_that_waited() {
    let mut cluster = Cluster::start(2, 1);
    // A node that has yet to read who replaced it can only refuse.
    let is_redirected = (0..4).any(|_| {
        cluster.wait_until_all_have_slots();
        cluster.await_plan();
        let (mut wire, mut keys) = (cluster.connect(1), (0..).map(|key: u32| key.to_string()));
        // Just after a move it also takes a write for a key of the other's, whose owner no freeze would replace.
        let mut other = cluster.connect(0);
        let mut is_its = |key: &str| other.named_for(key) == Some(cluster.address(1));
        let is_written = |key: &str| cluster.connect(1).call(&format!("SET {key} 0")) == ok();
        let key = keys.find(|key| is_its(key) && is_written(key)).unwrap();
        cluster.fleet.freeze(NodeId::Compute(1)).unwrap();
        wire.stream.write_all(&encode(&["MULTI", &format!("INCR {key}"), "EXEC"])).unwrap();
        eventually("the heir serves the key", || cluster.connect(0).call(&format!("GET {key}")) == bulk("0"));
        cluster.fleet.thaw(NodeId::Compute(1)).unwrap();
        let [_, _, reply] = [(); 3].map(|()| wire.receive().unwrap());
        assert!(matches!(error_code(&reply), Some("MOVED" | "TRYAGAIN")), "{reply:?}");
        moved_to(&reply) == Some(cluster.address(0))
    });
    assert!(is_redirected);
}

/// A node that has no partition loses none.
fn node_without_partitions() -> (Cluster, NodeId, Port) {
    let mut cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.threads) = (1, 1);
        config.init_flags = vec!["--partitions".into(), "1".into()];
    });
    let port = Port::reserve(0).unwrap();
    let node = cluster.fleet.add_compute_with(&["--any-key-listen", &port.address.to_string()]).unwrap();
    (cluster, node, port)
}

#[test]
fn a_node_that_wakes_to_much_work_runs_no_write_that_has_a_hang_up_behind_it() {
    let (mut cluster, frozen, port) = node_without_partitions();
    for key in 0..3 {
        cluster.fleet.wait_until_ready().unwrap();
        let mut wires = [(); 2].map(|()| Wire::connect(port.address));
        wires.iter_mut().for_each(|wire| assert_eq!(wire.call("PING"), status("PONG")));
        // Each takes long to compile.
        let load = |script| format!("SCRIPT LOAD return({}{key}.{script})", "1\tor\t".repeat(4000));
        let writes = vec![format!("SET {key} {}", "x".repeat(4000)); 1000];
        cluster.fleet.freeze(frozen).unwrap();
        for (wire, requests) in wires.iter_mut().zip([Vec::from_iter((0..40).map(load)), writes]) {
            // Only what the sockets take, so that no thread of this test has to keep up with the node.
            wire.stream.set_nonblocking(true).unwrap();
            assert!(wire.stream.write(&encode(&requests)).unwrap() > 0);
            wire.stream.set_nonblocking(false).unwrap();
        }
        wires[1].stream.shutdown(Shutdown::Write).unwrap();
        thread::sleep(Duration::from_millis(200));
        eventually("it is written", || cluster.connect(0).call(&format!("SET {key} new")) == ok());
        cluster.fleet.thaw(frozen).unwrap();
        while wires[1].receive().is_ok() {}
        assert!(cluster.connect(0).call(&format!("GET {key}")) == bulk("new"), "it went back");
        // This follows whatever the node still held.
        assert!(Wire::connect(port.address).call(&format!("GET {key}")) == bulk("new"), "it went back later");
    }
}

#[test]
fn a_node_that_nobody_replaced_finds_a_hang_up_behind_a_long_pipeline() {
    let (mut cluster, frozen, reserved) = node_without_partitions();
    let port = reserved.address;
    for key in 0..4 {
        cluster.fleet.wait_until_ready().unwrap();
        let (mut wire, old) = (Wire::connect(port), format!("SET {key} {}", "x".repeat(4000)));
        assert_eq!(wire.call("PING"), status("PONG"));
        let pipeline = encode(&vec![old; 3000]);
        cluster.fleet.freeze(frozen).unwrap();
        // It stands for a proxy that holds the rest, and then the hang-up, of a client that has gone.
        let proxy = thread::spawn(move || {
            let mut progress = Vec::new();
            for piece in pipeline.chunks(64 << 10) {
                _ = wire.stream.write_all(piece);
                thread::sleep(Duration::from_millis(1));
                progress.push(Instant::now());
            }
            _ = wire.stream.shutdown(Shutdown::Write);
            progress.push(Instant::now());
            while wire.receive().is_ok() {}
            progress
        });
        thread::sleep(Duration::from_millis(200));
        eventually("it is written", || cluster.connect(0).call(&format!("SET {key} new")) == ok());
        let thawed = Instant::now();
        cluster.fleet.thaw(frozen).unwrap();
        let progress = Vec::from_iter(proxy.join().unwrap().into_iter().map(|at| at.max(thawed)));
        // A backlog that stops coming, or takes a second, cannot be told from a client that is still there.
        let is_prompt = progress.windows(2).all(|pair| pair[1] - pair[0] < Duration::from_millis(30))
            && progress[progress.len() - 1] - thawed < Duration::from_millis(700);
        let is_new = Wire::connect(port).call(&format!("GET {key}")) == bulk("new");
        assert!(is_new || !is_prompt, "it went back");
    }
}

#[test]
fn when_another_node_dies_a_connection_stays_and_gets_every_answer_that_is_known() {
    let mut cluster = Cluster::start(1, 1);
    let (mut wire, mut observer) = {
        let port = cluster.add_with_port("--any-key-listen").1;
        (Wire::connect(port), Wire::connect(port))
    };
    eventually("the survivor has some of the keys", || {
        (0..64)
            .filter(|key| cluster.connect(1).named_for(&format!("k{key}")) == Some(cluster.address(1)))
            .count()
            > 16
    });
    assert_eq!(for_each_key(&mut wire, "SET k# 0"), vec![ok(); 256]);
    cluster.fleet.freeze(NodeId::Compute(0)).unwrap();
    let commands = (0..64).flat_map(|key| [format!("GET k{key}"), format!("INCR k{key}")]);
    wire.stream.write_all(&encode(&Vec::from_iter(commands))).unwrap();
    assert_eq!(observer.call("PING"), status("PONG"));
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();

    let replies = Vec::from_iter((0..64).map(|_| [(); 2].map(|()| wire.receive().unwrap())));
    for ([read, write], count) in replies.into_iter().zip(for_each_key(&mut wire, "GET k#")) {
        // Had the write been applied, a read that was sent again would have seen it.
        assert_eq!(read, bulk("0"));
        assert_eq!((write, count), (Value::Integer(1), bulk("1")));
    }
}

#[test]
fn a_leaver_closes_only_between_a_clients_pipelines() {
    /// A sender that stalls for much longer cannot be told from one that has finished.
    const STALL: Duration = Duration::from_millis(80);
    let mut cluster = Cluster::start(1, 1);
    let (leaver, port) = cluster.add_with_port("--any-key-listen");
    let wires = [(); 4].map(|()| Wire::connect(port));
    cluster.fleet.terminate(leaver).unwrap();
    let pipelines = thread::scope(|scope| {
        let clients = wires.into_iter().enumerate().map(|(client, mut wire)| {
            scope.spawn(move || {
                let half = encode(&vec![format!("INCR {{t}}{client}"); 150]);
                for done in 0.. {
                    let began = Instant::now();
                    _ = wire.stream.write_all(&half);
                    thread::sleep(Duration::from_millis(10));
                    _ = wire.stream.write_all(&half);
                    let has_stalled = began.elapsed() >= STALL;
                    let answered = (0..300).map_while(|_| wire.receive().ok()).count();
                    if answered < 300 {
                        assert!(answered == 0 || has_stalled, "only {answered} of 300 were answered");
                        return 300 * done + answered;
                    }
                }
                unreachable!()
            })
        });
        Vec::from_iter(Vec::from_iter(clients).into_iter().map(|client| client.join().unwrap()))
    });
    assert!(cluster.fleet.wait_for_exit(leaver).unwrap().success());
    for (client, answered) in pipelines.into_iter().enumerate() {
        assert_eq!(cluster.connect(0).call(&format!("GET {{t}}{client}")), bulk(answered.to_string()));
    }
}
