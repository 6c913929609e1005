//! One module a subcommand.

mod accept_loss;
mod add_memory;
mod check;
mod compute;
mod costs;
mod dev;
mod gateway;
mod init;
mod memory;
mod migrate;
mod move_memory;
mod patience;
mod repair;
mod status;
mod top;

use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Subcommand {
    /// Run a whole cluster on this machine
    Dev(dev::Args),
    /// Run a memory node: a durable byte array
    Memory(memory::Args),
    /// Make a pool out of empty memory nodes, once
    Init(init::Args),
    /// Run a compute node, which joins the cluster by starting
    Compute(compute::Args),
    /// Run a gateway: one address for the whole cluster
    Gateway(gateway::Args),
    /// Show the nodes, their load and the pool's fill
    Status(status::Args),
    /// Show the same, live
    Top(top::Args),
    /// Name the keys, commands, users and hosts that cost the cluster most
    Costs(costs::Args),
    /// Verify the pool's structures and account for its space
    Check(check::Args),
    /// Add a memory node to a running pool
    AddMemory(add_memory::Args),
    /// Declare that a memory node has a new address, and its old directory is gone for good
    MoveMemory(move_memory::Args),
    /// Give a second copy to all that lacks one; declare a memory node lost, or drain one
    Repair(repair::Args),
    /// Go on with a refused memory node's old or empty disk, giving up the writes that it lacks
    AcceptLoss(accept_loss::Args),
    /// Bring an earlier release's pool to the present format, or a pool of one copy to two
    Migrate(migrate::Args),
    /// Measure a cluster under load, and check every answer
    Bench(Box<tenure_bench::Args>),
    /// Save a live cluster's keys to a file
    Backup(tenure_transfer::backup::Args),
    /// Write a backup's keys into a cluster
    Restore(tenure_transfer::restore::Args),
    /// Copy the keys of a running Redis or Valkey into a cluster
    Import(tenure_transfer::import::Args),
    /// Copy a live cluster into Redis, Valkey or another Tenure
    Export(tenure_transfer::export::Args),
    /// Keep a live cluster's history in a bucket or a folder
    Archive(tenure_transfer::archive::Args),
    /// Put chosen keys back as they were at a second of that history
    Rewind(tenure_transfer::rewind::Args),
    /// Print each change in that history as a line of JSON
    Changes(tenure_transfer::feed::Args),
    /// Keep another cluster as a copy, from that history, or promote it
    Standby(tenure_transfer::standby::Args),
}

impl Subcommand {
    pub fn is_node(&self) -> bool {
        matches!(self, Subcommand::Memory(_) | Subcommand::Compute(_) | Subcommand::Gateway(_))
    }

    /// Whether its output is all that it is for, so that it has not failed if the reader stops early.
    pub fn only_shows(&self) -> bool {
        matches!(self, Subcommand::Status(_) | Subcommand::Top(_) | Subcommand::Costs(_))
    }

    pub fn run(self) -> Result<ExitCode> {
        match self {
            Subcommand::Dev(args) => dev::run(args)?,
            Subcommand::Memory(args) => memory::run(args)?,
            Subcommand::Init(args) => init::run(args)?,
            Subcommand::Compute(args) => compute::run(args)?,
            Subcommand::Gateway(args) => gateway::run(args)?,
            Subcommand::Status(args) => status::run(args)?,
            Subcommand::Top(args) => top::run(args)?,
            Subcommand::Costs(args) => costs::run(args)?,
            Subcommand::Check(args) => check::run(args)?,
            Subcommand::AddMemory(args) => add_memory::run(args)?,
            Subcommand::MoveMemory(args) => move_memory::run(args)?,
            Subcommand::Repair(args) => repair::run(args)?,
            Subcommand::AcceptLoss(args) => accept_loss::run(args)?,
            Subcommand::Migrate(args) => migrate::run(args)?,
            Subcommand::Bench(args) => return tenure_bench::run(*args),
            Subcommand::Backup(args) => tenure_transfer::backup::run(args)?,
            Subcommand::Restore(args) => tenure_transfer::restore::run(args)?,
            Subcommand::Import(args) => tenure_transfer::import::run(args)?,
            Subcommand::Export(args) => tenure_transfer::export::run(args)?,
            Subcommand::Archive(args) => tenure_transfer::archive::run(args)?,
            Subcommand::Rewind(args) => tenure_transfer::rewind::run(args)?,
            Subcommand::Changes(args) => tenure_transfer::feed::run(args)?,
            Subcommand::Standby(args) => tenure_transfer::standby::run(args)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
