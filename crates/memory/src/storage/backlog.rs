//! Which blocks the image file lacks, and how much of the journal each of them needs.
//!
//! A mutation that replaces a whole block frees it from all earlier ones. The pool zeroes and refills its segments, so
//! a block that waits long enough mostly never has to be written back.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeSet, BinaryHeap};

use tenure_host::hooks;

use super::{BLOCKS_PER_CHUNK, BlockSet, bit, blocks};
use crate::BLOCK_BYTES;

/// Loading a block takes a read for each mutation that it needs. One that needs this many is *crowded*.
const MOST_MUTATIONS: u64 = 64;

/// What a dirty block needs of the journal.
///
/// ```text
/// the position of its first mutation, rounded down to a block | two flags | how many mutations
/// ```
type Need = u64;
const POSITION_BITS: Need = !(BLOCK_BYTES as Need - 1);
const COUNT_BITS: Need = 0xff;
/// The first replaces the whole block, so a start ignores what the image file has there.
const REPLACED: Need = 0x100;
/// S240: the image file is given the block as the placement that follows it will leave it.
const FORESEEN: Need = 0x200;

pub struct Backlog {
    dirty: Vec<BlockSet>,
    /// By block.
    needs: Vec<Need>,
    /// Every chunk with a dirty block, once, under a position that is no later than any that it needs.
    queue: BinaryHeap<Reverse<(u64, usize)>>,
    is_queued: Vec<bool>,
    crowded: BTreeSet<usize>,
}

impl Backlog {
    pub fn new(chunk_count: usize) -> Backlog {
        Backlog {
            dirty: vec![0; chunk_count],
            needs: vec![0; chunk_count * BLOCKS_PER_CHUNK],
            queue: BinaryHeap::new(),
            is_queued: vec![false; chunk_count],
            crowded: BTreeSet::new(),
        }
    }

    pub fn is_dirty(&self, block: usize) -> bool {
        self.dirty[block / BLOCKS_PER_CHUNK] & bit(block) != 0
    }

    pub fn is_replaced(&self, block: usize) -> bool {
        self.is_dirty(block) && self.needs[block] & REPLACED != 0
    }

    /// False again once the block has changed, or has been written back.
    pub fn is_foreseen(&self, block: usize) -> bool {
        self.is_dirty(block) && self.needs[block] & FORESEEN != 0
    }

    pub fn set_foreseen(&mut self, block: usize, is_foreseen: bool) {
        self.needs[block] = self.needs[block] & !FORESEEN | if is_foreseen { FORESEEN } else { 0 };
    }

    /// The mutation at `position` has changed the block. A chunk's mutations must come in order.
    pub fn note(&mut self, block: usize, position: u64, replaces_it: bool) {
        let (chunk, since) = (block / BLOCKS_PER_CHUNK, position & POSITION_BITS);
        if !hooks::sabotaged("S240.changed") {
            self.set_foreseen(block, false);
        }
        if replaces_it {
            self.needs[block] = since | REPLACED | 1;
        } else if !self.is_dirty(block) {
            self.needs[block] = since | 1;
        } else if self.needs[block] & COUNT_BITS < MOST_MUTATIONS {
            self.needs[block] += 1;
        } else {
            self.crowded.insert(chunk);
        }
        self.dirty[chunk] |= bit(block);
        if !std::mem::replace(&mut self.is_queued[chunk], true) {
            self.queue.push(Reverse((since, chunk)));
        }
    }

    /// The image file has the block as it is now.
    pub fn forget(&mut self, block: usize) {
        self.dirty[block / BLOCKS_PER_CHUNK] &= !bit(block);
    }

    /// The earliest position that any block needs, and that block's chunk.
    pub fn oldest(&mut self) -> Option<(u64, usize)> {
        loop {
            let mut first = self.queue.peek_mut()?;
            let Reverse((queued_at, chunk)) = *first;
            let needs =
                blocks(self.dirty[chunk]).map(|(index, _)| self.needs[chunk * BLOCKS_PER_CHUNK + index]);
            match needs.min().map(|need| need & POSITION_BITS) {
                Some(since) if since == queued_at => return Some((since, chunk)),
                Some(since) => *first = Reverse((since, chunk)),
                None => {
                    PeekMut::pop(first);
                    self.is_queued[chunk] = false;
                }
            }
        }
    }

    pub fn take_crowded(&mut self) -> BTreeSet<usize> {
        std::mem::take(&mut self.crowded)
    }

    /// Returns the chunk's blocks that were dirty.
    pub fn clean(&mut self, chunk: usize) -> BlockSet {
        std::mem::take(&mut self.dirty[chunk])
    }
}
