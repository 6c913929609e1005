//! The bytes of requests and replies that a front holds, from the first that is read to the last that is written.
//!
//! Whatever would add to them waits while there are too many. Each wait is for bytes that leave without its help:
//! - Clients' requests wait for those of other clients, which end on some node's store.
//! - Commands that gather replies wait for others that do, and hold none meanwhile (`commands::gathering`).
//! - The backend makes replies only while clients read theirs.
//! - Answers from other nodes wait for clients to read, and not for long. Long ones wait at their owner.
//!
//! Nobody waits for a client that sends or reads too slowly (`serving::pacing`). What those hold is bounded by closing
//! them (`replies::client`).

use std::cell::Cell;
use std::rc::Rc;

use tenure_host::Signal;
use tenure_orders::gauge::Gauge;

use crate::backend::Backend;

/// For each size.
const REQUEST_BYTES: [usize; 3] = [32 << 20, 16 << 20, 48 << 20];
pub const MOST_GATHERED_BYTES: usize = 64 << 20;
const GATHERED_BYTES: [usize; 3] = [8 << 20, 16 << 20, MOST_GATHERED_BYTES];
const ANSWER_BYTES: [usize; 3] = [32 << 20; 3];
/// While clients are reading this much, long answers wait, and then short ones too.
const DRAINING_BYTES: [usize; 2] = [48 << 20, 96 << 20];
/// Beyond this, a connection with long replies gets one at a time. Those that are made out of order cannot leave.
const EXPECTED_BYTES: usize = 48 << 20;

pub struct Flight {
    pub requests: Rc<Gauge>,
    /// Those that are being received.
    pub answers: Rc<Gauge>,
    /// Those that commands keep until they have the rest.
    pub gathered: Rc<Gauge>,
    /// For each size: a command that had such room has met an outage.
    pub gathering_refused: [Signal; 3],
    /// Replies that are ready to be written to clients that keep reading.
    draining_bytes: Cell<usize>,
    pub drained: Signal,
    /// What clients' unanswered requests are likely to bring.
    expected_bytes: Cell<usize>,
    backend: Rc<dyn Backend>,
}

impl Flight {
    pub fn new(backend: Rc<dyn Backend>) -> Flight {
        let (draining_bytes, drained, expected_bytes, gathering_refused) = Default::default();
        let [requests, answers, gathered] = [REQUEST_BYTES, ANSWER_BYTES, GATHERED_BYTES].map(Gauge::new);
        Flight {
            requests,
            answers,
            gathered,
            gathering_refused,
            draining_bytes,
            drained,
            expected_bytes,
            backend,
        }
    }

    /// All that is not in a client connection's buffers.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.requests.taken_bytes() + self.backend.bytes()
    }

    pub fn draining_bytes(&self) -> usize {
        self.draining_bytes.get()
    }

    pub fn has_room_for_answer(&self, is_long: bool) -> bool {
        self.draining_bytes.get() < DRAINING_BYTES[usize::from(!is_long)]
    }

    /// Of one connection.
    pub fn note_draining(&self, before: usize, now: usize) {
        let all_before = self.draining_bytes.replace(self.draining_bytes.get() + now - before);
        self.backend.note_draining(self.draining_bytes.get());
        if DRAINING_BYTES.iter().any(|&limit| all_before >= limit && self.draining_bytes.get() < limit) {
            self.drained.notify();
        }
    }

    #[inline]
    pub fn note_expected(&self, before: usize, now: usize) {
        self.expected_bytes.update(|all| all + now - before);
    }

    #[inline]
    pub fn expects_many(&self) -> bool {
        self.expected_bytes.get() >= EXPECTED_BYTES
    }
}
