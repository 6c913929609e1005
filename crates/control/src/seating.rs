//! Which memory nodes hold the seats of which partitions.

use std::collections::BTreeSet;
use std::ops::Range;

use tenure_pool::{MemberId, Members, PartitionId, Pool};

#[derive(Debug, PartialEq, Eq)]
pub struct Seating {
    /// In order, with no gaps.
    pub runs: Vec<(Range<PartitionId>, Members)>,
    /// How many of a partition's seats decide.
    pub majority: usize,
}

impl Seating {
    pub fn of(pool: &Pool) -> Seating {
        let mut runs: Vec<(Range<PartitionId>, Members)> = Vec::new();
        for partition in 0..pool.layout().partitions as PartitionId {
            let seats = pool.seats(partition);
            match runs.last_mut() {
                Some((run, same)) if *same == seats => run.end += 1,
                _ => runs.push((partition..partition + 1, seats)),
            }
        }
        Seating { runs, majority: pool.majority() }
    }

    /// False once a memory node's seats have gone to others.
    pub fn is_current(&self, pool: &Pool) -> bool {
        self.runs.iter().all(|(run, seats)| pool.seats(run.start) == *seats)
    }

    pub fn index_of(&self, partition: PartitionId) -> usize {
        self.runs.partition_point(|(run, _)| run.end <= partition)
    }

    /// The partition's seats, and the run of partitions that share them.
    pub fn around(&self, partition: PartitionId) -> (Range<PartitionId>, &Members) {
        let (run, seats) = &self.runs[self.index_of(partition)];
        (run.clone(), seats)
    }

    pub fn members_of(&self, partitions: impl Iterator<Item = PartitionId>) -> BTreeSet<MemberId> {
        let runs = BTreeSet::from_iter(partitions.map(|partition| self.index_of(partition)));
        runs.into_iter().flat_map(|index| self.runs[index].1.iter().copied()).collect()
    }
}
