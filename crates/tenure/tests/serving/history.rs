//! `TENURE.CHANGES`, as a reader sees it on each kind of port.

use std::net::SocketAddr;
use std::time::{SystemTime, UNIX_EPOCH};

use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::{Value, key_slot};

use crate::support::{Cluster, Wire, bulk, error_code, eventually, moved_to, ok};

/// Of the partition that has the tag `{t}`.
struct Reader {
    address: SocketAddr,
    cursor: String,
}

/// Follows redirections, and asks again while the slot has no owner.
fn insist(mut address: SocketAddr, commands: &[String]) -> Value {
    let mut last = Value::Null;
    eventually("the slot's owner answers", || {
        let Ok(mut replies) = Wire::connect(address).pipeline(commands) else { return false };
        address = replies.iter().find_map(moved_to).unwrap_or(address);
        last = replies.pop().unwrap();
        !matches!(error_code(&last), Some("MOVED" | "TRYAGAIN" | "EXECABORT"))
    });
    last
}

impl Reader {
    fn at_a_snapshot(address: SocketAddr) -> Reader {
        let page = insist(address, &[format!("TENURE.SNAPSHOT {} 7 0 0 WITHCURSOR", key_slot(b"t"))]);
        let Some([_, _, cursor]) = page.as_array() else { panic!("{page:?}") };
        Reader { address, cursor: cursor.as_text().unwrap().to_owned() }
    }

    /// Each batch's second and changes.
    fn catch_up(&mut self) -> Vec<(i64, Vec<Value>)> {
        let mut heard = Vec::new();
        loop {
            let (slot, cursor) = (key_slot(b"t"), &self.cursor);
            let page = insist(self.address, &[format!("TENURE.CHANGES {slot} 7 {cursor} 1 KEEP {cursor}")]);
            let Some([cursor, time, batches]) = page.as_array() else { panic!("{page:?}") };
            self.cursor = cursor.as_text().unwrap().to_owned();
            for batch in batches.as_array().unwrap() {
                let Some([second, changes]) = batch.as_array() else { panic!("{batch:?}") };
                heard.push((second.as_integer().unwrap(), changes.as_array().unwrap().to_vec()));
            }
            if *time != Value::Integer(-1) {
                return heard;
            }
        }
    }

    fn changes(&mut self) -> Vec<Vec<Value>> {
        self.catch_up().into_iter().map(|(_, changes)| changes).collect()
    }
}

fn string(key: &str, deadline_ms: i64, value: Option<&str>) -> Value {
    Value::Array(vec![
        bulk(key),
        Value::Integer(0),
        Value::Integer(deadline_ms),
        value.map_or(Value::Null, bulk),
    ])
}

fn run(address: SocketAddr, commands: &[&str]) -> Value {
    insist(address, &Vec::from_iter(commands.iter().map(|command| command.to_string())))
}

fn unix_second() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64
}

#[test]
fn every_port_gives_the_same_whole_batches_with_their_times() {
    let mut cluster = Cluster::start(1, 1);
    let any_key = cluster.add_with_port("--any-key-listen").1;
    cluster.wait_until_all_have_slots();
    let gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default()).unwrap();
    assert_eq!(run(any_key, &["SET {t}before 0"]), ok());
    let mut readers = [cluster.address(0), any_key, gateway.address()].map(Reader::at_a_snapshot);
    assert!(readers.iter_mut().all(|reader| reader.catch_up().is_empty()));

    let (began, long) = (unix_second(), "x".repeat(1 << 20));
    run(any_key, &["SET {t}a 1 PXAT 4000000000000"]);
    run(any_key, &["MULTI", &format!("SET {{t}}b {long}"), "DEL {t}before", "EXEC"]);
    let expected = [
        vec![string("{t}a", 4_000_000_000_000, Some("1"))],
        vec![string("{t}b", 0, Some(&long)), string("{t}before", 0, None)],
    ];
    for reader in &mut readers {
        let (seconds, changes): (Vec<_>, Vec<_>) = reader.catch_up().into_iter().unzip();
        assert!(changes == expected);
        // A late move may take the partition to a node that has had no reader.
        assert!(seconds.iter().all(|second| *second == -1 || (began - 1..=unix_second()).contains(second)));
    }

    let fields = String::from_iter((0..2000).map(|field| format!(" field:{field} {field:040}")));
    assert_eq!(run(any_key, &[&format!("HSET {{t}}hash{fields}")]), Value::Integer(2000));
    let [changes] = &readers[2].changes()[..] else { panic!("a head and its pages are one batch") };
    let (heads, pages): (Vec<_>, Vec<_>) =
        changes.iter().partition(|change| change.as_array().unwrap().len() == 4);
    assert!(heads.len() == 1 && heads[0].as_array().unwrap()[0] == bulk("{t}hash") && pages.len() > 1);
}

#[test]
fn a_cursor_outlasts_every_node_that_gave_it_out() {
    let mut cluster = Cluster::start(1, 1);
    let mut reader = Reader::at_a_snapshot(cluster.address(0));
    for node in 0..2 {
        assert_eq!(run(reader.address, &[&format!("SET {{t}}{node} kept")]), ok());
        let next = cluster.fleet.add_compute().unwrap();
        cluster.fleet.wait_until_ready().unwrap();
        let last = NodeId::Compute(node);
        if node == 0 { cluster.fleet.terminate(last) } else { cluster.fleet.kill(last) }.unwrap();
        reader.address = cluster.fleet.address(next).unwrap();
        eventually("the next node has the slot", || {
            Wire::connect(reader.address).call(&format!("GET {{t}}{node}")) == bulk("kept")
        });
    }
    let mut heard = reader.changes().concat();
    // An heir may repeat the last batch.
    heard.dedup();
    assert_eq!(heard, ["{t}0", "{t}1"].map(|key| string(key, 0, Some("kept"))));
}

#[test]
fn a_bad_cursor_gets_a_clear_error() {
    let (cluster, other) = (Cluster::start(1, 1), Cluster::start(1, 1));
    let [own, foreign] = [&cluster, &other].map(|cluster| Reader::at_a_snapshot(cluster.address(0)).cursor);
    let (slot, changed) = (key_slot(b"t"), own.replacen("01", "02", 1));
    let far_slot = (slot + 8192) % 16384;
    for (arguments, error) in [
        (format!("{slot} 1 {foreign} 100"), "ERR the cursor is damaged, or is of another pool"),
        (format!("{slot} 1 {changed} 100"), "ERR the cursor is damaged"),
        (format!("{slot} 1 {} 100", &own[2..]), "ERR the cursor is damaged"),
        (format!("{slot} 1 {} 100", own.repeat(10)), "ERR the cursor is damaged"),
        (format!("{slot} 1 $ 100 KEEP 0"), "ERR the cursor is damaged"),
        (format!("{far_slot} 1 {own} 100"), "ERR the cursor is of another slot's partition"),
        (format!("{slot} 1 {own} 100 KEEP"), "ERR syntax error"),
        (format!("{slot} 1 {own} -1"), "ERR value is not an integer"),
        (format!("16384 1 {own} 100"), "ERR value is not an integer"),
    ] {
        let reply = insist(cluster.address(0), &[format!("TENURE.CHANGES {arguments}")]);
        assert!(
            matches!(&reply, Value::Error(text) if text.starts_with(error.as_bytes())),
            "{arguments}: {reply:?}"
        );
    }
    let end = insist(cluster.address(0), &[format!("TENURE.CHANGES {slot} 1 $ 100")]);
    assert_eq!(end.as_array().unwrap()[0], bulk(own));
}
