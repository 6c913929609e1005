//! What the storage counts, for the node's metrics.

use std::cell::Cell;
use std::time::Duration;

use super::Storage;

/// Commits are counted by the first of these that they do not exceed.
pub const COMMIT_MICROSECONDS: [u64; 12] =
    [125, 250, 500, 1_000, 2_000, 4_000, 8_000, 16_000, 64_000, 256_000, 1_024_000, u64::MAX];

#[derive(Default)]
pub struct Meters {
    pub commits: [Cell<u64>; COMMIT_MICROSECONDS.len()],
    pub commit_time: Cell<Duration>,
    pub journal_bytes: Cell<u64>,
    pub write_back_bytes: Cell<u64>,
    pub placed_bytes: Cell<u64>,
    /// Commits that had to wait for room in the journal.
    pub stalls: Cell<u64>,
}

impl Meters {
    pub(super) fn note_commit(&self, bytes: u64, time: Duration) {
        let bucket = COMMIT_MICROSECONDS.partition_point(|&bound| u128::from(bound) < time.as_micros());
        self.commits[bucket].update(|count| count + 1);
        self.commit_time.update(|total| total + time);
        self.journal_bytes.update(|total| total + bytes);
    }
}

impl Storage {
    /// Mutations that have been accepted and not answered.
    pub fn queue_length(&self) -> u64 {
        [&self.open, &self.syncing, &self.applying].map(|batch| batch.borrow().verbs() as u64).iter().sum()
    }

    pub fn journal_bytes(&self) -> u64 {
        self.superblock.borrow().ring.bytes
    }

    pub fn journal_used_bytes(&self) -> u64 {
        self.journal_end.get() - self.superblock.borrow().oldest
    }
}
