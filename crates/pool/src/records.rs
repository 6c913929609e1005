//! The pool's own stored records. Each is `stamp | body | zeros | checksum`, and a vacant one is a stamp
//! and zeros. The superblock's level covers them all.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use zerocopy::little_endian::{U16, U32, U64, U128};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use crate::name::{NAME_BYTES, Naming, PoolName};
use crate::{Layout, Level, MemberId, OLDEST_LEVEL, Refusal, STAMP_BYTES, newest_level};

/// The first with seats.
const SEATED_FORMAT: u32 = 3;
pub(crate) const SUPERBLOCK_BYTES: u32 = 256;
pub(crate) const ENTRY_BYTES: u32 = 256;
pub(crate) const NOTE_BYTES: u32 = 64;
pub(crate) const BALLOT_BYTES: u32 = 320;
pub(crate) const ADDRESS_LIMIT: usize = 180;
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

/// What lies between a record's stamp and its checksum.
pub(crate) fn body_of(record: &[u8]) -> &[u8] {
    &record[STAMP..record.len() - size_of::<u64>()]
}

pub(crate) fn restamped(record: &[u8], stamp: [u8; STAMP]) -> Bytes {
    [&stamp, body_of(record), &checksum_of(&[&stamp, body_of(record)]).to_le_bytes()].concat().into()
}

pub(crate) fn is_sealed(record: &[u8]) -> bool {
    unseal::<()>(record).is_some()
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
    pub level: Level,
    pub naming: Naming,
}

/// C17: every level keeps its length, and its fields up to the pool id.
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
    /// Of formats 1 and 2, until their migration has finished.
    lease_ns: U64,
    partitions: U32,
    segment_bytes: U32,
    cells: U32,
    plan_bytes: U32,
    hash_bits: U32,
    founders: U32,
    member_limit: U32,
    copies: U32,
    ring: U32,
    /// Zero unless a migration is under way.
    migrating_from: U32,
    renamings: U32,
    name: [u8; NAME_BYTES],
}

impl StoredSuperblock {
    /// For an earlier format, the one that its migration leads to.
    fn level(&self) -> Level {
        Level::try_from(self.version.get()).unwrap_or(Level::MAX).max(OLDEST_LEVEL)
    }
}

/// Which format a disk's contents are in. All the levels that this release serves count as the oldest of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Origin {
    pub version: u32,
    pub lease: Duration,
    /// A migration from that format has begun, and the superblock has the layout that it leads to.
    pub is_raised: bool,
}

impl Origin {
    pub const PRESENT: Origin =
        Origin { version: OLDEST_LEVEL as u32, lease: Duration::ZERO, is_raised: false };
    pub const LIFTABLE: Origin = Origin { version: SEATED_FORMAT, ..Origin::PRESENT };

    pub fn has_seats(self) -> bool {
        self.version >= SEATED_FORMAT
    }
}

impl Superblock {
    pub fn encode(&self) -> Bytes {
        self.encode_from(Origin::PRESENT)
    }

    pub fn encode_from(&self, origin: Origin) -> Bytes {
        let layout = &self.layout;
        let stored = StoredSuperblock {
            magic: MAGIC,
            version: u32::from(self.level).into(),
            member: self.member.0.into(),
            ready: u16::from(self.ready).into(),
            pool_id: layout.pool_id.into(),
            disk: self.disk.into(),
            hash_key: layout.hash_key,
            lease_ns: (origin.lease.as_nanos() as u64).into(),
            partitions: layout.partitions.into(),
            segment_bytes: layout.segment_bytes.into(),
            cells: layout.cells.into(),
            plan_bytes: layout.plan_bytes.into(),
            hash_bits: layout.hash_bits.into(),
            founders: layout.founders.into(),
            member_limit: layout.member_limit.into(),
            copies: layout.copies.into(),
            ring: layout.ring.into(),
            migrating_from: if origin.is_raised { origin.version } else { 0 }.into(),
            renamings: self.naming.renamings.into(),
            name: PoolName::encode(self.naming.name),
        };
        seal(&stored, SUPERBLOCK_BYTES)
    }

