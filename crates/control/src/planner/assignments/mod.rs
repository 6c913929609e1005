//! What the planner knows and wants for each partition. Pure.

mod failures;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tenure_host::{Instant, hooks};
use tenure_pool::PartitionId;

use super::balance::{Balancer, Bin, Spot};
use super::fleet::Fleet;
use super::held_back::add_what_is_held_back;
use super::line::{Line, is_within, owns_any};
use super::moves::Backlog;
use super::need::{Change, Debt, Need, Reason};
use super::noise::Noise;
use super::pace::Pace;
use super::prices::Prices;
use super::strain::common_scale;
use super::traffic::{IDLE_LOAD, Traffic};
use crate::bars::Bars;
use crate::board::report::{Dispute, Report};
use crate::plan::contingency::Home;
use crate::plan::{Placement, Plan};
use crate::worker::CellId;

/// A new owner's measure of a partition's load is not believed for this long.
const UNMEASURED: Duration = Duration::from_millis(800);
/// After a takeover or an election others are likely, and goals that were set before they had ended would move partitions
/// twice. So the balancer waits until none has come for this long, or for five times as long in all.
const TAKEOVERS: Duration = Duration::from_millis(500);
/// How often the seats of an orphan, or of a partition that a bystander disputes, are read.
const SECOND_LOOK: Duration = Duration::from_millis(200);
/// A load is about a second's count, so its error is its square root. The balancer looks at many pairs of loads
/// several times a second, and must not be misled by this many standard deviations of their difference.
const DEVIATIONS: f64 = 4.0;
/// An unowned partition is offered to another worker after this long. An offer may be accepted for as long after its move
/// was withdrawn.
const STUCK: Duration = Duration::from_secs(3);
/// A move costs its clients more than a brief shortage does. So in a fleet that has not changed, goals change only once
/// the balancer has wanted that for this long...
const PERSISTENT: Duration = Duration::from_secs(1);
/// ...or, if it is urgent, for long enough that every worker has reported: a change in traffic reaches them all.
const CONFIRMED: Duration = Duration::from_millis(300);
/// M10: a shift is no such change, and what one worker has gained another has usually lost. That one reports within this long.
const AFTER_A_SHIFT: Duration = Duration::from_millis(40);
/// M25: in fair shares. A worker that is only delayed may still have more than its clients' windows let it serve.
const DELAYED_MARGIN: f64 = 0.3;

/// What a worker has said of itself.
#[derive(Clone, Copy, Default)]
struct Profile {
    home: Option<Home>,
    bars: Bars,
    far: Bars,
}

pub struct Assignments {
    lines: Vec<Line>,
    /// No partition had a move or needed one, when moves were last ordered.
    is_settled: bool,
    need: Need,
    /// Why the goals last changed, until a move has been ordered for that.
    untold: Option<Reason>,
    pace: Pace,
    traffic: Traffic,
    prices: Prices,
    noise: Noise,
    profiles: BTreeMap<CellId, Profile>,
    /// What relays bear, whatever they own.
    base_loads: BTreeMap<CellId, f64>,
    /// From the first to the last of the latest ones that came close together.
    takeovers: Range<Instant>,
    /// Workers that have lost partitions in those, and still have some.
    deposed: BTreeSet<CellId>,
    /// Partitions have left their homes or gone back, since it was last seen that their hosts can bear the rest.
    has_guests_to_review: bool,
    heirs_reviewed_at: Option<Instant>,
    /// The workers that the balancer wants to relieve, and when it will have its way.
    relief_at: BTreeMap<CellId, Instant>,
}

impl Assignments {
    pub fn new(plan: &Plan, now: Instant) -> Assignments {
        let lines =
            plan.placements.iter().zip(&plan.contingency.provisions).map(|(&placement, provision)| Line {
                placement,
                heir: provision.heir,
                home: provision.home,
                goal: placement.target,
                former_target: None,
                load: 0.0,
                read_at: None,
                arrived_at: None,
                ordered_at: placement.target.map(|_| now),
            });
        Assignments {
            lines: lines.collect(),
            is_settled: false,
            need: Need::new(plan.contingency.is_level.then(|| Fleet::new(&plan.workers, |_| false)).as_ref()),
            untold: None,
            pace: Pace::default(),
            traffic: Traffic::default(),
            prices: Prices::default(),
            noise: Noise::default(),
            profiles: BTreeMap::new(),
            base_loads: BTreeMap::new(),
            takeovers: now..now,
            deposed: BTreeSet::new(),
            has_guests_to_review: true,
            heirs_reviewed_at: None,
            relief_at: BTreeMap::new(),
        }
    }

