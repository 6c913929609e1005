//! S22 holds for requests that write keys which they do not name.

use std::io::Write;
use std::net::Shutdown;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use super::gateway;
use super::late::{WORD, key_beyond_link};
use crate::support::*;

/// No client gives up sooner.
const TIME_OUT: Duration = Duration::from_millis(200);

/// Ways to set `{tag}` to the value. No two name the same key, unless it is that one.
fn ways_to_set(tag: &str, value: &str) -> [Vec<String>; 3] {
    let script =
        format!("EVAL return(redis.call('set',ARGV[1],ARGV[2])) 1 {{{tag}}}{value} {{{tag}}} {value}");
    [
        vec![format!("SET {{{tag}}} {value}")],
        vec![script.clone()],
        vec!["MULTI".into(), script, "EXEC".into()],
    ]
}

fn call_all(wire: &mut Wire, requests: &[String]) {
    requests.iter().for_each(|request| assert_eq!(error_code(&wire.call(request)), None));
}

#[test]
fn a_late_write_does_not_undo_a_newer_one_if_either_is_a_scripts() {
    let (cluster, port, link) = gateway();
    let (tag, mut direct) = (key_beyond_link(&cluster), cluster.connect(2));
    let (late, newer) = (ways_to_set(&tag, "delayed"), ways_to_set(&tag, "new"));
    for (late, newer) in [(1, 0), (0, 1), (1, 1), (2, 0), (0, 2)].map(|(a, b)| (&late[a], &newer[b])) {
        // The last round's write must be too old to raise a doubt.
        thread::sleep(TIME_OUT);
        assert_eq!(Wire::connect(port).call(&format!("SET {{{tag}}} first")), ok());
        *link.stalls_at.lock().unwrap() = Some(b"delayed");
        let (mut wire, stalled) = (Wire::connect(port), link.stalled.load(SeqCst));
        wire.stream.write_all(&encode(late)).unwrap();
        eventually("the link stalls", || link.stalled.load(SeqCst) > stalled);
        *link.stalls_at.lock().unwrap() = None;
        thread::sleep(TIME_OUT);
        wire.stream.shutdown(Shutdown::Write).unwrap();
        call_all(&mut direct, newer);
        link.deliver_and_go_on();
        while wire.receive().is_ok() {}
        assert_eq!(direct.call(&format!("GET {{{tag}}}")), bulk("new"), "{late:?} undid {newer:?}");
    }
}

/// The front vouches for the write, and its client gives up while that word crosses.
#[test]
fn nothing_that_can_write_its_key_passes_a_doubted_write() {
    for (late, newer) in [(0, Some(1)), (1, Some(0)), (0, None)] {
        let (cluster, port, link) = gateway();
        let (tag, mut direct) = (key_beyond_link(&cluster), cluster.connect(2));
        let (late, mut wire) = (&ways_to_set(&tag, "delayed")[late], Wire::connect(port));
        let newer = newer.map_or(vec!["FLUSHALL".into()], |way| ways_to_set(&tag, "new")[way].clone());
        assert_eq!(wire.call(&format!("SET {{{tag}}} first")), ok());
        *link.stalls_at.lock().unwrap() = Some(b"delayed");
        wire.stream.write_all(&encode(late)).unwrap();
        eventually("the write stalls", || link.stalled.load(SeqCst) > 0);
        *link.stalls_at.lock().unwrap() = Some(WORD);
        thread::sleep(TIME_OUT);
        direct.call(&format!("DEL {{{tag}}} {{{tag}}}delayed"));
        link.deliver_and_go_on();
        eventually("the word stalls", || link.stalled.load(SeqCst) > 1);
        *link.stalls_at.lock().unwrap() = None;

        wire.stream.shutdown(Shutdown::Write).unwrap();
        direct.stream.write_all(&encode(&newer)).unwrap();
        // Time for it to pass, if it would.
        thread::sleep(TIME_OUT / 2);
        link.deliver_and_go_on();
        assert_eq!(direct.receive().unwrap(), ok());
        while wire.receive().is_ok() {}
        assert_ne!(direct.call(&format!("GET {{{tag}}}")), bulk("delayed"), "{newer:?} passed {late:?}");
    }
}

#[test]
fn a_flush_does_not_pass_a_write_that_is_being_saved() {
    let mut cluster = Cluster::start(1, 1);
    cluster.await_plan();
    let (mut wire, mut next) = (cluster.connect(0), cluster.connect(0));
    assert_eq!(wire.call("SET k first"), ok());
    assert_eq!(wire.call("FLUSHALL"), ok());
    let memory = Vec::from_iter(cluster.fleet.ids().filter(|node| !node.is_compute()));
    memory.iter().for_each(|&node| cluster.fleet.freeze(node).unwrap());
    wire.stream.write_all(&encode(&Vec::from_iter((0..256).map(|key| format!("SET k{key} old"))))).unwrap();
    thread::sleep(TIME_OUT);
    wire.stream.shutdown(Shutdown::Write).unwrap();
    next.stream.write_all(&encode(&["FLUSHALL"])).unwrap();
    thread::sleep(TIME_OUT / 2);
    memory.iter().for_each(|&node| cluster.fleet.thaw(node).unwrap());
    assert_eq!(next.receive().unwrap(), ok());
    while wire.receive().is_ok() {}
    assert_eq!(next.call("DBSIZE"), tenure_resp::Value::Integer(0));
}
