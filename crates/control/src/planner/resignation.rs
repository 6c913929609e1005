//! When a planner gives up its office, because another would see more of the pool.
//!
//! One whose links only stall is replaced by a [second opinion](crate::second_opinion).

use std::collections::BTreeMap;

use tenure_host::{Instant, hooks, now};
use tenure_pool::MemberId;

use super::Planner;
use crate::{Report, State};

impl Planner {
    /// A planner that cannot read roots which others can is blind, and should resign. So should one whose own
    /// node has all of those partitions, because then nobody else has looked.
    pub(super) fn should_resign(&mut self) -> bool {
        let members = self.shared.pool.members();
        let failing = members.iter().filter_map(|&home| Some((home, self.survey.failing_since(home)?)));
        let failing = BTreeMap::from_iter(failing);
        // When a member comes back, somebody must be the first to reach it. The planner gets as long as any worker.
        for &home in failing.keys() {
            if !self.others_reach(home) {
                self.excused_at.insert(home, now());
            }
        }
        // The dead still report that all is well, and the next planner would count their silence afresh.
        if self.roll_call.expects_a_verdict() {
            return false;
        }
        let is_blind = |&home: &MemberId| {
            let excuses = [self.excused_at.get(&home).copied(), self.shared.pool.greeted_at(home)];
            let since =
                failing.get(&home).map(|&since| excuses.into_iter().flatten().fold(since, Instant::max));
            since.is_some_and(|since| since.elapsed() > self.patience())
        };
        let Some(home) = members.into_iter().find(is_blind) else {
            return false;
        };
        hooks::probe("control: a planner resigned");
        tracing::warn!(member = %home, "resigning as planner: others may reach a memory node that this worker cannot");
        true
    }

    /// Whether the workers of other nodes reach `home`, or might if they tried.
    fn others_reach(&self, home: MemberId) -> bool {
        // One whose beats are late may be beyond a split, where no resignation can reach it.
        let census = self.roll_call.census();
        let reports = BTreeMap::from_iter(census.recent_reports(self.shared.heartbeat.time()));
        let is_elsewhere =
            |report: &Report| report.state == State::Active && report.identity.node != self.shared.node;
        let owners = self.shared.pool.homed_on(home).into_iter().filter_map(|at| self.ledger.owner(at));
        let (others, own): (Vec<_>, Vec<_>) =
            owners.filter_map(|cell| reports.get(&cell).copied()).partition(|report| is_elsewhere(report));
        match others.is_empty() {
            // A home that is slow for most is overloaded, and another planner would see no more of it.
            false => 2 * others.iter().filter(|report| report.unreachable.is_empty()).count() >= others.len(),
            true => {
                let needs_it = |report: &Report| {
                    !is_elsewhere(report) && report.unreachable.iter().any(|need| need.1 == home.0)
                };
                (!own.is_empty() || reports.values().any(|report| needs_it(report)))
                    && reports.values().any(|report| is_elsewhere(report))
            }
        }
    }
}
