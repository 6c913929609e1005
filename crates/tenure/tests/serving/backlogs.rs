//! The budget traps no key: what could be built can be listed, trimmed and removed.

use std::collections::BTreeSet;
use std::io::Write;

use bytes::BytesMut;
use tenure_resp::{Value, write_request};

use crate::support::*;

fn roomy_cluster() -> Cluster {
    Cluster::start_with(|config| (config.compute_nodes, config.memory_bytes) = (1, 192 << 20))
}

fn ask(wire: &mut Wire, words: &[&str]) -> Value {
    let mut request = BytesMut::new();
    write_request(&mut request, words);
    wire.stream.write_all(&request).unwrap();
    wire.receive().unwrap()
}

/// Runs `body` for each `n` from 1 to `count`, `at_once` in a script.
fn repeat(wire: &mut Wire, count: usize, at_once: usize, body: &str) {
    let script = format!("local r = redis.call for n = ARGV[1] + 1, ARGV[1] + {at_once} do {body} end");
    for done in (0..count).step_by(at_once) {
        assert_eq!(ask(wire, &["EVAL", &script, "1", "{q}", &done.to_string()]), Value::Null);
    }
}

fn items(reply: Value) -> Vec<Value> {
    let Value::Array(items) = reply else { panic!("{reply:?}") };
    items
}

fn distinct(names: &[Value]) -> usize {
    BTreeSet::from_iter(names.iter().map(Value::as_text)).len()
}

/// S99 and S100. The jobs have more names than a script may have keys, and longer values than it may hold.
#[test]
fn one_script_deletes_a_backlog_of_jobs() {
    let cluster = roomy_cluster();
    let mut wire = cluster.connect(0);
    repeat(&mut wire, 1600, 20, "r('SETRANGE', '{q}' .. n, 100000, 'x') r('ZADD', '{q}', n, n)");
    assert_eq!(wire.call("RPUSH {q}77:1 line"), Value::Integer(1));
    let clear = "local deleted = 0
        for _, id in ipairs(redis.call('ZREVRANGE', KEYS[1], 10, -1)) do
          local job, names = KEYS[1] .. id, {}
          for n = 1, 90 do names[n] = job .. ':' .. n end
          redis.call('STRLEN', job)
          deleted = deleted + redis.call('DEL', job, unpack(names))
        end
        redis.call('SET', '{q}5:1', 'new')
        return {deleted, redis.call('ZREMRANGEBYRANK', KEYS[1], 0, -11), redis.call('EXISTS', '{q}5', '{q}5:1')}";
    assert_eq!(items(ask(&mut wire, &["EVAL", clear, "1", "{q}"])), [1591, 1590, 1].map(Value::Integer));
    assert_eq!(wire.call("DBSIZE"), Value::Integer(12));
}

/// S100.
#[test]
fn a_script_has_time_for_as_long_as_it_deletes_keys() {
    let cluster = Cluster::start(1, 1);
    let (mut wire, keys) = (cluster.connect(0), Vec::from_iter((0..30_000).map(|key| format!("{{q}}{key}"))));
    assert_eq!(wire.call(&format!("MSET {} v", keys.join(" v "))), ok());
    let mut run = |script| {
        let words = ["EVAL", script, "30000"].into_iter().chain(keys.iter().map(String::as_str));
        ask(&mut wire, &Vec::from_iter(words))
    };
    let endless = "while true do redis.call('DEL', KEYS[1]) redis.call('SET', KEYS[1], 'v') end";
    assert_eq!(error_code(&run(endless)), Some("ERR"));
    let steady = "local n = 0 for _, key in ipairs(KEYS) do n = n + redis.call('DEL', key) for _ = 1, 1500 do end end return n";
    assert_eq!(run(steady), Value::Integer(30_000));
}

#[test]
fn a_transaction_is_charged_once_for_each_script() {
    let mut cluster = Cluster::start(1, 1);
    let (_, any_key) = cluster.add_with_port("--any-key-listen");
    cluster.wait_until_all_have_slots();
    let mut wire = Wire::connect(any_key);
    let name = ask(
        &mut wire,
        &["SCRIPT", "LOAD", &format!("return redis.call('INCR', KEYS[1]) --{}", "x".repeat(50_000))],
    );
    for key in ["a", "b", "c", "d", "e", "f"] {
        let calls = vec![format!("EVALSHA {} 1 {key}", name.as_text().unwrap()); 1000];
        let commands = [vec!["MULTI".into()], calls, vec!["EXEC".into()]].concat();
        assert_eq!(items(wire.pipeline(&commands).unwrap().pop().unwrap()).pop(), Some(Value::Integer(1000)));
    }
}

