//! How much of one commit a connection may take.
//!
//! Everyone in a commit waits for all its bytes. So a connection that sends megabytes at once has them spread over
//! several commits, and the others' short mutations go with each.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::hooks;

/// Adds a small part to the time of the quickest commit.
const LEAST_BYTES: usize = 128 << 10;
/// Where commits take longer the share grows with them, so that it never holds a connection below this rate.
const BYTES_PER_MICROSECOND: usize = 512;

pub(super) fn bytes_earned_in(time: Duration) -> usize {
    time.as_micros() as usize * BYTES_PER_MICROSECOND
}

/// The open batch's terms.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    batch: u64,
    earned_bytes: usize,
}

impl Allowance {
    /// For the batch that opens as a commit begins, if the one before that took `commit_time`.
    pub(super) fn next(self, commit_time: Duration) -> Allowance {
        Allowance { batch: self.batch + 1, earned_bytes: bytes_earned_in(commit_time) }
    }
}

/// What one connection has put in the open batch.
#[derive(Default)]
pub struct Share {
    batch: Cell<u64>,
    bytes: Cell<usize>,
}

impl Share {
    /// True for a connection's first mutation in each batch, however long it is.
    pub(super) fn has_room(&self, allowance: Allowance) -> bool {
        if self.batch.replace(allowance.batch) != allowance.batch {
            self.bytes.set(0);
        }
        self.bytes.get() == 0
            || self.bytes.get() < allowance.earned_bytes.max(LEAST_BYTES)
                && !hooks::provoke("memory: a small share of a commit")
    }

    pub(super) fn take(&self, bytes: usize) {
        self.bytes.update(|taken| taken + bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many mutations of `bytes` fit.
    fn fill(share: &Share, allowance: Allowance, bytes: usize) -> usize {
        std::iter::from_fn(|| share.has_room(allowance).then(|| share.take(bytes))).count()
    }

    #[test]
    fn each_connection_has_a_share_of_each_commit_which_grows_on_a_slow_disk() {
        let (bulk, requests, first) = (Share::default(), Share::default(), Allowance::default());
        assert_eq!(fill(&bulk, first, 64 << 10), 2);
        assert_eq!(fill(&bulk, first, 1), 0);
        assert_eq!(fill(&requests, first, 1 << 10), 128);
        let second = first.next(Duration::from_micros(200));
        assert_eq!(fill(&bulk, second, 4 << 20), 1);
        assert_eq!(fill(&bulk, second.next(Duration::from_millis(10)), 512_000), 10);
    }
}
