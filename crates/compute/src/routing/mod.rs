//! Where work goes, and in what order.

mod ask;
mod changes;
mod destination;
mod stalls;
mod submit;

pub use ask::{MALFORMED_REPLY, ask};
pub use changes::{follow_changes, keep_watch};
pub use destination::{redirect, relay_for};
pub use stalls::tend_stalled_lanes;
pub use submit::submit;
