//! The image, as other threads read it.
//!
//! S211. A port thread copies a range while the member's thread applies a mutation to it, and would answer with half of
//! each. So every chunk has a version, which is odd during a change, and a copy counts only if all its chunks kept one
//! even version throughout. No thread ever waits for another: a read that fails goes to the member's own thread.

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, fence};

use super::image::parts;
use super::{BLOCKS_PER_CHUNK, BlockSet, bit, chunks};
use crate::pages::Peephole;

struct Chunk {
    version: AtomicU64,
    /// Blocks that stand for zeros, whatever their memory holds.
    blank: AtomicU16,
}

/// Only the image's thread changes it.
pub struct View {
    pages: Peephole,
    chunks: Box<[Chunk]>,
    synced_count: AtomicU64,
    is_open: AtomicBool,
}

impl View {
    pub(super) fn new(pages: Peephole, chunk_count: usize) -> View {
        let chunk = |_| Chunk { version: 0.into(), blank: BlockSet::MAX.into() };
        let chunks = (0..chunk_count).map(chunk).collect();
        View { pages, chunks, synced_count: 0.into(), is_open: false.into() }
    }

    /// For an array that is wholly loaded. From now on, visible bytes change only within [`Self::change`].
    pub fn open(&self, synced_count: u64) {
        self.synced_count.store(synced_count, Relaxed);
        self.is_open.store(true, Release);
    }

    /// C2: no read that ends after this is answered from this boot.
    pub fn close(&self) {
        self.is_open.store(false, SeqCst);
    }

    #[inline]
    pub(super) fn blank(&self, chunk: usize) -> BlockSet {
        self.chunks[chunk].blank.load(Relaxed)
    }

    #[inline]
    pub(super) fn set_blank(&self, chunk: usize, blank: BlockSet) {
        self.chunks[chunk].blank.store(blank, Relaxed);
    }

    /// Applies the synced mutation whose number is `synced_count`.
    #[inline]
    pub(super) fn change<T>(&self, range: &Range<usize>, synced_count: u64, apply: impl FnOnce() -> T) -> T {
        let step = |ordering| {
            let versions = self.chunks[chunks(range)].iter().map(|chunk| &chunk.version);
            versions.for_each(|version| version.store(version.load(Relaxed) + 1, ordering));
        };
        self.synced_count.store(synced_count, Relaxed);
        step(Relaxed);
        fence(Release);
        let outcome = apply();
        step(Release);
        outcome
    }

    /// Fills `output` with the bytes of one instant, from `start` on. Returns a count of synced mutations that covers
    /// them (S15), or `None` if the image's own thread must be asked.
    #[inline]
    pub fn read(&self, start: usize, output: &mut [u8]) -> Option<u64> {
        let range = start..start + output.len();
        // Versions only rise, so their sum stands for them all.
        let versions = || {
            let mut versions = self.chunks[chunks(&range)].iter().map(|chunk| chunk.version.load(Acquire));
            versions.try_fold(0u64, |sum, version| version.is_multiple_of(2).then(|| sum + version))
        };
        let before = self.is_open.load(Acquire).then(versions)??;
        for (block, part) in parts(&range) {
            let output = &mut output[part.start - start..part.end - start];
            if self.blank(block / BLOCKS_PER_CHUNK) & bit(block) != 0 {
                output.fill(0);
            } else {
                self.pages.copy(part.start, output);
            }
        }
        fence(Acquire);
        (versions() == Some(before) && self.is_open.load(SeqCst)).then(|| self.synced_count.load(Relaxed))
    }

    /// Starts to bring the range, which lies in the array, into the processor's cache.
    #[inline]
    pub fn prefetch(&self, range: Range<usize>) {
        self.chunks[chunks(&range)].first().inspect(|&chunk| tenure_host::prefetch(chunk));
        self.pages.prefetch(range);
    }
}
