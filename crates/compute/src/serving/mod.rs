//! The tasks that serve client connections.
//!
//! Two tasks do the work for all of a worker's connections: one visits those that have something to read, in
//! rotation, and one writes at the end of each turn. A connection's own task only passes on its socket's
//! events. So a turn's length is bounded however many clients are busy, and none of them can starve another.

mod accepting;
mod anonymous;
mod backlog;
mod late;
mod overflow;
mod reading;
mod retiring;
mod waking;
mod writing;

use std::rc::Rc;

use tenure_host::spawn;

use crate::worker::Worker;

pub use accepting::{accept, next_connection};
pub use overflow::turn_away;
pub use retiring::retire_all;

pub fn start(worker: &Rc<Worker>) {
    spawn(reading::read_requests(worker.clone()));
    spawn(writing::write_replies(worker.clone()));
    spawn(waking::judge_pauses(worker.clone()));
    if !worker.node.config.passwords.is_empty() {
        spawn(anonymous::close_overdue(worker.clone()));
    }
}
