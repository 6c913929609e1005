//! Periodic duties: time limits on waiting jobs, noticing lost partitions, and scheduling checkpoint cycles.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, join, select};
use tenure_host::{hooks, next_tick, now, spawn, timeout};
use tenure_partition::{Error, Urgency};

use crate::activity::Step;
use crate::ownership::Ownership;
use crate::{Operation, Standing, Store};

pub(crate) const TICK: Duration = Duration::from_millis(100);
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
            self.0
                .ownerships
                .borrow_mut()
                .retain(|_, ownership| ownership.standing.get() != Standing::Absent);
            let so_far = self.requests_so_far();
            if std::mem::replace(&mut requests, so_far) < so_far {
                self.0.shared.site.note_requests();
            }
            self.prune_receipts();
            for ownership in self.ownerships() {
                if ownership.serving().is_some_and(|partition| partition.is_deposed()) {
                    ownership.depart_soon();
                }
                ownership.serving().inspect(|partition| partition.tend());
                if ownership.partition.get().is_some()
                    && ownership.fenced().is_none_or(|partition| partition.can_confirm())
                {
                    ownership.able_tick.set(self.0.shared.tick.get());
                }
                ownership.queues.borrow_mut().lines.excuse_queueing(self.0.shared.tick.get());
                ownership.refuse_overdue();
                if hooks::ENABLED {
                    ownership.check();
                }
                let queues = &mut *ownership.queues.borrow_mut();
                queues.staged.trim();
                queues.lines.trim();
                if !ownership.activity.get().is_committing() {
                    queues.flying.trim();
                }
                queues.unconfirmed.trim();
                if queues.held.is_empty() {
                    queues.held.shrink_to_fit();
                }
            }
        }
    }

    /// For the partitions that are here.
    pub(crate) fn requests_so_far(&self) -> u64 {
        self.0.ownerships.borrow().values().map(|ownership| ownership.requests.get()).sum()
    }

    /// An append starts its own partition's cycle if there is room. This starts those that had to wait, and
    /// those that only the pool's need for space calls for.
    pub(crate) async fn keep_cycling(self) {
        let shared = &self.0.shared;
        let mut due: Vec<(Urgency, Rc<Ownership<O>>)> = Vec::new();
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
                for ownership in self.ownerships() {
                    let Some(partition) = ownership.serving() else { continue };
                    let has_turn = is_new_tick
                        && (u32::from(ownership.id) + tick).is_multiple_of(TICKS_BETWEEN_WEIGHINGS);
                    if has_turn {
                        ownership.start_check();
                    }
                    let weigh = everyone
                        || has_turn
                        || partition.tail_urgency().is_due()
                        || partition.is_repair_due();
                    let urgency = if weigh { partition.urgency() } else { Urgency(0.0) };
                    due.extend(urgency.is_due().then_some((urgency, ownership)));
                }
                due.sort_by(|left, right| left.0.0.total_cmp(&right.0.0));
                weighed_at = now();
            }
            while let Some((_, ownership)) = due.pop_if(|(_, ownership)| ownership.has_room_to_cycle()) {
                ownership.start_cycle();
            }
        }
    }
}

impl<O: Operation> Ownership<O> {
    fn has_room_to_cycle(&self) -> bool {
        let is_overdue = || self.serving().is_some_and(|partition| partition.tail_urgency() >= OVERDUE);
        let running = self.shared.running_cycles.get();
        let is_repair = || {
            self.shared.site.is_repair_hurried()
                && self.serving().is_some_and(|partition| partition.is_repair_due())
        };
        running < USUAL_CYCLES
            || running < self.shared.site.most_cycles()
                && (self.shared.site.is_tight() || is_overdue() || is_repair())
    }

    /// C13: a check of copies takes the partition's place for a cycle, but not the worker's: it writes nothing.
    fn start_check(self: &Rc<Self>) {
        let running = &self.shared.running_checks;
        let may_start = self.activity.get().may_begin_errand() && running.get() < MOST_CHECKS;
        let Some(partition) = self.serving().filter(|partition| may_start && partition.is_check_due()) else {
            return;
        };
        self.take_step(Step::BeginErrand);
        running.update(|running| running + 1);
        let (ownership, partition) = (self.clone(), partition.clone());
        spawn(async move {
            // A check may take long, and the next owner makes its own.
            let is_wanted_elsewhere =
                ownership.progressed.until(|| ownership.activity.get().is_errand_in_the_way());
            if let Either::Left((Err(error), _)) =
                select(pin!(partition.check_copies()), pin!(is_wanted_elsewhere)).await
            {
                tracing::debug!(partition = ownership.id, "a check of copies was put off: {error}");
            }
            ownership.take_step(Step::EndErrand);
            ownership.shared.running_checks.update(|running| running - 1);
        });
    }

    /// Does nothing unless a cycle is due and there is room for one.
    pub fn start_cycle(self: &Rc<Self>) {
        let running = &self.shared.running_cycles;
        let may_start = self.activity.get().may_begin_errand() && self.has_room_to_cycle();
        let Some(partition) = self.serving().filter(|partition| may_start && partition.urgency().is_due())
        else {
            return;
        };
        self.take_step(Step::BeginErrand);
        running.update(|running| running + 1);
        let (ownership, partition) = (self.clone(), partition.clone());
        spawn(async move {
            let cycle = partition.cycle_unless(|| ownership.activity.get().is_errand_in_the_way());
            // In this order, the stamp follows the cycle's snapshot.
            match join(cycle, async { ownership.renew_stamp() }).await.0 {
                Err(damage @ Error::Damaged { .. }) if partition.confirm_now().await.is_ok() => {
                    tracing::error!("{damage}")
                }
                Err(error) => tracing::debug!(partition = ownership.id, "a checkpoint was put off: {error}"),
                Ok(()) => {}
            }
            ownership.take_step(Step::EndErrand);
            ownership.shared.running_cycles.update(|running| running - 1);
            ownership.shared.cycle_ended.notify();
        });
    }
}
