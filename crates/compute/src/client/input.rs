//! The bytes that a connection has received and not yet made into requests.

use std::io;

use bytes::BytesMut;
use tenure_host::Stream;
use tenure_resp::{Limits, ParseError, Parser, Request};

use crate::arena::{Arena, CHUNK_BYTES};

/// The start of a request is carried over to the arena for the next read, unless it is larger than this.
const CARRIED_BYTES: usize = 8 << 10;
const LEAST_READ_BYTES: usize = 8 << 10;

#[derive(Default)]
pub struct Input {
    /// Usually a piece of the arena. An idle connection's holds no memory.
    buffer: BytesMut,
    parser: Parser,
    ended: bool,
}

impl Input {
    pub fn set_limits(&mut self, limits: Limits) {
        self.parser.set_limits(limits);
    }

    pub fn bytes(&self) -> usize {
        self.buffer.len()
    }

    /// The client will send no more, though it may still read.
    pub fn has_ended(&self) -> bool {
        self.ended
    }

    #[inline]
    pub fn next_request(&mut self) -> Result<Option<Request>, ParseError> {
        self.parser.parse(&mut self.buffer)
    }

    /// Makes at most one system call.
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
        self.ended = outcome? == Some(0);
        Ok(())
    }

    /// Before waiting on the client, which may take for ever.
    pub fn let_go_of_arena(&mut self) {
        if self.buffer.len() <= CARRIED_BYTES {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
    }
}
