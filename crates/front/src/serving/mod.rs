//! The tasks that serve client connections.
//!
//! Three tasks do the work for all of a front's connections: one visits those that have something to read, in
//! rotation, one does so for new ones, and one writes at the end of each turn.
//! A connection's own task only runs its timers, and waits for a full socket.
//! So a turn's length is bounded however many clients are busy, and none of them can starve another.

mod accepting;
mod admitting;
mod anonymous;
mod backlog;
mod gets;
mod late;
mod overflow;
mod pacing;
mod reading;
mod retiring;
mod waking;
mod writing;

use std::rc::Rc;

use tenure_host::spawn;

use crate::state::Front;

pub use accepting::accept;
pub use overflow::turn_all_away;
pub use retiring::retire_all;

pub fn start(front: &Rc<Front>) {
    for rotation in 0..front.clients.rotations.len() {
        spawn(reading::read_requests(front.clone(), rotation));
    }
    spawn(admitting::admit_those_waiting(front.clone()));
    spawn(writing::write_replies(front.clone()));
    spawn(pacing::find_slow_clients(front.clone()));
    spawn(waking::judge_pauses(front.clone()));
    if front.config.acl.has_file() {
        spawn(crate::commands::follow_users(front.clone()));
    }
    if !front.config.passwords.is_empty() || front.config.acl.has_file() {
        spawn(anonymous::close_overdue(front.clone()));
    }
}
