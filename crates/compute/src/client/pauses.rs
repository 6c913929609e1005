//! Notices that this worker was frozen, or starved of processor time.
//!
//! A client that gives up on a frozen node hangs up, sends its write elsewhere, and goes on. If the node then
//! woke and passed on what was waiting in its sockets, an old value would be put back.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, now, sleep};

const TICK: Duration = Duration::from_millis(100);
/// Shorter than any takeover.
const PAUSE: Duration = Duration::from_millis(250);
/// Time enough to have looked at every socket.
const AFTERMATH: Duration = Duration::from_secs(1);

pub struct Pauses {
    last_tick: Cell<Instant>,
    wary_until: Cell<Instant>,
}

impl Pauses {
    pub fn new() -> Pauses {
        Pauses { last_tick: Cell::new(now()), wary_until: Cell::default() }
    }

    pub fn has_just_woken(&self) -> bool {
        let now = now();
        if now - self.last_tick.replace(now) > PAUSE {
            self.wary_until.set(now + AFTERMATH);
        }
        now < self.wary_until.get()
    }

    pub async fn keep_ticking(&self) {
        loop {
            sleep(TICK).await;
            self.has_just_woken();
        }
    }
}
