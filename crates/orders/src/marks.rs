//! S23: which orders can write the same key. An order **leaves** marks, and **meets** those of every order that it must
//! not pass or undo. A script may write any key of its slot (S33), and a flush any key of the partition that it scans.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tenure_resp::key_slot;

use crate::{Listing, Order, PartitionId, Work};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Mark {
    /// By its hash.
    Key(u64),
    SomeOfSlot(u16),
    AllOfSlot(u16),
    SomeOfPartition(PartitionId),
    AllOfPartition(PartitionId),
}

impl Mark {
    /// What an order meets because it leaves this.
    #[inline]
    pub fn counterpart(self) -> Mark {
        match self {
            Mark::Key(_) => self,
            Mark::SomeOfSlot(slot) => Mark::AllOfSlot(slot),
            Mark::AllOfSlot(slot) => Mark::SomeOfSlot(slot),
            Mark::SomeOfPartition(partition) => Mark::AllOfPartition(partition),
            Mark::AllOfPartition(partition) => Mark::SomeOfPartition(partition),
        }
    }
}

#[inline]
pub fn for_each_mark(order: &Order, mut visit: impl FnMut(Mark)) {
    let work = &order.work;
    if let Work::Listing(Listing::Scan { .. }) = work {
        visit(Mark::AllOfPartition(order.partition));
    } else if order.writes() && !work.is_keyless() {
        visit(Mark::SomeOfPartition(order.partition));
        if work.has_script() {
            visit(Mark::AllOfSlot(order.slot));
        }
        // A part of a command that spans slots has keys from all over its partition.
        for key in (0..work.key_count()).map(|key| work.key(key)) {
            visit(Mark::Key(FxBuildHasher.hash_one(key)));
            visit(Mark::SomeOfSlot(key_slot(key)));
        }
    }
}

pub fn meets(order: &Order, mut is_there: impl FnMut(Mark) -> bool) -> bool {
    let mut has_met = false;
    for_each_mark(order, |mark| has_met = has_met || is_there(mark.counterpart()));
    has_met
}
