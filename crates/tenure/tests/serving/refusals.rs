//! Whatever a sender's timing, nothing overtakes a request that was refused, and no slot is refused for good.

use std::io::Write;
use std::thread;
use std::time::Duration;

use tenure_fleet::NodeId;
use tenure_resp::Value;

use crate::order::Takeover;
use crate::support::*;

fn send(wire: &mut Wire, commands: &[impl AsRef<str>]) {
    wire.stream.write_all(&encode(commands)).unwrap();
}

/// The node has answered, and the client has not looked.
fn await_reply(wire: &Wire) {
    eventually("a reply has come", || rustix::io::ioctl_fionread(&wire.stream).unwrap() > 0);
}

#[test]
fn a_steady_sender_keeps_its_order_through_a_takeover() {
    let mut cluster = Cluster::start(1, 1);
    let mut wire = Wire::connect(cluster.add_with_port("--any-key-listen").1);
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let commands = Vec::from_iter((0..16).map(|key| format!("INCR k{key}")));
    for _ in 0..300 {
        send(&mut wire, &commands);
        thread::sleep(Duration::from_millis(1));
    }
    let mut counts = [0; 16];
    for key in (0..16).cycle().take(300 * 16) {
        let reply = wire.receive().unwrap();
        if error_code(&reply) != Some("UNKNOWN") {
            counts[key] += 1;
            assert_eq!(reply, Value::Integer(counts[key]));
        }
    }
}

#[test]
fn nothing_overtakes_a_refused_write_however_long_its_sender_stalls() {
    let mut takeover = Takeover::prepare(Duration::from_secs(8));
    takeover.begin();
    let Takeover { ports, kept, orphan, .. } = &takeover;
    let first = format!("SET {orphan} 1");
    let later = [&first, &format!("GET {orphan}"), "DBSIZE", "SCAN 0", "CLUSTERSCAN 0", "FLUSHALL"];
    let mut wires = Vec::from_iter(ports.iter().flat_map(|&port| later.map(|it| (Wire::connect(port), it))));
    wires.iter_mut().for_each(|(wire, _)| send(wire, &[&first, "PING"]));
    let mut pooled = Wire::connect(ports[1]);
    let replies = pooled.pipeline(&["CLIENT SETINFO LIB-NAME go-redis", &first, "PING"]).unwrap();
    assert_eq!(error_code(&replies[1]), Some("TRYAGAIN"));
    assert!(pooled.is_closed());
    let reply = Wire::connect(ports[1]).pipeline(&[&first, "PING"]).unwrap().remove(0);
    assert_eq!(error_code(&reply), Some("TRYAGAIN"), "a pool kept the refusal until the outage was over");
    let mut ioredis = Wire::connect(ports[0]);
    send(&mut ioredis, &["CLIENT SETINFO LIB-NAME ioredis", &first, "PING"]);
    wires.iter().for_each(|(wire, _)| await_reply(wire));
    assert_eq!(error_code(&[(); 3].map(|()| ioredis.receive().unwrap())[1]), Some("TRYAGAIN"));
    eventually("the heir serves", || Wire::connect(ports[0]).call(&format!("SET {orphan} 0")) == ok());
    eventually("the heir is named", || Wire::connect(ports[0]).named_for(orphan) == Some(ports[0]));

    for (mut wire, later) in wires {
        send(&mut wire, &[&format!("GET {kept}"), later]);
        let [refusal, _, other, reply] = [(); 4].map(|()| wire.receive().unwrap());
        assert!(matches!(error_code(&refusal), Some("TRYAGAIN" | "MOVED")) && other == bulk("0"));
        assert!(matches!(error_code(&reply), Some("TRYAGAIN" | "MOVED")), "{later} overtook");
        assert!(wire.is_closed(), "{later} is refused for good");
    }
    // It would drop a node that had closed its connection.
    assert!(ioredis.call("SCAN 0").as_array().is_some());
}

