//! Running one job against its `view` of its keys.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use tenure_host::{hooks, now};
use tenure_partition::{Key, Partition};

use crate::budget::Cache;
use crate::clock::Origin;
use crate::job::{Job, JobState};
use crate::keys::{Change, Entry, Impact, Keys, Stored, lifetime_of};
use crate::meter::{CHEAP_BYTES, Meter};
use crate::ownership::{Finished, Ownership, Queues};
use crate::pages::{PageWork, Shelf};
use crate::staging::{Effects, changed};
use crate::stats::count;
use crate::told_time::Readings;
use crate::view::{Cached, Dependency, LONG_VALUE_BYTES, Missing, Seen, State, View};
use crate::{Access, Length, Operation};

/// Why a job was not executed on the spot.
pub(crate) enum Delay {
    Loads(Missing),
    Costly,
    /// S19: it is costly, and needs these hidden keys.
    Pages(Vec<Key>),
    /// S11: it goes by the time, which has not been confirmed since it arrived.
    Time,
    /// S10: it is a put, and the staged batch takes only tombstones.
    Barred,
    /// S18: it has a sender, and its receipt has not been read, or would have no room (S54).
    Receipts,
}

/// Makes a slice of `count` items, which is on the stack if there is one.
macro_rules! per_key {
    (let $name:ident = [$item:expr; $count:expr]) => {
        let (mut one, mut many);
        let $name: &mut [_] = if $count == 1 {
            one = [$item];
            &mut one
        } else {
            many = vec![$item; $count];
            &mut many
        };
    };
}

impl<O: Operation> Ownership<O> {
    /// Tells the cache of a client's read, once. Keys that must go to the pool are counted when they are back.
    #[inline(always)]
    fn consult<'a>(&self, cache: &'a mut Cache, job: &mut Job<O>, seen: Seen<'a>) -> Cached<'a> {
        if std::mem::take(&mut job.is_news) {
            count(&self.shared.counters.reads, job.hashes.len());
            if let Some(hash) = job.only_hash() {
                let (entry, values) = cache.read(self.number, hash, job.work.key(0));
                return Cached { values, seen: entry.map_or(Seen::Uncached, |_| Seen::Committed(entry)) };
            }
            job.keys().for_each(|(hash, key)| _ = cache.read(self.number, hash, key));
        }
        Cached { values: &cache.values, seen }
    }

    /// For a job that must wait before it is executed.
    pub fn note_reads(&self, job: &mut Job<O>) {
        self.consult(&mut self.shared.cache.borrow_mut(), job, Seen::Nothing);
    }

    /// Executes the job and stages its writes, unless that cannot be done on the spot.
    #[inline(always)]
    pub fn execute(
        &self,
        queues: &mut Queues<O>,
        job: &mut Job<O>,
        seen: Seen<'_>,
    ) -> Result<Dependency, Delay> {
        if let Some(dependency) = self.recall(queues, job)? {
            return Ok(dependency);
        }
        let cache = &mut *self.shared.cache.borrow_mut();
        let cached = self.consult(cache, job, seen);
        if job.access == Access::Read
            && let Some(hash) = job.only_hash()
            && job.refusal.is_none()
            && let is_settled = queues.is_settled(hash)
            // A hot key nearly always has a pending write, which other sessions' reads may precede.
            && (is_settled || queues.last_involving(job.session, hash) == Dependency::None)
        {
            match cached.committed(queues, self.number, hash, || job.work.key(0)) {
                State::Missing if is_settled => {
                    return Err(Delay::Loads(Missing::from_buf_and_len([0; _], 1)));
                }
                State::Known(entry, _) if self.is_surely_alive(job, entry)? && self.echo(job, entry) => {
                    return Ok(Dependency::None);
                }
                _ => {}
            }
        }
        // One key gets a copy of the code to itself, which has no loops.
        let outcome = match job.hashes.len() {
            1 => self.execute_one(queues, job, cached),
            _ => self.execute_several(queues, job, cached),
        };
        self.note_page_hits(cache);
        if outcome.is_err() {
            job.work.forget_reply();
        }
        outcome
    }

