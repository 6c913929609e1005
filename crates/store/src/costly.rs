//! Jobs that name many keys, hold many bytes or take long.
//!
//! Such a job gets a task, and stays first in the lines of its keys until it is staged. So the newest state of
//! those keys cannot change, and the task can take many turns to gather it and to execute the job. If a pending
//! write is undone meanwhile, the job is taken back with all the others, which ends the task.

pub(crate) mod reach;

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{AbortHandle, abortable};
use tenure_host::{Instant, hooks, now, spawn, timeout};
use tenure_partition::{Key, Partition};

use crate::job::Job;
use crate::keys::Change;
use crate::meter::{BUDGET_BYTES, CHEAP_BYTES, SLICE};
use crate::ownership::{Ownership, Queues};
use crate::room::Charge;
use crate::share::{Promise, Stand};
use crate::staging::Effects;
use crate::upkeep::TICK;
use crate::view::Dependency;
use crate::{Access, FREE_REPLY_BYTES, Length, Operation, Refusal};

/// For how many ticks a job's queue may stand still before the wait counts against its patience.
const IDLE_TICKS: u32 = 10;
const SHORTEST_STINT: Duration = Duration::from_micros(250);

/// Kept with the job in its lines.
pub(crate) struct Costly {
    task: AbortHandle,
    pub executed: Option<Executed>,
}

impl Drop for Costly {
    fn drop(&mut self) {
        self.task.abort();
    }
}

#[derive(Default)]
pub(crate) struct Executed {
    /// Empty if there are none.
    pub changes: Vec<Change>,
    pub charge: Option<Charge>,
    pub own_bytes: usize,
    pub effects: Effects,
    pub tells_time: bool,
}

impl Executed {
    pub fn writes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub fn puts(&self) -> bool {
        self.effects.need.is_put()
    }
}

/// Why an attempt ended early.
pub(crate) enum Stop {
    /// It needs this many bytes, and others have the room.
    NoRoom(usize),
    /// S110: its reply needs about this many, and its caller's share is full.
    NoShare(usize),
    /// Another job is ahead of it on a key that it has reached, or has gone by a later time (S123, S125).
    Behind,
    Refused(Refusal),
}

/// One costly job, as its task sees it.
pub(crate) struct Run<O> {
    pub ownership: Rc<Ownership<O>>,
    pub partition: Rc<Partition>,
    /// Of the job among those that wait in lines.
    pub position: usize,
    pub charge: RefCell<Option<Charge>>,
    /// Only once it is lengthy. It covers at least as much as the charge.
    permit: RefCell<Option<Charge>>,
    pub promise: RefCell<Option<Box<Promise>>>,
    pub is_lengthy: Cell<bool>,
    stint_ends: Cell<Instant>,
    peak_bytes: Cell<usize>,
    progress_tick: Cell<Option<u32>>,
}

impl<O: Operation> Ownership<O> {
    /// It is known to need the hidden keys that are `wanted`.
    #[cold]
    pub fn start_costly(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        position: usize,
        wanted: Vec<Key>,
    ) -> Box<Costly> {
        hooks::probe("store: a job was costly");
        let (ownership, partition) = (self.clone(), partition.clone());
        let run = Run {
            ownership,
            partition,
            position,
            charge: None.into(),
            permit: None.into(),
            promise: None.into(),
            is_lengthy: false.into(),
            stint_ends: Cell::default(),
            peak_bytes: 0.into(),
            progress_tick: None.into(),
        };
        let (running, task) = abortable(run.run(wanted));
        spawn(async { _ = running.await });
        Box::new(Costly { task, executed: None })
    }

    /// What the job still holds is charged to the batch that it waits for.
    #[cold]
    pub fn stage_costly(
        &self,
        queues: &mut Queues<O>,
        job: &mut Job<O>,
        mut executed: Executed,
    ) -> Dependency {
        let before = queues.staged.bytes;
        queues.staged.reserve(executed.changes.len());
        let mut dependency =
            if executed.writes() && self.stage(queues, job, &mut executed.changes, executed.effects) {
                Dependency::Staged
            } else {
                queues.newest_batch(job)
            };
        if executed.tells_time && job.refusal.is_none() {
            dependency = self.stage_told_time(queues);
        }
        if let Some(mut charge) = executed.charge {
            charge.shrink_to(executed.own_bytes + 2 * queues.staged.bytes.saturating_sub(before));
            match dependency {
                Dependency::None => {}
                Dependency::Flying => queues.flying.keep(charge),
                Dependency::Staged => queues.staged.charges.push(charge),
            }
        }
        dependency
    }
}

impl<O: Operation> Run<O> {
    async fn run(self, mut wanted: Vec<Key>) {
        self.promise.replace(self.with_job(|job| job.promise.take()));
        let executed = loop {
            match self.attempt(std::mem::take(&mut wanted)).await {
                Ok(executed) => break executed,
                Err(Stop::NoRoom(bytes)) => {
                    hooks::probe("store: a costly job waited for room, and began again");
                    self.let_go();
                    self.queue(self.await_room(bytes.max(self.peak_bytes.get()))).await;
                }
                Err(Stop::NoShare(bytes)) => {
                    hooks::probe("store: a job waited for its caller's share");
                    self.let_go();
                    self.promise.take();
                    let (share, serial) = self.with_job(|job| (job.work.share().cloned(), job.serial));
                    let share = share.expect("it was found full");
                    if self.ownership.stand_aside(&self.partition, self.position, &share, bytes) {
                        return;
                    }
                    let promise = self.await_replies(share.promise(bytes, Stand::InLine, serial)).await;
                    self.promise.replace(Some(promise.into()));
                }
                Err(Stop::Behind) => return self.ownership.give_way(&self.partition, self.position),
                Err(Stop::Refused(refusal)) => {
                    self.with_job(|job| job.refuse(refusal));
                    break Executed::default();
                }
            }
        };
        self.permit.take();
        self.is_lengthy.set(false);
        self.pace().await;
        self.ownership.end_costly(&self.partition, self.position, executed);
    }