#[test]
fn a_slot_that_has_come_back_is_not_served_behind_its_redirect() {
    let mut cluster = Cluster::start(2, 1);
    let mut keys = (0..).map(|key| format!("k{key}"));
    let (mut wires, mut key) = (Vec::new(), String::new());
    eventually("a key is redirected", || {
        key = keys.next().unwrap();
        wires = Vec::from([0; 5].map(|node| cluster.connect(node)));
        for (wire, library) in wires[1..].iter_mut().zip(["node-redis", "ioredis", "go-redis", "redis-rs"]) {
            assert_eq!(wire.call(&format!("CLIENT SETINFO LIB-NAME {library}")), ok());
        }
        wires.iter_mut().all(|wire| moved_to(&wire.call(&format!("SET {key} 1"))).is_some())
    });
    // Libraries scan and flush apart from the commands that they route, whether or not they give a name.
    for wire in &mut wires[..3] {
        assert!(wire.call("SCAN 0").as_array().is_some());
        assert_eq!(wire.call("FLUSHALL"), ok());
    }
    cluster.fleet.terminate(NodeId::Compute(1)).unwrap();
    assert!(cluster.fleet.wait_for_exit(NodeId::Compute(1)).unwrap().success());

    let second = format!("SET {key} 2");
    assert_eq!(error_code(&wires[0].call(&second)), Some("TRYAGAIN"));
    assert!(wires[0].is_closed());
    assert_eq!(cluster.connect(0).call(&format!("GET {key}")), Value::Null);
    // Those libraries keep no order across a redirect, and would report a closed connection as an error.
    assert_eq!([wires[1].call(&second), wires[2].call(&second)], [ok(), ok()]);
    assert!(wires[3].is_closed(), "go-redis would spend its tries on a pool of such connections");
    // After a redirect, this one would ask for the map on the connection that is being closed.
    send(&mut wires[4], &["PING", &format!("SET {key} 3")]);
    assert_eq!(wires[4].receive().unwrap(), status("PONG"));
    assert!(wires[4].is_closed());
    assert_eq!(cluster.connect(0).call(&format!("GET {key}")), bulk("2"));
}

/// The receiver is far from the pool, so the giver learns of each move first. A client that was sent back would find
/// its connection barred from the slot, and lose it with whatever else was under way there.
#[test]
fn a_receiver_does_not_send_back_the_clients_that_the_giver_sends_it() {
    let mut cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.cuttable_links) = (1, true);
        config.init_flags = vec!["--partitions".into(), "8".into()];
    });
    let (mut giver, mut keys) = (cluster.connect(0), Vec::from_iter((0..32).map(|key| format!("k{key}"))));
    keys.iter().for_each(|key| assert_eq!(giver.call(&format!("SET {key} 1")), ok()));
    let receiver = cluster.fleet.add_compute().unwrap();
    cluster.wait_until_all_have_slots();
    cluster.await_plan();
    let mut wire = cluster.connect(1);

    cluster.fleet.slow(receiver, Duration::from_millis(50)).unwrap();
    cluster.fleet.terminate(NodeId::Compute(0)).unwrap();
    eventually("every key has moved", || {
        let moved = keys.extract_if(.., |key| giver.named_for(key) == Some(cluster.address(1)));
        let reads = Vec::from_iter(moved.map(|key| format!("GET {key}")));
        assert_eq!(wire.pipeline(&reads).unwrap(), vec![bulk("1"); reads.len()]);
        keys.is_empty()
    });
}

/// Some libraries would take it for a replica from then on, and leave it out of their scans.
#[test]
fn a_node_does_not_redirect_an_unknown_library_to_itself() {
    let mut cluster = Cluster::start(3, 1);
    let (leaver, mut redirected) = (Some(cluster.address(2)), Vec::new());
    eventually("the leaver's keys are redirected", || {
        let probes = (0..64).map(|key| (format!("SET k{key} 1"), cluster.connect(key % 2), key % 2));
        let is_redirected = |(set, wire, _): &mut (String, Wire, _)| moved_to(&wire.call(set)) == leaver;
        redirected = Vec::from_iter(probes);
        redirected.retain_mut(is_redirected);
        redirected.len() >= 8
    });
    cluster.fleet.terminate(NodeId::Compute(2)).unwrap();
    assert!(cluster.fleet.wait_for_exit(NodeId::Compute(2)).unwrap().success());
    for (set, mut wire, node) in redirected {
        let has_come_back = || cluster.connect(node).call(&set) == ok();
        let (had_come_back, replies) = (has_come_back(), wire.pipeline(&[&set, &set]).unwrap());
        assert!(
            replies.iter().all(|reply| moved_to(reply) == Some(cluster.address(1 - node))),
            "{replies:?}"
        );
        if had_come_back && has_come_back() {
            assert!(wire.is_closed(), "it would be sent round for ever");
        }
    }
}

