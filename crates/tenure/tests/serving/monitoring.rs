use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use crate::support::*;

fn get(address: SocketAddr, path: &str) -> (u16, String) {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.to_owned())
}

#[test]
fn the_http_port_reports_metrics_health_and_readiness() {
    let mut cluster = Cluster::start(1, 2);
    let (node, port) = cluster.add_with_port("--metrics-listen");
    assert_eq!([get(port, "/health").0, get(port, "/ready").0, get(port, "/other").0], [200, 200, 404]);

    let (manual, metrics) = (include_str!("../../../../docs/metrics.md"), get(port, "/metrics").1);
    for line in metrics.lines().filter(|line| !line.starts_with('#')) {
        let (name, value) = line.split_once(' ').unwrap();
        assert!(value.parse::<f64>().is_ok(), "{line}");
        let name = name.strip_prefix("tenure_").unwrap().trim_end_matches("_total");
        assert!(manual.contains(&format!("{name}`")), "{name} is not in docs/metrics.md");
    }
    assert!(metrics.contains("\ntenure_pool_round_trips_total "));

    cluster.fleet.terminate(node).unwrap();
    eventually("the node says that it is leaving", || get(port, "/ready") == (503, "leaving\n".to_owned()));
}
