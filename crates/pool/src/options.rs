//! What `init` may be told, what it chooses otherwise, and what it refuses.

use std::ops::RangeInclusive;

use tenure_verbs::MAX_VERB_BYTES;

use crate::{AdminError, Layout, PoolName, SLOTS};

/// Room for a member's reserve and some data beside it.
const MIN_SEGMENTS_PER_MEMBER: u32 = 32;
const MIN_SEGMENTS_PER_PARTITION: u64 = 8;
/// Enough for segments of 128 KiB. A disk takes nearly as long over a smaller one.
const BYTES_PER_PARTITION: u64 = 20_000_000;
/// A smaller pool gets smaller partitions, so that more nodes can share it: up to so many, while each has so many bytes.
const FOR_A_FLEET: (u64, u64) = (128, 10_000_000);
const FOR_A_FEW_NODES: (u64, u64) = (16, 4_000_000);
/// About five segments of each partition are part empty or in reserve, which must be a small share.
const SEGMENTS_PER_PARTITION: u64 = 128;
/// A lookup may read every record that has its hash, and hash tags can put the whole pool in one partition.
const MOST_BYTES_PER_HASH: u64 = 16 << 20;
const BYTES_PER_CELL: u64 = 4 << 20;

/// The settings that are fixed for the life of a pool. `None` is chosen from the pool's size.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// This alone can be changed later.
    pub name: Option<PoolName>,
    pub partitions: Option<u32>,
    pub segment_bytes: Option<u32>,
    /// The most workers (threads of compute nodes) that can be in the cluster at once.
    pub cells: Option<u32>,
    /// The room for the planner's log of plans.
    pub plan_bytes: Option<u32>,
    /// Of each segment. Two need three memory nodes.
    pub copies: u32,
    /// Each founder's zone, or none. Copies are kept in different zones, or else on different hosts.
    pub zones: Vec<String>,
    pub hash_bits: Option<u32>,
    /// The most memory nodes that the pool can ever have.
    pub member_limit: u32,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            name: None,
            partitions: None,
            segment_bytes: None,
            cells: None,
            plan_bytes: None,
            copies: 2,
            zones: Vec::new(),
            hash_bits: None,
            member_limit: 256,
        }
    }
}

impl Options {
    /// Lays out a pool whose founding members have these sizes.
    pub(crate) fn lay_out(&self, sizes: &[u64]) -> Result<Layout, AdminError> {
        within("the member limit", self.member_limit, 1..=256)?;
        within("the number of memory nodes", sizes.len(), 1..=self.member_limit as usize)?;
        within("the number of copies", self.copies, 1..=2)?;
        if self.copies == 2 && sizes.len() < 3 {
            return Err(AdminError::Invalid(format!(
                "two copies need three memory nodes or more, and this pool has {}; add some, or give --copies 1",
                sizes.len()
            )));
        }
        if ![0, sizes.len()].contains(&self.zones.len()) {
            return Err(AdminError::Invalid("name one zone for each memory node, or none".into()));
        }
        let bytes = self.bytes_of_a_copy(sizes);
        let cells =
            self.cells.unwrap_or((bytes / BYTES_PER_CELL).next_power_of_two().clamp(256, 4096) as u32);
        within("the number of cells", cells, 1..=16384)?;

        if let Some(partitions) = self.partitions {
            return self.lay_out_with(sizes, cells, partitions);
        }
        let up_to = |(most, bytes_each): (u64, u64)| (bytes / bytes_each).clamp(1, most);
        let few = if self.segment_bytes.is_some() { FOR_A_FEW_NODES.0 } else { up_to(FOR_A_FEW_NODES) };
        let least = few.max(up_to(FOR_A_FLEET));
        let mut partitions = 1 << (bytes / BYTES_PER_PARTITION).clamp(least, SLOTS.into()).ilog2();
        loop {
            match self.lay_out_with(sizes, cells, partitions) {
                Err(_) if partitions > 1 => partitions /= 2,
                outcome => return outcome,
            }
        }
    }

    fn bytes_of_a_copy(&self, sizes: &[u64]) -> u64 {
        sizes.iter().sum::<u64>() / u64::from(self.copies)
    }

