use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use tempfile::TempDir;
use tenure_fleet::{Config, Fleet, Gateway, Port};

use crate::support::*;

pub fn get(address: SocketAddr, path: &str) -> (u16, String) {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.to_owned())
}

/// By name and labels.
pub fn samples(address: SocketAddr) -> BTreeMap<String, f64> {
    let text = get(address, "/metrics").1;
    let lines = text.lines().filter(|line| !line.starts_with('#')).map(|line| line.split_once(' ').unwrap());
    lines.map(|(name, value)| (name.to_owned(), value.parse().unwrap())).collect()
}

/// One node of two threads, and its port for monitoring.
fn monitored_node() -> (Cluster, Port) {
    let port = Port::reserve(0).unwrap();
    let cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.threads, config.memory_bytes) = (1, 1, 64 << 20);
        config.compute_flags = vec![format!("--metrics-listen={}", port.address)];
    });
    (cluster, port)
}

#[test]
fn each_request_is_counted_once_under_its_command() {
    let (cluster, port) = monitored_node();
    let mut wire = cluster.connect(0);
    (0..50).for_each(|key| eventually("a write", || wire.call(&format!("SET {key} v")) == ok()));
    for key in 0..50 {
        wire.pipeline(&["GET", "STRLEN", "INCR", "GET"].map(|command| format!("{command} {key}"))).unwrap();
    }
    wire.pipeline(&["MULTI", "APPEND 1 w", "EXEC", "ECHO a", "DBSIZE", "ODD"]).unwrap();

    let samples = samples(port.address);
    let sample = |name: &str, command: &str| {
        samples.get(&format!("tenure_command_{name}{{command=\"{command}\"}}")).copied()
    };
    let calls = ["get", "strlen", "incr", "exec", "echo", "dbsize", "append", "odd"]
        .map(|command| sample("duration_seconds_count", command).unwrap_or(0.0));
    assert_eq!(calls, [100.0, 50.0, 50.0, 1.0, 1.0, 1.0, 0.0, 0.0]);
    assert_eq!(sample("errors_total", "incr"), Some(50.0));
    assert_eq!(sample("errors_total", "echo"), Some(0.0));
    assert!(sample("duration_seconds_sum", "set") > Some(0.0));
    let below =
        |bound| samples[&format!("tenure_command_duration_seconds_bucket{{command=\"get\",le=\"{bound}\"}}")];
    assert!(["0.0000625", "0.001", "8.192", "+Inf"].map(below).is_sorted() && below("+Inf") == 100.0);
    assert!(wire.call("INFO commandstats").as_text().unwrap().contains("cmdstat_get:calls=100,"));
    assert!(samples["tenure_worker_busy_seconds_total{worker=\"0\"}"] > 0.0);
}

/// S222.
#[test]
fn the_nodes_needed_follow_the_time_for_which_a_node_is_busy() {
    let (cluster, port) = monitored_node();
    let (mut wire, needed) = (cluster.connect(0), || samples(port.address)["tenure_nodes_needed"]);
    eventually("a saturated node asks for another", || {
        wire.pipeline(&["EVAL for\ti=1,1e6\tdo\tend 0"; 50]).unwrap();
        needed() > 1.0
    });
    eventually("an idle node is too many", || needed() < 0.5);
}

#[test]
fn live_bytes_follow_the_data_and_not_its_history() {
    const KEYS: usize = 2000;
    let (cluster, port) = monitored_node();
    let (mut wire, value) = (cluster.connect(0), "v".repeat(1000));
    let writes: Vec<String> = (0..KEYS).map(|key| format!("SET {{tag}}{key} {value}")).collect();
    eventually("a checkpoint has every key", || {
        wire.pipeline(&[&writes[..], &writes].concat()).unwrap();
        wire.counter("checkpointed_keys") == KEYS as u64
    });
    let samples = samples(port.address);
    assert_eq!(samples["tenure_fullest_partition_keys"], KEYS as f64);
    assert!((1000.0..1100.0).contains(&(samples["tenure_live_bytes"] / KEYS as f64)));
    let one_copy = (cluster.fleet.ids().filter(|node| !node.is_compute()).count() << 26) as f64 / 2.0;
    assert!((0.8..1.0).contains(&(samples["tenure_pool_capacity_bytes"] / one_copy)));
}

