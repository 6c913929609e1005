//! One module a subcommand.

mod memory;
mod move_memory;

use std::process::ExitCode;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Subcommand {
    /// Run a memory node: a durable byte array
    Memory(memory::Args),
    /// Tell a running cluster that a memory node has a new address
    MoveMemory(move_memory::Args),
    /// Save a live cluster's keys to a file
    Backup(tenure_transfer::backup::Args),
    /// Write a backup's keys into a cluster
    Restore(tenure_transfer::restore::Args),
    /// Copy the keys of a running Redis or Valkey into a cluster
    Import(tenure_transfer::import::Args),
}

impl Subcommand {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Subcommand::Memory(args) => memory::run(args)?,
            Subcommand::MoveMemory(args) => move_memory::run(args)?,
            Subcommand::Backup(args) => tenure_transfer::backup::run(args)?,
            Subcommand::Restore(args) => tenure_transfer::restore::run(args)?,
            Subcommand::Import(args) => tenure_transfer::import::run(args)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
