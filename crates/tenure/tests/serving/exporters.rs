//! What tools that monitor Redis read.

use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::Value;

use crate::support::{Cluster, Wire, bulk, eventually, field};

#[test]
fn info_counts_hits_expiries_and_bytes_and_latency_has_the_histograms_and_the_slow_log() {
    let cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.compute_flags) = (1, vec!["--slowlog-threshold".into(), "1us".into()]);
    });
    let (mut wire, set) = (cluster.connect(0), format!("SET key {}", "x".repeat(100_000)));
    wire.pipeline(&[&set, "SET brief 1 PX 300"]).unwrap();
    for command in ["GET key", "GET key", "GET absent"] {
        wire.call(command);
    }
    assert_eq!(["keyspace_hits", "keyspace_misses"].map(|name| wire.counter(name)), [2, 1]);
    assert_eq!(
        ["input", "output"].map(|way| wire.counter(&format!("total_net_{way}_bytes")) / 100_000),
        [1, 2]
    );
    eventually("the key has expired", || wire.call("GET brief") == Value::Null);
    assert_eq!(wire.counter("expired_keys"), 1);
    assert_eq!(wire.counter("maxmemory"), wire.counter("pool_capacity_bytes"));
    assert!(wire.call("INFO keyspace").as_text().unwrap().contains("db0:keys="));

    let histograms = wire.call("LATENCY HISTOGRAM SET");
    let of_sets = field(&histograms, "set");
    assert_eq!(field(of_sets, "calls"), &Value::Integer(2));
    assert_eq!(field(of_sets, "histogram_usec").as_array().unwrap().last(), Some(&Value::Integer(2)));
    assert_eq!(wire.call("LATENCY LATEST").as_array().unwrap()[0].as_array().unwrap()[0], bulk("command"));
    assert!(!wire.call("LATENCY HISTORY command").as_array().unwrap().is_empty());
}

#[test]
fn a_gateway_adds_up_its_nodes_and_its_counters_do_not_fall_when_one_dies() {
    let mut cluster = Cluster::start(2, 1);
    let gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default()).unwrap();
    let mut wire = Wire::connect(gateway.address());
    wire.pipeline(&Vec::from_iter((0..100).map(|key| format!("GET {key}")))).unwrap();
    let capacity = cluster.connect(0).counter("pool_capacity_bytes");
    eventually("both are counted", || {
        wire.counter("keyspace_misses") >= 100 && wire.counter("maxmemory") == capacity
    });
    cluster.fleet.kill(NodeId::Compute(1)).unwrap();
    eventually("the other has all", || cluster.connect(0).counter("maxmemory") == capacity);
    wire.pipeline(&["SET key value", "GET key"]).unwrap();
    eventually("it is counted alone", || {
        wire.counter("keyspace_hits") > 0 && wire.counter("maxmemory") == capacity
    });
    assert!(wire.counter("keyspace_misses") >= 100);
}
