//! S16: a write that its front has given up on cannot land after a later request of that front.
//!
//! A network or a frozen node may keep an order for any time, so it is the owner that refuses it. The later request
//! goes one of two ways:
//! - To the same node, on a new channel. Opening that ends the permits of the front's earlier ones.
//! - To a new owner. The write can then run only if the partition comes back. So an owner counts the partitions that
//!   arrive, and runs a write only if its front had heard of its partition's arrival.
//!
//! A permit is looked at when the write is executed, since it may wait in the store.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use tenure_host::{Instant, latest_reading};
use tenure_orders::PartitionId;

use crate::caller::Remote;

/// One channel among those of its front.
pub struct Rank {
    pub front: u128,
    number: u64,
    newest: Rc<Cell<u64>>,
}

pub struct Fences {
    newest_channels: RefCell<BTreeMap<u128, Weak<Cell<u64>>>>,
    /// Fronts that have gone are forgotten when there are this many in all.
    next_pruning: Cell<usize>,
    arrivals: Cell<u64>,
    /// The count at each partition's latest arrival, and its time.
    arrived: Box<[Cell<(u64, Instant)>]>,
}

impl Fences {
    pub fn new(partitions: u16) -> Fences {
        let arrived = (0..partitions).map(|_| Cell::new((1, Instant::default()))).collect();
        Fences {
            newest_channels: RefCell::default(),
            next_pruning: Cell::new(0),
            arrivals: Cell::new(1),
            arrived,
        }
    }

    /// An opening that comes late may find no trace of newer channels. But its front has sent no order behind it.
    pub fn open(&self, front: u128, number: u64) -> Rank {
        let mut channels = self.newest_channels.borrow_mut();
        if channels.len() >= self.next_pruning.get() {
            channels.retain(|_, newest| newest.strong_count() > 0);
            self.next_pruning.set(2 * channels.len());
        }
        let newest = channels.get(&front).and_then(Weak::upgrade).unwrap_or_default();
        channels.insert(front, Rc::downgrade(&newest));
        newest.update(|newest| newest.max(number));
        Rank { front, number, newest }
    }

    /// Once the former owner is fenced, and before anything is executed here.
    pub fn note_arrival(&self, partition: PartitionId) {
        self.arrivals.update(|count| count + 1);
        self.arrived[usize::from(partition)].set((self.arrivals.get(), latest_reading()));
    }

    #[inline]
    pub fn arrived_at(&self, partition: PartitionId) -> Instant {
        self.arrived[usize::from(partition)].get().1
    }

    pub fn arrivals(&self) -> u64 {
        self.arrivals.get()
    }

    /// A read needs no permit.
    #[inline]
    pub fn honours(&self, remote: &Remote) -> bool {
        remote.permit.is_none_or(|permit| {
            remote
                .caller
                .rank
                .get()
                .is_some_and(|rank| self.admits(rank, permit.arrivals, remote.order.partition))
        })
    }

    #[inline]
    fn admits(&self, rank: &Rank, arrivals: u64, partition: PartitionId) -> bool {
        rank.newest.get() == rank.number && self.arrived[usize::from(partition)].get().0 <= arrivals
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permit_ends_with_a_newer_channel_of_its_own_front_even_one_that_has_closed() {
        let fences = Fences::new(1);
        let (old, other) = (fences.open(7, 1), fences.open(8, 1));
        assert!(fences.admits(&fences.open(7, 3), 1, 0));
        let late = fences.open(7, 2);
        assert_eq!([old, late, other].map(|rank| fences.admits(&rank, 1, 0)), [false, false, true]);
    }

    #[test]
    fn a_permit_ends_for_a_partition_that_arrives_again() {
        let fences = Fences::new(2);
        (0..2).for_each(|partition| fences.note_arrival(partition));
        let (rank, heard) = (fences.open(7, 1), fences.arrivals());
        fences.note_arrival(1);
        assert_eq!([0, 1].map(|partition| fences.admits(&rank, heard, partition)), [true, false]);
    }
}
