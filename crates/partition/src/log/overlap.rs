//! Sending a batch on the spot (S200), perhaps before those ahead of it are saved (S30).
//!
//! A **follower** expects the marker that the batch before it leaves, and a connection's mutations apply in order (S1). So no copy
//! has a batch without all before it. Its own marker tells an heir how many of them may have only one copy (C8).
//!
//! Outcomes are still taken one at a time: by [`Partition::poll_saved`] while all goes well, and otherwise by [`Partition::append`].
//! A root that ends the run before a batch leaves out its followers too. So they are in doubt exactly while it is, and afterwards it
//! is as if they had never been sent.
//!
//! S231: a batch that **crosses** into the next segment overlaps like any other, or each segment's end would hold up its partition
//! for two round trips. Its part in the new segment is sent first. Otherwise a copy could have the link and not that part, and would end
//! in the claim's marker, which counts none of the unsaved batches before it. A batch that needs more segments, or a claim, goes alone.

use std::collections::VecDeque;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use smallvec::SmallVec;
use tenure_host::hooks;
use tenure_pool::Lane;

use super::append::purpose_of;
use super::encode::{Encoded, records_length};
use super::layout::lay_out;
use super::{Log, Write};
use crate::Partition;
use crate::format::footer::Listing;
use crate::format::record::MARKER_BYTES;
use crate::segments::{Cursor, Piece, Writing};
use crate::space::Claimed;

/// Of one partition. Every lookup of a pending write searches them all.
pub(super) const MOST_IN_FLIGHT: u8 = 8;

/// The batches that have been sent, and are not yet saved.
#[derive(Default)]
pub(super) struct Overlap {
    pub batches: u8,
    records: usize,
    /// After the last, if there are any.
    pub end: Option<Cursor>,
    /// One of them crosses, so `end` is in a segment that the chain lacks.
    pub has_crossed: bool,
    /// Of their records in the segment of `end`, for its footer.
    pub listings: Vec<Listing>,
    pub review_at_ms: Option<u64>,
    /// In order, but without one that an append is waiting for.
    pub sent: VecDeque<Sent>,
}

/// Its pieces no longer have their bytes.
pub(super) struct Sent {
    pub encoded: Encoded,
    pub writing: Writing,
    /// For a bridge, which must open with every batch that has left (C62).
    pub writes: Rc<Vec<Write>>,
    /// The segment that it crosses into. C11: no sweep takes that before the index reaches it.
    pub linked: Option<Claimed>,
}

impl Overlap {
    #[inline]
    pub fn add(&mut self, batch: &Encoded) {
        (self.batches, self.records, self.end) =
            (self.batches + 1, self.records + batch.records(), Some(batch.end));
        if batch.pieces.len() > 1 {
            assert!(!self.has_crossed, "S231: batches in flight lie in two segments at most");
            (self.has_crossed, self.review_at_ms) = (true, None);
            self.listings.clear();
        }
        self.listings.extend_from_slice(&batch.listings);
        self.review_at_ms = Some(self.review_at_ms.unwrap_or(u64::MAX).min(batch.last_review_at_ms()));
    }

    /// One that went alone over several segments was never added.
    #[inline]
    pub fn remove_oldest(&mut self, batch: &Encoded) {
        if self.batches > 1 {
            (self.batches, self.records) = (self.batches - 1, self.records - batch.records());
            self.has_crossed &= batch.pieces.len() == 1;
            if !self.has_crossed {
                self.listings.drain(..batch.listings.len());
            }
        } else {
            (self.batches, self.records, self.end) = (0, 0, None);
            (self.has_crossed, self.review_at_ms) = (false, None);
            self.listings.clear();
            // Rewinds the ring to the place that is in the processor's cache.
            self.sent.clear();
        }
    }
}

impl Log {
    /// The records before the next batch in its first segment: those that are saved, and those that are not.
    #[inline]
    pub(super) fn listed(&self) -> [&[Listing]; 2] {
        [if self.overlap.has_crossed { &[] } else { &self.listings }, &self.overlap.listings]
    }
}

impl Partition {
    /// How many a follower would go behind. Zero while the batch that is being appended is unsent, or cannot be followed.
    #[inline]
    pub fn batches_sent(&self) -> usize {
        if self.authority.is_bridging() {
            self.bridge.unshown()
        } else {
            self.log.borrow().overlap.batches.into()
        }
    }

