//! Feeds of news from owners, for clients that have subscribed or are blocked, and the way out for messages.

mod hearing;
mod publishing;
mod tuning;

use std::rc::Rc;

use tenure_host::spawn;

pub use self::hearing::{hear, note_break};
pub use self::publishing::publish;
pub use self::tuning::{Confirmations, ask_for_events, is_everywhere, partitions_of, set_topic};
use crate::state::Front;

pub fn start(front: &Rc<Front>) {
    spawn(tuning::look_after_feeds(front.clone()));
    spawn(tuning::keep_events_coming(front.clone()));
    spawn(publishing::publish_for_committed(front.clone()));
}
