//! Finding expired keys that nobody reads (S11).
//!
//! The index holds no deadlines. Instead each segment has a time at which it is next worth reading.

use std::rc::Rc;

use bytes::Bytes;
use tenure_pool::Lane;

use crate::format::header::HEADER_BYTES;
use crate::format::place::{Place, Segment, SegmentCopy, UNIT};
use crate::format::record::{Kind, Record};
use crate::format::root::LogPosition;
use crate::index::Checkpoint;
use crate::segments::Checked;
use crate::{Error, Partition};

const SOONEST_AGAIN_MS: u64 = 1000;
/// A segment is read again when this many more of its keys have expired...
const KEYS_WORTH_A_READ: usize = 16;
/// ...but the first of them waits at most this many times as long as it has left to live now.
const PATIENCE_FACTOR: u64 = 4;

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
    segment: Segment,
    again_at_ms: u64,
    checkpoint: Rc<Checkpoint>,
    log_end: LogPosition,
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
    pub fn overdue(&self, now_ms: u64, most: usize) -> Vec<Overdue> {
        let (index, log) = (self.index.borrow(), self.log.borrow());
        let table = index.checkpoint.manifest.table.iter();
        let table = table.map(|holding| (holding.review_at_ms.get(), holding.segment));
        let chain = log.chain.links.iter().map(|link| (link.review_at_ms, link.segment));
        let due = table.chain(chain).filter(|&(since_ms, _)| since_ms <= now_ms);
        let mut due = Vec::from_iter(due.map(|(since_ms, segment)| Overdue { since_ms, segment }));
        if due.len() > most {
            due.select_nth_unstable(most);
            due.truncate(most);
        }
        due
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
        let (mut suspects, mut lifetimes) = (Vec::new(), Vec::new());
        for (offset, record) in records(&bytes, place) {
            let Some(deadline_ms) = record.head.deadline_ms.filter(|_| record.head.starts_value()) else {
                continue;
            };
            if record.head.is_hidden || !self.may_be_current(record.head.key, segment.at(offset, 0)) {
                continue;
            }
            if deadline_ms <= now_ms {
                let length = record.head.fragment.map_or(record.length(), |fragment| fragment.total as usize);
                suspects.push((Bytes::copy_from_slice(record.head.key), length));
            } else {
                lifetimes.push(deadline_ms - now_ms);
            }
        }
        lifetimes.sort_unstable();
        lifetimes.truncate(KEYS_WORTH_A_READ);
        let wait_ms = match lifetimes[..] {
            [] => u64::MAX,
            [first, .., last] | [first @ last] => last.min(first.saturating_mul(1 + PATIENCE_FACTOR)),
        };
        let again_at_ms = now_ms.saturating_add(wait_ms.max(SOONEST_AGAIN_MS));
        Ok(Review { suspects, segment, again_at_ms, checkpoint, log_end })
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
