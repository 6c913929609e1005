//! Judges which nodes can be reached, by what their [witnesses](crate::reach) report. Pure. The nodes of one process
//! count as one here.
//!
//! **A node is given partitions once a trusted witness has reached it. It loses them when half of its witnesses miss it,
//! and neither the others nor its clients speak for it.** While half miss it, it can win them back only once. So no cut
//! moves partitions for ever, whatever clients do. The plan carries each verdict to the next planner.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, hooks};

use super::testimony::{Evidence, Testimony};
use crate::board::report::{Report, Visits};
use crate::plan::Workers;
use crate::reach::{PERIOD, WITNESSES, can_judge, processes, stays};
use crate::worker::{CellId, ProcessId, State, Worker};

/// The evidence must last until every witness has had its say: this long, and [`TURNS`] times the node's lateness.
const CONFIRMED: Duration = Duration::from_millis(300);
const TURNS: u32 = 3;
/// An address that comes and goes should not be given keys each time.
const REDEEMED: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Unreachable,
    #[default]
    Untried,
    Trusted,
}

#[derive(Clone, Copy, Default)]
struct Record {
    standing: Standing,
    /// Since when the evidence has been against its standing.
    doubted_since: Option<Instant>,
    /// It was deposed while some node reached it, or before clients had shown which side they are on.
    may_appeal: bool,
    /// It was trusted again while half of its witnesses missed it, and they still do.
    has_returned: bool,
    /// The visits that brought that about. They count meanwhile: clients fall silent again while they wait for others.
    won_appeal_by: Option<Visits>,
}

pub struct Reachability {
    records: BTreeMap<ProcessId, Record>,
}

impl Reachability {
    pub fn new(workers: &Workers) -> Reachability {
        let record = |worker: &Rc<Worker>| {
            let standing = match worker.state {
                State::Active | State::Slow => Standing::Trusted,
                State::Unreachable => Standing::Unreachable,
                _ => return None,
            };
            Some((worker.identity.process, Record { standing, ..Record::default() }))
        };
        Reachability { records: workers.values().filter_map(record).collect() }
    }

