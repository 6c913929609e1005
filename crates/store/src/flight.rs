//! A partition's batches that have left, and whose outcome is not yet known.
//!
//! S30: they are saved in order, and if one fails so do all that follow it.
//!
//! S31: a job that was executed before a batch left is not run again, or refused, while that batch may yet apply. The batch may
//! hold a later write of its session. So whatever takes jobs back first makes those share the batch's fate.

use std::collections::VecDeque;

use smallvec::SmallVec;
use tenure_host::{Instant, hooks};
use tenure_partition::{KeyHash, Write};
use tenure_pool::Moment;

use crate::Operation;
use crate::batch::{Batch, Filter};
use crate::job::Job;
use crate::keys::Need;
use crate::ownership::{Finished, Queues};
use crate::room::Charge;

pub(crate) struct Flying<O> {
    pub batch: Box<Batch<O>>,
    /// The jobs before this position were there when the batch left. The rest, its **latecomers**, only read.
    pub sent_jobs: usize,
    /// How many sheets of receipts it writes.
    pub sheets: usize,
    /// Of its jobs. S10: receipts do not count, or a full pool would refuse deletes.
    pub need: Need,
    /// It has been sent behind another, and so shares any doubt about that one.
    pub has_followed: bool,
    /// It could not be, and is tried again only when it is the oldest.
    pub must_wait: bool,
    /// S11: if it has deadlines, it is sent only once the time has been confirmed since then.
    pub launched: Moment,
    pub launched_at: Instant,
    /// See [`crate::lateness`].
    pub is_late: bool,
}

pub(crate) struct Flight<O> {
    /// The oldest first.
    pub batches: VecDeque<Flying<O>>,
    /// Covers theirs, so that most reads look at none of them.
    filter: Filter,
    /// Empty ones, whose memory the next can use.
    pub spares: SmallVec<[Box<Batch<O>>; 2]>,
}

impl<O> Default for Flight<O> {
    fn default() -> Self {
        Flight { batches: VecDeque::new(), filter: Filter::default(), spares: SmallVec::new() }
    }
}

impl<O: Operation> Flight<O> {
    /// For when a batch has come or gone. One that goes may also leave its keys until the next.
    pub fn renew_filter(&mut self) {
        self.filter = Filter::default();
        self.batches.iter().for_each(|flying| self.filter.add_all(&flying.batch.filter));
    }

    #[inline(always)]
    pub fn may_concern(&self, hash: KeyHash) -> bool {
        self.filter.may_have(hash) && self.batches.iter().any(|flying| flying.batch.may_concern(hash))
    }

    /// The key's newest write.
    #[inline]
    pub fn find(&self, hash: KeyHash, key: &[u8]) -> Option<&Write> {
        if !self.filter.may_have(hash) {
            return None;
        }
        self.batches.iter().rev().find_map(|flying| flying.batch.find(hash, key))
    }

    #[inline]
    pub fn involves(&self, session: u64, hash: KeyHash) -> bool {
        self.filter.may_have(hash) && self.batches.iter().any(|flying| flying.batch.involves(session, hash))
    }

    /// What depends on any of them waits for the newest. So a latecomer was executed before the next batch left.
    pub fn attach(&mut self, job: Job<O>) {
        job.hashes.iter().for_each(|&hash| self.filter.add(hash));
        self.newest().attach(job);
    }

    /// Keeps it for as long as a job that is attached now.
    pub fn keep(&mut self, charge: Charge) {
        self.newest().charges.push(charge);
    }

    fn newest(&mut self) -> &mut Batch<O> {
        &mut self.batches.back_mut().expect("nothing depends on a batch that has ended").batch
    }

    pub fn oldest_job(&self) -> Option<&Job<O>> {
        self.batches.iter().find_map(|flying| flying.batch.jobs.first())
    }

    pub fn jobs(&self) -> usize {
        self.batches.iter().map(|flying| flying.batch.jobs.len()).sum()
    }

    pub fn trim(&mut self) {
        self.spares.truncate(1);
        self.spares.iter_mut().for_each(|spare| spare.trim());
        self.batches.shrink_to(1);
    }
}

impl<O: Operation> Queues<O> {
    /// S31: takes the jobs that were executed between the last batch's leaving and this one's. They share its fate.
    fn take_before(&mut self, position: usize, jobs: &mut impl Extend<Job<O>>) {
        jobs.extend(self.unconfirmed.take_before(position));
        if let Some(earlier) = position.checked_sub(1).map(|earlier| &mut self.flying.batches[earlier]) {
            let latecomers = earlier.batch.jobs.drain(earlier.sent_jobs..);
            if hooks::sabotaged("S31") { self.held.extend(latecomers) } else { jobs.extend(latecomers) }
        }
    }

    /// Makes them its own.
    fn join(&mut self, position: usize) {
        let mut jobs = Vec::new();
        self.take_before(position, &mut jobs);
        let flying = &mut self.flying.batches[position];
        flying.sent_jobs += jobs.len();
        flying.batch.jobs.splice(..0, jobs);
    }

    /// Takes the jobs that share the fate of the first `count` batches.
    pub fn take_sent(&mut self, count: usize, finished: &mut Finished<O>) {
        for position in 0..count.min(self.flying.batches.len()) {
            self.take_before(position, finished);
            let flying = &mut self.flying.batches[position];
            finished.extend(flying.batch.jobs.drain(..std::mem::take(&mut flying.sent_jobs)));
        }
    }

    /// Holds the jobs that wrote nothing, and were executed after the newest batch left.
    pub fn take_back_readers(&mut self) {
        (0..self.flying.batches.len()).for_each(|position| self.join(position));
        self.held.extend(self.unconfirmed.take_first(self.unconfirmed.len()));
        if let Some(newest) = self.flying.batches.back_mut() {
            self.held.extend(newest.batch.jobs.drain(newest.sent_jobs..));
        }
    }
}
