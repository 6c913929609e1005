//! Group commit: a partition's next batch fills while the earlier ones are in flight.

use std::future::pending;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::select;
use tenure_host::{hooks, spawn};
use tenure_partition::{Error, Partition, Write};

use crate::activity::Step;
use crate::flight::Flying;
use crate::keys::entry_of;
use crate::ownership::{Finished, Ownership};
use crate::pages::is_page;
use crate::receipts::Ledger;
use crate::stats::count;
use crate::{Operation, Outcome, Refusal};

/// With its share of checkpoints and cleaning.
const WORK_OF_A_WRITE: usize = 3;
/// A worker with more partitions committing than this is behind with its writes, and gains more from fuller batches.
const MOST_COMMITS_TO_OVERLAP: usize = 24;

impl<O: Operation> Ownership<O> {
    /// The task runs after the others that are ready, so the batch holds all that this turn brought.
    pub fn start_committing(self: &Rc<Self>, partition: &Rc<Partition>) {
        if self.activity.get().is_committing() {
            if self.wants_overlap(partition) {
                self.progressed.notify();
            }
            return;
        }
        self.take_step(Step::BeginCommits);
        let (ownership, partition) = (self.clone(), partition.clone());
        spawn(async move {
            if !ownership.feed.is_known() {
                Box::pin(ownership.look_for_feed(&partition)).await;
            }
            while ownership.batches_in_flight() > 0 || ownership.launch() {
                ownership.commit_oldest(&partition).await;
            }
            ownership.take_step(Step::EndCommits);
        });
    }

    async fn commit_oldest(self: &Rc<Self>, partition: &Rc<Partition>) {
        let has_puts = self.queues.borrow().flying.batches[0].has_puts;
        self.queues.borrow_mut().bars_puts = has_puts && self.is_short_of_room();
        self.admit_crowded_out(partition);
        let appended =
            select(pin!(self.append(partition)), pin!(self.send_followers(partition))).await.factor_first().0;
        if has_puts {
            self.note_puts(&appended);
        }
        let has_failed = appended.is_err();
        match appended {
            Ok(()) => self.acknowledge(partition),
            Err(error) => self.recover_from(error),
        }
        if self.activity.get().is_last_batch() && self.serving().is_some() && self.batches_in_flight() == 0 {
            self.pause();
        }
        if self.activity.get().may_begin_errand() && partition.tail_urgency().is_due() {
            self.start_cycle();
        }
        if self.queues.borrow().bars_puts {
            self.lift_bar(partition, has_failed).await;
        }
    }

    fn batches_in_flight(&self) -> usize {
        self.queues.borrow().flying.batches.len()
    }

    /// The writes of a batch in flight, once it may be sent, and whether it has puts.
    async fn clear(&self, partition: &Partition, position: usize) -> Result<(Rc<Vec<Write>>, bool), Error> {
        let origin = self.queues.borrow().flying.batches[position].batch.origin;
        if let Some(origin) = origin.filter(|_| position >= partition.batches_sent()) {
            self.shared.clock.confirm(origin, self.patience_left()).await?;
        }
        let flying = &self.queues.borrow().flying.batches[position];
        Ok((flying.batch.writes.clone(), flying.has_puts))
    }

    async fn append(&self, partition: &Rc<Partition>) -> Result<(), Error> {
        let (writes, has_puts) = self.clear(partition, 0).await?;
        partition.append_as(has_puts, &writes, self.patience_left(), |write| self.note_committed(write)).await
    }

    #[inline]
    fn wants_overlap(&self, partition: &Partition) -> bool {
        self.shared.running_commits.get() <= MOST_COMMITS_TO_OVERLAP
            && partition.takes_follower()
            && !self.activity.get().is_last_batch()
            && !self.is_short_of_room()
    }

    /// S30: sends further batches while the oldest is being appended. It never ends by itself.
    async fn send_followers<T>(self: &Rc<Self>, partition: &Rc<Partition>) -> T {
        let is_ready = || {
            let queues = &mut *self.queues.borrow_mut();
            queues.flying.batches.len() > partition.batches_sent()
                || !queues.staged.writes.is_empty()
                    && queues.receipts.ledger().is_none_or(|ledger| ledger.can_overlap())
                    && !self.may_have_feed(queues)
        };
        loop {
            self.progressed.until(|| is_ready() && self.wants_overlap(partition)).await;
            let position = partition.batches_sent();
            if position == self.batches_in_flight() {
                assert!(self.launch(), "it has writes");
                self.admit_crowded_out(partition);
            }
            match self.clear(partition, position).await {
                // The log has moved meanwhile.
                Ok(_) if position != partition.batches_sent() => {}
                Ok((writes, has_puts)) if partition.send_ahead(has_puts, &writes) => {
                    self.queues.borrow_mut().flying.batches[position].has_followed = true;
                }
                _ => return pending().await,
            }
        }
    }

