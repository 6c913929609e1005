//! Group commit: a partition's next batch fills while the earlier ones are in flight.
//!
//! S200: a partition that has been written to keeps one task, which replies wake. It sends a batch and takes its outcome on the spot,
//! with no future, timer or allocation of the batch's own. A batch that must wait for room, or whose answers are not a prompt yes from
//! both copies, gets a whole [append](Partition::append), which takes it up where it stands.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};

use futures_util::future::select;
use tenure_host::{hooks, latest_reading, spawn};
use tenure_partition::{Error, Partition, Write};

use crate::activity::Step;
use crate::flight::Flying;
use crate::job::Job;
use crate::keys::Need;
use crate::keys::entry_of;
use crate::ownership::{Finished, Ownership};
use crate::pages::is_page;
use crate::receipts::Ledger;
use crate::stats::count;
use crate::{Operation, Outcome, Refusal, Standing};

/// With its share of checkpoints and cleaning.
const WORK_OF_A_WRITE: usize = 3;
/// A worker with more partitions committing than this is behind with its writes, and gains more from fuller batches.
const MOST_COMMITS_TO_OVERLAP: usize = 24;

/// A partition's task for its commits.
#[derive(Default)]
pub(crate) struct Committer {
    is_running: Cell<bool>,
    /// From when it first runs.
    waker: RefCell<Option<Waker>>,
}

impl Committer {
    #[inline]
    pub fn wake(&self) {
        self.waker.borrow().as_ref().inspect(|waker| waker.wake_by_ref());
    }
}

/// Never resolves. To poll it is to be woken when the time is next confirmed.
type TimeNews<'a> = Pin<&'a mut dyn Future<Output = ()>>;

impl<O: Operation> Ownership<O> {
    /// The task runs after the others that are ready, so the batch holds all that this turn brought.
    #[inline]
    pub fn start_committing(self: &Rc<Self>, partition: &Rc<Partition>) {
        if !self.activity.get().is_committing() {
            self.take_step(Step::BeginCommits);
        } else if !self.wants_overlap(partition) {
            return;
        }
        if self.committer.is_running.replace(true) {
            self.committer.wake();
        } else {
            spawn(self.clone().keep_committing(partition.clone()));
        }
    }

    /// Until the partition has departed.
    async fn keep_committing(self: Rc<Self>, partition: Rc<Partition>) {
        self.committer.waker.replace(Some(poll_fn(|context| Poll::Ready(context.waker().clone())).await));
        let mut time_news: TimeNews = pin!(self.shared.clock.news());
        while poll_fn(|_| self.poll_for_work()).await {
            if !self.feed.is_known() {
                Box::pin(self.look_for_feed(&partition)).await;
            }
            while !poll_fn(|context| self.commit_promptly(&partition, &mut time_news, context)).await {
                Box::pin(self.append_oldest(&partition, &mut time_news)).await;
            }
            self.take_step(Step::EndCommits);
        }
        self.committer.is_running.set(false);
        self.committer.waker.take();
    }

    /// False if there will be no more.
    fn poll_for_work(&self) -> Poll<bool> {
        let has_work = self.activity.get().is_committing();
        if has_work || self.standing.get() == Standing::Absent {
            Poll::Ready(has_work)
        } else {
            Poll::Pending
        }
    }

    /// True once all is saved, and false if the oldest batch needs a whole append.
    fn commit_promptly(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        time_news: &mut TimeNews,
        context: &mut Context<'_>,
    ) -> Poll<bool> {
        loop {
            let is_short_of_room = self.is_short_of_room();
            if self.batches_in_flight() == 0 {
                if !self.launch() {
                    return Poll::Ready(true);
                } else if !is_short_of_room {
                    self.admit_crowded_out(partition);
                }
            }
            if is_short_of_room || hooks::provoke("store: give a batch a whole append") {
                return Poll::Ready(false);
            }
            if partition.batches_sent() == 0 {
                match self.send(partition, 0, time_news, context) {
                    Poll::Ready(true) => {}
                    Poll::Pending if !self.queues.borrow().flying.batches[0].is_late => return Poll::Pending,
                    _ => return Poll::Ready(false),
                }
            }
            let (writes, has_puts, is_late) = {
                let Flying { batch, need, is_late, .. } = &self.queues.borrow().flying.batches[0];
                (batch.writes.clone(), need.is_put(), *is_late)
            };
            match partition.poll_saved(context, has_puts, &writes, |write| self.note_committed(write)) {
                Poll::Ready(true) => {}
                Poll::Pending if !is_late => {
                    self.send_followers(partition, time_news, context);
                    return Poll::Pending;
                }
                _ => return Poll::Ready(false),
            }
            drop(writes);
            self.end_oldest(partition, has_puts, Ok(()));
        }
    }

