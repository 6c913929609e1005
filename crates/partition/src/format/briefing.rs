//! What a giver tells a receiver of its partition (C70). It is never stored.

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::footer::Listing;
use super::place::{StoredLocation, StoredSegment};
use super::root::LogPosition;
use super::{CHECK_BYTES, is_signed, sign};

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct StoredPosition {
    run: U64,
    segment: StoredSegment,
    offset: U32,
}

impl From<LogPosition> for StoredPosition {
    fn from(LogPosition { run, segment, offset }: LogPosition) -> Self {
        StoredPosition { run: run.into(), segment: segment.into(), offset: offset.into() }
    }
}

impl From<StoredPosition> for LogPosition {
    fn from(StoredPosition { run, segment, offset }: StoredPosition) -> Self {
        LogPosition { run: run.get(), segment: segment.into(), offset: offset.get() }
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Heading {
    /// The giver's.
    pub epoch: U32,
    /// These two name the checkpoint, as a root does.
    pub manifest: StoredLocation,
    pub replay: StoredPosition,
    /// Of what is saved.
    pub end: StoredPosition,
    /// Between the two positions, live or not.
    pub records: U32,
}

/// A segment of the log.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct StoredLink {
    pub segment: StoredSegment,
    pub review_at_ms: U64,
    /// Zero unless its run was ended here.
    pub run_end: U32,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Logged {
    pub slot: U32,
    pub listing: Listing,
}

pub struct Briefing<'a> {
    pub heading: &'a Heading,
    pub manifest: &'a [u8],
    pub manifest_parts: &'a [StoredLocation],
    pub links: &'a [StoredLink],
    /// The records since the checkpoint that the giver's index leads to.
    pub logged: &'a [Logged],
    /// All that the open segment's footer must list so far.
    pub open: &'a [Listing],
    pub page_numbers: &'a [U32],
    pub pages: &'a [u8],
}

impl<'a> Briefing<'a> {
    /// The heading, each other part after its length, and a check.
    pub fn encode(&self, partition: u16) -> Vec<u8> {
        let parts = [
            self.manifest,
            self.manifest_parts.as_bytes(),
            self.links.as_bytes(),
            self.logged.as_bytes(),
            self.open.as_bytes(),
            self.page_numbers.as_bytes(),
            self.pages,
        ];
        let length: usize = parts.iter().map(|part| size_of::<U32>() + part.len()).sum();
        let mut bytes = Vec::with_capacity(size_of::<Heading>() + length + CHECK_BYTES);
        bytes.extend(self.heading.as_bytes());
        for part in parts {
            bytes.extend((part.len() as u32).to_le_bytes());
            bytes.extend(part);
        }
        bytes.extend([0; CHECK_BYTES]);
        sign(&mut bytes, partition.into());
        bytes
    }

    pub fn decode(bytes: &'a [u8], partition: u16) -> Option<Briefing<'a>> {
        let (heading, mut rest) =
            Heading::ref_from_prefix(bytes).ok().filter(|_| is_signed(bytes, partition.into()))?;
        Some(Briefing {
            heading,
            manifest: take_part(&mut rest)?,
            manifest_parts: take_part(&mut rest)?,
            links: take_part(&mut rest)?,
            logged: take_part(&mut rest)?,
            open: take_part(&mut rest)?,
            page_numbers: take_part(&mut rest)?,
            pages: take_part(&mut rest)?,
        })
    }
}

fn take_part<'a, T: FromBytes + Immutable>(rest: &mut &'a [u8]) -> Option<&'a [T]> {
    let length = U32::read_from_bytes(rest.split_off(..size_of::<U32>())?).ok()?;
    <[T]>::ref_from_bytes(rest.split_off(..length.get() as usize)?).ok()
}
