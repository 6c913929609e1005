//! H9: deleting what no second within `--keep` needs. It goes by the archive's own time, never by this machine's.

use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, anyhow};

use super::{Term, Warnings};
use crate::follow::lock;

const LONGEST_PERIOD: Duration = Duration::from_secs(15);

pub(super) fn enforce(term: &Term) {
    let mut warnings = Warnings::default();
    loop {
        sleep(LONGEST_PERIOD.min(term.keep / 4));
        if term.is_over() {
            return;
        } else if let Err(error) = step(term) {
            warnings.give(&error);
        }
    }
}

/// What one step gives up is deleted by a later one, once a stored commit has said so.
fn step(term: &Term) -> Result<()> {
    let (archive, stored) = (&term.archiver.archive, lock(&term.archiver.status).last.clone());
    let Some(stored) = stored else { return Ok(()) };
    if !archive.is_still_there()? {
        term.fail(anyhow!("the archive {archive} has been deleted or replaced"));
        return Ok(());
    }
    // After a pause longer than `--keep`, this archiver's next numbers were free again, and nobody reads its commits.
    if archive.newest()?.is_some_and(|newest| newest.first > stored.number) {
        term.is_over.store(true, Relaxed);
        return Ok(());
    }
    let oldest = stored.coverage.until.less(term.keep.as_secs());
    let first = archive.start_for(&stored, oldest)?;
    lock(&term.ledger).forget(oldest, first);
    archive.delete_before_first(&stored)
}
