//! The control plane. It only gives advice: authority is decided in the pool, partition by partition, so
//! two planners, or none, cost time and never a right answer.
//!
//! Workers never talk to one another here. Everything passes through the first three memory nodes:
//!
//! ```text
//!  each worker                          the pool                      one elected worker
//!  meter -> heartbeat  --beats-->   board: a cell a worker  --reads-->  census  \
//!  steward -> Holder   --moves-->   roots                   --reads-->  survey   > planner
//!  follower -> View    <--polls--   plan log                <-appends-- publisher/
//! ```

mod board;
mod control;
mod follower;
mod holder;
mod inspect;
mod meter;
mod plan;
mod planner;
mod reach;
mod second_opinion;
mod shares;
mod split;
mod stalls;
mod steward;
#[cfg(test)]
mod testing;
mod ticker;
mod view;
mod vigil;
mod worker;

pub use board::report::{Effort, Rate, Report, Stall, StallLevel};
pub use control::{AddressTooLong, Control, Stats};
pub use holder::Holder;
pub use inspect::{Overview, inspect};
pub use shares::{LONGEST_PAUSE, NoShares, Share, Shares};
use tenure_pool::PartitionId;
pub use view::{Node, Route, View};
pub use worker::{CellId, Identity, MAX_ADDRESS_BYTES, NodeId, Seat, State, Worker};
