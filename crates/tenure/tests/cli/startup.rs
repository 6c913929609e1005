use rustix::process::Signal;
use tempfile::TempDir;
use tenure_fleet::{Client, Config, Fleet, NodeId, Port};

use crate::support::*;

#[test]
fn nodes_start_in_any_order_and_say_what_they_wait_for() {
    let (directory, memory, row) = (TempDir::new().unwrap(), port(), Port::reserve_row(3).unwrap());
    let (compute, any_key) = (&row[0], row[1].address);
    let mut node = Tenure::start(&format!(
        "compute --listen {} --any-key-listen {any_key} --pool {} --threads 2",
        compute.address, memory.address
    ));
    let all_ports_say = |awaited: &str| {
        for port in &row {
            eventually(awaited, || {
                let reply = Client::connect(port.address).ok()?.call(&["PING"]);
                Some(format!("{reply:?}"))
                    .filter(|text| text.contains("CLUSTERDOWN") && text.contains(awaited))
            });
        }
    };
    let unreachable = format!("memory node {}: unreachable", memory.address);
    node.expect(&unreachable);
    all_ports_say(&unreachable);
    let mut holder = Tenure::start(&memory_line(memory.address, directory.path()));
    node.expect("tenure init");
    all_ports_say("tenure init");
    succeeds(&format!("init --copies 1 --pool {}", memory.address));
    let state =
        || Client::connect(compute.address).ok()?.fields(&["CLUSTER", "INFO"]).ok()?.remove("cluster_state");
    eventually("the cluster", || state().filter(|state| state == "ok"));

    node.signal(Signal::HUP);
    holder.signal(Signal::HUP);
    write_keys(compute.address, "value");
    for process in [&mut node, &mut holder] {
        process.signal(Signal::TERM);
        assert!(process.wait().success());
    }
}

#[test]
fn a_node_that_is_still_waiting_stops_when_told() {
    let (memory, compute) = (port(), port());
    let mut node = Tenure::start(&format!("compute --listen {} --pool {}", compute.address, memory.address));
    node.expect("waiting for the pool");
    node.signal(Signal::TERM);
    assert!(node.wait().success());
}

#[test]
fn init_waits_for_memory_nodes_but_not_for_ever() {
    let (directory, memory) = (TempDir::new().unwrap(), port());
    fails(&format!("init --copies 1 --pool {} --wait 100ms", memory.address), &memory.address.to_string());
    let mut init = Tenure::start(&format!("init --copies 1 --pool {} --wait 90s", memory.address));
    init.expect("waiting");
    let _holder = Tenure::start(&memory_line(memory.address, directory.path()));
    assert!(init.wait().success());
}

#[test]
fn a_fleet_waits_for_a_silent_memory_node_for_longer_than_init_would() {
    let directory = TempDir::new().unwrap();
    let script = format!(
        r#"#!/bin/sh
        case $1 in
            memory) echo $$ >"$0.pid" ;;
            init) node=$(cat "$0.pid"); kill -STOP $node; export TENURE_WAIT=0s; (sleep 3; kill -CONT $node) & ;;
        esac
        exec "{BINARY}" "$@""#
    );
    // Another test's fork may still hold a file that this process wrote, which could then not be run.
    let (source, binary) = (file(&directory, "source", &script), directory.path().join("tenure"));
    assert!(std::process::Command::new("install").arg(source).arg(&binary).status().unwrap().success());
    let config = Config::new(binary, directory.path());
    Fleet::start(Config { memory_nodes: 1, compute_nodes: 1, ..config }).expect("the fleet starts");
}

#[test]
fn two_copies_need_three_memory_nodes() {
    let (directory, ports) = (TempDir::new().unwrap(), [port(), port()]);
    let [first, second] = [0, 1].map(|number| ports[number].address);
    let _holders = [first, second].map(|address| {
        Tenure::start(&memory_line(address, &directory.path().join(address.port().to_string())))
    });
    fails(&format!("init --pool {first},{second}"), "--copies 1");
    succeeds(&format!("init --copies 1 --pool {first},{second}"));
}

#[test]
fn a_node_hands_its_keys_over_on_sigterm() {
    let directory = TempDir::new().unwrap();
    let mut fleet = fleet(directory.path());
    write_keys(fleet.address(NodeId::Compute(0)).unwrap(), "kept");
    fleet.terminate(NodeId::Compute(0)).unwrap();
    assert!(fleet.wait_for_exit(NodeId::Compute(0)).unwrap().success());
    check_keys(fleet.address(NodeId::Compute(1)).unwrap(), "kept");
}
