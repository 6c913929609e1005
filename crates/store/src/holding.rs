//! Jobs that cannot run now: the partition is arriving or leaving, or too many of its memory nodes are
//! away. Most clients take a refusal badly, so jobs are held, but only for a bounded time.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{hooks, now, spawn};
use tenure_partition::Error;

use crate::job::{Job, JobState};
use crate::ownership::{Finished, Ownership, Queues};
use crate::receipts::Ledger;
use crate::upkeep::TICK;
use crate::{Operation, Outcome, Refusal, Standing};

/// How long a job that has not been sent may wait, in ticks.
pub(crate) const UNSENT_PATIENCE: u32 = 20;
/// While puts wait for room. They are then refused apart, and a delete may have to outwait two batches of them.
const PATIENCE_IN_SHORTAGE: u32 = 30;
/// How long a job may wait for the outcome of its append.
const SENT_PATIENCE: u32 = 42;
/// An append that is cut off from its memory node can take seconds to end, while the heir serves.
const DEPARTURE_PATIENCE: Duration = Duration::from_millis(500);
const STUCK_AFTER: u32 = 2;
const JOBS_PER_TURN: usize = 1024;

impl<O: Operation> Ownership<O> {
    pub fn hold(&self, queues: &mut Queues<O>, mut job: Job<O>, finished: &mut Finished<O>) {
        if let Some(Err(damage)) = self.partition.get() {
            job.refuse(damage.clone().into());
            return finished.push(job);
        }
        queues.held.push_back(job);
    }

    /// Undoes every job that has not been sent, and holds them all in their order of submission.
    pub fn take_back(self: &Rc<Self>, queues: &mut Queues<O>) {
        queues.take_back_readers();
        queues.staged.drain_into(&mut queues.held);
        queues.receipts.ledger().into_iter().for_each(Ledger::undo_staged);
        self.take_back_lines(queues);
    }

    /// Only those that wait in lines. No job that has been executed came after one of them on any key.
    pub fn take_back_lines(self: &Rc<Self>, queues: &mut Queues<O>) {
        queues.lines.drain_into(&mut queues.held);
        queues.held.iter_mut().for_each(|job| job.work.forget_reply());
        queues.held.make_contiguous().sort_by_key(|job| job.serial);
        self.resume();
    }

    /// Runs the held jobs as soon as the partition serves.
    pub fn resume(self: &Rc<Self>) {
        if self.resuming.replace(true) {
            return;
        }
        let ownership = self.clone();
        spawn(async move {
            while let Some(partition) =
                ownership.serving().filter(|_| !ownership.queues.borrow().held.is_empty())
            {
                if partition.is_deposed() {
                    ownership.depart_soon();
                } else {
                    ownership.run_jobs(|queues, finished| {
                        for _ in (0..JOBS_PER_TURN).take_while(|_| !ownership.shared.resuming.seems_over()) {
                            let Some(job) = queues.held.pop_front() else { break };
                            let behind = queues.held.len();
                            ownership.enter(partition, queues, job, finished);
                            if queues.held.len() > behind {
                                break;
                            }
                        }
                    });
                    // A busy partition's jobs may never run out, so partitions go on in rotation.
                    ownership.shared.resuming.next().await;
                }
            }
            ownership.resuming.set(false);
        });
    }

    /// M14: whether it has for a moment been unable to serve, for want of a memory node that an heir might reach. Load can
    /// make jobs wait too, so waiting counts only if the worker `has_silent_link`.
    pub fn is_stuck(&self, has_silent_link: bool) -> bool {
        let queues = self.queues.borrow();
        let jobs = queues
            .flying
            .oldest_job()
            .into_iter()
            .chain(queues.lines.jobs())
            .chain(queues.unconfirmed.first());
        let is_old = |tick| self.ticks_since(tick) > STUCK_AFTER;
        let is_held_up = matches!(queues.obstacle, Some(Error::Pool(_)))
            || has_silent_link && jobs.map(|job| job.submitted_tick).any(is_old);
        let is_unable = is_old(self.able_tick.get()) && (has_silent_link || self.partition.get().is_some());
        (is_unable || is_held_up)
            && match self.fenced() {
                _ if hooks::sabotaged("steering: M14") => true,
                Some(partition) => partition.needs_unheard_member(),
                None => self.shared.site.may_need_unheard_member(self.id),
            }
    }

