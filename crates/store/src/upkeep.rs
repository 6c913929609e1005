//! Periodic duties: time limits on waiting jobs, noticing lost partitions, and scheduling checkpoint cycles.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{next_tick, now, spawn, timeout};
use tenure_partition::{Error, Urgency};

use crate::tenancy::Tenancy;
use crate::{Operation, Standing, Store};

pub(crate) const TICK: Duration = Duration::from_millis(100);
/// A cycle holds its partition's index and survivors in memory.
const MOST_CYCLES: usize = 4;
/// Cycles compete with requests, so more than this run only if space is tight, a tail is [`OVERDUE`], or copies are
/// being repaired.
const USUAL_CYCLES: usize = 1;
const MOST_CHECKS: usize = 32;
const OVERDUE: Urgency = Urgency(1.3);
/// Weighing a partition's garbage takes a pass over its segment table, so each is weighed this rarely.
const TICKS_BETWEEN_WEIGHINGS: u32 = 4;
const SOONEST_WEIGHING: Duration = Duration::from_millis(5);

impl<O: Operation> Store<O> {
    pub(crate) async fn keep_up(self) {
        let mut requests = 0u64;
        loop {
            next_tick(TICK).await;
            self.0.shared.tick.update(|tick| tick.wrapping_add(1));
            self.0.tenancies.borrow_mut().retain(|_, tenancy| tenancy.standing.get() != Standing::Absent);
            let so_far = self.0.tenancies.borrow().values().map(|tenancy| tenancy.requests.get()).sum();
            if std::mem::replace(&mut requests, so_far) < so_far {
                self.0.shared.site.note_requests();
            }
            for tenancy in self.tenancies() {
                if tenancy.serving().is_some_and(|partition| partition.is_deposed()) {
                    tenancy.depart_soon();
                }
                tenancy.serving().inspect(|partition| partition.tend());
                if tenancy.partition.get().is_some()
                    && tenancy.fenced().is_none_or(|partition| partition.can_confirm())
                {
                    tenancy.able_tick.set(self.0.shared.tick.get());
                }
                tenancy.refuse_overdue();
                let book = &mut *tenancy.book.borrow_mut();
                book.staged.trim();
                book.lines.trim();
                if !tenancy.committing.get() {
                    book.flying.trim();
                }
                if book.unconfirmed.jobs.is_empty() {
                    book.unconfirmed.jobs.shrink_to_fit();
                }
                if book.held.is_empty() {
                    book.held.shrink_to_fit();
                }
            }
        }
    }

    /// An append starts its own partition's cycle if there is room. This starts those that had to wait, and
    /// those that only the pool's need for space calls for.
    pub(crate) async fn keep_cycling(self) {
        let shared = &self.0.shared;
        let mut due: Vec<(Urgency, Rc<Tenancy<O>>)> = Vec::new();
        let (mut weighed_tick, mut weighed_at) = (0, now());
        let mut pause = TICK;
        loop {
            // A cycle that ends too soon for a weighing must not put that off for a whole tick.
            let ended = timeout(pause, shared.cycle_ended.notified()).await.is_some();
            pause = if ended || shared.pool.is_repair_wanted() { SOONEST_WEIGHING } else { TICK };
            let tick = shared.tick.get();
            let is_new_tick = std::mem::replace(&mut weighed_tick, tick) != tick;
            if is_new_tick || due.is_empty() && weighed_at.elapsed() >= SOONEST_WEIGHING {
                let everyone = !due.is_empty() || shared.site.is_tight();
                due.clear();
                for tenancy in self.tenancies() {
                    let Some(partition) = tenancy.serving() else { continue };
                    let has_turn =
                        is_new_tick && (u32::from(tenancy.id) + tick).is_multiple_of(TICKS_BETWEEN_WEIGHINGS);
                    if has_turn {
                        tenancy.start_check();
                    }
                    let weigh = everyone
                        || has_turn
                        || partition.tail_urgency().is_due()
                        || partition.is_repair_due();
                    let urgency = if weigh { partition.urgency() } else { Urgency(0.0) };
                    due.extend(urgency.is_due().then_some((urgency, tenancy)));
                }
                due.sort_by(|left, right| left.0.0.total_cmp(&right.0.0));
                weighed_at = now();
            }
            while let Some((_, tenancy)) = due.pop_if(|(_, tenancy)| tenancy.has_room_to_cycle()) {
                tenancy.start_cycle();
            }
        }
    }
}

impl<O: Operation> Tenancy<O> {
    fn has_room_to_cycle(&self) -> bool {
        let is_overdue = || self.serving().is_some_and(|partition| partition.tail_urgency() >= OVERDUE);
        let running = self.shared.running_cycles.get();
        let is_repair = || {
            self.shared.site.is_repair_hurried()
                && self.serving().is_some_and(|partition| partition.is_repair_due())
        };
        running < USUAL_CYCLES
            || running < MOST_CYCLES && (self.shared.site.is_tight() || is_overdue() || is_repair())
    }

    /// C13: a check of copies takes the partition's place for a cycle, but not the worker's: it writes nothing.
    fn start_check(self: &Rc<Self>) {
        let running = &self.shared.running_checks;
        let may_start = !self.cycling.get() && !self.cycles_barred.get() && running.get() < MOST_CHECKS;
        let Some(partition) = self.serving().filter(|partition| may_start && partition.is_check_due()) else {
            return;
        };
        self.cycling.set(true);
        running.update(|running| running + 1);
        let (tenancy, partition) = (self.clone(), partition.clone());
        spawn(async move {
            if let Err(error) = partition.check_copies().await {
                tracing::debug!(partition = tenancy.id, "a check of copies was put off: {error}");
            }
            tenancy.cycling.set(false);
            tenancy.progressed.notify();
            tenancy.shared.running_checks.update(|running| running - 1);
        });
    }

    /// Does nothing unless a cycle is due and there is room for one.
    pub fn start_cycle(self: &Rc<Self>) {
        let running = &self.shared.running_cycles;
        let may_start = !self.cycling.get() && !self.cycles_barred.get() && self.has_room_to_cycle();
        let Some(partition) = self.serving().filter(|partition| may_start && partition.urgency().is_due())
        else {
            return;
        };
        self.cycling.set(true);
        running.update(|running| running + 1);
        let (tenancy, partition) = (self.clone(), partition.clone());
        spawn(async move {
            match partition.cycle().await {
                Err(damage @ Error::Damaged { .. }) if partition.confirm_now().await.is_ok() => {
                    tracing::error!("{damage}")
                }
                Err(error) => tracing::debug!(partition = tenancy.id, "a checkpoint was put off: {error}"),
                Ok(()) => {}
            }
            tenancy.cycling.set(false);
            tenancy.progressed.notify();
            tenancy.shared.running_cycles.update(|running| running - 1);
            tenancy.shared.cycle_ended.notify();
        });
    }
}
