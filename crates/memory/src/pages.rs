//! Page-aligned memory, as direct I/O needs, and the operations on zero-extended bytes.

use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;
use std::{slice, thread};

use memmap2::{Advice, MmapMut, MmapRaw};

use crate::Error;

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
const CACHE_LINE_BYTES: usize = 64;

/// Starts as zeros, and takes up memory only where it has been written or populated.
pub struct Pages(Arc<MmapRaw>);

impl Pages {
    pub fn zeroed(length: usize) -> Result<Pages, Error> {
        let map = MmapMut::map_anon(length).map_err(|cause| Error::Memory(length, cause))?;
        if length >= HUGE_PAGE_BYTES {
            // Only advice: a kernel without huge pages refuses it, and is merely slower.
            let _ = map.advise(Advice::HugePage);
        }
        Ok(Pages(Arc::new(map.into())))
    }

    /// Unlike indexing, it borrows no other bytes, so those may be in excerpts.
    #[inline]
    pub(crate) fn part_mut(&mut self, range: Range<usize>) -> &mut [u8] {
        assert!(range.start <= range.end && range.end <= self.0.len());
        // SAFETY: as for `deref_mut`, and the range lies within the mapping.
        unsafe { slice::from_raw_parts_mut(self.0.as_mut_ptr().add(range.start), range.len()) }
    }

    /// # Safety
    ///
    /// No byte of `range` may be borrowed mutably while the excerpt is in use.
    pub(crate) unsafe fn excerpt(&self, range: Range<usize>) -> Excerpt {
        assert!(range.start <= range.end && range.end <= self.0.len());
        Excerpt { map: self.0.clone(), range }
    }

    pub(crate) fn peephole(&self) -> Peephole {
        Peephole(self.0.clone())
    }

    /// Has other threads take the page faults, front to back. In a virtual machine each can last milliseconds.
    pub(crate) fn populate_in_background(&self, threads: usize) {
        for first in 0..threads {
            let (map, length) = (Arc::downgrade(&self.0), self.len());
            thread::spawn(move || {
                (0..length).step_by(HUGE_PAGE_BYTES).skip(first).step_by(threads).try_for_each(|offset| {
                    map.upgrade()?
                        .advise_range(Advice::PopulateWrite, offset, HUGE_PAGE_BYTES.min(length - offset))
                        .ok()
                })
            });
        }
    }
}

/// Lets another thread copy from [`Pages`] that may be changing. It never makes a reference to their bytes.
pub struct Peephole(Arc<MmapRaw>);

impl Peephole {
    /// The copy may be torn. The caller must find that out by other means, before it uses any of it.
    #[inline]
    pub fn copy(&self, start: usize, output: &mut [u8]) {
        assert!(start + output.len() <= self.0.len());
        // SAFETY: the range lies within the mapping, which `self` keeps alive, and any bits are valid bytes. Like every
        // sequence lock, this races with the writer, as Rust has no atomic copy of bytes yet.
        unsafe { self.0.as_ptr().add(start).copy_to_nonoverlapping(output.as_mut_ptr(), output.len()) }
    }

    #[inline]
    pub fn prefetch(&self, range: Range<usize>) {
        for _line in (range.start - range.start % CACHE_LINE_BYTES..range.end).step_by(CACHE_LINE_BYTES) {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing that a program can see.
            unsafe {
                let line = self.0.as_ptr().wrapping_add(_line);
                std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(line.cast());
            }
        }
    }
}

/// A part of some [`Pages`], for another thread to read.
pub struct Excerpt {
    map: Arc<MmapRaw>,
    range: Range<usize>,
}

impl Deref for Excerpt {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range lies within the mapping, which `self` keeps alive, and its maker leaves it unchanged.
        unsafe { slice::from_raw_parts(self.map.as_ptr().add(self.range.start), self.range.len()) }
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the mapping is private, initialised and kept alive by `self`. Its only other holders are
        // excerpts, peepholes and the populating threads, which do not change its bytes.
        unsafe { slice::from_raw_parts(self.0.as_ptr(), self.0.len()) }
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for `deref`; and `self`, the only way to the bytes, is borrowed exclusively.
        unsafe { slice::from_raw_parts_mut(self.0.as_mut_ptr(), self.0.len()) }
    }
}

/// Large enough to vectorise, small enough to stop soon.
const STRIDE: usize = 256;

pub fn is_zero(bytes: &[u8]) -> bool {
    bytes.chunks(STRIDE).all(|stride| stride.iter().fold(0, |any, byte| any | byte) == 0)
}

/// Drops most trailing zeros, a stride at a time.
pub fn without_trailing_zeros(bytes: &[u8]) -> &[u8] {
    let zeros: usize = bytes.rchunks(STRIDE).take_while(|stride| is_zero(stride)).map(<[u8]>::len).sum();
    &bytes[..bytes.len() - zeros]
}
