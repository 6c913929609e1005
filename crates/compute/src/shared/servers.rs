//! Which of a node's threads serves each partition. It is ahead of the plan, and shared by all of them.

use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;

use tenure_pool::{PartitionId, SLOTS};

const NOBODY: u16 = u16::MAX;

/// Only a hint: a store that is sent the wrong partition's work returns it.
pub struct Servers(Box<[AtomicU16]>);

impl Default for Servers {
    fn default() -> Servers {
        Servers((0..SLOTS).map(|_| AtomicU16::new(NOBODY)).collect())
    }
}

impl Servers {
    #[inline]
    pub fn thread_of(&self, partition: PartitionId) -> Option<u16> {
        Some(self.0[usize::from(partition)].load(Relaxed)).filter(|&thread| thread != NOBODY)
    }

    /// `served` is what `thread` published last, and both lists are in order. Returns whether a partition was left
    /// without a server.
    pub fn publish(&self, thread: u16, served: &[PartitionId], serving: &[PartitionId]) -> bool {
        let mut vacated = false;
        for &gone in served.iter().filter(|partition| serving.binary_search(partition).is_err()) {
            vacated |= self.0[usize::from(gone)].compare_exchange(thread, NOBODY, Relaxed, Relaxed).is_ok();
        }
        for &partition in serving {
            // A sibling that has not yet noticed its loss must not displace the new owner.
            if self.thread_of(partition).is_none() || served.binary_search(&partition).is_err() {
                self.0[usize::from(partition)].store(thread, Relaxed);
            }
        }
        vacated
    }
}
