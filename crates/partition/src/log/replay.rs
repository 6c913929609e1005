//! Reading a log that another worker wrote, and fencing it.

use bytes::BytesMut;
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

pub(crate) struct Replay {
    partition: PartitionId,
    pub chain: Chain,
    /// Where reading of the open segment began, and how far it has come.
    start: usize,
    offset: usize,
    closed: Vec<(u32, Listing)>,
    open: Vec<Listing>,
    ending: Option<Ending>,
    /// Not counting the zeros after the marker, which replies leave out.
    pub bytes_read: usize,
}

/// The end of the log as last read.
struct Ending {
    marker: Marker,
    /// The marker, and after it any stray bits that would make every append fail.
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
        // A segment that was open a moment ago most likely still is.
        if self.ending.take().is_some() {
            self.read_records(segments).await?;
        }
        while self.ending.is_none() {
            if !self.read_footer(segments).await? {
                self.read_records(segments).await?;
            }
        }
        Ok(())
    }

    /// False if the segment does not end in one.
    async fn read_footer(&mut self, segments: &Segments) -> Result<bool, Error> {
        let (size, segment) = (segments.geometry.segment_bytes, self.chain.open().segment);
        let mut from = (size - FOOTER_GUESS).max(self.offset);
        let mut bytes = segments.read(segment.at(from, size), Lane::Bulk).await?;
        let Some(hint) = Footer::hint(&bytes).filter(|hint| (self.offset..size).contains(hint)) else {
            return Ok(false);
        };
        if hint < from {
            (from, bytes) = (hint, segments.read(segment.at(hint, size), Lane::Bulk).await?);
        }
        self.bytes_read += bytes.len();
        let footer = Footer::decode(&bytes[hint - from..], Place::new(self.partition, segment, hint));
        Ok(footer.map(|footer| self.close(&footer)).is_some())
    }

    /// Reads the rest of the segment, which ends in the tail marker or a footer.
    async fn read_records(&mut self, segments: &Segments) -> Result<(), Error> {
        let (partition, segment, from) = (self.partition, self.chain.open().segment, self.offset);
        let bytes = segments.read(segment.at(from, segments.geometry.segment_bytes), Lane::Bulk).await?;
        let place = |offset| Place::new(partition, segment, offset);
        for (offset, record) in record::walk(&bytes, from, place) {
            let rest = &bytes[offset - from..];
            if let Some(marker) = record.as_marker() {
                let used = rest.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
                self.ending = Some(Ending { marker, bytes: rest[..used.max(MARKER_BYTES)].to_vec() });
                return Ok(());
            }
            if let Some(footer) = Footer::decode(rest, place(offset)) {
                hooks::probe("replay: a segment was closed while it was being read");
                self.close(&footer);
                return Ok(());
            }
            if !matches!(record.head.kind, Kind::Value | Kind::Tombstone) {
                break;
            }
            let hash = segments.geometry.hash(record.head.key).filed;
            self.open.push(Listing::new(hash, Pointer::new(0, offset, record.length()), &record.head));
            let review_at_ms = &mut self.chain.open().review_at_ms;
            *review_at_ms = record.head.deadline_ms.unwrap_or(u64::MAX).min(*review_at_ms);
            self.offset = offset + record.length();
            self.bytes_read += record.length();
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
        (self.start, self.offset) = (HEADER_BYTES, HEADER_BYTES);
    }

    /// Keeps what has been read of a damaged log, and goes on in the empty segment `next`.
    pub fn break_off(&mut self, next: Segment) {
        let (listings, earliest_deadline_ms) =
            (std::mem::take(&mut self.open), self.chain.open().review_at_ms);
        self.close(&Footer { next, earliest_deadline_ms, listings: &listings });
    }

    /// S14, step 3: replaces the tail marker, so that no append of an earlier epoch can follow it.
    pub async fn fence(&mut self, segments: &Segments, epoch: u32) -> Result<Cursor, Error> {
        loop {
            // If the log has grown since it was read, the CAS fails.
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
            let length = ending.bytes.len() as u32;
            match segments
                .pool
                .swap(member, Lane::Request, address, length, &ending.bytes, marker.freeze())
                .await?
            {
                Swapped::Applied => return Ok(cursor),
                _ => hooks::probe("replay: the log grew before it was fenced"),
            }
            self.advance(segments).await?;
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
