//! Notices that this worker was frozen, or starved of processor time.
//!
//! A client that gives up on a frozen node hangs up, sends its write elsewhere, and goes on. If the node then
//! woke and passed on what was waiting in its sockets, an old value would be put back.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, next_turn, now, sleep};

const TICK: Duration = Duration::from_millis(100);
/// Shorter than any takeover.
const PAUSE: Duration = Duration::from_millis(250);
/// Time enough to have looked at every socket.
const AFTERMATH: Duration = Duration::from_secs(1);

pub struct Pauses {
    last_tick: Cell<Instant>,
    wary_until: Cell<Instant>,
    events_are_stale: Cell<bool>,
}

impl Pauses {
    pub fn new() -> Pauses {
        Pauses {
            last_tick: Cell::new(now()),
            wary_until: Cell::default(),
            events_are_stale: Cell::new(false),
        }
    }

    pub fn has_just_woken(&self) -> bool {
        let now = now();
        if now - self.last_tick.replace(now) > PAUSE {
            self.wary_until.set(now + AFTERMATH);
            self.events_are_stale.set(true);
        }
        now < self.wary_until.get()
    }

    /// A pause in the middle of a turn leaves the worker with what it knew of its sockets before.
    pub fn events_are_stale(&self) -> bool {
        self.has_just_woken() && self.events_are_stale.get()
    }

    pub async fn refresh_events(&self) {
        if self.events_are_stale.take() {
            next_turn().await;
        }
    }

    pub async fn keep_ticking(&self) {
        loop {
            sleep(TICK).await;
            self.has_just_woken();
        }
    }
}
