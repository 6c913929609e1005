//! Finding the way from a cursor to the trail: back through the openings of later runs, and then on through footers.

use std::cell::Cell;

use bytes::Bytes;
use tenure_host::hooks;
use tenure_pool::Lane;

use super::trail::Link;
use crate::format::footer::Footer;
use crate::format::header::HEADER_BYTES;
use crate::format::opening::{FIRST_BATCH_AT, OPENING_BYTES, Opening};
use crate::format::place::{Location, Place, Segment, SegmentCopy};
use crate::format::root::LogPosition;
use crate::segments::Checked;
use crate::{Error, Partition};

/// A cursor that is further from the trail has a gap, since the way must be found within one request.
const MOST_SEGMENTS: usize = 4096;
/// Holds the footer of a segment of 1 KB records.
const FOOTER_GUESS: usize = 2048;

/// Where reading goes on for a cursor.
#[derive(Clone, Copy)]
pub(super) struct Start {
    pub position: LogPosition,
    /// C8: an heir ended the cursor's run before the cursor, and began the next with what it had cut off.
    pub repeats: bool,
}

impl Link {
    pub fn start(self) -> LogPosition {
        let offset = if self.segment.generation == self.run { FIRST_BATCH_AT } else { HEADER_BYTES };
        LogPosition { run: self.run, segment: self.segment, offset: offset as u32 }
    }
}

impl Partition {
    /// What `decode` makes of either copy, or `None` if the log is no longer there.
    ///
    /// Behind the replay point a copy may have been freed, or left behind by a drain. So one that is invalid is never
    /// counted as bad (C13), and the other is not waited for if it is out of reach.
    pub(super) async fn read_old_log<T>(
        &self,
        location: Location,
        decode: impl Fn(Bytes) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let (segments, is_gone) = (self.segments(), Cell::new(false));
        let attempt = async |copy: SegmentCopy| {
            // Its member's number may have gone to a smaller one.
            let bytes = match copy.index < segments.pool.segment_count(copy.member) {
                true => segments.read_copy(copy, location, Lane::Bulk).await?,
                false => Bytes::new(),
            };
            decode(bytes).map(Checked::Valid).ok_or_else(|| {
                is_gone.set(true);
                Error::damaged_at(self.id, location, "its log")
            })
        };
        if location.segment.copies().is_empty() {
            return Ok(None);
        }
        match segments.either(self.id, location.segment, attempt).await {
            Ok(found) => Ok(Some(found.into_inner())),
            Err(Error::Pool(error)) if error.is_permanent() => Ok(None),
            Err(_) if is_gone.get() => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Makes the trail reach back to the position. `None` if the log is no longer there.
    pub(super) async fn trace(&self, position: LogPosition) -> Result<Option<Start>, Error> {
        let generation = position.segment.generation;
        let way = match self.history.trail.borrow().has(generation) {
            true => Some(vec![Link { run: position.run, segment: position.segment, run_end: None }]),
            false => None,
        };
        let way = match way {
            Some(way) => way,
            None => match Box::pin(self.find_way(position)).await? {
                Some(way) => way,
                None => return Ok(None),
            },
        };
        let trail = &mut *self.history.trail.borrow_mut();
        if !trail.prepend(&way) {
            return Err(Error::TimedOut("room to hold its log"));
        }
        let (end, first) = (self.log.borrow().end, way[0].segment.generation);
        let next = match trail.link(generation) {
            None => trail.link(first),
            Some(link) if link.run_end.is_some_and(|run_end| run_end < position.offset) => {
                trail.link_after(generation)
            }
            Some(_) if generation == end.segment.generation && end.offset < position.offset => None,
            Some(_) => return Ok(Some(Start { position, repeats: false })),
        };
        hooks::probe("history: a cursor was past the end of its run");
        Ok(next.map(|link| Start { position: link.start(), repeats: true }))
    }

    /// The links up to one that the trail has: from the position's, or from the next run's first if it is past its run's end.
    async fn find_way(&self, position: LogPosition) -> Result<Option<Vec<Link>>, Error> {
        let Some(runs) = self.runs_since(position).await? else { return Ok(None) };
        let mut way = Vec::new();
        for (number, (mut link, end)) in runs.into_iter().enumerate() {
            let before = way.len();
            loop {
                let generation = link.segment.generation;
                let run_end = end.filter(|end| end.segment.generation == generation).map(|end| end.offset);
                way.push(Link { run_end, ..link });
                self.extend_trail();
                if self.history.trail.borrow().has(generation) {
                    return Ok(Some(way));
                } else if run_end.is_some() {
                    break;
                }
                match self.segment_after(link.segment).await?.filter(|_| way.len() < MOST_SEGMENTS) {
                    Some(next) => link.segment = next,
                    None if number == 0 && self.is_past(end, position).await? => break way.truncate(before),
                    None => return Ok(None),
                }
            }
        }
        Ok(None)
    }

    /// From the position's run to the last: the link to go on from, and the end that the next one's opening gives.
    async fn runs_since(
        &self,
        position: LogPosition,
    ) -> Result<Option<Vec<(Link, Option<LogPosition>)>>, Error> {
        let (mut start, mut end, mut runs) = (self.authority.root().run.start, None, Vec::new());
        while start.generation != position.run {
            runs.push((Link { run: start.generation, segment: start, run_end: None }, end));
            let location = start.at(HEADER_BYTES, OPENING_BYTES);
            let opening =
                self.read_old_log(location, |bytes| Opening::decode(&bytes, location.place(self.id)));
            let Some(opening) = opening.await?.filter(|_| runs.len() < MOST_SEGMENTS) else {
                return Ok(None);
            };
            (start, end) = (opening.previous_start, Some(opening.previous_end));
        }
        runs.push((Link { run: position.run, segment: position.segment, run_end: None }, end));
        runs.reverse();
        Ok(Some(runs))
    }

    /// Whether the position lies in a later segment of the run than its `end` does.
    async fn is_past(&self, end: Option<LogPosition>, position: LogPosition) -> Result<bool, Error> {
        let Some(LogPosition { mut segment, .. }) = end else { return Ok(false) };
        for _ in 0..MOST_SEGMENTS {
            match self.segment_after(segment).await? {
                Some(next) if next.generation == position.segment.generation => {
                    hooks::probe("history: a cursor was in a segment that an heir had cut off");
                    return Ok(true);
                }
                Some(next) => segment = next,
                None => break,
            }
        }
        Ok(false)
    }

    async fn segment_after(&self, segment: Segment) -> Result<Option<Segment>, Error> {
        let size = self.segments().geometry.segment_bytes;
        for from in [size.saturating_sub(FOOTER_GUESS), 0] {
            let decode = |bytes: Bytes| {
                let at = Footer::hint(&bytes)?;
                let Some(skipped) = at.checked_sub(from) else { return Some(None) };
                Some(Some(Footer::decode(bytes.get(skipped..)?, Place::new(self.id, segment, at))?.next))
            };
            match self.read_old_log(segment.at(from, size), decode).await? {
                Some(None) => {}
                found => return Ok(found.flatten()),
            }
        }
        Ok(None)
    }
}
