//! Links to one member that are remade on demand: one attempt at a time, shared by all who wait, and paced.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, Signal, now, random_below, sleep, sleep_until, spawn};
use tenure_verbs::Link;

use crate::PoolError;
use crate::pool::LANES;

/// After a failure the next attempt waits between one and two of these.
pub(crate) const RETRY: Duration = Duration::from_millis(15);
/// A refusal costs several reads to reach, and seldom changes.
const RETRY_AFTER_REFUSAL: Duration = Duration::from_millis(250);
/// The longest that a refusal is repeated without another look.
pub(crate) const REFUSAL_LIFE: Duration = RETRY_AFTER_REFUSAL.saturating_mul(2);

#[derive(Default)]
pub(crate) struct Line {
    /// One for each lane. A lost link stays until it is replaced, for the count that it last reported.
    links: RefCell<[Option<Link>; LANES]>,
    attempting: Cell<bool>,
    next_attempt: Cell<Instant>,
    failure: RefCell<Option<PoolError>>,
    attempt_ended: Signal,
}

impl Line {
    pub fn last(&self, lane: usize) -> Option<Link> {
        self.links.borrow()[lane].clone()
    }

    pub fn live(&self, lane: usize) -> Option<Link> {
        self.last(lane).filter(|link| !link.is_lost())
    }

    pub fn any_live(&self) -> Option<Link> {
        (0..LANES).find_map(|lane| self.live(lane))
    }

    pub fn for_each(&self, action: impl FnMut(&Link)) {
        self.links.borrow().iter().flatten().for_each(action);
    }

    /// Why the latest attempt failed, if it did.
    pub fn failure(&self) -> Option<PoolError> {
        self.failure.borrow().clone()
    }

    #[inline]
    pub fn has_failed(&self) -> bool {
        self.failure.borrow().is_some()
    }

    pub fn is_awaited(&self) -> bool {
        self.attempting.get()
            || self.failure.borrow().is_some()
            || self.links.borrow().iter().flatten().any(Link::is_owed_replies)
    }

    /// Failure always takes time, so callers may retry in a plain loop.
    pub async fn link<Attempt>(
        self: &Rc<Self>,
        lane: usize,
        attempt: impl Fn() -> Attempt,
    ) -> Result<Link, PoolError>
    where
        Attempt: Future<Output = Result<Link, PoolError>> + 'static,
    {
        loop {
            if let Some(link) = self.live(lane) {
                return Ok(link);
            }
            if let Some(refusal) = self.failure().filter(PoolError::is_permanent)
                && now() < self.next_attempt.get()
            {
                sleep(RETRY).await;
                return Err(refusal);
            }
            self.start(lane, &attempt);
            self.attempt_ended.notified().await;
            if let Some(failure) = self.failure() {
                return Err(failure);
            }
        }
    }

    fn start<Attempt>(self: &Rc<Self>, lane: usize, attempt: impl Fn() -> Attempt)
    where
        Attempt: Future<Output = Result<Link, PoolError>> + 'static,
    {
        if self.attempting.replace(true) {
            return;
        }
        let (line, attempt) = (self.clone(), attempt());
        spawn(async move {
            sleep_until(line.next_attempt.get()).await;
            let failure = attempt.await.map(|link| line.links.borrow_mut()[lane] = Some(link)).err();
            if let Some(failure) = &failure {
                let pause = if failure.is_permanent() { RETRY_AFTER_REFUSAL } else { RETRY };
                let jitter = Duration::from_nanos(random_below(pause.as_nanos() as u64));
                line.next_attempt.set(now() + pause + jitter);
            }
            line.failure.replace(failure);
            line.attempting.set(false);
            line.attempt_ended.notify();
        });
    }
}
