//! The `tenure` binary: flags, signals and output. Each subcommand's work is another crate's.

mod exposure;
mod flags;
mod logging;
mod process;
mod readiness;
mod settings;
mod subcommands;
mod survey;
mod table;
mod volatility;

use std::io::{self, ErrorKind};
use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Memory that a burst has used goes back to the system within a second, where the default is ten. A thread's
/// cache holds a turn's replies, where the default for their size is 32.
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &u8 =
    &c"dirty_decay_ms:1000,tcache_nslots_small_min:400,tcache_nslots_small_max:1000".to_bytes_with_nul()[0];

/// A durable, elastic key-value store over remote memory that speaks Redis Cluster.
#[derive(Parser)]
#[command(name = "tenure", version, after_help = "To try it, run `tenure dev`.")]
struct Cli {
    #[command(subcommand)]
    subcommand: subcommands::Subcommand,
    #[command(flatten)]
    logging: logging::Args,
}

fn main() -> ExitCode {
    let cli: Cli = settings::parse();
    let (is_node, only_shows) = (cli.subcommand.is_node(), cli.subcommand.only_shows());
    if is_node {
        process::end_soon_after_a_panic();
    }
    let outcome = process::prepare()
        .and_then(|()| logging::start(cli.logging, is_node))
        .and_then(|()| cli.subcommand.run());
    if is_node {
        let has_succeeded = outcome.as_ref().is_ok_and(|&status| status == ExitCode::SUCCESS);
        process::end_soon(move || std::process::exit((!has_succeeded).into()));
    }
    logging::finish();
    outcome.unwrap_or_else(|error| {
        if only_shows
            && error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe)
        {
            return ExitCode::SUCCESS;
        }
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
