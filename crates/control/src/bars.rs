//! M6: the slots that a worker could take only at its clients' cost.
//!
//! A connection never serves a slot that it has redirected (S16). If the slot comes back, the connection is closed, and
//! all its other keys wait for up to half a second meanwhile. So partitions go to other workers where they can.

use serde::{Deserialize, Serialize};
use tenure_pool::{PartitionId, Pool};

const PARTS: usize = u128::BITS as usize;

/// One bit for each of 128 equal runs of slots, lowest first: whether an open connection has refused a slot in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bars(pub u128);

impl Bars {
    /// C25: those whose middles have no copy in this worker's zone.
    pub(crate) fn of_far_partitions(pool: &Pool) -> Bars {
        let middle =
            |part: usize| ((2 * part + 1) * pool.layout().partitions as usize / (2 * PARTS)) as PartitionId;
        Bars((0..PARTS).filter(|&part| pool.is_far_from(middle(part))).map(|part| 1 << part).sum())
    }

    /// Of so many `partitions` in all.
    pub fn cover(self, partition: usize, partitions: usize) -> bool {
        let mut parts = partition * PARTS / partitions..((partition + 1) * PARTS).div_ceil(partitions);
        self.0 != 0 && parts.any(|part| self.0 >> part & 1 == 1)
    }

    #[cfg(test)]
    pub fn add(&mut self, partition: usize, partitions: usize) {
        self.0 |= 1 << (partition * PARTS / partitions);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bar_covers_the_partitions_that_share_its_slots() {
        let covered =
            |partitions| Vec::from_iter((0..partitions).filter(|&it| Bars(1 << 127).cover(it, partitions)));
        assert_eq!([1, 8, 256].map(covered), [vec![0], vec![7], vec![254, 255]]);
    }
}
