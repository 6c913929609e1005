//! Where everything lies. Every member has the same layout, and differs only in its number of segments.
//!
//! ```text
//! superblock | directory | notes | lease words | board cells | planner word | plan | notice | seat index | reserve | segments
//! ```

use std::ops::Range;

use crate::PartitionId;
use crate::records::{BALLOT_BYTES, ENTRY_BYTES, NOTE_BYTES, SUPERBLOCK_BYTES};

pub const SLOTS: u32 = 16384;
pub const STAMP_BYTES: u32 = 16;
/// Formats 1 and 2 kept roots of this size where the notice and the seat index are. No segment has moved since.
pub(crate) const ROOT_BYTES: u32 = 192;
pub(crate) const NOTICE_BYTES: u32 = 64;
pub const RESERVE_BYTES: u32 = 8192;
pub const CELL_BYTES: u32 = 256;
const PLANNER_BYTES: u32 = 256;
const ALIGNMENT: u64 = 4096;

/// What `init` fixed for the life of the pool.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Layout {
    pub pool_id: u128,
    pub partitions: u32,
    pub segment_bytes: u32,
    pub cells: u32,
    pub plan_bytes: u32,
    /// Keys the hash of users' keys, so that nobody can choose keys that collide.
    pub hash_key: [u8; 16],
    pub hash_bits: u32,
    /// Of each segment: 1 or 2.
    pub copies: u32,
    /// The members that `init` was given.
    pub founders: u32,
    pub member_limit: u32,
    /// How many of the first members share the seats: the founders, or all that there were at a migration.
    pub ring: u32,
}

impl std::fmt::Debug for Layout {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Layout { partitions, segment_bytes, cells, hash_bits, copies, .. } = self;
        write!(
            formatter,
            "{partitions} partitions, segments of {segment_bytes} bytes, {cells} cells, {hash_bits} hash \
             bits, {copies} copies"
        )
    }
}

/// An array of words that each begin with a stamp.
#[derive(Clone, Copy)]
pub(crate) struct Words {
    pub address: u64,
    pub count: u32,
    pub bytes_each: u32,
}

impl Words {
    pub fn at(&self, index: u32) -> u64 {
        self.address + u64::from(index) * u64::from(self.bytes_each)
    }

    fn followed_by(&self, count: u32, bytes_each: u32) -> Words {
        Words { address: self.at(self.count).next_multiple_of(bytes_each.into()), count, bytes_each }
    }
}

impl Layout {
    /// Of each partition.
    pub fn seats(&self) -> usize {
        2 * self.copies as usize - 1
    }

    pub(crate) fn directory(&self) -> Words {
        Words { address: SUPERBLOCK_BYTES.into(), count: self.member_limit, bytes_each: ENTRY_BYTES }
    }

    pub(crate) fn notes(&self) -> Words {
        self.directory().followed_by(self.member_limit, NOTE_BYTES)
    }

    /// With two copies there are no notes, and their last bytes hold the ballot.
    pub(crate) fn ballot_address(&self) -> u64 {
        assert!(self.member_limit * NOTE_BYTES >= BALLOT_BYTES, "the notes have no room for a ballot");
        self.notes().at(self.member_limit) - u64::from(BALLOT_BYTES)
    }

    pub(crate) fn lease_words(&self) -> Words {
        self.notes().followed_by(self.cells, STAMP_BYTES)
    }

    /// The cells, the planner word and the start of the plan, which are all one cell apart.
    pub(crate) fn board(&self) -> Words {
        const { assert!(PLANNER_BYTES == CELL_BYTES) };
        self.lease_words().followed_by(self.cells + 2, CELL_BYTES)
    }

    pub(crate) fn plan_area(&self) -> (u64, u32) {
        (self.board().at(self.cells + 1), self.plan_bytes)
    }

    /// A word by which operators' commands speak to running workers.
    pub(crate) fn notice_address(&self) -> u64 {
        let (plan, length) = self.plan_area();
        (plan + u64::from(length)).next_multiple_of(ALIGNMENT)
    }

    pub(crate) fn seat_index_address(&self) -> u64 {
        self.notice_address() + u64::from(NOTICE_BYTES)
    }

    pub(crate) fn reserve_address(&self) -> u64 {
        let roots = (self.partitions / self.founders + 2) * ROOT_BYTES;
        (self.notice_address() + u64::from(roots)).next_multiple_of(ALIGNMENT)
    }

    pub(crate) fn segment_address(&self, index: u32) -> u64 {
        self.reserve_address() + u64::from(RESERVE_BYTES) + u64::from(index) * u64::from(self.segment_bytes)
    }

    pub fn segments_in(&self, size: u64) -> u32 {
        let count = size.saturating_sub(self.segment_address(0)) / u64::from(self.segment_bytes);
        // An index's top bit is a flag.
        count.min(i32::MAX as u64) as u32
    }

    pub fn partition_of(&self, slot: u16) -> PartitionId {
        (u32::from(slot) * self.partitions / SLOTS) as PartitionId
    }

    pub fn slots_of(&self, partition: PartitionId) -> Range<u16> {
        let width = (SLOTS / self.partitions) as u16;
        partition * width..(partition + 1) * width
    }
}

#[cfg(test)]
impl Layout {
    pub(crate) fn example() -> Layout {
        Layout {
            pool_id: 1,
            partitions: 1,
            segment_bytes: 4096,
            cells: 7,
            plan_bytes: 4096,
            hash_key: [0; 16],
            hash_bits: 20,
            copies: 1,
            founders: 1,
            member_limit: 256,
            ring: 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn layout(partitions: u32, founders: u32) -> Layout {
        Layout { partitions, founders, ..Layout::example() }
    }

    #[test]
    fn the_seat_index_fits_before_the_reserve() {
        for founders in 1..=256 {
            for layout in (0..=14).map(|bits| layout(1 << bits, founders)) {
                let end = layout.seat_index_address() + u64::from(layout.seat_index_bytes());
                assert!(end <= layout.reserve_address());
                assert_eq!(layout.segment_address(3) % ALIGNMENT, 0);
            }
        }
    }

    #[test]
    fn slots_and_partitions_agree() {
        for layout in [layout(1, 1), layout(64, 1), layout(16384, 1)] {
            assert!((0..SLOTS as u16).all(|slot| layout.slots_of(layout.partition_of(slot)).contains(&slot)));
        }
    }
}
