//! M22 to M24: the heirs that partitions will go to if their owners fail, and the homes that they come back to.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::{Instant, hooks};

use super::{Assignments, spot};
use crate::plan::Plan;
use crate::plan::contingency::{Contingency, Home, Provision};
use crate::planner::balance::{STARVED, Spot};
use crate::planner::fleet::Fleet;
use crate::planner::heirs::{Estate, Member};
use crate::planner::line::{Line, is_within, owns_any};
use crate::planner::need::{Debt, Reason};
use crate::succession::ring;
use crate::worker::CellId;

/// Heirs are reviewed at most this often, and while partitions move, five times less often.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// In fair shares, over its own. Planned heirs have less.
const FAR_TOO_MUCH: f64 = 0.2;

impl Assignments {
    /// For `plan`, which has the present placements. Heirs that changed during takeovers would race one another.
    pub fn contingency(&mut self, plan: &Plan, fleet: &Fleet, now: Instant) -> Contingency {
        let period = if self.is_settled { REVIEW_PERIOD } else { 5 * REVIEW_PERIOD };
        if !is_within(period, self.heirs_reviewed_at, now) && !self.expects_takeovers(now) {
            self.heirs_reviewed_at = Some(now);
            self.review_heirs(plan, fleet);
        }
        let provision = |line: &Line| Provision { heir: line.heir, home: line.home };
        Contingency { provisions: self.lines.iter().map(provision).collect(), is_level: self.need.is_level() }
    }

    fn review_heirs(&mut self, plan: &Plan, fleet: &Fleet) {
        let ring = Vec::from_iter(ring(plan, None).into_iter().filter(|&(_, cell)| fleet.is_member(cell)));
        let members = Vec::from_iter(ring.iter().map(|&(position, cell)| {
            let profile = self.profile(cell);
            Member {
                identity: &plan.workers[&cell].identity,
                zone: profile.home.map(|home| home.zone).unwrap_or_default(),
                position,
                base_load: self.base_loads.get(&cell).copied().unwrap_or(0.0),
                bars: profile.bars,
                far: profile.far,
            }
        }));
        let bins = BTreeMap::from_iter(ring.iter().enumerate().map(|(bin, &(_, cell))| (cell, bin)));
        let bin = |cell: Option<CellId>| bins.get(&cell?).copied();
        let (owners, before): (Vec<_>, Vec<_>) =
            self.lines.iter().map(|line| (bin(line.placement.owner), bin(line.heir))).unzip();
        let heirs = Estate::new(&members, &owners, &self.weights(fleet)).heirs(&before, self.noise.share());
        // A failed owner's heirs may not have had their turn yet.
        for (line, heir) in self.lines.iter_mut().zip(heirs).filter(|(line, _)| !line.is_orphan(fleet)) {
            line.heir = heir.map(|bin| ring[bin].1);
        }
    }

    /// The homes of `cells`, and whose each is.
    fn residents(&self, cells: impl Iterator<Item = CellId>) -> BTreeMap<Home, CellId> {
        cells.filter_map(|cell| Some((self.profile(cell).home?, cell))).collect()
    }

    /// The homes that have no worker, and how many partitions are away from each.
    fn vacancies(&self, fleet: &Fleet) -> BTreeMap<Home, usize> {
        let (residents, mut vacancies) = (self.residents(fleet.stayers()), BTreeMap::new());
        let homes = self.lines.iter().filter_map(|line| line.home);
        homes
            .filter(|home| !residents.contains_key(home))
            .for_each(|home| *vacancies.entry(home).or_default() += 1);
        vacancies
    }

    /// M24: a worker that comes back, or a new one in its zone, gets what it had. If that is its share, nothing else moves.
    pub(super) fn bring_home(&mut self, fleet: &Fleet, can_take: impl Fn(CellId) -> bool) {
        let mut residents = self.residents(fleet.members().filter(|&cell| can_take(cell)));
        residents.retain(|_, _| !hooks::sabotaged("steering: M24"));
        let mut returners = Vec::new();
        for (cell, debt) in Vec::from_iter(self.need.debts().filter(|&(cell, _)| can_take(cell))) {
            let home = self.profile(cell).home;
            match debt {
                // It may well fail with the same few again.
                Debt::Lost if self.has_share(cell, fleet) => {
                    self.lines.iter_mut().for_each(|line| _ = line.home.take_if(|it| Some(*it) == home))
                }
                Debt::Lost => {}
                Debt::Joined if !owns_any(&self.lines, cell) => self.adopt_a_vacancy(cell, fleet),
                // A levelling is due. A newcomer that has inherited already is part of some greater change.
                Debt::Joined | Debt::LeftOut => {
                    residents.retain(|_, resident| *resident != cell);
                    continue;
                }
            }
            returners.push(cell);
        }
        for at in 0..self.lines.len() {
            let Some(&cell) = self.lines[at].home.and_then(|home| residents.get(&home)) else { continue };
            let is_barred = self.profile(cell).bars.cover(at, self.lines.len());
            let line = &mut self.lines[at];
            if line.placement.owner == Some(cell) || is_barred && line.goal != Some(cell) {
                line.home = None;
            } else if line.goal != Some(cell) && !line.is_orphan(fleet) {
                hooks::probe("control: a partition was sent home");
                line.goal = Some(cell);
                (self.untold, self.has_guests_to_review) = (Some(Reason::Return), true);
            }
        }
        returners.retain(|&cell| self.has_share(cell, fleet));
        returners.into_iter().for_each(|cell| self.need.settle(cell));
    }