    pub fn decode(record: &[u8]) -> Result<Superblock, Refusal> {
        match Superblock::decode_any_format(record)? {
            (superblock, Origin::PRESENT) => Ok(superblock),
            (_, Origin { is_raised: true, .. }) => Err(Refusal::Migrating),
            (_, Origin { version, .. }) => Err(Refusal::Unmigrated(version)),
        }
    }

    /// Of any format, however new.
    pub fn pool_and_level(record: &[u8]) -> Option<(u128, Level)> {
        let stored = unseal::<StoredSuperblock>(record).filter(|stored| stored.magic == MAGIC)?;
        Some((stored.pool_id.get(), stored.level()))
    }

    /// Earlier formats have no `copies` and no `ring`, which read as zero.
    pub fn decode_any_format(record: &[u8]) -> Result<(Superblock, Origin), Refusal> {
        if record.iter().all(|&byte| byte == 0) {
            return Err(Refusal::Empty);
        }
        let stored: StoredSuperblock = unseal(record).ok_or(Refusal::Damaged)?;
        if stored.magic != MAGIC {
            return Err(Refusal::Damaged);
        }
        let level = stored.level();
        if level > newest_level() {
            return Err(Refusal::Newer(level));
        }
        let (version, is_raised) = match stored.migrating_from.get() {
            0 => (stored.version.get().min(Origin::PRESENT.version), false),
            earlier => (earlier, true),
        };
        let layout = Layout {
            pool_id: stored.pool_id.get(),
            partitions: stored.partitions.get(),
            segment_bytes: stored.segment_bytes.get(),
            cells: stored.cells.get(),
            plan_bytes: stored.plan_bytes.get(),
            hash_key: stored.hash_key,
            hash_bits: stored.hash_bits.get(),
            copies: stored.copies.get(),
            founders: stored.founders.get(),
            member_limit: stored.member_limit.get(),
            ring: stored.ring.get(),
        };
        let superblock = Superblock {
            layout,
            member: MemberId(stored.member.get()),
            disk: stored.disk.get(),
            ready: stored.ready != 0,
            level,
            naming: Naming { renamings: stored.renamings.get(), name: PoolName::decode(stored.name) },
        };
        Ok((superblock, Origin { version, lease: Duration::from_nanos(stored.lease_ns.get()), is_raised }))
    }
}

/// One member's line in the directory. Every member has a copy, and the greatest copy is the truth.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    /// Counts the disks that have been replaced and the losses that have been accepted.
    pub incarnation: u32,
    /// Counts the drains that have been cancelled.
    pub returns: u16,
    pub stage: Stage,
    pub revision: u32,
    pub disk: u128,
    pub size: u64,
    pub address: String,
    pub former_addresses: FormerAddresses,
    /// A hash of its zone's name, or else of its first host's. It orders the ring, and so never changes.
    pub domain: u32,
    /// Formats before 4 hashed a zone's name as it was typed, with any spaces and capitals.
    pub has_plain_zone: bool,
    /// C24: it was the standing order that gave it up, and no loss has been accepted since.
    pub may_return: bool,
    /// C26: `move-memory` has changed the address of this disk, now or earlier.
    pub has_moved: bool,
    /// C49: its domain is a host's, which its address may no longer show. Earlier releases do not set this.
    pub has_no_zone: bool,
    /// C23: how often seats had been dealt when it departed. Until then, at most how often they have been.
    pub deals: u16,
    pub arrival: Arrival,
    /// Set when it begins to leave, or is lost and not replaced.
    pub departure: Option<Departure>,
}

/// C41: a Bloom filter of where a member was before each move or new disk. It is empty if an earlier release wrote the entry,
/// or the address leaves no room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FormerAddresses(u64);

impl FormerAddresses {
    /// In the address's padding.
    const OFFSET: usize = ADDRESS_LIMIT - size_of::<FormerAddresses>();