    async fn append_oldest(self: &Rc<Self>, partition: &Rc<Partition>, time_news: &mut TimeNews<'_>) {
        let (writes, origin, need) = {
            let Flying { batch, need, .. } = &self.queues.borrow().flying.batches[0];
            (batch.writes.clone(), batch.origin, *need)
        };
        let has_puts = need.is_put();
        self.queues.borrow_mut().bars_puts = has_puts && self.is_short_of_room();
        self.admit_crowded_out(partition);
        let append = async move {
            if let Some(origin) = origin.filter(|_| partition.batches_sent() == 0) {
                self.shared.clock.confirm(origin, self.patience_left()).await?;
            }
            let (patience, committed) = (self.patience_left(), |write: &Write| self.note_committed(write));
            match need {
                Need::Renewal => Box::pin(partition.append_renewals(&writes, patience, committed)).await,
                _ => partition.append_as(has_puts, &writes, patience, committed).await,
            }
        };
        let followers = poll_fn(|context| {
            self.send_followers(partition, time_news, context);
            Poll::Pending
        });
        let appended = select(pin!(append), followers).await.factor_first().0;
        let has_failed = appended.is_err();
        self.end_oldest(partition, has_puts, appended);
        if self.queues.borrow().bars_puts {
            self.lift_bar(partition, has_failed).await;
        }
    }

    fn end_oldest(self: &Rc<Self>, partition: &Rc<Partition>, has_puts: bool, appended: Result<(), Error>) {
        if has_puts {
            self.note_puts(&appended);
        }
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
    }

    fn batches_in_flight(&self) -> usize {
        self.queues.borrow().flying.batches.len()
    }

    /// Sends the first batch in flight that is unsent. False if it would have to wait for more than the time.
    fn send(
        &self,
        partition: &Partition,
        position: usize,
        time_news: &mut TimeNews,
        context: &mut Context<'_>,
    ) -> Poll<bool> {
        let (Flying { batch, need, launched, .. }, clock) =
            (&self.queues.borrow().flying.batches[position], &self.shared.clock);
        if batch.origin.is_some() && !clock.is_confirmed(*launched) {
            ready!(time_news.as_mut().poll(context));
        }
        let has_right_deadlines = batch.origin.is_none_or(|origin| clock.vouch_for(origin).is_ok());
        Poll::Ready(has_right_deadlines && partition.send_now(need.is_put(), &batch.writes))
    }

    #[inline]
    fn wants_overlap(&self, partition: &Partition) -> bool {
        self.shared.running_commits.get() <= MOST_COMMITS_TO_OVERLAP
            && partition.takes_follower()
            && !self.activity.get().is_last_batch()
            && !self.is_short_of_room()
    }

    /// S30: sends what further batches it can, while the oldest is unsaved.
    fn send_followers(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        time_news: &mut TimeNews,
        context: &mut Context<'_>,
    ) {
        let is_ready = |position| {
            let queues = &mut *self.queues.borrow_mut();
            queues.flying.batches.get(position).map(|flying: &Flying<O>| !flying.must_wait).unwrap_or_else(
                || {
                    !queues.staged.writes.is_empty()
                        && queues.receipts.ledger().is_none_or(|ledger| ledger.can_overlap())
                        && !self.may_have_feed(queues)
                },
            )
        };
        while let position = partition.batches_sent()
            && is_ready(position)
            && self.wants_overlap(partition)
        {
            if position == self.batches_in_flight() {
                assert!(self.launch(), "it has writes");
                self.admit_crowded_out(partition);
            }
            let Poll::Ready(is_sent) = self.send(partition, position, time_news, context) else { return };
            let flying = &mut self.queues.borrow_mut().flying.batches[position];
            (flying.has_followed, flying.must_wait) = (flying.has_followed || is_sent, !is_sent);
        }
    }

    /// Closes the staged batch, and returns whether it has anything to write.
    fn launch(self: &Rc<Self>) -> bool {
        let queues = &mut *self.queues.borrow_mut();
        let has_values = queues.staged.writes.iter().any(|write| write.value.is_some());
        let need = if has_values { queues.staged.need } else { Need::Relief };
        self.stage_feed(queues);
        self.stage_stamp(queues);
        let other_writes = queues.staged.writes.len();
        if !self.stage_receipts(queues) {
            return false;
        }
        let batch = std::mem::replace(&mut queues.staged, queues.flying.spares.pop().unwrap_or_default());
        hooks::spend(hooks::Work::Put, batch.writes.len());
        count(&self.pool_work, WORK_OF_A_WRITE * batch.writes.len());
        let (sent_jobs, sheets) = (batch.jobs.len(), batch.writes.len() - other_writes);
        let launched = self.shared.pool.moment();
        if batch.origin.is_some() {
            self.shared.clock.ask(launched);
        }
        queues.flying.batches.push_back(Flying {
            batch,
            sent_jobs,
            sheets,
            need,
            has_followed: false,
            must_wait: false,
            launched,
            launched_at: latest_reading(),
            is_late: false,
        });
        self.watch_flight();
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
            queues.flying.spares.push(batch);
            if queues.flying.batches.is_empty() {
                // Rewinds the ring to the place that is in the processor's cache.
                queues.flying.batches.clear();
                queues.may_have_reachers &= !queues.staged.jobs.is_empty();
            }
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
                // S10: deletes and renewals that shared a batch with greater needs get another chance, on their own.
                let Flying { batch, sent_jobs, need, .. } = &mut batches[0];
                let sent = &mut batch.jobs[..*sent_jobs];
                let is_refused = |job: &&mut Job<O>| job.puts && !(job.only_renews && *need == Need::Growth);
                sent.iter_mut().filter(is_refused).for_each(|job| job.refuse(Refusal::Full));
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
