//! One of a partition's seats, and beside it the word where a would-be owner offers to receive it.

use bytes::Bytes;
use tenure_host::hooks;
use tenure_pool::{LeaseId, OLDEST_LEVEL, PartitionId, Pool, SEAT_BYTES, newest_level};
use zerocopy::little_endian::{U32, U64, U128};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::root::{Root, StoredRoot};
use super::{CHECK_BYTES, is_signed, meet_level_of, sign};

/// A seat of pool format 3 has this version, and its check where the root now goes on.
const FORMAT_3_VERSION: u8 = 2;
const FORMAT_3_BYTES: usize = 286;
/// C17: at every level.
pub const WORD_BYTES: u32 = 320;
pub const OFFER_AT: u32 = 320;
pub const OFFER_BYTES: u32 = size_of::<StoredOffer>() as u32;
const _: () = assert!(size_of::<StoredSeat>() == WORD_BYTES as usize);
const _: () = assert!(WORD_BYTES <= OFFER_AT && OFFER_AT + OFFER_BYTES <= SEAT_BYTES);

/// One worker's one attempt to own a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bid {
    pub epoch: u32,
    /// Random. Rivals may bid the same epoch, and a bidder's leases change.
    pub token: u64,
}

impl Bid {
    pub fn new(epoch: u32) -> Bid {
        Bid { epoch, token: tenure_host::random() as u64 }
    }
}

/// C1: only the bidder that it names writes a root in this seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Promise {
    pub bid: Bid,
    /// The bidder's, on this seat's memory node. `None` if the partition is unowned.
    pub lease: Option<LeaseId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seat {
    pub stamp: u128,
    pub promise: Promise,
    pub root: Option<Root>,
    /// The boot in which it was made trusted. Zero once an owner has found that it no longer is.
    pub boot: u128,
    /// The index of its side log, which is on the same memory node.
    pub side_log: Option<u32>,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredPromise {
    epoch: U32,
    token: U64,
    lease_word: U32,
    /// Zero for no owner.
    lease_stamp: U128,
}

impl StoredPromise {
    fn new(Promise { bid, lease }: Promise) -> StoredPromise {
        let LeaseId { word, stamp } = lease.unwrap_or_default();
        let (epoch, token) = (bid.epoch.into(), bid.token.into());
        StoredPromise { epoch, token, lease_word: word.into(), lease_stamp: stamp.into() }
    }

    fn get(&self) -> Promise {
        let lease = LeaseId { word: self.lease_word.get(), stamp: self.lease_stamp.get() };
        let bid = Bid { epoch: self.epoch.get(), token: self.token.get() };
        Promise { bid, lease: (lease.stamp != 0).then_some(lease) }
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredSeat {
    stamp: U128,
    version: u8,
    has_root: u8,
    promise: StoredPromise,
    boot: U128,
    root: StoredRoot,
    /// One more than the index. Zero for none, as it is below level 5.
    side_log: U32,
    check: U64,
}

impl Seat {
    /// C2: a seat from before a restart may be from an old disk.
    pub fn is_trusted_in(&self, boot: u128) -> bool {
        self.root.is_some() && (self.boot == boot || hooks::sabotaged("C2.trust"))
    }

    /// S2: what may replace a seat has a stamp of its own.
    pub fn restamped(self) -> Seat {
        Seat { stamp: tenure_host::random(), ..self }
    }

    pub fn encode(&self, partition: PartitionId) -> Bytes {
        let mut stored = StoredSeat {
            stamp: self.stamp.into(),
            version: self.root.map_or(OLDEST_LEVEL, |root| root.level),
            has_root: self.root.is_some().into(),
            promise: StoredPromise::new(self.promise),
            boot: self.boot.into(),
            root: self.root.map_or_else(StoredRoot::new_zeroed, Into::into),
            side_log: self.side_log.map_or(0, |index| index + 1).into(),
            check: U64::ZERO,
        };
        sign(stored.as_mut_bytes(), partition.into());
        Bytes::copy_from_slice(stored.as_bytes())
    }

    /// `None` if it is damaged. One that is newer stops the worker (C17).
    pub fn read(pool: &Pool, bytes: &[u8], partition: PartitionId) -> Option<Seat> {
        let seat = Seat::decode(bytes, partition);
        if seat.is_none() {
            meet_level_of(bytes, partition.into(), pool);
        }
        seat
    }

    fn decode(bytes: &[u8], partition: PartitionId) -> Option<Seat> {
        let mut stored = StoredSeat::read_from_bytes(bytes).ok()?;
        if stored.version == FORMAT_3_VERSION && is_signed(&bytes[..FORMAT_3_BYTES], partition.into()) {
            stored.as_mut_bytes()[FORMAT_3_BYTES - CHECK_BYTES..].fill(0);
            stored.version = OLDEST_LEVEL;
        } else if !is_signed(bytes, partition.into()) {
            return None;
        }
        (OLDEST_LEVEL..=newest_level()).contains(&stored.version).then(|| Seat {
            stamp: stored.stamp.get(),
            promise: stored.promise.get(),
            root: (stored.has_root != 0).then(|| Root::from_stored(&stored.root, stored.version)),
            boot: stored.boot.get(),
            side_log: stored.side_log.get().checked_sub(1),
        })
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredOffer {
    stamp: U128,
    promise: StoredPromise,
    check: U64,
}

/// An offer is the promise that its maker would like the present owner to write in this seat.
pub fn encode_offer(promise: Promise, partition: PartitionId) -> Bytes {
    let stamp = tenure_host::random().into();
    let mut stored = StoredOffer { stamp, promise: StoredPromise::new(promise), check: U64::ZERO };
    sign(stored.as_mut_bytes(), partition.into());
    Bytes::copy_from_slice(stored.as_bytes())
}

pub fn decode_offer(bytes: &[u8], partition: PartitionId) -> Option<Promise> {
    let stored = StoredOffer::ref_from_bytes(bytes).ok()?;
    is_signed(bytes, partition.into()).then(|| stored.promise.get())
}
