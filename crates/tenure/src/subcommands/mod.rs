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
}

impl Subcommand {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Subcommand::Memory(args) => memory::run(args)?,
            Subcommand::MoveMemory(args) => move_memory::run(args)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
