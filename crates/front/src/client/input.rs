//! The bytes that a connection has received and not yet made into requests.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, BytesMut};
use tenure_host::Stream;
use tenure_resp::{Limits, Outlook, ParseError, Parser, Request};

use super::arena::{Arena, CHUNK_BYTES};

/// The start of a request is carried over to the arena for the next read, unless it is larger than this.
const CARRIED_BYTES: usize = 8 << 10;
const LEAST_READ_BYTES: usize = 8 << 10;

#[derive(Default)]
pub struct Input {
    /// Usually a piece of the arena. An idle connection's holds no memory.
    buffer: BytesMut,
    /// What follows the buffer, from a client that is not taking its replies. It is kept in pieces, because
    /// growing or parsing many megabytes in one go would hold up the turn.
    ahead: VecDeque<BytesMut>,
    ahead_bytes: usize,
    parser: Parser,
    /// Bytes have come since the parser last found no whole request.
    may_hold_requests: bool,
    ended: bool,
    received_bytes: u64,
    /// What the client still sends is read only so that it can finish sending.
    is_dropping: bool,
}

impl Input {
    pub fn set_limits(&mut self, limits: Limits) {
        self.parser.set_limits(limits);
    }

    pub fn bytes(&self) -> usize {
        self.buffer.len() + self.ahead_bytes
    }

    pub fn has_read_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }

    /// The client will send no more, though it may still read.
    pub fn has_ended(&self) -> bool {
        self.ended
    }

    #[inline(always)]
    pub fn next_request(&mut self) -> Result<Option<Request>, ParseError> {
        self.parser.parse(&mut self.buffer)
    }

    /// The next requests, unless the parser has begun on one.
    #[inline]
    pub fn unparsed(&self) -> Option<&[u8]> {
        self.parser.is_between_requests().then_some(&self.buffer)
    }

    /// For whole requests of [`Self::unparsed`].
    #[inline]
    pub fn skip(&mut self, bytes: usize) {
        self.buffer.advance(bytes);
    }

    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    pub fn is_dropping(&self) -> bool {
        self.is_dropping && !self.ended
    }

    /// Drops the requests that have not been taken, and all that follow.
    pub fn drop_all(&mut self) {
        *self = Input { is_dropping: true, ended: self.ended, ..Input::default() };
    }

    /// Whether only a read can bring another request.
    #[inline]
    pub fn is_used_up(&self) -> bool {
        !self.may_hold_requests && !self.ended
    }

    /// Once the parser has found no whole request, gives it the next piece of what was read ahead. False if there is none.
    #[inline]
    pub fn catch_up(&mut self) -> bool {
        self.may_hold_requests = !self.ahead.is_empty();
        let Some(piece) = self.ahead.pop_front() else { return false };
        self.ahead_bytes -= piece.len();
        self.buffer.extend_from_slice(&piece);
        true
    }

    /// Makes one system call, for bytes that are not to be parsed yet.
    pub fn read_ahead_from(&mut self, stream: &Stream) -> io::Result<()> {
        // The buffer may wait for long, and must not pin the arena.
        if self.ahead.is_empty() && self.buffer.len() <= CHUNK_BYTES {
            self.compact();
        }
        let unfilled = self.ahead.pop_back_if(|piece| piece.len() < piece.capacity());
        let mut piece = unfilled.unwrap_or_else(|| BytesMut::with_capacity(CHUNK_BYTES));
        let count = stream.try_read(&mut piece)?;
        (self.may_hold_requests, self.ended) = (true, count == Some(0));
        if !self.is_dropping {
            self.ahead_bytes += count.unwrap_or(0);
            self.received_bytes += count.unwrap_or(0) as u64;
            self.ahead.extend(Some(piece).filter(|piece| !piece.is_empty()));
        }
        Ok(())
    }

    /// Makes at most one system call. All that was read ahead must have been caught up with.
    pub fn read_from(&mut self, stream: &Stream, arena: &mut Arena) -> io::Result<()> {
        let outcome = if self.buffer.len() > CARRIED_BYTES {
            // Growth follows what has arrived, never what was declared.
            self.buffer.reserve(CHUNK_BYTES);
            stream.try_read(&mut self.buffer)
        } else {
            let room = arena.room(self.buffer.len() + LEAST_READ_BYTES);
            room.extend_from_slice(&self.buffer);
            let outcome = stream.try_read(room);
            self.buffer = arena.cut();
            outcome
        };
        self.note_read(outcome?);
        Ok(())
    }

    /// As [`Input::read_from`], for no more than `most_bytes`.
    pub fn read_some_from(&mut self, stream: &Stream, most_bytes: usize) -> io::Result<()> {
        self.let_go_of_arena();
        // Growth follows what has arrived, never what was declared.
        let most_bytes = most_bytes.min(self.buffer.len().max(CHUNK_BYTES));
        self.buffer.reserve(most_bytes);
        drop(self.buffer.split_off(self.buffer.len() + most_bytes));
        let count = stream.try_read(&mut self.buffer)?;
        self.note_read(count);
        Ok(())
    }

    fn note_read(&mut self, count: Option<usize>) {
        self.received_bytes += count.unwrap_or(0) as u64;
        (self.may_hold_requests, self.ended) = (true, count == Some(0));
    }

    /// What has arrived of the next request, and what is known of its size.
    pub fn outlook(&self) -> (usize, Outlook) {
        (self.buffer.len(), self.parser.outlook(&self.buffer))
    }

    /// Lets go of the memory of the request before, which the start of the next one shares.
    pub fn compact(&mut self) {
        self.buffer = BytesMut::from(&self.buffer[..]);
    }

    /// Before waiting on the client, which may take for ever.
    #[inline]
    pub fn let_go_of_arena(&mut self) {
        if self.buffer.is_empty() {
            self.buffer = BytesMut::new();
        } else if self.buffer.len() <= CARRIED_BYTES {
            self.compact();
        }
    }
}
