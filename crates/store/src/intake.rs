//! Jobs that arrive together are started a few at a time, so that their lookups wait for memory together.
//!
//! No job is here when another task runs, so nothing else needs to know of this place.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use tenure_cache::{Prefetched, Values};

use crate::job::Job;
use crate::ownership::Ownership;
use crate::store::Shared;
use crate::{Operation, Store};

/// The submitter cannot see the time that these will take, so they must be few.
const JOBS_AT_ONCE: usize = 16;

type Arrival<O> = (Rc<Ownership<O>>, Job<O>);

pub(crate) struct Intake<O> {
    is_open: Cell<bool>,
    jobs: RefCell<VecDeque<Arrival<O>>>,
}

impl<O> Default for Intake<O> {
    fn default() -> Self {
        Intake { is_open: Cell::new(false), jobs: RefCell::default() }
    }
}

impl<O: Operation> Store<O> {
    /// What `submissions` submits starts in the same order, and at the latest when this returns.
    #[inline]
    pub fn together<T>(&self, submissions: impl FnOnce() -> T) -> T {
        assert!(!self.0.intake.is_open.replace(true), "these calls do not nest");
        let outcome = submissions();
        self.0.intake.start_all(&self.0.shared);
        self.0.intake.is_open.set(false);
        outcome
    }
}

impl<O: Operation> Intake<O> {
    #[inline]
    pub fn take(&self, shared: &Shared, ownership: Rc<Ownership<O>>, job: Job<O>) {
        if !self.is_open.get() {
            return ownership.submit(job);
        }
        let only_hash = job.only_hash();
        if let Some(hash) = only_hash {
            shared.cache.borrow().values.prefetch_slot(ownership.number, hash.full);
            ownership.queues.borrow().lines.prefetch(hash);
        }
        self.jobs.borrow_mut().push_back((ownership, job));
        if only_hash.is_none() || self.jobs.borrow().len() >= JOBS_AT_ONCE {
            self.start_all(shared);
        }
    }

    fn start_all(&self, shared: &Shared) {
        if self.jobs.borrow().len() > 1 {
            self.prefetch(&shared.cache.borrow().values);
        }
        // Nothing stays borrowed, since a job that finishes at once may submit another.
        let next = || self.jobs.borrow_mut().pop_front();
        while let Some((ownership, job)) = next() {
            ownership.submit(job);
        }
    }

    #[inline]
    fn prefetch(&self, values: &Values) {
        let mut entries = [const { None }; JOBS_AT_ONCE];
        for ((ownership, job), entry) in self.jobs.borrow().iter().zip(&mut entries) {
            let read = job.only_hash().filter(|_| job.is_news);
            *entry = read.and_then(|hash| values.prefetch_entry(ownership.number, hash.full));
        }
        entries.iter().flatten().for_each(Prefetched::prefetch_value);
    }
}