    pub fn is_settled(&self) -> bool {
        self.is_settled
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

    /// True if the partition has gone somewhere that was never ordered.
    pub fn note_owner(&mut self, partition: PartitionId, owner: Option<CellId>, now: Instant) -> bool {
        let line = &mut self.lines[usize::from(partition)];
        line.read_at = Some(now);
        if owner == line.placement.owner {
            return false;
        }
        let is_surprise = owner.is_none() || ![line.placement.target, line.former_target].contains(&owner);
        line.goal.take_if(|_| is_surprise);
        if is_surprise && let (Some(from), Some(_)) = (line.placement.owner, owner) {
            let began = if now < self.takeovers.end + TAKEOVERS { self.takeovers.start } else { now };
            (self.takeovers, self.has_guests_to_review) = (began..now, true);
            line.home = line.home.or(self.profiles.get(&from).and_then(|profile| profile.home));
            self.deposed.insert(from);
            self.need.note_takeover(from);
        }
        line.placement = Placement { owner, target: None };
        (line.arrived_at, line.ordered_at, line.former_target) = (Some(now), None, None);
        is_surprise
    }

    pub fn note_loads<'a>(
        &mut self,
        reports: impl Iterator<Item = (CellId, &'a Report)> + Clone,
        now: Instant,
    ) {
        self.traffic.note_reports(reports.clone(), now);
        let profile = |it: &Report| Profile { home: Some(Home::of(it)), bars: it.bars, far: it.far };
        self.profiles = reports.clone().map(|(cell, report)| (cell, profile(report))).collect();
        let scale = common_scale(reports.clone().map(|(_, report)| report));
        self.prices.note_reports(reports.clone(), |report| report.sum_of_rates() * scale(report), now);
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
        let measured = self.lines.iter_mut().filter(|line| !line.arrived_within(UNMEASURED, now));
        let measured = measured.filter_map(|line| {
            let owner =
                line.placement.owner.filter(|&it| other_rates.get(it as usize).is_some_and(Option::is_some));
            Some((owner?, &mut line.load))
        });
        add_what_is_held_back(measured, &self.traffic.saturated().collect());
    }

    pub fn raise_load(&mut self, partition: PartitionId, rate: f64) {
        let line = &mut self.lines[usize::from(partition)];
        line.load = line.load.max(rate as f32);
    }

    /// After a join or a leave, goals that count as met would have partitions pass through on their way elsewhere.
    /// M32: a failure only adds to every share, so the moves between the living go on.
    pub fn note_fleet(&mut self, fleet: &Fleet) {
        let change = self.need.note_fleet(fleet, |cell| owns_any(&self.lines, cell));
        self.has_guests_to_review |= change != Change::None;
        if change == Change::OfTheLiving || change == Change::Failures && hooks::sabotaged("steering: M32") {
            self.lines.iter_mut().for_each(|line| line.goal = line.placement.target);
        }
        self.is_settled = false;
    }

    /// Whether something has happened since it last did, `then`, that cannot wait for the balancer's period.
    pub fn must_balance<'a>(
        &self,
        mut reports: impl Iterator<Item = (CellId, &'a Report)>,
        then: Instant,
        now: Instant,
    ) -> bool {
        self.relief_at.values().any(|&at| then < at && at <= now)
            || reports.any(|(cell, report)| self.traffic.is_new_shift(cell, report))
    }

    /// M10: a shift has just left it pressed, so its moves wait for neither a budget nor a group of joiners.
    pub fn is_struck(&self, cell: CellId, now: Instant) -> bool {
        self.traffic.is_struck(cell, now)
    }

    /// Until they have ended, the planner sees only a part of what has happened.
    fn expects_takeovers(&self, now: Instant) -> bool {
        now < (self.takeovers.end + TAKEOVERS).min(self.takeovers.start + 5 * TAKEOVERS)
    }

    /// Revises the goals.
    pub fn balance(&mut self, fleet: &Fleet, base_loads: &BTreeMap<CellId, f64>, now: Instant) {
        let receivers = fleet.receivers();
        self.noise.note(self.lines.iter().map(|line| line.placement.owner), &self.weights(fleet), now);
        let must_move = |line: &Line| line.placement.owner.is_none_or(|owner| fleet.is_leaving(owner));
        if receivers.is_empty() {
            return;
        }
        self.base_loads.clone_from(base_loads);
        self.alert_clients(fleet);
        if self.expects_takeovers(now) && !self.lines.iter().any(must_move) {
            return;
        }
        self.deposed.clear();
        let saturated = BTreeSet::from_iter(self.traffic.saturated());
        let can_take = |cell| fleet.bin(cell).is_some() && !saturated.contains(&cell);
        self.bring_home(fleet, can_take);

        let unmet = self.lines.iter().filter(|line| line.goal != line.placement.owner && line.home.is_none());
        let unmet = unmet.filter_map(|line| line.goal);
        unmet.filter(|&goal| fleet.bin(goal).is_none()).for_each(|goal| self.need.leave_out(goal));
        // A levelling may give a worker nothing, by loads that have since gone. An excluded worker's partitions have no goal.
        let goals =
            BTreeSet::from_iter(self.lines.iter().filter_map(|line| line.goal.or(line.placement.owner)));
        if goals.len() < self.lines.len() {
            let relays = |cell| base_loads.get(cell).is_some_and(|&load| load > IDLE_LOAD);
            let is_unused = |&cell: &_| !goals.contains(cell) && !relays(cell);
            receivers.iter().filter(is_unused).for_each(|&cell| self.need.owe(cell, Debt::Lost));
        }
        let levelling = self.need.begin_pass(can_take);
        if levelling.is_some() {
            // One that is left out neither takes its share nor gives up its surplus.
            fleet
                .members()
                .filter(|&cell| fleet.bin(cell).is_none())
                .for_each(|cell| self.need.leave_out(cell));
            self.lines.iter_mut().for_each(|line| line.home = None);
            self.relief_at.clear();
        } else if self.has_guests_to_review {
            self.spread_guests(fleet);
        }

        let before = Vec::from_iter(self.lines.iter().map(|line| spot(line, fleet)));
        let (after, relieved) = match levelling {
            Some(_) => (self.balancer(fleet).finish().0, None),
            None => self.relieve(fleet, &before, now),
        };
        let may_feed_any = levelling.is_some() || self.traffic.pressed().next().is_some();
        for (from, to) in before.iter().zip(&after).filter_map(|(from, to)| from.bin().zip(to.bin())) {
            assert!(
                from == to || may_feed_any || can_take(receivers[to]),
                "M52: a stalled worker is given more"
            );
        }
        let is_housing = before.iter().any(|spot| matches!(spot, Spot::Orphaned | Spot::Draining));
        let reason = levelling.or(is_housing.then_some(Reason::Leave)).or(relieved.map(Reason::Shortage));
        match after == before {
            true => self.need.note_level(),
            false => self.untold = reason.or(self.untold),
        }
        for (line, spot) in self.lines.iter_mut().zip(if reason.is_some() { after } else { before }) {
            let goal = spot.bin().map(|bin| receivers[bin]);
            // Else a partition that its home has no room for would be sent there again.
            let was_bound_for = line.goal.filter(|_| goal.is_some() && goal != line.goal);
            line.home
                .take_if(|&mut home| was_bound_for.and_then(|it| self.profiles.get(&it)?.home) == Some(home));
            line.goal = goal;
        }
    }

    /// A pass in which only workers whose own shortage has lasted give anything away. Also returns one that does. Spells of
    /// slowness that strike all in turn always leave some worker short, and must move nothing.
    fn relieve(&mut self, fleet: &Fleet, before: &[Spot], now: Instant) -> (Vec<Spot>, Option<CellId>) {
        // M53: moves disturb the very rates that they were chosen by, so the next wait until those have been measured afresh.
        let is_unmeasured = |it: &Line| {
            it.placement.owner.and(it.placement.target).is_some() || it.arrived_within(UNMEASURED, now)
        };
        let is_steady = !self.lines.iter().any(is_unmeasured) || hooks::sabotaged("steering: M53");
        let short = self.traffic.short().filter(|_| is_steady);
        let short = BTreeSet::from_iter(short.filter_map(|cell| fleet.bin(cell)));
        let margin = |bin: Bin| match fleet.receivers()[bin] {
            cell if self.traffic.is_only_delayed(cell) => (bin, self.noise.share().max(DELAYED_MARGIN)),
            cell if self.traffic.shifted_at(cell, now).is_some() || self.traffic.is_overrun(cell) => {
                (bin, 0.0)
            }
            _ => (bin, self.noise.share()),
        };
        let (wanted, is_urgent) =
            self.balancer(fleet).only_relieving(short.iter().copied().map(margin)).finish();
        let changed = before.iter().zip(&wanted).filter(|(before, wanted)| before != wanted);
        let givers = changed.filter_map(|(before, _)| before.bin()).filter(|bin| short.contains(bin));
        let relief_at = |cell| {
            let lasted_at =
                now + if is_urgent && !self.traffic.is_only_delayed(cell) { CONFIRMED } else { PERSISTENT };
            let due = self.traffic.shifted_at(cell, now).map_or(lasted_at, |at| at + AFTER_A_SHIFT);
            (cell, self.relief_at.get(&cell).map_or(due, |&then| then.min(due)))
        };
        self.relief_at = givers.map(|bin| relief_at(fleet.receivers()[bin])).collect();
        let mut due = self.relief_at.iter().filter(|&(_, &at)| at <= now).map(|(&cell, _)| cell);
        if due.clone().count() == self.relief_at.len() {
            return (wanted, due.next());
        }
        let givers = due.clone().filter_map(|cell| fleet.bin(cell)).map(margin);
        (self.balancer(fleet).only_relieving(givers).finish().0, due.next())
    }

    fn profile(&self, cell: CellId) -> Profile {
        self.profiles.get(&cell).copied().unwrap_or_default()
    }

    fn weights(&self, fleet: &Fleet) -> Vec<f64> {
        let idle = IDLE_LOAD * fleet.receivers().len().max(1) as f64 / self.lines.len() as f64;
        self.lines.iter().map(|line| f64::from(line.load) + idle).collect()
    }

    /// By bin. An uneven cost harms nobody while all have room, and a levelling should not depend on it then.
    fn prices(&self, fleet: &Fleet) -> Vec<f64> {
        let is_tight = self.traffic.short().next().is_some();
        let is_pressed = self.traffic.pressed().next().is_some();
        let price = |&cell| if is_tight { self.prices.of(cell, is_pressed) } else { 1.0 };
        fleet.receivers().iter().map(price).collect()
    }

    fn balancer(&self, fleet: &Fleet) -> Balancer {
        self.balancer_of(fleet, |_| true)
    }

    /// The partitions that may not move count as their workers' base loads.
    fn balancer_of(&self, fleet: &Fleet, may_move: impl Fn(&Line) -> bool) -> Balancer {
        let (receivers, weights) = (fleet.receivers(), self.weights(fleet));
        let mean = self.lines.iter().map(|line| f64::from(line.load)).sum::<f64>() / receivers.len() as f64;
        let mut base_loads =
            Vec::from_iter(receivers.iter().map(|cell| self.base_loads.get(cell).copied().unwrap_or(0.0)));
        let spots = self.lines.iter().zip(&weights).map(|(line, weight)| {
            if may_move(line) {
                return spot(line, fleet);
            }
            spot(line, fleet).bin().into_iter().for_each(|bin| base_loads[bin] += weight);
            Spot::Elsewhere
        });
        Balancer::new(spots.collect(), weights, base_loads)
            .with_prices(self.prices(fleet))
            .with_noise(DEVIATIONS * (2.0 * mean).sqrt())
            .with_bars(receivers.iter().map(|&cell| self.profile(cell).bars).collect())
            .with_far(receivers.iter().map(|&cell| self.profile(cell).far).collect())
            .with_pressed(self.traffic.pressed().filter_map(|cell| fleet.bin(cell)).collect())
            .with_saturated(self.traffic.saturated().filter_map(|cell| fleet.bin(cell)).collect())
    }

    /// Withdraws the moves that can no longer happen. M2: a slow one is left to its receiver, which says if it has given up.
    /// Returns the workers that failed to take a partition that had no owner.
    pub fn withdraw(
        &mut self,
        fleet: &Fleet,
        room: impl Fn(CellId) -> u8,
        is_reachable: impl Fn(PartitionId) -> bool,
        now: Instant,
    ) -> BTreeSet<CellId> {
        let mut too_slow = BTreeSet::new();
        for (partition, line) in (0..).zip(&mut self.lines) {
            let Placement { owner, target: Some(to) } = line.placement else { continue };
            match owner {
                _ if !fleet.is_member(to) => {}
                Some(_) if line.is_orphan(fleet) => {}
                Some(_) if room(to) == 0 => self.need.owe(to, Debt::LeftOut),
                None if is_reachable(partition) && !line.ordered_within(STUCK, now) => {
                    self.need.owe(to, Debt::LeftOut);
                    too_slow.insert(to);
                }
                _ => continue,
            }
            hooks::probe("control: a move was withdrawn");
            line.order(None, now);
            line.goal = None;
        }
        too_slow
    }

    /// Only after [`Assignments::withdraw`]. An unowned partition is placed at once. If the first moves for new goals begin, returns why, and how many await.
    pub fn order_moves(
        &mut self,
        fleet: &Fleet,
        room: impl Fn(CellId) -> u8,
        may_move: impl Fn(PartitionId) -> bool,
        turn: usize,
        now: Instant,
    ) -> Option<(Reason, usize)> {
        for line in self.lines.iter_mut().filter(|line| line.placement == Placement::default()) {
            line.order(line.goal.filter(|&cell| fleet.bin(cell).is_some()), now);
        }
        let backlog = Backlog::new(&self.lines, fleet, may_move);
        let waiting = backlog.waiting();
        self.is_settled = backlog.is_settled();
        if self.is_settled {
            self.need.note_settled();
        }
        let room = |cell| fleet.bin(cell).map_or(0, |_| room(cell).into());
        let fleet_load = self.lines.iter().map(|line| f64::from(line.load)).sum();
        let is_pressing =
            |line: &Line| line.placement.owner.is_some_and(|owner| self.traffic.is_struck(owner, now));
        let admit = |line: &Line| self.pace.admit(line.load.into(), fleet_load, now) || is_pressing(line);
        let has_ordered = backlog.order(&mut self.lines, room, admit, turn, now);
        for Placement { owner, target } in self.placements().into_iter().filter(|it| it.target.is_some()) {
            assert!(owner != target, "a partition is moved to its owner");
            assert!(target.is_some_and(|cell| fleet.is_member(cell)), "a partition is moved to no member");
            assert!(owner.is_none_or(|cell| fleet.is_alive(cell)), "a dead worker is told to hand over");
        }
        self.untold.take_if(|_| has_ordered).map(|reason| (reason, waiting))
    }
}

/// Where the balancer finds a partition: a goal counts as met.
fn spot(line: &Line, fleet: &Fleet) -> Spot {
    let (Placement { owner, target }, bin) = (line.placement, |cell: Option<CellId>| fleet.bin(cell?));
    match (bin(line.goal).or(bin(target)).or(bin(owner)), owner) {
        (_, Some(owner)) if !fleet.is_alive(owner) => Spot::Elsewhere,
        _ if target.is_some_and(|to| fleet.is_member(to)) && bin(target).is_none() => Spot::Elsewhere,
        (Some(bin), _) => Spot::With(bin),
        (None, None) => Spot::Orphaned,
        (None, Some(owner)) if fleet.is_leaving(owner) => Spot::Draining,
        (None, Some(_)) => Spot::Elsewhere,
    }
}
