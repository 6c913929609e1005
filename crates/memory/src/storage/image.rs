//! The array's synced bytes, in memory, and which of its blocks the image file lacks.

use std::ops::Range;

use super::{CHUNK_BYTES, Mutation, chunk_range};
use crate::pages::is_zero;
use crate::{BLOCK_BYTES, Error, Pages};

const BLOCKS_PER_CHUNK: usize = CHUNK_BYTES / BLOCK_BYTES;
const CACHE_LINE_BYTES: usize = 64;
/// Past this, the processor's own prefetcher has taken over.
const MOST_PREFETCHED_BYTES: usize = 2048;

/// A bit for each block of a chunk.
type BlockSet = u16;
const _: () = assert!(BlockSet::BITS as usize == BLOCKS_PER_CHUNK);

pub struct Image {
    pages: Pages,
    dirty: Vec<BlockSet>,
    /// Every chunk with a dirty block is here, or in the list that write-back is working through.
    dirty_chunks: Vec<usize>,
}

impl Image {
    pub(super) fn zeroed(chunk_count: usize) -> Result<Image, Error> {
        Ok(Image {
            pages: Pages::zeroed(chunk_count * CHUNK_BYTES)?,
            dirty: vec![0; chunk_count],
            dirty_chunks: Vec::new(),
        })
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

    /// Fills a chunk that has never been touched with what the file holds.
    pub(super) fn install(&mut self, chunk: usize, stored: &[u8]) {
        for (block, stored) in
            self.pages[chunk_range(chunk)].chunks_mut(BLOCK_BYTES).zip(stored.chunks(BLOCK_BYTES))
        {
            if !is_zero(stored) {
                block.copy_from_slice(stored);
            }
        }
    }

    pub(super) fn dirty_chunk_count(&self) -> usize {
        self.dirty_chunks.len()
    }

    /// The caller must [`Self::clean`] every one.
    pub(super) fn take_dirty_chunks(&mut self) -> Vec<usize> {
        std::mem::take(&mut self.dirty_chunks)
    }

    /// Marks a chunk clean, and returns its blocks that were dirty, with their addresses.
    pub(super) fn clean(&mut self, chunk: usize) -> impl Iterator<Item = (usize, &[u8])> {
        let dirty = std::mem::take(&mut self.dirty[chunk]);
        let blocks = self.pages[chunk_range(chunk)].chunks(BLOCK_BYTES).enumerate();
        blocks
            .filter(move |(index, _)| dirty >> index & 1 == 1)
            .map(move |(index, block)| (chunk * CHUNK_BYTES + index * BLOCK_BYTES, block))
    }
}
