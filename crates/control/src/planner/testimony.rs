//! What the [witnesses](crate::reach) and their clients show of each process, in one reading of the board. Pure.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::board::report::{Report, Visits};
use crate::worker::ProcessId;

#[derive(Default)]
pub struct Evidence {
    pub reaches: Vec<ProcessId>,
    pub reached_by: Vec<ProcessId>,
    pub missed_by: Vec<ProcessId>,
    /// A chain of connections leads to it from a trusted node.
    pub is_vouched_for: bool,
    pub has_clients: bool,
    /// Its clients may be silent only because they wait for it. So may those that were cut off from it.
    pub is_awaited: bool,
    /// It has clients, or a chain leads to it from a node that has.
    pub is_near_clients: bool,
    /// The same, of clients that ask for maps. Only those show that clients are looking for keys on its side.
    pub is_near_seekers: bool,
    pub is_strained: bool,
    pub lateness: Duration,
}

impl Evidence {
    pub fn is_reached(&self) -> bool {
        !self.reached_by.is_empty()
    }
}

#[derive(Default)]
pub struct Testimony {
    nodes: BTreeMap<ProcessId, Evidence>,
    nothing: Evidence,
}

impl Testimony {
    pub fn new<'a>(
        reports: impl Iterator<Item = &'a Report>,
        trusted: Vec<ProcessId>,
        appellants: impl Fn(ProcessId) -> Option<Visits>,
    ) -> Testimony {
        let mut testimony = Testimony::default();
        let nodes = &mut testimony.nodes;
        for report in reports {
            let witness = report.identity.process;
            let own = nodes.entry(witness).or_default();
            own.reaches.extend(&report.reach.reached);
            let has = |visits| report.visits == visits || appellants(witness) == Some(visits);
            own.is_near_seekers |= has(Visits::Maps);
            own.has_clients |= has(Visits::Keys) || own.is_near_seekers;
            own.is_awaited |= has(Visits::Waiting);
            own.is_near_clients = own.has_clients;
            own.is_strained |= report.effort.is_strained() && report.requests_per_second > 0;
            own.lateness = own.lateness.max(Duration::from_millis(report.lateness_ms.into()));
            for &process in &report.reach.reached {
                nodes.entry(process).or_default().reached_by.push(witness);
            }
            for &process in &report.reach.missed {
                nodes.entry(process).or_default().missed_by.push(witness);
            }
        }
        let with_clients =
            nodes.iter().filter(|(_, it)| it.has_clients).map(|(&process, _)| process).collect();
        let with_seekers =
            nodes.iter().filter(|(_, it)| it.is_near_seekers).map(|(&process, _)| process).collect();
        testimony.spread(with_seekers, |it| &mut it.is_near_seekers);
        testimony.spread(with_clients, |it| &mut it.is_near_clients);
        testimony.spread(trusted, |it| &mut it.is_vouched_for);
        testimony
    }

    pub fn of(&self, node: ProcessId) -> &Evidence {
        self.nodes.get(&node).unwrap_or(&self.nothing)
    }

    /// Sets a flag on every node that a chain of connections leads to from one of `sources`.
    fn spread(&mut self, mut sources: Vec<ProcessId>, flag: impl Fn(&mut Evidence) -> &mut bool) {
        while let Some(source) = sources.pop() {
            for process in self.nodes.get(&source).map(|it| it.reaches.clone()).unwrap_or_default() {
                if !std::mem::replace(flag(self.nodes.entry(process).or_default()), true) {
                    sources.push(process);
                }
            }
        }
    }
}
