//! How far a connection is on its way to being closed between two bursts. `serving::retiring` acts on it.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, now};

/// A client that goes on sending gets the replies that have been withheld for this long.
const WITHHOLDING: Duration = Duration::from_millis(50);
/// A slot is refused meanwhile, and ioredis gives up at the sixteenth redirect.
const PATIENCE: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Kept,
    /// It is retired if a new connection could be served this slot.
    Considered(u16),
    /// After this long, a client that shows no end of a burst is cut short.
    Wanted(Duration),
    /// It takes no more requests, and stays open for its client to read the last replies.
    Lingering,
}

#[derive(Default)]
pub struct Retirement {
    pub stage: Cell<Stage>,
    pub is_attended: Cell<bool>,
    withheld_since: Cell<Option<Instant>>,
}

impl Retirement {
    #[inline]
    pub fn has_begun(&self) -> bool {
        self.stage.get() != Stage::Kept
    }

    pub fn consider(&self, slot: u16) {
        if !self.has_begun() {
            self.stage.set(Stage::Considered(slot));
        }
    }

    pub fn want(&self) {
        self.want_within(PATIENCE);
    }

    pub fn want_within(&self, patience: Duration) {
        if matches!(self.stage.get(), Stage::Kept | Stage::Considered(_)) {
            self.stage.set(Stage::Wanted(patience));
        }
    }

    pub fn note_withheld(&self) {
        self.withheld_since.update(|since| since.or(Some(now())));
    }

    /// Whether the withheld replies are to be sent, now that more requests have come.
    #[inline]
    pub fn ends_withholding(&self) -> bool {
        let has_ended = self.withheld_since.get().is_some_and(|since| since.elapsed() >= WITHHOLDING);
        self.withheld_since.update(|since| since.filter(|_| !has_ended));
        has_ended
    }
}
