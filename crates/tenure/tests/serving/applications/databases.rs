use std::io::Write;
use std::net::Shutdown;
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::{SLOT_COUNT, Value, key_slot, write_request};

use super::{send, ways_in, with_gateway, words};
use crate::order::Takeover;
use crate::support::{Cluster, Wire, bulk, encode, error_code, eventually, ok};

fn call_with(wire: &mut Wire, before: &str, key: &[u8], after: &str) -> Value {
    let [before, after] = [before, after].map(|text| text.split_terminator(' ').map(str::as_bytes));
    let mut request = BytesMut::new();
    write_request(&mut request, &Vec::from_iter(before.chain([key]).chain(after)));
    wire.stream.write_all(&request).unwrap();
    wire.receive().unwrap()
}

#[test]
fn a_numbered_database_has_no_slots_on_any_way_in() {
    let (mut cluster, gateway) = with_gateway(2);
    let mut main = Wire::connect(gateway.address());
    assert_eq!(main.call("SET a main"), ok());
    let refusal = main.call("MSET a 1 b 2");
    assert!(format!("{refusal:?}").contains("SELECT a database"), "{refusal:?}");
    for mut wire in ways_in(&mut cluster, &gateway).map(Wire::connect) {
        assert_eq!(wire.call("CLIENT SETINFO LIB-NAME redis-py"), ok());
        for database in 1..16 {
            let commands = [
                &format!("SELECT {database}"),
                "GET a",
                "MSET a 1 b 2",
                "MULTI",
                "RENAME a c",
                "GETDEL b",
                "EXEC",
                "KEYS *",
            ];
            let replies = wire.pipeline(&commands).unwrap();
            assert_eq!(replies[1], Value::Null);
            assert_eq!(replies[6..], [Value::Array(vec![ok(), bulk("2")]), words("c")]);
        }
    }
    assert_eq!(
        main.pipeline(&["GET a", "KEYS *", "DBSIZE"]).unwrap(),
        [bulk("main"), words("a"), Value::Integer(1)]
    );
}

#[test]
fn no_name_reaches_another_database_or_the_catalog() {
    const CATALOG: &[u8] = b"\xffdb{16}\xffcatalog";
    let (cluster, gateway) = with_gateway(1);
    for address in [gateway.address(), cluster.address(0)] {
        let [mut main, mut first] = [address; 2].map(Wire::connect);
        let load = "FUNCTION LOAD REPLACE #!lua\tname=l\nredis.register_function('f',function()return(1)end)";
        assert_eq!(first.pipeline(&[load, "SELECT 1", "SET a first"]).unwrap(), [bulk("l"), ok(), ok()]);
        for name in [b"\xffdb{1}\xffa", CATALOG, b"\xfftenure{1}used"] {
            let alone = Value::Array(vec![Value::Bulk(Bytes::from(name))]);
            for wire in [&mut main, &mut first] {
                assert_eq!(call_with(wire, "GET", name, ""), Value::Null);
                assert_eq!(call_with(wire, "SET", name, "other"), ok());
                assert_eq!(call_with(wire, "GET", name, ""), bulk("other"));
                assert_eq!(wire.call("KEYS ??*"), alone);
                assert_eq!(call_with(wire, "EVAL return(KEYS) 1", name, ""), alone);
                let delete = "EVAL return(redis.call('DEL',KEYS[1])) 1";
                assert_eq!(call_with(wire, delete, name, ""), Value::Integer(1));
            }
        }
        let from_script = "EVAL return(redis.call('TENURE.LOAD',ARGV[1],0,0,'')) 1 {16}";
        for (before, after) in [("TENURE.LOAD", "0 0 x"), (from_script, "")] {
            assert_eq!(error_code(&call_with(&mut main, before, CATALOG, after)), Some("ERR"));
        }
        assert_eq!(first.pipeline(&["GET a", "FCALL f 0"]).unwrap(), [bulk("first"), Value::Integer(1)]);
    }
}