    /// By its goals, in partitions or in load. Empty places count, since the workers of a zone come back one by one.
    fn has_share(&self, cell: CellId, fleet: &Fleet) -> bool {
        let is_its = |line: &Line| line.goal.or(line.placement.owner) == Some(cell);
        let suffice = |weights: Vec<f64>| {
            let own =
                self.lines.iter().zip(&weights).filter(|(line, _)| is_its(line)).map(|(_, weight)| weight);
            let places = fleet.stayers().count() + self.vacancies(fleet).len();
            own.sum::<f64>() * places as f64 >= STARVED * weights.iter().sum::<f64>()
        };
        self.lines.iter().any(is_its)
            && (suffice(vec![1.0; self.lines.len()]) || suffice(self.weights(fleet)))
    }

    fn adopt_a_vacancy(&mut self, cell: CellId, fleet: &Fleet) {
        let is_known = |home| self.lines.iter().any(|line| line.home == Some(home));
        let Some(own) = self.profile(cell).home.filter(|&home| !is_known(home)) else { return };
        let in_its_zone = self.vacancies(fleet).into_iter().filter(|(home, _)| home.zone == own.zone);
        if let Some((vacancy, _)) = in_its_zone.max_by_key(|&(_, partitions)| partitions) {
            self.lines
                .iter_mut()
                .filter(|line| line.home == Some(vacancy))
                .for_each(|line| line.home = Some(own));
        }
    }

    /// M26: a client that hears nothing from a frozen node sends it requests until some time out, but any redirect makes it
    /// fetch the map. So once a worker has lost everything, one busy partition moves between two others.
    pub(super) fn alert_clients(&mut self, fleet: &Fleet) {
        let is_gone = |&cell: &CellId| !owns_any(&self.lines, cell);
        if self.deposed.extract_if(.., is_gone).count() == 0
            || !self.traffic.is_busy()
            || hooks::sabotaged("steering: M26")
        {
            return;
        }
        let is_at_rest =
            |line: &Line| line.home.is_none() && line.goal.is_none_or(|it| line.placement.owner == Some(it));
        if let Some((at, bin)) = self.balancer(fleet).token_gift(|at| is_at_rest(&self.lines[at])) {
            hooks::probe("control: a partition was moved to alert clients");
            (self.lines[at].goal, self.untold) = (Some(fleet.receivers()[bin]), Some(Reason::Alert));
        }
    }

    /// M23: a takeover is final, unless failures that were not planned for have left an heir with far too much. It then
    /// passes on only what it has inherited, so every partition keeps its home.
    pub(super) fn spread_guests(&mut self, fleet: &Fleet) {
        self.has_guests_to_review = self.noise.share() > FAR_TOO_MUCH;
        let vacancies = self.vacancies(fleet);
        let is_guest = |line: &Line| line.home.is_some_and(|home| vacancies.contains_key(&home));
        // One hot partition makes any heir stand out, and that harms nobody unless it is short of capacity.
        let mut counts = vec![0.0; fleet.receivers().len()];
        self.lines.iter().filter_map(|line| spot(line, fleet).bin()).for_each(|bin| counts[bin] += 1.0);
        let most = (1.0 + FAR_TOO_MUCH) * counts.iter().sum::<f64>() / counts.len() as f64;
        let givers = (0..counts.len()).filter(|&bin| counts[bin] > most);
        let givers = givers.map(|bin| (bin, self.noise.share().max(FAR_TOO_MUCH)));
        let after = self.balancer_of(fleet, is_guest).only_relieving(givers).finish().0;
        for (line, after) in self.lines.iter_mut().zip(after) {
            if let Spot::With(bin) = after
                && after != spot(line, fleet)
            {
                hooks::probe("control: an heir passed a partition on");
                (line.goal, self.untold) = (Some(fleet.receivers()[bin]), Some(Reason::Takeover));
            }
        }
    }
}
