//! H1: handing out the saved batches that follow a cursor, each whole.

use bytes::Bytes;
use tenure_collections::PageId;
use tenure_host::{hooks, now};

use super::cursor::{BadCursor, LogCursor};
use super::merging::OMISSION;
use super::stamps::{self, Stamp};
use super::trace::Start;
use crate::copies::is_parting;
use crate::format::place::Place;
use crate::format::record::{self, Fragment, Kind};
use crate::format::root::LogPosition;
use crate::{Error, Partition, Value};

/// What a read counts as, however short it is. Otherwise a page of many short runs would take too many round trips.
const LEAST_READ_BYTES: usize = 4 << 10;

pub struct Reading {
    /// Names its hold.
    pub reader: u64,
    /// `None` stands for the log's present end.
    pub cursor: Option<Bytes>,
    /// An earlier cursor, to which the reader may yet go back.
    pub kept: Option<Bytes>,
    /// Of the log. The page ends once it has passed these, and one batch at least.
    pub bytes: usize,
    /// For the first batch.
    pub most_bytes: usize,
}

#[derive(Debug)]
pub enum Changes {
    Page(ChangesPage),
    /// H3: what follows the cursor can no longer be read.
    Gap,
    /// The next batch has more than [`Reading::most_bytes`].
    TooLong,
    Refused(BadCursor),
}

#[derive(Debug)]
pub struct ChangesPage {
    /// Those that changed only the store's own records are left out.
    pub batches: Vec<SavedBatch>,
    pub cursor: String,
    /// The reader now has every batch that was saved before it asked.
    pub is_last: bool,
}

#[derive(Debug)]
pub struct SavedBatch {
    /// H2: in which it left for the pool, if that is known.
    pub unix_second: Option<u32>,
    pub changes: Vec<Change>,
}

#[derive(Debug)]
pub struct Change {
    pub of: Changed,
    /// `None` deletes.
    pub value: Option<Value>,
}

#[derive(Debug)]
pub enum Changed {
    Key(Bytes),
    Page(PageId),
}

/// A valid record of a value or a tombstone.
struct Logged {
    key: Bytes,
    is_hidden: bool,
    value: Option<Value>,
    fragment: Option<Fragment>,
    starts_batch: bool,
    ends_batch: bool,
    /// In its segment.
    end: u32,
}

/// The records of a batch, until its last has come.
#[derive(Default)]
struct Unfinished {
    changes: Vec<Change>,
    /// Of a value whose last fragment has yet to come.
    parts: Vec<u8>,
    /// `Some(None)` if it deletes the stamp.
    stamp: Option<Option<Stamp>>,
    is_unbroken: bool,
    has_parting: bool,
    has_omission: bool,
}

impl Unfinished {
    fn add(&mut self, Logged { key, is_hidden, mut value, fragment, starts_batch, .. }: Logged) {
        // A batch that its owner left unfinished is followed by the start of another.
        if starts_batch {
            *self = Unfinished::default();
        }
        if let Some((value, fragment)) = value.as_mut().zip(fragment) {
            self.parts.reserve_exact((fragment.total as usize).saturating_sub(self.parts.len()));
            self.parts.extend_from_slice(&value.bytes);
            if self.parts.len() < fragment.total as usize {
                return;
            }
            value.bytes = std::mem::take(&mut self.parts).into();
        }
        if !is_hidden {
            self.changes.push(Change { of: Changed::Key(key), value });
        } else if let Some(id) = PageId::of_key(&key) {
            self.changes.push(Change { of: Changed::Page(id), value });
        } else if key == stamps::KEY {
            self.stamp = Some(Stamp::of(value.as_ref()));
            self.is_unbroken = Stamp::is_unbroken(value.as_ref()) && !hooks::sabotaged("H13");
        } else {
            self.has_parting |= is_parting(&key);
            self.has_omission |= key == OMISSION;
        }
    }
}

/// A page that is being filled.
struct Draft {
    batches: Vec<SavedBatch>,
    /// After those.
    cursor: LogCursor,
    has_moved: bool,
    /// The batches from here on follow the cursor's stamp.
    stamped_from: usize,
}

impl Draft {
    fn add(&mut self, partition: &Partition, batch: Unfinished, end: LogPosition) {
        if let Some(stamp) = batch.stamp {
            // Stays do not recur, so all that lies between two stamps of one is its own. H13: so is all that lies
            // before the next stay's first batch.
            let follows = |(last, new): &(Stamp, Stamp)| {
                last.epoch == new.epoch || batch.is_unbroken && last.epoch + 1 == new.epoch
            };
            if let Some((last, _)) = self.cursor.stamp.zip(stamp).filter(follows) {
                self.batches[self.stamped_from..]
                    .iter_mut()
                    .for_each(|it| it.unix_second = Some(last.unix_second));
            }
            (self.cursor.stamp, self.stamped_from) = (stamp, self.batches.len());
        }
        let stamp = self.cursor.stamp.filter(|&stamp| batch.stamp.is_some() || partition.vouches_for(stamp));
        if !batch.changes.is_empty() {
            self.batches
                .push(SavedBatch { unix_second: stamp.map(|it| it.unix_second), changes: batch.changes });
        }
        (self.cursor.position, self.has_moved) = (end, true);
    }
}

