//! What a gateway has heard of its cluster, and what it wants to ask.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, Signal, now};
use tenure_orders::bulletin::Inquiry;
use tenure_orders::{Layout, PartitionId, Routes};

pub const NO_NEWS: &str = "this gateway reaches no node that is in touch with the pool";
const FRESHNESS: Duration = Duration::from_millis(2500);
/// The cluster's time has gone ahead by this much if this machine has stood still.
const PAUSE_MS: u64 = 150;

#[derive(Default)]
pub struct News {
    /// With the longest value's bytes. Once it is known, no other pool's node is followed.
    pub layout: Cell<Option<(Layout, usize)>>,
    pub routes: RefCell<Rc<Routes>>,
    /// S83: the greatest that any node has told.
    pub generation: Cell<u32>,
    pub routes_changed: Signal,
    pub heard_at: Cell<Instant>,
    /// The cluster's time, and an instant at which it was no later.
    time: Cell<Option<(u64, Instant)>>,
    pub paused_after: Cell<Option<Instant>>,
    doubted: RefCell<BTreeSet<PartitionId>>,
    /// The doubts take turns, from this one on.
    next_doubt: Cell<PartitionId>,
    /// How often the time has been wanted, and how often it had been when the last answer was asked for.
    pub wanted: Cell<u64>,
    answered: Cell<u64>,
    /// Notified when there is something to ask, and at each answer.
    pub activity: Signal,
}

impl News {
    pub fn is_fresh(&self) -> bool {
        self.time.get().is_some() && self.heard_at.get().elapsed() < FRESHNESS
    }

    pub fn time_ms(&self) -> u64 {
        self.time.get().map_or(0, |(time_ms, at)| time_ms + at.elapsed().as_millis() as u64)
    }

    /// Waits for a reading of the time that is made after this call.
    pub async fn refresh(&self) {
        let wanted = self.wanted.get() + 1;
        self.wanted.set(wanted);
        self.activity.notify();
        self.activity.until(|| self.answered.get() >= wanted).await;
    }

    pub fn wants_time(&self) -> bool {
        self.wanted.get() > self.answered.get()
    }

    /// `wanted` is that count when the time was asked for.
    pub fn note_time(&self, time_ms: u64, asked_at: Instant, wanted: u64) {
        let is_ahead = time_ms >= self.time_ms() + PAUSE_MS;
        if let Some((_, at)) = self.time.replace(Some((time_ms, asked_at))).filter(|_| is_ahead) {
            self.paused_after.set(Some(at));
        }
        self.heard_at.set(now());
        self.answered.set(wanted);
        self.activity.notify();
    }

    pub fn doubt(&self, partition: PartitionId) {
        if !self.has_doubts() {
            self.activity.notify();
        }
        self.doubted.borrow_mut().insert(partition);
    }

    pub fn has_doubts(&self) -> bool {
        !self.doubted.borrow().is_empty()
    }

    /// Forgets those that do not fit, which are raised again if they last.
    pub fn take_doubts(&self) -> Inquiry {
        let (all, first) = (self.doubted.take(), self.next_doubt.get());
        let doubted =
            Vec::from_iter(all.range(first..).chain(all.range(..first)).copied().take(Inquiry::MOST_DOUBTS));
        self.next_doubt.set(doubted.last().map_or(first, |last| last + 1));
        Inquiry { doubted }
    }
}
