//! How fast one worker repairs.
//!
//! Requests wait behind each cycle's burst, so a worker that has any copies at a low rate, in small cycles, one at a time.
//! But a cycle takes a dozen round trips whatever it copies. Where those are too slow for the rate, it *hurries*, as an
//! idle worker does: its cycles are larger, and run side by side.

use std::cell::Cell;
use std::time::Duration;

use futures_util::lock::Mutex;
use tenure_host::Instant;

const BUSY_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// A cycle that copies less is judged as if it had copied this: it was the last of its partition.
const USUAL_BYTES: u64 = 640 << 10;
const BUSY_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Pace {
    rests_until: Cell<Instant>,
    busy_until: Cell<Instant>,
    is_behind: Cell<bool>,
    /// Held by the one partition whose copies are being read.
    pub reading: Mutex<()>,
}

impl Pace {
    pub fn note_requests(&self, now: Instant) {
        self.busy_until.set(now + BUSY_FOR);
    }

    pub fn is_resting(&self, now: Instant) -> bool {
        now < self.rests_until.get()
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        now < self.busy_until.get()
    }

    pub fn is_hurried(&self, now: Instant) -> bool {
        self.is_behind.get() || !self.is_busy(now)
    }

    /// A worker rests for at least as long as the cycle took, so the busier it or the pool is, the slower repair goes.
    pub fn note_cycle(&self, began: Instant, bytes: u64, now: Instant) {
        let due = |bytes: u64| Duration::from_secs_f64(bytes as f64 / BUSY_BYTES_PER_SECOND);
        let (took, is_busy) = (now - began, self.is_busy(now));
        let paid_at = if is_busy { self.rests_until.get().max(began) + due(bytes) } else { now };
        self.rests_until.set(paid_at.max(now + took));
        self.is_behind.set(2 * took > due(bytes.max(USUAL_BYTES)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn at(ms: u64) -> Instant {
        Instant(0) + Duration::from_millis(ms)
    }

    #[test]
    fn an_idle_worker_hurries_and_rests_as_long_as_it_worked() {
        let pace = Pace::default();
        pace.note_cycle(at(0), MIB, at(10));
        assert!(pace.is_hurried(at(10)) && pace.is_resting(at(19)) && !pace.is_resting(at(20)));
    }

    #[test]
    fn a_busy_worker_keeps_to_the_rate_and_hurries_only_if_it_falls_behind() {
        let pace = Pace::default();
        pace.note_requests(at(0));
        pace.note_cycle(at(0), MIB, at(10));
        assert!(!pace.is_hurried(at(10)) && pace.is_resting(at(249)) && !pace.is_resting(at(250)));
        (0..2).for_each(|_| pace.note_cycle(at(250), MIB, at(400)));
        assert!(pace.is_hurried(at(400)) && pace.is_resting(at(799)));
    }
}
