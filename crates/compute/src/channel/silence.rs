//! A write that may have been long on its way from another node is not run, however often it has been sent.
//!
//! Its client may have given up meanwhile, and written again by another way. Only the sender can know. Whatever held the
//! write up also silenced its channel. So the first write after a silence is dropped, with every order behind it, and the
//! sender is asked for them again (`routing::again`). It pulses while it waits, so a link that is only slow is not silent.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, now};

/// Under TCP's shortest time to retransmit, and the shortest time-out that the manual allows.
pub const SILENCE: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct Silence {
    heard_at: Cell<Option<Instant>>,
    is_since_last_write: Cell<bool>,
    /// Orders are dropped until the sender says that it starts again.
    pub drops_orders: Cell<bool>,
}

impl Silence {
    pub fn note_bytes(&self) {
        let now = now();
        self.is_since_last_write.update(|was_silent| was_silent || self.lasts_until(now));
        self.heard_at.set(Some(now));
    }

    pub fn has_heard_since(&self, moment: Instant) -> bool {
        self.heard_at.get().is_some_and(|at| at >= moment)
    }

    fn lasts_until(&self, now: Instant) -> bool {
        self.heard_at.get().is_some_and(|at| now >= at + SILENCE)
    }

    /// For a write that is about to be taken on. It may also have waited since it was read.
    #[inline]
    pub fn finds_write_late(&self) -> bool {
        if self.lasts_until(now()) {
            self.note_bytes();
        }
        self.is_since_last_write.take()
    }
}
