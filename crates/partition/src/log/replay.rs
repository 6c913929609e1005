//! Reading a log that another worker wrote, and fencing it.

use bytes::{Bytes, BytesMut};
use tenure_host::hooks;
use tenure_pool::{Lane, PartitionId, Swapped};

use super::{Chain, Log};
use crate::Error;
use crate::format::footer::{Footer, Listing};
use crate::format::header::HEADER_BYTES;
use crate::format::place::{Place, Pointer, Segment};
use crate::format::record::{self, Kind, MARKER_BYTES, Marker};
use crate::format::root::LogPosition;
use crate::index::Inherited;
use crate::segments::{Cursor, Segments};

/// Holds the footer of a segment of 1 KB records.
const FOOTER_GUESS: usize = 2048;
/// Half of an open segment is zeros. Looking at a few bytes in each of this many parts shows about where they
/// begin. One part also holds what an owner usually appends while its partition is being handed over.
const PARTS: usize = 16;
const SOUNDING_BYTES: usize = 16;

pub(crate) struct Replay {
    partition: PartitionId,
    pub chain: Chain,
    /// Where reading of the open segment began, and how far it has come.
    start: usize,
    offset: usize,
    closed: Vec<(u32, Listing)>,
    open: Vec<Listing>,
    ending: Option<Ending>,
    pub bytes_read: usize,
}

/// The end of the log as last read.
struct Ending {
    marker: Marker,
    /// The marker, and after it any stray bits that were read.
    bytes: Vec<u8>,
}

impl Replay {
    pub fn new(partition: PartitionId, from: LogPosition, slot: u32) -> Replay {
        let (chain, offset) = (Chain::new(slot, from.segment), from.offset as usize);
        let (closed, open, ending, bytes_read) = Default::default();
        Replay { partition, chain, start: offset, offset, closed, open, ending, bytes_read }
    }

    /// Reads on to the tail marker. S5: bytes that do not validate are an error, never the end of the log.
    pub async fn advance(&mut self, segments: &Segments) -> Result<(), Error> {
        let size = segments.geometry.segment_bytes;
        if self.ending.take().is_some() {
            self.read_records(segments, size.min(self.offset + size / PARTS)).await?;
        }
        while self.ending.is_none() {
            if !self.read_footer(segments).await? {
                let end = self.likely_end(segments).await?;
                if !self.read_records(segments, end).await? {
                    self.read_records(segments, size).await?;
                }
            }
        }
        Ok(())
    }

    async fn read(&mut self, segments: &Segments, from: usize, end: usize) -> Result<Bytes, Error> {
        let length = end.saturating_sub(from);
        self.bytes_read += length;
        segments.read(self.chain.open().segment.at(from, length), Lane::Bulk).await
    }

    /// False if the segment does not end in one.
    async fn read_footer(&mut self, segments: &Segments) -> Result<bool, Error> {
        let size = segments.geometry.segment_bytes;
        let mut from = (size - FOOTER_GUESS).max(self.offset);
        let mut bytes = self.read(segments, from, size).await?;
        let Some(hint) = Footer::hint(&bytes).filter(|hint| (self.offset..size).contains(hint)) else {
            return Ok(false);
        };
        if hint < from {
            (from, bytes) = (hint, self.read(segments, hint, size).await?);
        }
        let place = Place::new(self.partition, self.chain.open().segment, hint);
        Ok(Footer::decode(&bytes[hint - from..], place).map(|footer| self.close(&footer)).is_some())
    }

    /// Only a guess, because values can be zeros too.
    async fn likely_end(&mut self, segments: &Segments) -> Result<usize, Error> {
        let (size, segment) = (segments.geometry.segment_bytes, self.chain.open().segment);
        let offsets = (self.offset..size).step_by(size / PARTS).skip(1);
        let places: Vec<_> = offsets.map(|offset| segment.at(offset, SOUNDING_BYTES)).collect();
        let (soundings, _) = segments.read_many(&places, Lane::Bulk).await?;
        let used = soundings.iter().rposition(|bytes| bytes.iter().any(|&byte| byte != 0));
        Ok(size.min(self.offset + used.map_or(1, |last| last + 2) * (size / PARTS)))
    }

