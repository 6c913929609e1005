//! This process's limits and signals.

use std::ffi::c_int;
use std::os::fd::RawFd;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// The descriptors that a process has room for from its start, at 8 bytes of the kernel's memory each.
const READY_DESCRIPTORS: u64 = 65_536;
const PATIENCE_FOR_LAST_WORDS: Duration = Duration::from_secs(3);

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

/// Part-used ones would add to the memory that the budgets allow.
pub fn disable_huge_pages() {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::debug!(%error, "huge pages stay on");
    }
}

/// Calls `stop`, on a thread of its own, at each SIGTERM or SIGINT.
pub fn on_stop_signal(mut stop: impl FnMut() + Send + 'static) -> Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    thread::spawn(move || signals.forever().for_each(|_| stop()));
    Ok(())
}

/// A node's last words wait for the log's reader, which may never come. It must end all the same, to be started again.
pub fn end_soon(end: impl FnOnce() + Send + 'static) {
    thread::spawn(|| {
        thread::sleep(PATIENCE_FOR_LAST_WORDS);
        end();
    });
}

pub fn end_soon_after_a_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        end_soon(|| std::process::abort());
        report(panic);
    }));
}

pub fn exit(status: i32) -> ! {
    end_soon(move || std::process::exit(status));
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
