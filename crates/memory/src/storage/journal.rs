//! The journal's format: batches of mutations, in a ring.
//!
//! A *position* counts bytes since the disk was formatted, and the [`Ring`] says where it lies in the area. A batch
//! starts on a block, so writing one never touches a block that holds an acknowledged one.
//!
//! ```text
//! batch:    header | mutation ... | padding to a block
//! mutation: address u64 | length u32 | stored u32 | `stored` bytes, zero-extended to `length`
//! ```
//!
//! If the top bit of `stored` is set, the mutation is *placed*: the journal holds it only up to the first boundary
//! between blocks, and the image file has the rest.

use std::ops::Range;

use crc_fast::CrcAlgorithm;
use zerocopy::little_endian::{U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{BLOCK_BYTES, Extent, Mark};

pub const HEADER_BYTES: usize = size_of::<Header>();
pub const MUTATION_HEADER_BYTES: usize = size_of::<MutationHeader>();

const BATCH_VERSION: u32 = 1;
const PLACED: u32 = 1 << 31;
const MAGIC: [u8; 8] = *b"TNRbatch";

pub fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes)
}

/// Of all but the first field, which holds it.
pub fn own_checksum(stored: &(impl IntoBytes + Immutable)) -> u64 {
    checksum(&stored.as_bytes()[size_of::<U64>()..])
}

#[derive(Clone, Copy)]
pub struct Ring {
    pub bytes: u64,
}

impl Ring {
    pub fn offset(&self, position: u64) -> u64 {
        position % self.bytes
    }

    /// The one or two extents that hold the positions.
    pub fn extents(&self, positions: Range<u64>) -> impl Iterator<Item = Extent> + use<> {
        let start = self.offset(positions.start);
        let end = start + (positions.end - positions.start);
        [start..end.min(self.bytes), 0..end.saturating_sub(self.bytes)]
            .into_iter()
            .filter(|extent| !extent.is_empty())
    }
}

/// It has a checksum of its own, so that it can be recognised without its body.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Header {
    checksum: U64,
    magic: [u8; 8],
    version: U32,
    body_bytes: U32,
    /// Also keeps stored values, which cannot know it, from passing for headers.
    pub disk: U128,
    pub position: U64,
    body_checksum: U64,
}

impl Header {
    pub fn new(disk: u128, position: u64, body: &[u8]) -> Header {
        let mut header = Header {
            checksum: 0.into(),
            magic: MAGIC,
            version: BATCH_VERSION.into(),
            body_bytes: (body.len() as u32).into(),
            disk: disk.into(),
            position: position.into(),
            body_checksum: checksum(body).into(),
        };
        header.checksum = own_checksum(&header).into();
        header
    }

    pub fn decode(bytes: &[u8]) -> Option<Header> {
        let (header, _) = Header::read_from_prefix(bytes).ok()?;
        (header.magic == MAGIC && header.version == BATCH_VERSION && header.checksum == own_checksum(&header))
            .then_some(header)
    }

    /// The body in `batch`, which starts with this header, if it is whole.
    pub fn body<'a>(&self, batch: &'a [u8]) -> Option<&'a [u8]> {
        let body = batch.get(HEADER_BYTES..HEADER_BYTES + self.body_bytes.get() as usize)?;
        (self.body_checksum == checksum(body)).then_some(body)
    }

    pub fn batch_bytes(&self) -> usize {
        (HEADER_BYTES + self.body_bytes.get() as usize).next_multiple_of(BLOCK_BYTES)
    }
}

/// What a [`Mark`] says: that this disk's journal was synced up to `position`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Reach {
    checksum: U64,
    disk: U128,
    position: U64,
}

impl Reach {
    pub fn encode(disk: u128, position: u64) -> Mark {
        let mut reach = Reach { checksum: 0.into(), disk: disk.into(), position: position.into() };
        reach.checksum = own_checksum(&reach).into();
        zerocopy::transmute!(reach)
    }

    /// `None` if the mark is new or torn, or another disk's.
    pub fn decode(mark: Mark, disk: u128) -> Option<u64> {
        let reach: Reach = zerocopy::transmute!(mark);
        (reach.checksum == own_checksum(&reach) && reach.disk == disk).then(|| reach.position.get())
    }
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct MutationHeader {
    address: U64,
    length: U32,
    stored: U32,
}

impl MutationHeader {
    pub fn stored_bytes(&self) -> usize {
        (self.stored.get() & !PLACED) as usize
    }

    pub fn with<'a>(&self, bytes: &'a [u8]) -> Mutation<'a> {
        let start = self.address.get() as usize;
        let range = start..start.saturating_add(self.length.get() as usize);
        Mutation { range, bytes, is_placed: self.stored.get() & PLACED != 0 }
    }
}

const _: () = assert!(HEADER_BYTES == 56 && MUTATION_HEADER_BYTES == 16);

/// The contents of a range: `bytes`, then zeros.
#[derive(Clone, Debug)]
pub struct Mutation<'a> {
    pub range: Range<usize>,
    pub bytes: &'a [u8],
    /// What follows `bytes` is not zeros, but lies in the image file (D1).
    pub(super) is_placed: bool,
}

impl<'a> Mutation<'a> {
    pub fn new(range: Range<usize>, bytes: &'a [u8]) -> Mutation<'a> {
        Mutation { range, bytes, is_placed: false }
    }

    /// The blocks that it leaves as the image file has them.
    pub(super) fn placed(&self) -> Range<usize> {
        let [start, end] = [self.range.start, self.range.end].map(|end| end.next_multiple_of(BLOCK_BYTES));
        if self.is_placed { start..end } else { end..end }
    }

    /// The part that lies before those.
    pub(super) fn unplaced(&self) -> Mutation<'a> {
        Mutation::new(self.range.clone(), self.bytes).within(&(0..self.placed().start))
    }

    pub(super) fn header(&self) -> MutationHeader {
        MutationHeader {
            address: (self.range.start as u64).into(),
            length: (self.range.len() as u32).into(),
            stored: (self.bytes.len() as u32 | if self.is_placed { PLACED } else { 0 }).into(),
        }
    }

    pub fn encoded_bytes(&self) -> usize {
        MUTATION_HEADER_BYTES + self.bytes.len()
    }

    pub fn encode(&self, output: &mut [u8]) {
        output[..MUTATION_HEADER_BYTES].copy_from_slice(self.header().as_bytes());
        output[MUTATION_HEADER_BYTES..self.encoded_bytes()].copy_from_slice(self.bytes);
    }

    pub fn decode(encoded: &'a [u8]) -> Option<Mutation<'a>> {
        let (header, rest) = MutationHeader::read_from_prefix(encoded).ok()?;
        let mutation = header.with(rest.get(..header.stored_bytes())?);
        (mutation.bytes.len() <= mutation.range.len()).then_some(mutation)
    }

    /// The part that lies in `bounds`, which it must overlap.
    pub fn within(&self, bounds: &Range<usize>) -> Mutation<'a> {
        assert!(!self.is_placed, "its zeros would be wrong");
        let range = self.range.start.max(bounds.start)..self.range.end.min(bounds.end);
        let stored = |address: usize| (address - self.range.start).min(self.bytes.len());
        Mutation::new(range.clone(), &self.bytes[stored(range.start)..stored(range.end)])
    }
}
