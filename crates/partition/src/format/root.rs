//! A partition's root, and beside it the word where a would-be owner offers to receive it.

use tenure_pool::{LeaseId, PartitionId};
use zerocopy::little_endian::{U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::place::{Location, Segment, StoredLocation, StoredSegment};
use super::{VERSION, is_signed, sign};

pub const ROOT_BYTES: usize = size_of::<StoredRoot>();
pub const OFFER_AT: usize = 128;
pub const OFFER_BYTES: usize = size_of::<StoredOffer>();
const _: () = assert!(ROOT_BYTES <= OFFER_AT && OFFER_AT + OFFER_BYTES <= tenure_pool::ROOT_BYTES as usize);

/// Who owns a partition. Every change of owner raises the epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    pub epoch: u32,
    pub owner: Option<LeaseId>,
}

impl Claim {
    pub(crate) const NONE: Claim = Claim { epoch: 0, owner: None };
}

/// A boundary between two batches of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogPosition {
    pub segment: Segment,
    pub offset: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Root {
    pub stamp: u128,
    pub claim: Claim,
    /// The previous owner wrote this claim after it stopped answering, so its lease need not be waited out.
    pub handed_over: bool,
    /// `None` until the first checkpoint.
    pub manifest: Option<Location>,
    pub replay: LogPosition,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredClaim {
    epoch: U32,
    lease_word: U32,
    /// Zero for no owner.
    lease_stamp: U128,
}

impl StoredClaim {
    fn new(claim: Claim) -> StoredClaim {
        let LeaseId { word, stamp } = claim.owner.unwrap_or(LeaseId { word: 0, stamp: 0 });
        StoredClaim { epoch: claim.epoch.into(), lease_word: word.into(), lease_stamp: stamp.into() }
    }

    fn get(&self) -> Claim {
        let lease = LeaseId { word: self.lease_word.get(), stamp: self.lease_stamp.get() };
        Claim { epoch: self.epoch.get(), owner: (lease.stamp != 0).then_some(lease) }
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredRoot {
    stamp: U128,
    version: u8,
    handed_over: u8,
    claim: StoredClaim,
    manifest: StoredLocation,
    replay_segment: StoredSegment,
    replay_offset: U32,
    check: U64,
}

impl Root {
    /// The root of a partition that has had no owner and no checkpoint.
    pub fn first(replay: LogPosition) -> Root {
        Root { stamp: tenure_host::random(), claim: Claim::NONE, handed_over: true, manifest: None, replay }
    }

    /// The root that passes the partition to `owner`.
    pub fn passed_to(self, owner: Option<LeaseId>, handed_over: bool) -> Root {
        Root {
            stamp: tenure_host::random(),
            claim: Claim { epoch: self.claim.epoch + 1, owner },
            handed_over,
            ..self
        }
    }

    pub fn has_checkpoint_of(&self, other: &Root) -> bool {
        (self.manifest, self.replay) == (other.manifest, other.replay)
    }

    pub fn encode(&self, partition: PartitionId) -> [u8; ROOT_BYTES] {
        let mut stored = StoredRoot {
            stamp: self.stamp.into(),
            version: VERSION,
            handed_over: self.handed_over.into(),
            claim: StoredClaim::new(self.claim),
            manifest: StoredLocation::new(self.manifest),
            replay_segment: self.replay.segment.into(),
            replay_offset: self.replay.offset.into(),
            check: U64::ZERO,
        };
        sign(stored.as_mut_bytes(), partition.into());
        zerocopy::transmute!(stored)
    }

    pub fn decode(bytes: &[u8], partition: PartitionId) -> Option<Root> {
        let (stored, _) = StoredRoot::ref_from_prefix(bytes).ok()?;
        (is_signed(stored.as_bytes(), partition.into()) && stored.version == VERSION).then(|| Root {
            stamp: stored.stamp.get(),
            claim: stored.claim.get(),
            handed_over: stored.handed_over != 0,
            manifest: stored.manifest.get(),
            replay: LogPosition { segment: stored.replay_segment.into(), offset: stored.replay_offset.get() },
        })
    }
}

/// Reads the claim from the bytes at a partition's root address. `None` if the root is damaged.
pub fn claim_in(bytes: &[u8], partition: PartitionId) -> Option<Claim> {
    Root::decode(bytes, partition).map(|root| root.claim)
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredOffer {
    stamp: U128,
    claim: StoredClaim,
    check: U64,
}

/// An offer is the claim that its maker would like the present owner to write.
pub fn encode_offer(claim: Claim, partition: PartitionId) -> [u8; OFFER_BYTES] {
    let stamp = tenure_host::random().into();
    let mut stored = StoredOffer { stamp, claim: StoredClaim::new(claim), check: U64::ZERO };
    sign(stored.as_mut_bytes(), partition.into());
    zerocopy::transmute!(stored)
}

pub fn decode_offer(bytes: &[u8], partition: PartitionId) -> Option<Claim> {
    let stored = StoredOffer::ref_from_bytes(bytes).ok()?;
    is_signed(bytes, partition.into()).then(|| stored.claim.get())
}
