//! What is known of a client that sends faster than its requests are taken. `serving::backlog` acts on it.

use std::cell::Cell;

use bytes::Bytes;

use super::{Connection, Ticket};

/// Many clients send a whole pipeline before they read a reply. They would deadlock against a server that
/// stopped reading, so this much is read from any client that is behind with its replies...
pub const READ_AHEAD_BYTES: usize = 32 << 20;
/// ...and this much from one that takes none for a while.
pub const STUCK_READ_AHEAD_BYTES: usize = 128 << 20;
/// Less than any socket holds. A hang-up may be stuck behind this much.
pub const BACKLOG_BYTES: usize = 32 << 10;

pub const REQUEST_DROPPED: Bytes =
    Bytes::from_static(b"-ERR client buffers are full; this request and all after it were dropped\r\n");

#[derive(Default)]
pub struct Backlog {
    /// The bytes that it had been sent at the last look.
    pub sent: Cell<u64>,
    /// Looks in a row at which it had taken no reply, and no more could be read.
    pub full_looks: Cell<u32>,
    pub is_stuck: Cell<bool>,
    /// The first request that was unanswered when the last look for a stall began, and when that look ended.
    pub awaited: Cell<Ticket>,
    pub stalled_at: Cell<Option<Ticket>>,
    /// S300: once its requests are being dropped, how many have yet to be told so.
    pub dropped: Cell<Option<u64>>,
}

impl Backlog {
    pub fn read_ahead_bytes(&self) -> usize {
        if self.is_stuck.get() { STUCK_READ_AHEAD_BYTES } else { READ_AHEAD_BYTES }
    }
}

impl Connection {
    /// S300: counts and forgets the whole requests that have not been taken. From now on none is.
    #[cold]
    pub fn drop_requests(&self) {
        let mut count = self.backlog.dropped.get().unwrap_or(0) + u64::from(self.parked.take().is_some());
        let is_malformed = loop {
            match self.next_request() {
                Ok(Some(_)) => count += 1,
                Ok(None) if self.input.borrow_mut().catch_up() => {}
                outcome => break outcome.is_err(),
            }
        };
        self.backlog.dropped.set(Some(count));
        if is_malformed {
            self.cut_short();
        }
    }
}
