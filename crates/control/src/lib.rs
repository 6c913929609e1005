//! The control plane. It only gives advice: authority is decided in the pool, partition by partition.

mod holder;
mod plan;
mod view;
mod worker;

pub use holder::Holder;
pub use view::{Node, Route, View};
pub use worker::{CellId, Identity, MAX_ADDRESS_BYTES, NodeId, Seat, State, Worker};

type PartitionId = u16;
