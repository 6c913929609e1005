//! What a fleet is made of.

use std::path::PathBuf;
use std::time::Duration;

use crate::client::ClientOptions;

#[derive(Clone)]
pub struct Config {
    pub binary: PathBuf,
    /// Holds a directory for each memory node, and `logs/`. A later fleet here finds the same data.
    pub directory: PathBuf,
    pub memory_nodes: usize,
    /// `None` is two, if there are three memory nodes or more.
    pub copies: Option<u32>,
    pub compute_nodes: usize,
    /// Of each memory node.
    pub memory_bytes: u64,
    /// Of each compute node.
    pub cache_bytes: u64,
    /// Of each compute process. Each thread is a node to the cluster, with a port of its own.
    pub threads: usize,
    /// Compute nodes listen on this port and the next ones. `None` picks free ports.
    pub first_compute_port: Option<u16>,
    /// Memory node `n` listens on this port plus `n`. `None` picks free ports.
    pub first_memory_port: Option<u16>,
    /// The CPUs that all nodes share. Empty means no restriction.
    pub cpus: Vec<usize>,
    /// How many of `cpus` the memory nodes have to themselves. With none, all nodes share all.
    pub memory_cpus: usize,
    pub memory_flags: Vec<String>,
    pub init_flags: Vec<String>,
    pub compute_flags: Vec<String>,
    /// The password and the TLS that `compute_flags` make clients need.
    pub client: ClientOptions,
    /// Sends pool traffic through proxies in this process, so that [`Fleet::cut`](crate::Fleet::cut) works. Costs latency.
    pub cuttable_links: bool,
    /// How long any wait may last.
    pub patience: Duration,
}

impl Config {
    pub fn copies(&self) -> u32 {
        self.copies.unwrap_or(if self.memory_nodes < 3 { 1 } else { 2 })
    }

    /// Three memory nodes of 128 MiB and two one-thread compute nodes, on free ports.
    pub fn new(binary: impl Into<PathBuf>, directory: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            directory: directory.into(),
            memory_nodes: 3,
            copies: None,
            compute_nodes: 2,
            memory_bytes: 128 << 20,
            cache_bytes: 16 << 20,
            threads: 1,
            first_compute_port: None,
            first_memory_port: None,
            cpus: Vec::new(),
            memory_cpus: 0,
            memory_flags: Vec::new(),
            init_flags: Vec::new(),
            compute_flags: Vec::new(),
            client: ClientOptions::default(),
            cuttable_links: false,
            patience: Duration::from_secs(60),
        }
    }
}
