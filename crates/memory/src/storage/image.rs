//! The array's synced bytes, in memory, and which of its blocks the image file lacks.
//!
//! Most writes to the pool append to zeros, and every segment is zeroed between its uses. So zeroing only marks a
//! block *blank*, and neither that nor the append's comparison with zeros touches its memory.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use super::backlog::Backlog;
use super::loans::{Loan, Loans};
use super::placements::{Placement, Placements, State};
use super::view::View;
use super::{BLOCKS_PER_CHUNK, BlockSet, CHUNK_BYTES, Mutation, bit, blocks, chunk_range};
use crate::pages::{HUGE_PAGE_BYTES, is_zero};
use crate::{BLOCK_BYTES, Error, Excerpt, Pages};

/// What changing a block's bits costs, as bytes copied.
pub(super) const BLANKING_WORK_BYTES: usize = 64;

pub struct Image {
    /// Changed only by [`Pages::part_mut`], since the disk may have excerpts.
    pages: Pages,
    /// For each huge page, whether the kernel has been made to provide it.
    touched: Vec<bool>,
    /// Knows which blocks are blank.
    view: Arc<View>,
    pub(super) backlog: Backlog,
    loans: Loans,
    placements: Placements,
    /// Where a read that meets a placement is put together.
    assembled: Vec<u8>,
}

impl Image {
    pub(super) fn zeroed(chunk_count: usize) -> Result<Image, Error> {
        let pages = Pages::zeroed(chunk_count * CHUNK_BYTES)?;
        Ok(Image {
            view: Arc::new(View::new(pages.peephole(), chunk_count)),
            pages,
            touched: vec![false; chunk_count * CHUNK_BYTES / HUGE_PAGE_BYTES + 1],
            backlog: Backlog::new(chunk_count),
            loans: Loans::default(),
            placements: Placements::default(),
            assembled: Vec::new(),
        })
    }

    pub fn populate_in_background(&self, threads: usize) {
        self.pages.populate_in_background(threads);
    }

    #[inline]
    pub fn read(&mut self, range: &Range<usize>) -> &[u8] {
        for (block, part) in parts(range) {
            // Memory that has never been written is left alone, so that reading it takes up none.
            if !self.is_blank(block) || is_zero(&self.pages[part.clone()]) {
                continue;
            } else if self.placements.holds_any(&part) {
                return self.assemble(range);
            }
            self.pages.part_mut(part).fill(0);
        }
        &self.pages[range.clone()]
    }

    #[cold]
    fn assemble(&mut self, range: &Range<usize>) -> &[u8] {
        let mut assembled = vec![0; range.len()];
        self.copy_out(range.start, &mut assembled);
        self.assembled = assembled;
        &self.assembled
    }

    /// What [`Self::read`] has just returned for `range`, to be looked at later. `None` if it must be copied now.
    pub fn lend(&mut self, range: Range<usize>) -> Option<Rc<Loan>> {
        if self.placements.holds_any(&range) { None } else { self.loans.lend(range) }
    }

    pub fn lent<'a>(&'a self, loan: &'a Loan) -> &'a [u8] {
        loan.bytes(&self.pages)
    }

    /// Copies the mutation to the memory of its blocks, which are blank and stay so.
    pub(super) fn hold(&mut self, mutation: &Mutation<'_>) -> Option<Rc<Placement>> {
        let blocks = Placement::blocks_of(&mutation.range);
        let (head, bytes) = mutation.bytes.split_at(blocks.start - mutation.range.start);
        let placement = self.placements.add(mutation.range.clone(), head)?;
        self.loans.recall(&blocks, &self.pages);
        let (front, rest) = self.pages.part_mut(blocks).split_at_mut(bytes.len());
        front.copy_from_slice(bytes);
        rest.fill(0);
        Some(placement)
    }

    /// The placement must be kept, and stay in its state, for as long as the result is.
    pub(super) fn excerpt(&self, placement: &Placement) -> Excerpt {
        assert_eq!(placement.state.get(), State::Writing);
        // SAFETY: no mutation that was accepted touches its blocks, none is while it is written, and reads leave them alone.
        unsafe { self.pages.excerpt(placement.blocks()) }
    }

    /// See [`Placements::make_way`].
    pub(super) fn make_way(&mut self, mutation: &Mutation<'_>) -> bool {
        self.placements.make_way(mutation, &self.pages)
    }

