//! H9: deleting what no second within `--keep` needs. It goes by the archive's own time, never by this machine's.

use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};

use tenure_archive::Second;

use super::{Term, Warnings};
use crate::follow::lock;

const LONGEST_PERIOD: Duration = Duration::from_secs(15);

/// H33: the time that deletions go by. It follows the archive's at twice the speed of real time at most, so a clock that
/// leaps ahead for a while does not take the history with it.
struct Present(Option<(Second, Instant)>);

impl Present {
    fn approach(&mut self, covered: Second, now: Instant) -> Second {
        let second = self.0.map_or(covered, |(second, at)| covered.min(second.at_most_after(2 * (now - at))));
        self.0 = Some((second, now));
        second
    }
}

pub(super) fn enforce(term: &Term, covered: Option<Second>) {
    let (mut warnings, mut present) = (Warnings::default(), Present(covered.map(|it| (it, term.began))));
    loop {
        sleep(LONGEST_PERIOD.min(term.keep / 4));
        if term.is_over() {
            return;
        } else if let Err(error) = step(term, &mut present) {
            warnings.give(&error);
        }
    }
}

/// What one step gives up is deleted by a later one, once a stored commit has said so.
fn step(term: &Term, present: &mut Present) -> Result<()> {
    let (archive, stored) = (&term.archiver.archive, lock(&term.archiver.status).last.clone());
    if !archive.is_still_there()? {
        term.fail(anyhow!("the archive {archive} has been deleted or replaced"));
        return Ok(());
    }
    let Some(stored) = stored else { return Ok(()) };
    // After a pause longer than `--keep`, this archiver's next numbers were free again, and nobody reads its commits.
    if archive.newest()?.is_some_and(|newest| newest.first > stored.number) {
        term.is_over.store(true, Relaxed);
        return Ok(());
    }
    let Some(covered) = stored.coverage.last() else { return Ok(()) };
    let oldest = present.approach(covered, Instant::now()).less(term.keep.as_secs());
    let first = archive.start_for(&stored, oldest)?;
    lock(&term.ledger).forget(oldest, first);
    archive.delete_before_first(&stored)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leap_of_the_time_is_followed_slowly() {
        let (mut present, began) = (Present(None), Instant::now());
        let mut approach =
            |covered, steps| present.approach(Second(covered), began + steps * LONGEST_PERIOD).0;
        assert_eq!(
            [approach(1000, 0), approach(1015, 1), approach(999_999, 2), approach(1030, 3)],
            [1000, 1015, 1047, 1030]
        );
    }
}
