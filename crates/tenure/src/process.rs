//! This process's limits and signals.

use std::ffi::c_int;
use std::os::fd::RawFd;
use std::thread;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// The descriptors that a process has room for from its start, at 8 bytes of the kernel's memory each.
const READY_DESCRIPTORS: u64 = 65_536;

/// Must be called while the process has one thread.
pub fn prepare() -> Result<()> {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })
        .context("cannot raise the limit on open files")?;
    // Once there are other threads, each doubling of the descriptor table stops its caller for tens of
    // milliseconds, and every memory node would meet that at the same join.
    let highest = limit.maximum.unwrap_or(u64::MAX).min(READY_DESCRIPTORS) - 1;
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as RawFd)
        .context("cannot reserve descriptors")?;
    Ok(())
}

/// Calls `stop`, on a thread of its own, at each SIGTERM or SIGINT.
pub fn on_stop_signal(mut stop: impl FnMut() + Send + 'static) -> Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    thread::spawn(move || signals.forever().for_each(|_| stop()));
    Ok(())
}

pub fn exit(status: i32) -> ! {
    crate::logging::finish();
    std::process::exit(status)
}

pub fn ignore_signal(signal: c_int) {
    // SAFETY: ignoring a signal installs no handler.
    unsafe { libc::signal(signal, libc::SIG_IGN) };
}

/// Operators send SIGHUP to reload a server's secrets, which a node rereads every second anyway.
pub fn survive_reload_signal() {
    ignore_signal(SIGHUP);
}