    /// What a placement that is named puts in its blocks, but for any later mutations that have been applied.
    pub(super) fn held(&self, blocks: Range<usize>) -> Mutation<'_> {
        Mutation::new(blocks.clone(), &self.pages[blocks])
    }

    /// Applies a placement. The image file has its blocks already.
    pub(super) fn reveal(&mut self, blocks: &Range<usize>) {
        self.placements.release(blocks);
        for (block, _) in parts(blocks) {
            self.set_blank(block, false);
            self.touched[block * BLOCK_BYTES / HUGE_PAGE_BYTES] = true;
        }
    }

    pub(super) fn copy_out(&self, start: usize, output: &mut [u8]) {
        for (block, part) in parts(&(start..start + output.len())) {
            let output = &mut output[part.start - start..part.end - start];
            if self.is_blank(block) { output.fill(0) } else { output.copy_from_slice(&self.pages[part]) }
        }
    }

    pub(super) fn is_zero(&self, range: &Range<usize>) -> bool {
        parts(range).all(|(block, part)| self.is_blank(block) || is_zero(&self.pages[part]))
    }

    pub(super) fn is_all_blank(&self, range: &Range<usize>) -> bool {
        parts(range).all(|(block, _)| self.is_blank(block))
    }

    #[inline]
    pub(super) fn is_blank(&self, block: usize) -> bool {
        self.view.blank(block / BLOCKS_PER_CHUNK) & bit(block) != 0
    }

    #[inline]
    fn set_blank(&self, block: usize, is_blank: bool) {
        let (chunk, others) = (block / BLOCKS_PER_CHUNK, !bit(block));
        self.view.set_blank(chunk, self.view.blank(chunk) & others | if is_blank { bit(block) } else { 0 });
    }

    #[inline]
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    /// Returns the work done, as bytes copied. Zeros that replace zeros cost neither memory nor write-back.
    pub(super) fn apply(&mut self, mutation: &Mutation<'_>, position: u64) -> usize {
        self.loans.recall(&mutation.range, &self.pages);
        let stored = mutation.range.start..mutation.range.start + mutation.bytes.len();
        let mut work_bytes = BLANKING_WORK_BYTES + stored.len();
        let replaces = |block| {
            mutation.range.start <= block * BLOCK_BYTES && (block + 1) * BLOCK_BYTES <= mutation.range.end
        };
        for (block, part) in parts(&stored) {
            if self.is_blank(block) {
                self.pages.part_mut(block * BLOCK_BYTES..part.start).fill(0);
                self.pages.part_mut(part.end..(block + 1) * BLOCK_BYTES).fill(0);
                self.set_blank(block, false);
                // The first write to a huge page makes the kernel clear all of it.
                let was_touched = std::mem::replace(&mut self.touched[part.start / HUGE_PAGE_BYTES], true);
                work_bytes += if was_touched { BLOCK_BYTES - part.len() } else { HUGE_PAGE_BYTES };
            }
            self.backlog.note(block, position, replaces(block));
        }
        self.pages.part_mut(stored.clone()).copy_from_slice(mutation.bytes);
        for (block, part) in parts(&(stored.end..mutation.range.end)) {
            work_bytes += BLANKING_WORK_BYTES;
            if self.is_blank(block) && !self.backlog.is_dirty(block) {
                continue;
            } else if part.len() == BLOCK_BYTES {
                self.set_blank(block, true);
            } else if !self.is_blank(block) {
                self.pages.part_mut(part).fill(0);
            }
            self.backlog.note(block, position, replaces(block));
        }
        work_bytes
    }

    /// Fills a chunk that has never been written with the `wanted` blocks of the file. Its other `stored` ones must
    /// then be replaced.
    pub(super) fn install(&mut self, chunk: usize, file: &[u8], stored: BlockSet, wanted: BlockSet) {
        self.touched[chunk * CHUNK_BYTES / HUGE_PAGE_BYTES] |= wanted != 0;
        self.view.set_blank(chunk, !stored);
        let pages = self.pages.part_mut(chunk_range(chunk));
        blocks(wanted).for_each(|(_, place)| pages[place.clone()].copy_from_slice(&file[place]));
    }

    /// Marks a chunk clean. Returns its blocks that were dirty: each one's index in it, and its bytes unless it is blank.
    pub(super) fn clean(&mut self, chunk: usize) -> impl Iterator<Item = (usize, Option<&[u8]>)> {
        let (pages, blank) = (&self.pages[chunk_range(chunk)], self.view.blank(chunk));
        blocks(self.backlog.clean(chunk))
            .map(move |(index, place)| (index, (blank & bit(index) == 0).then(|| &pages[place])))
    }
}

/// Each block that the range touches, with the part of the range that lies in it.
#[inline]
pub(super) fn parts(range: &Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> + use<> {
    let Range { start, end } = *range;
    let blocks = if start < end { start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES) } else { 0..0 };
    blocks.map(move |block| (block, start.max(block * BLOCK_BYTES)..end.min((block + 1) * BLOCK_BYTES)))
}
