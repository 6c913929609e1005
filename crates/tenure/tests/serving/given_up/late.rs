//! A write that arrives after its client has given up does not undo what the client wrote since.

use std::io::Write;
use std::net::Shutdown;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use tenure_fleet::NodeId;
use tenure_resp::Value;

use super::{for_each_key, gateway};
use crate::support::*;

#[test]
fn writes_that_come_after_a_silence_with_a_hang_up_behind_them_do_not_run() {
    let cluster = Cluster::start(1, 1);
    let long = vec![format!("SET k {}", "x".repeat(100)); 200];
    let pipelines = [
        encode(&["SET k old"]),
        encode(&["GET k", "DEL k"]),
        encode(&["MULTI", "SET k old", "EXEC"]),
        encode(&["EVAL return(redis.call('del',KEYS[1])) 1 k"]),
        encode(&["FLUSHALL"]),
        encode(&long),
    ];
    for pipeline in pipelines {
        let mut wire = cluster.connect(0);
        assert_eq!(wire.call("PING"), status("PONG"));
        thread::sleep(Duration::from_millis(200));
        assert_eq!(cluster.connect(0).call("SET k new"), ok());
        // As TCP does when it retransmits, this sends the hang-up along with the last bytes.
        socket2::SockRef::from(&wire.stream).set_tcp_cork(true).unwrap();
        wire.stream.write_all(&pipeline).unwrap();
        wire.stream.shutdown(Shutdown::Write).unwrap();
        while wire.receive().is_ok() {}
        assert_eq!(
            cluster.connect(0).call("GET k"),
            bulk("new"),
            "after {:?}",
            &pipeline[..20.min(pipeline.len())]
        );
    }
}

#[test]
fn a_write_after_a_silence_waits_for_a_hang_up_that_comes_separately() {
    let cluster = Cluster::start(1, 1);
    let (mut wires, long) = (Vec::from_iter((0..32).map(|_| cluster.connect(0))), "x".repeat(2000));
    wires.iter_mut().for_each(|wire| assert_eq!(wire.call("PING"), status("PONG")));
    assert_eq!(for_each_key(&mut cluster.connect(0), "SET # new"), vec![ok(); 256]);
    thread::sleep(Duration::from_millis(200));
    let mut prompt = 0;
    for (key, mut wire) in wires.into_iter().enumerate() {
        let began = std::time::Instant::now();
        wire.stream.write_all(&encode(&[format!("SET {key} {long}")])).unwrap();
        thread::sleep(Duration::from_millis(1));
        wire.stream.shutdown(Shutdown::Write).unwrap();
        let is_prompt = began.elapsed() < Duration::from_millis(2);
        let reply = wire.receive().unwrap();
        assert!(!is_prompt || error_code(&reply) == Some("TRYAGAIN"), "{reply:?}");
        prompt += usize::from(is_prompt);
    }
    assert!(prompt > 0, "the machine is too busy for this test");
}

/// The write is taken with all before it answered, as if it began a pipeline and the hang-up were a half-close.
#[test]
fn a_write_that_came_behind_a_slow_command_does_not_undo_one_that_passed_it() {
    let mut cluster = Cluster::start(1, 1);
    let gateway = crate::gateway::start_gateway(&mut cluster, &[]);
    for _ in 0..5 {
        let [mut wire, mut other] = [(); 2].map(|()| Wire::connect(gateway.address()));
        wire.call("DBSIZE");
        cluster.fleet.freeze(NodeId::Compute(0)).unwrap();
        for (command, pause_ms) in [("DBSIZE", 10), ("SET k old", 45)] {
            wire.stream.write_all(&encode(&[command])).unwrap();
            thread::sleep(Duration::from_millis(pause_ms));
        }
        wire.stream.shutdown(Shutdown::Write).unwrap();
        other.stream.write_all(&encode(&["SET k new"])).unwrap();
        cluster.fleet.thaw(NodeId::Compute(0)).unwrap();
        assert_eq!(other.receive().unwrap(), ok());
        while wire.receive().is_ok() {}
        assert_eq!(other.call("GET k"), bulk("new"));
    }
}

