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
    /// Indices of entries, newest first, each with the blocks that later ones placed. Those that later ones wholly
    /// replace are left out.
    mutations: Vec<(u32, BlockSet)>,
    /// The blocks for which the image file does not matter.
    replaced: BlockSet,
    /// The blocks that the image file holds, whatever the block map says.
    placed: BlockSet,
}

/// A mutation that a chunk needs.
#[derive(Clone, Copy)]
pub struct Step {
    pub entry: Entry,
    pub chunk: usize,
    /// D1: the image file has these blocks from a later mutation, which will not be replayed over them.
    pub spared: BlockSet,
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
            let mutation = entry.outline();
            for chunk in chunks(&mutation.range).filter(|&chunk| entry.position() >= starts[chunk]) {
                let (plan, bounds) = (&mut plans[chunk], chunk_range(chunk));
                let cut = |range: Range<usize>| (range.start.max(bounds.start), range.end.min(bounds.end));
                let ((start, end), open) = (cut(mutation.unplaced().range), !(plan.replaced | plan.placed));
                if start < end && set_of(start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES)) & open != 0 {
                    plan.mutations.push((index as u32, plan.placed));
                    plan.replaced |= set_of(start.div_ceil(BLOCK_BYTES)..end / BLOCK_BYTES) & open;
                }
                let (start, end) = cut(mutation.placed());
                plan.placed |= set_of(start / BLOCK_BYTES..end / BLOCK_BYTES) & open;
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
        let (first, _) =
            self.plans[chunk].mutations.last().expect("only chunks in the order are asked about");
        self.entries[*first as usize].position() / BLOCK_BYTES as u64 * BLOCK_BYTES as u64
    }

    pub fn replaced(&self, chunk: usize) -> BlockSet {
        self.plans.get(chunk).map_or(0, |plan| plan.replaced)
    }

    pub fn placed(&self, chunk: usize) -> BlockSet {
        self.plans[chunk].placed
    }

    /// Oldest first.
    pub fn steps(&self, chunks: &[usize]) -> Vec<Step> {
        let plans = chunks.iter().filter_map(|&chunk| Some((self.plans.get(chunk)?, chunk)));
        let mut steps: Vec<_> = plans
            .flat_map(|(plan, chunk)| {
                plan.mutations.iter().map(move |&(index, spared)| (index, chunk, spared))
            })
            .collect();
        steps.sort_unstable();
        steps
            .into_iter()
            .map(|(index, chunk, spared)| Step { entry: self.entries[index as usize], chunk, spared })
            .collect()
    }
}

fn set_of(blocks: Range<usize>) -> BlockSet {
    blocks.fold(0, |set, block| set | bit(block))
}
