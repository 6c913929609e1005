//! Where replies are encoded.
//!
//! A reply may wait for milliseconds behind a write, among thousands of others. So each is copied to an allocation of
//! its own size, which pins nothing and has no count to update.

use std::cell::RefCell;
use std::fmt::Display;
use std::ops::RangeInclusive;

use bytes::{Bytes, BytesMut};
use tenure_host::prefetch;
use tenure_resp::{Protocol, Reply};

const OK: &[u8] = b"+OK\r\n";
/// A longer reply is not copied, but keeps the buffer.
const BUFFER_BYTES: usize = 16 << 10;
/// A reply of such a length prepares the memory for the next.
const PREPARED_BYTES: RangeInclusive<usize> = 256..=2048;

#[derive(Default)]
pub struct Scratch(RefCell<Buffers>);

impl Scratch {
    #[inline]
    pub fn encode(&self, protocol: Protocol, write: impl FnOnce(&mut Reply<'_>)) -> Bytes {
        self.0.borrow_mut().fill(|buffer| write(&mut Reply::new(buffer, protocol)))
    }

    /// A bulk string, which is copied only once. `None` if it is very long.
    #[inline]
    pub fn bulk(&self, content: &[u8]) -> Option<Bytes> {
        Some(
            Reply::whole_bulk(content, |length| self.0.borrow_mut().allocate(length))?
                .into_boxed_slice()
                .into(),
        )
    }

    pub fn error(&self, message: impl Display) -> Bytes {
        self.encode(Protocol::Resp2, |reply| reply.error(message))
    }
}

struct Buffers {
    buffer: BytesMut,
    /// Empty, and on its way to the processor's cache. Stores to cold memory hold up all the work that follows them.
    prepared: Vec<u8>,
}

impl Default for Buffers {
    fn default() -> Buffers {
        Buffers { buffer: BytesMut::with_capacity(BUFFER_BYTES), prepared: Vec::new() }
    }
}

impl Buffers {
    /// What `write` appends to an empty buffer.
    #[inline]
    fn fill(&mut self, write: impl FnOnce(&mut BytesMut)) -> Bytes {
        write(&mut self.buffer);
        if self.buffer[..] == *OK {
            self.buffer.clear();
            return Bytes::from_static(OK);
        }
        self.take().into_boxed_slice().into()
    }

    fn take(&mut self) -> Vec<u8> {
        if self.buffer.capacity() > BUFFER_BYTES {
            return std::mem::take(self).buffer.into();
        }
        let mut copy = self.allocate(self.buffer.len());
        copy.extend_from_slice(&self.buffer);
        self.buffer.clear();
        copy
    }

    #[inline]
    fn allocate(&mut self, length: usize) -> Vec<u8> {
        if PREPARED_BYTES.contains(&length) {
            let prepared = std::mem::replace(&mut self.prepared, Vec::with_capacity(length));
            prefetch(self.prepared.spare_capacity_mut());
            // If the lengths are only close, the allocator gives the same memory back.
            if prepared.capacity() == length {
                return prepared;
            }
        }
        Vec::with_capacity(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_of_every_size_are_whole_and_leave_nothing_behind() {
        let mut scratch = Buffers::default();
        for (fill, length) in
            (0..).zip([10, 0, BUFFER_BYTES, 1000, 1000, 300, 2000, BUFFER_BYTES + 1, 10, 200_000, 1])
        {
            let reply = scratch.fill(|buffer| buffer.extend_from_slice(&vec![fill; length]));
            assert_eq!(reply, vec![fill; length]);
            assert_eq!(scratch.buffer.capacity(), BUFFER_BYTES);
        }
    }
}
