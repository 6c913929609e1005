//! A deterministic simulator: memory nodes, compute nodes and clients on one thread, from one seed.
//!
//! `world` is the machines and the network, `workload` the clients and the check of their answers, and
//! `scenario` the cluster, its faults, and what must hold afterwards. The nodes are the shipped code.

mod campaign;
mod dice;
pub mod hook_names;
mod scenario;
mod workload;
mod world;

pub use campaign::run_seeds;
pub use scenario::{Evening, EveningReport, Phase, Recipe, Report, Run, with_cover};
