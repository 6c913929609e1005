//! The log: a chain of runs, each a chain of segments on one pair of memory nodes. An open run ends in a marker.
//!
//! A batch of writes is atomic. It usually is one CAS; one that spans segments is a CAS in each, sent
//! together, and counts only if its last record can be reached through the links.

mod append;
mod bridge;
mod encode;
mod foresight;
mod history;
mod layout;
mod lone;
mod overlap;
mod remains;
mod replay;
mod settle;

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

pub(crate) use bridge::{Bridge, Reach, SideLogs, entries_in, find_bridge, lay_over};
pub use history::{BadCursor, Change, Changed, Changes, ChangesPage, Reading, SavedBatch};
pub(crate) use history::{History, LogCursor, Readership};
pub(crate) use lone::LoneBatches;
pub(crate) use remains::Holes;
pub(crate) use replay::{Listed, Replay};
pub(crate) use settle::{Settled, Walk, can_settle, longest, read_open_run, settle, skim_open_run};

use self::overlap::Overlap;
use crate::format::footer::Listing;
use crate::format::manifest::Tally;
use crate::format::place::{Location, Pointer, Segment};
use crate::format::record::{Head, Kind};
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

impl Write {
    /// Of a record with all of it.
    #[inline]
    pub(crate) fn head(&self) -> Head<'_> {
        let head = Head { is_hidden: self.hash.is_hidden, ..Head::new(Kind::Tombstone, &self.key) };
        self.value.as_ref().map_or(head, |&Value { kind: value_kind, deadline_ms, .. }| Head {
            kind: Kind::Value,
            value_kind,
            deadline_ms,
            ..head
        })
    }

    #[inline]
    pub(crate) fn bytes(&self) -> &[u8] {
        self.value.as_ref().map_or(&[], |value| &value.bytes)
    }
}

/// Of writes that are in order. They can then be one batch.
pub(crate) fn newest_of_each_key<'a>(writes: impl DoubleEndedIterator<Item = &'a Write>) -> Vec<&'a Write> {
    let mut met = FxHashSet::default();
    writes.rev().filter(|write| met.insert((write.hash.filed, &write.key[..]))).collect()
}

#[derive(Clone, Copy)]
pub(crate) struct LogSegment {
    pub segment: Segment,
    /// When it should next be searched for expired keys.
    pub review_at_ms: u64,
    /// Where its run was ended, if a later run follows it.
    pub run_end: Option<u32>,
}

/// The segments from the replay point on. They are the segment table of the tail's pointers: a segment's
/// slot is its number in the whole life of the log, which wraps, so slots are compared only by [`Chain::position`].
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
        self.links.push_back(LogSegment { segment, review_at_ms: u64::MAX, run_end: None });
    }

    pub fn open(&mut self) -> &mut LogSegment {
        self.links.back_mut().expect("a chain has an open segment")
    }

    pub fn open_slot(&self) -> u32 {
        self.first_slot.wrapping_add(self.links.len() as u32 - 1)
    }

    /// Among the links.
    #[inline]
    pub fn position(&self, slot: u32) -> usize {
        slot.wrapping_sub(self.first_slot) as usize
    }

    pub fn with_slots(&self) -> impl Iterator<Item = (&LogSegment, u32)> {
        self.links.iter().zip((0..).map(|position| self.first_slot.wrapping_add(position)))
    }

    pub fn locate(&self, pointer: Pointer) -> Location {
        pointer.within(self.links[self.position(pointer.slot)].segment)
    }

    pub fn segments(&self) -> impl Iterator<Item = Segment> {
        self.links.iter().map(|link| link.segment)
    }

    /// For a checkpoint whose replay point is in the segment of `slot`, which it names as `segment`.
    pub fn start_at(&mut self, slot: u32, segment: Segment) {
        self.links.drain(..self.position(slot));
        self.first_slot = slot;
        if segment.copies().is_empty() {
            (self.links[0].segment, self.links[0].review_at_ms) = (segment, u64::MAX);
        }
    }
}

/// But for `overlap`, it covers only what is saved.
pub(crate) struct Log {
    pub chain: Chain,
    pub end: LogPosition,
    /// At the end. It is of no use once its run has been closed.
    cursor: Option<Cursor>,
    /// For the open segment's footer.
    pub listings: Vec<Listing>,
    /// S10: the open segment has had batches, and none with puts.
    has_only_relief: bool,
    /// Records since the replay point, live or not: what a successor would inherit.
    pub records: usize,
    /// Claimed, empty, and not yet named by any link. All are on one pair.
    spares: Vec<Claimed>,
    is_fetching_spare: bool,
    foresight: foresight::Foresight,
    /// A call of [`Partition::append`](crate::Partition::append) is under way.
    is_appending: bool,
    overlap: Overlap,
    /// Unanswered writes of a marker alone.
    pub markings: usize,
    /// Nothing has been appended since it was last tended.
    was_quiet: bool,
    /// [`Partition::batch_bytes`](crate::Partition::batch_bytes), and until when that holds.
    batch_bytes: (usize, tenure_host::Instant),
}

impl Log {
    pub fn has_unsaved_batch(&self) -> bool {
        self.is_appending || self.overlap.batches > 0
    }

    pub fn new(replay: &Replay, cursor: Option<Cursor>) -> Log {
        let listings = replay.open_listings();
        let is_relief = |listing: &Listing| listing.is_tombstone() || listing.tally() != Tally::Visible;
        Log {
            has_only_relief: !listings.is_empty() && listings.iter().all(is_relief),
            chain: replay.chain.clone(),
            end: replay.position,
            cursor,
            listings,
            records: replay.records(),
            spares: Vec::new(),
            is_fetching_spare: false,
            foresight: Default::default(),
            is_appending: false,
            overlap: Overlap::default(),
            markings: 0,
            was_quiet: false,
            batch_bytes: Default::default(),
        }
    }
}
