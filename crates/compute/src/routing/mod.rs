//! Where work goes, and in what order.

mod ask;
mod changes;
mod destination;
mod stalls;
mod submit;

pub use ask::{MALFORMED_REPLY, ask};
pub use changes::{connect_to_watched_nodes, follow_changes};
pub use destination::{redirect, relay_for};
pub use stalls::retry_stalled_lanes;
pub use submit::submit;
