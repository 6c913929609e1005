//! The requests that a client has sent since it last had all its answers, and so perhaps as one pipeline.
//!
//! Some libraries send a whole pipeline again if its end is redirected or unanswered, and its front then runs twice.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, now};

use super::Ticket;

/// Libraries send a shorter pipeline in one piece.
const LONG_BYTES: u64 = 2 << 10;
/// Many tasks that share a connection may never all have their answers. After this long, a gap in their bytes will do.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Burst {
    /// As a count of the connection's bytes.
    began_at: Cell<u64>,
    /// Of its first request.
    pub first_ticket: Cell<Ticket>,
    /// The slot of the latest requests, if one of them was a write that was taken on.
    written_slot: Cell<Option<u16>>,
    /// Since when they have been kept from a redirect.
    kept_since: Cell<Option<Instant>>,
    was_drained: Cell<bool>,
    /// Of the first and the latest request that may change or publish anything.
    writes: Cell<Option<(Ticket, Ticket)>>,
    /// The rest is kept only for the libraries of `commands::pipelines`.
    pub last_slot: Cell<u16>,
    /// Of the latest request.
    pub is_pipelined: Cell<bool>,
    pub has_pipelined: Cell<bool>,
    pub redirected: Cell<Option<(u16, Instant)>>,
    /// The nodes that its client's map is taken to name.
    pub mapped: RefCell<Option<Rc<BTreeSet<String>>>>,
}

impl Burst {
    /// Notes a read that found bytes, with `received` before it. `is_alone`: all of those had been answered.
    /// `is_whole`: they ended with a request. `is_drained`: it left none in the socket.
    #[inline]
    pub fn note_read(&self, received: u64, is_alone: bool, is_whole: bool, is_drained: bool) {
        if !self.was_drained.replace(is_drained) {
            return;
        }
        if is_alone {
            self.began_at.set(received);
        }
        if is_alone || is_whole && self.kept_since.get().is_some_and(|since| since.elapsed() >= PATIENCE) {
            self.end_run();
        }
    }

    /// Before [`note_read`](Self::note_read), for a read that follows the answers to all earlier requests.
    #[inline]
    pub fn begin(&self, ticket: Ticket, received: u64) {
        self.first_ticket.set(ticket);
        // A long pipeline comes in pieces, and one of them may happen to end with a request.
        if self.was_drained.get() && !self.is_long(received) {
            self.writes.set(None);
        }
    }

    #[inline]
    pub fn note_write(&self, ticket: Ticket) {
        self.writes.update(|writes| Some((writes.map_or(ticket, |(first, _)| first), ticket)));
    }

    pub fn has_write(&self) -> bool {
        self.writes.get().is_some()
    }

    pub fn has_write_before(&self, ticket: Ticket) -> bool {
        self.writes.get().is_some_and(|(first, _)| first < ticket)
    }

    pub fn has_write_after(&self, ticket: Ticket) -> bool {
        self.writes.get().is_some_and(|(_, latest)| latest > ticket)
    }

    pub fn is_long(&self, received: u64) -> bool {
        received.saturating_sub(self.began_at.get()) >= LONG_BYTES
    }

    #[inline]
    pub fn note_admitted(&self, slot: u16, is_write: bool) {
        if self.written_slot.get() != Some(slot) {
            self.end_run();
            self.written_slot.set(is_write.then_some(slot));
        }
    }

    /// For a run of reads.
    #[inline]
    pub fn note_reads(&self, slots: impl Iterator<Item = u16>, last_slot: u16) {
        slots
            .take_while(|_| self.written_slot.get().is_some())
            .for_each(|slot| self.note_admitted(slot, false));
        self.last_slot.set(last_slot);
    }

    /// Whether a request for this slot must be taken on, wherever the slot has gone. redis-rs's pipelines have one slot.
    pub fn keeps(&self, slot: u16) -> bool {
        let keeps = self.written_slot.get() == Some(slot);
        if keeps {
            self.kept_since.update(|since| since.or(Some(now())));
        }
        keeps
    }

    #[inline]
    fn end_run(&self) {
        self.written_slot.set(None);
        self.kept_since.set(None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_forgotten_only_after_a_burst_that_came_in_one_piece() {
        let burst = Burst::default();
        burst.note_read(0, true, true, true);
        burst.note_write(0);
        let remembered =
            [(1, LONG_BYTES), (2, 2 * LONG_BYTES), (3, 2 * LONG_BYTES + 20)].map(|(ticket, received)| {
                burst.begin(ticket, received);
                burst.note_read(received, true, true, true);
                burst.has_write_before(ticket)
            });
        assert_eq!(remembered, [true, true, false]);
    }
}
