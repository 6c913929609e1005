//! D1: a long mutation goes straight to its place in the image file, so that it reaches the disk once.
//!
//! Only blank blocks are written so. A start takes those for zeros whatever the file holds, so a placement means nothing
//! until a mutation in the journal names it. That mutation is accepted only when the placement is synced, and names it
//! only if no other has touched its blocks since it began.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use bytes::Bytes;
use tenure_host::hooks;

use super::superblock::{self, PLACING_VERSION};
use super::{BLOCKS_PER_CHUNK, Image, Mutation, Storage, add_block, bit, chunk_range, chunks, overlap};
use crate::{Area, BLOCK_BYTES, Disk, Error, Pages};

/// Shorter mutations are mostly appends that a client waits for, and placing costs a second sync.
const SHORTEST_BYTES: usize = 24 << 10;
/// Every mutation looks at them all.
const MOST_PLACEMENTS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unsynced,
    Synced,
    /// Another mutation has touched its blocks, so its own must go through the journal.
    Spoiled,
}

/// All of a mutation but what lies before its first whole block.
pub struct Placement {
    /// Whole blocks.
    range: Range<usize>,
    /// Zeros follow.
    bytes: Bytes,
    state: Cell<State>,
}

impl Placement {
    pub(super) fn is_awaited(&self) -> bool {
        self.state.get() == State::Unsynced
    }

    pub(super) fn mutation(&self) -> Mutation<'_> {
        Mutation::new(self.range.clone(), &self.bytes)
    }

    /// What the journal must hold of the mutation, unless that is all of it.
    pub(super) fn shorten<'a>(&self, mutation: &Mutation<'a>) -> Option<Mutation<'a>> {
        let bytes = &mutation.bytes[..self.range.start - mutation.range.start];
        let head = Mutation { range: mutation.range.clone(), bytes, is_placed: true };
        assert_eq!(head.placed(), self.range, "D1: a placement is offered with its own mutation");
        (self.state.get() == State::Synced).then_some(head)
    }
}

/// A placement ends when its connection and its batch have dropped it.
#[derive(Default)]
pub struct Placements {
    /// Those that are not spoiled. No two overlap.
    valid: RefCell<Vec<(Range<usize>, Weak<Placement>)>>,
    unwritten: RefCell<VecDeque<Weak<Placement>>>,
}

impl Placements {
    pub fn has_work(&self) -> bool {
        !self.unwritten.borrow().is_empty()
    }

    /// Must be told of every mutation that is accepted.
    pub fn spoil(&self, changing: &Range<usize>) {
        self.valid.borrow_mut().retain(|(range, placement)| {
            let overlaps = overlap(range, changing);
            if overlaps && let Some(placement) = placement.upgrade() {
                placement.state.set(State::Spoiled);
            }
            !overlaps
        });
    }
}

impl Storage {
    /// Whether it pays to place so many bytes. A node whose trickle keeps up has time to write them twice.
    pub fn should_place(&self, bytes: usize) -> bool {
        bytes >= SHORTEST_BYTES.min(self.slice_bytes()) && self.is_trickle_behind()
            || hooks::provoke("memory: place a short mutation")
    }

    /// Begins to place a mutation, if it can be. The result goes with it to [`Self::offer`].
    pub fn place(&self, whole: Range<usize>, bytes: &Bytes) -> Option<Rc<Placement>> {
        let range = whole.start.next_multiple_of(BLOCK_BYTES)..whole.end.next_multiple_of(BLOCK_BYTES);
        let fills_it = !range.is_empty() && whole.start + bytes.len() + BLOCK_BYTES > range.end;
        let mut valid = self.placements.valid.borrow_mut();
        valid.retain(|(_, placement)| placement.strong_count() > 0);
        let has_rival = || valid.iter().any(|(taken, _)| overlap(taken, &range));
        if !fills_it || valid.len() >= MOST_PLACEMENTS || has_rival() || !self.stays_blank(&range) {
            return None;
        }
        let bytes = bytes.slice(range.start - whole.start..);
        let placement = Rc::new(Placement { range: range.clone(), bytes, state: Cell::new(State::Unsynced) });
        valid.push((range, Rc::downgrade(&placement)));
        self.placements.unwritten.borrow_mut().push_back(Rc::downgrade(&placement));
        self.write_back_due.notify();
        Some(placement)
    }