/// Whatever its client sends is dropped from then on, so it must not have to wait for the close to learn of it.
#[test]
fn a_connection_that_is_cut_short_ends_behind_its_last_reply() {
    let mut cluster = Cluster::start(2, 1);
    let (mut keys, mut wires, mut request) = (0.., Vec::new(), String::new());
    eventually("a key is redirected", || {
        request = format!("GET k{}", keys.next().unwrap());
        wires = Vec::from([0; 20].map(|node| cluster.connect(node)));
        wires.iter_mut().all(|wire| {
            moved_to(&wire.pipeline(&["CLIENT SETINFO LIB-NAME redis-rs", &request]).unwrap()[1]).is_some()
        })
    });
    cluster.fleet.terminate(NodeId::Compute(1)).unwrap();
    assert!(cluster.fleet.wait_for_exit(NodeId::Compute(1)).unwrap().success());

    // A socket that is wholly closed answers the first write with a reset. That may be any one of them, on a busy machine.
    let ends_while_it_still_reads = |wire: &mut Wire| {
        send(wire, &[&request]);
        assert!(wire.is_closed());
        (0..3).all(|_| {
            thread::sleep(Duration::from_millis(5));
            wire.stream.write_all(&encode(&["PING"])).is_ok()
        })
    };
    assert!(wires.iter_mut().any(ends_while_it_still_reads));
}

/// Tasks that share a connection come to it one by one, and each waits for its reply.
#[test]
fn a_shared_connection_loses_nothing_when_a_slot_comes_back_on_a_slow_pool() {
    const TASKS: usize = 20;
    let mut cluster = Cluster::start_with(|config| (config.compute_nodes, config.cuttable_links) = (2, true));
    let (mut wires, mut returning) = (Vec::new(), Vec::new());
    let writes = Vec::from_iter((0..64).map(|key| format!("SET k{key} 1")));
    eventually("some keys are redirected, and some are not", || {
        (wires, returning) = (Vec::from([0; 5].map(|node| cluster.connect(node))), Vec::new());
        for wire in &mut wires {
            returning.push(Vec::from_iter(wire.pipeline(&writes).unwrap().iter().map(|it| *it != ok())));
        }
        returning.iter().all(|keys| keys.contains(&true) && keys.contains(&false))
    });
    cluster.fleet.terminate(NodeId::Compute(1)).unwrap();
    assert!(cluster.fleet.wait_for_exit(NodeId::Compute(1)).unwrap().success());
    cluster.fleet.slow(NodeId::Compute(0), Duration::from_millis(50)).unwrap();

    // On a busy machine any one sender may stall for long enough to seem done.
    let is_answered_in_full = |(mut wire, returning): (Wire, Vec<bool>)| {
        let write = |has_come_back| &writes[returning.iter().position(|&it| it == has_come_back).unwrap()];
        send(&mut wire, &[write(true)]);
        let are_sent = (0..TASKS).all(|_| {
            thread::sleep(Duration::from_millis(30));
            wire.stream.write_all(&encode(&[write(false)])).is_ok()
        });
        are_sent
            && wire.receive().is_ok_and(|reply| error_code(&reply) == Some("TRYAGAIN"))
            && (0..TASKS).all(|_| wire.receive().is_ok_and(|reply| reply == ok()))
            && wire.is_closed()
    };
    assert!(wires.into_iter().zip(returning).any(is_answered_in_full));
}
