//! `tenure bench`: load, latency and a check of every answer, against any Redis Cluster.
//!
//! ```text
//! args ─► plan ─► run ─┬─ load ──► client ──► history ─┬─► check ────┐
//!                      └─ scenario (events, sampling)  └─► timing ───┴─► report
//! ```
//! It knows the servers only by their command line and their protocol.

mod args;
mod check;
mod client;
mod delivery;
mod history;
mod load;
mod plan;
mod progress;
mod report;
mod run;
mod scenario;

use std::process::ExitCode;

use anyhow::Result;
pub use args::Args;

/// Fails the process if an answer was wrong, a key could not be read back, or a node crashed.
/// A cluster is started from the present executable, which must be `tenure`.
pub fn run(args: Args) -> Result<ExitCode> {
    let (measurement, out) = match args.task {
        Some(args::Task::Delivery(args)) => return delivery::run(&args),
        Some(args::Task::Merge { parts, clock_skew, out }) => (Some(report::merge(&parts, clock_skew)?), out),
        None => (run::measure(plan::Plan::new(&args)?, &args)?, args.out),
    };
    let sound = measurement.map_or(Ok(true), |measurement| report::publish(&measurement, &out))?;
    Ok(if sound { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
