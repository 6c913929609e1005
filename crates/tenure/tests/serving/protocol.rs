use std::collections::BTreeSet;
use std::io::Write;
use std::net::Shutdown;

use tenure_resp::Value;

use crate::support::*;

#[test]
fn pipelined_replies_keep_their_order_across_nodes() {
    let mut cluster = Cluster::start(1, 2);
    let mut wire = Wire::connect(cluster.add_with_port("--any-key-listen").1);
    let (mut commands, mut expected) = (Vec::new(), Vec::new());
    for round in 0..3000 {
        let key = round % 97;
        commands.extend([format!("SET k{key} {round}"), format!("INCR k{key}"), format!("ECHO {round}")]);
        commands.push(format!("GET k{key}"));
        expected.extend([
            ok(),
            Value::Integer(round + 1),
            bulk(round.to_string()),
            bulk((round + 1).to_string()),
        ]);
    }
    assert!(wire.pipeline(&commands).unwrap() == expected);
    assert!(wire.counter("forwarded_requests") > 0);
    assert!(wire.counter("total_commands_processed") >= 12_000);
}

#[test]
fn a_client_can_shake_hands_in_either_protocol() {
    let cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    assert_eq!(error_code(&wire.call("HELLO 4")), Some("NOPROTO"));
    assert_eq!(field(&wire.call("HELLO 3 SETNAME me"), "proto"), &Value::Integer(3));
    assert_eq!(wire.call("CLIENT GETNAME"), bulk("me"));
    for command in ["CLIENT SETINFO LIB-NAME test", "SELECT 0", "READONLY", "ASKING"] {
        assert_eq!(wire.call(command), ok(), "{command}");
    }
    let listed = wire.call("CLIENT LIST NAME me");
    assert!([" name=me ", " db=0 "].iter().all(|field| listed.as_text().unwrap().contains(field)));
    for command in ["CLIENT MAINT_NOTIFICATIONS on", "SELECT 16", "NONSENSE", "GET", "CONFIG SET save 1"] {
        assert_eq!(error_code(&wire.call(command)), Some("ERR"), "{command}");
    }
    assert_eq!(field(&wire.call("CONFIG GET append*"), "appendonly"), &bulk("yes"));
    assert_eq!(wire.call("CLUSTER KEYSLOT foo"), Value::Integer(12182));
    assert_eq!(error_code(&wire.call("MGET a b")), Some("CROSSSLOT"));
    assert_eq!(wire.call("RESET"), status("RESET"));
    assert_eq!(field(&wire.call("HELLO"), "proto"), &Value::Integer(2));
    assert_eq!(wire.pipeline(&["SET k v", "QUIT"]).unwrap(), [ok(), ok()]);
    assert!(wire.is_closed());
}

#[test]
fn replies_owed_are_sent_before_a_connection_ends() {
    let cluster = Cluster::start(1, 1);
    let mut half_closed = cluster.connect(0);
    half_closed.stream.write_all(b"SET k v\r\nGET k\r\n").unwrap();
    half_closed.stream.shutdown(Shutdown::Write).unwrap();
    assert_eq!([half_closed.receive().unwrap(), half_closed.receive().unwrap()], [ok(), bulk("v")]);
    assert!(half_closed.is_closed());

    let mut malformed = cluster.connect(0);
    malformed.stream.write_all(b"SET k w\r\n*1\r\nnonsense\r\nSET k x\r\n").unwrap();
    assert_eq!(malformed.receive().unwrap(), ok());
    assert_eq!(error_code(&malformed.receive().unwrap()), Some("ERR"));
    assert!(malformed.is_closed());

    let mut browser = cluster.connect(0);
    browser.stream.write_all(b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET k y\r\n").unwrap();
    assert_eq!(error_code(&browser.receive().unwrap()), Some("ERR"));
    assert!(browser.is_closed());
    assert_eq!(cluster.connect(0).call("GET k"), bulk("w"));
}

#[test]
fn a_password_guards_commands_and_the_peer_protocol() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "current\nprevious\n").unwrap();
    let cluster = Cluster::start_with(|config| {
        config.compute_nodes = 1;
        config.compute_flags = vec!["--password-file".into(), file.path().to_str().unwrap().into()];
        config.client.password = Some("current".into());
    });
    let mut wire = cluster.connect(0);
    for command in ["GET k", "INFO", "CLUSTER SLOTS", "HELLO 3", "MULTI"] {
        assert_eq!(error_code(&wire.call(command)), Some("NOAUTH"), "{command}");
    }
    for command in
        ["AUTH wrong", "AUTH current\0", "AUTH ", "AUTH other current", "HELLO 3 AUTH default wrong"]
    {
        assert_eq!(error_code(&wire.call(command)), Some("WRONGPASS"), "{command}");
    }
    assert_eq!(wire.pipeline(&["AUTH previous", "SET k v"]).unwrap(), [ok(), ok()]);
    wire.call("RESET");
    assert_eq!(error_code(&wire.call("GET k")), Some("NOAUTH"));

    assert_eq!(error_code(&cluster.connect(0).call("TENURE.PEER 99 0123456789abcdef")), Some("ERR"));
    let mut informed = cluster.connect(0);
    informed.call("AUTH previous");
    let callee = informed.pool_and_node();
    for stranger in [[callee[0] ^ 1, callee[1]], [callee[0], callee[1] ^ 1]] {
        let mut lost = cluster.connect(0);
        lost.stream.write_all(&peer_hello(7, stranger)).unwrap();
        assert_eq!(error_code(&lost.receive().unwrap()), Some("WRONGNODE"));
    }
    wire.stream.write_all(&peer_hello(7, callee)).unwrap();
    std::io::Read::read_exact(&mut wire.stream, &mut [0; 17]).unwrap();
    wire.stream.write_all(&[0; 32]).unwrap();
    assert_eq!(error_code(&wire.receive().unwrap()), Some("ERR"));
    assert!(wire.is_closed());
}