    /// As it is spelt, and as it resolves.
    fn bits_of(address: &str) -> impl Iterator<Item = u64> {
        let resolved = tenure_host::last_resolved(address).map(|place| place.to_string());
        resolved.into_iter().chain([address.to_lowercase()]).map(|spelling| {
            checksum(spelling.as_bytes()).to_le_bytes().iter().fold(0, |bits, byte| bits | 1 << (byte % 64))
        })
    }
}

impl Entry {
    /// For the entry that follows this one.
    pub fn addresses_so_far(&self) -> FormerAddresses {
        FormerAddresses(
            FormerAddresses::bits_of(&self.address).fold(self.former_bits(), |all, bits| all | bits),
        )
    }

    pub fn may_have_a_named_zone(&self) -> bool {
        !self.has_no_zone && self.domain != domain_of(None, &self.address)
    }

    pub fn may_have_had_a_disk_at(&self, address: &str) -> bool {
        self.incarnation > 0 && FormerAddresses::bits_of(address).any(|bits| bits & !self.former_bits() == 0)
    }

    /// A full filter, like an empty one, is no record of any address.
    fn former_bits(&self) -> u64 {
        if self.former_addresses.0 == u64::MAX { 0 } else { self.former_addresses.0 }
    }
}

impl Ord for Entry {
    /// No change of address undoes a departure or a deal, and no cancelled drain undoes a loss.
    fn cmp(&self, other: &Entry) -> Ordering {
        let rank = |it: &Entry| {
            (it.incarnation, it.stage == Stage::Lost, it.returns, it.stage, it.deals, it.revision)
        };
        let rest = |it: &Entry| {
            (
                it.domain,
                it.has_plain_zone,
                it.may_return,
                it.has_moved,
                it.has_no_zone,
                it.arrival,
                it.departure,
                it.former_addresses,
            )
        };
        let [own, others] = [self, other].map(|it| (rank(it), it.disk, it.size, &it.address, rest(it)));
        own.cmp(&others)
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Entry) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    /// It is being formatted.
    Joining,
    Active,
    /// It serves what it has, and takes nothing new.
    Leaving,
    /// C13: final for its disk.
    Lost,
}

const STAGES: [Stage; 4] = [Stage::Joining, Stage::Active, Stage::Leaving, Stage::Lost];

/// How many of each there had been when a member became active. Zeros for one that did so in an earlier format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Arrival {
    pub departures: u16,
    pub deals: u16,
}

/// What decides where a member's seats go, fixed so that no later change of the directory moves them again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Departure {
    /// Among the pool's departures, from 1.
    pub order: u16,
    /// The ids below this had been given out.
    pub members: u16,
}

