//! Jobs that name many keys, hold many bytes or take long.
//!
//! Such a job gets a task, and stays first in the lines of its keys until it is staged. So the newest state of
//! those keys cannot change, and the task can take many turns to gather it and to execute the job. If a pending
//! write is undone meanwhile, the job is taken back with all the others, which ends the task.

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{AbortHandle, abortable};
use tenure_collections::Extent;
use tenure_host::{Instant, hooks, now, spawn, timeout};
use tenure_partition::{Key, Partition, Value};

use crate::clock::Origin;
use crate::execute::{Effects, changed, has_put};
use crate::job::Job;
use crate::keys::{Change, Keys, Stored, entry_of};
use crate::meter::{BUDGET_BYTES, BUDGET_TIME, CHEAP_BYTES, LENGTHY_TIME, Meter};
use crate::ownership::{Ownership, Queues};
use crate::pages::{PageWork, Pinned, Replaced, Settlement, Shelf, extent_in};
use crate::room::Charge;
use crate::upkeep::TICK;
use crate::view::{Cached, Dependency, View};
use crate::{Access, FREE_REPLY_BYTES, Length, Operation, Refusal, Time};

/// For how many ticks a job's queue may stand still before the wait counts against its patience.
const IDLE_TICKS: u32 = 10;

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
    changes: Vec<Change>,
    charge: Option<Charge>,
    own_bytes: usize,
    effects: Effects,
}

impl Executed {
    pub fn writes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub fn puts(&self) -> bool {
        self.effects.puts
    }
}

/// Why an attempt ended early.
pub(crate) enum Stop {
    /// It needs this many bytes, and others have the room.
    NoRoom(usize),
    Refused(Refusal),
}

/// What an attempt has gathered and loaded.
pub(crate) struct Held<'a> {
    values: &'a [Option<Value>],
    pub pinned: Pinned,
    pub bytes: usize,
}

/// It is the same for all of an attempt's executions.
struct Timing {
    time: Time,
    at: Instant,
    origin_ms: Cell<Option<u64>>,
}

/// The part of [`Keys`] that lasts from one slice to the next.
struct Execution {
    changes: Vec<Change>,
    pages: PageWork,
    grows: bool,
    meter: Meter,
    progress: Option<Box<dyn Any>>,
}

/// One costly job, as its task sees it.
pub(crate) struct Run<O> {
    pub ownership: Rc<Ownership<O>>,
    pub partition: Rc<Partition>,
    /// Of the job among those that wait in lines.
    pub position: usize,
    charge: RefCell<Option<Charge>>,
    /// Only once it is lengthy. It covers at least as much as the charge.
    permit: RefCell<Option<Charge>>,
    is_lengthy: Cell<bool>,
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
            is_lengthy: false.into(),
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
        let dependency =
            if executed.writes() && self.stage(queues, job, &mut executed.changes, executed.effects) {
                Dependency::Staged
            } else {
                queues.newest_batch(job)
            };
        if let Some(mut charge) = executed.charge {
            charge.shrink_to(executed.own_bytes + 2 * queues.staged.bytes.saturating_sub(before));
            match dependency {
                Dependency::None => {}
                Dependency::Flying => queues.flying.charges.push(charge),
                Dependency::Staged => queues.staged.charges.push(charge),
            }
        }
        dependency
    }
}

