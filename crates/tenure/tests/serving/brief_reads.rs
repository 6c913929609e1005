//! S28: a run of `GET`s is answered as each would be alone, whatever its keys hold and however its bytes are cut.

use std::io::Write;

use tenure_resp::Value;

use crate::support::*;

#[test]
fn a_run_of_gets_meets_every_kind_of_key_and_its_own_writes() {
    let cluster = Cluster::start(1, 1);
    cluster.await_plan();
    for (protocol, piece_bytes) in [(2, 1 << 20), (3, 1 << 20), (2, 61)] {
        let (mut wire, mut requests, mut expected) = (cluster.connect(0), Vec::new(), Vec::new());
        wire.call(&format!("HELLO {protocol}"));
        wire.call("RPUSH list a");
        let wrong_type = wire.call("STRLEN list");
        assert_eq!(error_code(&wrong_type), Some("WRONGTYPE"));
        for key in [1, 40, 41, 255, 256].map(|length| "k".repeat(length)) {
            for (length, lifetime) in [(1, ""), (1000, " EX 1000"), (8000, ""), (20_000, "")] {
                let (get, value) = (format!("gEt {key}"), "v".repeat(length));
                let steps = [
                    (get.clone(), Value::Null),
                    (format!("SET {key} {value}{lifetime}"), ok()),
                    (get.clone(), bulk(&value)),
                    ("GET list".into(), wrong_type.clone()),
                    (get, bulk(&value)),
                    (format!("DEL {key}"), Value::Integer(1)),
                ];
                for (request, reply) in steps {
                    requests.push(request);
                    expected.push(reply);
                }
            }
        }
        encode(&requests).chunks(piece_bytes).for_each(|piece| wire.stream.write_all(piece).unwrap());
        for (number, reply) in expected.iter().enumerate() {
            assert!(wire.receive().unwrap() == *reply, "reply {number} in RESP{protocol}");
        }
    }
}

#[test]
fn each_get_counts_as_a_hit_or_a_miss() {
    let cluster = Cluster::start(1, 1);
    cluster.await_plan();
    let mut wire = cluster.connect(0);
    assert_eq!(wire.call("SET present 1"), ok());
    let counts = |wire: &mut Wire| ["keyspace_hits", "keyspace_misses"].map(|name| wire.counter(name));
    let [hits, misses] = counts(&mut wire);
    (0..50).for_each(|_| _ = wire.pipeline(&["GET present", "GET present", "GET absent"]).unwrap());
    let after = counts(&mut wire);
    assert!(after[0] >= hits + 100 && after[1] >= misses + 50, "{after:?}");
}