/// S301. The write has left, so no search holds it, and no reply is sent that would draw a reset.
#[test]
fn a_hang_up_is_found_behind_megabytes_that_wait_for_a_forwarded_write() {
    let (cluster, port, link) = gateway();
    let (key, mut direct, mut wire) = (key_beyond_link(&cluster), cluster.connect(2), Wire::connect(port));
    assert_eq!(wire.call(&format!("SET {key} first")), ok());
    *link.stalls_at.lock().unwrap() = Some(b"delayed");
    wire.stream.write_all(&encode(&[&format!("SET {key} delayed"), "TIME"])).unwrap();
    eventually("the link stalls", || link.stalled.load(SeqCst) > 0);
    *link.stalls_at.lock().unwrap() = None;
    wire.stream.set_write_timeout(Some(Duration::from_millis(400))).unwrap();
    _ = wire.stream.write_all(&encode(&vec![format!("EXISTS {}", "x".repeat(1000)); 12_000]));
    wire.stream.shutdown(Shutdown::Write).unwrap();
    thread::sleep(Duration::from_millis(400));
    assert_eq!(direct.call(&format!("SET {key} new")), ok());
    link.deliver_and_go_on();
    wire.receive().unwrap();
    assert_eq!(direct.call(&format!("GET {key}")), bulk("new"));
}

/// How a front's word on a doubted write begins.
pub const WORD: &[u8] = b"\x02\0\0\0\x43";

/// A key that the gateway reaches through its link.
pub fn key_beyond_link(cluster: &Cluster) -> String {
    cluster.await_plan();
    let mut direct = cluster.connect(2);
    (0..)
        .map(|key: u32| format!("k{key}"))
        .find(|key| direct.call(&format!("SET {key} first")) == ok())
        .unwrap()
}

/// The link is slow, and never silent. The client hangs up while the owner asks about its write, or while the answer crosses.
#[test]
fn a_write_to_a_key_that_others_write_is_never_trusted_after_its_client_has_gone() {
    let (cluster, port, link) = gateway();
    let (key, mut direct) = (key_beyond_link(&cluster), cluster.connect(2));
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let _end = SetOnDrop(&is_over);
        scope.spawn(|| {
            let mut busy = Wire::connect(port);
            while !is_over.load(SeqCst) {
                busy.call(&format!("SET {{{key}}}other 1"));
            }
        });
        *link.lag.lock().unwrap() = Duration::from_millis(300);
        for time_out_ms in [200, 450] {
            thread::sleep(Duration::from_secs(1));
            let mut wire = Wire::connect(port);
            wire.stream.write_all(&encode(&[format!("SET {key} delayed")])).unwrap();
            assert_eq!(direct.call(&format!("SET {key} another")), ok());
            thread::sleep(Duration::from_millis(time_out_ms));
            wire.stream.shutdown(Shutdown::Write).unwrap();
            assert_eq!(direct.call(&format!("SET {key} new")), ok());
            wire.receive().unwrap();
            assert_eq!(
                direct.call(&format!("GET {key}")),
                bulk("new"),
                "with a time-out of {time_out_ms} ms"
            );
        }
    });
}

#[test]
fn a_key_does_not_wait_long_for_a_node_that_is_too_slow_to_vouch_for_its_write() {
    let (cluster, port, link) = gateway();
    let (key, mut wire, mut direct) = (key_beyond_link(&cluster), Wire::connect(port), cluster.connect(2));
    let increment = format!("INCR {key}");
    assert_eq!(wire.call(&format!("SET {key} 0")), ok());
    thread::sleep(Duration::from_millis(300));
    assert_eq!(direct.call(&increment), Value::Integer(1));
    *link.stalls_at.lock().unwrap() = Some(WORD);
    wire.stream.write_all(&encode(&[&increment])).unwrap();
    eventually("the word stalls", || link.stalled.load(SeqCst) > 0);
    *link.stalls_at.lock().unwrap() = None;
    let began = std::time::Instant::now();
    assert_eq!(direct.call(&increment), Value::Integer(2));
    assert!(began.elapsed() < Duration::from_secs(2));
    // Its second crossing is behind the word, which shows the node to be slow.
    thread::sleep(Duration::from_millis(100));
    link.deliver_and_go_on();
    assert_eq!(error_code(&wire.receive().unwrap()), Some("TRYAGAIN"));
    assert_eq!(direct.call(&increment), Value::Integer(3));
}

#[test]
fn a_write_that_queues_for_a_narrow_link_does_not_run_once_its_client_has_gone() {
    let (cluster, port, link) = gateway();
    let (key, mut direct) = (key_beyond_link(&cluster), cluster.connect(2));
    // First it waits in its node, and then in the sockets.
    for (bytes, pace_ms) in [(1_000_000, 5), (30_000, 40)] {
        let large = encode(&[format!("SET {{{key}}}large {}", "x".repeat(bytes))]);
        let mut others = Vec::from_iter((0..32).map(|_| Wire::connect(port)));
        *link.pace.lock().unwrap() = Duration::from_millis(pace_ms);
        others.iter_mut().for_each(|other| other.stream.write_all(&large).unwrap());
        assert_eq!(others[0].receive().unwrap(), ok());
        let mut wire = Wire::connect(port);
        wire.stream.write_all(&encode(&[format!("SET {key} delayed")])).unwrap();
        thread::sleep(Duration::from_millis(200));
        wire.stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(direct.call(&format!("SET {key} new")), ok());

        *link.pace.lock().unwrap() = Duration::ZERO;
        wire.receive().unwrap();
        assert_eq!(direct.call(&format!("GET {key}")), bulk("new"), "behind values of {bytes} bytes");
        others[1..].iter_mut().for_each(|other| assert_eq!(other.receive().unwrap(), ok()));
    }
}

