//! The nodes that are given no partitions for now, because they would likely lose them or be slow to take them. Pure.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_host::{Instant, hooks};

use crate::board::report::Report;
use crate::plan::Workers;
use crate::worker::{CellId, NodeId, ProcessId};

/// After a node has lost a partition, or failed to take one that had no owner.
const REST: Duration = Duration::from_secs(3);
/// Or while its beats are this much later than those of the fleet's best quarter. What delays all is held against none.
const LATER_MS: u16 = 300;
/// M33: lateness fades while beats are prompt, by this much in half a second. It was then one pause, which is over.
const FADED_MS: u16 = 125;

/// Of lateness that stands out.
#[derive(Clone, Copy, Default)]
struct Spell {
    worst_ms: u16,
    has_faded: bool,
    has_recurred: bool,
}

impl Spell {
    fn after(self, lateness_ms: u16, last_ms: u16) -> Spell {
        let worst_ms = self.worst_ms.max(lateness_ms);
        let has_recurred = self.has_recurred || self.has_faded && lateness_ms > last_ms;
        Spell { worst_ms, has_faded: worst_ms - lateness_ms >= FADED_MS, has_recurred }
    }

    fn is_over(self) -> bool {
        self.has_faded && !self.has_recurred && !hooks::sabotaged("steering: M33")
    }
}

#[derive(Default)]
pub struct Exclusions {
    /// With the lateness that was last reported.
    spells: BTreeMap<NodeId, (Spell, u16)>,
    /// A failure is held against the whole process, whose nodes share a network.
    failed_at: BTreeMap<ProcessId, Instant>,
    excluded: BTreeSet<NodeId>,
}

impl Exclusions {
    pub fn note_failure(&mut self, workers: &Workers, cell: CellId, now: Instant) {
        self.failed_at.extend(workers.get(&cell).map(|worker| (worker.identity.process, now)));
    }

    pub fn review<'a>(&mut self, reports: impl Iterator<Item = &'a Report> + Clone, now: Instant) {
        self.failed_at.retain(|_, then| now - *then < REST);
        let mut lateness = Vec::from_iter(reports.clone().map(|report| report.lateness_ms));
        lateness.sort_unstable();
        let usual = lateness.get(lateness.len().saturating_sub(1) / 4).copied().unwrap_or(0);
        // A worker that is late because it has too much must stay with those who are balanced.
        let has_much = |report: &Report, of: fn(&Report) -> u32| {
            u64::from(of(report)) * lateness.len() as u64 > reports.clone().map(|it| u64::from(of(it))).sum()
        };
        let is_overloaded = |it: &Report| {
            it.effort.is_strained()
                && (has_much(it, |it| it.requests_per_second) || has_much(it, |it| it.partitions))
        };
        let go_on = |report: &Report| {
            let (spell, last_ms) = self.spells.get(&report.identity.node).copied().unwrap_or_default();
            (report.identity.node, (spell.after(report.lateness_ms, last_ms), report.lateness_ms))
        };
        self.spells =
            reports.clone().filter(|it| it.lateness_ms > usual.saturating_add(LATER_MS)).map(go_on).collect();
        let is_late = |it: &Report| {
            self.spells.get(&it.identity.node).is_some_and(|(spell, _)| !spell.is_over())
                && !is_overloaded(it)
        };
        let given_up = reports.clone().filter(|it| it.room == 0).map(|it| it.identity.process);
        let failed = BTreeSet::from_iter(given_up.chain(self.failed_at.keys().copied()));
        let unfit = reports.clone().filter(|it| failed.contains(&it.identity.process) || is_late(it));
        self.excluded = unfit.map(|report| report.identity.node).collect();
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.excluded.contains(&node)
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;
    use crate::worker::State;
    use crate::worker::tests::worker;

    /// The nodes that are excluded.
    fn review(exclusions: &mut Exclusions, lateness_ms: [u16; 4], now: Instant) -> Vec<u128> {
        let report =
            |(cell, lateness_ms)| Report { lateness_ms, ..Report::new(worker(cell, State::Active).identity) };
        exclusions.review(Vec::from_iter((0..).zip(lateness_ms).map(report)).iter(), now);
        (0..4).filter(|&node| exclusions.has(NodeId(node))).collect()
    }

    #[test]
    fn a_node_that_lost_a_partition_rests_for_as_long_as_its_beats_stand_out() {
        let (mut exclusions, now) = (Exclusions::default(), Instant(0));
        exclusions.note_failure(&Workers::from([(2, Rc::new(worker(2, State::Active)))]), 2, now);
        assert_eq!(review(&mut exclusions, [0; 4], now), [2]);
        assert_eq!(review(&mut exclusions, [0, 900, 900, 100], now + REST), [1, 2]);
        assert_eq!(review(&mut exclusions, [0, 200, 200, 0], now + REST), []);
    }

    #[test]
    fn one_pause_is_forgiven_once_it_is_over_and_a_second_is_not() {
        let mut exclusions = Exclusions::default();
        let is_excluded = |ms| !review(&mut exclusions, [0, 0, 0, ms], Instant(0)).is_empty();
        let verdicts = [1500, 1500, 1400, 1350, 900, 1000, 500, 200].map(is_excluded);
        assert_eq!(verdicts, [true, true, true, false, false, true, true, false]);
    }

    #[test]
    fn holding_one_pause_against_a_worker_is_noticed() {
        crate::testing::assert_noticed("M33", one_pause_is_forgiven_once_it_is_over_and_a_second_is_not);
    }

    #[test]
    fn what_delays_all_benches_none() {
        assert_eq!(review(&mut Exclusions::default(), [900; 4], Instant(0)), []);
    }
}
