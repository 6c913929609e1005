//! What the planner knows and wants for each partition. Pure.
//!
//! A partition has an owner (what its root last said), a goal (where the balancer wants it) and perhaps a
//! transfer (what the plan orders now). Goals are private, so they can change freely until ordered.

mod fleet;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tenure_host::{Instant, hooks};
use tenure_pool::MemberId;

use super::balance::{Balancer, Spot};
use super::pace::Pace;
use crate::plan::{Placement, Plan, Transfer, Workers};
use crate::{CellId, PartitionId, Report};
pub use fleet::Fleet;

/// A partition that has arrived is not moved on for this long: its heir may still be waiting out a lease.
const REST: Duration = Duration::from_millis(350);
/// Nor is its new owner's measure of its load believed for this long.
const UNMEASURED: Duration = Duration::from_millis(800);
/// A move is withdrawn after this long. The root of any withdrawn transfer is watched for as long again.
const STUCK: Duration = Duration::from_secs(3);
/// A takeover holds up moves for at most this long.
const PRECEDENCE: Duration = Duration::from_secs(1);
/// Each worker's fair share of partitions weighs this many requests a second, so that an idle fleet is
/// balanced by count, and a trickle of requests moves nothing.
const IDLE_LOAD: f64 = 300.0;
/// Below this many requests a second a worker, traffic has paused. It will likely resume as it was, so for
/// [`LONGEST_PAUSE`] the last loads stand, and then until the workers' running means have caught up.
const PAUSED_LOAD: f64 = IDLE_LOAD / 3.0;
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const RESUMING: Duration = Duration::from_millis(1200);
/// When one worker in this many has died under load, the rest may be saturated. Their rates then show what they
/// can serve, not what is asked of them, so balancing would feed the slowest, and never settle. Each move would
/// also send waiting requests to the back of another queue. So for [`AFTERMATH`] the last loads stand.
const HEAVY_LOSS: usize = 4;
const AFTERMATH: Duration = Duration::from_secs(30);
/// A load is about a second's count, so its error is its square root. The balancer looks at many pairs of loads
/// several times a second, and must not be misled by this many standard deviations of their difference.
const DEVIATIONS: f64 = 4.0;
/// A worker gives or receives an eighth of a fair share of partitions at a time, or a thousandth of all of
/// them, or an eighth of what it has yet to give, whichever is most, within these bounds.
const WINDOW: Range<usize> = 8..256;
/// Moves under way in the whole fleet. Both ends of a move poll the pool quickly, so too many slow one another
/// until none finishes in time. The limit falls with each move that is [`SLOW`], and rises with each other.
/// A large fleet may always have one for each worker, or a slow network would hold it to a small fleet's pace.
const FLEET_WINDOW: Range<usize> = 32..512;
const SLOW: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug)]
pub struct Root {
    pub epoch: u32,
    pub owner: Option<CellId>,
}

struct Line {
    placement: Placement,
    home: MemberId,
    /// `None` until the root has been read in this term.
    epoch: Option<u32>,
    goal: Option<CellId>,
    load: f32,
    arrived_at: Option<Instant>,
    /// When its transfer was last ordered or withdrawn, unless that transfer has happened.
    ordered_at: Option<Instant>,
}

impl Line {
    fn arrived_within(&self, span: Duration, now: Instant) -> bool {
        self.arrived_at.is_some_and(|then| now - then < span)
    }

    fn ordered_within(&self, span: Duration, now: Instant) -> bool {
        self.ordered_at.is_some_and(|then| now - then < span)
    }

    fn order(&mut self, transfer: Option<Transfer>, now: Instant) {
        if self.placement.transfer != transfer {
            (self.placement.transfer, self.ordered_at) = (transfer, Some(now));
        }
    }

    fn is_orphan(&self, fleet: &Fleet) -> bool {
        !self.placement.owner.is_some_and(|owner| fleet.serves(owner, self.home))
    }

    fn awaits_move(&self) -> bool {
        self.placement.transfer.is_none() && self.goal.is_some() && self.goal != self.placement.owner
    }
}