#[test]
fn database_0_is_counted_alone_while_others_are_begun_and_written() {
    let (cluster, gateway) = with_gateway(1);
    let (mut main, mut other) = (Wire::connect(gateway.address()), cluster.connect(0));
    assert_eq!(main.call("SET a main"), ok());
    for database in 1..16 {
        let replies =
            main.pipeline(&[&format!("SELECT {database}"), "SET a 1", "SELECT 0", "DBSIZE"]).unwrap();
        assert_eq!(replies[3], Value::Integer(1));
    }
    for write in ["SELECT 1"].iter().chain(["MSET b 1 c 1", "DEL b c"].iter().cycle().take(100)) {
        send(&mut other, write);
        assert_eq!(main.call("DBSIZE"), Value::Integer(1));
        other.receive().unwrap();
    }
}

/// The pool has one copy, so the catalog is out of reach for as long as its memory node is frozen.
#[test]
fn a_databases_first_write_needs_no_catalog() {
    let Takeover { mut cluster, .. } = Takeover::prepare(Duration::ZERO);
    let gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default()).unwrap();
    let home = |database: u8| key_slot(database.to_string().as_bytes()) / (SLOT_COUNT / 2);
    let select = format!("SELECT {}", (1..16).find(|&it| home(it) != home(16)).unwrap());
    let last_reply = |commands: &[&str]| {
        Wire::connect(gateway.address()).pipeline(&[&[&*select], commands].concat()).unwrap().pop().unwrap()
    };
    cluster.fleet.freeze(NodeId::Memory(home(16).into())).unwrap();
    eventually("it is written", || last_reply(&["SET a 1"]) == ok());
}

#[test]
fn a_client_that_adds_up_the_nodes_answers_gets_no_numbered_database_twice() {
    let mut cluster = Cluster::start(2, 1);
    cluster.wait_until_all_have_slots();
    for (library, answers) in [("node-redis", 1), ("GlideJS", 1), ("rides", 1), ("", 1), ("redis-py", 2)] {
        let declaration = format!("CLIENT SETINFO LIB-NAME {library}");
        let greeting = [if library.is_empty() { "SELECT 0" } else { &declaration }, "SELECT 1"];
        let mut wires = [0, 1].map(|node| cluster.connect(node));
        wires.iter_mut().for_each(|wire| assert_eq!(wire.pipeline(&greeting).unwrap(), [ok(), ok()]));
        for question in ["DBSIZE", "KEYS *", "SCAN 0"] {
            eventually("the nodes agree on which of them lists keys", || {
                wires.iter_mut().map(|wire| wire.call(question)).filter(|it| error_code(it).is_none()).count()
                    == answers
            });
        }
    }
}

#[test]
fn a_command_that_waited_for_its_turn_and_then_for_a_hang_up_keeps_its_key() {
    let mut cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    assert_eq!(wire.call("SELECT 1"), ok());
    (0..3).for_each(|node| cluster.fleet.freeze(NodeId::Memory(node)).unwrap());
    wire.stream.write_all(&encode(&["RPUSH jobs a", "BLPOP jobs 1"])).unwrap();
    sleep(Duration::from_millis(300));
    (0..3).for_each(|node| cluster.fleet.thaw(NodeId::Memory(node)).unwrap());
    let replies = [(); 2].map(|()| wire.receive().unwrap());
    assert_eq!(replies, [Value::Integer(1), Value::Array(vec![bulk("jobs"), bulk("a")])]);
}

#[test]
fn at_a_gateway_a_late_write_in_a_numbered_database_waits_for_its_hang_up() {
    let (_cluster, gateway) = with_gateway(1);
    let connect = || {
        let mut wire = Wire::connect(gateway.address());
        assert_eq!(wire.call("SELECT 1"), ok());
        wire
    };
    let (mut current, write) = (connect(), format!("SET key {}", "x".repeat(2000)));
    eventually("each write that a hang-up follows closely is refused", || {
        let late = [(); 8].map(|()| connect());
        sleep(Duration::from_millis(200));
        let try_one = |mut wire: Wire| {
            assert_eq!(current.call("SET key new"), ok());
            let began = Instant::now();
            send(&mut wire, &write);
            sleep(Duration::from_millis(1));
            wire.stream.shutdown(Shutdown::Write).unwrap();
            let (is_close, reply) = (began.elapsed() < Duration::from_millis(2), wire.receive().unwrap());
            is_close.then(|| error_code(&reply).is_some())
        };
        let are_refused = Vec::from_iter(late.into_iter().filter_map(try_one));
        are_refused.len() >= 4 && !are_refused.contains(&false)
    });
}
