//! What each chunk needs of the journal after a restart.

use std::ops::Range;

use super::index::Entry;
use super::{BlockSet, bit, chunk_range, chunks};
use crate::BLOCK_BYTES;

#[derive(Default)]
pub struct Replay {
    entries: Vec<Entry>,
    /// By chunk.
    plans: Vec<Plan>,
    /// The chunks that need any mutation, by their first.
    order: Vec<usize>,
}

#[derive(Clone, Default)]
struct Plan {
    /// Indices of entries, newest first. Those that later ones wholly replace are left out.
    mutations: Vec<u32>,
    /// The blocks for which the image file does not matter.
    replaced: BlockSet,
}

impl Replay {
    /// `entries` has every mutation from `oldest` on, in order, and all lie within the array.
    pub fn new(chunk_count: usize, entries: Vec<Entry>, oldest: u64) -> Replay {
        let mut starts = vec![oldest; chunk_count];
        for (chunk, mark) in entries.iter().filter_map(|entry| Some((entry.marked_chunk()?, entry))) {
            starts[chunk] = starts[chunk].max(mark.position());
        }
        let mut plans = vec![Plan::default(); chunk_count];
        for (index, entry) in entries.iter().enumerate().rev() {
            let range = entry.range();
            for chunk in chunks(&range).filter(|&chunk| entry.position() >= starts[chunk]) {
                let (plan, bounds) = (&mut plans[chunk], chunk_range(chunk));
                let (start, end) = (range.start.max(bounds.start), range.end.min(bounds.end));
                if set_of(start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES)) & !plan.replaced != 0 {
                    plan.mutations.push(index as u32);
                    plan.replaced |= set_of(start.div_ceil(BLOCK_BYTES)..end / BLOCK_BYTES);
                }
            }
        }
        let mut order: Vec<usize> =
            (0..chunk_count).filter(|&chunk| !plans[chunk].mutations.is_empty()).collect();
        order.sort_by_cached_key(|&chunk| plans[chunk].mutations.last().copied());
        Replay { entries, plans, order }
    }

    pub fn order(&self) -> &[usize] {
        &self.order
    }

    /// The start of the journal's block in which the chunk's first mutation lies.
    pub fn first_needed(&self, chunk: usize) -> u64 {
        let first = self.plans[chunk].mutations.last().expect("only chunks in the order are asked about");
        self.entries[*first as usize].position() / BLOCK_BYTES as u64 * BLOCK_BYTES as u64
    }

    pub fn replaced(&self, chunk: usize) -> BlockSet {
        self.plans.get(chunk).map_or(0, |plan| plan.replaced)
    }

    /// The mutations that the chunks need, oldest first, each with a chunk that needs it.
    pub fn steps(&self, chunks: &[usize]) -> Vec<(Entry, usize)> {
        let plans = chunks.iter().filter_map(|&chunk| Some((self.plans.get(chunk)?, chunk)));
        let mut steps: Vec<_> =
            plans.flat_map(|(plan, chunk)| plan.mutations.iter().map(move |&index| (index, chunk))).collect();
        steps.sort_unstable();
        steps.into_iter().map(|(index, chunk)| (self.entries[index as usize], chunk)).collect()
    }
}

fn set_of(blocks: Range<usize>) -> BlockSet {
    blocks.fold(0, |set, block| set | bit(block))
}
