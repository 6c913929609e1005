//! What clients see of a gateway.

mod faults;
mod isolation;
mod outages;
mod refusals;
mod sharing;
mod trust;

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::unix::net::UnixStream;

use tempfile::TempDir;
use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::Value;

use crate::support::{Cluster, Wire, bulk, encode, error_code, eventually, ok};

pub fn start_gateway(cluster: &mut Cluster, flags: &[&str]) -> Gateway {
    Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), flags, &Default::default()).unwrap()
}

fn http_get(address: SocketAddr, path: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.1\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn a_cluster_client_sees_one_node_whose_map_outlasts_a_kill_and_a_restart() {
    let mut cluster = Cluster::start(2, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    let (mut wire, questions) =
        (Wire::connect(gateway.address()), ["CLUSTER SLOTS", "CLUSTER NODES", "CLUSTER SHARDS"]);
    let maps = wire.pipeline(&questions).unwrap();
    assert_eq!(maps[0].as_array().unwrap().len(), 1);
    assert_eq!(wire.named_for("any"), Some(gateway.address()));
    assert!(maps[1].as_text().unwrap().ends_with("myself,master - 0 0 0 connected 0-16383\n"));
    assert_eq!(wire.call("TIME").as_array().unwrap().len(), 2);

    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let gateway = Gateway::start(&mut cluster.fleet, gateway.kill(), &[], &Default::default()).unwrap();
    assert_eq!(Wire::connect(gateway.address()).pipeline(&questions).unwrap(), maps);
}

#[test]
fn five_commands_may_span_slots_here_and_on_the_any_key_port() {
    let mut cluster = Cluster::start(1, 1);
    let any_key = cluster.add_with_port("--any-key-listen").1;
    let gateway = start_gateway(&mut cluster, &[]);
    let keys = Vec::from_iter((0..500).map(|key| format!("key:{key}")));
    for address in [gateway.address(), any_key] {
        let (mut wire, all) = (Wire::connect(address), keys.join(" ") + " missing key:7");
        let mut commands = Vec::from_iter(keys.iter().map(|key| format!("SET {key} {key}")));
        commands.extend(["MGET", "EXISTS", "TOUCH"].map(|name| format!("{name} {all}")));
        commands.extend([
            "UNLINK key:1 key:2".into(),
            format!("DEL {all}"),
            "GET key:9".into(),
            "MSET a 1 b 2".into(),
        ]);
        let replies = wire.pipeline(&commands).unwrap().split_off(keys.len());
        let values = keys.iter().map(bulk).chain([Value::Null, bulk("key:7")]);
        assert_eq!(replies[0], Value::Array(values.collect()));
        assert_eq!(replies[1..5], [501, 501, 2, 498].map(Value::Integer));
        assert_eq!((&replies[5], error_code(&replies[6])), (&Value::Null, Some("CROSSSLOT")));
    }
    assert_eq!(error_code(&cluster.connect(0).call("MGET a b")), Some("CROSSSLOT"));
}

#[test]
fn a_unix_socket_serves_plain_clients_and_is_taken_over_after_a_crash() {
    let (mut cluster, directory) = (Cluster::start(1, 1), TempDir::new().unwrap());
    let path = directory.path().join("tenure.sock");
    for count in 1..=2 {
        let _gateway = start_gateway(&mut cluster, &["--listen", path.to_str().unwrap()]);
        let (mut stream, mut replies) = (UnixStream::connect(&path).unwrap(), String::new());
        stream.write_all(&encode(&["INCR visits", "CLUSTER SLOTS", "QUIT"])).unwrap();
        stream.read_to_string(&mut replies).unwrap();
        assert!(
            replies.starts_with(&format!(":{count}\r\n-ERR a slot map cannot name a Unix socket")),
            "{replies}"
        );
    }
}

#[test]
fn it_is_ready_only_while_it_hears_of_the_cluster_and_answers_what_it_took_before_it_stops() {
    let (mut cluster, port) = (Cluster::start(1, 1), Port::reserve(0).unwrap());
    let mut gateway = start_gateway(&mut cluster, &["--metrics-listen", &port.address.to_string()]);
    let mut wire = Wire::connect(gateway.address());
    assert_eq!(wire.call("SET key 1"), ok());
    eventually("it is ready", || http_get(port.address, "/ready").contains("200 OK"));
    assert!(
        http_get(port.address, "/metrics")
            .contains("tenure_command_duration_seconds_count{command=\"set\"} 1\n")
    );

    cluster.fleet.freeze(NodeId::Compute(0)).unwrap();
    eventually("it is not ready", || http_get(port.address, "/ready").contains("reaches no node"));
    assert!(http_get(port.address, "/health").contains("200 OK"));
    cluster.fleet.thaw(NodeId::Compute(0)).unwrap();
    eventually("it is ready again", || http_get(port.address, "/ready").contains("200 OK"));

    wire.stream.write_all(&encode(&["INCR key"; 100])).unwrap();
    gateway.terminate().unwrap();
    assert!((2..102).all(|count| wire.receive().unwrap() == Value::Integer(count)));
    assert!(wire.is_closed() && gateway.wait_for_exit().unwrap().success());
}

#[test]
fn a_client_that_only_closes_its_half_is_served_though_the_key_was_written_before() {
    let mut cluster = Cluster::start(1, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    // A gateway that was starved for a moment takes the close for a time-out.
    eventually("it is served", || {
        assert_eq!(Wire::connect(gateway.address()).call("SET key 1"), ok());
        let mut wire = Wire::connect(gateway.address());
        wire.stream.write_all(&encode(&["INCR key"])).unwrap();
        wire.stream.shutdown(Shutdown::Write).unwrap();
        wire.receive().is_ok_and(|reply| reply == Value::Integer(2))
    });
}
