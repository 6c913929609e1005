//! The first bytes of every segment: who holds it.

use tenure_pool::{MemberId, PartitionId, Pool};
use zerocopy::little_endian::{U16, U32, U64, U128};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::{VERSION, is_signed, meet_level_of, sign};

pub const HEADER_BYTES: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// All zeros after the header, and anyone may claim it.
    Free,
    /// Free, but set aside for deletes and cleaning (S10).
    Reserved,
    Claimed {
        partition: PartitionId,
        epoch: u32,
    },
    /// Waiting for the one write that zeroes it, sent during this boot of its memory node (S9).
    Condemned {
        boot: u128,
    },
    /// A page of the member's table of seats, for good.
    Seats,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub stamp: u128,
    pub state: State,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Stored {
    stamp: U128,
    version: u8,
    state: u8,
    partition: U16,
    epoch: U32,
    boot: U128,
    check: U64,
}

impl Header {
    pub fn fresh(state: State) -> Header {
        Header { stamp: tenure_host::random(), state }
    }

    /// A fresh stamp for a use of the segment whose generation has been chosen.
    pub fn of_generation(generation: u64, state: State) -> Header {
        Header { stamp: tenure_host::random() << 64 | u128::from(generation), state }
    }

    pub fn generation(self) -> u64 {
        self.stamp as u64
    }

    pub fn encode(self, member: MemberId, index: u32) -> [u8; HEADER_BYTES] {
        let mut stored = Stored { stamp: self.stamp.into(), version: VERSION, ..Stored::new_zeroed() };
        match self.state {
            State::Free => stored.state = 1,
            State::Reserved => stored.state = 2,
            State::Claimed { partition, epoch } => {
                (stored.state, stored.partition, stored.epoch) = (3, partition.into(), epoch.into());
            }
            State::Condemned { boot } => (stored.state, stored.boot) = (4, boot.into()),
            State::Seats => stored.state = 5,
        }
        sign(stored.as_mut_bytes(), salt(member, index));
        zerocopy::transmute!(stored)
    }

    /// For whoever may replace a header that is damaged (C17).
    pub fn read(pool: &Pool, bytes: &[u8], member: MemberId, index: u32) -> Option<Header> {
        let header = Header::decode(bytes, member, index);
        if header.is_none() {
            meet_level_of(bytes, salt(member, index), pool);
        }
        header
    }

    pub fn decode(bytes: &[u8], member: MemberId, index: u32) -> Option<Header> {
        let stored = Stored::ref_from_bytes(bytes).ok().filter(|_| is_signed(bytes, salt(member, index)))?;
        let state = match (stored.version, stored.state) {
            (VERSION, 1) => State::Free,
            (VERSION, 2) => State::Reserved,
            (VERSION, 3) => State::Claimed { partition: stored.partition.get(), epoch: stored.epoch.get() },
            (VERSION, 4) => State::Condemned { boot: stored.boot.get() },
            (VERSION, 5) => State::Seats,
            _ => return None,
        };
        Some(Header { stamp: stored.stamp.get(), state })
    }
}

fn salt(member: MemberId, index: u32) -> u64 {
    u64::from(member.0) << 32 | u64::from(index)
}
