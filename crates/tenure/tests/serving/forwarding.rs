use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use tenure_fleet::{Client, NodeId};
use tenure_resp::Value;

use crate::order::Takeover;
use crate::support::*;

const KEYS: usize = 64;

fn await_progress(rounds: &AtomicU64) {
    let before = rounds.load(Relaxed);
    eventually("the client makes progress", || rounds.load(Relaxed) > before + 10);
}

/// Joins two nodes, and has them and the first node leave.
fn join_and_leave(cluster: &mut Cluster, rounds: &AtomicU64) {
    await_progress(rounds);
    let joiners = [0, 1].map(|_| cluster.fleet.add_compute().unwrap());
    cluster.wait_until_all_have_slots();
    await_progress(rounds);
    for node in [joiners[0], joiners[1], NodeId::Compute(0)] {
        cluster.fleet.terminate(node).unwrap();
        assert!(cluster.fleet.wait_for_exit(node).unwrap().success());
    }
    await_progress(rounds);
}

#[test]
fn forwarded_pipelines_keep_their_order_and_meet_no_error_while_partitions_move() {
    let mut cluster = Cluster::start(1, 2);
    let port = cluster.add_with_port("--any-key-listen").1;
    let (rounds, stop) = (AtomicU64::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        let _stop = SetOnDrop(&stop);
        scope.spawn(|| {
            let (mut wire, mut counts) = (Wire::connect(port), [0; KEYS]);
            while !stop.load(Relaxed) {
                let (mut commands, mut expected) = (Vec::new(), Vec::new());
                for key in (0..KEYS).cycle().take(4 * KEYS) {
                    counts[key] += 1;
                    commands.extend([format!("INCR k{key}"), format!("GET k{key}")]);
                    expected.extend([Value::Integer(counts[key]), bulk(counts[key].to_string())]);
                }
                for (reply, expected) in wire.pipeline(&commands).unwrap().iter().zip(&expected) {
                    assert_eq!(reply, expected);
                }
                rounds.fetch_add(1, Relaxed);
            }
        });
        join_and_leave(&mut cluster, &rounds);
    });
}

#[test]
fn a_client_that_only_follows_redirects_meets_no_error_through_joins_and_leaves() {
    let mut cluster = Cluster::start(2, 2);
    let seed = cluster.address(0);
    let (rounds, stop) = (AtomicU64::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        let _stop = SetOnDrop(&stop);
        scope.spawn(|| {
            let (mut wires, mut owners) = (BTreeMap::<SocketAddr, Wire>::new(), [seed; KEYS]);
            let mut redirected = BTreeSet::new();
            while !stop.load(Relaxed) {
                let expected = Value::Integer(rounds.load(Relaxed) as i64 + 1);
                for (key, owner) in owners.iter_mut().enumerate() {
                    // The least patient of the common clients tries four times.
                    let reply = (0..4).find_map(|_| {
                        let wire = wires.entry(*owner).or_insert_with(|| Wire::connect(*owner));
                        let reply = wire.call(&format!("INCR k{key}"));
                        let (asked, is_refused) = (*owner, error_code(&reply) == Some("TRYAGAIN"));
                        match moved_to(&reply) {
                            Some(target) => *owner = target,
                            None if !is_refused => return Some(reply),
                            None => {}
                        }
                        assert!(is_refused || asked != *owner, "redirected to itself");
                        let is_first = redirected.insert((asked, key));
                        // Only a node that is alone has no other by which to send the client round.
                        let is_alone = || Client::connect(asked).unwrap().slots().unwrap().len() == 1;
                        assert!(!is_refused || !is_first && wire.is_closed() && is_alone(), "{reply:?}");
                        // A key that has come back is served only on a new connection. No other may close.
                        if !is_first {
                            wires.remove(&asked);
                            redirected.retain(|&(node, _)| node != asked);
                        }
                        None
                    });
                    assert_eq!(reply.as_ref(), Some(&expected));
                }
                rounds.fetch_add(1, Relaxed);
            }
        });
        join_and_leave(&mut cluster, &rounds);
    });
}

