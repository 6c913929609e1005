//! The plan: the workers, where each partition is and where it is going, and the relays of hot slots.

pub mod contingency;
pub mod delta;
pub mod entry;
pub mod log;

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tenure_pool::PartitionId;

use crate::listers::Listers;
use crate::worker::{CellId, NodeId, Occupant, Worker};
use contingency::Contingency;

/// A term and a ballot.
pub type Election = (u32, u32);

/// Orders all plans, rival planners' included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    /// Counts elections.
    pub term: u32,
    /// Random, to rank two planners that won one term on different memory nodes.
    pub ballot: u32,
    /// Counts plans, across terms.
    pub sequence: u64,
}

impl Version {
    pub fn election(self) -> Election {
        (self.term, self.ballot)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The lease word that the planner last saw in the partition's seats.
    pub owner: Option<CellId>,
    /// The owner is to hand the partition to this worker. If there is no owner, this worker is to take it.
    pub target: Option<CellId>,
}

pub type Workers = BTreeMap<CellId, Rc<Worker>>;
/// S41: a node is named again, right after itself, each time that its weight is halved.
pub type Relays = BTreeMap<u16, Vec<NodeId>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    pub version: Version,
    pub planner: Option<Occupant>,
    pub workers: Rc<Workers>,
    pub placements: Vec<Placement>,
    pub relays: Relays,
    /// Whether workers should report [`crate::Holder::pool_work`] as load.
    pub counts_pool_work: bool,
    pub listers: Rc<Listers>,
    /// When all memory nodes last answered.
    pub is_pool_on_one_machine: bool,
    pub contingency: Rc<Contingency>,
}

impl Placement {
    /// The worker that is to take an unowned partition.
    pub fn appointee(self) -> Option<CellId> {
        self.target.filter(|_| self.owner.is_none())
    }
}

impl Plan {
    pub fn empty(partitions: usize) -> Plan {
        Plan {
            version: Version::default(),
            planner: None,
            workers: Rc::default(),
            placements: vec![Placement::default(); partitions],
            relays: Relays::new(),
            counts_pool_work: false,
            listers: Rc::default(),
            is_pool_on_one_machine: false,
            contingency: Rc::new(Contingency::empty(partitions)),
        }
    }

    pub fn placement(&self, partition: PartitionId) -> Placement {
        self.placements[usize::from(partition)]
    }

    /// The runs of partitions that have one owner. An unowned one counts as its target's.
    pub fn owners(&self) -> impl Iterator<Item = (Range<PartitionId>, Option<CellId>)> {
        let owner = |placement: &Placement| placement.owner.or(placement.target);
        self.placements.chunk_by(move |one, other| owner(one) == owner(other)).scan(0, move |end, run| {
            let first = std::mem::replace(end, *end + run.len() as PartitionId);
            Some((first..*end, owner(&run[0])))
        })
    }

    pub fn placements(&self) -> impl Iterator<Item = (PartitionId, Placement)> {
        (0..).zip(self.placements.iter().copied())
    }
}