    #[inline(always)]
    fn is_surely_alive(&self, job: &Job<O>, entry: Option<Entry<'_>>) -> Result<bool, Delay> {
        let Some((end_ms, value)) = entry.and_then(|it| Some((lifetime_of(&it).end_ms?, it.value))) else {
            return Ok(true);
        };
        if self.shared.clock.is_confirmed(job.arrived) {
            Ok(self.shared.clock.was_far_off(end_ms))
        } else if value.len() < LONG_VALUE_BYTES {
            Err(Delay::Time)
        } else {
            Ok(false)
        }
    }

    #[inline(always)]
    fn echo(&self, job: &mut Job<O>, entry: Option<Entry<'_>>) -> bool {
        entry.is_none_or(|entry| !is_worth_sharing(entry.value))
            && !self.shared.outlet.is_shut(Length::Short)
            && job.work.share().is_none_or(|share| !share.is_full(Length::Short))
            && job.work.echo(entry)
    }

    #[inline(never)]
    fn execute_one(
        &self,
        queues: &mut Queues<O>,
        job: &mut Job<O>,
        cached: Cached<'_>,
    ) -> Result<Dependency, Delay> {
        self.execute_with(queues, job, cached, 1)
    }

    #[inline(never)]
    fn execute_several(
        &self,
        queues: &mut Queues<O>,
        job: &mut Job<O>,
        cached: Cached<'_>,
    ) -> Result<Dependency, Delay> {
        self.execute_with(queues, job, cached, job.hashes.len())
    }

