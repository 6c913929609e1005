//! What the planner knows and wants for each partition. Pure.
//!
//! A partition has an owner (what its root last said), a goal (where the balancer wants it) and perhaps a
//! transfer (what the plan orders now). Goals are private, so they can change freely until ordered.

mod fleet;
mod moves;
#[cfg(test)]
mod tests;
mod traffic;

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::{Instant, hooks};
use tenure_pool::MemberId;

use super::balance::{Balancer, Spot};
use super::strain::common_scale;
use crate::plan::{Placement, Plan, Transfer, Workers};
use crate::{CellId, PartitionId, Report};
pub use fleet::Fleet;
use moves::{FLEET_WINDOW, SLOW};
use traffic::Traffic;

/// A new owner's measure of a partition's load is not believed for this long.
const UNMEASURED: Duration = Duration::from_millis(800);
/// A move is withdrawn after this long. The root of any withdrawn transfer is watched for as long again.
const STUCK: Duration = Duration::from_secs(3);
/// Each worker's fair share of partitions weighs this many requests a second, so that an idle fleet is
/// balanced by count, and a trickle of requests moves nothing.
const IDLE_LOAD: f64 = 300.0;
/// A load is about a second's count, so its error is its square root. The balancer looks at many pairs of loads
/// several times a second, and must not be misled by this many standard deviations of their difference.
const DEVIATIONS: f64 = 4.0;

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
}

pub struct Ledger {
    lines: Vec<Line>,
    fleet_window: usize,
    /// No partition had a transfer or needed one, when moves were last ordered.
    settled: bool,
    traffic: Traffic,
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
            traffic: Traffic::default(),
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
        self.traffic.note_reports(reports.clone().map(|(_, report)| report), now);
        if self.traffic.is_misleading(now) {
            return;
        }
        let scale = common_scale(reports.clone().map(|(_, report)| report));
        let mut other_rates = Vec::new();
        for (cell, report) in reports.clone() {
            other_rates.resize(other_rates.len().max(cell as usize + 1), None);
            // A report shows any rate under one as zero. Believing that would make a worker's load jump by its
            // count of partitions as their mean crossed one, and partitions would move back and forth for ever.
            other_rates[cell as usize] = Some((report.other_rate.per_second() * scale(report)).max(1.0));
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
                    line.load = rate.per_second() * scale(report);
                }
            }
        }
    }

    /// Call it after [`Self::note_loads`], so that a new planner has loads to keep.
    pub fn note_deaths(&mut self, workers: &Workers, now: Instant) {
        self.traffic.note_deaths(workers, now);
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
}