impl Partition {
    /// The answer counts only if this worker is then confirmed to be the owner (C12).
    pub async fn read_changes(&self, reading: &Reading) -> Result<Changes, Error> {
        self.await_bridged().await?;
        let parse = |text: &Option<Bytes>| text.as_ref().map(|text| self.parse_cursor(text)).transpose();
        let (from, kept) = match (parse(&reading.cursor), parse(&reading.kept)) {
            (Ok(from), Ok(kept)) => (from.unwrap_or_else(|| self.cursor_at_end()), kept),
            (Err(bad), _) | (_, Err(bad)) => return Ok(Changes::Refused(bad)),
        };
        self.history.readership.asked_at.set(Some(now()));
        let (trail, mut held) = (&self.history.trail, Vec::new());
        trail.borrow_mut().admit(reading.reader, &self.log.borrow());
        let mut start = None;
        for cursor in kept.into_iter().chain([from]) {
            start = self.trace(cursor.position).await?;
            held.extend(start.map(|start| start.position.segment.generation));
            trail.borrow_mut().hold(reading.reader, &held);
        }
        self.history.has_been_read.set(true);
        let changes = match start {
            Some(start) => self.read_from(start, from.stamp, reading).await?,
            None => Changes::Gap,
        };
        if matches!(changes, Changes::Gap) {
            hooks::probe("history: a reader was told of a gap");
            if hooks::sabotaged("H3") {
                let cursor = self.cursor_text(self.cursor_at_end());
                return Ok(Changes::Page(ChangesPage { batches: Vec::new(), cursor, is_last: true }));
            }
        }
        Ok(changes)
    }

    async fn read_from(
        &self,
        start: Start,
        stamp: Option<Stamp>,
        reading: &Reading,
    ) -> Result<Changes, Error> {
        self.extend_trail();
        // S4: batches in flight and in doubt lie beyond it.
        let end = self.log.borrow().end;
        let cursor = LogCursor { position: start.position, stamp };
        let mut draft = Draft { batches: Vec::new(), cursor, has_moved: false, stamped_from: 0 };
        let (mut at, mut repeats, mut batch, mut bytes) =
            (start.position, start.repeats, Unfinished::default(), 0);
        let stop = 'reading: loop {
            let generation = at.segment.generation;
            let (link, next) = {
                let trail = self.history.trail.borrow();
                (trail.link(generation), trail.link_after(generation))
            };
            // The hold has been ended meanwhile.
            let Some(link) = link else { break Err(Error::TimedOut("room to hold its log")) };
            let is_last = generation == end.segment.generation;
            at.segment = link.segment;
            let limit = if is_last { Some(end.offset) } else { link.run_end };
            let Some(records) = self.read_records(at, limit).await? else { break Ok(Changes::Gap) };
            bytes += if records.is_empty() { 0 } else { LEAST_READ_BYTES };
            for record in records {
                bytes += (record.end - std::mem::replace(&mut at.offset, record.end)) as usize;
                let ends_batch = record.ends_batch || hooks::sabotaged("H1.whole");
                batch.add(record);
                if !ends_batch {
                    continue;
                } else if batch.has_omission {
                    break 'reading Ok(Changes::Gap);
                } else if std::mem::take(&mut repeats) {
                    // C28: that heir went by a disk which may lack some of what the reader has.
                    if batch.has_parting {
                        return Ok(Changes::Gap);
                    } else if hooks::sabotaged("H1.again") {
                        batch.changes.clear();
                    }
                }
                draft.add(self, std::mem::take(&mut batch), at);
                if bytes >= reading.bytes && !(is_last && at.offset == end.offset) {
                    break 'reading Ok(Changes::TooLong);
                }
            }
            if is_last {
                return Ok(self.page(draft, true));
            } else if bytes >= if draft.has_moved { reading.bytes } else { reading.most_bytes } {
                break Ok(Changes::TooLong);
            }
            at = next.expect("the trail reaches the log's end").start();
            // An idle reader, too, must leave a run that has ended, which will be freed.
            if link.run_end.is_some() {
                (draft.cursor.position, draft.has_moved, batch) = (at, true, Unfinished::default());
            }
        };
        // Whatever stopped it is met again by the next request.
        if draft.has_moved { Ok(self.page(draft, false)) } else { stop }
    }

    fn page(&self, draft: Draft, is_last: bool) -> Changes {
        Changes::Page(ChangesPage { batches: draft.batches, cursor: self.cursor_text(draft.cursor), is_last })
    }

    /// Of one segment, up to `limit` or else its footer. C7: a copy may have more, which a cut has left out.
    async fn read_records(
        &self,
        from: LogPosition,
        limit: Option<u32>,
    ) -> Result<Option<Vec<Logged>>, Error> {
        let is_reckless = hooks::sabotaged("H1") && !from.segment.copies().is_empty();
        if limit == Some(from.offset) && !is_reckless {
            return Ok(Some(Vec::new()));
        }
        let (segment, start) = (from.segment, from.offset as usize);
        let end = limit
            .filter(|_| !is_reckless)
            .map_or(self.segments().geometry.segment_bytes, |limit| limit as usize);
        let decode = |bytes: Bytes| {
            let mut records = Vec::new();
            for (offset, record) in record::walk(&bytes, start, |offset| Place::new(self.id, segment, offset))
            {
                let head = record.head;
                let value = match head.kind {
                    Kind::Tombstone => None,
                    Kind::Value => {
                        let bytes = bytes.slice_ref(record.value()?);
                        Some(Value { kind: head.value_kind, deadline_ms: head.deadline_ms, bytes })
                    }
                    kind => {
                        return (kind == Kind::Footer && limit.is_none() || is_reckless).then_some(records);
                    }
                };
                records.push(Logged {
                    key: bytes.slice_ref(head.key),
                    is_hidden: head.is_hidden,
                    value,
                    fragment: head.fragment,
                    starts_batch: head.starts_batch,
                    ends_batch: head.ends_batch,
                    end: (offset + record.length()) as u32,
                });
            }
            // S5: a copy that stops short is a failed read, and never the end of the log.
            (limit.is_some() && records.last().map(|last| last.end) == limit).then_some(records)
        };
        self.read_old_log(segment.at(start, end - start), decode).await
    }
}
