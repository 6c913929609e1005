//! Whether a connection's read can be run again: not if a later request of its slot has run, which it would then follow.
//!
//! A read is run again if its answer was lost, or if there is no room to keep its reply until its turn.

use std::collections::{BTreeMap, VecDeque};

use tenure_host::prefetch;

use super::output::Ticket;
use crate::operation::Operation;

struct Trace {
    ticket: Ticket,
    slot: u16,
    is_write: bool,
    /// It may have, and has been answered.
    has_run: bool,
    /// A read behind one that is put off. What it has seen may be older than what that will see.
    is_void: bool,
}

#[derive(Default)]
pub struct Overtaking {
    /// Of the requests that have keys, from the oldest that is unanswered.
    traces: VecDeque<Trace>,
    /// Reads whose replies were thrown away. Each is run again when all before it have been answered.
    put_off: BTreeMap<Ticket, Box<Operation>>,
}

impl Overtaking {
    #[inline]
    pub fn note_taken(&mut self, ticket: Ticket, slot: u16, is_write: bool, first_awaited: Ticket) {
        if self.traces.back().is_some_and(|last| last.ticket < first_awaited) {
            self.traces.clear();
        }
        while self.traces.pop_front_if(|trace| trace.ticket < first_awaited).is_some() {}
        self.traces.push_back(Trace { ticket, slot, is_write, has_run: false, is_void: false });
    }

    #[inline]
    fn position(&self, ticket: Ticket) -> Option<usize> {
        // It is right unless requests without keys came between.
        let guess = ticket.checked_sub(self.traces.front()?.ticket)? as usize;
        match self.traces.get(guess) {
            Some(trace) if trace.ticket == ticket => Some(guess),
            _ => self.search(ticket),
        }
    }

    #[inline]
    pub fn prefetch(&self, ticket: Ticket) {
        let guess = self.traces.front().map(|first| ticket.wrapping_sub(first.ticket) as usize);
        guess.and_then(|guess| self.traces.get(guess)).inspect(|&trace| prefetch(trace));
    }

    #[inline(never)]
    fn search(&self, ticket: Ticket) -> Option<usize> {
        self.traces.binary_search_by_key(&ticket, |trace| trace.ticket).ok()
    }

    /// The later requests of the same slot.
    fn followers(&mut self, position: usize) -> impl Iterator<Item = &mut Trace> {
        let slot = self.traces[position].slot;
        self.traces.range_mut(position + 1..).filter(move |trace| trace.slot == slot)
    }

    pub fn is_overtaken_by_a_write(&mut self, ticket: Ticket) -> bool {
        self.position(ticket)
            .is_some_and(|at| self.followers(at).any(|later| later.is_write && later.has_run))
    }

    /// For a request that has run, or may have. Returns whether its answer stands. If not, it must be put off, and its
    /// connection must take no more requests for now.
    #[inline]
    pub fn note_run(&mut self, ticket: Ticket, lacks_room: bool) -> bool {
        let Some(at) = self.position(ticket) else { return true };
        if std::mem::take(&mut self.traces[at].is_void) {
            return false;
        }
        let is_put_off = lacks_room
            && !self.traces[at].is_write
            && self.followers(at).all(|later| !later.is_write && !later.has_run);
        if is_put_off {
            self.followers(at).for_each(|later| later.is_void = true);
        }
        self.traces[at].has_run = !is_put_off;
        !is_put_off
    }

    /// For a short read. If its answer does not stand, nothing is noted.
    #[inline]
    pub fn note_run_unless_void(&mut self, ticket: Ticket) -> bool {
        let Some(at) = self.position(ticket) else { return true };
        let trace = &mut self.traces[at];
        trace.has_run = !trace.is_void;
        trace.has_run
    }

    pub fn put_off(&mut self, ticket: Ticket, read: Box<Operation>) {
        self.put_off.insert(ticket, read);
    }

    pub fn has_put_off(&self) -> bool {
        !self.put_off.is_empty()
    }

    #[inline]
    pub fn take_due(&mut self, first_awaited: Ticket) -> Option<Box<Operation>> {
        if self.put_off.is_empty() {
            return None;
        }
        let read = self.put_off.remove(&first_awaited)?;
        let at = self.position(first_awaited).expect("it is unanswered");
        self.traces[at].is_void = false;
        Some(read)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn taken(requests: &[(u16, bool)]) -> Overtaking {
        let mut overtaking = Overtaking::default();
        (0..)
            .zip(requests)
            .for_each(|(ticket, &(slot, is_write))| overtaking.note_taken(ticket, slot, is_write, 0));
        overtaking
    }

    #[test]
    fn only_a_later_write_of_its_slot_that_has_run_overtakes_a_read() {
        let mut overtaking = taken(&[(7, true), (7, false), (8, true), (7, false), (7, true)]);
        let is_overtaken = [0, 2, 3, 4].map(|ticket| {
            assert!(overtaking.note_run(ticket, false));
            overtaking.is_overtaken_by_a_write(1)
        });
        assert_eq!(is_overtaken, [false, false, false, true]);
    }

    #[test]
    fn a_read_is_put_off_only_with_all_that_follows_in_its_slot() {
        let mut overtaking = taken(&[(7, false), (7, true), (8, false), (8, false), (9, false), (9, false)]);
        let answers = [(0, true), (1, true), (3, false), (2, true), (4, true), (5, false)];
        let stands = answers.map(|(ticket, lacks_room)| overtaking.note_run(ticket, lacks_room));
        assert_eq!(stands, [true, true, true, true, false, false]);
    }
}
