//! Judges which nodes can be reached, by what their [witnesses](crate::reach) report. Pure.
//!
//! **A node is given partitions once a witness has reached it. It loses them when none reaches it, and half of them
//! have failed to.** A verdict rests on nothing that it changes, and stands until the node is reached, so a cut moves
//! partitions once at most.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, hooks};

use crate::board::report::Report;
use crate::plan::Workers;
use crate::reach::{Tag, WITNESSES};
use crate::worker::{CellId, NodeId, State, Worker};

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

#[derive(Default)]
struct Record {
    standing: Standing,
    /// Since when the evidence has been against its standing.
    doubted_since: Option<Instant>,
}

/// What the reports say of one node.
#[derive(Default)]
struct Evidence {
    is_reached: bool,
    reaches_another: bool,
    missed_by: Vec<NodeId>,
    has_requests: bool,
    is_strained: bool,
    lateness: Duration,
}

pub struct Reachability {
    records: BTreeMap<NodeId, Record>,
}

impl Reachability {
    pub fn new(workers: &Workers) -> Reachability {
        let record = |worker: &Rc<Worker>| {
            let standing = match worker.state {
                State::Active => Standing::Trusted,
                State::Unreachable => Standing::Unreachable,
                _ => return None,
            };
            Some((worker.identity.node, Record { standing, doubted_since: None }))
        };
        Reachability { records: workers.values().filter_map(record).collect() }
    }

    /// Changes the states that `workers` gave themselves into those for the plan. Each report comes with whether its
    /// worker has lately had requests.
    pub fn review<'a>(
        &mut self,
        workers: &mut Workers,
        reports: impl Iterator<Item = (&'a Report, bool)>,
        owns: impl Fn(CellId) -> bool,
        now: Instant,
    ) {
        let listed = BTreeSet::from_iter(workers.values().map(|worker| worker.identity.node));
        self.records.retain(|node, _| listed.contains(node));
        let stays = |worker: &Worker| worker.is_alive() && worker.state != State::Leaving;
        let ring = workers.values().filter(|worker| stays(worker)).map(|worker| &worker.identity);
        let ring = BTreeMap::from_iter(ring.map(|identity| (identity.node, identity.address.as_str())));
        self.records
            .iter_mut()
            .filter(|it| !ring.contains_key(it.0))
            .for_each(|it| it.1.doubted_since = None);
        let evidence = gather(reports);
        // In a fleet that owns nothing, no node accepts connections yet.
        let is_founding = !workers.iter().any(|(&cell, worker)| worker.is_alive() && owns(cell));
        for (&node, &address) in &ring {
            let witnesses = ring.values().filter(|&&other| other != address).take(WITNESSES).count();
            let (standing, patience) = self.verdict(node, &evidence, witnesses, is_founding);
            let record = self.records.entry(node).or_default();
            if standing == record.standing || now - *record.doubted_since.get_or_insert(now) >= patience {
                announce(record.standing, standing, address);
                *record = Record { standing, doubted_since: None };
            }
        }

        // Somebody must own the keys, so the best that there are count as trusted.
        let may_own = |worker: &Worker| matches!(worker.state, State::Active | State::Unreachable);
        let best = workers.values().filter(|it| may_own(it)).map(|it| self.standing(it.identity.node)).max();
        for worker in workers.values_mut().filter(|worker| may_own(worker)) {
            let state = match self.standing(worker.identity.node) {
                standing if Some(standing) == best => State::Active,
                Standing::Unreachable => State::Unreachable,
                _ => State::Joining,
            };
            if state != worker.state {
                Rc::make_mut(worker).state = state;
            }
        }
        for worker in workers.values().filter(|worker| worker.state == State::Active) {
            let record = self.records.entry(worker.identity.node).or_default();
            if record.standing == Standing::Untried {
                record.standing = Standing::Trusted;
            }
        }
    }

    fn standing(&self, node: NodeId) -> Standing {
        self.records.get(&node).map_or(Standing::Untried, |record| record.standing)
    }

