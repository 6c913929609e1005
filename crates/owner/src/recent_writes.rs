//! When each [mark](crate::marks) was last left, and by which front.

use std::cell::RefCell;

use tenure_host::{Instant, latest_reading, prefetch, prefetch_beyond};
use tenure_orders::Order;
use tenure_resp::SLOT_COUNT;

use crate::marks::{Mark, for_each_mark, meets};

const KEY_BUCKETS: usize = 1 << 15;
const PARTITIONS_AT: usize = KEY_BUCKETS + 2 * SLOT_COUNT as usize;
/// Tens of microseconds' work.
const FILED_AT_ONCE: usize = 1536;
const LOOKAHEAD: usize = 12;

/// The print of the latest mark, its sender, its time, and the time of the latest that differed in either.
type Bucket = (u32, u32, u64, u64);

/// It may take a write of another key for one of this key, but misses none.
pub struct RecentWrites(RefCell<Table>);

struct Table {
    buckets: Vec<Bucket>,
    /// The latest marks. One at a time, each would wait for its bucket's page to be looked up. Many share those waits.
    unfiled: Vec<(Mark, u32, Instant)>,
}

impl RecentWrites {
    pub fn new(partitions: u16) -> RecentWrites {
        let buckets = vec![(0, 0, 0, 0); PARTITIONS_AT + 2 * usize::from(partitions)];
        RecentWrites(RefCell::new(Table { buckets, unfiled: Vec::with_capacity(FILED_AT_ONCE) }))
    }

    /// As the order takes its place among those of its keys.
    #[inline]
    pub fn note(&self, order: &Order, sender: u32) {
        for_each_mark(order, |mark| self.0.borrow_mut().note(mark, sender, latest_reading()));
    }

    /// One front's writes keep their order anyway.
    pub fn has_other_since(&self, write: &Order, sender: u32, since: Instant) -> bool {
        let mut table = self.0.borrow_mut();
        meets(write, |mark| table.latest_by_another(mark, sender) >= since)
    }
}

impl Table {
    #[inline]
    fn note(&mut self, mark: Mark, sender: u32, now: Instant) {
        if self.unfiled.len() == self.unfiled.capacity() {
            self.file();
        }
        prefetch_beyond(self.unfiled.push_mut((mark, sender, now)));
    }

    fn file(&mut self) {
        let mut marks = self.unfiled.drain(..);
        while let Some((mark, sender, now)) = marks.next() {
            marks.as_slice().get(LOOKAHEAD).inspect(|&&(later, ..)| prefetch(&self.buckets[place(later).0]));
            let (bucket, print) = place(mark);
            let (last_print, last_sender, at, earlier) = &mut self.buckets[bucket];
            if (*last_print, *last_sender) != (print, sender) {
                (*last_print, *last_sender, *earlier) = (print, sender, *at);
            }
            *at = now.0;
        }
    }

    fn latest_by_another(&mut self, mark: Mark, sender: u32) -> Instant {
        self.file();
        let (bucket, print) = place(mark);
        let (last_print, last_sender, at, earlier) = self.buckets[bucket];
        // A front keeps no order between its listings and its writes.
        let is_foreign = last_sender != sender || matches!(mark, Mark::AllOfPartition(_));
        Instant(if last_print == print && is_foreign { at } else { earlier })
    }
}

/// A mark's bucket, and what tells it from others there.
#[inline]
fn place(mark: Mark) -> (usize, u32) {
    match mark {
        Mark::Key(hash) => (hash as usize % KEY_BUCKETS, (hash >> 32) as u32),
        Mark::SomeOfSlot(slot) => (KEY_BUCKETS + 2 * usize::from(slot), 0),
        Mark::AllOfSlot(slot) => (KEY_BUCKETS + 2 * usize::from(slot) + 1, 0),
        Mark::SomeOfPartition(partition) => (PARTITIONS_AT + 2 * usize::from(partition), 0),
        Mark::AllOfPartition(partition) => (PARTITIONS_AT + 2 * usize::from(partition) + 1, 0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_senders_write_is_not_hidden_by_later_ones() {
        let (mut table, key, neighbour) = (RecentWrites::new(1).0.into_inner(), 5, 5 + (1 << 32));
        let latest = [(neighbour, 2), (neighbour, 2), (key, 2), (key, 1), (key, 1), (neighbour, 1)];
        let latest = Vec::from_iter((1..).zip(latest).map(|(at, (hash, sender))| {
            table.note(Mark::Key(hash), sender, Instant(at));
            table.latest_by_another(Mark::Key(key), 1).0
        }));
        assert_eq!(latest, [0, 0, 3, 3, 3, 5]);
    }
}