pub struct Ledger {
    lines: Vec<Line>,
    fleet_window: usize,
    /// No partition had a transfer or needed one, when moves were last ordered.
    settled: bool,
    busy_at: Option<Instant>,
    paused_at: Option<Instant>,
    dead_workers: usize,
    heavy_loss_at: Option<Instant>,
}

impl Ledger {
    pub fn new(plan: &Plan, homes: impl Iterator<Item = MemberId>, now: Instant) -> Ledger {
        let lines = plan.placements.iter().zip(homes).map(|(&placement, home)| Line {
            placement,
            home,
            epoch: None,
            goal: placement.transfer.map(Transfer::target),
            load: 0.0,
            arrived_at: None,
            ordered_at: placement.transfer.map(|_| now),
        });
        Ledger {
            lines: lines.collect(),
            fleet_window: FLEET_WINDOW.end / 4,
            settled: false,
            busy_at: None,
            paused_at: None,
            dead_workers: 0,
            heavy_loss_at: None,
        }
    }

    pub fn is_settled(&self) -> bool {
        self.settled
    }

    pub fn owner(&self, partition: PartitionId) -> Option<CellId> {
        self.lines[usize::from(partition)].placement.owner
    }

    pub fn has_heir(&self, partition: PartitionId) -> bool {
        matches!(self.lines[usize::from(partition)].placement.transfer, Some(Transfer::Takeover { .. }))
    }

    /// For each cell, whether a root names it.
    pub fn owners(&self, cells: u32) -> Vec<bool> {
        let mut named = vec![false; cells as usize];
        for cell in self.lines.iter().filter_map(|line| line.placement.owner).filter(|&cell| cell < cells) {
            named[cell as usize] = true;
        }
        named
    }

    pub fn placements(&self) -> Vec<Placement> {
        self.lines.iter().map(|line| line.placement).collect()
    }

    /// The partitions whose roots should be read, orphans first.
    pub fn uncertain(&self, fleet: &Fleet, now: Instant) -> impl Iterator<Item = PartitionId> {
        let doubtful = move |line: &Line| {
            line.epoch.is_none() || line.placement.transfer.is_some() || line.ordered_within(STUCK, now)
        };
        let lines = (0..).zip(&self.lines).filter(|(_, line)| doubtful(line));
        let (orphans, others): (Vec<_>, Vec<_>) = lines.partition(|(_, line)| line.is_orphan(fleet));
        orphans.into_iter().chain(others).map(|(partition, _)| partition)
    }

    /// `root` is `None` if it is damaged. True if the partition has gone somewhere that was not ordered.
    pub fn note_root(&mut self, partition: PartitionId, root: Option<Root>, now: Instant) -> bool {
        let line = &mut self.lines[usize::from(partition)];
        // A damaged root never changes, but its clients need a live worker to tell them what is wrong.
        let stand_in = line.placement.transfer.map(Transfer::target).or(line.placement.owner);
        let root = root.unwrap_or(Root { epoch: line.epoch.unwrap_or(0), owner: stand_in });
        line.epoch = Some(root.epoch);
        if root.owner == line.placement.owner {
            return false;
        }
        let surprise = root.owner.is_none() || root.owner != line.placement.transfer.map(Transfer::target);
        if let Some(Transfer::Move { .. }) = line.placement.transfer {
            let window = self.fleet_window;
            let window = if line.ordered_within(SLOW, now) { window + 1 } else { window - 1 };
            self.fleet_window = window.clamp(FLEET_WINDOW.start, FLEET_WINDOW.end);
        }
        line.placement = Placement { owner: root.owner, transfer: None };
        (line.arrived_at, line.ordered_at) = (Some(now), None);
        if surprise {
            line.goal = None;
        }
        surprise
    }

