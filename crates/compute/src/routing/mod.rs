//! Where work goes, and in what order.

mod again;
mod ask;
mod changes;
mod destination;
mod doubts;
mod stalls;
mod submit;

pub use again::send_again;
pub use ask::{MALFORMED_REPLY, ask, ask_unless, probe};
pub use changes::{connect_to_watched_nodes, follow_changes};
pub use destination::{redirect, relay_for};
pub use doubts::answer_doubts;
pub use stalls::{
    BEFORE_ANY_TIME_OUT, HALF_CLOSE, STALE, has_closed_early, is_given_up, retry_stalled_lanes,
};
pub use submit::submit;
