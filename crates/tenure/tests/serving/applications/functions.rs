use tenure_fleet::NodeId;
use tenure_resp::Value;

use super::{ways_in, with_gateway};
use crate::support::{Wire, bulk, error_code, eventually, ok};

fn load(options: &str, result: i64) -> String {
    format!(
        "FUNCTION LOAD {options}#!lua\tname=fares\nredis.register_function('fare',function()return({result})end)"
    )
}

#[test]
fn a_library_is_at_once_the_whole_clusters_and_outlasts_a_flush_and_every_node() {
    let (mut cluster, gateway) = with_gateway(1);
    let mut wires = ways_in(&mut cluster, &gateway).map(Wire::connect);
    for version in 0..3 {
        assert_eq!(wires[version as usize].call(&load("REPLACE ", version)), bulk("fares"));
        wires.iter_mut().for_each(|wire| assert_eq!(wire.call("FCALL fare 0"), Value::Integer(version)));
    }
    // A cluster client loads it on every node.
    assert_eq!(wires[2].call(&load("", 2)), bulk("fares"));
    assert_eq!(error_code(&wires[2].call(&load("", 3))), Some("ERR"));
    assert_eq!(wires[0].pipeline(&["FLUSHALL", "DBSIZE"]).unwrap(), [ok(), Value::Integer(0)]);
    (0..2).for_each(|node| cluster.fleet.kill(NodeId::Compute(node)).unwrap());
    cluster.fleet.restart(NodeId::Compute(0)).unwrap();
    cluster.fleet.wait_until_ready().unwrap();
    eventually("the function is there", || cluster.connect(0).call("FCALL fare 0") == Value::Integer(2));
}
