//! A memory node's list of reserved segments (S10). It is advice: each segment's header decides.

use tenure_pool::MemberId;
use zerocopy::little_endian::{U16, U32, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::{CHECK_BYTES, VERSION, is_signed, sign};

const MOST_RESERVED: usize = 2000;
const _: () =
    assert!(size_of::<Stored>() + 4 * MOST_RESERVED + CHECK_BYTES <= tenure_pool::RESERVE_BYTES as usize);

/// How much a memory node sets aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quota {
    /// Segments for one whole cleaning cycle.
    pub bundle: usize,
    /// Room for two cycles, and for a segment of deletes in each partition.
    pub total: usize,
}

impl Quota {
    /// Depends only on what never changes, so every node computes the same.
    pub fn new(segments: u32, partitions: u32, homes: usize) -> Quota {
        let segments = segments as usize;
        let homed = (partitions as usize).div_ceil(homes);
        let survivors = (segments / 64).clamp(4, 10);
        // The index of the smallest records takes a tenth of their space. Most are far smaller, so that a
        // second cycle needs little more than room for its survivors.
        let index = (segments / homed / 10).min(segments / 64).min(MOST_RESERVED / 4);
        Quota { bundle: survivors + index, total: 2 * survivors + index + homed.min(MOST_RESERVED / 2) }
    }

    pub fn list_bytes(self) -> usize {
        size_of::<Stored>() + 4 * self.total + CHECK_BYTES
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Stored {
    stamp: U128,
    version: U16,
    count: U16,
}

pub fn encode_list(indices: &[u32], quota: Quota, member: MemberId) -> Vec<u8> {
    assert!(indices.len() <= quota.total);
    let stamp = tenure_host::random().into();
    let stored = Stored { stamp, version: u16::from(VERSION).into(), count: (indices.len() as u16).into() };
    let mut bytes = stored.as_bytes().to_vec();
    bytes.extend(indices.iter().flat_map(|index| index.to_le_bytes()));
    bytes.resize(quota.list_bytes(), 0);
    sign(&mut bytes, member.0.into());
    bytes
}

pub fn decode_list(bytes: &[u8], member: MemberId) -> Option<Vec<u32>> {
    let (stored, rest) = Stored::ref_from_prefix(bytes).ok().filter(|_| is_signed(bytes, member.0.into()))?;
    let (indices, _) = <[U32]>::ref_from_prefix_with_elems(rest, stored.count.get().into()).ok()?;
    (stored.version == u16::from(VERSION)).then(|| indices.iter().map(|index| index.get()).collect())
}