    /// Of all that its attempt held, before it waits to begin again.
    fn let_go(&self) {
        self.charge.take();
        self.permit.take();
        self.with_job(|job| job.work.forget_reply());
        self.ownership.queues.borrow_mut().lines.leave_out_values(self.position, FREE_REPLY_BYTES);
    }

    async fn await_room(&self, bytes: usize) {
        let (shared, serial) = (&self.ownership.shared, self.with_job(|job| job.serial));
        if self.is_lengthy.get() {
            self.permit.replace(Some(shared.permits.cover(bytes, serial).await));
        }
        self.charge.replace(Some(shared.rooms.cover(bytes, serial).await));
    }

    /// Waits behind other costly jobs. While they make progress, that is not waiting for the pool, and must not have
    /// the partition's requests refused.
    async fn queue(&self, turn: impl Future<Output = ()>) {
        let (shared, mut turn, mut idle_ticks) = (&self.ownership.shared, pin!(turn), 0);
        while timeout(TICK, &mut turn).await.is_none() {
            idle_ticks += u32::from(shared.tick.get().wrapping_sub(shared.costly_tick.get()) > 1);
            if idle_ticks < IDLE_TICKS {
                self.renew_patience();
            }
        }
    }

    /// Replies leave, or are refused, within a bounded time. So the job loses no patience here.
    async fn await_replies<T>(&self, departure: impl Future<Output = T>) -> T {
        let mut departure = pin!(departure);
        loop {
            match timeout(TICK, &mut departure).await {
                Some(output) => return output,
                None => self.note_progress(),
            }
        }
    }

    pub async fn pass_outlet(&self, held_bytes: usize) {
        let outlet = &self.ownership.shared.outlet;
        let room_bytes = self.charge.borrow().as_ref().map(Charge::bytes);
        let may_reply = self.with_job(|job| job.access != Access::Overwrite);
        // A room has half as much again as was asked for.
        let length = room_bytes.and_then(|bytes| Length::of(held_bytes.max(bytes / 3 * 2)));
        if let Some(length) = length.filter(|&length| may_reply && outlet.is_shut(length)) {
            hooks::probe("store: a job waited for replies to leave");
            self.await_replies(outlet.opening(length)).await;
        }
    }

    pub fn with_job<T>(&self, action: impl FnOnce(&mut Job<O>) -> T) -> T {
        action(self.ownership.queues.borrow_mut().lines.job_mut(self.position))
    }

    /// Called between any two pieces of work. Lengthy jobs share one time slice, and the rest another.
    pub async fn pace(&self) {
        let shared = &self.ownership.shared;
        let time_slice = if self.is_lengthy.get() { &shared.lengthy } else { &shared.costly };
        if time_slice.is_over() || self.slice().is_zero() {
            let stopped = now();
            self.queue(time_slice.next()).await;
            self.stint_ends.set(now() + SHORTEST_STINT.max(stopped.elapsed() / 2));
        }
        self.note_progress();
    }

    /// How long it may execute without a pause. Another key's request takes several turns, so a lengthy job keeps those
    /// short: it has half as long as all other work has just had.
    pub fn slice(&self) -> Duration {
        if self.is_lengthy.get() { SLICE.min(self.stint_ends.get() - now()) } else { SLICE }
    }

    pub fn note_progress(&self) {
        self.ownership.shared.costly_tick.set(self.ownership.shared.tick.get());
        self.renew_patience();
    }

    fn renew_patience(&self) {
        let tick = self.ownership.shared.tick.get();
        if self.progress_tick.replace(Some(tick)) != Some(tick) {
            self.ownership.queues.borrow_mut().lines.renew_patience(self.position, tick);
        }
    }

    /// Sees that the job may hold `bytes` in all.
    pub fn afford(&self, bytes: usize) -> Result<(), Stop> {
        if bytes > BUDGET_BYTES {
            return Err(Stop::Refused(Refusal::TooCostly));
        }
        if self.charge.borrow().is_none() && hooks::provoke("store: find no room") {
            return Err(Stop::NoRoom(bytes));
        }
        // A read that loads a long value will most likely reply with it, and would have to load it twice.
        let lacks_share = |job: &mut Job<O>| {
            job.access == Access::Read && job.work.share().is_some_and(|share| share.is_full(Length::Long))
        };
        if bytes > CHEAP_BYTES
            && self.charge.borrow().is_none()
            && self.promise.borrow().is_none()
            && self.with_job(lacks_share)
        {
            return Err(Stop::NoShare(bytes));
        }
        self.peak_bytes.update(|peak| peak.max(bytes));
        let (shared, has_outgrown) = (&self.ownership.shared, bytes > self.allowed_bytes());
        let lacks_permit = self.charge.borrow().is_some() && self.permit.borrow().is_none();
        let needs_permit = self.is_lengthy.get() && (has_outgrown || lacks_permit);
        let is_covered = (!needs_permit
            || shared.permits.try_cover(&mut self.permit.borrow_mut(), self.peak_bytes.get()))
            && (!has_outgrown || shared.rooms.try_cover(&mut self.charge.borrow_mut(), bytes));
        if is_covered { Ok(()) } else { Err(Stop::NoRoom(bytes)) }
    }

    pub fn allowed_bytes(&self) -> usize {
        self.charge.borrow().as_ref().map_or(CHEAP_BYTES, Charge::bytes)
    }
}
