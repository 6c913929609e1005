//! Whether this front may have been taken for dead. `serving::waking` finds out, and acts on it.

use std::cell::Cell;

use tenure_host::{Instant, Signal, now};
use tenure_orders::bulletin::CLOCK_PATIENCE;

use super::Front;

#[derive(Default)]
pub struct Waking {
    /// When the last pause began that has been judged.
    pub judged_pause: Cell<Instant>,
    /// How many of the store's losses have been judged.
    pub judged_losses: Cell<u64>,
    /// Operations with lower serials were waiting when the node was last replaced.
    pub stale_before: Cell<u64>,
    pub judged: Signal,
}

impl Front {
    /// While so, nothing is sent to another node. This one's own store looks at its authority anyway.
    #[inline]
    pub(crate) fn has_unjudged_pause(&self) -> bool {
        self.had_unjudged_pause(now())
    }

    #[inline]
    pub(crate) fn had_unjudged_pause(&self, at: Instant) -> bool {
        self.clients.pauses.last(at).is_some_and(|pause| pause.began != self.waking.judged_pause.get())
    }

    /// While so, all work is held.
    #[inline]
    pub(crate) fn has_unjudged_loss(&self) -> bool {
        self.backend.losses() != self.waking.judged_losses.get()
    }

    /// A virtual machine's clocks may stand still while it is paused. The pool's show that.
    pub(crate) fn note_uncounted_pause(&self) {
        if let Some(began) = self.backend.take_uncounted_pause() {
            self.clients.pauses.note_uncounted(began);
            self.lanes.attention_wanted.notify();
        }
    }

    /// Looks for such a pause now.
    pub(crate) async fn check_clock(&self) {
        _ = self.backend.confirmed_time_us(CLOCK_PATIENCE).await;
        self.note_uncounted_pause();
    }

    pub(crate) fn is_waking(&self) -> bool {
        self.has_unjudged_loss() || self.has_unjudged_pause()
    }

    /// Waits for the next judgement.
    pub(crate) async fn turns_out_replaced(&self) -> bool {
        let before = self.waking.stale_before.get();
        self.waking.judged.notified().await;
        self.waking.stale_before.get() != before
    }
}
