//! What `tenure changes` and `tenure standby` share: an archive's keys at one commit, and each later change of them.

pub(crate) mod copy;
mod mirror;
mod page_file;
mod present;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tenure_archive::{Archive, Commit, Follower, Next, Second, StoreFailure};

pub(crate) use self::mirror::{Large, Mirror, PageChanges, has_pages};
pub(crate) use self::present::Present;
use crate::warnings::Warnings;

pub(crate) const POLL_PERIOD: Duration = Duration::from_millis(100);

/// The operator's request to stop. A second one ends the process at once.
#[derive(Clone)]
pub(crate) struct Stop(Arc<AtomicBool>);

impl Stop {
    pub fn listen() -> Result<Stop> {
        let is_asked = Arc::new(AtomicBool::new(false));
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register_conditional_default(signal, is_asked.clone())?;
            signal_hook::flag::register(signal, is_asked.clone())?;
        }
        signal_hook::flag::register(SIGHUP, Arc::default())?;
        Ok(Stop(is_asked))
    }

    pub fn is_asked(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// The newest commit that lacks no object (H37), once every partition has been copied.
pub(crate) fn await_first_copy(archive: &Archive, stop: &Stop) -> Result<Commit> {
    let mut warnings = Warnings::default();
    loop {
        let is_begun = archive.newest()?.is_some_and(|newest| newest.is_begun());
        match is_begun.then(|| archive.newest_whole()).transpose()?.flatten().filter(Commit::is_begun) {
            Some(newest) => return Ok(newest),
            None if stop.is_asked() => bail!("stopped before the archive had its first copy of the keys"),
            None => warnings.give(&anyhow!("{archive} has not finished its first copy of the keys")),
        }
        sleep(5 * POLL_PERIOD);
    }
}

/// `last` has every write that was answered before this second. H33: `newest` may have withdrawn some that it covers.
pub(crate) fn whole_before(last: &Commit, newest: &Commit) -> Second {
    let second = last.coverage.last().unwrap_or_default();
    let span = newest.coverage.spans().into_iter().rfind(|span| *span.start() <= second);
    span.filter(|_| newest.number > last.number).map_or(second, |span| second.min(*span.end()))
}

/// H48: a copy begins where no partition is in a gap, since that gap may never end. It is `wanted` if no such commit is kept.
pub(crate) fn before_gaps(archive: &Archive, newest: &Commit, wanted: Commit) -> Result<Commit> {
    let mut last = wanted.clone();
    while !Follower::after(archive, &last)?.lacking().is_empty() {
        let covered = last.coverage.spans().pop().map(|span| *span.end());
        let Some(covered) = covered.filter(|&it| newest.coverage.check(it).is_ok()) else {
            return Ok(wanted);
        };
        let earlier = archive.kept_commit(archive.commit_before(newest, covered)?)?;
        let Some(earlier) = earlier.filter(|it| it.number < last.number) else { return Ok(wanted) };
        last = earlier;
    }
    Ok(last)
}

/// H50: does `work` again after each failure of the store, until the process is told to stop.
pub(crate) fn outlasting<T>(stop: &Stop, mut work: impl FnMut() -> Result<T>) -> Result<T> {
    let mut warnings = Warnings::default();
    loop {
        match work() {
            Err(error) if error.is::<StoreFailure>() && !stop.is_asked() => warnings.give(&error),
            outcome => return outcome,
        }
        sleep(10 * POLL_PERIOD);
    }
}

/// It outlasts an outage of the store.
pub(crate) fn advance(follower: &mut Follower<'_>, warnings: &mut Warnings) -> Result<Next> {
    match follower.advance() {
        Err(error) if error.is::<StoreFailure>() => {
            warnings.give(&error);
            Ok(Next::NotYet)
        }
        next => {
            follower.missing().into_iter().for_each(|why| warnings.give(&anyhow!("{why}")));
            next
        }
    }
}
