//! `KEYS`, `RANDOMKEY` and `WAIT`.

use std::collections::BTreeSet;

use tenure_resp::Value;

use crate::support::{Cluster, Wire, bulk, error_code, ok};

fn sorted(reply: Value) -> Vec<Value> {
    let Value::Array(mut keys) = reply else { panic!("{reply:?}") };
    keys.sort();
    keys
}

#[test]
fn keys_are_listed_once_by_all_nodes_together_and_whole_by_the_any_key_port() {
    let mut cluster = Cluster::start(2, 1);
    let mut wire = Wire::connect(cluster.add_with_port("--any-key-listen").1);
    cluster.wait_until_all_have_slots();
    assert_eq!((wire.call("RANDOMKEY"), wire.call("KEYS *")), (Value::Null, Value::Array(Vec::new())));
    assert_eq!(wire.call("SET other 1"), ok());
    assert!((0..20).all(|_| cluster.connect(0).call("RANDOMKEY") == bulk("other")));

    // More than a page of them are in one partition.
    let names = Vec::from_iter((0..3000).map(|number| format!("trip:{{{}}}{number}", number % 2 * number)));
    let written = wire.pipeline(&Vec::from_iter(names.iter().map(|name| format!("SET {name} 1")))).unwrap();
    assert!(written.iter().all(|reply| *reply == ok()));
    assert_eq!(wire.call("WAIT 1 0"), Value::Integer(1));

    let expected = sorted(Value::Array(names.into_iter().map(bulk).collect()));
    assert_eq!(sorted(wire.call("KEYS trip:*")), expected);
    let requests = ["CLIENT SETINFO LIB-NAME jedis", "KEYS trip:*"];
    let together =
        (0..3).flat_map(|node| sorted(cluster.connect(node).pipeline(&requests).unwrap().remove(1)));
    assert_eq!(sorted(Value::Array(together.collect())), expected);
    assert!(BTreeSet::from_iter((0..100).map(|_| wire.call("RANDOMKEY"))).len() > 50);

    let long = "k".repeat(4000);
    wire.pipeline(&Vec::from_iter((0..2200).map(|number| format!("SET {long}{number} 1")))).unwrap();
    assert_eq!(error_code(&wire.call("KEYS *")), Some("ERR"));
    assert_eq!(sorted(wire.call("KEYS o*")), [bulk("other")]);
}
