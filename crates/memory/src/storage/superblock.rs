//! The disk's identity, history and checkpoint, kept in two copies at the front of the image area.
//!
//! A change is written to one copy and synced, then to the other, and is relied on only after both. So either
//! copy alone is enough, whether the other was torn or has rotted.
//!
//! ```text
//! copy: header | the greeting, as on the wire | zeros to 8 KiB
//! ```

use std::sync::Arc;

use tenure_host::hooks;
use tenure_verbs::Greeting;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::journal::{FORMAT_VERSION, checksum};
use crate::{Area, Disk, Error, Pages};

/// Where the array begins in the image area.
pub const AREA_BYTES: u64 = 2 * COPY_STRIDE;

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
    checkpoint_position: U64,
    checkpoint_count: U64,
}

/// The image file holds the first `count` mutations, which are those before `position` in the journal.
#[derive(Clone, Copy, Default)]
pub struct Checkpoint {
    pub position: u64,
    pub count: u64,
}

#[derive(Clone)]
pub struct Superblock {
    /// As at the latest start.
    pub greeting: Greeting,
    pub sequence: u64,
    pub journal_bytes: u64,
    /// A position up to which the journal is known to have been synced.
    pub journal_reaches: u64,
    pub checkpoint: Checkpoint,
}

fn copy_extent(copy: usize) -> crate::Extent {
    copy as u64 * COPY_STRIDE..copy as u64 * COPY_STRIDE + COPY_BYTES as u64
}

impl Superblock {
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
            version: FORMAT_VERSION.into(),
            greeting_bytes: (greeting.len() as u32).into(),
            sequence: self.sequence.into(),
            journal_bytes: self.journal_bytes.into(),
            journal_reaches: self.journal_reaches.into(),
            checkpoint_position: self.checkpoint.position.into(),
            checkpoint_count: self.checkpoint.count.into(),
        };
        let (content, mut copy) = ([header.as_bytes(), &greeting].concat(), Pages::zeroed(COPY_BYTES)?);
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
        if header.version != FORMAT_VERSION {
            return Err(Error::Version(header.version.get()));
        }
        let greeting = rest.get(..header.greeting_bytes.get() as usize).and_then(Greeting::decode);
        Ok(greeting.map(|greeting| Superblock {
            greeting,
            sequence: header.sequence.get(),
            journal_bytes: header.journal_bytes.get(),
            journal_reaches: header.journal_reaches.get(),
            checkpoint: Checkpoint {
                position: header.checkpoint_position.get(),
                count: header.checkpoint_count.get(),
            },
        }))
    }
}
