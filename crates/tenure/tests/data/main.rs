//! Users' data on real clusters: commands end to end, backup, restore and import.

mod archive;
mod backup;
#[cfg(feature = "valkey")]
mod catalog;
mod changes;
#[cfg(feature = "valkey")]
mod collections;
#[cfg(feature = "valkey")]
mod databases;
#[cfg(feature = "valkey")]
mod export;
#[cfg(feature = "valkey")]
mod follow;
mod late_writes;
#[cfg(feature = "valkey")]
mod paging;
mod standby;
#[cfg(feature = "valkey")]
mod valkey;

use std::net::SocketAddr;
use std::process::{Command, Output};

use tempfile::TempDir;
use tenure_conformance::Connection;
use tenure_fleet::{Config, Fleet, Gateway, NodeId, Port};

const TENURE: &str = env!("CARGO_BIN_EXE_tenure");

/// Three compute nodes, of which the last also has a port that serves any key.
struct Cluster {
    fleet: Fleet,
    any_key: Port,
    gateway: Option<Gateway>,
    directory: TempDir,
}

impl Cluster {
    fn start(partitions: u32) -> Cluster {
        Cluster::with_memory_nodes(partitions, 3)
    }

    fn with_memory_nodes(partitions: u32, memory_nodes: usize) -> Cluster {
        let (directory, any_key) = (TempDir::new().unwrap(), Port::reserve(0).unwrap());
        let init_flags = vec![format!("--partitions={partitions}")];
        let config = Config { init_flags, memory_nodes, ..Config::new(TENURE, directory.path()) };
        let mut fleet = Fleet::start(config).unwrap();
        fleet.add_compute_with(&["--any-key-listen", &any_key.address.to_string()]).unwrap();
        fleet.wait_until_ready().unwrap();
        Cluster { fleet, any_key, gateway: None, directory }
    }

    /// For clients that must outlast a stall of any node. One that is replaced meanwhile closes its own connections.
    fn behind_a_gateway(partitions: u32) -> Cluster {
        let (mut cluster, port) = (Cluster::start(partitions), Port::reserve(0).unwrap());
        cluster.gateway = Some(Gateway::start(&mut cluster.fleet, port, &[], &Default::default()).unwrap());
        cluster
    }

    fn address(&self) -> SocketAddr {
        self.gateway.as_ref().map_or(self.any_key.address, Gateway::address)
    }

    fn connect(&self) -> Connection {
        Connection::open(self.address())
    }

    /// A `tenure` subcommand aimed at this cluster, to be run in its directory.
    fn command(&self, arguments: &[&str]) -> Command {
        let seed = self.fleet.address(NodeId::Compute(0)).unwrap().to_string();
        let mut command = Command::new(TENURE);
        command.args(arguments).args(["--cluster", &seed]).current_dir(&self.directory);
        command
    }

    fn run(&self, arguments: &[&str]) -> Output {
        self.command(arguments).output().unwrap()
    }
}

#[track_caller]
fn assert_ends(output: &Output, code: i32, message: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(code) && said.contains(message), "{}: {said}", output.status);
}