#[test]
fn writes_cross_a_slow_link_to_a_key_that_others_keep_writing() {
    let (cluster, port, link) = gateway();
    let (key, mut wire, mut direct) = (key_beyond_link(&cluster), Wire::connect(port), cluster.connect(2));
    assert_eq!(wire.call(&format!("SET {key} 0")), ok());
    *link.delay.lock().unwrap() = Duration::from_millis(150);
    let (increment, mut count) = (format!("INCR {key}"), 100);
    thread::scope(|scope| {
        let forwarded = scope.spawn(|| wire.pipeline(&[&increment; 100]).unwrap());
        while !forwarded.is_finished() {
            direct.call(&increment);
            count += 1;
        }
        assert_eq!(forwarded.join().unwrap().iter().find(|reply| error_code(reply).is_some()), None);
    });
    assert_eq!(direct.call(&format!("GET {key}")), bulk(count.to_string()));
}

#[test]
fn what_waited_behind_other_requests_does_not_run_once_its_client_has_gone() {
    let (cluster, port, link) = gateway();
    let (far, mut direct) = (key_beyond_link(&cluster), cluster.connect(1));
    let mut keys = (0..).map(|key: u32| key.to_string());
    let near = keys.find(|key| direct.named_for(key) == Some(cluster.address(1))).unwrap();
    let [get, watch, set] = [format!("GET {far}"), format!("WATCH {far}"), format!("SET {near} old")];
    // The last has no single wait that is long.
    let cases = [(400, &[&get, "FLUSHALL"][..]), (400, &[&get, "TIME", &set]), (120, &[&get, &watch, &set])];
    for (delay_ms, pipeline) in cases {
        *link.delay.lock().unwrap() = Duration::from_millis(delay_ms);
        let mut wire = Wire::connect(port);
        wire.stream.write_all(&encode(pipeline)).unwrap();
        thread::sleep(Duration::from_millis(200));
        wire.stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(direct.call(&format!("SET {near} new")), ok());
        while wire.receive().is_ok() {}
        assert_eq!(direct.call(&format!("GET {near}")), bulk("new"), "after {pipeline:?}");
        *link.delay.lock().unwrap() = Duration::ZERO;
        assert_eq!(Wire::connect(port).call(&get), bulk("first"));
    }
}

#[test]
fn a_half_closed_write_outlasts_a_slow_owner_unless_its_key_is_written_meanwhile() {
    let (cluster, port, link) = gateway();
    let (key, mut direct) = (key_beyond_link(&cluster), cluster.connect(2));
    for expected in ["delayed", "new"] {
        thread::sleep(Duration::from_millis(100));
        assert_eq!(Wire::connect(port).call(&format!("SET {key} first")), ok());
        *link.stalls_at.lock().unwrap() = Some(b"delayed");
        let (mut wire, stalled) = (Wire::connect(port), link.stalled.load(SeqCst));
        wire.stream.write_all(&encode(&[format!("SET {key} delayed")])).unwrap();
        wire.stream.shutdown(Shutdown::Write).unwrap();
        eventually("the link stalls", || link.stalled.load(SeqCst) > stalled);
        *link.stalls_at.lock().unwrap() = None;
        thread::sleep(Duration::from_millis(200));
        if expected == "new" {
            assert_eq!(direct.call(&format!("SET {key} new")), ok());
        }
        link.deliver_and_go_on();
        assert_eq!(wire.receive().unwrap() == ok(), expected == "delayed");
        assert_eq!(direct.call(&format!("GET {key}")), bulk(expected));
    }
}

