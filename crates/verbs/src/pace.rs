//! How often to send to a peer that owes answers.
//!
//! A packet costs each end as much as several requests do. So batches are kept apart by a part of the time that quick
//! requests take anyway. A peer that is busy or far answers slowly, and so gets fewer and fuller ones.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, latest_reading};

/// This many batches may leave in the time that a quick request takes.
const BATCHES_PER_ANSWER: u64 = 4;
/// The estimate moves by this part of itself, and a little more.
const STEPS: u64 = 64;
const LEAST_STEP_NS: u64 = 100;

pub struct Pace {
    /// About a quarter of the answers come sooner.
    quick_ns: Cell<u64>,
    longest_gap_ns: u64,
    sent_at: Cell<Instant>,
}

impl Pace {
    pub fn new(longest_gap: Duration) -> Pace {
        let (quick_ns, sent_at) = Default::default();
        Pace { quick_ns, longest_gap_ns: longest_gap.as_nanos() as u64, sent_at }
    }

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
            false => (quick_ns + step).min(self.longest_gap_ns * BATCHES_PER_ANSWER),
        });
    }

    pub fn note_batch(&self) {
        self.sent_at.set(latest_reading());
    }

    pub fn wait(&self) -> Duration {
        self.sent_at.get() + self.gap() - latest_reading()
    }

    pub(crate) fn gap(&self) -> Duration {
        Duration::from_nanos(self.quick_ns.get() / BATCHES_PER_ANSWER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gap_follows_the_quick_answers_both_ways_and_has_a_limit() {
        let pace = Pace::new(Duration::from_millis(1));
        for (answers_us, gap_us) in [([400, 9000], 90..110), ([50_000; 2], 1000..1001), ([80, 9000], 17..23)]
        {
            answers_us.repeat(500).into_iter().for_each(|taken| pace.note(Duration::from_micros(taken)));
            assert!(gap_us.contains(&pace.gap().as_micros()), "{:?}", pace.gap());
        }
    }
}