    /// The standing that the evidence supports, and for how long it must do so.
    fn verdict(
        &self,
        node: NodeId,
        evidence: &BTreeMap<Tag, Evidence>,
        witnesses: usize,
        is_founding: bool,
    ) -> (Standing, Duration) {
        let (nothing, standing) = (Evidence::default(), self.standing(node));
        let of = |node: NodeId| evidence.get(&node.into()).unwrap_or(&nothing);
        let own = of(node);
        let is_missed = !own.is_reached && own.missed_by.len() >= witnesses.div_ceil(2).max(1);
        // A witness that has no contact with any node may itself be the one that is cut off. Then clients decide.
        let is_credible = |&witness: &NodeId| {
            let it = of(witness);
            it.is_reached
                || it.reaches_another
                || it.has_requests && !own.has_requests && self.standing(witness) == Standing::Trusted
        };
        let confirmed = CONFIRMED + TURNS * own.lateness;
        match standing {
            Standing::Untried if own.is_reached || is_founding => (Standing::Trusted, Duration::ZERO),
            Standing::Untried if is_missed => (Standing::Unreachable, confirmed),
            // One that is slow because of its clients is evidently reached, and its load would strain the others too.
            Standing::Trusted if is_missed && !own.is_strained && own.missed_by.iter().any(is_credible) => {
                (Standing::Unreachable, confirmed)
            }
            Standing::Unreachable if own.is_reached || witnesses == 0 && own.has_requests => {
                (Standing::Trusted, REDEEMED)
            }
            Standing::Untried if witnesses == 0 => (Standing::Trusted, Duration::ZERO),
            _ => (standing, Duration::ZERO),
        }
    }
}

fn gather<'a>(reports: impl Iterator<Item = (&'a Report, bool)>) -> BTreeMap<Tag, Evidence> {
    let mut evidence = BTreeMap::<Tag, Evidence>::new();
    for (report, has_requests) in reports {
        let own = evidence.entry(report.identity.node.into()).or_default();
        own.reaches_another |= !report.reach.reached.is_empty();
        own.has_requests |= has_requests;
        own.is_strained |= report.effort.is_strained() && report.requests_per_second > 0;
        own.lateness = own.lateness.max(Duration::from_millis(report.lateness_ms.into()));
        for &tag in &report.reach.reached {
            evidence.entry(tag).or_default().is_reached = true;
        }
        for &tag in &report.reach.missed {
            evidence.entry(tag).or_default().missed_by.push(report.identity.node);
        }
    }
    evidence
}

