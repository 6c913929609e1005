//! Where work goes, and in what order.

mod ask;
mod bars;
pub mod catalog;
mod changes;
mod destination;
mod doubts;
mod given_up;
mod relaying;
mod stalls;
mod submit;

use std::rc::Rc;

use tenure_host::spawn;

use crate::state::Front;

pub use ask::{MALFORMED_REPLY, ask, ask_as, ask_for, ask_in, ask_with, probe};
pub use changes::{connect_to_watched_nodes, follow_presences, follow_routes};
pub use destination::{is_expected_soon, moved, redirect, relay_for};
pub use given_up::{HELD_FOR_THE_GONE, STALE, is_given_up, leaves_too_late};
pub use relaying::{relay, submit_shared};
pub use submit::{FULL_BATCH, note_batch_grown, submit, way_out};

pub fn start(front: &Rc<Front>) {
    spawn(bars::keep_up_to_date(front.clone()));
    spawn(submit::run_batches(front.clone()));
    spawn(stalls::retry_stalled_lanes(front.clone()));
    spawn(doubts::answer_doubts(front.clone()));
}
