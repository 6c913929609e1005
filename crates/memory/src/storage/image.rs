//! The array's synced bytes, in memory, and which of its blocks the image file lacks.

use std::ops::Range;

use super::{BlockSet, CHUNK_BYTES, Mutation, chunk_range};
use crate::pages::{HUGE_PAGE_BYTES, is_zero};
use crate::{BLOCK_BYTES, Error, Pages};

const BLOCKS_PER_CHUNK: usize = CHUNK_BYTES / BLOCK_BYTES;
const CACHE_LINE_BYTES: usize = 64;
/// Past this, the processor's own prefetcher has taken over.
const MOST_PREFETCHED_BYTES: usize = 2048;

pub struct Image {
    pages: Pages,
    /// For each huge page, whether the kernel has been, or is about to be, made to provide it.
    touched: Vec<bool>,
    dirty: Vec<BlockSet>,
    /// Every chunk with a dirty block is here, or in the list that write-back is working through.
    dirty_chunks: Vec<usize>,
}

impl Image {
    pub(super) fn zeroed(chunk_count: usize) -> Result<Image, Error> {
        Ok(Image {
            pages: Pages::zeroed(chunk_count * CHUNK_BYTES)?,
            touched: vec![false; chunk_count * CHUNK_BYTES / HUGE_PAGE_BYTES + 1],
            dirty: vec![0; chunk_count],
            dirty_chunks: Vec::new(),
        })
    }

    pub fn populate_in_background(&self, threads: usize) {
        self.pages.populate_in_background(threads);
    }

    pub fn bytes(&self, range: &Range<usize>) -> &[u8] {
        &self.pages[range.clone()]
    }

    /// Starts to bring the range into the processor's cache.
    pub fn prefetch(&self, range: &Range<usize>) {
        let end = range.end.min(range.start + MOST_PREFETCHED_BYTES);
        for _line in self.pages[range.start - range.start % CACHE_LINE_BYTES..end].chunks(CACHE_LINE_BYTES) {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing that a program can see.
            unsafe {
                std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_line.as_ptr().cast());
            }
        }
    }

    /// How many bytes the processor will go over. The first write to a huge page makes the kernel clear all of it.
    pub(super) fn work_to_apply(&mut self, mutation: &Mutation<'_>) -> usize {
        let is_first = !mutation.bytes.is_empty()
            && !std::mem::replace(&mut self.touched[mutation.range.start / HUGE_PAGE_BYTES], true);
        mutation.range.len() + if is_first { HUGE_PAGE_BYTES } else { 0 }
    }

    /// Zeros that replace zeros are left out, so they cost neither memory nor write-back.
    pub(super) fn apply(&mut self, mutation: &Mutation<'_>) {
        let (mut start, end) = (mutation.range.start, mutation.range.end);
        let zeros_start = start + mutation.bytes.len();
        self.pages[start..zeros_start].copy_from_slice(mutation.bytes);
        while start < end {
            let block = start / BLOCK_BYTES;
            let block_end = end.min((block + 1) * BLOCK_BYTES);
            let zeroed = &mut self.pages[zeros_start.clamp(start, block_end)..block_end];
            if start < zeros_start || !is_zero(zeroed) {
                zeroed.fill(0);
                self.mark_dirty(block);
            }
            start = block_end;
        }
    }

    fn mark_dirty(&mut self, block: usize) {
        let chunk = block / BLOCKS_PER_CHUNK;
        if self.dirty[chunk] == 0 {
            self.dirty_chunks.push(chunk);
        }
        self.dirty[chunk] |= 1 << (block % BLOCKS_PER_CHUNK);
    }

    /// Fills a chunk that has never been written with those of the file's blocks that hold content.
    pub(super) fn install(&mut self, chunk: usize, file: &[u8], stored: BlockSet) {
        self.touched[chunk * CHUNK_BYTES / HUGE_PAGE_BYTES] |= stored != 0;
        let pages = &mut self.pages[chunk_range(chunk)];
        blocks(stored).for_each(|(_, place)| pages[place.clone()].copy_from_slice(&file[place]));
    }

    /// The caller must [`Self::clean`] every one.
    pub(super) fn take_dirty_chunks(&mut self) -> Vec<usize> {
        std::mem::take(&mut self.dirty_chunks)
    }

    /// Marks a chunk clean, and returns its blocks that were dirty, with their indices in it.
    pub(super) fn clean(&mut self, chunk: usize) -> impl Iterator<Item = (usize, &[u8])> {
        let pages = &self.pages[chunk_range(chunk)];
        blocks(std::mem::take(&mut self.dirty[chunk])).map(|(index, place)| (index, &pages[place]))
    }
}

/// Each block's index and place in its chunk.
fn blocks(set: BlockSet) -> impl Iterator<Item = (usize, Range<usize>)> {
    let indices = (0..BLOCKS_PER_CHUNK).filter(move |index| set >> index & 1 == 1);
    indices.map(|index| (index, index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES))
}
