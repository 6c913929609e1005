//! The record that closes a log segment. Its key links to the next segment, and its value lists the
//! segment's records, so that a new owner can index them without reading their values.
//!
//! The segment's last four bytes give the footer's offset. They are zero while the segment is open.

use bytes::BytesMut;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::manifest::Tally;
use super::place::{Place, Pointer, Segment, StoredSegment, UNIT};
use super::record::{HEADER_BYTES, Head, Kind, Record};

const HINT_BYTES: usize = 4;

const TOMBSTONE: u8 = 1;
const STARTS_VALUE: u8 = 2;
const STARTS_BATCH: u8 = 4;
const ENDS_BATCH: u8 = 8;
const HIDDEN: u8 = 16;
const UNCOUNTED: u8 = 32;

/// One record of a log segment.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Listing {
    hash: U32,
    unit: U16,
    class: u8,
    flags: u8,
}

impl Listing {
    pub fn new(hash: u32, pointer: Pointer, head: &Head<'_>) -> Listing {
        let flags = u8::from(head.kind == Kind::Tombstone) * TOMBSTONE
            + u8::from(head.starts_value()) * STARTS_VALUE
            + u8::from(head.starts_batch) * STARTS_BATCH
            + u8::from(head.ends_batch) * ENDS_BATCH
            + u8::from(head.tally() == Tally::Hidden) * HIDDEN
            + u8::from(head.tally() == Tally::Neither) * UNCOUNTED;
        Listing { hash: hash.into(), unit: pointer.unit.into(), class: pointer.class, flags }
    }

    pub fn hash(self) -> u32 {
        self.hash.get()
    }

    pub fn pointer(self, slot: u32) -> Pointer {
        Pointer { slot, unit: self.unit.get(), class: self.class }
    }

    pub fn is_tombstone(self) -> bool {
        self.flags & TOMBSTONE != 0
    }

    pub fn tally(self) -> Tally {
        match self.flags & (HIDDEN | UNCOUNTED) {
            0 => Tally::Visible,
            HIDDEN => Tally::Hidden,
            _ => Tally::Neither,
        }
    }

    pub fn starts_value(self) -> bool {
        self.flags & STARTS_VALUE != 0
    }

    pub fn starts_batch(self) -> bool {
        self.flags & STARTS_BATCH != 0
    }

    pub fn ends_batch(self) -> bool {
        self.flags & ENDS_BATCH != 0
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredLink {
    next: StoredSegment,
    earliest_deadline_ms: U64,
}

pub struct Footer<'a> {
    pub next: Segment,
    /// `u64::MAX` if nothing in the segment expires.
    pub earliest_deadline_ms: u64,
    pub listings: &'a [Listing],
}

impl<'a> Footer<'a> {
    /// The room that closing a segment of `records` needs.
    pub fn room(records: usize) -> usize {
        (HEADER_BYTES + size_of::<StoredLink>() + records * size_of::<Listing>()).next_multiple_of(UNIT)
            + UNIT
    }

    /// Appends all the bytes from `offset` to the end of the segment.
    pub fn encode(&self, place: Place, offset: usize, segment_bytes: usize, output: &mut BytesMut) {
        let start = output.len();
        let link =
            StoredLink { next: self.next.into(), earliest_deadline_ms: self.earliest_deadline_ms.into() };
        Head::new(Kind::Footer, link.as_bytes()).encode(self.listings.as_bytes(), place, output);
        output.resize(start + segment_bytes - offset - HINT_BYTES, 0);
        output.extend_from_slice(&(offset as u32).to_le_bytes());
    }

    pub fn decode(bytes: &'a [u8], place: Place) -> Option<Footer<'a>> {
        let (link, listings) = Record::decode_as(Kind::Footer, bytes, place)?;
        let (next, earliest_deadline_ms) = U64::read_from_suffix(link).ok()?;
        Some(Footer {
            next: StoredSegment::read(next)?,
            earliest_deadline_ms: earliest_deadline_ms.get(),
            listings: <[Listing]>::ref_from_bytes(listings).ok()?,
        })
    }

    /// Where the footer claims to be, given bytes that reach the end of the segment.
    pub fn hint(bytes: &[u8]) -> Option<usize> {
        Some(u32::from_le_bytes(*bytes.last_chunk()?) as usize).filter(|&offset| offset > 0)
    }
}
