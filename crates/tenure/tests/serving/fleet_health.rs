//! Fleets whose nodes all beat, and that would stay broken unless they mended themselves.

use std::fs;
use std::process::Command;
use std::time::Duration;

use serde_json::Value as Json;
use tenure_fleet::NodeId::{Compute, Memory};
use tenure_fleet::{Client, Port};

use crate::support::*;

fn survey(cluster: &Cluster) -> Json {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tenure"));
    let output = command.args(["status", "--json", "--pool", &cluster.fleet.pool()]).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

fn has_slots(cluster: &Cluster, node: usize) -> bool {
    let address = cluster.address(node);
    let map = Client::connect(address).ok().and_then(|mut client| client.slots().ok());
    map.is_some_and(|map| map.iter().any(|range| range.owner == address))
}

#[test]
fn a_planner_finds_the_pool_after_the_addresses_that_it_started_with_have_gone() {
    let mut cluster = Cluster::start(1, 1);
    let first = cluster.fleet.address(Memory(0)).unwrap().to_string();
    let port = Port::reserve(0).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tenure"));
    command.args(["compute", "--threads", "1", "--pool", &first, "--listen", &port.address.to_string()]);
    let _heir = KillOnDrop(command.stderr(std::process::Stdio::null()).spawn().unwrap());
    eventually("it has slots", || {
        let map = Client::connect(cluster.address(0)).unwrap().slots().unwrap();
        map.iter().any(|range| range.owner == port.address)
    });
    cluster.fleet.kill(Memory(0)).unwrap();
    cluster.fleet.kill(Compute(0)).unwrap();
    eventually("it has published a plan without the dead node", || {
        let info = Client::connect(port.address).unwrap().fields(&["CLUSTER", "INFO"]).unwrap();
        info["cluster_known_nodes"] == "1"
    });
}

struct KillOnDrop(std::process::Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn a_planner_is_elected_on_a_slow_pool() {
    let mut cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.cuttable_links) = (1, true);
        config.init_flags = vec!["--partitions".into(), "4".into()];
    });
    cluster.fleet.kill(Compute(0)).unwrap();
    let node = cluster.fleet.add_compute().unwrap();
    cluster.fleet.slow(node, Duration::from_millis(125)).unwrap();
    eventually("it is elected", || {
        fs::read_to_string(cluster.fleet.log_path(node)).unwrap().contains("elected planner")
    });
    eventually("it has slots", || has_slots(&cluster, 1));
}

#[test]
fn status_names_a_node_with_a_wrong_address_whether_or_not_it_is_alone() {
    let (mut cluster, wrong) = (Cluster::start(1, 1), Port::reserve(0).unwrap());
    let wrong = wrong.address.to_string();
    eventually("all is well", || survey(&cluster)["ok"] == true);
    cluster.fleet.add_compute_with(&["--advertise", &wrong]).unwrap();
    let is_named = |survey: &Json| {
        let warnings = survey["fleet_warnings"].as_array().unwrap();
        survey["ok"] == false && warnings.iter().any(|warning| warning.as_str().unwrap().contains(&wrong))
    };
    eventually("it is found unreachable", || {
        let survey = survey(&cluster);
        let Some(node) =
            survey["compute_nodes"].as_array().unwrap().iter().find(|it| it["address"] == *wrong)
        else {
            return false;
        };
        assert_eq!(node["partitions"], 0);
        node["state"] == "unreachable" && is_named(&survey)
    });
    cluster.fleet.kill(Compute(0)).unwrap();
    eventually("it has every key, and is named still", || {
        let survey = survey(&cluster);
        survey["partitions"]["served"] == survey["partitions"]["total"] && is_named(&survey)
    });
}
