//! Group commit: one batch of a partition is in flight while the next one fills.

use std::rc::Rc;

use tenure_host::spawn;
use tenure_partition::{Error, Partition, Write};

use crate::keys::entry_of;
use crate::ownership::{Finished, Ownership};
use crate::pages::is_page;
use crate::receipts::Ledger;
use crate::stats::count;
use crate::{Operation, Outcome, Refusal};

/// With its share of checkpoints and cleaning.
const WORK_OF_A_WRITE: usize = 3;

impl<O: Operation> Ownership<O> {
    /// The task runs after the others that are ready, so the batch holds all that this turn brought.
    pub fn start_committing(self: &Rc<Self>, partition: &Rc<Partition>) {
        if self.committing.replace(true) {
            return;
        }
        let (ownership, partition) = (self.clone(), partition.clone());
        spawn(async move {
            if !ownership.feed.is_known() {
                Box::pin(ownership.look_for_feed(&partition)).await;
            }
            while let Some((writes, has_puts)) = ownership.launch() {
                count(&ownership.pool_work, WORK_OF_A_WRITE * writes.len());
                ownership.queues.borrow_mut().bars_puts = has_puts && ownership.is_short_of_room();
                ownership.admit_crowded_out(&partition);
                let appended = ownership.append(&partition, &writes, has_puts).await;
                drop(writes);
                if has_puts {
                    ownership.note_puts(&appended);
                }
                let has_failed = appended.is_err();
                match appended {
                    Ok(()) => ownership.acknowledge(&partition),
                    Err(error) => ownership.recover_from(error),
                }
                if ownership.is_last_batch.get() && ownership.serving().is_some() {
                    ownership.pause();
                }
                if !ownership.cycling.get() && partition.tail_urgency().is_due() {
                    ownership.start_cycle();
                }
                if ownership.queues.borrow().bars_puts {
                    ownership.lift_bar(&partition, has_failed).await;
                }
            }
            ownership.committing.set(false);
            ownership.progressed.notify();
        });
    }

    async fn append(&self, partition: &Rc<Partition>, writes: &[Write], has_puts: bool) -> Result<(), Error> {
        let origin = self.queues.borrow().flying.origin;
        if let Some(origin) = origin {
            self.shared.clock.confirm(origin, self.patience_left()).await?;
        }
        partition.append_as(has_puts, writes, self.patience_left(), |write| self.note_committed(write)).await
    }

    /// With whether any job of the batch puts a value. S10: receipts do not count, or a full pool would refuse deletes.
    fn launch(&self) -> Option<(Rc<Vec<Write>>, bool)> {
        let queues = &mut *self.queues.borrow_mut();
        let has_puts =
            queues.staged.has_puts && queues.staged.writes.iter().any(|write| write.value.is_some());
        self.stage_feed(queues);
        self.stage_receipts(queues).then(|| {
            std::mem::swap(&mut queues.staged, &mut queues.flying);
            queues.sent_jobs = queues.flying.jobs.len();
            queues.note_flight();
            (queues.flying.writes.clone(), has_puts)
        })
    }

    /// Returns whether the key is known to have had a value.
    fn note_committed(&self, write: &Write) -> bool {
        self.feed.note_committed(write);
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
        self.tell_observer(&self.queues.borrow().flying);
        let mut vouched = Finished::new();
        self.take_sent(&mut vouched);
        {
            let (queues, mut latecomers) = (&mut *self.queues.borrow_mut(), Vec::new());
            queues.obstacle = None;
            queues.receipts.ledger().into_iter().for_each(Ledger::commit);
            queues.flying.drain_into(&mut latecomers);
            latecomers
                .into_iter()
                .for_each(|job| self.await_confirmation(partition, queues, job, &mut vouched));
            if self.serving().is_none() {
                self.take_back(queues);
            }
        }
        vouched.tell(&Outcome::Done);
    }

    pub fn take_sent(&self, finished: &mut Finished<O>) {
        let queues = &mut *self.queues.borrow_mut();
        queues.join_flight();
        finished.extend(queues.flying.jobs.drain(..std::mem::take(&mut queues.sent_jobs)));
    }

    /// Undoes a batch that failed, and everything that was executed on top of it.
    fn recover_from(self: &Rc<Self>, error: Error) {
        let mut in_doubt = Finished::new();
        if error == Error::InDoubt {
            self.take_sent(&mut in_doubt);
        }
        {
            let queues = &mut *self.queues.borrow_mut();
            queues.join_flight();
            if error == Error::Full {
                // S10: deletes that shared a batch with puts get another chance, on their own.
                let sent = &mut queues.flying.jobs[..queues.sent_jobs];
                sent.iter_mut().filter(|job| job.puts).for_each(|job| job.refuse(Refusal::Full));
            }
            queues.sent_jobs = 0;
            queues.receipts.ledger().into_iter().for_each(Ledger::undo_flight);
            queues.flying.drain_into(&mut queues.held);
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
