//! A connection's buffers, which grow with its traffic and are reused while they are warm in the CPU's cache.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::task::{Context, Poll};

use bytes::{Buf, Bytes, BytesMut};
use smallvec::SmallVec;
use tenure_host::{Stream, prefetch_beyond};

const SMALLEST_INBOX: usize = 2 << 10;
const LARGEST_INBOX: usize = 256 << 10;

/// Below this, copying a payload costs less than giving the kernel two more pieces.
const SHARED_PAYLOAD_BYTES: usize = 2 << 10;
const PIECES_PER_WRITE: usize = 256;
const LARGEST_IDLE_OUTBOX: usize = 1 << 20;
const LARGEST_UNTRIMMED: usize = 16 << 10;

/// What carries a connection's bytes. The calls are those of a [`Stream`].
pub trait Conduit {
    fn poll_readable(&self, context: &Context<'_>) -> Poll<()>;
    fn poll_writable(&self, context: &Context<'_>) -> Poll<()>;
    fn try_read(&self, buffer: &mut BytesMut) -> io::Result<Option<usize>>;
    fn try_write(&self, pieces: &[IoSlice<'_>]) -> io::Result<Option<usize>>;
}

impl Conduit for Stream {
    fn poll_readable(&self, context: &Context<'_>) -> Poll<()> {
        Stream::poll_readable(self, context)
    }

    fn poll_writable(&self, context: &Context<'_>) -> Poll<()> {
        Stream::poll_writable(self, context)
    }

    fn try_read(&self, buffer: &mut BytesMut) -> io::Result<Option<usize>> {
        Stream::try_read(self, buffer)
    }

    fn try_write(&self, pieces: &[IoSlice<'_>]) -> io::Result<Option<usize>> {
        Stream::try_write(self, pieces)
    }
}

/// Received bytes. A slice split off it keeps its whole allocation alive, so allocations are sized to the
/// recent reads: a quiet connection's slices pin little.
#[derive(Default)]
pub struct Inbox {
    pub bytes: BytesMut,
    allocated: usize,
    /// Twice the longest recent read.
    appetite: usize,
}

impl Inbox {
    /// Reads once, with room for the message at the front to reach `message_bytes`. Returns the count,
    /// which is zero if the socket had nothing. The stream's end is an error.
    pub fn fill(&mut self, stream: &(impl Conduit + ?Sized), message_bytes: usize) -> io::Result<usize> {
        self.make_room(message_bytes);
        let count = match stream.try_read(&mut self.bytes)? {
            Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
            count => count.unwrap_or(0),
        };
        self.appetite = (self.appetite - self.appetite / 64).max(2 * count).min(LARGEST_INBOX);
        Ok(count)
    }

    /// The next read is of about this much at most, but for a longer message.
    pub fn curb(&mut self, bytes: usize) {
        self.appetite = self.appetite.min(bytes);
    }

    pub fn has_room(&self) -> bool {
        self.bytes.len() < self.bytes.capacity()
    }

    /// Gives the allocation back if it holds nothing.
    pub fn trim(&mut self) {
        if self.bytes.is_empty() && self.allocated > LARGEST_UNTRIMMED {
            (self.bytes, self.allocated) = (BytesMut::new(), 0);
        }
    }

    fn make_room(&mut self, message_bytes: usize) {
        let (held, appetite) = (self.bytes.len(), self.appetite.max(SMALLEST_INBOX));
        let missing = message_bytes.saturating_sub(held);
        // To read further ahead is not worth moving the start of a long message.
        if held > LARGEST_UNTRIMMED && (1..=self.bytes.capacity() - held).contains(&missing) {
            return;
        }
        let oversized = self.allocated > 8 * appetite && message_bytes < appetite && held < appetite;
        if held == 0 {
            // Rewinds to the allocation's start if no slice of it is alive; failing that costs nothing.
            let _ = self.bytes.try_reclaim(self.allocated);
        }
        if oversized || !self.bytes.try_reclaim(missing.max(appetite * 3 / 4)) {
            self.allocated = held + missing + appetite;
            let mut fresh = BytesMut::with_capacity(self.allocated);
            fresh.extend_from_slice(&self.bytes);
            self.bytes = fresh;
        }
    }
}

/// Bytes that an outbox sends from where they are.
pub trait Piece: From<Bytes> {
    /// What has to be at hand to find them.
    type Source;

    fn bytes<'a>(&'a self, source: &'a Self::Source) -> &'a [u8];
}

impl Piece for Bytes {
    type Source = ();

    fn bytes<'a>(&'a self, (): &()) -> &'a [u8] {
        self
    }
}

/// Bytes waiting to be sent. Small ones are copied together; large ones are sent from where they are.
pub struct Outbox<P = Bytes> {
    /// Each with its part that is unsent.
    pieces: VecDeque<(P, Range<usize>)>,
    /// Follows the pieces.
    tail: BytesMut,
    length: usize,
}

impl<P> Default for Outbox<P> {
    fn default() -> Self {
        Outbox { pieces: VecDeque::new(), tail: BytesMut::new(), length: 0 }
    }
}

impl Outbox {
    pub fn share(&mut self, bytes: Bytes) {
        match bytes.len() {
            ..SHARED_PAYLOAD_BYTES => self.copy(&bytes),
            length => self.push(bytes, length),
        }
    }
}

impl<P: Piece> Outbox<P> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    #[inline]
    pub fn copy(&mut self, bytes: &[u8]) {
        self.length += bytes.len();
        self.tail.extend_from_slice(bytes);
        self.tail.last().inspect(|&last| prefetch_beyond(last));
    }

    /// Appends what `fill` writes to the front of `most` bytes. It returns how many that is, or `None` to append nothing.
    #[inline]
    pub fn write(&mut self, most: usize, fill: impl FnOnce(&mut [u8]) -> Option<usize>) -> Option<usize> {
        let start = self.tail.len();
        self.tail.resize(start + most, 0);
        let count = fill(&mut self.tail[start..]);
        self.tail.truncate(start + count.unwrap_or(0));
        self.length += count?;
        count
    }

    pub fn push(&mut self, piece: P, length: usize) {
        self.length += length;
        if let copied @ 1.. = self.tail.len() {
            self.pieces.push_back((self.tail.split().freeze().into(), 0..copied));
        }
        self.pieces.push_back((piece, 0..length));
    }

    /// Gives the allocation back if it holds nothing.
    pub fn trim(&mut self) {
        if self.is_empty() && self.tail.capacity() > LARGEST_UNTRIMMED {
            self.tail = BytesMut::new();
        }
    }

    /// Writes at most `limit` bytes in one system call. Returns the count, zero if the socket is full.
    pub fn send(
        &mut self,
        stream: &(impl Conduit + ?Sized),
        source: &P::Source,
        mut limit: usize,
    ) -> io::Result<usize> {
        let mut slices = SmallVec::<[IoSlice<'_>; PIECES_PER_WRITE]>::new();
        let pieces = self.pieces.iter().map(|(piece, unsent)| &piece.bytes(source)[unsent.clone()]);
        for piece in pieces.chain([&self.tail[..]]) {
            let piece = &piece[..piece.len().min(limit)];
            if piece.is_empty() || slices.len() == PIECES_PER_WRITE {
                break;
            }
            limit -= piece.len();
            slices.push(IoSlice::new(piece));
        }
        let count = stream.try_write(&slices)?.unwrap_or(0);
        drop(slices);
        self.discard(count);
        Ok(count)
    }

    fn discard(&mut self, mut count: usize) {
        self.length -= count;
        while let Some((_, unsent)) = self.pieces.front_mut() {
            if count < unsent.len() {
                unsent.start += count;
                return;
            }
            count -= unsent.len();
            self.pieces.pop_front();
        }
        if count < self.tail.len() {
            return self.tail.advance(count);
        }
        // Asking for more than remains rewinds to the allocation's start, which is the warmest part.
        self.tail.clear();
        let _ = self.tail.try_reclaim(self.tail.capacity() + 1);
        if self.tail.capacity() > LARGEST_IDLE_OUTBOX {
            self.tail = BytesMut::new();
        }
    }
}