    pub fn note_loads<'a>(
        &mut self,
        reports: impl Iterator<Item = (CellId, &'a Report)> + Clone,
        now: Instant,
    ) {
        let total: f64 = reports.clone().map(|(_, report)| f64::from(report.requests_per_second)).sum();
        if total > PAUSED_LOAD * reports.clone().count() as f64 {
            self.busy_at = Some(now);
        } else if self.busy_at.is_some_and(|then| now - then < LONGEST_PAUSE) {
            self.paused_at = Some(now);
        }
        let is_within = |span, since: Option<Instant>| since.is_some_and(|then| now - then < span);
        if is_within(RESUMING, self.paused_at) || is_within(AFTERMATH, self.heavy_loss_at) {
            return;
        }
        let mut other_rates = Vec::new();
        for (cell, report) in reports.clone() {
            other_rates.resize(other_rates.len().max(cell as usize + 1), None);
            // A report shows any rate under one as zero. Believing that would make a worker's load jump by its
            // count of partitions as their mean crossed one, and partitions would move back and forth for ever.
            other_rates[cell as usize] = Some(report.other_rate.per_second().max(1.0));
        }
        for line in self.lines.iter_mut().filter(|line| !line.arrived_within(UNMEASURED, now)) {
            let rate = line.placement.owner.and_then(|owner| *other_rates.get(owner as usize)?);
            line.load = rate.unwrap_or(line.load);
        }
        for (cell, report) in reports {
            for &(partition, rate) in &report.busiest {
                if let Some(line) = self.lines.get_mut(usize::from(partition))
                    && line.placement.owner == Some(cell)
                    && !line.arrived_within(UNMEASURED, now)
                {
                    line.load = rate.per_second();
                }
            }
        }
    }

    /// Call it after [`Self::note_loads`], so that a new planner has loads to keep.
    pub fn note_deaths(&mut self, workers: &Workers, now: Instant) {
        let dead = workers.values().filter(|worker| !worker.is_alive()).count();
        let is_news = dead > std::mem::replace(&mut self.dead_workers, dead);
        let was_busy = self.busy_at.is_some_and(|then| now - then < RESUMING);
        if is_news && was_busy && dead * HEAVY_LOSS >= workers.len() {
            self.heavy_loss_at = Some(now);
        }
    }

    pub fn raise_load(&mut self, partition: PartitionId, rate: f64) {
        let line = &mut self.lines[usize::from(partition)];
        line.load = line.load.max(rate as f32);
    }

    /// `None` if no worker can be given anything.
    pub fn balancer(&self, fleet: &Fleet, base_loads: &BTreeMap<CellId, f64>) -> Option<Balancer> {
        let receivers = fleet.receivers();
        let spot = |line: &Line| {
            let bin = |cell: Option<CellId>| fleet.bin(cell?);
            match bin(line.goal).or(bin(line.placement.owner)) {
                Some(bin) => Spot::With(bin),
                None if line.is_orphan(fleet) => Spot::Orphaned,
                None if line.placement.owner.is_some_and(|owner| fleet.is_leaving(owner)) => Spot::Draining,
                None => Spot::Elsewhere,
            }
        };
        let idle = IDLE_LOAD * receivers.len() as f64 / self.lines.len() as f64;
        (!receivers.is_empty()).then(|| {
            let mean =
                self.lines.iter().map(|line| f64::from(line.load)).sum::<f64>() / receivers.len() as f64;
            Balancer::new(
                self.lines.iter().map(spot).collect(),
                self.lines.iter().map(|line| f64::from(line.load) + idle).collect(),
                receivers.iter().map(|cell| base_loads.get(cell).copied().unwrap_or(0.0)).collect(),
            )
            .with_noise(DEVIATIONS * (2.0 * mean).sqrt())
        })
    }

    pub fn set_goals(&mut self, fleet: &Fleet, spots: &[Spot]) {
        for (line, spot) in self.lines.iter_mut().zip(spots) {
            line.goal = if let Spot::With(bin) = *spot { Some(fleet.receivers()[bin]) } else { None };
        }
    }