    #[inline]
    pub fn takes_follower(&self) -> bool {
        (1..MOST_IN_FLIGHT.into()).contains(&self.batches_sent()) && !self.authority.is_bridging()
    }

    /// Sends a batch, behind [any others](Self::batches_sent), unless it would have to wait for anything.
    ///
    /// Either way its outcome must still be taken, as soon as theirs have been. If one of them fails instead, so has this batch:
    /// after [`Error::InDoubt`](crate::Error::InDoubt) an heir may find it, and after any other error none can.
    pub fn send_now(&self, has_puts: bool, writes: &Rc<Vec<Write>>) -> bool {
        let (segments, log) = (self.segments(), self.log.borrow());
        let (Some(open), records) = (self.open_cursor(), log.overlap.records) else { return false };
        let end = log.overlap.end.unwrap_or(open);
        let [saved, unsaved] = log.listed();
        let steps = lay_out(&segments.geometry, end.offset, saved.len() + unsaved.len(), writes);
        let next = match steps.iter().filter(|step| step.opens_segment).count() {
            0 => None,
            1 if let Some(spare) = self.spare_to_cross_into(&log, end) => Some(spare),
            _ => return false,
        };
        let has_room_for_puts = || {
            self.has_index_room(records + steps.len())
                && !self.tail_is_at_limit()
                && self.borrowed_log_segment().is_none()
        };
        let may_go = (!log.has_unsaved_batch() || self.takes_follower())
            && self.authority.is_past_bridge()
            && self.authority.may_send()
            && !self.is_unfit(open)
            && (!has_puts || has_room_for_puts());
        let first = next.unwrap_or(end);
        let Some(links) = may_go.then(|| segments.live_links(first, Lane::Request)).flatten() else {
            return false;
        };
        if log.overlap.batches > 0 {
            hooks::probe("log: a batch followed one in flight");
            if next.is_some() {
                hooks::probe("log: a follower crossed into the next segment");
            }
        }
        drop(log);
        let mut linked = next.map(|_| self.log.borrow_mut().spares.remove(0));
        linked.iter_mut().for_each(Claimed::keep);

        let bytes = &mut *self.site.scratch.borrow_mut();
        bytes.reserve(records_length(&steps) + MARKER_BYTES);
        let mut encoded = self.encode(&steps, writes, None, next.into_iter(), bytes);
        let take = |piece: &mut Piece| Piece { at: piece.at, bytes: std::mem::take(&mut piece.bytes) };
        let link_last = SmallVec::<[Piece; 2]>::from_iter(encoded.pieces.iter_mut().rev().map(take));
        let writing = self.send(&link_last, &links);
        let overlap = &mut self.log.borrow_mut().overlap;
        overlap.add(&encoded);
        overlap.sent.push_back(Sent { encoded, writing, writes: writes.clone(), linked });
        true
    }

    /// The footer lists every record of its segment, so none may be between the overlap and the index.
    #[cold]
    fn spare_to_cross_into(&self, log: &Log, end: Cursor) -> Option<Cursor> {
        let may_cross = !log.overlap.has_crossed && self.is_log_published();
        let spare = log.spares.first().map(Claimed::cursor);
        spare.filter(|&spare| may_cross && spare.shares_boots_with(end) && !self.is_unfit(spare))
    }

    /// Takes the outcome of the oldest batch that [has been sent](Self::send_now), as [`Self::append_as`] would, if both copies have
    /// it. That must take any other outcome, which is told by false. Nothing here notices a copy that is late.
    #[inline]
    pub fn poll_saved(
        self: &Rc<Self>,
        context: &mut Context<'_>,
        has_puts: bool,
        writes: &[Write],
        committed: impl FnMut(&Write) -> bool,
    ) -> Poll<bool> {
        if self.authority.is_bridging() {
            return Poll::Ready(false);
        }
        let oldest = {
            let log = &mut *self.log.borrow_mut();
            assert!(!log.is_appending, "outcomes are taken one at a time");
            if !ready!(log.overlap.sent[0].writing.poll_saved(context)) {
                return Poll::Ready(false);
            }
            log.overlap.sent.pop_front().expect("it has just been polled")
        };
        if !self.counts_as_saved(&oldest.encoded) {
            self.log.borrow_mut().overlap.sent.push_front(oldest);
            return Poll::Ready(false);
        }
        self.end_append(purpose_of(has_puts), writes, Ok(&oldest.encoded), committed);
        Poll::Ready(true)
    }
}