#[test]
fn a_write_forwarded_to_a_node_that_goes_silent_is_applied_once_by_its_heir() {
    let mut cluster = Cluster::start(1, 1);
    let port = cluster.add_with_port("--any-key-listen").1;
    let (mut writer, mut reader) = (Wire::connect(port), Wire::connect(port));
    let mut key = String::new();
    eventually("a write is forwarded to the frozen node", || {
        let mut keys = (0..1000).map(|key| format!("k{key}"));
        key = keys.find(|key| cluster.connect(1).named_for(key) == Some(cluster.address(0))).unwrap();
        let before = reader.counter("forwarded_requests");
        if writer.call(&format!("SET {key} 1")) != ok() || reader.counter("forwarded_requests") == before {
            return false;
        }
        let before = reader.counter("forwarded_requests");
        cluster.fleet.freeze(NodeId::Compute(0)).unwrap();
        writer.stream.write_all(&encode(&[format!("INCR {key}")])).unwrap();
        let mut is_forwarded = false;
        eventually("the write is forwarded or answered", || {
            let is_answered = rustix::io::ioctl_fionread(&writer.stream).unwrap() > 0;
            is_forwarded = reader.counter("forwarded_requests") > before;
            is_forwarded || is_answered
        });
        // The join or the takeover may have brought the key here first.
        if !is_forwarded {
            writer.receive().unwrap();
            cluster.fleet.thaw(NodeId::Compute(0)).unwrap();
            cluster.wait_until_all_have_slots();
        }
        is_forwarded
    });

    assert_eq!(writer.receive().unwrap(), Value::Integer(2));
    cluster.fleet.thaw(NodeId::Compute(0)).unwrap();
    cluster.wait_until_all_have_slots();
    assert_eq!(writer.call(&format!("GET {key}")), bulk("2"));
    assert_eq!(reader.counter("unknown_outcomes"), 0);
}

#[test]
fn an_owner_whose_work_waits_its_turn_is_not_given_up() {
    const SCRIPT: &str = "s=string.rep('x',4e6);for\ti=1,ARGV[1]\tdo\tend;return\t1";
    let mut cluster = Cluster::start(1, 1);
    let ports = [(); 2].map(|()| cluster.add_with_port("--any-key-listen").1);
    cluster.await_plan();
    let mut direct = cluster.connect(0);
    let mut keys = (0..).map(|key: u32| key.to_string());
    let key = keys.find(|key| direct.named_for(key) == Some(cluster.address(0))).unwrap();
    let script = format!("EVAL local\t{SCRIPT} 1 {key} 5000000");
    let (began, mut done) = (Instant::now(), 0);
    while began.elapsed() < Duration::from_millis(300) {
        assert_eq!(direct.call(&script), Value::Integer(1));
        done += 1;
    }
    // About 6 s of them. What comes later for their key waits behind them all.
    let count = (6.0 * f64::from(done) / began.elapsed().as_secs_f64()) as usize;
    let mut queue = Vec::from_iter((0..count).map(|_| cluster.connect(0)));
    queue.iter_mut().for_each(|wire| wire.stream.write_all(&encode(&[&script])).unwrap());
    thread::sleep(Duration::from_millis(100));
    // These are more than the owner has room for, so it stops reading their channel.
    let large = format!("SET {key} {}", "x".repeat(4_000_000));
    thread::scope(|scope| {
        for _ in 0..12 {
            scope.spawn(|| {
                let reply = Wire::connect(ports[1]).call(&large);
                assert!(reply == ok() || error_code(&reply) == Some("TRYAGAIN"), "{reply:?}");
            });
        }
        assert_eq!(Wire::connect(ports[0]).call(&script), Value::Integer(1));
    });
}

#[test]
fn a_read_is_in_doubt_only_for_a_later_write_of_its_own_slot() {
    let mut cluster = Cluster::start(1, 1);
    cluster.await_plan();
    let (mut wire, mut other) = (cluster.connect(0), cluster.connect(0));
    assert_eq!(wire.pipeline(&["SET a 0", "SET b 0", "SET c 0"]).unwrap(), [ok(), ok(), ok()]);
    let memory = Vec::from_iter(cluster.fleet.ids().filter(|node| !node.is_compute()));
    memory.iter().for_each(|&node| cluster.fleet.freeze(node).unwrap());
    // Each read waits for the batch of the write before it, whose outcome is lost.
    wire.stream.write_all(&encode(&["SET a 1", "GET a", "SET b 1"])).unwrap();
    other.stream.write_all(&encode(&["SET c 1", "GET c", "SET c 2"])).unwrap();
    assert_eq!(error_code(&wire.receive().unwrap()), Some("UNKNOWN"));
    memory.iter().for_each(|&node| cluster.fleet.thaw(node).unwrap());
    let read = wire.receive().unwrap();
    assert!(read == bulk("0") || read == bulk("1") || error_code(&read) == Some("TRYAGAIN"), "{read:?}");
    let [_, read, write] = [(); 3].map(|()| other.receive().unwrap());
    assert!(error_code(&write) != Some("UNKNOWN") || error_code(&read) == Some("UNKNOWN"), "{read:?}");
    assert_ne!(read, bulk("2"));
}

#[test]
fn after_a_kill_requests_wait_or_are_refused_in_order() {
    let mut cluster = Cluster::start(1, 1);
    let port = cluster.add_with_port("--any-key-listen").1;
    let (mut wire, mut counts) = (Wire::connect(port), [0; KEYS]);
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let commands: Vec<String> = (0..2 * KEYS).map(|index| format!("INCR k{}", index % KEYS)).collect();
    eventually("every key is served", || {
        let mut refused = [false; KEYS];
        for (index, reply) in wire.pipeline(&commands).unwrap().iter().enumerate() {
            let key = index % KEYS;
            if error_code(reply) == Some("TRYAGAIN") {
                refused[key] = true;
                continue;
            }
            assert!(!refused[key], "a request overtook a refused one");
            counts[key] += 1;
            assert_eq!(reply, &Value::Integer(counts[key]));
        }
        if refused.contains(&true) {
            wire.connect_anew();
        }
        !refused.contains(&true)
    });
}