    /// Names an heir for every orphan, and withdraws the transfers that no longer make sense. Unless
    /// `await_roots`, an orphan whose root has not been read gets an heir too, so that the slot map is whole;
    /// the order then names epoch 0, which can do no harm.
    pub fn order_takeovers(&mut self, fleet: &Fleet, await_roots: bool, now: Instant) {
        let can_receive = |cell: &CellId| fleet.bin(*cell).is_some();
        for line in self.lines.iter_mut().filter(|line| line.epoch.is_some() || !await_roots) {
            let transfer = line.placement.transfer;
            if line.is_orphan(fleet) {
                let heir = match transfer {
                    // A receiver is busy waiting for the giver, and stops only when the root changes.
                    Some(Transfer::Move { to }) if can_receive(&to) => Some(fleet.receiver_after(to)),
                    _ => transfer.map(Transfer::target).filter(can_receive).or(line.goal.filter(can_receive)),
                };
                line.order(heir.map(|heir| Transfer::Takeover { heir, epoch: line.epoch.unwrap_or(0) }), now);
            } else if let Some(transfer) = transfer {
                if matches!(transfer, Transfer::Move { to } if can_receive(&to))
                    && line.ordered_within(STUCK, now)
                {
                    continue;
                }
                hooks::probe("control: a transfer was withdrawn");
                line.order(None, now);
                line.goal = None;
            }
        }
    }

    /// Starts the moves that the windows and the pace allow, unless takeovers are under way. It fills one
    /// pair's window before the next, beginning at run number `turn`, so that their verbs share frames.
    pub fn order_moves(
        &mut self,
        fleet: &Fleet,
        pace: &mut Pace,
        reachable: impl Fn(MemberId) -> bool,
        turn: usize,
        now: Instant,
    ) {
        let (mut busy, mut runs) = (BTreeMap::<CellId, usize>::new(), VecDeque::<Range<usize>>::new());
        let (mut transfers, mut takeovers) = (false, false);
        for (index, line) in self.lines.iter().enumerate() {
            let ends = |line: &Line| (line.placement.owner, line.goal);
            transfers |= line.placement.transfer.is_some() || line.is_orphan(fleet);
            match (line.placement.transfer, runs.back_mut()) {
                (Some(_), _) if !reachable(line.home) => {}
                (Some(Transfer::Takeover { .. }), _) => takeovers |= line.ordered_within(PRECEDENCE, now),
                (Some(Transfer::Move { to }), _) => {
                    line.placement
                        .owner
                        .into_iter()
                        .chain([to])
                        .for_each(|cell| *busy.entry(cell).or_default() += 1);
                }
                (None, _) if !line.awaits_move() || line.is_orphan(fleet) => {}
                (None, Some(run)) if run.end == index && ends(&self.lines[run.start]) == ends(line) => {
                    run.end += 1
                }
                (None, _) => runs.push_back(index..index + 1),
            }
        }
        self.settled = !transfers && runs.is_empty();
        pace.refill(runs.iter().map(Range::len).sum(), now);
        if takeovers || runs.is_empty() {
            return;
        }

        let mut to_give = BTreeMap::new();
        for run in &runs {
            *to_give.entry(self.lines[run.start].placement.owner).or_default() += run.len();
        }
        let usual = self.lines.len() / (8 * fleet.len()).clamp(1, 1024);
        let window = |cell| {
            usual
                .max(to_give.get(&Some(cell)).map_or(0, |count: &usize| count / 8))
                .clamp(WINDOW.start, WINDOW.end)
        };
        runs.rotate_left(turn % runs.len());
        let mut moves = busy.values().sum::<usize>() / 2;
        while let Some(mut run) = runs.pop_front().filter(|_| moves < self.fleet_window.max(fleet.len())) {
            let ready = |&index: &usize| {
                reachable(self.lines[index].home) && !self.lines[index].arrived_within(REST, now)
            };
            let Some(index) = run.find(ready) else { continue };
            let line = &mut self.lines[index];
            let (Some(from), Some(to)) = (line.placement.owner, line.goal) else { continue };
            let has_room =
                [from, to].iter().all(|cell| busy.get(cell).is_none_or(|&moves| moves < window(*cell)));
            if has_room && fleet.bin(to).is_some() && pace.admit(line.load.into(), fleet.is_leaving(from)) {
                line.order(Some(Transfer::Move { to }), now);
                [from, to].into_iter().for_each(|cell| *busy.entry(cell).or_default() += 1);
                runs.push_front(run);
                moves += 1;
            }
        }
    }
}
