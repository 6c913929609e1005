//! Which partitions each node covers when a client sends `SCAN` or `FLUSHALL` to one node after another.
//!
//! If each covered what it owns, a partition could move from a node that is yet to be asked to one that is done. So
//! while any worker reports that it wants them, the plan carries fixed [`Shares`]. Partitions go on moving, and a node
//! reaches its share wherever that is served. No share ever shrinks while its node is in the slot map.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tenure_pool::PartitionId;

use crate::worker::CellId;

/// The longest that a client may pause between two calls, of which the first may be for the slot map.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Phase {
    Open,
    /// Unwanted for [`LONGEST_PAUSE`]. A worker must have them opened again before it uses them.
    Closing,
    /// Too many nodes have gone. Every client that was using them learns so within [`LONGEST_PAUSE`].
    Broken,
}

/// The order of the fields is the stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares {
    /// The version of the plan that they were drawn from.
    pub number: u64,
    /// How often they have grown, at most [`Shares::LAST_REVISION`].
    pub revision: u8,
    pub(crate) phase: Phase,
    /// Each run's first partition, and a worker of the node that covers it. Every node covers what a departed one did,
    /// because any of them may be the only one that a client has yet to ask.
    pub(crate) runs: Vec<(PartitionId, Option<CellId>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoShares {
    /// The planner has not answered yet.
    Pending,
    Broken,
}

impl Shares {
    pub const LAST_REVISION: u8 = 7;
}
