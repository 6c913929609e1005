//! S30: sending a batch before those ahead of it are saved.
//!
//! A **follower** expects the marker that the batch before it leaves, and a connection's mutations apply in order (S1). So no copy
//! has a batch without all before it. Its own marker tells an heir how many of them may have only one copy (C8).
//!
//! Outcomes are still taken one at a time, by [`Partition::append`]. A root that ends the run before a batch leaves out its
//! followers too. So they are in doubt exactly while it is, and afterwards it is as if they had never been sent.
//!
//! Only batches within one segment overlap. So a copy that breaks off between two segments has no whole batch that is unsaved.

use std::collections::VecDeque;

use bytes::BytesMut;
use futures_util::future::LocalBoxFuture;
use tenure_host::hooks;
use tenure_pool::Lane;

use super::Write;
use super::encode::{Encoded, records_length};
use super::layout::lay_out;
use crate::Partition;
use crate::format::record::MARKER_BYTES;
use crate::segments::{Cursor, Written};

/// Of one partition. Every lookup of a pending write searches them all.
pub(super) const MOST_IN_FLIGHT: u8 = 8;

/// The batches that have been sent to the open segment, and are not yet saved.
pub(super) struct Overlap {
    pub batches: u8,
    records: usize,
    /// After the last.
    pub end: Cursor,
    /// Those whose appends have yet to begin, in order.
    followers: VecDeque<Follower>,
}

pub(super) struct Follower {
    pub encoded: Encoded,
    pub written: LocalBoxFuture<'static, Written>,
}

impl Overlap {
    /// For a batch that has been sent with no other in flight. `None` if none may follow it.
    pub fn behind(first: &Encoded, records: usize) -> Option<Overlap> {
        (first.pieces.len() == 1).then(|| Overlap {
            batches: 1,
            records,
            end: first.end,
            followers: VecDeque::new(),
        })
    }

    pub fn next_follower(&mut self) -> Option<Follower> {
        self.followers.pop_front()
    }

    /// Once the first, of this many records, is saved.
    pub fn without_first(self, records: usize) -> Option<Overlap> {
        (self.batches > 1).then(|| Overlap {
            batches: self.batches - 1,
            records: self.records - records,
            ..self
        })
    }
}

impl Partition {
    /// How many a follower would go behind. Zero while the batch that is being appended is unsent, or cannot be followed.
    #[inline]
    pub fn batches_sent(&self) -> usize {
        self.log.borrow().overlap.as_ref().map_or(0, |overlap| overlap.batches.into())
    }

    #[inline]
    pub fn takes_follower(&self) -> bool {
        (1..MOST_IN_FLIGHT.into()).contains(&self.batches_sent())
    }

    /// Sends a batch behind [the others](Self::batches_sent), unless it would have to wait for anything.
    ///
    /// Either way it must still be appended, as soon as those have been. If one of them fails instead, so has this batch:
    /// after [`Error::InDoubt`] an heir may find it, and after any other error none can.
    pub fn send_ahead(&self, has_puts: bool, writes: &[Write]) -> bool {
        let (segments, log) = (self.segments(), self.log.borrow());
        let Some(&Overlap { end, records, .. }) = log.overlap.as_ref() else { return false };
        let steps = lay_out(&segments.geometry, end.offset, log.listings.len() + records, writes);
        drop(log);
        let has_room_for_puts = || {
            self.has_index_room(records + steps.len())
                && !self.tail_is_at_limit()
                && self.borrowed_log_segment().is_none()
        };
        let may_follow = self.takes_follower()
            && !steps.iter().any(|step| step.opens_segment)
            && self.authority.may_send()
            && self.open_cursor().is_some_and(|cursor| !self.is_unfit(cursor))
            && (!has_puts || has_room_for_puts());
        let Some(links) = segments.live_links(end, Lane::Request).filter(|_| may_follow) else {
            return false;
        };

        hooks::probe("log: a batch followed one in flight");
        let bytes = BytesMut::with_capacity(records_length(&steps) + MARKER_BYTES);
        let encoded = self.encode(&steps, writes, None, std::iter::empty(), bytes);
        let written = Box::pin(self.send(&encoded, &links));
        let mut log = self.log.borrow_mut();
        let overlap = log.overlap.as_mut().expect("nothing has been awaited");
        (overlap.batches, overlap.records, overlap.end) =
            (overlap.batches + 1, records + steps.len(), encoded.end);
        overlap.followers.push_back(Follower { encoded, written });
        true
    }
}
