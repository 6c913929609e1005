//! The plan: the workers, where each partition is and where it is going, and the relays of hot slots.

pub mod delta;
pub mod entry;
pub mod log;

use std::collections::BTreeMap;
use std::rc::Rc;

use serde::{Deserialize, Serialize};

use crate::{CellId, NodeId, PartitionId, Seat, Shares, Worker};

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
    pub fn election(self) -> (u32, u32) {
        (self.term, self.ballot)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transfer {
    /// The owner is to hand the partition over.
    Move { to: CellId },
    /// The heir is to take the partition, unless its root is past `epoch`.
    Takeover { heir: CellId, epoch: u32 },
}

impl Transfer {
    pub fn target(self) -> CellId {
        match self {
            Transfer::Move { to } => to,
            Transfer::Takeover { heir, .. } => heir,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The lease word that the planner last saw in the partition's root.
    pub owner: Option<CellId>,
    pub transfer: Option<Transfer>,
}

pub type Workers = BTreeMap<CellId, Rc<Worker>>;
pub type Relays = BTreeMap<u16, Vec<NodeId>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    pub version: Version,
    pub planner: Option<Seat>,
    pub workers: Rc<Workers>,
    pub placements: Vec<Placement>,
    pub relays: Relays,
    pub shares: Option<Rc<Shares>>,
}

impl Plan {
    pub fn empty(partitions: usize) -> Plan {
        Plan {
            version: Version::default(),
            planner: None,
            workers: Rc::default(),
            placements: vec![Placement::default(); partitions],
            relays: Relays::new(),
            shares: None,
        }
    }

    pub fn placements(&self) -> impl Iterator<Item = (PartitionId, Placement)> {
        (0..).zip(self.placements.iter().copied())
    }
}
