//! When the frames that carry a worker's requests leave.
//!
//! A frame costs two packets and four system calls, and a further verb in it almost nothing. So all of a worker's frames
//! leave together, in a **round**, and share one confirmation.
//!
//! S250: a worker with time to spare would spend it all on frames of one request, and a busy memory node would get the
//! most. So a round waits until the reads of the last begin to be answered. A lone request waits for nothing, and a slower
//! pool gets fuller frames. No answer depends on when a frame leaves.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::select;
use tenure_host::{Instant, Signal, end_of_turn, hooks, now, sleep_until};

use crate::Pace;

/// An unanswered round holds the next for this long, which is several round trips within a data centre...
const HOLD: Duration = Duration::from_micros(500);
/// ...or for the [`Pace`] of a slower pool, up to this.
const LONGEST_HOLD: Duration = Duration::from_millis(4);

pub struct Rounds {
    /// Of the last one.
    number: Cell<u64>,
    left_at: Cell<Instant>,
    /// Its frames with reads, of which none has been answered.
    unanswered: Cell<u32>,
    pace: Pace,
    /// Notified when the next has left, or may.
    changed: Signal,
}

/// A frame that the next round waits for, until this is given to [`Rounds::note_answer`].
pub(super) struct Awaited(u64);

impl Default for Rounds {
    fn default() -> Rounds {
        let (number, left_at, unanswered, changed) = Default::default();
        Rounds { number, left_at, unanswered, pace: Pace::new(LONGEST_HOLD), changed }
    }
}

impl Rounds {
    /// For a short read that has just been answered.
    #[inline]
    pub fn note_round_trip(&self, asked_at: Instant) {
        self.pace.note_answer(asked_at);
    }

    /// Resolves at the end of the turn in which the next round leaves.
    pub(super) async fn departure(&self) {
        let last = self.number.get();
        let has_left = || self.number.get() != last;
        if self.unanswered.get() > 0 {
            hooks::probe("link: a frame waited for the last round");
            tenure_host::take_it_easy();
            let answered = pin!(self.changed.until(|| has_left() || self.unanswered.get() == 0));
            select(answered, sleep_until(self.left_at.get() + HOLD.max(self.pace.gap()))).await;
        }
        if !has_left() {
            select(pin!(self.changed.until(has_left)), pin!(end_of_turn())).await;
        }
        if !has_left() {
            self.number.set(last + 1);
            self.left_at.set(now());
            self.unanswered.set(0);
            self.changed.notify();
        }
    }

    /// For a frame with reads, as it leaves.
    pub(super) fn await_answer(&self) -> Awaited {
        self.unanswered.update(|count| count + 1);
        Awaited(self.number.get())
    }

    /// Or that none will come. A member that is silent holds up only one round.
    pub(super) fn note_answer(&self, Awaited(round): Awaited) {
        if round == self.number.get() {
            self.unanswered.update(|count| count.saturating_sub(1));
            if self.unanswered.get() == 0 {
                self.changed.notify();
            }
        }
    }
}