/// Clients follow `MOVED` at once, so the second write would run first.
#[test]
fn no_write_is_redirected_behind_one_that_is_refused_later() {
    let (cluster, _, link) = gateway();
    let (far, mut wire) = (key_beyond_link(&cluster), cluster.connect(1));
    let mut keys = (0..).map(|key: u32| key.to_string());
    let near = keys.find(|key| wire.named_for(key) == Some(cluster.address(1))).unwrap();
    eventually("the key is redirected", || {
        moved_to(&cluster.connect(1).call(&format!("GET {far}"))).is_some()
    });
    // While it watches, its requests are forwarded.
    assert_eq!(wire.call(&format!("WATCH {near}")), ok());
    *link.stalls_at.lock().unwrap() = Some(b"delayed");
    let pipeline =
        [format!("SET {far} delayed"), "UNWATCH".into(), format!("GET {near}"), format!("SET {far} 2")];
    wire.stream.write_all(&encode(&pipeline)).unwrap();
    eventually("the link stalls", || link.stalled.load(SeqCst) > 0);
    *link.stalls_at.lock().unwrap() = None;
    thread::sleep(Duration::from_millis(200));
    wire.stream.shutdown(Shutdown::Write).unwrap();
    assert_eq!(cluster.connect(2).call(&format!("SET {far} new")), ok());
    link.deliver_and_go_on();
    let [first, _, _, second] = pipeline.map(|_| wire.receive().unwrap());
    assert_eq!([&first, &second].map(error_code), [Some("TRYAGAIN"); 2]);
}

#[test]
fn writes_cross_a_link_that_is_only_slow_once_each() {
    let (cluster, port, link) = gateway();
    let (key, mut wire) = (key_beyond_link(&cluster), Wire::connect(port));
    assert_eq!(wire.call(&format!("SET {key} 0")), ok());
    *link.delay.lock().unwrap() = Duration::from_millis(250);
    thread::sleep(Duration::from_millis(300));
    let replies = wire.pipeline(&["INCR", "GET", "INCR"].map(|command| format!("{command} {key}"))).unwrap();
    assert_eq!(replies, [Value::Integer(1), bulk("1"), Value::Integer(2)]);
}

#[test]
fn a_write_that_was_held_up_between_nodes_does_not_run_once_its_client_has_gone() {
    let (cluster, port, link) = gateway();
    let (mut wire, mut direct) = (Wire::connect(port), cluster.connect(2));
    assert_eq!(for_each_key(&mut wire, "SET k# first"), vec![ok(); 256]);
    *link.stalls_at.lock().unwrap() = Some(b"delayed");
    let delayed = Vec::from_iter((0..256).map(|key| format!("SET k{key} delayed")));
    wire.stream.write_all(&encode(&delayed)).unwrap();
    eventually("the link stalls", || link.stalled.load(SeqCst) > 0);
    *link.stalls_at.lock().unwrap() = None;
    thread::sleep(Duration::from_millis(200));
    wire.stream.shutdown(Shutdown::Write).unwrap();
    let acknowledged = for_each_key(&mut direct, "SET k# new");
    assert!(acknowledged.contains(&ok()));

    link.deliveries.fetch_add(1, SeqCst);
    while wire.receive().is_ok() {}
    let values = for_each_key(&mut Wire::connect(port), "GET k#");
    for (reply, value) in acknowledged.into_iter().zip(values) {
        assert!(reply != ok() || value == bulk("new"), "it went back to {value:?}");
    }
}

#[test]
fn a_write_that_may_yet_land_bars_its_connections_listings_only_until_it_cannot() {
    let mut cluster = Cluster::start(1, 1);
    let (_, port) = cluster.add_with_port("--any-key-listen");
    cluster.await_plan();
    let (mut wire, owner) = (Wire::connect(port), cluster.address(0));
    let mut keys = (0..).map(|key: u32| key.to_string());
    let key = keys.find(|key| cluster.connect(0).named_for(key) == Some(owner)).unwrap();
    assert_eq!(wire.call(&format!("SET {key} 1")), ok());
    let memory = Vec::from_iter(cluster.fleet.ids().filter(|node| !node.is_compute()));
    memory.iter().for_each(|&node| cluster.fleet.freeze(node).unwrap());
    wire.stream.write_all(&encode(&[format!("SET {key} 2")])).unwrap();
    thread::sleep(Duration::from_millis(300));
    let owner = cluster.node_at(owner);
    cluster.fleet.kill(owner).unwrap();
    let reply = wire.receive().unwrap();
    assert!(matches!(&reply, Value::Error(text) if text.ends_with(b"may yet be")), "{reply:?}");

    memory.iter().for_each(|&node| cluster.fleet.thaw(node).unwrap());
    eventually("the keys are served", || Wire::connect(port).call("SCAN 0").as_array().is_some());
    eventually("so is this one", || Wire::connect(port).call(&format!("GET {key}")).as_text().is_some());
    // A listing that is refused would end the connection, so there is only one try.
    thread::sleep(Duration::from_secs(1));
    let reply = wire.call("SCAN 0");
    assert!(reply.as_array().is_some(), "{reply:?}");
}
