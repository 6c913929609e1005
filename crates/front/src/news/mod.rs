//! Feeds of news from owners, for clients that have subscribed or are blocked, and the way out for messages.

mod checking;
mod events;
mod following;
mod hearing;
mod publishing;
mod tuning;

use std::rc::Rc;

use tenure_host::spawn;

pub use self::events::{await_setting, set_events};
pub use self::following::{end_when_left_behind, redirect_for, unsettled_until};
pub use self::hearing::{hear, note_break, room_for_news};
pub use self::publishing::{inherit_doubt, publish};
pub use self::tuning::{Confirmations, is_everywhere, partitions_of, set_topic, tell_owner};
use crate::state::Front;

pub fn start(front: &Rc<Front>) {
    spawn(checking::look_after_feeds(front.clone()));
    spawn(events::follow_setting(front.clone()));
    spawn(publishing::publish_for_committed(front.clone()));
}
