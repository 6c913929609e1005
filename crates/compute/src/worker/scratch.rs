//! Where a worker encodes its replies.
//!
//! A reply may wait for milliseconds behind a write, among thousands of others. So each is copied to an allocation of
//! its own size, which pins nothing and has no count to update.

use std::ops::RangeInclusive;

use bytes::{Bytes, BytesMut};
use tenure_store::prefetch;

/// A longer reply is not copied, but keeps the buffer.
const BUFFER_BYTES: usize = 16 << 10;
/// A reply of such a length prepares the memory for the next.
const PREPARED_BYTES: RangeInclusive<usize> = 256..=2048;

pub struct Scratch {
    buffer: BytesMut,
    /// Empty, and on its way to the processor's cache. Stores to cold memory hold up all the work that follows them.
    prepared: Vec<u8>,
}

impl Default for Scratch {
    fn default() -> Scratch {
        Scratch { buffer: BytesMut::with_capacity(BUFFER_BYTES), prepared: Vec::new() }
    }
}

impl Scratch {
    /// What `write` appends to an empty buffer.
    #[inline]
    pub fn fill(&mut self, write: impl FnOnce(&mut BytesMut)) -> Bytes {
        write(&mut self.buffer);
        self.take().into_boxed_slice().into()
    }

    fn take(&mut self) -> Vec<u8> {
        if self.buffer.capacity() > BUFFER_BYTES {
            return std::mem::take(self).buffer.into();
        }
        let (length, mut copy) = (self.buffer.len(), Vec::new());
        if PREPARED_BYTES.contains(&length) {
            copy = std::mem::replace(&mut self.prepared, Vec::with_capacity(length));
            prefetch(self.prepared.spare_capacity_mut());
        }
        if copy.capacity() != length {
            // If the lengths are close, the allocator gives the same memory back.
            drop(copy);
            copy = Vec::with_capacity(length);
        }
        copy.extend_from_slice(&self.buffer);
        self.buffer.clear();
        copy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_of_every_size_are_whole_and_leave_nothing_behind() {
        let mut scratch = Scratch::default();
        for (fill, length) in
            (0..).zip([10, 0, BUFFER_BYTES, 1000, 1000, 300, 2000, BUFFER_BYTES + 1, 10, 200_000, 1])
        {
            let reply = scratch.fill(|buffer| buffer.extend_from_slice(&vec![fill; length]));
            assert_eq!(reply, vec![fill; length]);
            assert_eq!(scratch.buffer.capacity(), BUFFER_BYTES);
        }
    }
}
