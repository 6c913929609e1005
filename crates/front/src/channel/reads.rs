//! The reads that have left on a gateway's channel, by session and key, for the write that must carry them (S25).

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use tenure_orders::Order;

/// A read's id on the channel, and its serial, since ids are used again.
pub type Read = (u32, u64);

/// A session, a slot, and the hash of a key. A write that takes another key's read has that key too from then on.
type Topic = (u64, u16, u32);

const LEAST_BETWEEN_PRUNINGS: usize = 256;

/// Answered reads are forgotten in sweeps, so an answer costs nothing here.
#[derive(Default)]
pub struct Reads {
    by_topic: FxHashMap<Topic, SmallVec<[Read; 1]>>,
    until_pruning: usize,
}

impl Reads {
    #[inline]
    pub fn add(&mut self, order: &Order, read: Read, is_pending: impl Fn(Read) -> bool) {
        if self.until_pruning == 0 {
            let mut left = 0;
            self.by_topic.retain(|_, reads| {
                reads.retain(|read| is_pending(*read));
                left += reads.len();
                !reads.is_empty()
            });
            self.until_pruning = LEAST_BETWEEN_PRUNINGS.max(left);
            self.by_topic.shrink_to(4 * self.until_pruning);
        }
        self.until_pruning = self.until_pruning.saturating_sub(order.work.key_count());
        topics(order).for_each(|topic| self.by_topic.entry(topic).or_default().push(read));
    }

    /// Those that no earlier write has taken. Some may have been answered.
    #[inline]
    pub fn take_ahead_of(&mut self, write: &Order) -> Vec<Read> {
        topics(write).filter_map(|topic| self.by_topic.remove(&topic)).flatten().collect()
    }
}

#[inline]
fn topics(order: &Order) -> impl Iterator<Item = Topic> {
    (0..order.work.key_count())
        .map(|key| (order.session, order.slot, FxBuildHasher.hash_one(order.work.key(key)) as u32))
}
