//! One try at a [costly](crate::costly) job: its values are gathered, it is executed in slices until it lacks no page, and its
//! pages are settled. Nothing has taken effect yet, so it may stop at any point.

use std::any::Any;
use std::cell::{Cell, OnceCell};
use std::time::Duration;

use tenure_collections::Extent;
use tenure_host::{Instant, hooks, now, time_running};
use tenure_partition::{Key, Value};

use crate::clock::Origin;
use crate::costly::reach::Reach;
use crate::costly::{Executed, Run, Stop};
use crate::keys::{Change, Impact, Keys, Stored, entry_of, expiry_of, has_ended};
use crate::meter::{BUDGET_TIME, LENGTHY_TIME, Meter};
use crate::ownership::Queues;
use crate::pages::{PageWork, Pinned, Replaced, Settlement, Shelf, extent_in};
use crate::staging::{Effects, changed};
use crate::told_time::Readings;
use crate::view::{Cached, Seen, View};
use crate::{Access, Operation, Refusal, Time};

/// What an attempt has gathered and loaded.
pub(crate) struct Held<'a> {
    pub values: &'a [Option<Value>],
    pub reach: Reach,
    pub pinned: Pinned,
    pub bytes: usize,
    is_blind: bool,
}

/// It is the same for all of an attempt's executions.
struct Timing {
    time: Time,
    at: Instant,
    origin_ms: Cell<Option<u64>>,
    unix_us: u64,
}

/// By all of an attempt's executions.
#[derive(Default)]
struct Spent {
    /// For this long other jobs were kept waiting.
    by_clock: Duration,
    running: Duration,
}

/// The part of [`Keys`] that lasts from one slice to the next.
struct Execution {
    changes: Vec<Change>,
    pages: PageWork,
    impact: Impact,
    meter: Meter,
    progress: Option<Box<dyn Any>>,
    readings: Readings,
}

impl<O: Operation> Run<O> {
    pub async fn attempt(&self, wanted: Vec<Key>) -> Result<Executed, Stop> {
        if self.with_job(|job| job.refusal.is_some()) {
            return Ok(Executed::default());
        }
        let clock = &*self.ownership.shared.clock;
        let confirmation = clock.confirmation(self.with_job(|job| job.arrived));
        let mut is_blind = self.ownership.is_blind(self.with_job(|job| job.access));
        let values = match self.gather(is_blind).await {
            // A damaged value can still be replaced.
            Err(Stop::Refused(_)) if self.with_job(|job| job.access == Access::Overwrite) => {
                is_blind = true;
                vec![None; self.with_job(|job| job.hashes.len())]
            }
            values => values?,
        };
        let bytes = values.iter().flatten().map(|value| value.bytes.len()).sum();
        let mut held =
            Held { values: &values, reach: Reach::default(), pinned: Pinned::default(), bytes, is_blind };
        self.pin(wanted, &mut held, 0).await?;
        confirmation.await;
        self.pass_outlet(bytes).await;
        let (time, mut spent) = (clock.time(), Spent::default());
        let timing =
            Timing { time, at: now(), origin_ms: Cell::new(None), unix_us: clock.refine(time.latest_ms) };
        let knew_told_time = self.ownership.knows_told_time.get();
        held.reach.lookout =
            self.with_job(|job| job.work.may_reach()).then(|| self.ownership.lookouts.post());
        let Execution { mut changes, pages, impact, meter, readings, .. } = loop {
            let mut execution = self.execute(&mut held, &timing, &mut spent).await?;
            if !execution.pages.has_missed() {
                break execution;
            }
            hooks::probe("store: a job lacked a page, and was executed again");
            self.with_job(|job| job.work.forget_reply());
            self.pin(execution.pages.take_missed(), &mut held, 0).await?;
        };
        if !knew_told_time && self.has_stepped_back(readings.first_told_us()).await?
            || self.with_job(|job| held.reach.has_changed_since_its_time(&job.hashes))
        {
            return Err(Stop::Behind);
        }
        let reply_bytes = self.with_job(|job| job.work.reply_bytes());
        if self.with_job(|job| job.exceeds_share(self.promise.borrow().as_deref())) {
            return Err(Stop::NoShare(reply_bytes));
        }
        if self.charge.borrow().is_none() && self.ownership.shared.outlet.bars(|| reply_bytes) {
            return Err(Stop::NoRoom(reply_bytes.max(held.bytes + meter.bytes())));
        }
        if changed(&changes).next().is_none() {
            changes.clear();
        }
        let all_values = (0..).zip(values.iter().chain(&held.reach.values));
        let replaced = all_values.clone().zip(&changes).filter(|(_, change)| !matches!(change, Change::None));
        let expired = all_values.filter(|(_, value)| has_ended(value, timing.time));
        let effects = Effects {
            expired: expired
                .filter_map(|(number, value)| Some((number, expiry_of(&entry_of(value.as_ref()?)))))
                .collect(),
            replaced_bytes: replaced.filter_map(|((_, value), _)| Some(value.as_ref()?.bytes.len())).sum(),
            need: impact.need_of(&changes),
            cause: impact.cause,
            origin: timing.origin_ms.get().map(|unix_ms| Origin { at: timing.at, unix_ms }),
            settlement: self.settle(&changes, pages, &mut held, meter.bytes()).await?,
        };
        let tells_time = readings.first_told_us().is_some();
        if tells_time || !changes.is_empty() {
            self.with_job(|job| self.ownership.lookouts.note(&job.hashes));
        }
        Ok(Executed { changes, charge: self.charge.take(), own_bytes: meter.own_bytes, effects, tells_time })
    }

