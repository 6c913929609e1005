//! The stored form of the plan log: stamps, with an entry between each and the next.
//!
//! ```text
//! stamp | header, changes | stamp | header, changes | stamp | zeros
//! ```

use bytes::Bytes;
use tenure_pool::{Level, checksum, checksum_of, fresh_stamp};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::Version;
use super::delta::Delta;

pub type Stamp = [u8; 16];

/// A stamp and a header.
pub const HEAD_BYTES: usize = size_of::<Head>();

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct StoredVersion(U32, U32, U64);

impl From<Version> for StoredVersion {
    fn from(version: Version) -> StoredVersion {
        StoredVersion(version.term.into(), version.ballot.into(), version.sequence.into())
    }
}

impl From<StoredVersion> for Version {
    fn from(stored: StoredVersion) -> Version {
        Version { term: stored.0.get(), ballot: stored.1.get(), sequence: stored.2.get() }
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    /// C17: that in which the changes are written.
    level: Level,
    changes_length: U32,
    base: StoredVersion,
    version: StoredVersion,
    /// Lets a reader pass over changes that it has, without reading them.
    next_stamp: Stamp,
    changes_checksum: U64,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Head {
    pub stamp: Stamp,
    header: Header,
    /// Of the stamp and the header.
    checksum: U64,
}

impl Head {
    /// `None` if `bytes` is too short.
    pub fn at_start_of(bytes: &[u8]) -> Option<&Head> {
        Head::ref_from_prefix(bytes).ok().map(|(head, _)| head)
    }

    pub fn is_tail(&self) -> bool {
        self.as_bytes()[size_of::<Stamp>()..].iter().all(|&byte| byte == 0)
    }

    pub fn is_valid(&self) -> bool {
        self.checksum == checksum_of(&[&self.stamp, self.header.as_bytes()])
    }

    pub fn level(&self) -> Level {
        self.header.level
    }

    /// From this stamp to the next.
    pub fn entry_length(&self) -> usize {
        HEAD_BYTES + self.header.changes_length.get() as usize
    }

    pub fn version(&self) -> Version {
        self.header.version.into()
    }

    pub fn next_stamp(&self) -> Stamp {
        self.header.next_stamp
    }

    /// `entry` is [`Head::entry_length`] bytes long.
    pub fn delta(&self, entry: &[u8]) -> Option<Delta> {
        let changes = &entry[HEAD_BYTES..];
        (self.header.changes_checksum == checksum(changes)).then(|| Delta {
            base: self.header.base.into(),
            version: self.version(),
            changes: Bytes::copy_from_slice(changes),
        })
    }
}

/// The bytes from `stamp` to a fresh tail stamp, inclusive.
pub fn encode(level: Level, mut stamp: Stamp, deltas: &[Delta]) -> Bytes {
    let mut bytes = Vec::new();
    for delta in deltas {
        let header = Header {
            level,
            changes_length: (delta.changes.len() as u32).into(),
            base: delta.base.into(),
            version: delta.version.into(),
            next_stamp: fresh_stamp(),
            changes_checksum: checksum(&delta.changes).into(),
        };
        let head = Head { stamp, checksum: checksum_of(&[&stamp, header.as_bytes()]).into(), header };
        bytes.extend_from_slice(head.as_bytes());
        bytes.extend_from_slice(&delta.changes);
        stamp = head.next_stamp();
    }
    bytes.extend_from_slice(&stamp);
    bytes.into()
}