#[test]
fn the_dashboard_the_alerts_and_the_autoscaler_name_real_metrics() {
    const DASHBOARD: &str = include_str!("../../../../deploy/monitoring/dashboard.json");
    const ALERTS: &str = include_str!("../../../../deploy/monitoring/alerts.yaml");
    const ADAPTER: &str = include_str!("../../../../deploy/monitoring/prometheus-adapter.yaml");
    const RULE: &str = include_str!("../../../../deploy/monitoring/scaling.yaml");
    const KEDA: &str = include_str!("../../../../deploy/keda/scaled-object.yaml");
    const AUTOSCALER: &str = include_str!("../../../../deploy/kubernetes/autoscaler.yaml");
    let names = |text: &'static str| {
        let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
        words.filter(|word| word.starts_with("tenure_"))
    };
    let ([compute, memory, gateway], directory) =
        ([(); 3].map(|()| Port::reserve(0).unwrap()), TempDir::new().unwrap());
    let mut config = Config::new(env!("CARGO_BIN_EXE_tenure"), directory.path());
    (config.compute_nodes, config.memory_nodes) = (1, 1);
    config.compute_flags = vec![format!("--metrics-listen={}", compute.address)];
    config.memory_flags = vec![format!("--metrics-listen={}", memory.address)];
    let mut fleet = Fleet::start(config).unwrap();
    Wire::connect(fleet.compute_addresses()[0]).call("GET k");
    let flag = format!("--metrics-listen={}", gateway.address);
    let _gateway =
        Gateway::start(&mut fleet, Port::reserve(0).unwrap(), &[&flag], &Default::default()).unwrap();
    let series = [compute, memory, gateway].into_iter().flat_map(|port| samples(port.address).into_keys());
    let real: BTreeSet<String> = series.map(|series| series.split('{').next().unwrap().to_owned()).collect();

    serde_json::from_str::<serde_json::Value>(DASHBOARD).unwrap();
    let [scaled_on] = names(AUTOSCALER).collect::<Vec<_>>()[..] else { panic!("expected one metric") };
    assert!(ADAPTER.contains(&format!("{{as: {scaled_on}}}")));
    for (text, least) in [(DASHBOARD, 2), (ALERTS, 2), (ADAPTER, 2), (AUTOSCALER, 1), (RULE, 1), (KEDA, 1)] {
        assert!(names(text).count() >= least);
        names(text).for_each(|name| assert!(real.contains(name), "no node has {name}"));
    }
}

#[test]
fn the_http_port_reports_metrics_health_and_readiness() {
    let mut cluster = Cluster::start(1, 2);
    let (node, port) = cluster.add_with_port("--metrics-listen");
    assert_eq!([get(port, "/health").0, get(port, "/ready").0, get(port, "/other").0], [200, 200, 404]);

    let (manual, metrics) = (include_str!("../../../../docs/metrics.md"), get(port, "/metrics").1);
    for name in metrics.lines().filter_map(|line| line.strip_prefix("# TYPE tenure_")?.split(' ').next()) {
        let is_listed = |name| manual.contains(&format!("{name}`"));
        assert!(
            is_listed(name) || is_listed(name.trim_end_matches("_total")),
            "{name} is not in docs/metrics.md"
        );
    }
    assert!(metrics.contains("\ntenure_pool_round_trips_total "));

    cluster.fleet.terminate(node).unwrap();
    eventually("the node says that it is leaving", || get(port, "/ready") == (503, "leaving\n".to_owned()));
}
