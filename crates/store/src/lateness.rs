//! S200: the worker's one watch for batches that are late.
//!
//! No batch has a timer. One that this finds late gets a whole append, which has the memory nodes compared and can leave one.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tenure_host::{Instant, Signal, hooks, now, sleep_until, spawn};
use tenure_partition::Site;

use crate::Operation;
use crate::ownership::Ownership;

/// While many batches are nearly late, there are at most this many looks in the time that makes one so.
const MOST_LOOKS: u32 = 8;

pub(crate) struct Watch<O> {
    /// The partitions that have had a batch in flight since the last look.
    watched: RefCell<Vec<Rc<Ownership<O>>>>,
    more_watched: Signal,
}

impl<O: Operation> Watch<O> {
    /// The task holds the only lasting reference, since this and ownerships refer to each other.
    pub fn start(site: Rc<Site>) -> Weak<Watch<O>> {
        let watch = Rc::new(Watch { watched: RefCell::default(), more_watched: Signal::default() });
        let handle = Rc::downgrade(&watch);
        spawn(watch.run(site));
        handle
    }

    async fn run(self: Rc<Self>, site: Rc<Site>) {
        loop {
            self.more_watched.until(|| !self.watched.borrow().is_empty()).await;
            let (now, lateness) = (now(), site.lateness());
            let mut next_look = now + lateness;
            self.watched.borrow_mut().retain(|ownership| ownership.mark_late(now, lateness, &mut next_look));
            sleep_until(next_look.max(now + lateness / MOST_LOOKS)).await;
        }
    }
}

impl<O: Operation> Ownership<O> {
    /// For when a batch is launched.
    #[inline]
    pub fn watch_flight(self: &Rc<Self>) {
        if !self.is_watched.replace(true)
            && let Some(watch) = self.watch.upgrade()
        {
            watch.watched.borrow_mut().push(self.clone());
            watch.more_watched.notify();
        }
    }

    /// Brings `next_look` forward to when the next would be late. Returns whether any batch is in flight.
    fn mark_late(&self, now: Instant, lateness: Duration, next_look: &mut Instant) -> bool {
        let batches = &mut self.queues.borrow_mut().flying.batches;
        for flying in batches.iter_mut().filter(|flying| !flying.is_late) {
            if now < flying.launched_at + lateness {
                *next_look = (flying.launched_at + lateness).min(*next_look);
            } else if !hooks::sabotaged("S200") {
                hooks::probe("store: a batch was late");
                flying.is_late = true;
                self.committer.wake();
            }
        }
        self.is_watched.set(!batches.is_empty());
        self.is_watched.get()
    }
}
