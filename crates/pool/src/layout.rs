//! Where everything lies. Every member has the same layout, and differs only in its number of segments.
//!
//! ```text
//! superblock | directory | notes | lease words | board cells | planner word | plan | roots | reserve | segments
//! ```

use std::ops::Range;
use std::time::Duration;

use crate::records::{ENTRY_BYTES, FORMAT_VERSION, NOTE_BYTES, STRIPED_VERSION, SUPERBLOCK_BYTES};
use crate::{MemberId, PartitionId};

pub const SLOTS: u32 = 16384;
pub const STAMP_BYTES: u32 = 16;
pub const ROOT_BYTES: u32 = 192;
pub const RESERVE_BYTES: u32 = 8192;
pub const CELL_BYTES: u32 = 256;
const PLANNER_BYTES: u32 = 256;
const ALIGNMENT: u64 = 4096;
/// How many homes a run of partitions is dealt round, in a striped pool.
const STRIPE_WIDTH: u32 = 8;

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
    pub lease: Duration,
    /// The members that `init` was given. Only they are homes.
    pub founders: u32,
    pub member_limit: u32,
    /// True of pools that release 0.1.0 made, which deal their partitions round stripes of homes.
    pub is_striped: bool,
}

impl std::fmt::Debug for Layout {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Layout { partitions, segment_bytes, cells, hash_bits, lease, .. } = self;
        write!(
            formatter,
            "{partitions} partitions, segments of {segment_bytes} bytes, {cells} cells, {hash_bits} hash \
             bits, a lease of {lease:?}"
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
    pub fn format_version(&self) -> u32 {
        if self.is_striped { STRIPED_VERSION } else { FORMAT_VERSION }
    }

    pub(crate) fn directory(&self) -> Words {
        Words { address: SUPERBLOCK_BYTES.into(), count: self.member_limit, bytes_each: ENTRY_BYTES }
    }

    pub(crate) fn notes(&self) -> Words {
        self.directory().followed_by(self.member_limit, NOTE_BYTES)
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

    pub(crate) fn root_address(&self, index_on_home: u32) -> u64 {
        let (plan, length) = self.plan_area();
        (plan + u64::from(length)).next_multiple_of(ALIGNMENT) + u64::from(index_on_home * ROOT_BYTES)
    }

    pub(crate) fn reserve_address(&self) -> u64 {
        // Rounding in `homes` can give a member two more than its share.
        self.root_address(self.partitions / self.founders + 2).next_multiple_of(ALIGNMENT)
    }

    pub(crate) fn segment_address(&self, index: u32) -> u64 {
        self.reserve_address() + u64::from(RESERVE_BYTES) + u64::from(index) * u64::from(self.segment_bytes)
    }

    pub(crate) fn segments_in(&self, size: u64) -> u32 {
        let count = size.saturating_sub(self.segment_address(0)) / u64::from(self.segment_bytes);
        u32::try_from(count).unwrap_or(u32::MAX)
    }

    /// Each partition's home, and its place among that home's roots.
    ///
    /// Each founder has one run of partitions. Workers own runs too, so each has few homes, and its frames fill.
    pub(crate) fn homes(&self) -> Vec<(MemberId, u16)> {
        if self.is_striped {
            return self.striped_homes();
        }
        let first_partition = |member: u32| (member * self.partitions).div_ceil(self.founders);
        let run = |member| {
            let places = 0..first_partition(member + 1) - first_partition(member);
            places.map(move |place| (MemberId(member as u16), place as u16))
        };
        (0..self.founders).flat_map(run).collect()
    }

    /// The founders are cut into stripes, and each stripe deals a run of partitions round its members.
    fn striped_homes(&self) -> Vec<(MemberId, u16)> {
        let stripes = self.founders.div_ceil(STRIPE_WIDTH);
        let first_member = |stripe| stripe * self.founders / stripes;
        let first_partition = |stripe| first_member(stripe) * self.partitions / self.founders;
        (0..stripes)
            .flat_map(|stripe| {
                let (first, width) = (first_member(stripe), first_member(stripe + 1) - first_member(stripe));
                (0..first_partition(stripe + 1) - first_partition(stripe))
                    .map(move |dealt| (MemberId((first + dealt % width) as u16), (dealt / width) as u16))
            })
            .collect()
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
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn layout(partitions: u32, founders: u32) -> Layout {
        Layout {
            pool_id: 1,
            partitions,
            segment_bytes: 4096,
            cells: 7,
            plan_bytes: 4096,
            hash_key: [0; 16],
            hash_bits: 20,
            lease: Duration::from_millis(250),
            founders,
            member_limit: 256,
            is_striped: false,
        }
    }

    #[test]
    fn every_root_has_its_own_place_before_the_reserve() {
        for (founders, is_striped) in (1..=256).flat_map(|founders| [(founders, false), (founders, true)]) {
            for partitions in (0..=14).map(|bits| 1 << bits) {
                let layout = Layout { is_striped, ..layout(partitions, founders) };
                let homes = layout.homes();
                assert_eq!(homes.iter().collect::<BTreeSet<_>>().len(), partitions as usize);
                let last = homes.iter().map(|&(_, index)| u32::from(index)).max().unwrap();
                assert!(layout.root_address(last + 1) <= layout.reserve_address());
                assert!(homes.iter().all(|(home, _)| u32::from(home.0) < founders));
                assert_eq!(layout.segment_address(3) % ALIGNMENT, 0);
            }
        }
    }

    #[test]
    fn a_run_of_partitions_touches_a_few_homes() {
        for (founders, expected) in [(1, 1..=1), (4, 1..=2), (33, 1..=2), (256, 3..=4)] {
            for run in layout(16384, founders).homes().chunks(170).filter(|run| run.len() == 170) {
                let touched = run.iter().map(|(home, _)| home).collect::<BTreeSet<_>>().len();
                assert!(expected.contains(&touched), "{touched} homes among {founders}");
            }
        }
    }

    #[test]
    fn a_striped_pool_keeps_its_homes() {
        let homes = Layout { is_striped: true, ..layout(16, 9) }.homes();
        let members: Vec<_> = homes.iter().map(|(home, _)| home.0).collect();
        assert_eq!(members, [0, 1, 2, 3, 0, 1, 2, 4, 5, 6, 7, 8, 4, 5, 6, 7]);
    }

    #[test]
    fn slots_and_partitions_agree() {
        for layout in [layout(1, 1), layout(64, 1), layout(16384, 1)] {
            assert!((0..SLOTS as u16).all(|slot| layout.slots_of(layout.partition_of(slot)).contains(&slot)));
        }
    }
}
