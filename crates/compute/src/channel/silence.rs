//! A write that may have been long on its way from another node goes back to it, once.
//!
//! Its client may have given up meanwhile, and written again by another way. Only the sender can know, and it sends
//! again only for a client that is still there. Whatever held the write up also silenced its channel. So after a
//! silence, permits must show a count of arrivals that the sender can have heard only since. See [`super::fence`].

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, now};

use super::fence::{Fences, Permit};

/// Under TCP's shortest time to retransmit, and the shortest time-out that the manual allows.
pub const SILENCE: Duration = Duration::from_millis(150);
/// A write that comes back within this long is let through, or none would ever cross a slow link.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Silence {
    heard_at: Cell<Option<Instant>>,
    is_since_last_write: Cell<bool>,
    least_arrivals: Cell<u64>,
    returned_at: Cell<Option<Instant>>,
}

impl Silence {
    pub fn note_bytes(&self) {
        let now = now();
        if self.heard_at.replace(Some(now)).is_some_and(|before| now >= before + SILENCE) {
            self.is_since_last_write.set(true);
        }
    }

    pub fn has_heard_since(&self, moment: Instant) -> bool {
        self.heard_at.get().is_some_and(|at| at >= moment)
    }

    /// Raises the count now, so that the next write need not go back for it. That would stall its lane until every
    /// read there had been answered. Returns whether there is a new count to tell.
    pub fn renew(&self, fences: &Fences) -> bool {
        let is_due = !self.awaits_return() && self.is_since_last_write.take();
        if is_due {
            self.least_arrivals.set(fences.raise_count());
        }
        is_due
    }

    fn awaits_return(&self) -> bool {
        self.returned_at.get().is_some_and(|at| at.elapsed() < LONGEST_ROUND_TRIP)
    }

    /// Voids the permit of a write that has just come, unless that is fresh.
    #[inline]
    pub fn vet(&self, permit: Permit, fences: &Fences) -> Permit {
        if permit.arrivals >= self.least_arrivals.get() {
            let has_come_back = self.awaits_return();
            self.returned_at.take();
            if !self.is_since_last_write.take() || has_come_back {
                return permit;
            }
            self.least_arrivals.set(fences.raise_count());
            self.returned_at.set(Some(now()));
        }
        Permit { caller: None, ..permit }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renewed_count_lets_through_only_the_writes_that_were_sent_after_it_was_heard() {
        let (silence, fences) = (Silence::default(), Fences::default());
        let permit = || Permit { caller: Some(fences.open(1, 1)), arrivals: fences.arrivals() };
        assert!(!silence.renew(&fences));
        let old = permit();
        silence.is_since_last_write.set(true);
        assert!(silence.renew(&fences) && !silence.renew(&fences));
        let honoured = [old, permit()].map(|permit| fences.honours(&silence.vet(permit, &fences), 0));
        assert_eq!(honoured, [false, true]);
    }
}
