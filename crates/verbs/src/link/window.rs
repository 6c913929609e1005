//! Keeps a link's queue of reads short, by making further readers wait their turn in the client.
//!
//! A connection is answered in order, so an append or a step of a move waits for every read before it. A queue
//! that fills the network delays other connections too, and those carry leases. A reader that waits here
//! delays nobody, and can still be withdrawn.
//!
//! The window is what the node has answered in about the last [`TARGET`]. So it doubles with each round trip
//! while those are shorter than that, and otherwise holds the queue to that length, at any bandwidth.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::Duration;

use tenure_host::{Instant, hooks};

/// Far above a round trip, and far below a lease.
const TARGET: Duration = Duration::from_millis(40);
/// What a link may ask for beyond that, and so at once after a rest.
const LEAST_BYTES: usize = 128 << 10;

/// When a reader began, and a number that tells it from others.
type Seniority = (Instant, u64);

#[derive(Default)]
pub struct Window {
    owed_bytes: Cell<usize>,
    /// Fades by a factor of e in each [`TARGET`].
    answered_bytes: Cell<usize>,
    answered_at: Cell<Instant>,
    waiting: RefCell<BTreeMap<Seniority, Waker>>,
    arrivals: Cell<u64>,
}

impl Window {
    #[inline]
    pub fn note_asked(&self, bytes: u32) {
        self.owed_bytes.update(|owed| owed + bytes as usize);
    }

    pub fn note_answered(&self, bytes: usize, now: Instant) {
        let fading = (-(now - self.answered_at.replace(now)).div_duration_f64(TARGET)).exp();
        self.answered_bytes.update(|earlier| (earlier as f64 * fading) as usize + bytes);
        self.owed_bytes.update(|owed| owed - bytes);
        self.wake_first();
    }

    pub fn owed_bytes(&self) -> usize {
        self.owed_bytes.get()
    }

    pub fn answered_at(&self) -> Instant {
        self.answered_at.get()
    }

    /// For a link that is lost, and so owes nothing.
    pub fn open(&self) {
        self.owed_bytes.set(0);
        self.wake_first();
    }

    /// Whether a newcomer may read at once.
    #[inline]
    pub fn is_open(&self) -> bool {
        self.has_room() && self.waiting.borrow().is_empty()
    }

    #[inline]
    fn has_room(&self) -> bool {
        let owed = self.owed_bytes.get();
        owed == 0 || owed < LEAST_BYTES + self.answered_bytes.get() && !hooks::provoke("link: a full window")
    }

    /// Resolves when there is room, and nobody who began earlier is waiting.
    pub async fn turn(&self, began: Instant) {
        if self.is_open() {
            return;
        }
        hooks::probe("link: a read waited for room in the window");
        self.arrivals.update(|count| count + 1);
        let place = Place { window: self, seniority: (began, self.arrivals.get()) };
        poll_fn(|context| {
            let mut waiting = self.waiting.borrow_mut();
            waiting.insert(place.seniority, context.waker().clone());
            let is_first = waiting.first_key_value().is_some_and(|(&first, _)| first == place.seniority);
            if is_first && self.has_room() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    fn wake_first(&self) {
        if let Some((_, waker)) = self.waiting.borrow().first_key_value() {
            waker.wake_by_ref();
        }
    }
}

/// Whether its reader goes on or gives up, the next one looks for room.
struct Place<'a> {
    window: &'a Window,
    seniority: Seniority,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.window.waiting.borrow_mut().remove(&self.seniority);
        self.window.wake_first();
    }
}
