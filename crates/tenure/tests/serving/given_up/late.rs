//! A write that arrives after its client has given up does not undo what the client wrote since.

use std::io::Write;
use std::net::Shutdown;
use std::thread;
use std::time::Duration;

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