    /// Whether the blocks are blank as synced, and no mutation that has been accepted since touches them.
    fn stays_blank(&self, range: &Range<usize>) -> bool {
        let batches = [&self.open, &self.syncing, &self.applying].map(RefCell::borrow);
        let is_touched = |chunk| {
            let part = range.start.max(chunk_range(chunk).start)..range.end.min(chunk_range(chunk).end);
            batches.iter().any(|batch| batch.touching(&part).next().is_some())
        };
        self.is_loaded(range)
            && (self.image().is_all_blank(range) && !chunks(range).any(is_touched)
                || hooks::sabotaged("D1.blank"))
    }

    /// Writes and syncs the oldest placements, many at once: on a busy disk each write waits behind commits. Write-back
    /// must have nothing in flight, since it may be writing what these blocks held before they became blank.
    pub(super) async fn write_placements(
        &self,
        disk: &impl Disk,
        buffer: &mut Arc<Pages>,
    ) -> Result<(), Error> {
        if self.superblock.borrow().version < PLACING_VERSION {
            let mut next = self.superblock.borrow().clone();
            next.version = PLACING_VERSION;
            next.store(disk, 0).await?;
            self.superblock.replace(next);
        }
        let (mut taken, mut total) = (Vec::new(), 0);
        while total < buffer.len() / 2
            && let Some(next) = self.placements.unwritten.borrow_mut().pop_front()
        {
            // D1: the blocks of one that is spoiled may have been written back by now.
            if let Some(placement) = next.upgrade().filter(|placement| placement.is_awaited()) {
                total += placement.range.len();
                taken.push(placement);
            }
        }
        let blocks = taken.iter().flat_map(|placement| {
            placement.range.clone().step_by(BLOCK_BYTES).zip(placement.bytes.chunks(BLOCK_BYTES))
        });
        let mut blocks = blocks.peekable();
        while blocks.peek().is_some() {
            let piece = Arc::get_mut(buffer).expect("the disk has finished with the last piece");
            let mut extents = Vec::new();
            for (output, (address, bytes)) in piece.chunks_mut(BLOCK_BYTES).zip(&mut blocks) {
                output[..bytes.len()].copy_from_slice(bytes);
                output[bytes.len()..].fill(0);
                add_block(&mut extents, superblock::AREA_BYTES + address as u64);
            }
            if blocks.peek().is_some() || hooks::sabotaged("D1") {
                disk.write_unsynced(Area::Image, &extents, buffer).await.map_err(Error::Disk)?;
            } else {
                disk.write(Area::Image, &extents, buffer).await.map_err(Error::Disk)?;
            }
        }
        for placement in taken.iter().filter(|placement| placement.is_awaited()) {
            placement.state.set(State::Synced);
        }
        self.meters.placed_bytes.update(|placed| placed + total as u64);
        self.progress.notify();
        Ok(())
    }

    /// Once its mutation is synced. Returns the work done, as bytes copied.
    pub(super) fn apply_placement(&self, image: &mut Image, placement: &Placement, position: u64) -> usize {
        hooks::probe("memory: a mutation was placed");
        let (range, work_bytes) = (&placement.range, image.apply(&placement.mutation(), position));
        let mut block_map = self.block_map.borrow_mut();
        for block in range.start / BLOCK_BYTES..range.end / BLOCK_BYTES {
            image.backlog.forget(block);
            block_map.add(block / BLOCKS_PER_CHUNK, bit(block));
        }
        work_bytes
    }
}
