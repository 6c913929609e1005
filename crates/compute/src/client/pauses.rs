//! Notices that this worker was frozen, or starved of processor time.
//!
//! A client that gives up on a frozen node hangs up, sends its write elsewhere, and goes on. If the node then
//! woke and passed on what was waiting in its sockets, an old value would be put back.

use std::cell::Cell;
use std::time::Duration;

use tenure_control::Control;
use tenure_host::{Instant, next_turn, now};

/// Time enough to have looked at every socket.
const AFTERMATH: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Pauses {
    /// When the last pause began that this has noticed.
    noticed: Cell<Instant>,
    events_are_stale: Cell<bool>,
}

impl Pauses {
    pub fn has_just_woken(&self, control: &Control) -> bool {
        let now = now();
        let Some(pause) = control.last_pause(now).filter(|pause| now < pause.ended + AFTERMATH) else {
            return false;
        };
        if self.noticed.replace(pause.began) != pause.began {
            self.events_are_stale.set(true);
        }
        true
    }

    /// A pause in the middle of a turn leaves the worker with what it knew of its sockets before.
    pub fn events_are_stale(&self, control: &Control) -> bool {
        self.has_just_woken(control) && self.events_are_stale.get()
    }

    pub async fn refresh_events(&self) {
        if self.events_are_stale.take() {
            next_turn().await;
        }
    }
}
