//! S72: no close that a server chooses makes a client send again what has run.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use tempfile::TempDir;
use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::Value;

use crate::support::*;

/// Node drops the replies that it has not read if a write fails. On a Unix socket, the first write after a close does.
#[test]
fn a_client_may_still_send_when_its_last_reply_has_come() {
    let (mut cluster, directory) = (Cluster::start(2, 1), TempDir::new().unwrap());
    let path = directory.path().join("socket");
    let flags = ["--listen", path.to_str().unwrap()];
    let mut gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &flags, &Default::default()).unwrap();
    let mut admin = Wire::connect(gateway.address());
    for cause in ["an operator", "a gap in messages", "a stop"] {
        // The socket is kept for only a few seconds after its last use, so the client goes on sending.
        let (mut stream, mut replies) = (UnixStream::connect(&path).unwrap(), Vec::new());
        stream.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
        let listening = if cause == "a gap in messages" { "PSUBSCRIBE *" } else { "PING" };
        stream.write_all(&encode(&["HELLO 3", listening, "CLIENT SETNAME it", "ECHO ready"])).unwrap();
        eventually("it is ready", || {
            assert!(stream.read_to_end(&mut replies).is_err());
            replies.ends_with(b"ready\r\n")
        });
        stream.write_all(&encode(&["PING"])).unwrap();
        match cause {
            "an operator" => assert_eq!(admin.call("CLIENT KILL NAME it"), Value::Integer(1)),
            "a stop" => gateway.terminate().unwrap(),
            _ => cluster.fleet.kill(NodeId::Compute(0)).unwrap(),
        }
        eventually("the connection ends", || {
            let has_ended = stream.read_to_end(&mut replies).is_ok();
            stream.write_all(&encode(&["PING"])).unwrap_or_else(|error| panic!("{cause}: {error}"));
            has_ended
        });
    }
    assert!(gateway.wait_for_exit().unwrap().success());
}

#[test]
fn a_stop_answers_a_blocked_command_only_if_its_pipeline_has_begun_to_run() {
    let mut cluster = Cluster::start(1, 1);
    let mut gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default()).unwrap();
    let [mut admin, mut lone, mut ending, mut longer] = [(); 4].map(|()| Wire::connect(gateway.address()));
    assert_eq!(lone.call("INCR lone"), Value::Integer(1));
    lone.stream.write_all(&encode(&["BLPOP answer 0"])).unwrap();
    ending.stream.write_all(&encode(&["INCR ending", "BLPOP answer 0"])).unwrap();
    longer.stream.write_all(&encode(&["INCR longer", "BLPOP answer 0", "BLPOP other 0", "PING"])).unwrap();
    eventually("all are blocked", || {
        admin.call("CLIENT LIST").as_text().unwrap().matches("flags=b").count() == 3
    });
    gateway.terminate().unwrap();
    assert!(lone.is_closed());
    for (mut wire, rest) in
        [(ending, &[Some("TRYAGAIN")][..]), (longer, &[Some("TRYAGAIN"), Some("TRYAGAIN"), None])]
    {
        assert_eq!(wire.receive().unwrap(), Value::Integer(1));
        rest.iter().for_each(|&code| assert_eq!(error_code(&wire.receive().unwrap()), code));
        assert!(wire.is_closed());
    }
}

#[test]
fn subscribers_are_a_type_of_their_own() {
    let cluster = Cluster::start(1, 1);
    let [mut admin, mut normal, mut subscriber] = [0; 3].map(|node| cluster.connect(node));
    assert_eq!(normal.call("CLIENT SETNAME it"), ok());
    subscriber.pipeline(&["CLIENT SETNAME it", "SUBSCRIBE news"]).unwrap();
    for (kind, wire) in [("normal", &mut normal), ("pubsub", &mut subscriber)] {
        assert_eq!(admin.call(&format!("CLIENT KILL NAME it TYPE {kind}")), Value::Integer(1));
        assert!(wire.is_closed());
    }
}

/// S300. A read that a write of its slot follows cannot be put off.
#[test]
fn full_buffers_cost_a_slow_client_its_long_replies_and_not_those_of_its_writes() {
    const READS: usize = 24;
    let cluster = Cluster::start(1, 1);
    let mut observer = cluster.connect(0);
    assert_eq!(observer.call(&format!("SET {{t}}large {}", "x".repeat(1 << 20))), ok());
    let pipeline = [&["INCR {t}count"][..], &["GETRANGE {t}large 1 -1"; READS], &["INCR {t}count"]].concat();
    eventually("the buffers fill", || {
        let mut wires = Vec::from_iter((0..32).map(|_| cluster.connect(0)));
        wires.iter_mut().for_each(|wire| wire.stream.write_all(&encode(&pipeline)).unwrap());
        thread::sleep(Duration::from_secs(3));
        let count_dropped = |mut wire: Wire| {
            assert!(wire.receive().unwrap().as_integer().is_some());
            let dropped =
                (0..READS).filter(|_| error_code(&wire.receive().unwrap()) == Some("UNKNOWN")).count();
            assert!(wire.receive().unwrap().as_integer().is_some());
            dropped
        };
        wires.into_iter().map(count_dropped).sum::<usize>() > 0
    });
    assert_eq!(observer.counter("evicted_clients"), 0);
}
