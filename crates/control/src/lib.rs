//! The control plane. It only gives advice: authority is decided in the pool, partition by partition, so a wrong
//! takeover, two planners or none cost time and never a right answer.
//!
//! Workers only check here that they can `reach` one another. All that they have to say passes through the memory nodes:
//!
//! ```text
//!  each worker                       the pool                           one thread of one node
//!  succession <-beats, seats->  each partition's seats  ----reads--->  survey  \
//!  meter      ----reports---->  the keepers' board      ----reads--->  membership   > planner
//!  follower   <----polls------  the keepers' plan log   <--appends---  publisher/
//! ```
//!
//! `succession` alone decides who takes over. `control_loop` drives it, and the `mover` does what it and the plan ask.

mod bars;
mod board;
mod control;
mod control_loop;
mod corrections;
#[cfg(test)]
mod elections;
mod follower;
mod hold_ups;
mod holder;
mod inspect;
mod intake;
mod listers;
mod meter;
mod mover;
mod plan;
mod planner;
mod promptness;
mod reach;
mod rotation;
mod rounds;
mod seating;
mod shared;
mod slow_members;
mod succession;
#[cfg(test)]
mod testing;
mod view;
mod worker;

pub use bars::Bars;
pub use board::report::{Dispute, Effort, Limit, Rate, Report};
pub use control::{AddressTooLong, Control};
pub use holder::Holder;
pub use inspect::{Overview, inspect};
pub use planner::{PlannerHandle, PlannerThread};
pub use promptness::{Delay, Promptness};
pub use reach::Reach;
pub use shared::Stats;
pub use tenure_partition::Intent;
pub use view::{Lister, Node, Route, View};
pub use worker::{CellId, Identity, MAX_ADDRESS_BYTES, NodeId, Occupant, ProcessId, State, Worker};
