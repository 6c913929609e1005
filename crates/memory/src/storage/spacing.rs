//! How soon one commit may follow another.
//!
//! A commit takes the processor from reads for as long as about a hundred of them, however little it carries, and
//! a fast disk would take thousands a second. So the more reads a node serves, the further apart it keeps its
//! commits. A node with few reads has time to spare, and commits at once.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, Signal, hooks, now, timeout};

use crate::BLOCK_BYTES;

/// From the start of one commit to the start of the next.
const LONGEST_GAP: Duration = Duration::from_millis(1);
/// The gap grows in proportion to the rate of reads, up to this one. A long read counts once for each block.
const BUSY_READS_PER_SECOND: f64 = 100_000.0;
const MEASURING_PERIOD: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Spacing {
    reads: Cell<usize>,
    counted_since: Cell<Instant>,
    gap: Cell<Duration>,
    last_commit: Cell<Instant>,
}

impl Spacing {
    #[inline]
    pub fn note_read(&self, bytes: usize) {
        self.reads.update(|reads| reads + 1 + bytes / BLOCK_BYTES);
    }

    /// Returns when the next commit may start. One that `is_ample` gains nothing by waiting.
    pub(super) async fn wait(&self, batch_grew: &Signal, is_ample: impl Fn() -> bool) {
        let patience = self.patience(now());
        if !patience.is_zero() {
            hooks::probe("memory: a commit gave way to reads");
            timeout(patience, batch_grew.until(is_ample)).await;
        }
        self.last_commit.set(now());
    }

    fn patience(&self, now: Instant) -> Duration {
        let period = now - self.counted_since.get();
        if period >= MEASURING_PERIOD {
            let busyness = self.reads.take() as f64 / period.as_secs_f64() / BUSY_READS_PER_SECOND;
            self.gap.set(LONGEST_GAP.mul_f64(busyness.min(1.0)));
            self.counted_since.set(now);
        }
        self.gap.get().saturating_sub(now - self.last_commit.get())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a commit waits that comes `later` than the last, after `reads` in 10 ms.
    fn patience(reads: usize, later: Duration) -> Duration {
        let spacing = Spacing::default();
        (0..reads).for_each(|_| spacing.note_read(1000));
        spacing.last_commit.set(Instant((MEASURING_PERIOD - later).as_nanos() as u64));
        spacing.patience(Instant::default() + MEASURING_PERIOD)
    }

    #[test]
    fn only_many_reads_delay_a_commit_and_only_briefly() {
        let commit = Duration::from_micros(200);
        assert_eq!(patience(100, commit), Duration::ZERO);
        assert_eq!(patience(500, commit), LONGEST_GAP / 2 - commit);
        assert_eq!(patience(1_000_000, commit), LONGEST_GAP - commit);
        assert_eq!(patience(1_000_000, LONGEST_GAP), Duration::ZERO);
    }
}
