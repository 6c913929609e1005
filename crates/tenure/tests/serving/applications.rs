//! What queues, chat and caches need beyond keys: waiting, publishing, databases and functions.

mod databases;
#[cfg(feature = "valkey")]
mod dialogues;
mod events;
mod functions;
mod publishing;
mod subscribing;
mod users;
mod waiting;

use std::io::Write;
use std::net::SocketAddr;

use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::Value;

use crate::support::{Cluster, Wire, bulk, encode, eventually};

fn with_gateway(compute_nodes: usize) -> (Cluster, Gateway) {
    let mut cluster = Cluster::start(compute_nodes, 1);
    let gateway = Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default());
    (cluster, gateway.unwrap())
}

/// A gateway, an any-key port and a cluster port.
fn ways_in(cluster: &mut Cluster, gateway: &Gateway) -> [SocketAddr; 3] {
    [gateway.address(), cluster.add_with_port("--any-key-listen").1, cluster.address(0)]
}

fn owner_of(cluster: &mut Cluster, key: &str) -> NodeId {
    let mut owner = None;
    eventually("a running node names itself for the key", || {
        let names_itself = |&node: &SocketAddr| {
            Wire::connect_from([127, 0, 0, 1].into(), node)
                .is_ok_and(|mut wire| wire.named_for(key) == Some(node))
        };
        owner = cluster.fleet.compute_addresses().into_iter().find(names_itself);
        owner.is_some()
    });
    cluster.node_at(owner.unwrap())
}

fn send(wire: &mut Wire, command: &str) {
    wire.stream.write_all(&encode(&[command])).unwrap();
}

fn words(text: &str) -> Value {
    Value::Array(text.split_whitespace().map(bulk).collect())
}

/// Whether the work's turns overrun by more than `slack_ms`. One with a step that cannot pause does so each time, and one
/// that a hypervisor held up does not.
fn always_overruns(wire: &mut Wire, slack_ms: u64, work: impl Fn(&mut Wire)) -> bool {
    (0..3).all(|_| {
        let before = wire.counter("overrun_microseconds");
        work(wire);
        wire.counter("overrun_microseconds") > before + 1000 * slack_ms
    })
}
