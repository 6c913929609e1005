//! How often a channel sends.
//!
//! A packet costs each end as much as several requests do. So batches are kept apart by a part of the time that quick
//! requests take anyway. An owner that is busy answers slowly, and so gets fewer and fuller ones. A channel that has
//! nothing in flight never waits.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, latest_reading};

/// This many batches may leave in the time that a quick request takes.
const BATCHES_PER_ANSWER: u64 = 4;
const LONGEST_GAP_NS: u64 = 1_000_000;
/// The estimate moves by this part of itself, and a little more.
const STEPS: u64 = 64;
const LEAST_STEP_NS: u64 = 100;

#[derive(Default)]
pub struct Pace {
    /// About a quarter of the answers come sooner.
    quick_ns: Cell<u64>,
    sent_at: Cell<Instant>,
}

impl Pace {
    #[inline]
    pub fn note_answer(&self, asked_at: Instant) {
        self.note(latest_reading() - asked_at);
    }

    #[inline]
    fn note(&self, taken: Duration) {
        let quick_ns = self.quick_ns.get();
        let step = quick_ns / STEPS + LEAST_STEP_NS;
        self.quick_ns.set(match taken < Duration::from_nanos(quick_ns) {
            true => quick_ns.saturating_sub(3 * step),
            false => (quick_ns + step).min(LONGEST_GAP_NS * BATCHES_PER_ANSWER),
        });
    }

    pub fn note_batch(&self) {
        self.sent_at.set(latest_reading());
    }

    pub fn wait(&self) -> Duration {
        self.sent_at.get() + self.gap() - latest_reading()
    }

    fn gap(&self) -> Duration {
        Duration::from_nanos(self.quick_ns.get() / BATCHES_PER_ANSWER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gap_follows_the_quick_answers_both_ways_and_has_a_limit() {
        let pace = Pace::default();
        for (answers_us, gap_us) in [([400, 9000], 90..110), ([50_000; 2], 1000..1001), ([80, 9000], 17..23)]
        {
            answers_us.repeat(500).into_iter().for_each(|taken| pace.note(Duration::from_micros(taken)));
            assert!(gap_us.contains(&pace.gap().as_micros()), "{:?}", pace.gap());
        }
    }
}
