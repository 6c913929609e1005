//! What the planner knows and wants for each partition. Pure.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_host::{Instant, hooks};
use tenure_pool::PartitionId;

use super::balance::{Balancer, Spot};
use super::fleet::Fleet;
use super::line::{Line, is_within};
use super::moves::{Moves, STUCK};
use super::pace::Pace;
use super::strain::common_scale;
use super::traffic::{IDLE_LOAD, Traffic};
use crate::board::report::{Dispute, Report};
use crate::plan::{Placement, Plan};
use crate::worker::CellId;

/// A new owner's measure of a partition's load is not believed for this long.
const UNMEASURED: Duration = Duration::from_millis(800);
/// After a takeover others are likely, and goals that were set before they had ended would move partitions twice.
const TAKEOVERS: Duration = Duration::from_millis(500);
/// How often the seats of an orphan, or of a partition that a bystander disputes, are read.
const SECOND_LOOK: Duration = Duration::from_millis(200);
/// A load is about a second's count, so its error is its square root. The balancer looks at many pairs of loads
/// several times a second, and must not be misled by this many standard deviations of their difference.
const DEVIATIONS: f64 = 4.0;
/// A move costs its clients more than a brief imbalance does. So in a fleet that has not changed, goals change only once
/// the balancer has wanted that for this long...
const PERSISTENT: Duration = Duration::from_secs(1);
/// ...or, if it is urgent, for long enough that every worker has reported: a change in traffic reaches them all.
const CONFIRMED: Duration = Duration::from_millis(300);

pub struct Assignments {
    lines: Vec<Line>,
    moves: Moves,
    traffic: Traffic,
    taken_over_at: Option<Instant>,
    /// When the balancer will have its way, if it wants a change.
    revise_at: Option<Instant>,
}

impl Assignments {
    pub fn new(plan: &Plan, now: Instant) -> Assignments {
        let lines = plan.placements.iter().map(|&placement| Line {
            placement,
            goal: placement.target,
            load: 0.0,
            read_at: None,
            arrived_at: None,
            ordered_at: placement.target.map(|_| now),
        });
        Assignments {
            lines: lines.collect(),
            moves: Moves::default(),
            traffic: Traffic::default(),
            taken_over_at: None,
            revise_at: Some(now),
        }
    }

    pub fn is_settled(&self) -> bool {
        self.moves.is_settled
    }

    pub fn placement(&self, partition: PartitionId) -> Placement {
        self.lines[usize::from(partition)].placement
    }

    pub fn owner(&self, partition: PartitionId) -> Option<CellId> {
        self.placement(partition).owner
    }

    /// For each cell, whether seats name it.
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

    /// The partitions whose seats should be read.
    pub fn uncertain<'a>(
        &self,
        fleet: &Fleet,
        disputes: impl Iterator<Item = (CellId, &'a Dispute)>,
        now: Instant,
    ) -> BTreeSet<PartitionId> {
        let is_stale = |line: &Line| !is_within(SECOND_LOOK, line.read_at, now);
        let is_doubtful = |line: &Line| {
            line.read_at.is_none()
                || line.placement.target.is_some()
                || is_stale(line) && (line.is_orphan(fleet) || line.ordered_within(STUCK, now))
        };
        let lines = (0..).zip(&self.lines).filter(|(_, line)| is_doubtful(line));
        let mut uncertain = BTreeSet::from_iter(lines.map(|(partition, _)| partition));
        for (cell, Dispute { partitions, is_here }) in disputes {
            let is_news =
                |line: &Line| if *is_here { line.placement.owner != Some(cell) } else { is_stale(line) };
            uncertain.extend(
                partitions.clone().filter(|&at| self.lines.get(usize::from(at)).is_some_and(is_news)),
            );
        }
        uncertain
    }

    /// True if the partition has gone somewhere that was not ordered.
    pub fn note_owner(&mut self, partition: PartitionId, owner: Option<CellId>, now: Instant) -> bool {
        let line = &mut self.lines[usize::from(partition)];
        line.read_at = Some(now);
        if owner == line.placement.owner {
            return false;
        }
        let is_surprise = owner.is_none() || owner != line.placement.target;
        if is_surprise {
            self.taken_over_at = line.placement.owner.and(owner).map(|_| now).or(self.taken_over_at);
            line.goal = None;
        } else if let (Some(_), Some(receiver), Some(then)) = (line.placement.owner, owner, line.ordered_at) {
            self.moves.congestion.note_arrival(receiver, now - then);
        }
        line.placement = Placement { owner, target: None };
        (line.arrived_at, line.ordered_at) = (Some(now), None);
        is_surprise
    }