    /// S123. Whether an execution has read a `TIME` that an earlier owner had passed.
    async fn has_stepped_back(&self, first_us: Option<u64>) -> Result<bool, Stop> {
        let Some(first_us) = first_us else { return Ok(false) };
        let told_us = Box::pin(self.ownership.inherit_told_time(&self.partition)).await;
        Ok(first_us <= told_us.map_err(|error| Stop::Refused(error.into()))?)
    }

    /// From the start, in as many slices as it takes.
    async fn execute(
        &self,
        held: &mut Held<'_>,
        timing: &Timing,
        spent: &mut Spent,
    ) -> Result<Execution, Stop> {
        let mut changes = vec![Change::None; held.values.len()];
        let stored = self.view(held.values, &mut changes, &timing.time.into());
        let firsts = self.with_job(|job| job.firsts.clone());
        let meter = Meter::cheap(timing.at);
        let mut execution = Execution {
            changes,
            pages: PageWork::default(),
            impact: Impact::default(),
            meter,
            progress: None,
            readings: Readings::reserved(timing.unix_us),
        };
        loop {
            if spent.running >= BUDGET_TIME {
                return Err(Stop::Refused(Refusal::TooSlow));
            }
            self.pace().await;
            self.admit_reached(held, &mut execution.changes, timing.time);
            execution.meter.begin_slice(self.allowed_bytes() - held.bytes, self.slice());
            let (began, ran_before) = (now(), time_running());
            execution = self.execute_slice(execution, (&stored, &firsts), held, timing);
            spent.by_clock += began.elapsed();
            spent.running += time_running() - ran_before + execution.meter.time_elsewhere;
            spent.running = spent.running.saturating_sub(self.settle_deleted(held));
            let goes_on = execution.progress.is_some() || execution.pages.has_missed();
            self.is_lengthy.update(|was| was || spent.by_clock >= LENGTHY_TIME && goes_on);
            self.afford(held.bytes + execution.meter.bytes())?;
            if execution.progress.is_none() {
                return Ok(execution);
            }
            self.pin(execution.pages.take_missed(), held, execution.meter.bytes()).await?;
            self.reach(held, execution.meter.bytes()).await?;
        }
    }

    fn execute_slice(
        &self,
        Execution { mut changes, pages, impact, meter, progress, readings }: Execution,
        (stored, firsts): (&[Stored<'_>], &[u32]),
        held: &Held<'_>,
        timing: &Timing,
    ) -> Execution {
        let (ownership, shared) = (&*self.ownership, &*self.ownership.shared);
        let (Queues { lines, staged, flying, .. }, cache) =
            (&mut *ownership.queues.borrow_mut(), &mut *shared.cache.borrow_mut());
        let shelf = Shelf {
            ownership,
            pending: Some((staged, flying)),
            pinned: Some(&held.pinned),
            values: &cache.values,
            serial: lines.job(self.position).serial,
        };
        let mut keys = Keys {
            stored,
            changes: &mut changes,
            firsts,
            versions: &shared.versions,
            listings: ownership.listings.get(),
            is_blind: held.is_blind,
            holder: if let [Some(only)] = held.values { Some(&only.bytes) } else { None },
            gathered: held.values,
            reach: Some(&held.reach),
            clock: &shared.clock,
            time: timing.time.into(),
            origin_ms: &timing.origin_ms,
            readings: &readings,
            shelf: &shelf,
            pages,
            impact,
            meter,
            progress,
        };
        lines.job_mut(self.position).work.execute(&mut keys);
        let Keys { pages, impact, meter, progress, .. } = keys;
        ownership.note_page_hits(cache);
        Execution { changes, pages, impact, meter, progress, readings }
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
        match held.values.get(number).unwrap_or_else(|| &held.reach.values[number - held.values.len()]) {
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
        let cached = Cached { values: &ownership.shared.cache.borrow().values, seen: Seen::Nothing };
        View { ownership, queues, cached, time }.remove_expired(&mut stored, changes);
        stored
    }
}
