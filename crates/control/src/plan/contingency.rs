//! What a plan provides for failures (M22 to M24). It is in the plan because the planner may be among those that fail.

use serde::{Deserialize, Serialize};
use tenure_pool::checksum;

use crate::board::report::Report;
use crate::worker::{CellId, Zone};

/// Where a partition was before its owner failed. It outlives that worker and its cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Home {
    /// A checksum of the advertised one.
    address: u32,
    pub zone: Zone,
}

impl Home {
    pub fn of(report: &Report) -> Home {
        Home {
            address: checksum(report.identity.address.as_bytes()) as u32,
            zone: report.zone.unwrap_or_default(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provision {
    /// It has the first turn to take over.
    pub heir: Option<CellId>,
    /// Only while the partition is away from it.
    pub home: Option<Home>,
}

/// Empty while any worker's release would ignore it: that one would not wait for a planned heir, nor keep this current as planner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contingency {
    /// By partition.
    pub provisions: Vec<Provision>,
    /// No levelling is under way or owed, so a new planner need not begin one.
    pub is_level: bool,
}

impl Contingency {
    pub fn empty(partitions: usize) -> Contingency {
        Contingency { provisions: vec![Provision::default(); partitions], is_level: false }
    }
}
