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

/// As long as a link takes to count as silent.
const SILENT_ATTEMPT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Line {
    /// One for each lane. A lost link stays until it is replaced, for the count that it last reported.
    links: RefCell<[Option<Link>; LANES]>,
    attempt_began: Cell<Option<Instant>>,
    next_attempt: Cell<Instant>,
    failure: RefCell<Option<PoolError>>,
    /// When the last run of failures began.
    pub failing_since: Cell<Option<Instant>>,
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
        self.attempt_began.get().is_some()
            || self.failure.borrow().is_some()
            || self.links.borrow().iter().flatten().any(Link::is_owed_replies)
    }

    /// Whether a link in these lanes is silent, or the attempt to make one is. A silence goes on through the loss of its
    /// link, until an attempt fails. From then on, whoever needs the member is told so and need not guess.
    pub fn is_silent(&self, lanes: [usize; 2]) -> bool {
        let began = self.attempt_began.get().filter(|_| !self.has_failed());
        let is_silent = |link: Link| link.is_silent() && (!link.is_lost() || began.is_some());
        began.is_some_and(|began| began.elapsed() >= SILENT_ATTEMPT)
            || lanes.into_iter().filter_map(|lane| self.last(lane)).any(is_silent)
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
        if self.attempt_began.get().is_some() {
            return;
        }
        self.attempt_began.set(Some(now()));
        let (line, attempt) = (self.clone(), attempt());
        spawn(async move {
            sleep_until(line.next_attempt.get()).await;
            let failure = attempt.await.map(|link| line.links.borrow_mut()[lane] = Some(link)).err();
            if let Some(failure) = &failure {
                let pause = if failure.is_permanent() { RETRY_AFTER_REFUSAL } else { RETRY };
                let jitter = Duration::from_nanos(random_below(pause.as_nanos() as u64));
                line.next_attempt.set(now() + pause + jitter);
            }
            line.failing_since.update(|since| failure.is_some().then(|| since.unwrap_or_else(now)));
            line.failure.replace(failure);
            line.attempt_began.set(None);
            line.attempt_ended.notify();
        });
    }
}
