//! Exports into `valkey-server`, and into another cluster.

use tenure_conformance::{Server, Valkey, assert_same_keys};
use tenure_fleet::NodeId;
use tenure_resp::Value;

use crate::paging::{insist, many};
use crate::{Cluster, assert_ends};

const FAR_MS: u64 = 99_999_999_999_999;

/// Keys of every type, small and large. Returns their names.
fn fill(server: &mut impl Server) -> Vec<String> {
    let mut commands = Vec::new();
    for (size, count) in [("small", 3), ("large", 9000)] {
        let numbers = || 0..count;
        commands.extend([
            many(&format!("ZADD zset:{size} -inf low"), numbers(), |number| {
                format!("{} {number}", f64::from(number) / 7.0)
            }),
            many(&format!("SADD set:{size}"), numbers(), |number| format!("member:{number}")),
            many(&format!("RPUSH list:{size}"), numbers(), |number| format!("{}", number * 7919 % 1000)),
            many(&format!("HSET hash:{size}"), numbers(), |number| format!("{number} value")),
            many(&format!("HSET fading:{size}"), numbers(), |number| format!("{number} value")),
            format!("HPEXPIREAT fading:{size} {FAR_MS} FIELDS 3 0 1 2"),
            format!("PEXPIREAT zset:{size} {FAR_MS}"),
        ]);
    }
    commands.extend((1..=60).map(|number| format!("XADD stream {number}-1 n {}", "y".repeat(3000))));
    commands.extend(
        [
            "XGROUP CREATE stream first 0",
            "XGROUP CREATE stream second $",
            "XGROUP CREATECONSUMER stream second idle",
            "XREADGROUP GROUP first reader COUNT 10 STREAMS stream >",
            // Entries that are pending and gone, before the first and after it.
            "XTRIM stream MINID 3",
            "XDEL stream 5-1 60-1",
            "XGROUP CREATE empty only $ MKSTREAM",
            "SET plain value",
            &format!("SET expiring value PXAT {FAR_MS}"),
        ]
        .map(String::from),
    );
    for command in commands {
        assert!(!matches!(insist(server, &command), Value::Error(_)), "{command:.60}");
    }
    let keys = insist(server, "KEYS *");
    keys.as_array().unwrap().iter().map(|key| key.as_text().unwrap().to_owned()).collect()
}

#[test]
fn every_type_is_exported_to_another_cluster_and_from_there_to_valkey() {
    let (first, second, valkey) = (Cluster::start(4), Cluster::start(8), Valkey::start(&[]));
    let keys = fill(&mut first.connect());
    let [itself, other] =
        [&first, &second].map(|cluster| cluster.fleet.address(NodeId::Compute(1)).unwrap().to_string());
    assert_ends(&first.run(&["export", "--to", &itself, "--overwrite"]), 1, "the same cluster");
    assert_ends(&first.run(&["export", "--to", &other]), 0, "Exported 14 keys");
    assert_ends(&first.run(&["export", "--to", &other]), 1, "already holds keys");

    let (mut theirs, address) = (valkey.connect(), valkey.address().to_string());
    theirs.say("SADD set:large stale");
    theirs.say("SET list:small stale");
    assert_ends(&second.run(&["export", "--to", &address]), 1, "already holds keys");
    assert_ends(&second.run(&["export", "--to", &address, "--overwrite"]), 0, "Exported 14 keys");
    assert_same_keys(&keys, &mut first.connect(), &mut theirs);
    assert_eq!(theirs.say("DBSIZE"), Value::Integer(14));
    let deadlines = "HPEXPIRETIME fading:large FIELDS 2 2 3";
    assert_eq!(theirs.say(deadlines), first.connect().say(deadlines));

    theirs.say("CONFIG SET maxmemory 1");
    assert_ends(&second.run(&["export", "--to", &address, "--overwrite"]), 1, "OOM");
}