#[test]
fn a_few_large_members_can_be_listed_and_removed() {
    for (addition, scan) in [("'HSET', '{q}', n, long", "HSCAN"), ("'ZADD', '{q}', n, n .. long", "ZSCAN")] {
        let cluster = roomy_cluster();
        let (mut wire, count) = (cluster.connect(0), if scan == "HSCAN" { 170 } else { 110 });
        repeat(&mut wire, count, 1, &format!("local long = ('x'):rep(500000) r({addition})"));
        for wanted in [5, 1000] {
            let (mut cursor, mut names) = ("0".to_owned(), Vec::new());
            while names.is_empty() || cursor != "0" {
                let mut page = items(wire.call(&format!("{scan} {{q}} {cursor} COUNT {wanted}")));
                names.extend(items(page.remove(1)).into_iter().step_by(2));
                cursor = page[0].as_text().unwrap().into();
            }
            assert_eq!((names.len(), distinct(&names)), (count, count));
        }
        if scan == "HSCAN" {
            assert_eq!(distinct(&items(wire.call("HKEYS {q}"))), count);
            assert_eq!(distinct(&items(wire.call("HRANDFIELD {q} 160"))), 160);
            let names = String::from_iter((1..count).map(|name| format!(" {name}")));
            assert_eq!(wire.call(&format!("HDEL {{q}}{names}")), Value::Integer(count as i64 - 1));
        }
    }
}

#[test]
fn half_of_a_collection_can_be_drawn_at_random() {
    let cluster = roomy_cluster();
    let mut wire = cluster.connect(0);
    for first in (0..100_000).step_by(5000) {
        let members = String::from_iter((first..first + 5000).map(|n| format!(" {n} user:{n}")));
        for addition in ["SADD set", "ZADD sorted", "HSET hash"] {
            assert!(wire.call(&format!("{addition}{members}")).as_integer() >= Some(5000));
        }
    }
    for draw in ["SRANDMEMBER set", "SPOP set", "ZRANDMEMBER sorted", "HRANDFIELD hash"] {
        assert_eq!(distinct(&items(wire.call(&format!("{draw} 50000")))), 50_000, "{draw}");
    }
    assert_eq!(wire.call("SCARD set"), Value::Integer(150_000));
}

#[test]
fn a_consumer_and_a_group_with_a_backlog_can_be_removed() {
    let cluster = roomy_cluster();
    // Long names make a shorter backlog enough.
    let (mut wire, group) = (cluster.connect(0), "g".repeat(200));
    assert_eq!(wire.call(&format!("XGROUP CREATE {{q}} {group} 0 MKSTREAM")), ok());
    let read = format!("r('XREADGROUP', 'GROUP', '{group}', n / 50 % 2, 'STREAMS', '{{q}}', '>')");
    repeat(
        &mut wire,
        160_000,
        1000,
        &format!("r('XADD', '{{q}}', '*', 'n', n) if n % 50 == 0 then {read} end"),
    );
    assert_eq!(wire.call(&format!("XGROUP DELCONSUMER {{q}} {group} 0")), Value::Integer(80_000));
    assert_eq!(items(wire.call(&format!("XPENDING {{q}} {group}")))[0], Value::Integer(80_000));
    repeat(
        &mut wire,
        60_000,
        1000,
        &format!("r('XADD', '{{q}}', '*', 'n', n) if n % 50 == 0 then {read} end"),
    );
    assert_eq!(wire.call(&format!("XGROUP DESTROY {{q}} {group}")), Value::Integer(1));
    assert_eq!(wire.call(&format!("XGROUP CREATE {{q}} {group} 0")), ok());
    assert_eq!(items(wire.call(&format!("XPENDING {{q}} {group}")))[0], Value::Integer(0));
    assert_eq!(wire.call("XLEN {q}"), Value::Integer(220_000));
}
