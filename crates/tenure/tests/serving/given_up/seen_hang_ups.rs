//! Once a node has seen a hang-up, no write of that connection starts behind another's write of its key.

use std::io::Write;
use std::net::Shutdown;
use std::thread;
use std::time::Duration;

use super::for_each_key;
use crate::support::*;

fn with_a_distant_pool(delay: &str) -> Cluster {
    let cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.memory_flags) = (1, vec![format!("--delay={delay}")]);
        config.init_flags = vec!["--partitions=256".into()];
    });
    cluster.await_plan();
    cluster
}

/// No single wait is as long as a silence.
#[test]
fn writes_that_wait_for_room_in_their_window_do_not_undo_a_later_one() {
    let cluster = with_a_distant_pool("30ms");
    let pipeline = encode(&Vec::from_iter((0..1300).map(|step| format!("HSET driver at {step}"))));
    for round in 0..5 {
        let (mut wire, mut other) = (cluster.connect(0), cluster.connect(0));
        eventually("the key is served", || wire.call("HSET driver at 0").as_integer().is_some());
        wire.stream.write_all(&pipeline).unwrap();
        thread::sleep(Duration::from_millis(200 + 7 * round));
        wire.stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(other.call("HSET driver at newest").as_integer(), Some(0));
        while wire.receive().is_ok() {}
        assert_eq!(other.call("HGET driver at"), bulk("newest"));
    }
}

/// A time-out of 200 ms looks like this if the node was 140 ms late in taking the flush.
#[test]
fn a_flush_stops_at_a_hang_up_that_comes_after_60_ms() {
    let cluster = with_a_distant_pool("8ms");
    let mut other = cluster.connect(0);
    for _ in 0..5 {
        eventually("the keys are served", || for_each_key(&mut other, "SET k# old") == vec![ok(); 256]);
        let mut wire = cluster.connect(0);
        assert_eq!(wire.call("PING"), status("PONG"));
        wire.stream.write_all(&encode(&["FLUSHALL"])).unwrap();
        eventually("it has begun", || other.call("CLIENT LIST").as_text().unwrap().contains("cmd=flushall"));
        thread::sleep(Duration::from_millis(60));
        wire.stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(for_each_key(&mut other, "SET k# new"), vec![ok(); 256]);
        while wire.receive().is_ok() {}
        assert_eq!(for_each_key(&mut other, "GET k#"), vec![bulk("new"); 256]);
    }
}

/// A slow network gives the same bytes at the same times, for one pipeline whose client has timed out.
#[test]
fn a_hang_up_may_be_as_old_as_its_connection() {
    let cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    for round in 0..3 {
        assert_eq!(wire.call("PING"), status("PONG"));
        if round == 0 {
            cluster.connect(0).call("DEL k");
        }
        thread::sleep(Duration::from_millis(50));
    }
    socket2::SockRef::from(&wire.stream).set_tcp_cork(true).unwrap();
    wire.stream.write_all(&encode(&["SET k v"])).unwrap();
    wire.stream.shutdown(Shutdown::Write).unwrap();
    assert_eq!(error_code(&wire.receive().unwrap()), Some("TRYAGAIN"));
    assert_eq!(cluster.connect(0).call("GET k"), tenure_resp::Value::Null);
}
