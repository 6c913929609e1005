//! Telling the store's user which keys have been saved. While nobody observes a partition, its batch pays for one test.

use std::rc::Rc;

use rustc_hash::FxHashSet;
use tenure_collections::Expiry;
use tenure_host::hooks;
use tenure_partition::Key;
use tenure_pool::PartitionId;

use crate::batch::Batch;
use crate::job::JobState;
use crate::ownership::{Finished, Ownership};
use crate::stats::count;
use crate::{Access, Operation, Outcome, Store};

/// The numbers of a job's keys that deadlines had changed, and how.
pub(crate) type Expired = Vec<(usize, Expiry)>;

/// A client's key that a job found expired. It outlasts the job, which may be given up before its batch is saved.
pub(crate) struct Found {
    pub serial: u64,
    pub key: Key,
    pub expiry: Expiry,
}

/// It must not call the store.
pub trait Observer {
    /// A write of this client's key is in the log, and every read that is submitted from now on sees it.
    fn note_saved(&self, key: &[u8]);
    /// S89: the expiry is saved. The operations before the one that found it have finished, and that one is about to.
    fn note_expired(&self, key: &[u8], expiry: Expiry);
    /// Whether anybody hears of an expiry when it is found.
    fn awaits_expiries(&self) -> bool;
    /// If so, even an overwrite looks at its keys first. It may be the one to make a key, or to remove an expired value.
    fn wants_old_values(&self) -> bool;
}

impl<O: Operation> Store<O> {
    /// Of a partition that has arrived, and has not left. A handover adds one.
    pub fn epoch(&self, partition: PartitionId) -> Option<u32> {
        Some(self.ownership(partition)?.fenced()?.epoch())
    }

    /// Until the partition leaves.
    pub fn observe(&self, partition: PartitionId, observer: Option<Rc<dyn Observer>>) {
        self.ownership(partition).inspect(|ownership| drop(ownership.observer.replace(observer)));
    }
}

impl<O: Operation> Ownership<O> {
    /// Whether the job is executed without a look at its keys.
    #[inline]
    pub fn is_blind(&self, access: Access) -> bool {
        access == Access::Overwrite
            && !self.observer.borrow().as_ref().is_some_and(|it| it.wants_old_values())
    }

    #[inline]
    pub fn tell_observer(&self, committed: &Batch<O>) {
        let Some(observer) = &*self.observer.borrow() else { return };
        for write in committed.writes.iter().filter(|write| !write.hash.is_hidden) {
            observer.note_saved(&write.key);
        }
    }

    /// S89. `jobs` are in the order of their execution. One that was given up as unknown is not among them.
    #[cold]
    pub fn finish_with_expiries(&self, jobs: Finished<O>, expired: Vec<Found>) {
        let observer = self.observer.borrow().clone();
        let jobs = Vec::from_iter(jobs.into_jobs());
        let (serials, mut expired) =
            (FxHashSet::from_iter(jobs.iter().map(|job| job.serial)), expired.into_iter().peekable());
        for job in jobs.into_iter().map(Some).chain([None]) {
            let is_due = |found: &Found| {
                job.as_ref().is_none_or(|job| job.serial == found.serial)
                    || !serials.contains(&found.serial)
                    || hooks::sabotaged("S89")
            };
            while let Some(Found { key, expiry, .. }) = expired.next_if(is_due) {
                count(&self.shared.counters.expired_keys, usize::from(expiry != Expiry::SomeFields));
                observer.iter().for_each(|observer| observer.note_expired(&key, expiry));
            }
            job.into_iter().for_each(|job| JobState::finish(job, &Outcome::Done));
        }
    }
}
