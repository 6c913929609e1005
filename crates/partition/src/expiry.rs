//! Finding expired keys and fields that nobody reads (S11, S49).
//!
//! The index holds no deadlines. Instead each segment has a time at which it is next worth reading.
//!
//! S90: that time is never more than a second after the segment's next deadline. While nobody awaits expiries, an owner
//! puts a read off until it would find more. It keeps that to itself, so it can change its mind.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use tenure_collections::{Lifetime, may_have_field_deadlines};
use tenure_pool::Lane;

use crate::format::header::HEADER_BYTES;
use crate::format::place::{Place, Segment, SegmentCopy, UNIT};
use crate::format::record::{Head, Kind, Record};
use crate::format::root::LogPosition;
use crate::index::Checkpoint;
use crate::segments::Checked;
use crate::{Error, Partition};

const SOONEST_AGAIN_MS: u64 = 1000;
/// A read is put off until this many more of its keys have expired...
const KEYS_WORTH_A_READ: usize = 16;
/// ...but the first of them waits at most this many times as long as it has left to live now.
const PATIENCE_FACTOR: u64 = 4;

/// For each segment, the time at which its read was due, and that to which it has been put off.
pub(crate) type PutOff = BTreeMap<Segment, Range<u64>>;

/// A segment that is worth reading.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Overdue {
    pub since_ms: u64,
    segment: Segment,
}

/// What one segment was found to hold.
pub struct Review {
    /// Keys that may have expired, with their values' lengths. Each must be looked up: it may have been written since.
    pub suspects: Vec<(Bytes, usize)>,
    /// Those that may have fields to remove.
    pub untidy: Vec<Bytes>,
    segment: Segment,
    again_at_ms: u64,
    may_wait_until_ms: u64,
    checkpoint: Rc<Checkpoint>,
    log_end: LogPosition,
}

impl Review {
    /// For when tidying has left work to do.
    pub fn repeat_at(&mut self, now_ms: u64) {
        (self.again_at_ms, self.may_wait_until_ms) = (now_ms, now_ms);
    }
}

/// When a segment is worth reading for the sake of this record. `part`: its share of its value, or all of that.
#[inline]
pub(crate) fn review_at_ms<'a>(head: &Head<'_>, part: impl FnOnce() -> Option<&'a [u8]>) -> u64 {
    lifetime_in(head, part).map_or(0, Lifetime::due_ms)
}

/// `None` if the record has too little of its value to tell.
#[inline]
fn lifetime_in<'a>(head: &Head<'_>, part: impl FnOnce() -> Option<&'a [u8]>) -> Option<Lifetime> {
    if !may_have_field_deadlines(head.value_kind) || !head.starts_value() {
        return Some(Lifetime { end_ms: head.deadline_ms, untidy_ms: None });
    }
    Lifetime::by_start(head.value_kind, head.deadline_ms, part()?)
}

/// The valid records of what follows a segment's header, with their offsets. A folded copy has zeros between them.
fn records(bytes: &[u8], place: impl Fn(usize) -> Place) -> impl Iterator<Item = (usize, Record<'_>)> {
    let mut next = Some(0);
    std::iter::from_fn(move || {
        let start = next? + UNIT * bytes.get(next?..)?.chunks(UNIT).position(|unit| unit != [0; UNIT])?;
        let record = Record::decode(&bytes[start..], place(HEADER_BYTES + start))?;
        next = Some(start + record.length())
            .filter(|_| !matches!(record.head.kind, Kind::Marker | Kind::Footer));
        Some((HEADER_BYTES + start, record))
    })
}

impl Partition {
    /// At most `most` segments, of those whose review is most overdue.
    pub fn overdue(&self, now_ms: u64, most: usize, may_put_off: bool) -> Vec<Overdue> {
        let (index, log) = (self.index.borrow(), self.log.borrow());
        let table = index.checkpoint.manifest.table.iter();
        let table = table.map(|holding| (holding.review_at_ms.get(), holding.segment));
        let chain = log.chain.links.iter().map(|link| (link.review_at_ms, link.segment));
        // A log that follows a closed run begins with a link that has no copies.
        let due = table
            .chain(chain)
            .filter(|(since_ms, segment)| *since_ms <= now_ms && !segment.copies().is_empty());
        let put_off = self.put_off.borrow();
        // A record with an earlier deadline changes the segment's time.
        let waits = |since_ms, segment| {
            put_off.get(&segment).is_some_and(|it| it.start == since_ms && now_ms < it.end)
        };
        let due = due.filter(|&(since_ms, segment)| !(may_put_off && waits(since_ms, segment)));
        let mut due = Vec::from_iter(due.map(|(since_ms, segment)| Overdue { since_ms, segment }));
        if due.len() > most {
            due.select_nth_unstable(most);
            due.truncate(most);
        }
        due
    }

    /// Of a client's key. One that is absent has ended, and one that is damaged is left alone.
    pub(crate) async fn lifetime_of(&self, key: &[u8]) -> Result<Lifetime, Error> {
        match self.get(key, self.site.hash(key)).await.map(|found| found.value) {
            Ok(Some(value)) => Ok(Lifetime::of(value.kind, value.deadline_ms, &value.bytes)),
            Ok(None) => Ok(Lifetime { end_ms: Some(0), untidy_ms: None }),
            Err(Error::Damaged { .. }) => Ok(Lifetime::default()),
            Err(error) => Err(error),
        }
    }

