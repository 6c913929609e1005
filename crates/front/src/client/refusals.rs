//! Keeps a client's commands on a key in order when one of them is refused.
//!
//! A client answers `MOVED` or `TRYAGAIN` by sending the request again. If a request that it sent before it saw the
//! refusal ran meanwhile, the two would swap. Nothing that a client sends shows what it has seen. So a connection
//! never again serves a slot that it has refused: if the slot could be served, it is retired instead.
//!
//! A gateway closes no connection. It serves the slot again once it has sent the refusal, and taken all that had come.

use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tenure_host::hooks;

use super::output::Ticket;
use crate::fate::Fate;

/// Stands for a slot in the refusal of a command that covers them all.
pub const EVERY_SLOT: u16 = u16::MAX;
const SLOTS_PER_PART: u16 = 128;
pub const BEHIND_A_REFUSAL: Bytes = Bytes::from_static(
    b"-TRYAGAIN an earlier request on this connection was refused; nothing was changed\r\n",
);

/// One whose reply has not been sent, so that earlier requests may still be under way.
struct Recent {
    first: Ticket,
    reply: Bytes,
    has_write: bool,
}

#[derive(Default)]
pub struct Refusals {
    recent: FxHashMap<u16, Recent>,
    /// The slots of all others, and whether a write was among them.
    past: FxHashMap<u16, bool>,
    /// Slots that were among those, and the first ticket that was taken after they ceased to be.
    lifted: FxHashMap<u16, Ticket>,
    /// One bit for each of 128 equal runs of slots: whether any of those is in it.
    pub past_parts: u128,
    /// Covers the tickets that are behind a write which got `TRYAGAIN`, in whichever slot.
    behind_writes: Range<Ticket>,
    /// The same, for the refusals that were lifted before those.
    behind_former_writes: Range<Ticket>,
    /// Covers the tickets that had been taken behind a write when it got `UNKNOWN`.
    behind_doubts: Range<Ticket>,
    /// How many bytes the client had sent by then, taken or not.
    pub doubted_input: u64,
    /// The latest `TRYAGAIN`, which may name a cause.
    hint: Option<Bytes>,
    /// Writes of unknown outcome that may yet land. Their owners order later commands on their keys behind them, but no listing
    /// and no message.
    pub open_writes: u32,
    /// A `WATCH` that was redirected.
    failed_watch: Option<Ticket>,
}

