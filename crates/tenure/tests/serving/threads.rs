//! Each thread of a process is a node. They share the process's other ports, its scripts and its end.

use std::collections::BTreeSet;

use tenure_fleet::{NodeId, Port};
use tenure_resp::Value;

use crate::monitoring::{get, samples};
use crate::support::*;

#[test]
fn each_thread_serves_its_own_keys_on_its_own_port_and_all_leave_together() {
    let mut cluster = Cluster::start(2, 3);
    cluster.await_plan();
    let addresses = cluster.fleet.addresses(NodeId::Compute(1)).unwrap();
    let mut wires = Vec::from_iter(addresses.iter().copied().map(Wire::connect));
    assert_eq!(BTreeSet::from_iter(wires.iter_mut().map(Wire::pool_and_node)).len(), 3);
    let mut keys = Vec::new();
    for (wire, &address) in wires.iter_mut().zip(&addresses) {
        let key =
            (0..).map(|key| format!("k{key}")).find(|key| wire.named_for(key) == Some(address)).unwrap();
        assert_eq!(wire.call(&format!("SET {key} {address}")), ok());
        assert_eq!(wire.counter("forwarded_requests"), 0);
        assert_eq!(wire.counter("cache_budget_bytes"), (16 << 20) / 3);
        keys.push(key);
    }
    eventually("a node sends clients to another of its process", || {
        moved_to(&cluster.connect(1).call(&format!("GET {}", keys[2]))) == Some(addresses[2])
    });

    drop(wires);
    cluster.fleet.terminate(NodeId::Compute(1)).unwrap();
    assert!(cluster.fleet.wait_for_exit(NodeId::Compute(1)).unwrap().success());
    for (key, address) in keys.iter().zip(addresses) {
        let mut owner = Wire::connect(cluster.connect(0).named_for(key).unwrap());
        assert_eq!(owner.call(&format!("GET {key}")), bulk(address.to_string()));
        assert_eq!(owner.counter("takeovers"), 0);
    }
}

#[test]
fn the_any_key_port_and_the_metrics_are_those_of_the_whole_process() {
    let [any_key, metrics] = [(); 2].map(|()| Port::reserve(0).unwrap());
    let _cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.threads) = (1, 3);
        config.compute_flags = vec![
            format!("--any-key-listen={}", any_key.address),
            format!("--metrics-listen={}", metrics.address),
        ];
    });
    let name = Wire::connect(any_key.address).call("SCRIPT LOAD return(redis.call('incr',KEYS[1]))");
    let (mut nodes, mut ids, mut count) = (BTreeSet::new(), BTreeSet::new(), 0);
    eventually("every node has taken a connection", || {
        let mut wire = Wire::connect(any_key.address);
        count += 1;
        assert_eq!(wire.call(&format!("EVALSHA {} 1 k", name.as_text().unwrap())), Value::Integer(count));
        assert!(ids.insert(wire.call("CLIENT ID").as_integer().unwrap()));
        nodes.insert(wire.pool_and_node());
        nodes.len() == 3
    });
    let samples = samples(metrics.address);
    assert_eq!(samples["tenure_command_duration_seconds_count{command=\"evalsha\"}"], count as f64);
    assert_eq!(samples.keys().filter(|name| name.starts_with("tenure_worker_busy_seconds_total")).count(), 3);
    assert_eq!(get(metrics.address, "/ready").0, 200);
}