    /// Closes the staged batch, and returns whether it has anything to write.
    fn launch(&self) -> bool {
        let queues = &mut *self.queues.borrow_mut();
        let has_puts =
            queues.staged.has_puts && queues.staged.writes.iter().any(|write| write.value.is_some());
        self.stage_feed(queues);
        self.stage_stamp(queues);
        let other_writes = queues.staged.writes.len();
        if !self.stage_receipts(queues) {
            return false;
        }
        let batch = std::mem::replace(&mut queues.staged, std::mem::take(&mut queues.flying.spare));
        hooks::spend(hooks::Work::Put, batch.writes.len());
        count(&self.pool_work, WORK_OF_A_WRITE * batch.writes.len());
        let (sent_jobs, sheets) = (batch.jobs.len(), batch.writes.len() - other_writes);
        queues.flying.batches.push_back(Flying { batch, sent_jobs, sheets, has_puts, has_followed: false });
        queues.flying.renew_filter();
        queues.unconfirmed.note_launch();
        true
    }

    /// Returns whether the key is known to have had a value.
    fn note_committed(&self, write: &Write) -> bool {
        self.feed.note_committed(write);
        self.fenced().inspect(|partition| partition.note_stamp(write));
        self.queues.borrow_mut().lines.note_committed(write);
        let values = &mut self.shared.cache.borrow_mut().values;
        match &write.value {
            // The next command on its collection will most likely read it.
            Some(value) if is_page(&write.key, write.hash) => {
                values.expect(self.number, write.hash.full, &write.key, entry_of(value))
            }
            Some(value) => values.update(self.number, write.hash.full, &write.key, entry_of(value)),
            None => values.remove(self.number, write.hash.full, &write.key),
        }
    }

    /// S13: the append vouches for the jobs that came before it was sent. Those that came later need a confirmation.
    fn acknowledge(self: &Rc<Self>, partition: &Partition) {
        self.tell_observer(&self.queues.borrow().flying.batches[0].batch);
        let mut vouched = Finished::new();
        let expired = std::mem::take(&mut self.queues.borrow_mut().flying.batches[0].batch.expired);
        {
            let (queues, mut latecomers) = (&mut *self.queues.borrow_mut(), Vec::new());
            queues.take_sent(1, &mut vouched);
            queues.obstacle = None;
            let Flying { mut batch, sheets, .. } = queues.flying.batches.pop_front().expect("it was saved");
            queues.flying.renew_filter();
            queues.unconfirmed.note_ends(1);
            queues.receipts.ledger().into_iter().for_each(|ledger| ledger.commit(sheets));
            batch.drain_into(&mut latecomers);
            queues.flying.spare = batch;
            for job in latecomers {
                let arrived = job.arrived;
                self.await_confirmation(partition, queues, job, &mut vouched);
                if !hooks::sabotaged("S31") {
                    queues.unconfirmed.put_before_flight(arrived);
                }
            }
            if self.serving().is_none() {
                self.take_back(queues);
            }
        }
        if expired.is_empty() {
            vouched.tell(&Outcome::Done)
        } else {
            self.finish_with_expiries(vouched, expired)
        }
    }

    /// Undoes a batch that failed, and everything that was executed on top of it.
    fn recover_from(self: &Rc<Self>, error: Error) {
        let mut in_doubt = Finished::new();
        {
            let queues = &mut *self.queues.borrow_mut();
            let batches = &mut queues.flying.batches;
            if error == Error::InDoubt {
                let last =
                    batches.iter().rposition(|flying| flying.has_followed && !hooks::sabotaged("S30.doubt"));
                queues.take_sent(last.unwrap_or(0) + 1, &mut in_doubt);
            } else if error == Error::Full {
                // S10: deletes that shared a batch with puts get another chance, on their own.
                let Flying { batch, sent_jobs, .. } = &mut batches[0];
                let sent = &mut batch.jobs[..*sent_jobs];
                sent.iter_mut().filter(|job| job.puts).for_each(|job| job.refuse(Refusal::Full));
            }
            queues.receipts.ledger().into_iter().for_each(Ledger::undo_flight);
            queues.unconfirmed.note_ends(queues.flying.batches.len());
            queues.flying.batches.drain(..).for_each(|mut flying| flying.batch.drain_into(&mut queues.held));
            self.take_back(queues);
            queues.held.iter_mut().for_each(|job| job.was_undone = true);
            queues.obstacle = Some(error.clone());
        }
        in_doubt.tell(&Outcome::Unknown);
        match error {
            Error::Deposed | Error::InDoubt => self.depart_soon(),
            Error::Full => {}
            _ => self.refuse_overdue(),
        }
    }
}
