//! The log: a chain of segments that ends in a tail marker.
//!
//! A batch of writes is atomic. It usually is one CAS; one that spans segments is a CAS in each, sent
//! together, and counts only if its last record can be reached through the links.

mod append;
mod layout;
mod replay;

use std::collections::VecDeque;

use smallvec::SmallVec;

pub(crate) use replay::Replay;

use crate::format::footer::Listing;
use crate::format::place::{Location, Pointer, Segment};
use crate::format::root::LogPosition;
use crate::segments::Cursor;
use crate::space::Claimed;
use crate::{KeyHash, Value};

/// An owned key. Ordinary ones need no allocation.
pub type Key = SmallVec<[u8; 40]>;

#[derive(Clone, Debug)]
pub struct Write {
    pub key: Key,
    pub hash: KeyHash,
    /// `None` deletes.
    pub value: Option<Value>,
}

#[derive(Clone, Copy)]
pub(crate) struct LogSegment {
    pub segment: Segment,
    /// When it should next be searched for expired keys.
    pub review_at_ms: u64,
}

/// The segments from the replay point on. They are the segment table of the tail's pointers: a segment's
/// slot is its number in the whole life of the log.
#[derive(Clone)]
pub(crate) struct Chain {
    pub first_slot: u32,
    pub links: VecDeque<LogSegment>,
}

impl Chain {
    pub fn new(first_slot: u32, segment: Segment) -> Chain {
        let mut chain = Chain { first_slot, links: VecDeque::new() };
        chain.push(segment);
        chain
    }

    pub fn push(&mut self, segment: Segment) {
        self.links.push_back(LogSegment { segment, review_at_ms: u64::MAX });
    }

    pub fn open(&mut self) -> &mut LogSegment {
        self.links.back_mut().expect("a chain has an open segment")
    }

    pub fn open_slot(&self) -> u32 {
        self.first_slot + self.links.len() as u32 - 1
    }

    pub fn locate(&self, pointer: Pointer) -> Location {
        pointer.within(self.links[(pointer.slot - self.first_slot) as usize].segment)
    }

    pub fn segments(&self) -> impl Iterator<Item = Segment> {
        self.links.iter().map(|link| link.segment)
    }

    pub fn forget_before(&mut self, slot: u32) {
        self.links.drain(..(slot - self.first_slot) as usize);
        self.first_slot = slot;
    }
}

/// The chain and the cursor cover only what is committed.
pub(crate) struct Log {
    pub chain: Chain,
    pub cursor: Cursor,
    /// For the open segment's footer.
    listings: Vec<Listing>,
    /// Records since the replay point, live or not: what a successor would inherit.
    pub records: usize,
    /// Claimed, empty, and not yet named by any link.
    spares: Vec<Claimed>,
    fetching_spare: bool,
}

impl Log {
    pub fn end(&self) -> LogPosition {
        LogPosition { segment: self.cursor.segment, offset: self.cursor.offset as u32 }
    }
}
