//! This process's limits and signals.

use std::thread;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

pub fn prepare() -> Result<()> {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })
        .context("cannot raise the limit on open files")
}

/// Calls `stop`, on a thread of its own, at each SIGTERM or SIGINT. A SIGHUP is harmless: the files that it
/// would reload are reread every second anyway.
pub fn on_stop_signal(mut stop: impl FnMut() + Send + 'static) -> Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGHUP])?;
    thread::spawn(move || signals.forever().filter(|&signal| signal != SIGHUP).for_each(|_| stop()));
    Ok(())
}
