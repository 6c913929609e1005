//! S16: a write that its sender has given up on cannot land after a later request of that sender.
//!
//! A network or a frozen node may keep an order for any time, so it is the receiver that refuses it. The later request
//! goes one of two ways:
//! - To the same node, on a new channel. Opening that ends the permits of the sender's earlier ones.
//! - To a new owner. The write can then run only if the partition comes back. So a node counts the partitions that
//!   arrive, and runs a write only if its sender had heard of its partition's arrival.
//!
//! A permit is looked at when the write is executed, since it may wait in a lane and in the store.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use tenure_host::Instant;
use tenure_pool::{PartitionId, SLOTS};

/// A channel from another node's worker, which numbers them as it dials.
#[derive(Clone)]
pub struct Caller {
    pub name: u128,
    number: u64,
    newest: Rc<Cell<u64>>,
}

/// Goes with a write from another node.
#[derive(Clone)]
pub struct Permit {
    /// Filled in by the receiver.
    pub caller: Option<Caller>,
    /// The receiver's count of arrivals, as the sender last heard it.
    pub arrivals: u64,
    /// Filled in as the order leaves, unless the write is exempt.
    pub witness: Option<Witness>,
}

/// What the sender knows of a write's client, by the receiver's clock. See `worker::recent_writes`.
#[derive(Clone, Copy)]
pub struct Witness {
    /// It had not given up by then.
    pub seen_at: Instant,
    /// Nor can it time out before this.
    pub young_until: Instant,
}

pub struct Fences {
    newest_channels: RefCell<BTreeMap<u128, Weak<Cell<u64>>>>,
    arrivals: Cell<u64>,
    /// The count at each partition's latest arrival.
    arrived: Box<[Cell<u64>]>,
}

impl Default for Fences {
    fn default() -> Fences {
        Fences {
            newest_channels: RefCell::default(),
            arrivals: Cell::new(0),
            arrived: (0..SLOTS).map(|_| Cell::new(0)).collect(),
        }
    }
}

impl Fences {
    /// An opening that comes late may find no trace of newer channels. Its sender has heard of no arrival on it.
    pub fn open(&self, worker: u128, number: u64) -> Caller {
        let mut channels = self.newest_channels.borrow_mut();
        channels.retain(|_, newest| newest.strong_count() > 0);
        let newest = channels.get(&worker).and_then(Weak::upgrade).unwrap_or_default();
        channels.insert(worker, Rc::downgrade(&newest));
        newest.update(|newest| newest.max(number));
        Caller { name: worker, number, newest }
    }

    /// Once the former owner is fenced, and before anything is executed here.
    pub fn note_arrival(&self, partition: PartitionId) {
        self.arrivals.update(|count| count + 1);
        self.arrived[usize::from(partition)].set(self.arrivals.get());
    }

    pub fn arrivals(&self) -> u64 {
        self.arrivals.get()
    }

    pub fn honours(&self, permit: &Permit, partition: PartitionId) -> bool {
        permit.caller.as_ref().is_some_and(|caller| caller.newest.get() == caller.number)
            && !self.has_arrived_since(permit, partition)
    }

    pub fn has_arrived_since(&self, permit: &Permit, partition: PartitionId) -> bool {
        self.arrived[usize::from(partition)].get() > permit.arrivals
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn permit(fences: &Fences, worker: u128, number: u64) -> Permit {
        Permit { caller: Some(fences.open(worker, number)), arrivals: fences.arrivals(), witness: None }
    }

    #[test]
    fn a_permit_ends_with_a_newer_channel_of_its_own_worker_even_one_that_has_closed() {
        let fences = Fences::default();
        let (old, other) = (permit(&fences, 7, 1), permit(&fences, 8, 1));
        assert!(fences.honours(&permit(&fences, 7, 3), 0));
        let late = permit(&fences, 7, 2);
        assert_eq!([old, late, other].map(|permit| fences.honours(&permit, 0)), [false, false, true]);
    }

    #[test]
    fn a_permit_ends_for_a_partition_that_arrives_again() {
        let fences = Fences::default();
        (0..2).for_each(|partition| fences.note_arrival(partition));
        let permit = permit(&fences, 7, 1);
        fences.note_arrival(1);
        assert_eq!([0, 1].map(|partition| fences.honours(&permit, partition)), [true, false]);
    }
}