    fn lay_out_with(&self, sizes: &[u64], cells: u32, partitions: u32) -> Result<Layout, AdminError> {
        power_of_two("the number of partitions", partitions, 1..=SLOTS)?;
        let partition_bytes = self.bytes_of_a_copy(sizes) / u64::from(partitions);
        let segment_bytes = self
            .segment_bytes
            .unwrap_or(1 << (partition_bytes / SEGMENTS_PER_PARTITION).clamp(32 << 10, 128 << 10).ilog2());
        power_of_two("the segment size", segment_bytes, 4 << 10..=1 << 20)?;
        // Eight bits more than it takes to number a partition's smallest records.
        let (records, bytes_to_hash) = (partition_bytes / 64, self.bytes_of_a_copy(sizes));
        let hash_bits = self.hash_bits.unwrap_or((records.max(1).ilog2() + 8).clamp(20, 32));
        let least_bits = bytes_to_hash.div_ceil(MOST_BYTES_PER_HASH).next_power_of_two().ilog2().clamp(1, 20);
        within("the number of hash bits, in a pool of this size,", hash_bits, least_bits..=32)?;
        let plan_bytes =
            self.plan_bytes.unwrap_or((512 * cells + 64 * partitions).clamp(256 << 10, MAX_VERB_BYTES));
        within("the size of the plan area", plan_bytes, 4 << 10..=MAX_VERB_BYTES)?;
        let layout = Layout {
            pool_id: tenure_host::random(),
            partitions,
            segment_bytes,
            cells,
            plan_bytes,
            hash_key: tenure_host::random().to_le_bytes(),
            hash_bits,
            copies: self.copies,
            founders: sizes.len() as u32,
            member_limit: self.member_limit,
            ring: sizes.len() as u32,
        };
        sizes.iter().try_for_each(|&size| check_member_size(&layout, size))?;
        let segments: u64 = sizes.iter().map(|&size| u64::from(layout.segments_in(size))).sum();
        if segments < layout.least_segments() {
            let each = layout.least_segments() / u64::from(partitions);
            return Err(AdminError::Invalid(format!(
                "{partitions} partitions need {each} segments each, and the pool has \
                 {segments} in all; use fewer partitions, smaller segments or larger memory nodes"
            )));
        }
        Ok(layout)
    }
}

impl Layout {
    /// Over all members.
    pub fn least_segments(&self) -> u64 {
        u64::from(self.partitions * self.copies) * MIN_SEGMENTS_PER_PARTITION
    }
}

pub(crate) fn check_member_size(layout: &Layout, size: u64) -> Result<(), AdminError> {
    let least = layout.segment_address(MIN_SEGMENTS_PER_MEMBER + layout.seat_pages() - 1);
    if size < least {
        return Err(AdminError::Invalid(format!(
            "a memory node of {size} bytes is too small: this pool needs at least {least} bytes on each"
        )));
    }
    Ok(())
}

fn within<T: PartialOrd + std::fmt::Debug>(
    what: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), AdminError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(AdminError::Invalid(format!(
        "{what} must be from {:?} to {:?}, not {value:?}",
        range.start(),
        range.end()
    )))
}

fn power_of_two(what: &str, value: u32, range: RangeInclusive<u32>) -> Result<(), AdminError> {
    within(what, value, range)?;
    if value.is_power_of_two() {
        return Ok(());
    }
    Err(AdminError::Invalid(format!("{what} must be a power of two, not {value}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_and_segments_grow_with_the_pool() {
        for (members, mebibytes, partitions, segment_kibibytes) in [
            (1, 16, 4, 32),
            (4, 18, 16, 32),
            (4, 400, 128, 64),
            (4, 725, 128, 128),
            (4, 2048, 256, 128),
            (64, 65536, 16384, 128),
        ] {
            let lay_out = async move {
                Options { copies: 1, ..Options::default() }.lay_out(&vec![mebibytes << 20; members])
            };
            let layout = tenure_host::os::block_on(lay_out).unwrap().unwrap();
            assert_eq!((layout.partitions, layout.segment_bytes), (partitions, segment_kibibytes << 10));
        }
    }
}
