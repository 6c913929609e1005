//! S220, S221: a node accounts for the requests that reach it through a gateway or another node.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use serde_json::Value;
use tempfile::NamedTempFile;
use tenure_fleet::{ClientOptions, Gateway, NodeId, Port};

use crate::gateway::start_gateway;
use crate::monitoring::samples;
use crate::support::*;

const FIELDS: usize = 20_000;

fn tool(cluster: &Cluster, words: &[&str]) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tenure"));
    let output = command.args(words).args(["--json", "--pool", &cluster.fleet.pool()]).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
}

fn store_index(wire: &mut Wire) {
    for first in (0..FIELDS).step_by(2000) {
        let fields = String::from_iter((first..first + 2000).map(|field| format!(" {field} {field:060}")));
        let command = format!("HSET trip:index{fields}");
        eventually("a write", || wire.call(&command).as_integer().is_some());
    }
}

#[test]
fn a_gateways_requests_count_once_at_their_owner_and_name_their_client() {
    let port = Port::reserve(0).unwrap();
    let mut cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.threads) = (1, 1);
        config.compute_flags =
            vec![format!("--metrics-listen={}", port.address), "--slowlog-threshold=0s".into()];
    });
    let gateway = start_gateway(&mut cluster, &[]);
    let (mut client, mut operator) = (Wire::connect(gateway.address()), cluster.connect(0));
    assert_eq!(client.call("CLIENT SETNAME report-job"), ok());
    assert_eq!(client.call("SET fare twelve"), ok());
    for command in ["GET fare", "INCR fare", "STRLEN fare"] {
        client.pipeline(&[command; 50]).unwrap();
    }
    let samples = samples(port.address);
    let sample = |name, command| samples[&format!("tenure_command_{name}{{command=\"{command}\"}}")];
    assert_eq!(
        ["set", "get", "incr", "strlen"].map(|it| sample("duration_seconds_count", it)),
        [1.0, 50.0, 50.0, 50.0]
    );
    assert_eq!(["get", "incr"].map(|it| sample("errors_total", it)), [0.0, 50.0]);
    assert_eq!(samples[concat!("tenure_build_info{release=\"", env!("CARGO_PKG_VERSION"), "\"}")], 1.0);

    let address = client.stream.local_addr().unwrap().to_string();
    eventually("the owner's slow log names the request and its client", || {
        client.call("GET fare");
        operator.call("SLOWLOG GET 128").as_array().unwrap().iter().any(|entry| {
            let entry = entry.as_array().unwrap();
            entry[3].as_array().unwrap() == [bulk("GET"), bulk("fare")]
                && entry[4].as_text() == Some(&address)
                && entry[5] == bulk("report-job")
        })
    });
    assert!(operator.call("CLIENT LIST").as_text().unwrap().contains("flags=G"));
    drop(gateway);
    eventually("the gateway is unlisted", || {
        !operator.call("CLIENT LIST").as_text().unwrap().contains("flags=G")
    });
}

#[test]
fn costs_names_a_rare_heavy_request_among_many_light_ones_by_whichever_way_it_comes() {
    let [users, password] =
        ["user default on nopass ~* &* +@all\nuser reports on >a ~* +@all\n", "a"].map(|text| {
            let file = NamedTempFile::new().unwrap();
            std::fs::write(&file, text).unwrap();
            file
        });
    let acl = format!("--acl-file={}", users.path().display());
    let mut cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.threads, config.compute_flags) = (1, 1, vec![acl.clone()]);
    });
    let any_keys = [(); 2].map(|()| cluster.add_with_port("--any-key-listen").1);
    let gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[&acl], &ClientOptions::default())
            .unwrap();
    store_index(&mut Wire::connect(gateway.address()));
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    eventually("a takeover", || {
        Wire::connect(gateway.address()).call("HLEN trip:index").as_integer().is_some()
    });
    let login = ["--user", "reports", "--password-file", password.path().to_str().unwrap()];

    // One of the two nodes owns the key.
    for way in [gateway.address(), any_keys[0], any_keys[1]] {
        let is_over = AtomicBool::new(false);
        let send = |way: SocketAddr, source: u8, first: &[&str], commands: &[&str]| {
            let mut wire = Wire::connect_from([127, 0, 0, source].into(), way).unwrap();
            wire.pipeline(first).unwrap();
            while !is_over.load(Relaxed) {
                wire.pipeline(commands).unwrap();
            }
        };
        let costs = thread::scope(|scope| {
            scope.spawn(|| {
                send(way, 9, &["AUTH reports a", "CLIENT SETNAME nightly"], &["HGETALL trip:index"])
            });
            scope.spawn(|| send(gateway.address(), 1, &["PING"], &["EXISTS driver:7"; 8]));
            let costs =
                scope.spawn(|| tool(&cluster, &[&["costs", "--watch=2s"][..], &login].concat())).join();
            is_over.store(true, Relaxed);
            costs.unwrap()
        });
        let row = |list: &str, label: &str, wanted: &str| {
            let found = costs[list].as_array().unwrap().iter().find(|row| row[label] == wanted);
            found.unwrap_or_else(|| panic!("no {wanted} by way of {way}: {costs:#}"))
        };
        let figure = |row: &Value, name: &str| row[format!("{name}_per_second")].as_f64().unwrap();
        let (heavy, light) = (row("requests", "command", "hgetall"), row("keys", "key", "driver:7"));
        assert_eq!(
            ["key", "user", "name", "host"].map(|label| heavy[label].as_str().unwrap()),
            ["trip:index", "reports", "nightly", "127.0.0.9"]
        );
        let each = |row, name| figure(row, name) / figure(row, "requests");
        assert!((70.0..90.0).contains(&(each(heavy, "bytes") / FIELDS as f64)), "{costs:#}");
        assert!(each(heavy, "microseconds") > 20.0 * each(light, "microseconds"), "{costs:#}");
        row("prefixes", "prefix", "trip:");
        row("users", "user", "reports");
    }
    assert_eq!(error_code(&Wire::connect(any_keys[0]).call("TENURE.COSTS 60001")), Some("ERR"));
    assert_eq!(error_code(&Wire::connect(gateway.address()).call("TENURE.COSTS 1")), Some("ERR"));
}

#[test]
fn status_logs_in_as_a_user_or_says_that_it_was_refused() {
    let (users, password) = (NamedTempFile::new().unwrap(), NamedTempFile::new().unwrap());
    std::fs::write(&users, "user default on nopass +cluster +ping\nuser ops on >a ~* +@all\n").unwrap();
    std::fs::write(&password, "a").unwrap();
    let mut cluster = Cluster::start(1, 1);
    cluster.fleet.add_compute_with(&["--acl-file", users.path().to_str().unwrap()]).unwrap();
    let releases = |status: &Value| {
        let nodes = status["compute_nodes"].as_array().unwrap();
        nodes.iter().filter(|node| node["release"] == env!("CARGO_PKG_VERSION")).count()
    };
    eventually("a refusal is reported", || {
        let status = tool(&cluster, &["status"]);
        status["figures_warning"].as_str().is_some_and(|it| it.contains("NOPERM") && it.contains("--user"))
            && releases(&status) == 1
            && status["nodes_needed"].is_null()
    });
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    eventually("a user gets the figures", || {
        let status = tool(
            &cluster,
            &["status", "--user", "ops", "--password-file", password.path().to_str().unwrap()],
        );
        status["figures_warning"].is_null() && releases(&status) == 1 && status["nodes_needed"] == 1
    });
}
