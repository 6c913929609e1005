//! A partition's batches that have left, and whose outcome is not yet known.
//!
//! S30: they are saved in order, and if one fails so do all that follow it.
//!
//! S31: a job that was executed before a batch left is not run again, or refused, while that batch may yet apply. The batch may
//! hold a later write of its session. So whatever takes jobs back first makes those share the batch's fate.

use std::collections::VecDeque;

use tenure_host::hooks;
use tenure_partition::{KeyHash, Write};

use crate::Operation;
use crate::batch::Batch;
use crate::job::Job;
use crate::ownership::{Finished, Queues};

pub(crate) struct Flying<O> {
    pub batch: Batch<O>,
    /// The jobs before this position were there when the batch left. The rest, its **latecomers**, only read.
    pub sent_jobs: usize,
    /// How many sheets of receipts it writes.
    pub sheets: usize,
    /// Whether any of its jobs puts a value. S10: receipts do not count, or a full pool would refuse deletes.
    pub has_puts: bool,
    /// It has been sent behind another, and so shares any doubt about that one.
    pub has_followed: bool,
}

pub(crate) struct Flight<O> {
    /// The oldest first.
    pub batches: VecDeque<Flying<O>>,
    /// An empty one, whose memory the next can use.
    pub spare: Batch<O>,
}

impl<O> Default for Flight<O> {
    fn default() -> Self {
        Flight { batches: VecDeque::new(), spare: Batch::default() }
    }
}

impl<O: Operation> Flight<O> {
    #[inline]
    pub fn may_concern(&self, hash: KeyHash) -> bool {
        !self.batches.is_empty() && self.batches.iter().any(|flying| flying.batch.may_concern(hash))
    }

    /// The key's newest write.
    #[inline]
    pub fn find(&self, hash: KeyHash, key: &[u8]) -> Option<&Write> {
        if self.batches.is_empty() {
            return None;
        }
        self.batches.iter().rev().find_map(|flying| flying.batch.find(hash, key))
    }

    #[inline]
    pub fn involves(&self, session: u64, hash: KeyHash) -> bool {
        !self.batches.is_empty() && self.batches.iter().any(|flying| flying.batch.involves(session, hash))
    }

    /// What depends on any of them waits for this one. So a latecomer was executed before the next batch left.
    pub fn newest(&mut self) -> &mut Batch<O> {
        &mut self.batches.back_mut().expect("nothing depends on a batch that has ended").batch
    }

    pub fn oldest_job(&self) -> Option<&Job<O>> {
        self.batches.iter().find_map(|flying| flying.batch.jobs.first())
    }

    pub fn jobs(&self) -> usize {
        self.batches.iter().map(|flying| flying.batch.jobs.len()).sum()
    }

    pub fn trim(&mut self) {
        self.spare.trim();
        self.batches.shrink_to(1);
    }
}

impl<O: Operation> Queues<O> {
    /// S31: the jobs that were executed between the last batch's leaving and this one's become its own.
    fn join(&mut self, position: usize) {
        let batches = &mut self.flying.batches;
        let mut jobs = Vec::from_iter(self.unconfirmed.take_before(position));
        if let Some(earlier) = position.checked_sub(1).map(|earlier| &mut batches[earlier]) {
            let latecomers = earlier.batch.jobs.drain(earlier.sent_jobs..);
            if hooks::sabotaged("S31") { self.held.extend(latecomers) } else { jobs.extend(latecomers) }
        }
        if !jobs.is_empty() {
            batches[position].sent_jobs += jobs.len();
            batches[position].batch.jobs.splice(..0, jobs);
        }
    }

    /// Takes the jobs that share the fate of the first `count` batches.
    pub fn take_sent(&mut self, count: usize, finished: &mut Finished<O>) {
        for position in 0..count.min(self.flying.batches.len()) {
            self.join(position);
            let flying = &mut self.flying.batches[position];
            finished.extend(flying.batch.jobs.drain(..std::mem::take(&mut flying.sent_jobs)));
        }
    }

    /// Holds the jobs that wrote nothing, and were executed after the newest batch left.
    pub fn take_back_readers(&mut self) {
        (0..self.flying.batches.len()).for_each(|position| self.join(position));
        self.held.append(&mut self.unconfirmed.jobs);
        if let Some(newest) = self.flying.batches.back_mut() {
            self.held.extend(newest.batch.jobs.drain(newest.sent_jobs..));
        }
    }
}