    /// An earlier release timed segments by their keys alone. So once the pool is full, each is worth a read.
    pub fn review_all(&self, now_ms: u64) {
        self.put_off.take();
        for holding in &self.index.borrow().checkpoint.manifest.table {
            holding
                .review_at_ms
                .update(|at_ms| if holding.live_bytes > 0 { at_ms.min(now_ms) } else { at_ms });
        }
        for link in &mut self.log.borrow_mut().chain.links {
            link.review_at_ms = link.review_at_ms.min(now_ms);
        }
    }

    pub async fn review(&self, Overdue { segment, .. }: Overdue, now_ms: u64) -> Result<Review, Error> {
        let (checkpoint, log_end) = (self.index.borrow().checkpoint.clone(), self.log.borrow().end);
        let place = |offset| Place::new(self.id, segment, offset);
        let read = async |copy: SegmentCopy| {
            let bytes = self
                .segments()
                .read_copy(copy, segment.at(HEADER_BYTES, u32::MAX as usize), Lane::Bulk)
                .await?;
            let is_last = |(offset, record): (usize, Record<'_>)| match copy.is_folded() {
                true => offset + record.length() == HEADER_BYTES + bytes.len(),
                false => matches!(record.head.kind, Kind::Marker | Kind::Footer),
            };
            Ok(Checked::new(records(&bytes, place).last().is_some_and(is_last), bytes))
        };
        let bytes = self.segments().either(self.id, segment, read).await?.into_inner();
        let (mut suspects, mut untidy, mut lifetimes) = (Vec::new(), Vec::new(), Vec::new());
        for (offset, record) in records(&bytes, place) {
            let lifetime = lifetime_in(&record.head, || record.value());
            if lifetime == Some(Lifetime::default())
                || !record.head.starts_value()
                || record.head.is_hidden
                || !self.may_be_current(record.head.key, segment.at(offset, 0))
            {
                continue;
            }
            let lifetime = match lifetime {
                Some(lifetime) => lifetime,
                None => Box::pin(self.lifetime_of(record.head.key)).await?,
            };
            if lifetime.end_ms.is_some_and(|end_ms| end_ms <= now_ms) {
                let length = record.head.fragment.map_or(record.length(), |fragment| fragment.total as usize);
                suspects.push((Bytes::copy_from_slice(record.head.key), length));
            } else if lifetime.due_ms() <= now_ms {
                untidy.push(Bytes::copy_from_slice(record.head.key));
            } else {
                lifetimes.push(lifetime.due_ms() - now_ms);
            }
        }
        lifetimes.sort_unstable();
        lifetimes.truncate(KEYS_WORTH_A_READ);
        let waits_ms = match lifetimes[..] {
            [] => [u64::MAX; 2],
            [first, .., last] | [first @ last] => {
                [first, last.min(first.saturating_mul(1 + PATIENCE_FACTOR))]
            }
        };
        let [again_at_ms, may_wait_until_ms] =
            waits_ms.map(|ms| now_ms.saturating_add(ms.max(SOONEST_AGAIN_MS)));
        Ok(Review { suspects, untidy, segment, again_at_ms, may_wait_until_ms, checkpoint, log_end })
    }

    /// `conclusive` says that every suspect has been looked up, and deleted if it had expired.
    pub fn conclude_review(&self, review: Review, conclusive: bool, now_ms: u64) {
        let (index, mut log) = (self.index.borrow(), self.log.borrow_mut());
        // A segment that has grown since it was read may hold deadlines that the review did not see.
        let grew = !Rc::ptr_eq(&review.checkpoint, &index.checkpoint)
            || review.segment == review.log_end.segment && review.log_end != log.end;
        let again_at_ms = match grew || !conclusive {
            true => review.again_at_ms.min(now_ms + SOONEST_AGAIN_MS),
            false => review.again_at_ms,
        };
        let mut put_off = self.put_off.borrow_mut();
        put_off.remove(&review.segment);
        // The open segment may get many more deadlines before then.
        if conclusive && !grew && review.segment != log.end.segment && again_at_ms < review.may_wait_until_ms
        {
            put_off.insert(review.segment, again_at_ms..review.may_wait_until_ms);
        }
        let (table, links) = (&index.checkpoint.manifest.table, &log.chain.links);
        if put_off.len() > 2 * (table.len() + links.len()) {
            let held =
                table.iter().map(|holding| holding.segment).chain(links.iter().map(|link| link.segment));
            *put_off = held.filter_map(|segment| put_off.remove_entry(&segment)).collect();
        }
        for holding in
            index.checkpoint.manifest.table.iter().filter(|holding| holding.segment == review.segment)
        {
            holding.review_at_ms.set(again_at_ms);
        }
        for link in log.chain.links.iter_mut().filter(|link| link.segment == review.segment) {
            link.review_at_ms = again_at_ms;
        }
    }
}
