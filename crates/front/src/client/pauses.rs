//! Notices that this front was frozen, or starved of processor time.
//!
//! A client that gives up on a frozen node hangs up, sends its write elsewhere, and goes on. If the node then
//! woke and passed on what was waiting in its sockets, an old value would be put back.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, now, sleep};

/// Time enough to have looked at every socket.
const AFTERMATH: Duration = Duration::from_secs(1);
/// Together these are under the 200 ms after which a tuned client gives up. An idle front's beats are too far apart.
const TICK: Duration = Duration::from_millis(50);
const LATE: Duration = Duration::from_millis(110);

#[derive(Clone, Copy)]
pub struct Pause {
    pub began: Instant,
    pub ended: Instant,
}

#[derive(Default)]
pub struct Pauses {
    due: Cell<Option<Instant>>,
    last: Cell<Option<Pause>>,
    /// When the last pause began that this has noticed.
    noticed: Cell<Instant>,
}

impl Pauses {
    pub async fn keep_time(&self) {
        loop {
            let now = now();
            self.last.set(self.last(now));
            self.due.set(Some(now + TICK));
            sleep(TICK).await;
        }
    }

    /// For one that only other machines' clocks have counted.
    pub fn note_uncounted(&self, began: Instant) {
        self.last.set(Some(Pause { began, ended: now() }));
    }

    /// It is known from the moment that the front wakes, whichever task runs first.
    #[inline]
    pub fn last(&self, now: Instant) -> Option<Pause> {
        let missed = self.due.get().filter(|&due| now > due + LATE);
        missed.map(|began| Pause { began, ended: now }).or(self.last.get())
    }

    #[inline]
    pub fn just_ended(&self, now: Instant) -> Option<Pause> {
        self.last(now).filter(|pause| now < pause.ended + AFTERMATH)
    }

    /// True once for each pause. One in the middle of a turn leaves the front with what it knew of its sockets before.
    #[inline]
    pub fn is_news(&self, now: Instant) -> bool {
        self.just_ended(now).is_some_and(|pause| self.noticed.replace(pause.began) != pause.began)
    }
}