#[test]
fn a_key_that_has_been_waited_for_in_vain_holds_up_no_other_and_its_heir_is_named_only_once_it_serves() {
    const LENGTH: Duration = Duration::from_secs(6);
    let mut takeover = Takeover::prepare(LENGTH);
    let ([heir, any_key], orphan, kept) = (takeover.ports, takeover.orphan.clone(), takeover.kept.clone());
    let (mut observer, began, is_refused) = (Wire::connect(heir), Instant::now(), AtomicBool::new(false));
    thread::scope(|scope| {
        let _refused = SetOnDrop(&is_refused);
        // While the orphan is first waited for, it holds up only its own connection.
        scope.spawn(|| {
            while !is_refused.load(Relaxed) {
                let asked = Instant::now();
                assert_eq!(observer.call(&format!("GET {kept}")), bulk("0"));
                assert!(asked.elapsed() < LENGTH / 3, "another connection's key was held up");
                assert_ne!(observer.named_for(&orphan), Some(heir));
                thread::sleep(Duration::from_millis(10));
            }
        });
        takeover.begin();
    });
    assert!(began.elapsed() < Duration::from_secs(5), "the first refusal took {:?}", began.elapsed());
    let (mut lasting, mut refusals) = (Wire::connect(heir), 0);
    for turn in 0.. {
        // One that has been refused the slot would not wait for it in any case, so most are new.
        let mut fresh = Wire::connect([any_key, heir][turn % 2]);
        let wire = if turn % 3 == 2 { &mut lasting } else { &mut fresh };
        wire.stream.write_all(&encode(&[format!("GET {orphan}"), format!("GET {kept}")])).unwrap();
        // The heir has one thread, so these count its turns, however slow the machine.
        // Its own probe of a refused slot is held too, so the count alone says nothing.
        let is_held = (0..20).all(|_| {
            thread::sleep(Duration::from_millis(2));
            observer.counter("held_requests") > 0 && rustix::io::ioctl_fionread(&wire.stream).unwrap() == 0
        });
        let (replies, named) = ([(); 2].map(|()| wire.receive().unwrap()), observer.named_for(&orphan));
        if began.elapsed() >= LENGTH {
            break;
        }
        assert!(!is_held, "in turn {turn}, a request for the orphan held up the one behind it: {replies:?}");
        assert_ne!(named, Some(heir));
        assert_eq!(replies[1], bulk("0"));
        refusals += usize::from(error_code(&replies[0]) == Some("TRYAGAIN"));
    }
    assert!(refusals > 0);
    eventually("the heir serves the orphan", || {
        Wire::connect(heir).call(&format!("GET {orphan}")) == bulk("0")
    });
}

#[test]
fn a_write_given_up_on_in_a_frozen_node_does_not_come_back_when_it_wakes() {
    let mut cluster = Cluster::start(1, 1);
    let (frozen, port) = cluster.add_with_port("--any-key-listen");
    let mut impatient = Wire::connect(port);
    assert_eq!(impatient.call("SET key first"), ok());
    cluster.fleet.freeze(frozen).unwrap();
    for mut wire in [impatient, Wire::connect(port)] {
        wire.stream.write_all(&encode(&["SET key old"])).unwrap();
    }
    cluster.fleet.wait_until_ready().unwrap();
    eventually("the other node serves the key", || cluster.connect(0).call("SET key new") == ok());

    cluster.fleet.thaw(frozen).unwrap();
    cluster.wait_until_all_have_slots();
    assert_eq!(Wire::connect(port).call("GET key"), bulk("new"));
}

#[test]
fn a_node_cut_off_from_the_pool_turns_its_clients_away_until_it_is_back() {
    let mut cluster = Cluster::start_with(|config| (config.threads, config.cuttable_links) = (2, true));
    let mut wire = cluster.connect(1);
    assert_eq!(wire.call("PING"), status("PONG"));
    cluster.fleet.cut(NodeId::Compute(1)).unwrap();
    assert!(wire.is_closed());
    eventually("new clients are told why", || {
        cluster.connect(1).receive().is_ok_and(|notice| error_code(&notice) == Some("CLUSTERDOWN"))
    });
    cluster.fleet.heal(NodeId::Compute(1)).unwrap();
    cluster.wait_until_all_have_slots();
    eventually("clients are welcome", || {
        cluster.connect(1).pipeline(&["PING"]).is_ok_and(|replies| replies == [status("PONG")])
    });
}
