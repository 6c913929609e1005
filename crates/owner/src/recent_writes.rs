//! When each key was last written, and by which front.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tenure_host::{Instant, latest_reading, prefetch};
use tenure_orders::{Listing, Order, Work};

const BUCKETS: usize = 1 << 15;

/// The hash of the latest write's key, its sender, its time, and the time of the latest that differed in either.
type Bucket = (u32, u32, u64, u64);

/// It may take a write of another key for one of this key, but misses none.
pub struct RecentWrites {
    buckets: RefCell<Vec<Bucket>>,
    /// The latest write, while its bucket is on its way to the processor's cache.
    unfiled: Cell<Option<(u64, u32, Instant)>>,
    /// By partition. A flush writes even the keys that it does not find.
    scanned_at: Box<[Cell<Instant>]>,
}

impl RecentWrites {
    pub fn new(partitions: u16) -> RecentWrites {
        let scanned_at = (0..partitions).map(|_| Cell::default()).collect();
        RecentWrites {
            buckets: RefCell::new(vec![(0, 0, 0, 0); BUCKETS]),
            unfiled: Cell::new(None),
            scanned_at,
        }
    }

    /// As the order takes its place among those of its keys.
    #[inline]
    pub fn note(&self, order: &Order, sender: u32) {
        if order.writes() {
            hashes(order).for_each(|hash| self.note_key(hash, sender, latest_reading()));
        } else if let Work::Listing(Listing::Scan { .. }) = order.work {
            self.scanned_at[usize::from(order.partition)].set(latest_reading());
        }
    }

    /// One front's writes keep their order anyway.
    #[inline]
    pub fn has_other_since(&self, write: &Order, sender: u32, since: Instant) -> bool {
        self.scanned_at[usize::from(write.partition)].get() >= since
            || hashes(write).any(|hash| self.latest_by_another(hash, sender) >= since)
    }

    #[inline]
    fn note_key(&self, hash: u64, sender: u32, now: Instant) {
        prefetch(&self.buckets.borrow()[hash as usize % BUCKETS]);
        self.file(self.unfiled.replace(Some((hash, sender, now))));
    }

    #[inline]
    fn file(&self, write: Option<(u64, u32, Instant)>) {
        let Some((hash, sender, now)) = write else { return };
        let (key, last_sender, at, earlier) = &mut self.buckets.borrow_mut()[hash as usize % BUCKETS];
        if (*key, *last_sender) != (print(hash), sender) {
            (*key, *last_sender, *earlier) = (print(hash), sender, *at);
        }
        *at = now.0;
    }

    fn latest_by_another(&self, hash: u64, sender: u32) -> Instant {
        self.file(self.unfiled.take());
        let (key, last_sender, at, earlier) = self.buckets.borrow()[hash as usize % BUCKETS];
        Instant(if key == print(hash) && last_sender != sender { at } else { earlier })
    }
}

#[inline]
pub fn hashes(order: &Order) -> impl Iterator<Item = u64> {
    let count = if order.work.is_keyless() { 0 } else { order.work.key_count() };
    (0..count).map(|key| FxBuildHasher.hash_one(order.work.key(key)))
}

#[inline]
fn print(hash: u64) -> u32 {
    (hash >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_senders_write_is_not_hidden_by_later_ones() {
        let (writes, key, neighbour) = (RecentWrites::new(1), 5, 5 + (1 << 32));
        let latest = [(neighbour, 2), (neighbour, 2), (key, 2), (key, 1), (key, 1), (neighbour, 1)];
        let latest = Vec::from_iter((1..).zip(latest).map(|(at, (hash, sender))| {
            writes.note_key(hash, sender, Instant(at));
            writes.latest_by_another(key, 1).0
        }));
        assert_eq!(latest, [0, 0, 3, 3, 3, 5]);
    }
}
