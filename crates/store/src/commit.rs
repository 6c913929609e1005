//! Group commit: one batch of a partition is in flight while the next one fills.

use std::rc::Rc;

use tenure_host::spawn;
use tenure_partition::{Error, Partition, Write};

use crate::keys::entry_of;
use crate::stats::count;
use crate::tenancy::{Finished, Tenancy};
use crate::{Operation, Outcome, Refusal};

/// With its share of checkpoints and cleaning.
const WORK_OF_A_WRITE: usize = 3;

impl<O: Operation> Tenancy<O> {
    /// The task runs after the others that are ready, so the batch holds all that this turn brought.
    pub fn start_committing(self: &Rc<Self>, partition: &Rc<Partition>) {
        if self.committing.replace(true) {
            return;
        }
        let (tenancy, partition) = (self.clone(), partition.clone());
        spawn(async move {
            while let Some(writes) = tenancy.launch() {
                count(&tenancy.pool_work, WORK_OF_A_WRITE * writes.len());
                tenancy.admit_crowded_out(&partition);
                let appended = tenancy.append(&partition, &writes).await;
                drop(writes);
                match appended {
                    Ok(()) => tenancy.acknowledge(&partition),
                    Err(error) => tenancy.recover_from(error),
                }
                if !tenancy.cycling.get() && partition.tail_urgency().is_due() {
                    tenancy.start_cycle();
                }
            }
            tenancy.committing.set(false);
            tenancy.progressed.notify();
        });
    }

    async fn append(&self, partition: &Rc<Partition>, writes: &[Write]) -> Result<(), Error> {
        let origin = self.book.borrow().flying.origin;
        if let Some(origin) = origin {
            self.shared.clock.confirm(origin, self.patience_left()).await?;
        }
        partition.append(writes, self.patience_left(), |write| self.note_committed(write)).await
    }

    fn launch(&self) -> Option<Rc<Vec<Write>>> {
        let book = &mut *self.book.borrow_mut();
        (!book.staged.writes.is_empty()).then(|| {
            std::mem::swap(&mut book.staged, &mut book.flying);
            book.sent_jobs = book.flying.jobs.len();
            book.note_flight();
            book.flying.writes.clone()
        })
    }

    /// Returns whether the key is known to have had a value.
    fn note_committed(&self, write: &Write) -> bool {
        self.book.borrow_mut().lines.note_committed(write);
        let values = &mut self.shared.cache.borrow_mut().values;
        match &write.value {
            Some(value) => values.update(self.number, write.hash.full, &write.key, entry_of(value)),
            None => values.remove(self.number, write.hash.full, &write.key),
        }
    }

    /// S13: the append vouches for the jobs that came before it was sent. Those that came later need a confirmation.
    fn acknowledge(self: &Rc<Self>, partition: &Partition) {
        let mut vouched = Finished::new();
        self.take_sent(&mut vouched);
        {
            let (book, mut latecomers) = (&mut *self.book.borrow_mut(), Vec::new());
            book.obstacle = None;
            book.flying.drain_into(&mut latecomers);
            latecomers
                .into_iter()
                .for_each(|job| self.await_confirmation(partition, book, job, &mut vouched));
            if self.serving().is_none() {
                self.take_back(book);
            }
        }
        vouched.tell(&Outcome::Done);
    }

    pub fn take_sent(&self, finished: &mut Finished<O>) {
        let book = &mut *self.book.borrow_mut();
        book.join_flight();
        finished.extend(book.flying.jobs.drain(..std::mem::take(&mut book.sent_jobs)));
    }

    /// Undoes a batch that failed, and everything that was executed on top of it.
    fn recover_from(self: &Rc<Self>, error: Error) {
        let mut in_doubt = Finished::new();
        if error == Error::InDoubt {
            self.take_sent(&mut in_doubt);
        }
        {
            let book = &mut *self.book.borrow_mut();
            book.join_flight();
            if error == Error::Full {
                // S10: deletes that shared a batch with puts get another chance, on their own.
                let sent = &mut book.flying.jobs[..book.sent_jobs];
                sent.iter_mut().filter(|job| job.puts).for_each(|job| job.refuse(Refusal::Full));
            }
            book.sent_jobs = 0;
            book.flying.drain_into(&mut book.held);
            self.take_back(book);
            book.obstacle = Some(error.clone());
        }
        in_doubt.tell(&Outcome::Unknown);
        match error {
            Error::Deposed | Error::InDoubt => self.depart_soon(),
            Error::Full => {}
            _ => self.refuse_overdue(),
        }
    }
}