    /// Changes the states that `workers` gave themselves into those for the plan.
    pub fn review<'a>(
        &mut self,
        workers: &mut Workers,
        reports: impl Iterator<Item = &'a Report>,
        owns: impl Fn(CellId) -> bool,
        now: Instant,
    ) {
        let listed = BTreeSet::from_iter(workers.values().map(|worker| worker.identity.process));
        self.records.retain(|node, _| listed.contains(node));
        let ring = processes(workers.values().map(|worker| &**worker).filter(|worker| stays(worker)));
        self.records
            .iter_mut()
            .filter(|it| !ring.contains_key(it.0))
            .for_each(|it| it.1.doubted_since = None);
        let trusted = Vec::from_iter(ring.keys().copied().filter(|&node| self.is_trusted(node)));
        let appellants = |node| self.records.get(&node).and_then(|record| record.won_appeal_by);
        let (is_any_trusted, evidence) = (!trusted.is_empty(), Testimony::new(reports, trusted, appellants));
        // In a fleet that owns nothing, no node accepts connections yet.
        let is_founding = !workers.iter().any(|(&cell, worker)| worker.is_alive() && owns(cell));
        for (&node, threads) in &ring {
            let witnesses = ring.values().filter(|other| can_judge(threads, other)).take(WITNESSES).count();
            let (standing, patience) = self.verdict(node, &evidence, witnesses, is_founding, is_any_trusted);
            let own = evidence.of(node);
            let is_final = !own.is_reached() && self.has_accuser_with_clients(own, &evidence);
            let appeal = self.appeal(own, &evidence);
            let record = self.records.entry(node).or_default();
            if standing == record.standing {
                record.doubted_since = None;
            } else if now - *record.doubted_since.get_or_insert(now) >= patience {
                announce(record.standing, standing, &threads[0].address);
                *record = Record {
                    standing,
                    doubted_since: None,
                    may_appeal: record.standing == Standing::Trusted && !is_final,
                    has_returned: record.has_returned || record.standing == Standing::Unreachable,
                    won_appeal_by: appeal.filter(|_| record.may_appeal),
                };
            }
            record.has_returned &= is_half(own.missed_by.len(), witnesses);
            record.won_appeal_by = record.won_appeal_by.filter(|_| record.has_returned);
        }

        // If none is trusted, the untried are. The unreachable stay so in the plan even while they must own the keys.
        let may_own = |worker: &Worker| matches!(worker.state, State::Active | State::Unreachable);
        let best =
            workers.values().filter(|it| may_own(it)).map(|it| self.standing(it.identity.process)).max();
        for worker in workers.values_mut().filter(|worker| may_own(worker)) {
            let state = match self.standing(worker.identity.process) {
                Standing::Unreachable => State::Unreachable,
                standing if Some(standing) == best => State::Active,
                _ => State::Joining,
            };
            if state != worker.state {
                Rc::make_mut(worker).state = state;
            }
        }
        for worker in workers.values().filter(|worker| worker.state == State::Active) {
            let record = self.records.entry(worker.identity.process).or_default();
            if record.standing == Standing::Untried {
                record.standing = Standing::Trusted;
            }
        }
    }

    /// Whether a verdict awaits only the time, so that each tick should review it.
    pub fn is_in_doubt(&self) -> bool {
        self.records.values().any(|record| record.doubted_since.is_some())
    }

    fn standing(&self, node: ProcessId) -> Standing {
        self.records.get(&node).map_or(Standing::Untried, |record| record.standing)
    }

    fn is_trusted(&self, node: ProcessId) -> bool {
        self.standing(node) == Standing::Trusted
    }

    fn has_accuser_with_clients(&self, own: &Evidence, evidence: &Testimony) -> bool {
        own.missed_by.iter().any(|&it| self.is_trusted(it) && evidence.of(it).has_clients)
    }

    /// The visits that speak for a deposed node. Those for keys only undo a verdict that no client supports.
    fn appeal(&self, own: &Evidence, evidence: &Testimony) -> Option<Visits> {
        if own.is_near_seekers {
            return Some(Visits::Maps);
        }
        let is_unopposed = !own.is_reached() && !self.has_accuser_with_clients(own, evidence);
        (own.has_clients && is_unopposed).then_some(Visits::Keys)
    }

    /// The standing that the evidence supports, and for how long it must do so.
    fn verdict(
        &self,
        node: ProcessId,
        evidence: &Testimony,
        witnesses: usize,
        is_founding: bool,
        is_any_trusted: bool,
    ) -> (Standing, Duration) {
        let (own, record) = (evidence.of(node), self.records.get(&node).copied().unwrap_or_default());
        let is_missed = is_half(own.missed_by.len(), witnesses);
        let conviction = self.conviction(node, evidence, witnesses);
        // All the witnesses of a joiner may be on its island.
        let is_refused = is_missed && !own.is_reached()
            || own.missed_by.iter().any(|&witness| self.is_trusted(witness))
            || own.reached_by.iter().any(|&witness| self.standing(witness) == Standing::Unreachable);
        let has_only_clients = !is_any_trusted && own.has_clients && (own.is_reached() || witnesses == 0);
        let confirmed = CONFIRMED + TURNS * own.lateness;
        match record.standing {
            Standing::Untried if own.is_vouched_for || is_founding => (Standing::Trusted, Duration::ZERO),
            Standing::Untried if is_refused => (Standing::Unreachable, confirmed),
            Standing::Untried if witnesses == 0 => (Standing::Trusted, Duration::ZERO),
            // One that is slow because of its clients is evidently reached, and its load would strain the others too.
            Standing::Trusted => match conviction.filter(|_| !own.is_strained) {
                Some(delay) => (Standing::Unreachable, confirmed + delay),
                None => (Standing::Trusted, Duration::ZERO),
            },
            Standing::Unreachable if conviction.is_some() || record.has_returned => {
                (record.standing, Duration::ZERO)
            }
            Standing::Unreachable
                if is_missed && record.may_appeal && self.appeal(own, evidence).is_some() =>
            {
                (Standing::Trusted, confirmed)
            }
            Standing::Unreachable if own.is_vouched_for || has_only_clients => (Standing::Trusted, REDEEMED),
            standing => (standing, Duration::ZERO),
        }
    }

    /// Whether the evidence is against the node, and if so for how much longer than usual it must last. Its witnesses
    /// may be the ones that are cut off, so clients decide if they can.
    fn conviction(&self, node: ProcessId, evidence: &Testimony, witnesses: usize) -> Option<Duration> {
        let own = evidence.of(node);
        let accusers = own.missed_by.iter().filter(|&&witness| self.is_trusted(witness));
        let accusers = accusers.map(|&witness| (evidence.of(witness), own.reaches.contains(&witness)));
        if own.is_reached() {
            // It may be on an island with those that reach it. But a witness that is only short of CPU misses it too.
            let across =
                accusers.filter(|&(it, is_heard)| it.is_near_seekers && !it.is_strained && !is_heard);
            return (!own.is_near_clients && is_half(across.count(), witnesses)).then_some(Duration::ZERO);
        }
        let delay = |(it, is_heard): (&Evidence, bool)| {
            let meets_a_third = !it.reaches.is_empty() || it.reached_by.iter().any(|&other| other != node);
            let is_as_used = it.has_clients || !own.has_clients && (it.is_awaited || !own.is_awaited);
            match (it.has_clients, own.has_clients) {
                (true, false) => Some(Duration::ZERO),
                _ if is_as_used && meets_a_third => Some(Duration::ZERO),
                // The node may have reached its witness just before a cut, and not have tried since.
                _ => is_heard.then_some(PERIOD),
            }
        };
        accusers.filter_map(delay).min().filter(|_| is_half(own.missed_by.len(), witnesses))
    }
}

fn is_half(count: usize, witnesses: usize) -> bool {
    count >= witnesses.div_ceil(2).max(1)
}

fn announce(before: Standing, after: Standing, address: &str) {
    match (before, after) {
        (Standing::Unreachable, Standing::Trusted) => {
            hooks::probe("control: an unreachable node was trusted again");
            tracing::info!(address, "a node that was unreachable may have partitions again");
        }
        (Standing::Untried | Standing::Trusted, Standing::Unreachable) => {
            hooks::probe("control: a node was found unreachable");
            tracing::warn!(
                address,
                "no node reaches this address, or another of its process, so they are to have no partitions"
            );
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests;
