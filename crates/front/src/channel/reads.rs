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
    /// All the topics of each read that has several.
    spanning: FxHashMap<Read, Vec<Topic>>,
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
            self.spanning.retain(|&read, _| is_pending(read));
            self.until_pruning = LEAST_BETWEEN_PRUNINGS.max(left);
            self.by_topic.shrink_to(4 * self.until_pruning);
        }
        self.until_pruning = self.until_pruning.saturating_sub(order.work.key_count());
        topics(order).for_each(|topic| self.by_topic.entry(topic).or_default().push(read));
        if order.work.key_count() > 1 {
            self.spanning.insert(read, topics(order).collect());
        }
    }

    /// Those that no earlier write has taken. Some may have been answered.
    ///
    /// A read that shares a key with one of them is taken too. If it were run again, it could see that key later than a read
    /// behind it did.
    #[inline]
    pub fn take_ahead_of(&mut self, write: &Order) -> Vec<Read> {
        let (mut wanted, mut taken) = (SmallVec::<[Topic; 1]>::from_iter(topics(write)), Vec::new());
        while let Some(topic) = wanted.pop() {
            for read in self.by_topic.remove(&topic).unwrap_or_default() {
                wanted.extend(self.spanning.remove(&read).unwrap_or_default());
                taken.push(read);
            }
        }
        taken
    }
}

#[inline]
fn topics(order: &Order) -> impl Iterator<Item = Topic> {
    (0..order.work.key_count())
        .map(|key| (order.session, order.slot, FxBuildHasher.hash_one(order.work.key(key)) as u32))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tenure_commands::Call;
    use tenure_orders::Work;
    use tenure_resp::{Protocol, Request};

    use super::*;

    fn order(command: &str) -> Order {
        let work =
            Work::Call(Call::new(Request::from_arguments(&Vec::from_iter(command.split(' ')))).unwrap());
        Order {
            work,
            protocol: Protocol::Resp2,
            slot: 0,
            partition: 0,
            session: 1,
            generation: 0,
            sending: None,
        }
    }

    #[test]
    fn a_write_takes_every_read_that_shares_a_key_with_one_that_it_takes() {
        let mut reads = Reads::default();
        for (id, read) in (0..).zip(["GET z", "GET other", "MGET z y", "MGET y x"]) {
            reads.add(&order(read), (id, 0), |_| true);
        }
        let taken = BTreeSet::from_iter(reads.take_ahead_of(&order("INCR x")).into_iter().map(|(id, _)| id));
        assert_eq!(taken, [0, 2, 3].into());
    }
}
