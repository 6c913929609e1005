//! C12: an answer that no saved append backs waits here, until the partition's seats show that this worker was still
//! its owner after the request arrived. All that arrive between two frames share the two reads that show it.
//!
//! A partition's answers leave in the order that their requests arrived. Those that were made before a batch left are
//! released by that batch if it is saved first, and share its fate if it is not.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::{Rc, Weak};

use futures_util::future::{Either, select};
use tenure_host::{Signal, hooks, sleep, spawn};
use tenure_partition::Partition;
use tenure_pool::{Leases, Moment, Pool};

use crate::Operation;
use crate::job::Job;
use crate::ownership::{Finished, Ownership, Queues};

/// One partition's jobs that have been executed, and wrote nothing.
pub(crate) struct Unconfirmed<O> {
    /// Each with when it arrived, since the job itself has usually left the processor's cache.
    jobs: VecDeque<(Moment, Job<O>)>,
    /// For each batch in flight: this many of the first arrived before it left, and do not depend on it.
    before_batches: Vec<usize>,
    /// The next most likely goes right behind it.
    last_inserted: usize,
    is_listed: bool,
}

impl<O> Default for Unconfirmed<O> {
    fn default() -> Self {
        Unconfirmed { jobs: VecDeque::new(), before_batches: Vec::new(), last_inserted: 0, is_listed: false }
    }
}

impl<O: Operation> Unconfirmed<O> {
    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    pub fn first(&self) -> Option<&Job<O>> {
        self.jobs.front().map(|(_, job)| job)
    }

    pub fn trim(&mut self) {
        if self.jobs.is_empty() {
            self.jobs.shrink_to_fit();
        }
    }

    /// A job that had to load goes ahead of those that arrived meanwhile, or it would wait for their confirmation too.
    fn insert(&mut self, job: Job<O>) {
        let is_ahead = |&(other, _): &(Moment, Job<O>)| other <= job.arrived;
        let neighbours = [0, 1].map(|step| self.jobs.get(self.last_inserted + step).map(is_ahead));
        let position = match neighbours {
            [Some(true), None | Some(false)] => self.last_inserted + 1,
            _ if self.jobs.back().is_none_or(is_ahead) => self.jobs.len(),
            _ => self.jobs.partition_point(is_ahead),
        };
        self.last_inserted = position;
        self.before_batches.iter_mut().for_each(|count| *count += usize::from(position < *count));
        self.jobs.insert(position, (job.arrived, job));
    }

    /// Asks for the confirmation of the first that is left.
    fn release(&mut self, partition: &Partition, finished: &mut Finished<O>) {
        while let Some(&(arrived, _)) = self.jobs.front().filter(|&&(at, _)| partition.confirm(at)) {
            finished.extend(self.take_first(self.jobs.iter().take_while(|&&(at, _)| at == arrived).count()));
        }
    }

    #[inline]
    pub fn take_first(&mut self, gone: usize) -> impl Iterator<Item = Job<O>> {
        self.before_batches.iter_mut().for_each(|count| *count = count.saturating_sub(gone));
        self.jobs.drain(..gone).map(|(_, job)| job)
    }

    pub fn note_launch(&mut self) {
        self.before_batches.push(self.jobs.len());
    }

    /// For this many of the oldest batches.
    pub fn note_ends(&mut self, batches: usize) {
        self.before_batches.drain(..batches);
    }

    /// Those that arrived by `moment` did so before any of the batches left.
    pub fn put_before_flight(&mut self, moment: Moment) {
        let earlier = self.jobs.partition_point(|&(arrived, _)| arrived <= moment);
        self.before_batches.iter_mut().for_each(|count| *count = earlier.max(*count));
    }

    /// Those that arrived before the batch at this position left.
    pub fn take_before(&mut self, position: usize) -> impl Iterator<Item = Job<O>> {
        self.take_first(self.before_batches[position])
    }
}

/// The worker's partitions that have such jobs.
pub(crate) struct Confirmations<O> {
    waiting: RefCell<Vec<Rc<Ownership<O>>>>,
    more_waiting: Signal,
}

impl<O: Operation> Confirmations<O> {
    /// The task holds the only lasting reference, since this and ownerships refer to each other.
    pub fn start(pool: Pool, leases: Leases) -> Weak<Confirmations<O>> {
        let confirmations =
            Rc::new(Confirmations { waiting: RefCell::default(), more_waiting: Signal::default() });
        let handle = Rc::downgrade(&confirmations);
        spawn(confirmations.run(pool, leases));
        handle
    }

    async fn run(self: Rc<Self>, pool: Pool, leases: Leases) {
        let (mut waiting, is_idle) = (Vec::new(), || self.waiting.borrow().is_empty());
        loop {
            self.more_waiting.until(|| !is_idle()).await;
            let (since, mut patience) = (pool.moment(), sleep(pool.hedge_after()));
            let mut slow = None;
            loop {
                // The first time too: the answer may have come between a job's enlisting and this task's waking.
                std::mem::swap(&mut waiting, &mut self.waiting.borrow_mut());
                waiting.retain(|ownership| ownership.release_confirmed(slow));
                self.waiting.borrow_mut().append(&mut waiting);
                if slow.is_some() || is_idle() {
                    break;
                }
                if let Either::Left(_) = select(&mut patience, pin!(leases.news().notified())).await {
                    slow = Some(since);
                }
            }
        }
    }
}

impl<O: Operation> Ownership<O> {
    #[inline]
    pub fn await_confirmation(
        self: &Rc<Self>,
        partition: &Partition,
        queues: &mut Queues<O>,
        job: Job<O>,
        finished: &mut Finished<O>,
    ) {
        let unconfirmed = &mut queues.unconfirmed;
        if unconfirmed.jobs.back().is_some_and(|&(last, _)| last == job.arrived) {
            return unconfirmed.jobs.push_back((job.arrived, job));
        }
        if partition.confirm(job.arrived) || hooks::sabotaged("C12") {
            if unconfirmed.jobs.front().is_some_and(|&(first, _)| first <= job.arrived) {
                unconfirmed.release(partition, finished);
            }
            return finished.push(job);
        }
        unconfirmed.insert(job);
        if !std::mem::replace(&mut queues.unconfirmed.is_listed, true)
            && let Some(confirmations) = self.confirmations.upgrade()
        {
            confirmations.waiting.borrow_mut().push(self.clone());
            confirmations.more_waiting.notify();
        }
    }

    /// Those that arrived by `slow` have waited too long. Returns whether any job is left.
    fn release_confirmed(self: &Rc<Self>, slow: Option<Moment>) -> bool {
        let mut is_waiting = false;
        if self.serving().is_some_and(|partition| partition.is_deposed()) {
            self.depart_soon();
        }
        self.run_jobs(|queues, finished| {
            let unconfirmed = &mut queues.unconfirmed;
            if let Some(partition) = self.serving() {
                unconfirmed.release(partition, finished);
                if let Some(&(arrived, _)) = unconfirmed.jobs.front().filter(|&&(at, _)| Some(at) <= slow) {
                    hooks::probe("store: a confirmation was slow");
                    partition.hurry_confirmation(arrived);
                }
            }
            is_waiting = !unconfirmed.jobs.is_empty();
            unconfirmed.is_listed = is_waiting;
            if !is_waiting {
                // Rewinds the ring to the places that are in the processor's cache.
                unconfirmed.jobs.clear();
            }
        });
        is_waiting
    }
}