#[test]
fn redirects_and_every_form_of_the_map_agree() {
    let cluster = Cluster::start(3, 1);
    let mut wires = [0, 1, 2].map(|node| cluster.connect(node));
    eventually("the nodes agree, and redirect as their maps say", || {
        let owner = wires[0].named_for("foo").unwrap();
        let maps = wires.each_mut().map(|wire| wire.call("CLUSTER SLOTS"));
        let redirects_rightly = |node: usize| {
            moved_to(&wires[node].call("GET foo"))
                == Some(owner).filter(|&owner| owner != cluster.address(node))
        };
        maps[0] == maps[1] && maps[1] == maps[2] && (0..3).all(redirects_rightly)
    });
    let id = wires[1].call("CLUSTER MYID");
    let nodes = wires[1].call("CLUSTER NODES");
    let lines: Vec<&str> = nodes.as_text().unwrap().lines().collect();
    assert_eq!(lines.len(), 3);
    assert!(lines.iter().all(|line| line.contains("myself") == line.starts_with(id.as_text().unwrap())));
    let shards = wires[1].call("CLUSTER SHARDS");
    let bounds = shards
        .as_array()
        .unwrap()
        .iter()
        .flat_map(|shard| field(shard, "slots").as_array().unwrap().chunks(2));
    let covered: i64 =
        bounds.map(|pair| pair[1].as_integer().unwrap() - pair[0].as_integer().unwrap() + 1).sum();
    assert_eq!(covered, 16384);
}

#[test]
fn the_any_key_port_counts_scans_and_flushes_the_whole_cluster() {
    let mut cluster = Cluster::start(1, 1);
    let mut wire = Wire::connect(cluster.add_with_port("--any-key-listen").1);
    let mut commands: Vec<String> = (0..1000).map(|key| format!("SET k{key} v")).collect();
    commands.push("HSET hash field v".into());
    assert!(wire.pipeline(&commands).unwrap().iter().all(|reply| error_code(reply).is_none()));
    eventually("all keys are counted", || wire.call("DBSIZE") == Value::Integer(1001));
    eventually("the nodes' counts add up", || {
        (0..2).map(|node| cluster.connect(node).call("DBSIZE").as_integer().unwrap()).sum::<i64>() == 1001
    });

    let mut scan = |options: &str| {
        let (mut cursor, mut keys) = ("0".to_owned(), BTreeSet::new());
        loop {
            let page = wire.call(&format!("SCAN {cursor} {options}"));
            let [next, found] = page.as_array().unwrap() else { panic!("{page:?}") };
            keys.extend(found.as_array().unwrap().iter().cloned());
            cursor = next.as_text().unwrap().to_owned();
            if cursor == "0" {
                return keys;
            }
        }
    };
    assert_eq!(scan("COUNT 7").len(), 1001);
    assert_eq!(scan("MATCH k99? COUNT 500").len(), 10);
    assert_eq!(scan("TYPE hash"), BTreeSet::from([bulk("hash")]));
    let replies = wire.pipeline(&["SET last v", "FLUSHALL", "GET last", "GET k1", "DBSIZE"]).unwrap();
    assert_eq!(replies, [ok(), ok(), Value::Null, Value::Null, Value::Integer(0)]);
}