    /// How long until the batch in flight would be refused, were it still unsent.
    pub fn patience_left(&self) -> Duration {
        let age =
            self.queues.borrow().flying.oldest_job().map_or(0, |job| self.ticks_since(job.submitted_tick));
        TICK * (UNSENT_PATIENCE.saturating_sub(age) + 1)
    }

    /// Gives up on jobs that have waited too long. All unsent ones are refused together, so that a retried
    /// command cannot be overtaken by one that was behind it.
    pub fn refuse_overdue(self: &Rc<Self>) {
        self.refuse_overdue_by(SENT_PATIENCE);
    }

    fn refuse_overdue_by(self: &Rc<Self>, sent_patience: u32) {
        let age = |job: &Job<O>| self.ticks_since(job.submitted_tick);
        let (mut in_doubt, mut refused) = (Finished::new(), Finished::new());
        let sent_too_long =
            self.queues.borrow().flying.oldest_job().is_some_and(|job| age(job) > sent_patience);
        if sent_too_long {
            hooks::probe("store: an append's outcome was not known in time");
            self.queues.borrow_mut().take_sent(usize::MAX, &mut in_doubt);
        }
        let refusal = {
            let queues = &mut *self.queues.borrow_mut();
            let unsent =
                queues.held.front().into_iter().chain(queues.staged.jobs.first()).chain(queues.lines.jobs());
            let Some(oldest) =
                unsent.chain(queues.unconfirmed.first()).map(age).max().or(sent_too_long.then_some(0))
            else {
                return;
            };
            let patience = if self.is_short_of_room() { PATIENCE_IN_SHORTAGE } else { UNSENT_PATIENCE };
            let is_overdue = oldest > patience || sent_too_long;
            let refusal = self.refusal_for(queues.obstacle.clone(), is_overdue);
            if !is_overdue && !matches!(refusal, Refusal::Broken(Error::Pool(_))) {
                return;
            }
            hooks::probe("store: held jobs were refused");
            self.take_back(queues);
            refused.extend(queues.held.drain(..));
            queues.obstacle = None;
            refusal
        };
        in_doubt.tell(&Outcome::Unknown);
        refused.tell(&Outcome::Refused(refusal));
    }

    /// Names what most likely keeps jobs waiting.
    pub fn refusal_for(&self, obstacle: Option<Error>, is_overdue: bool) -> Refusal {
        let pool = &self.shared.pool;
        let cause = match pool.seat_failure(self.id).map(Error::Pool).or(obstacle) {
            vague @ (None | Some(Error::TimedOut(_))) if is_overdue => {
                pool.silence(self.id).map(Error::Pool).or(vague)
            }
            cause => cause,
        };
        let cause = cause.unwrap_or(Error::TimedOut("the key's partition"));
        if cause == Error::Full { Refusal::Busy(cause) } else { Refusal::from(cause) }
    }

    /// Stops answering, at once. Whatever is in flight goes on.
    pub fn pause(self: &Rc<Self>) {
        self.set_standing(Standing::Leaving);
        self.take_back(&mut self.queues.borrow_mut());
    }

    /// For a partition that has been lost. Held jobs are sent elsewhere only after the batch in flight has
    /// its outcome, or they could overtake it. If that takes too long, they are refused.
    pub fn depart_soon(self: &Rc<Self>) {
        if self.standing.get() != Standing::Serving {
            return;
        }
        tracing::info!(partition = self.id, "lost the partition to another owner");
        self.shared.losses.update(|losses| losses + 1);
        self.pause();
        let ownership = self.clone();
        spawn(async move {
            if !ownership
                .reaches(now() + DEPARTURE_PATIENCE, || !ownership.activity.get().is_committing())
                .await
            {
                hooks::probe("store: a lost partition left its append behind");
                ownership.refuse_overdue_by(0);
            }
            ownership.depart();
        });
    }

    pub fn depart(&self) {
        self.set_standing(Standing::Absent);
        self.fenced().inspect(|partition| partition.abandon());
        self.shared.cache.borrow_mut().values.forget(self.number);
        let held = std::mem::take(&mut self.queues.borrow_mut().held);
        held.into_iter().for_each(|job| JobState::finish(job, &Outcome::NotOwner));
    }
}
