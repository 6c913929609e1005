//! Where a pool of one copy keeps each partition's root.

use crate::layout::ROOT_BYTES;
use crate::{Layout, MemberId, PartitionId};

const STRIPED_VERSION: u32 = 1;
const STRIPE_WIDTH: u32 = 8;

/// Format 1 cuts the founders into stripes, and each stripe deals a run of partitions round its members. Later ones
/// give each founder one run. The address is that of formats 1 and 2.
pub(super) fn home(layout: &Layout, version: u32, partition: PartitionId) -> (MemberId, u64) {
    let (Layout { founders, partitions, .. }, partition) = (*layout, u32::from(partition));
    let (member, place) = if version == STRIPED_VERSION {
        let stripes = founders.div_ceil(STRIPE_WIDTH);
        let first_member = |stripe| stripe * founders / stripes;
        let first_partition = |stripe| first_member(stripe) * partitions / founders;
        let stripe =
            (0..stripes).rfind(|&stripe| first_partition(stripe) <= partition).expect("one starts at 0");
        let (dealt, width) =
            (partition - first_partition(stripe), first_member(stripe + 1) - first_member(stripe));
        (first_member(stripe) + dealt % width, dealt / width)
    } else {
        let member = partition * founders / partitions;
        (member, partition - (member * partitions).div_ceil(founders))
    };
    (MemberId(member as u16), layout.notice_address() + u64::from(place * ROOT_BYTES))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn homes(version: u32, founders: u32) -> Vec<(u16, u64)> {
        let layout = Layout { partitions: 16, founders, ..Layout::example() };
        let place =
            |(member, address): (MemberId, u64)| (member.0, (address - layout.notice_address()) / 192);
        (0..16).map(|partition| place(home(&layout, version, partition))).collect()
    }

    #[test]
    fn format_1_deals_partitions_round_stripes() {
        let (members, places): (Vec<_>, Vec<_>) = homes(1, 9).into_iter().unzip();
        assert_eq!(members, [0, 1, 2, 3, 0, 1, 2, 4, 5, 6, 7, 8, 4, 5, 6, 7]);
        assert_eq!(places, [0, 0, 0, 0, 1, 1, 1, 0, 0, 0, 0, 0, 1, 1, 1, 1]);
    }

    #[test]
    fn format_2_gives_each_founder_a_run() {
        let runs =
            [(0, 6), (1, 5), (2, 5)].map(|(member, length)| (0..length).map(move |place| (member, place)));
        assert_eq!(homes(2, 3), Vec::from_iter(runs.into_iter().flatten()));
    }
}