fn announce(before: Standing, after: Standing, address: &str) {
    match (before, after) {
        (Standing::Unreachable, Standing::Trusted) => {
            hooks::probe("control: an unreachable node was trusted again");
            tracing::info!(address, "a node that was unreachable may have partitions again");
        }
        (Standing::Untried | Standing::Trusted, Standing::Unreachable) => {
            hooks::probe("control: a node was found unreachable");
            tracing::warn!(address, "no node reaches this address, so its node is to have no partitions");
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use State::{Active, Joining, Unreachable};

    use super::*;
    use crate::reach::Reach;
    use crate::worker::tests::worker;

    struct Rig {
        reachability: Reachability,
        published: Workers,
        now: Instant,
    }

    impl Rig {
        /// These many nodes own partitions.
        fn new(nodes: CellId) -> Rig {
            let published = (0..nodes).map(|cell| (cell, Rc::new(worker(cell, Active)))).collect();
            Rig { reachability: Reachability::new(&published), published, now: Instant(0) }
        }

        /// Every node is a witness of every other. `finds` is `None` while it has no outcome.
        fn after(
            &mut self,
            ms: u64,
            nodes: &[CellId],
            busy: &[CellId],
            finds: impl Fn(CellId, CellId) -> Option<bool>,
        ) -> Vec<State> {
            let report = |&from: &CellId| {
                let found = |outcome| {
                    let others = nodes.iter().filter(|&&to| to != from && finds(from, to) == Some(outcome));
                    others.map(|&to| NodeId(to.into()).into()).collect()
                };
                let reach = Reach { reached: found(true), missed: found(false) };
                (Report { reach, ..Report::new(worker(from, Active).identity) }, busy.contains(&from))
            };
            let reports = Vec::from_iter(nodes.iter().map(report));
            for _ in 0..ms / 100 {
                self.now = self.now + Duration::from_millis(100);
                let mut workers = nodes.iter().map(|&cell| (cell, Rc::new(worker(cell, Active)))).collect();
                let owns = |cell| self.published.get(&cell).is_some_and(|worker| worker.state == Active);
                self.reachability.review(
                    &mut workers,
                    reports.iter().map(|(it, busy)| (it, *busy)),
                    owns,
                    self.now,
                );
                self.published = workers;
            }
            self.published.values().map(|worker| worker.state).collect()
        }
    }

    #[test]
    fn a_node_that_none_reaches_is_shunned_through_a_change_of_planner_until_one_does() {
        let (mut rig, all) = (Rig::new(3), [0, 1, 2]);
        assert_eq!(rig.after(200, &all, &all, |_, to| Some(to != 2)), [Active; 3]);
        assert_eq!(rig.after(300, &all, &all, |_, to| Some(to != 2)), [Active, Active, Unreachable]);
        rig.reachability = Reachability::new(&rig.published);
        assert_eq!(rig.after(9000, &all, &all, |_, _| None), [Active, Active, Unreachable]);
        assert_eq!(rig.after(1000, &all, &all, |_, _| Some(true)), [Active, Active, Unreachable]);
        assert_eq!(rig.after(1500, &all, &all, |_, _| Some(true)), [Active; 3]);
    }

    #[test]
    fn a_joiner_has_nothing_until_it_is_reached() {
        let mut rig = Rig::new(1);
        assert_eq!(rig.after(9000, &[0, 1, 2], &[], |_, _| None), [Active, Joining, Joining]);
        let finds = |from, to| Some(from != 2 && to != 2);
        assert_eq!(rig.after(500, &[0, 1, 2], &[], finds), [Active, Active, Unreachable]);
    }

    #[test]
    fn joiners_that_are_cut_off_from_all_depose_nobody() {
        let states = Rig::new(1).after(9000, &[0, 1, 2, 3], &[], |_, _| Some(false));
        assert_eq!(states, [Active, Unreachable, Unreachable, Unreachable]);
    }

    #[test]
    fn a_cut_between_two_deposes_neither_if_a_third_reaches_them_or_both_have_clients() {
        assert_eq!(Rig::new(3).after(9000, &[0, 1, 2], &[0], |from, to| Some(from + to != 1)), [Active; 3]);
        assert_eq!(Rig::new(2).after(9000, &[0, 1], &[0, 1], |_, _| Some(false)), [Active; 2]);
        assert_eq!(Rig::new(2).after(9000, &[0, 1], &[], |_, _| Some(false)), [Active; 2]);
    }

    #[test]
    fn of_two_that_miss_each_other_the_one_without_clients_is_deposed_and_never_the_other() {
        let mut rig = Rig::new(2);
        assert_eq!(rig.after(500, &[0, 1], &[1], |_, _| Some(false)), [Unreachable, Active]);
        assert_eq!(rig.after(9000, &[0, 1], &[0], |_, _| Some(false)), [Unreachable, Active]);
    }

    #[test]
    fn an_unreachable_node_has_keys_only_while_it_is_alone() {
        let mut rig = Rig::new(2);
        rig.after(500, &[0, 1], &[], |_, to| Some(to == 0));
        assert_eq!(rig.after(9000, &[1], &[], |_, _| None), [Active]);
        assert_eq!(rig.after(9000, &[1, 2], &[], |_, _| Some(false)), [Unreachable, Active]);
    }
}