pub(crate) fn domain_of(zone: Option<&str>, address: &str) -> u32 {
    let host = || tenure_host::host_and_port(address).map_or(address, |(host, _)| host);
    checksum(zone.map_or_else(|| host().into(), str::to_lowercase).as_bytes()) as u32
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct StoredEntry {
    disk: U128,
    size: U64,
    incarnation: U32,
    revision: U32,
    stage: u8,
    /// From the lowest bit: `has_plain_zone`, `may_return`, `has_moved`, one that earlier releases used, `has_no_zone`.
    flags: u8,
    address_length: U16,
    address: [u8; ADDRESS_LIMIT],
    domain: U32,
    departure_order: U16,
    departure_members: U16,
    returns: U16,
    arrival_departures: U16,
    arrival_deals: U16,
    deals: U16,
}

impl Entry {
    pub fn encode(&self) -> Bytes {
        let mut address = [0; ADDRESS_LIMIT];
        address[FormerAddresses::OFFSET..].copy_from_slice(&self.former_addresses.0.to_le_bytes());
        address[..self.address.len()].copy_from_slice(self.address.as_bytes());
        let stored = StoredEntry {
            disk: self.disk.into(),
            size: self.size.into(),
            incarnation: self.incarnation.into(),
            revision: self.revision.into(),
            stage: self.stage as u8,
            flags: u8::from(self.has_plain_zone)
                | u8::from(self.may_return) << 1
                | u8::from(self.has_moved) << 2
                | u8::from(self.has_no_zone) << 4,
            address_length: (self.address.len() as u16).into(),
            address,
            domain: self.domain.into(),
            departure_order: self.departure.map_or(0, |departure| departure.order).into(),
            departure_members: self.departure.map_or(0, |departure| departure.members).into(),
            returns: self.returns.into(),
            arrival_departures: self.arrival.departures.into(),
            arrival_deals: self.arrival.deals.into(),
            deals: self.deals.into(),
        };
        seal(&stored, ENTRY_BYTES)
    }

    pub fn decode(record: &[u8]) -> Option<Entry> {
        let stored: StoredEntry = unseal(record)?;
        let (address, padding) = stored.address.split_at_checked(stored.address_length.get().into())?;
        Some(Entry {
            incarnation: stored.incarnation.get(),
            returns: stored.returns.get(),
            revision: stored.revision.get(),
            stage: *STAGES.get(usize::from(stored.stage))?,
            disk: stored.disk.get(),
            size: stored.size.get(),
            address: str::from_utf8(address).ok()?.into(),
            former_addresses: FormerAddresses(padding.last_chunk().copied().map_or(0, u64::from_le_bytes)),
            domain: stored.domain.get(),
            has_plain_zone: stored.flags & 1 != 0,
            may_return: stored.flags & 2 != 0,
            has_moved: stored.flags & 4 != 0,
            has_no_zone: stored.flags & 16 != 0,
            deals: stored.deals.get(),
            arrival: Arrival {
                departures: stored.arrival_departures.get(),
                deals: stored.arrival_deals.get(),
            },
            departure: (stored.departure_order != 0).then(|| Departure {
                order: stored.departure_order.get(),
                members: stored.departure_members.get(),
            }),
        })
    }
}

/// One voter's part in deciding changes to the pool's members.
#[derive(Default)]
pub(crate) struct Ballot {
    /// The number of the latest turn.
    pub promised: u64,
    /// The latest change that it took, and in which turn.
    pub accepted: Option<(u64, (MemberId, Entry))>,
    /// C19: the boot in which it was last known to have forgotten nothing.
    pub boot: u128,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct StoredBallot {
    promised: U64,
    accepted: U64,
    member: U16,
    entry: [u8; ENTRY_BYTES as usize],
    boot: U128,
}

impl Ballot {
    pub fn encode(&self) -> Bytes {
        let mut stored = StoredBallot {
            promised: self.promised.into(),
            boot: self.boot.into(),
            ..FromZeros::new_zeroed()
        };
        if let Some((turn, (member, entry))) = &self.accepted {
            (stored.accepted, stored.member) = ((*turn).into(), member.0.into());
            stored.entry.copy_from_slice(&entry.encode());
        }
        seal(&stored, BALLOT_BYTES)
    }

    pub fn decode(record: &[u8]) -> Option<Ballot> {
        let stored: StoredBallot = unseal(record)?;
        let accepted = |entry| (stored.accepted.get(), (MemberId(stored.member.get()), entry));
        Some(Ballot {
            promised: stored.promised.get(),
            accepted: Entry::decode(&stored.entry).map(accepted),
            boot: stored.boot.get(),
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

#[cfg(test)]
impl Entry {
    pub fn example() -> Entry {
        Entry {
            incarnation: 0,
            returns: 0,
            revision: 0,
            stage: Stage::Active,
            disk: 0,
            size: 0,
            address: String::new(),
            former_addresses: FormerAddresses::default(),
            domain: 0,
            has_plain_zone: false,
            may_return: false,
            has_moved: false,
            has_no_zone: false,
            deals: 0,
            arrival: Arrival::default(),
            departure: None,
        }
    }
}

const _: () = assert!(STAMP + size_of::<StoredEntry>() + size_of::<u64>() == ENTRY_BYTES as usize);
