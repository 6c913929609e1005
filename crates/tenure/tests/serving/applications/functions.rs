use tenure_fleet::NodeId;
use tenure_resp::Value;

use super::{send, ways_in, with_gateway};
use crate::support::{Cluster, Wire, bulk, error_code, eventually, ok};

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

#[test]
fn a_library_that_is_too_large_for_the_pool_leaves_the_old_one_whole() {
    let cluster = Cluster::start_with(|config| {
        config.compute_nodes = 1;
        config.init_flags = vec!["--partitions=4".into(), "--segment-size=4KiB".into()];
    });
    let mut wire = cluster.connect(0);
    assert_eq!(wire.call(&load("", 1)), bulk("fares"));
    let refusal = wire.call(&(load("REPLACE ", 2).replace("'fare'", "'new'") + &"-".repeat(20_000)));
    assert_eq!(wire.call("FCALL fare 0"), Value::Integer(1));
    assert!(format!("{refusal:?}").contains("limit"), "{refusal:?}");
}

#[test]
fn a_setting_that_has_been_saved_is_not_refused() {
    let (mut cluster, gateway) = with_gateway(1);
    let [mut setter, mut reader] = [gateway.address(); 2].map(Wire::connect);
    let before = reader.call("CONFIG GET notify-keyspace-events");
    send(&mut setter, "CONFIG SET notify-keyspace-events Ex");
    eventually("it is saved", || {
        let setting = reader.call("CONFIG GET notify-keyspace-events");
        setting != before && error_code(&setting).is_none()
    });
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let reply = setter.receive().unwrap();
    assert!(reply == ok() || error_code(&reply) == Some("UNKNOWN"), "{reply:?}");
}