impl Refusals {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.recent.is_empty() && self.past.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.past.capacity() * size_of::<(u16, bool)>() + self.lifted.capacity() * size_of::<(u16, Ticket)>()
    }

    /// Returns whether it comes before redirects of its slot that have been made already.
    pub fn note(&mut self, slot: u16, ticket: Ticket, reply: &Bytes, is_write: bool) -> bool {
        if is_write && Fate::of(reply) == Fate::Refused {
            if self.behind_writes.end <= ticket {
                self.behind_former_writes = std::mem::replace(&mut self.behind_writes, ticket..ticket);
            }
            self.behind_writes = self.behind_writes.start.min(ticket)..Ticket::MAX;
        }
        let new = || Recent { first: ticket, reply: Bytes::copy_from_slice(reply), has_write: false };
        let recent = self.recent.entry(slot).or_insert_with(new);
        let precedes_redirects = ticket < recent.first && Fate::of(&recent.reply) == Fate::Redirected;
        if ticket < recent.first {
            *recent = Recent { has_write: recent.has_write, ..new() };
        }
        recent.has_write |= is_write;
        precedes_redirects
    }

    /// The refusal for a request that would overtake a refused one of its slot.
    #[inline]
    pub fn inherited_by(&self, slot: u16, ticket: Ticket) -> Option<Bytes> {
        if self.is_past(slot) || self.lifted.get(&slot).is_some_and(|&first| ticket < first) {
            return Some(self.hint.clone().unwrap_or(BEHIND_A_REFUSAL));
        }
        self.recent.get(&slot).filter(|recent| recent.first < ticket).map(|recent| recent.reply.clone())
    }

    /// Whether a refusal of the slot has been sent, so that this request may be the refused one coming back.
    pub fn is_past(&self, slot: u16) -> bool {
        self.past.contains_key(&slot)
    }

    pub fn has_only_redirected(&self, slot: u16) -> bool {
        self.is_past(slot) && self.are_all_redirects()
    }

    pub fn are_all_redirects(&self) -> bool {
        self.hint.is_none()
    }

    pub fn past_slots(&self) -> impl Iterator<Item = u16> {
        self.past.keys().copied().filter(|&slot| slot != EVERY_SLOT)
    }

    /// Whether a command with keys would overtake a refused flush, or change what a refused listing finds.
    pub fn bars_every_slot(&self, is_write: bool) -> bool {
        let recent = self.recent.get(&EVERY_SLOT).map(|recent| &recent.has_write);
        recent.into_iter().chain(self.past.get(&EVERY_SLOT)).any(|&has_write| has_write || is_write)
    }

    /// Whether a listing or a flush of the slots that it `covers` would overtake something. All replies have been sent.
    pub fn bars_sweep(&self, is_write: bool, covers: impl Fn(u16) -> bool) -> bool {
        let conflicts = |(&slot, &has_write)| (has_write || is_write) && (slot == EVERY_SLOT || covers(slot));
        self.past.iter().any(conflicts)
    }

    /// A write is about to get `UNKNOWN`. These are its ticket, and all that have been taken since.
    pub fn note_doubt(&mut self, tickets: Range<Ticket>, first_awaited: Ticket) {
        let has_earlier = first_awaited < self.behind_doubts.end;
        let start = if has_earlier { self.behind_doubts.start.min(tickets.start) } else { tickets.start };
        self.behind_doubts = start..tickets.end;
    }

    /// S36: whether a message would tell of a write that was refused, or that its subscriber may not find.
    pub fn bars_message(&self, ticket: Ticket) -> bool {
        let is_in_doubt = self.open_writes > 0 || self.behind_doubts.contains(&ticket);
        is_in_doubt && !hooks::sabotaged("S36.unknown")
            || self.behind_writes.contains(&ticket)
            || self.behind_former_writes.contains(&ticket)
    }

    /// Requests from this ticket on are served again, whatever refusals have been sent.
    pub fn lift(&mut self, first: Ticket) {
        self.lifted.extend(self.past.drain().map(|(slot, _)| (slot, first)));
        if !self.recent.values().any(|recent| recent.has_write) {
            self.behind_writes.end = self.behind_writes.end.min(first);
        }
    }

    pub fn note_failed_watch(&mut self, ticket: Ticket) {
        self.failed_watch = Some(ticket);
    }

    /// Whether a `WATCH` has failed in this pipeline. It is told once. If the `WATCH` was refused, so is a transaction
    /// on its slot that comes any time later.
    pub fn take_failed_watch(&mut self) -> bool {
        self.failed_watch.take().is_some()
    }

    /// The replies before `sent_until` have been sent. Redirects are kept only if the client `orders_redirects`.
    pub fn note_sent(&mut self, sent_until: Ticket, orders_redirects: impl Fn() -> bool) {
        for (slot, recent) in self.recent.extract_if(|_, recent| recent.first < sent_until) {
            if Fate::of(&recent.reply) != Fate::Redirected {
                self.hint = Some(recent.reply);
            } else if !orders_redirects() {
                continue;
            }
            *self.past.entry(slot).or_default() |= recent.has_write;
            self.past_parts |= 1_u128.checked_shl((slot / SLOTS_PER_PART).into()).unwrap_or(0);
        }
        if self.recent.is_empty() {
            self.recent.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPLY: Bytes = Bytes::from_static(b"-TRYAGAIN\r\n");

    #[test]
    fn a_message_between_a_lift_and_the_next_refusal_is_not_barred() {
        let mut refusals = Refusals::default();
        refusals.note(7, 10, &REPLY, true);
        refusals.note_sent(15, || true);
        refusals.lift(20);
        refusals.note(7, 30, &REPLY, true);
        assert_eq!([19, 25, 31].map(|ticket| refusals.bars_message(ticket)), [true, false, true]);
    }

    #[test]
    fn a_message_passes_no_open_write_and_none_in_doubt_that_it_was_sent_behind() {
        let mut refusals = Refusals::default();
        refusals.note_doubt(10..15, 10);
        refusals.note_doubt(13..17, 11);
        assert_eq!([9, 11, 16, 17].map(|ticket| refusals.bars_message(ticket)), [false, true, true, false]);
        refusals.note_doubt(30..32, 20);
        assert_eq!([25, 31, 32].map(|ticket| refusals.bars_message(ticket)), [false, true, false]);
        refusals.open_writes = 1;
        assert!(refusals.bars_message(32));
    }

    #[test]
    fn a_refusal_covers_every_later_request_for_its_slot_and_no_other() {
        let mut refusals = Refusals::default();
        refusals.note(7, 10, &REPLY, true);
        let inherited = [(7, 9), (8, 11), (7, 11)].map(|(slot, ticket)| refusals.inherited_by(slot, ticket));
        assert_eq!(inherited, [None, None, Some(REPLY)]);
        refusals.note_sent(1 << 30, || true);
        assert_eq!([7, 8].map(|slot| refusals.inherited_by(slot, 1 << 30)), [Some(REPLY), None]);
    }

    #[test]
    fn a_listing_and_a_read_may_pass_each_other_and_nothing_else_may() {
        for (refused_write, later_write) in [(false, false), (false, true), (true, false), (true, true)] {
            let [keyed, sweep] = [7, EVERY_SLOT].map(|slot| {
                let mut refusals = Refusals::default();
                refusals.note(slot, 0, &REPLY, refused_write);
                refusals.note_sent(1, || true);
                refusals
            });
            let is_barred = refused_write || later_write;
            assert_eq!(keyed.bars_sweep(later_write, |_| true), is_barred);
            assert_eq!(sweep.bars_every_slot(later_write), is_barred);
            assert!(!keyed.bars_sweep(later_write, |slot| slot != 7));
        }
    }
}
