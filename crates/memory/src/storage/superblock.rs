//! The disk's identity, history and checkpoint, kept in two copies at the front of the image area.
//!
//! A change is written to one copy and synced, then to the other, and is relied on only after both. So either
//! copy alone is enough, whether the other was torn or has rotted.
//!
//! ```text
//! copy: header | its extension, from version 2 | the greeting, as on the wire | zeros to 8 KiB
//! ```

use std::ops::Range;
use std::sync::Arc;

use tenure_host::hooks;
use tenure_verbs::Greeting;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::journal::{Ring, checksum};
use crate::{Area, Disk, Error, Pages};

/// Where the array begins in the image area.
pub const AREA_BYTES: u64 = 2 * COPY_STRIDE;

pub const INDEXED_VERSION: u32 = 2;
/// A directory gets it just before its first placement, so that until then the earlier release can open it.
pub const PLACING_VERSION: u32 = 3;

const COPY_STRIDE: u64 = 32 << 10;
const COPY_BYTES: usize = 8 << 10;
const CHECKSUM_BYTES: usize = size_of::<U64>();
const MAGIC: [u8; 8] = *b"TNRimage";

/// The first three fields, and what the checksum covers, are the same in every version.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    /// Of the rest of the copy.
    checksum: U64,
    magic: [u8; 8],
    version: U32,
    greeting_bytes: U32,
    sequence: U64,
    journal_bytes: U64,
    journal_reaches: U64,
    tail_position: U64,
    tail_count: U64,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Extension {
    tail_bytes: U64,
    oldest: U64,
    first_index_page: U64,
    end_index_page: U64,
}

impl Extension {
    /// Version 1 has no index, and its tail is all that it needs of the journal.
    fn implied_by(header: &Header) -> Extension {
        Extension {
            tail_bytes: header.journal_bytes,
            oldest: header.tail_position,
            ..Extension::new_zeroed()
        }
    }
}

/// A position between two batches, and how many mutations come before it.
#[derive(Clone, Copy, Default)]
pub struct Boundary {
    pub position: u64,
    pub count: u64,
}

#[derive(Clone)]
pub struct Superblock {
    /// As at the latest start.
    pub greeting: Greeting,
    pub version: u32,
    pub sequence: u64,
    pub ring: Ring,
    /// A position up to which the journal is known to have been synced.
    pub journal_reaches: u64,
    /// The image file has all that matters of the journal before this position.
    pub oldest: u64,
    /// They list the journal from `oldest` to `tail`.
    pub index_pages: Range<u64>,
    /// Where the part of the journal begins that a start has to read.
    pub tail: Boundary,
    /// How long that part may be. It sets the sizes of batches and slices.
    pub tail_bytes: u64,
}

fn copy_extent(copy: usize) -> crate::Extent {
    copy as u64 * COPY_STRIDE..copy as u64 * COPY_STRIDE + COPY_BYTES as u64
}

impl Superblock {
    /// The batch before the tail begins no further back than this.
    pub fn lookback_bytes(&self) -> u64 {
        (self.tail_bytes / 2).next_multiple_of(crate::BLOCK_BYTES as u64)
    }

    /// The newer valid copy, and the index of the other.
    pub async fn fetch(disk: &impl Disk) -> Result<Option<(Superblock, usize)>, Error> {
        let buffer = Pages::zeroed(2 * COPY_BYTES)?;
        let buffer = disk.read(Area::Image, &[0, 1].map(copy_extent), buffer).await.map_err(Error::Disk)?;
        let copies = [Superblock::decode(&buffer[..COPY_BYTES])?, Superblock::decode(&buffer[COPY_BYTES..])?];
        if copies[0].is_some() != copies[1].is_some() {
            hooks::probe("memory: one copy of the superblock was invalid");
        }
        let valid = copies.into_iter().zip([1, 0]).filter_map(|(copy, other)| Some((copy?, other)));
        Ok(valid.max_by_key(|(copy, _)| copy.sequence))
    }

    /// `first_copy` must be the invalid or older one, if the two differ.
    pub async fn store(&mut self, disk: &impl Disk, first_copy: usize) -> Result<(), Error> {
        self.sequence += 1;
        let buffer = Arc::new(self.encode()?);
        for copy in [first_copy, 1 - first_copy] {
            disk.write(Area::Image, &[copy_extent(copy)], &buffer).await.map_err(Error::Disk)?;
        }
        Ok(())
    }

    fn encode(&self) -> Result<Pages, Error> {
        let mut greeting = Vec::new();
        self.greeting.encode(&mut greeting);
        let header = Header {
            checksum: 0.into(),
            magic: MAGIC,
            version: self.version.into(),
            greeting_bytes: (greeting.len() as u32).into(),
            sequence: self.sequence.into(),
            journal_bytes: self.ring.bytes.into(),
            journal_reaches: self.journal_reaches.into(),
            tail_position: self.tail.position.into(),
            tail_count: self.tail.count.into(),
        };
        let extension = Extension {
            tail_bytes: self.tail_bytes.into(),
            oldest: self.oldest.into(),
            first_index_page: self.index_pages.start.into(),
            end_index_page: self.index_pages.end.into(),
        };
        let (content, mut copy) =
            ([header.as_bytes(), extension.as_bytes(), &greeting].concat(), Pages::zeroed(COPY_BYTES)?);
        copy[..content.len()].copy_from_slice(&content);
        let (sum, covered) = copy.split_at_mut(CHECKSUM_BYTES);
        sum.copy_from_slice(&checksum(covered).to_le_bytes());
        Ok(copy)
    }

    fn decode(copy: &[u8]) -> Result<Option<Superblock>, Error> {
        let (header, rest) = Header::read_from_prefix(copy).expect("a copy is longer than its header");
        if header.magic != MAGIC || header.checksum != checksum(&copy[CHECKSUM_BYTES..]) {
            return Ok(None);
        }
        let (extension, rest) = match header.version.get() {
            1 => (Extension::implied_by(&header), rest),
            INDEXED_VERSION | PLACING_VERSION => {
                Extension::read_from_prefix(rest).expect("a copy is longer than its header")
            }
            version => return Err(Error::Version(version)),
        };
        let greeting = rest.get(..header.greeting_bytes.get() as usize).and_then(Greeting::decode);
        Ok(greeting.map(|greeting| Superblock {
            greeting,
            sequence: header.sequence.get(),
            version: header.version.get(),
            ring: Ring { bytes: header.journal_bytes.get() },
            journal_reaches: header.journal_reaches.get(),
            oldest: extension.oldest.get(),
            index_pages: extension.first_index_page.get()..extension.end_index_page.get(),
            tail: Boundary { position: header.tail_position.get(), count: header.tail_count.get() },
            tail_bytes: extension.tail_bytes.get(),
        }))
    }
}
