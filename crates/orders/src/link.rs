//! Moving messages over a channel's connection, at either end, without holding up the turn.

use std::pin::pin;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tenure_host::{Stream, next_turn, timeout, turn};

use crate::Failure;
use crate::wire::{self, Head, Malformed};

/// Either end gives the other up after waiting this long for it.
pub const SILENCE_PATIENCE: Duration = Duration::from_secs(4);
/// Whatever holds a write up for as long as a time-out also silences its connection for this long. It is under TCP's
/// shortest time to retransmit, and the shortest time-out that the manual allows.
pub const SILENCE: Duration = Duration::from_millis(150);
/// How often a front that awaits answers shows that it runs.
pub const PULSE: Duration = Duration::from_millis(50);
/// An owner sends a long answer while less than this is untaken. A front that had to stop reading for them would stop
/// everything behind them too.
pub const WINDOW_BYTES: usize = 2 << 20;
/// A reply beyond this is long.
pub const SHORT_REPLY_BYTES: usize = 256 << 10;
const READ_BYTES: usize = 64 << 10;
/// A node may have thousands of quiet channels, so a buffer starts at this size, and grows with the reads.
const FIRST_READ_BYTES: usize = 4 << 10;
/// As much as clients' requests bring in a turn. A store's batches are only as full as its turns are long.
const READ_BYTES_PER_TURN: usize = 512 << 10;
const WRITTEN_BYTES_PER_TURN: usize = 2 << 20;
/// For that many, if the other end runs and only its link is slow.
const SLOWEST_WRITE: Duration = Duration::from_secs(32);

/// What a reply takes of the window.
#[inline]
pub fn long_bytes(reply_bytes: usize) -> usize {
    if reply_bytes > SHORT_REPLY_BYTES { reply_bytes } else { 0 }
}

pub struct Writer<'a> {
    stream: &'a Stream,
    /// Whether the other end has shown lately that it runs. With none, it is never given up.
    is_heard: Option<&'a dyn Fn() -> bool>,
    pub output: BytesMut,
}

impl<'a> Writer<'a> {
    pub fn new(stream: &'a Stream, is_heard: Option<&'a dyn Fn() -> bool>) -> Writer<'a> {
        Writer { stream, is_heard, output: BytesMut::new() }
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.output.len() >= READ_BYTES
    }

    /// Writes the output, and then `rest`. A socket whose reader keeps up would take any amount at once.
    pub async fn flush(&mut self, rest: &[u8]) -> Result<(), Failure> {
        for bytes in [&self.output[..], rest] {
            for (number, piece) in bytes.chunks(WRITTEN_BYTES_PER_TURN).enumerate() {
                if number > 0 {
                    next_turn().await;
                }
                match self.is_heard {
                    None => self.stream.write_all(piece).await?,
                    Some(is_heard) => write_while_heard(self.stream, piece, is_heard).await?,
                }
            }
        }
        self.output.clear();
        if self.output.capacity() > 4 * READ_BYTES {
            self.output = BytesMut::new();
        }
        Ok(())
    }
}

async fn write_while_heard(
    stream: &Stream,
    piece: &[u8],
    is_heard: &dyn Fn() -> bool,
) -> Result<(), Failure> {
    let (mut writing, mut waited) = (pin!(stream.write_all(piece)), Duration::ZERO);
    loop {
        if let Some(outcome) = timeout(SILENCE_PATIENCE, &mut writing).await {
            return Ok(outcome?);
        }
        waited += SILENCE_PATIENCE;
        if waited >= SLOWEST_WRITE || !is_heard() {
            return Err(Failure::NotReading);
        }
    }
}

pub struct Reader<'a, F> {
    stream: &'a Stream,
    /// Called whenever bytes come.
    note_bytes: F,
    input: BytesMut,
    /// The last turn in which it read, and how much.
    read_in: (u64, usize),
    read_bytes: usize,
}

impl<F: Fn()> Reader<'_, F> {
    pub fn new(stream: &Stream, note_bytes: F) -> Reader<'_, F> {
        Reader { stream, note_bytes, input: BytesMut::new(), read_in: (0, 0), read_bytes: FIRST_READ_BYTES }
    }

    /// Waits until the next message has begun to arrive, so that room can be made for it.
    #[inline]
    pub async fn head(&mut self) -> Result<Head, Failure> {
        loop {
            match wire::peek(&self.input) {
                Some(head) => return Ok(head),
                None => self.read().await?,
            }
        }
    }

    /// The whole of that message, after its length.
    #[inline]
    pub async fn body(&mut self) -> Result<BytesMut, Failure> {
        loop {
            match self.body_at_hand()? {
                Some(body) => return Ok(body),
                None => self.read().await?,
            }
        }
    }

    /// What has come of messages that have not been taken.
    #[inline]
    pub fn at_hand(&self) -> &[u8] {
        &self.input
    }

    /// For whole messages that are at hand.
    #[inline]
    pub fn skip(&mut self, bytes: usize) {
        self.input.advance(bytes);
    }

    /// As [`Self::skip`], but it keeps them.
    #[inline]
    pub fn take(&mut self, bytes: usize) -> BytesMut {
        self.input.split_to(bytes)
    }

    /// As [`Self::body`], if the message is whole.
    #[inline]
    pub fn body_at_hand(&mut self) -> Result<Option<BytesMut>, Malformed> {
        wire::take_body(&mut self.input)
    }

    /// Waits for any more bytes.
    pub async fn read(&mut self) -> Result<(), Failure> {
        if self.read_in.0 == turn() && self.read_in.1 >= READ_BYTES_PER_TURN {
            next_turn().await;
        }
        if self.input.capacity() - self.input.len() < wire::ROOM_TO_READ_BYTES.min(self.read_bytes / 2) {
            self.input.reserve(self.read_bytes);
        }
        let count = self.stream.read(&mut self.input).await?;
        self.read_in = (turn(), count + if self.read_in.0 == turn() { self.read_in.1 } else { 0 });
        self.read_bytes = self.read_bytes.max(READ_BYTES.min(4 * count));
        (self.note_bytes)();
        Ok(())
    }
}