    #[inline(always)]
    fn execute_with(
        &self,
        queues: &mut Queues<O>,
        job: &mut Job<O>,
        cached: Cached<'_>,
        key_count: usize,
    ) -> Result<Dependency, Delay> {
        per_key!(let stored = [Stored::default(); key_count]);
        per_key!(let changes = [Change::None; key_count]);
        let (mut missing, time) = (Missing::new(), OnceCell::new());
        let view = View { ownership: self, queues, cached, time: &time };
        let dependency = view.look_up(job, stored, &mut missing);
        if job.refusal.is_some() {
            return Ok(dependency);
        }
        if !missing.is_empty() {
            return Err(Delay::Loads(missing));
        }
        let seen_bytes: usize = stored.iter().filter_map(|stored| Some(stored.entry?.value.len())).sum();
        if seen_bytes > CHEAP_BYTES || hooks::provoke("store: treat a job as costly") {
            return Err(Delay::Costly);
        }
        let expired = view.remove_expired(stored, changes);
        let (clock, origin_ms, readings) = (&*self.shared.clock, &Cell::new(None), &Readings::default());
        if time.get().is_some() && !clock.is_confirmed(job.arrived) {
            return Err(Delay::Time);
        }
        if let ([only], [Change::None]) = (&*stored, &*changes)
            && job.access == Access::Read
            && self.echo(job, only.entry)
        {
            return Ok(if hooks::sabotaged("S4.dependent") { Dependency::None } else { dependency });
        }

        let (versions, is_blind) = (&self.shared.versions, self.is_blind(job.access));
        let holder = match stored {
            [Stored { entry: Some(Entry { value, .. }), .. }] if is_worth_sharing(value) => {
                queues.holder_of(job.hashes[0], job.work.key(0), value)
            }
            _ => None,
        };
        let (JobState { work, firsts, serial, .. }, meter) =
            (&mut **job, Meter::cheap(self.shared.wary_until.get()));
        let precedes = stored.iter().any(|stored| stored.identity.is_none());
        let pending =
            (!precedes || hooks::sabotaged("S19.pending")).then_some((&*queues.staged, &queues.flying));
        let shelf = Shelf { ownership: self, pending, pinned: None, values: cached.values, serial: *serial };
        let mut keys = Keys {
            stored,
            changes,
            firsts,
            versions,
            listings: self.listings.get(),
            is_blind,
            holder,
            gathered: &[],
            reach: None,
            clock,
            time,
            origin_ms,
            readings,
            shelf: &shelf,
            pages: PageWork::default(),
            impact: Impact::default(),
            meter,
            progress: None,
        };
        work.execute(&mut keys);
        keys.meter.overrun().inspect(|&until| self.shared.wary_until.set(until));
        if keys.pages.has_missed() {
            // The job's lines do not guard the pages of a head that is being replaced.
            return Err(if precedes { Delay::Costly } else { Delay::Pages(keys.pages.take_missed()) });
        }
        let tells_time = readings.first_told_us().is_some();
        if keys.progress.is_some()
            || tells_time && !self.knows_told_time.get()
            || keys.meter.put_bytes > CHEAP_BYTES
            || self.shared.outlet.bars(|| work.reply_bytes())
        {
            return Err(Delay::Costly);
        }
        let (has_used_time, impact, pages) = (keys.time.get().is_some(), keys.impact, keys.pages);
        if job.exceeds_share(job.promise.as_deref()) {
            return Err(Delay::Costly);
        }
        let is_unchanged = changes.iter().all(|change| matches!(change, Change::None));
        // A batch confirms the time that its lifetimes count from.
        if has_used_time && (is_unchanged || origin_ms.get().is_none()) && !clock.is_confirmed(job.arrived) {
            return Err(Delay::Time);
        }
        if has_used_time && !is_unchanged || tells_time {
            self.lookouts.note(&job.hashes);
        }
        if is_unchanged && tells_time {
            return Ok(self.stage_told_time(queues));
        }
        if is_unchanged && job.access == Access::Overwrite && !hooks::sabotaged("H31") {
            // H31: it has seen no value, but may tell a version, which counts the pending writes.
            return Ok(dependency.max(queues.newest_batch(job)));
        }
        if is_unchanged {
            return Ok(if hooks::sabotaged("S4.dependent") { Dependency::None } else { dependency });
        }
        if precedes {
            hooks::probe("store: a read that had preceded a pending write changed a key");
            return Err(Delay::Costly);
        }
        let origin = origin_ms.get().map(|unix_ms| Origin { at: now(), unix_ms });
        let effects = Effects {
            need: impact.need_of(changes),
            cause: impact.cause,
            origin,
            expired,
            settlement: None,
            replaced_bytes: changed(changes).filter_map(|at| Some(stored[at].entry?.value.len())).sum(),
        };
        let is_staged = self.try_stage(queues, cached.values, job, (changes, pages), effects)?;
        if tells_time && job.refusal.is_none() {
            return Ok(self.stage_told_time(queues));
        }
        Ok(if is_staged { Dependency::Staged } else { dependency })
    }

    /// Sends an executed job on its way.
    #[inline(always)]
    pub fn dispatch(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        queues: &mut Queues<O>,
        mut job: Job<O>,
        dependency: Dependency,
        finished: &mut Finished<O>,
    ) {
        job.promise = None;
        if job.access == Access::Update {
            let loading = &mut self.shared.versions.borrow_mut().loading;
            if !loading.is_empty() {
                job.hashes.iter().for_each(|&hash| loading.forget(self.identity(hash)));
            }
        }
        let dependency = dependency.max(queues.last_reaching_for(&job));
        let dependency = self.issue_receipt(queues, &mut job, dependency);
        job.has_staged = false;
        queues.may_have_reachers |= dependency != Dependency::None && job.work.may_reach();
        match dependency {
            Dependency::None => self.await_confirmation(partition, queues, job, finished),
            Dependency::Flying => queues.flying.attach(job),
            Dependency::Staged => {
                queues.staged.attach(job);
                self.start_committing(partition);
            }
        }
    }
}

#[inline]
fn is_worth_sharing(value: &[u8]) -> bool {
    value.len() >= LONG_VALUE_BYTES || hooks::provoke("store: share a short value")
}
