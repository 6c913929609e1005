//! The nodes that are given no partitions for now, because they would likely lose them. Pure.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tenure_host::Instant;

use crate::board::report::Report;
use crate::plan::Workers;
use crate::worker::{CellId, NodeId};

/// After a node has lost a partition, or failed to receive one.
const REST: Duration = Duration::from_secs(3);
/// Or while its beats are this much later than those of the fleet's best quarter. What delays all is held against none.
const LATER_MS: u16 = 300;

/// By node, because its workers share a network.
#[derive(Default)]
pub struct Bench {
    failed_at: BTreeMap<NodeId, Instant>,
    benched: BTreeSet<NodeId>,
}

impl Bench {
    pub fn note_failure(&mut self, workers: &Workers, cell: CellId, now: Instant) {
        self.failed_at.extend(workers.get(&cell).map(|worker| (worker.identity.node, now)));
    }

    pub fn review<'a>(&mut self, reports: impl Iterator<Item = &'a Report> + Clone, now: Instant) {
        self.failed_at.retain(|_, then| now - *then < REST);
        let mut lateness = Vec::from_iter(reports.clone().map(|report| report.lateness_ms));
        lateness.sort_unstable();
        let usual = lateness.get(lateness.len().saturating_sub(1) / 4).copied().unwrap_or(0);
        // A worker that is late because it has too much must stay with those who are balanced.
        let total: u64 = reports.clone().map(|report| u64::from(report.requests_per_second)).sum();
        let is_overloaded = |report: &Report| {
            report.effort.is_strained && u64::from(report.requests_per_second) * lateness.len() as u64 > total
        };
        let late = reports.filter(|it| it.lateness_ms > usual.saturating_add(LATER_MS) && !is_overloaded(it));
        self.benched =
            late.map(|report| report.identity.node).chain(self.failed_at.keys().copied()).collect();
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.benched.contains(&node)
    }
}