impl<O: Operation> Run<O> {
    async fn run(self, mut wanted: Vec<Key>) {
        let executed = loop {
            match self.attempt(std::mem::take(&mut wanted)).await {
                Ok(executed) => break executed,
                Err(Stop::NoRoom(bytes)) => {
                    hooks::probe("store: a costly job waited for room, and began again");
                    self.charge.take();
                    self.permit.take();
                    self.with_job(|job| job.work.forget_reply());
                    self.ownership
                        .queues
                        .borrow_mut()
                        .lines
                        .leave_out_values(self.position, FREE_REPLY_BYTES);
                    self.queue(self.await_room(bytes.max(self.peak_bytes.get()))).await;
                }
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

    async fn attempt(&self, wanted: Vec<Key>) -> Result<Executed, Stop> {
        if self.with_job(|job| job.refusal.is_some()) {
            return Ok(Executed::default());
        }
        let clock = &*self.ownership.shared.clock;
        let confirmation = clock.confirmation(self.with_job(|job| job.arrived));
        let values = self.gather().await?;
        let bytes = values.iter().flatten().map(|value| value.bytes.len()).sum();
        let mut held = Held { values: &values, pinned: Pinned::default(), bytes };
        self.pin(wanted, &mut held, 0).await?;
        confirmation.await;
        self.pass_outlet(bytes).await;
        let (timing, mut spent) =
            (Timing { time: clock.time(), at: now(), origin_ms: Cell::new(None) }, Duration::ZERO);
        let Execution { mut changes, pages, grows, meter, .. } = loop {
            let mut execution = self.execute(&mut held, &timing, &mut spent).await?;
            if !execution.pages.has_missed() {
                break execution;
            }
            hooks::probe("store: a job lacked a page, and was executed again");
            self.with_job(|job| job.work.forget_reply());
            self.pin(execution.pages.take_missed(), &mut held, 0).await?;
        };
        let reply_bytes = self.with_job(|job| job.work.reply_bytes());
        if self.charge.borrow().is_none() && self.ownership.shared.outlet.bars(|| reply_bytes) {
            return Err(Stop::NoRoom(reply_bytes.max(held.bytes + meter.bytes())));
        }
        if changed(&changes).next().is_none() {
            changes.clear();
        }
        let effects = Effects {
            puts: grows && has_put(&changes),
            origin: timing.origin_ms.get().map(|unix_ms| Origin { at: timing.at, unix_ms }),
            settlement: self.settle(&changes, pages, &mut held, meter.bytes()).await?,
        };
        Ok(Executed { changes, charge: self.charge.take(), own_bytes: meter.own_bytes, effects })
    }

    /// From the start, in as many slices as it takes.
    async fn execute(
        &self,
        held: &mut Held<'_>,
        timing: &Timing,
        spent: &mut Duration,
    ) -> Result<Execution, Stop> {
        let mut changes = vec![Change::None; held.values.len()];
        let stored = self.view(held.values, &mut changes, &timing.time.into());
        let firsts = self.with_job(|job| job.firsts.clone());
        let meter = Meter::cheap(timing.at);
        let mut execution =
            Execution { changes, pages: PageWork::default(), grows: false, meter, progress: None };
        loop {
            if *spent >= BUDGET_TIME {
                return Err(Stop::Refused(Refusal::TooSlow));
            }
            self.pace().await;
            execution.meter.begin_slice(self.allowed_bytes() - held.bytes);
            let began = now();
            execution = self.execute_slice(execution, (&stored, &firsts), held, timing);
            *spent += began.elapsed();
            let goes_on = execution.progress.is_some() || execution.pages.has_missed();
            self.is_lengthy.update(|was| was || *spent >= LENGTHY_TIME && goes_on);
            self.afford(held.bytes + execution.meter.bytes())?;
            if execution.progress.is_none() {
                return Ok(execution);
            }
            self.pin(execution.pages.take_missed(), held, execution.meter.bytes()).await?;
        }
    }

    fn execute_slice(
        &self,
        Execution { mut changes, pages, grows, meter, progress }: Execution,
        (stored, firsts): (&[Stored<'_>], &[u32]),
        held: &Held<'_>,
        timing: &Timing,
    ) -> Execution {
        let (ownership, shared) = (&*self.ownership, &*self.ownership.shared);
        let (Queues { lines, staged, flying, .. }, cache) =
            (&mut *ownership.queues.borrow_mut(), &mut *shared.cache.borrow_mut());
        let shelf = Shelf {
            ownership,
            pending: Some([staged, flying]),
            pinned: Some(&held.pinned),
            values: &cache.values,
        };
        let mut keys = Keys {
            stored,
            changes: &mut changes,
            firsts,
            versions: &shared.versions,
            listings: ownership.listings.get(),
            holder: if let [Some(only)] = held.values { Some(&only.bytes) } else { None },
            gathered: held.values,
            clock: &shared.clock,
            time: timing.time.into(),
            origin_ms: &timing.origin_ms,
            shelf: &shelf,
            pages,
            grows,
            meter,
            progress,
        };
        lines.job_mut(self.position).work.execute(&mut keys);
        let Keys { pages, grows, meter, progress, .. } = keys;
        ownership.note_page_hits(cache);
        Execution { changes, pages, grows, meter, progress }
    }

    /// S19: finds out which heads the changes replace, and what becomes of their pages.
    async fn settle(
        &self,
        changes: &[Change],
        pages: PageWork,
        held: &mut Held<'_>,
        other_bytes: usize,
    ) -> Result<Option<Box<Settlement>>, Stop> {
        let replaced = loop {
            let mut replaced = Replaced::default();
            for number in changed(changes).filter(|_| self.ownership.paging().may_have_pages()) {
                self.pace().await;
                replaced.note(number, self.old_extent(number, held));
            }
            if replaced.missing_marks.is_empty() {
                break replaced;
            }
            self.pin(replaced.missing_marks, held, other_bytes).await?;
        };
        let settlement =
            self.with_job(|job| Settlement::of(job, changes, &replaced, pages)).map_err(Stop::Refused)?;
        if settlement.as_deref().is_some_and(Settlement::has_orphans) {
            self.ownership.read_graves().await.map_err(|error| Stop::Refused(error.into()))?;
        }
        Ok(settlement)
    }

    fn old_extent(&self, number: usize, held: &Held<'_>) -> Result<Option<Extent>, Key> {
        let (queues, cache) = (self.ownership.queues.borrow(), self.ownership.shared.cache.borrow());
        let job = queues.lines.job(self.position);
        // A value that the job did not need was gathered empty.
        let tells = |value: &Value| value.kind == 0 || !value.bytes.is_empty();
        match &held.values[number] {
            value if job.access != Access::Overwrite && value.as_ref().is_none_or(tells) => {
                Ok(value.as_ref().map(entry_of).and_then(extent_in))
            }
            _ => self.ownership.newest_extent(
                &queues,
                (&cache.values, Some(&held.pinned)),
                job.work.key(number),
                job.hashes[number],
            ),
        }
    }

    /// Replies leave, or are refused, within a bounded time. So the job loses no patience here.
    async fn pass_outlet(&self, held_bytes: usize) {
        let outlet = &self.ownership.shared.outlet;
        let room_bytes = self.charge.borrow().as_ref().map(Charge::bytes);
        let may_reply = self.with_job(|job| job.access != Access::Overwrite);
        // A room has half as much again as was asked for.
        let length = room_bytes.and_then(|bytes| Length::of(held_bytes.max(bytes / 3 * 2)));
        if let Some(length) = length.filter(|&length| may_reply && outlet.is_shut(length)) {
            hooks::probe("store: a job waited for replies to leave");
            let mut opening = pin!(outlet.opening(length));
            while timeout(TICK, &mut opening).await.is_none() {
                self.note_progress();
            }
        }
    }

    fn view<'a>(
        &self,
        values: &'a [Option<Value>],
        changes: &mut [Change],
        time: &OnceCell<Time>,
    ) -> Vec<Stored<'a>> {
        let (ownership, queues) = (&*self.ownership, &*self.ownership.queues.borrow());
        let stored = |(value, &hash): (&'a Option<Value>, _)| Stored {
            entry: value.as_ref().map(entry_of),
            identity: Some(ownership.identity(hash)),
        };
        let mut stored: Vec<_> =
            values.iter().zip(&queues.lines.job(self.position).hashes).map(stored).collect();
        let cached = Cached { values: &ownership.shared.cache.borrow().values, seen: None };
        View { ownership, queues, cached, time }.remove_expired(&mut stored, changes);
        stored
    }

    pub fn with_job<T>(&self, action: impl FnOnce(&mut Job<O>) -> T) -> T {
        action(self.ownership.queues.borrow_mut().lines.job_mut(self.position))
    }

    /// Called between any two pieces of work. Lengthy jobs share one time slice, and the rest another.
    pub async fn pace(&self) {
        let shared = &self.ownership.shared;
        let time_slice = if self.is_lengthy.get() { &shared.lengthy } else { &shared.costly };
        if time_slice.is_over() {
            self.queue(time_slice.next()).await;
        }
        self.note_progress();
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
        self.peak_bytes.update(|peak| peak.max(bytes));
        let (shared, has_outgrown) = (&self.ownership.shared, bytes > self.allowed_bytes());
        let lacks_permit = self.charge.borrow().is_some() && self.permit.borrow().is_none();
        let needs_permit = self.is_lengthy.get() && (has_outgrown || lacks_permit);
        let is_covered = (!needs_permit
            || shared.permits.try_cover(&mut self.permit.borrow_mut(), self.peak_bytes.get()))
            && (!has_outgrown || shared.rooms.try_cover(&mut self.charge.borrow_mut(), bytes));
        if is_covered { Ok(()) } else { Err(Stop::NoRoom(bytes)) }
    }

    fn allowed_bytes(&self) -> usize {
        self.charge.borrow().as_ref().map_or(CHEAP_BYTES, Charge::bytes)
    }
}
