//! The pool's own stored records. Each is `stamp | body | zeros | checksum`, and a vacant one is a stamp
//! and zeros. The superblock's version covers them all.

use std::time::Duration;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use zerocopy::little_endian::{U16, U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::{Layout, MemberId, Refusal, STAMP_BYTES};

pub(crate) const FORMAT_VERSION: u32 = 2;
/// It differs only in which member is each partition's home. Such a pool keeps its version for life.
pub(crate) const STRIPED_VERSION: u32 = 1;
pub(crate) const SUPERBLOCK_BYTES: u32 = 256;
pub(crate) const ENTRY_BYTES: u32 = 256;
pub(crate) const NOTE_BYTES: u32 = 64;
pub(crate) const ADDRESS_LIMIT: usize = 196;
const MAGIC: [u8; 8] = *b"TENUREPL";
const STAMP: usize = STAMP_BYTES as usize;

/// CRC-64/NVME, the checksum of every format stored in the pool.
pub fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes)
}

/// The [`checksum`] of the pieces laid end to end.
pub fn checksum_of(pieces: &[&[u8]]) -> u64 {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    pieces.iter().for_each(|piece| digest.update(piece));
    digest.finalize()
}

/// S2: bits that never recur, for the start of a word that is changed by CAS.
pub fn fresh_stamp() -> [u8; STAMP] {
    tenure_host::random().to_le_bytes()
}

fn seal(body: &(impl IntoBytes + Immutable), length: u32) -> Bytes {
    let mut record = [&fresh_stamp(), body.as_bytes()].concat();
    record.resize(length as usize - size_of::<u64>(), 0);
    record.extend(checksum(&record).to_le_bytes());
    record.into()
}

fn unseal<Body: FromBytes>(record: &[u8]) -> Option<Body> {
    let (sealed, sum) = record.split_last_chunk()?;
    let (body, _) = Body::read_from_prefix(sealed.get(STAMP..)?).ok()?;
    (checksum(sealed) == u64::from_le_bytes(*sum)).then_some(body)
}

/// Says which pool a disk belongs to, and as which member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Superblock {
    pub layout: Layout,
    pub member: MemberId,
    pub disk: u128,
    /// Set only once every founder is formatted.
    pub ready: bool,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct StoredSuperblock {
    magic: [u8; 8],
    version: U32,
    member: U16,
    ready: U16,
    pool_id: U128,
    disk: U128,
    hash_key: [u8; 16],
    lease_ns: U64,
    partitions: U32,
    segment_bytes: U32,
    cells: U32,
    plan_bytes: U32,
    hash_bits: U32,
    founders: U32,
    member_limit: U32,
}

impl Superblock {
    pub fn encode(&self) -> Bytes {
        let layout = &self.layout;
        let stored = StoredSuperblock {
            magic: MAGIC,
            version: layout.format_version().into(),
            member: self.member.0.into(),
            ready: u16::from(self.ready).into(),
            pool_id: layout.pool_id.into(),
            disk: self.disk.into(),
            hash_key: layout.hash_key,
            lease_ns: (layout.lease.as_nanos() as u64).into(),
            partitions: layout.partitions.into(),
            segment_bytes: layout.segment_bytes.into(),
            cells: layout.cells.into(),
            plan_bytes: layout.plan_bytes.into(),
            hash_bits: layout.hash_bits.into(),
            founders: layout.founders.into(),
            member_limit: layout.member_limit.into(),
        };
        seal(&stored, SUPERBLOCK_BYTES)
    }

    pub fn decode(record: &[u8]) -> Result<Superblock, Refusal> {
        if record.iter().all(|&byte| byte == 0) {
            return Err(Refusal::Empty);
        }
        let stored: StoredSuperblock = unseal(record).ok_or(Refusal::Damaged)?;
        if stored.magic != MAGIC {
            return Err(Refusal::Damaged);
        }
        if !(STRIPED_VERSION..=FORMAT_VERSION).contains(&stored.version.get()) {
            return Err(Refusal::OtherVersion(stored.version.get()));
        }
        let layout = Layout {
            pool_id: stored.pool_id.get(),
            partitions: stored.partitions.get(),
            segment_bytes: stored.segment_bytes.get(),
            cells: stored.cells.get(),
            plan_bytes: stored.plan_bytes.get(),
            hash_key: stored.hash_key,
            hash_bits: stored.hash_bits.get(),
            lease: Duration::from_nanos(stored.lease_ns.get()),
            founders: stored.founders.get(),
            member_limit: stored.member_limit.get(),
            is_striped: stored.version == STRIPED_VERSION,
        };
        Ok(Superblock {
            layout,
            member: MemberId(stored.member.get()),
            disk: stored.disk.get(),
            ready: stored.ready != 0,
        })
    }
}

/// One member's line in the directory. Every member has a copy, and the greatest copy is the truth.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry {
    /// Counts the losses that an operator has accepted. Each begins a new history.
    pub incarnation: u32,
    pub revision: u32,
    /// False until an added member is formatted.
    pub active: bool,
    pub disk: u128,
    pub size: u64,
    pub address: String,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct StoredEntry {
    disk: U128,
    size: U64,
    incarnation: U32,
    revision: U32,
    active: U16,
    address_length: U16,
    address: [u8; ADDRESS_LIMIT],
}

impl Entry {
    pub fn encode(&self) -> Bytes {
        let mut address = [0; ADDRESS_LIMIT];
        address[..self.address.len()].copy_from_slice(self.address.as_bytes());
        let stored = StoredEntry {
            disk: self.disk.into(),
            size: self.size.into(),
            incarnation: self.incarnation.into(),
            revision: self.revision.into(),
            active: u16::from(self.active).into(),
            address_length: (self.address.len() as u16).into(),
            address,
        };
        seal(&stored, ENTRY_BYTES)
    }

    pub fn decode(record: &[u8]) -> Option<Entry> {
        let stored: StoredEntry = unseal(record)?;
        Some(Entry {
            incarnation: stored.incarnation.get(),
            revision: stored.revision.get(),
            active: stored.active != 0,
            disk: stored.disk.get(),
            size: stored.size.get(),
            address: str::from_utf8(stored.address.get(..stored.address_length.get().into())?).ok()?.into(),
        })
    }
}

/// A moment in one member's history: it had synced `count` mutations while it ran as `boot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Point {
    pub incarnation: u32,
    pub boot: u128,
    pub count: u64,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct StoredNote {
    boot: U128,
    count: U64,
    incarnation: U32,
}

impl Point {
    pub fn encode(&self) -> Bytes {
        let stored = StoredNote {
            boot: self.boot.into(),
            count: self.count.into(),
            incarnation: self.incarnation.into(),
        };
        seal(&stored, NOTE_BYTES)
    }

    pub fn decode(record: &[u8]) -> Option<Point> {
        let stored: StoredNote = unseal(record)?;
        Some(Point {
            incarnation: stored.incarnation.get(),
            boot: stored.boot.get(),
            count: stored.count.get(),
        })
    }
}

const _: () = assert!(STAMP + size_of::<StoredEntry>() + size_of::<u64>() == ENTRY_BYTES as usize);