    pub fn note_loads<'a>(
        &mut self,
        reports: impl Iterator<Item = (CellId, &'a Report)> + Clone,
        now: Instant,
    ) {
        self.traffic.note_reports(reports.clone(), now);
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

    pub fn raise_load(&mut self, partition: PartitionId, rate: f64) {
        let line = &mut self.lines[usize::from(partition)];
        line.load = line.load.max(rate as f32);
    }

    /// When the fleet has changed. Goals that count as met would have partitions pass through on their way elsewhere.
    pub fn forget_goals(&mut self) {
        self.lines.iter_mut().for_each(|line| line.goal = line.placement.target);
        (self.moves.is_settled, self.revise_at) = (false, Some(Instant::default()));
    }

    /// Revises the goals.
    pub fn balance(&mut self, fleet: &Fleet, base_loads: &BTreeMap<CellId, f64>, now: Instant) {
        let receivers = fleet.receivers();
        let must_move = |line: &Line| line.placement.owner.is_none_or(|owner| fleet.is_leaving(owner));
        if receivers.is_empty()
            || is_within(TAKEOVERS, self.taken_over_at, now) && !self.lines.iter().any(must_move)
        {
            return;
        }
        let spot = |line: &Line| {
            let bin = |cell: Option<CellId>| fleet.bin(cell?);
            match (bin(line.goal).or(bin(line.placement.owner)), line.placement.owner) {
                (_, Some(owner)) if !fleet.is_alive(owner) => Spot::Elsewhere,
                (Some(bin), _) => Spot::With(bin),
                (None, None) => Spot::Orphaned,
                (None, Some(owner)) if fleet.is_leaving(owner) => Spot::Draining,
                (None, Some(_)) => Spot::Elsewhere,
            }
        };
        let idle = IDLE_LOAD * receivers.len() as f64 / self.lines.len() as f64;
        let mean = self.lines.iter().map(|line| f64::from(line.load)).sum::<f64>() / receivers.len() as f64;
        let before = Vec::from_iter(self.lines.iter().map(spot));
        let mut balancer = Balancer::new(
            before.clone(),
            self.lines.iter().map(|line| f64::from(line.load) + idle).collect(),
            receivers.iter().map(|cell| base_loads.get(cell).copied().unwrap_or(0.0)).collect(),
        )
        .with_noise(DEVIATIONS * (2.0 * mean).sqrt())
        .with_saturated(self.traffic.saturated().filter_map(|cell| fleet.bin(cell)).collect());
        while balancer.step() {}
        let patience = match balancer.is_urgent() {
            _ if before.iter().any(|spot| matches!(spot, Spot::Orphaned | Spot::Draining)) => Duration::ZERO,
            true => CONFIRMED,
            false => PERSISTENT,
        };
        let after = balancer.into_spots();
        let revise_at = self.revise_at.map_or(now + patience, |then| then.min(now + patience));
        self.revise_at = (after != before).then_some(revise_at);
        for (line, spot) in self.lines.iter_mut().zip(if now >= revise_at { after } else { before }) {
            line.goal = if let Spot::With(bin) = spot { Some(receivers[bin]) } else { None };
        }
    }

    /// Withdraws the moves that no longer make sense. Returns the targets that were too slow.
    pub fn withdraw(
        &mut self,
        fleet: &Fleet,
        is_reachable: impl Fn(PartitionId) -> bool,
        now: Instant,
    ) -> BTreeSet<CellId> {
        let (can_receive, mut too_slow) = (|cell: &CellId| fleet.bin(*cell).is_some(), BTreeSet::new());
        for (partition, line) in (0..).zip(&mut self.lines) {
            let Placement { owner, target } = line.placement;
            match target {
                Some(to) if !can_receive(&to) || owner.is_some() && line.is_orphan(fleet) => {}
                Some(_) if line.ordered_within(self.moves.congestion.patience(), now) => continue,
                Some(_) if !is_reachable(partition) && owner.is_none() => continue,
                Some(to) => too_slow.extend(is_reachable(partition).then_some(to)),
                None => continue,
            }
            hooks::probe("control: a move was withdrawn");
            line.order(None, now);
            line.goal = None;
        }
        if !too_slow.is_empty() {
            self.moves.congestion.note_time_out(too_slow.iter().copied());
        }
        too_slow
    }

    /// An unowned partition is placed at once.
    pub fn order_moves(
        &mut self,
        fleet: &Fleet,
        pace: &mut Pace,
        is_reachable: impl Fn(PartitionId) -> bool,
        turn: usize,
        now: Instant,
    ) {
        for line in self.lines.iter_mut().filter(|line| line.placement == Placement::default()) {
            line.order(line.goal.filter(|&cell| fleet.bin(cell).is_some()), now);
        }
        pace.set_hurried(!self.traffic.is_busy(now) || self.traffic.saturated().next().is_some());
        self.moves.order(&mut self.lines, fleet, pace, is_reachable, turn, now);
    }
}
