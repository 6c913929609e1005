//! H47: finds a commit with every write that was answered before some moment, by the order of events.

use anyhow::Result;
use tenure_archive::{Archive, Commit, Second};

#[derive(Clone, Copy)]
pub(crate) struct Present {
    /// The newest commit at that moment. The next may have been sealed already, but no later one.
    newest: u64,
    /// Of that next one. The sweep that follows ends after the moment, so the one after that begins after it.
    sweeps: Option<u64>,
    /// The latest second of the first commit that was sealed after the moment. An archiver of 0.5.0 counts no sweeps.
    sealed_at: Option<Second>,
    /// By the follower's clock. It only makes the wait longer, for a bucket that is a late copy of the archiver's.
    began_at: Second,
}

impl Present {
    pub fn at(archive: &Archive, began_at: Second) -> Result<Present> {
        let newest = archive.newest()?.map_or(0, |newest| newest.number);
        Ok(Present { newest, sweeps: None, sealed_at: None, began_at })
    }

    /// It is given commits in order.
    pub fn is_reached(&mut self, last: &Commit) -> bool {
        self.note(last.number, last.sweeps(), last.coverage.until, last.latest())
    }

    fn note(&mut self, number: u64, sweeps: u64, until: Second, latest: Second) -> bool {
        if number <= self.newest {
            return false;
        }
        let before = *self.sweeps.insert(self.sweeps.map_or(sweeps, |before| before.min(sweeps)));
        let has_passed = number > self.newest + 1 && until > self.sealed_at.get_or_insert(latest).next();
        until > self.began_at && if sweeps > 0 { sweeps >= before + 2 } else { has_passed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archiver_that_works_through_a_backlog_has_not_reached_the_present_however_its_seconds_rise() {
        let reached_at = |sweeps: &[u64]| {
            let mut present = Present { newest: 0, sweeps: None, sealed_at: None, began_at: Second(0) };
            let mut is_reached = |(number, &sweeps): (u32, _)| {
                present.note(number.into(), sweeps, Second(10 * number), Second(10 * number))
            };
            (0..).zip(sweeps).position(&mut is_reached)
        };
        assert_eq!(reached_at(&[7, 7, 7, 7, 7, 7, 8, 8, 9]), Some(8));
        // The first of these sweeps may have ended before the moment.
        assert_eq!(reached_at(&[7, 8, 9, 10]), Some(3));
        assert_eq!(reached_at(&[0, 0, 0, 0, 0]), Some(3));
        assert_eq!(reached_at(&[7, 7, 0, 1, 2]), Some(4));
    }
}
