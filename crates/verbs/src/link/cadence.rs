//! When the frames that carry a worker's requests leave.
//!
//! A frame costs two packets and four system calls, and a further verb in it almost nothing. So a worker with many
//! clients **holds** its frames, and sends them all on one **tick**, when they are full or have waited long enough. It
//! does so only while [`Trials`] show that its clients are not slowed down. No answer depends on when a frame leaves.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::time::Duration;

use futures_util::future::select;
use tenure_host::{Instant, Signal, end_of_turn, hooks, latest_reading, now, sleep_until, wall_ms};

use super::trials::{Arrivals, Trials};

/// Between ticks, for each frame of the later one. So a worker that uses more members sends to each less often.
const GAP: Duration = Duration::from_micros(250);
/// A write still has its sync ahead, and keeps later replies of its connection waiting.
const GAP_WITH_MUTATION: Duration = Duration::from_micros(125);
const MOST_GAPS: u32 = 4;
const REQUESTS_OF_A_FULL_FRAME: u32 = 8;

#[derive(Default)]
pub struct Cadence {
    trials: RefCell<Trials>,
    arrivals: Cell<Arrivals>,
    /// Those that have a frame waiting, or are owed replies.
    pub(super) busy_links: Cell<u32>,
    ticks: Cell<u64>,
    last_tick: Cell<Instant>,
    next: Cell<Tick>,
    /// Notified when the next tick has come, or may have.
    hastened: Signal,
}

/// What has gathered for a tick.
#[derive(Clone, Copy, Default)]
struct Tick {
    frames: u32,
    requests: u32,
    has_mutation: bool,
}

impl Tick {
    fn room(self) -> u32 {
        (self.frames * REQUESTS_OF_A_FULL_FRAME).saturating_sub(self.requests)
    }

    /// From the last one.
    fn gap(self) -> Duration {
        let gap = if self.has_mutation { GAP_WITH_MUTATION } else { GAP };
        gap * self.frames.min(MOST_GAPS)
    }
}

impl Cadence {
    /// For each request of a client, as it arrives.
    #[inline]
    pub fn note_request(&self) {
        self.follow_trials();
        let overlapping = u32::from(self.busy_links.get() > 0);
        self.arrivals
            .update(|it| Arrivals { requests: it.requests + 1, overlapping: it.overlapping + overlapping });
        if self.next.get().room() == 1 {
            self.hastened.notify();
        }
        self.next.update(|tick| Tick { requests: tick.requests.saturating_add(1), ..tick });
    }

    pub(super) fn note_mutation(&self) {
        if !self.next.get().has_mutation {
            self.next.update(|tick| Tick { has_mutation: true, ..tick });
            self.hastened.notify();
        }
    }

    #[inline]
    fn follow_trials(&self) {
        let mut trials = self.trials.borrow_mut();
        if latest_reading() >= trials.stage_ends() {
            trials.advance(self.arrivals.take(), latest_reading(), wall_ms(), tenure_host::time_busy());
        }
    }

    #[inline]
    fn is_holding(&self) -> bool {
        self.follow_trials();
        self.trials.borrow().holds()
    }

    /// Resolves at the end of the turn in which a frame is to leave.
    pub(super) async fn departure(&self) {
        let number = self.ticks.get();
        let has_come = || self.ticks.get() != number;
        self.next.update(|tick| Tick { frames: tick.frames + 1, ..tick });
        while !has_come() {
            end_of_turn().await;
            if has_come() {
                return;
            }
            let (tick, now) = (self.next.get(), now());
            let due = self.last_tick.get() + tick.gap();
            let may_wait = tick.room() > 0 && (self.is_holding() || hooks::provoke("link: hold a frame"));
            if may_wait && now < due {
                hooks::probe("link: a frame was held");
                tenure_host::take_it_easy();
                select(pin!(self.hastened.notified()), sleep_until(due)).await;
            } else {
                self.ticks.set(number + 1);
                self.last_tick.set(now);
                self.next.take();
                self.hastened.notify();
            }
        }
    }
}