    /// Reads the open segment up to `end`. True if that reaches the tail marker or a footer.
    async fn read_records(&mut self, segments: &Segments, end: usize) -> Result<bool, Error> {
        let (partition, segment, from) = (self.partition, self.chain.open().segment, self.offset);
        let bytes = self.read(segments, from, end).await?;
        let place = |offset| Place::new(partition, segment, offset);
        for (offset, record) in record::walk(&bytes, from, place) {
            let rest = &bytes[offset - from..];
            if let Some(marker) = record.as_marker() {
                let used = rest.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
                self.ending = Some(Ending { marker, bytes: rest[..used.max(MARKER_BYTES)].to_vec() });
                return Ok(true);
            }
            if let Some(footer) = Footer::decode(rest, place(offset)) {
                hooks::probe("replay: a segment was closed while it was being read");
                self.close(&footer);
                return Ok(true);
            }
            if !matches!(record.head.kind, Kind::Value | Kind::Tombstone) {
                break;
            }
            let hash = segments.geometry.hash(record.head.key).filed;
            self.open.push(Listing::new(hash, Pointer::new(0, offset, record.length()), &record.head));
            let review_at_ms = &mut self.chain.open().review_at_ms;
            *review_at_ms = record.head.deadline_ms.unwrap_or(u64::MAX).min(*review_at_ms);
            self.offset = offset + record.length();
        }
        if end < segments.geometry.segment_bytes {
            return Ok(false);
        }
        Err(Error::damaged_on(
            segment.member,
            partition,
            format_args!("its log breaks off at {}", segment.at(self.offset, 0)),
        ))
    }

    fn close(&mut self, footer: &Footer<'_>) {
        let slot = self.chain.open_slot();
        let wanted = footer.listings.iter().filter(|listing| listing.pointer(slot).offset() >= self.start);
        self.closed.extend(wanted.map(|&listing| (slot, listing)));
        self.chain.open().review_at_ms = footer.earliest_deadline_ms;
        self.chain.push(footer.next);
        self.open.clear();
        self.ending = None;
        (self.start, self.offset) = (HEADER_BYTES, HEADER_BYTES);
    }

    /// Keeps what has been read of a damaged log, and goes on in the empty segment `next`.
    pub fn break_off(&mut self, next: Segment) {
        let (listings, earliest_deadline_ms) =
            (std::mem::take(&mut self.open), self.chain.open().review_at_ms);
        self.close(&Footer { next, earliest_deadline_ms, listings: &listings });
    }

    /// S14, step 3: replaces the tail marker, so that no append of an earlier epoch can follow it.
    ///
    /// The CAS covers the rest of the segment, so it also clears any stray bits that would make appends fail.
    pub async fn fence(&mut self, segments: &Segments, epoch: u32) -> Result<Cursor, Error> {
        let size = segments.geometry.segment_bytes;
        loop {
            let Some(ending) = &self.ending else {
                self.advance(segments).await?;
                continue;
            };
            if ending.marker.epoch > epoch {
                hooks::probe("replay: a rival had fenced the log");
                return Err(Error::Deposed);
            }
            let found =
                Cursor { segment: self.chain.open().segment, offset: self.offset, marker: ending.marker };
            if hooks::sabotaged("S14.restamp") {
                return Ok(found);
            }
            let mut marker = BytesMut::new();
            let cursor = found.advance(self.partition, epoch, &mut marker);
            let (member, address) = (found.segment.member, segments.address(found.segment, found.offset));
            let length = (size - found.offset) as u32;
            match segments
                .pool
                .swap(member, Lane::Request, address, length, &ending.bytes, marker.freeze())
                .await?
            {
                Swapped::Applied => return Ok(cursor),
                _ => hooks::probe("replay: the log grew before it was fenced"),
            }
            self.advance(segments).await?;
            if self.ending.take_if(|ending| ending.marker.stamp == found.marker.stamp).is_some() {
                hooks::probe("replay: stray bits lay far behind the marker");
                self.read_records(segments, size).await?;
            }
        }
    }

    /// The records of complete batches. One that its owner left unfinished is followed by the start of
    /// another, or by nothing.
    pub fn committed(&self) -> Inherited {
        let open = self.open.iter().map(|&listing| (self.chain.open_slot(), listing));
        let (mut records, mut complete) = (Vec::new(), 0);
        for (slot, listing) in self.closed.iter().copied().chain(open) {
            if listing.starts_batch() && records.len() > complete {
                hooks::probe("replay: an unfinished batch was dropped");
                records.truncate(complete);
            }
            records.push((slot, listing));
            if listing.ends_batch() {
                complete = records.len();
            }
        }
        records.truncate(complete);
        Inherited::new(records)
    }

    pub fn into_log(self, cursor: Cursor) -> Log {
        let records = self.closed.len() + self.open.len();
        Log {
            chain: self.chain,
            cursor,
            listings: self.open,
            records,
            spares: Vec::new(),
            fetching_spare: false,
        }
    }
}
