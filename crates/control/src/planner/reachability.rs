//! Judges which nodes can be reached, by what their [witnesses](crate::reach) report. Pure.
//!
//! **A node is given partitions once a trusted witness has reached it. It loses them when none reaches it, and half of
//! them have failed to, one of them trusted.** So nodes that reach only each other can neither join nor depose. A verdict
//! stands until the node is reached, so a cut moves partitions once at most. The plan carries it to the next planner.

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
    /// By a trusted node, or by one that is vouched for in turn.
    is_vouched_for: bool,
    reaches: Vec<Tag>,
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
        let mut evidence = gather(reports);
        let trusted = |this: &Self| Vec::from_iter(ring.keys().copied().filter(|&it| this.is_trusted(it)));
        vouch(&mut evidence, trusted(self));
        let is_any_trusted = !trusted(self).is_empty();
        // In a fleet that owns nothing, no node accepts connections yet.
        let is_founding = !workers.iter().any(|(&cell, worker)| worker.is_alive() && owns(cell));
        for (&node, &address) in &ring {
            let witnesses = ring.values().filter(|&&other| other != address).take(WITNESSES).count();
            let (standing, patience) = self.verdict(node, &evidence, witnesses, is_founding, is_any_trusted);
            let record = self.records.entry(node).or_default();
            if standing == record.standing || now - *record.doubted_since.get_or_insert(now) >= patience {
                announce(record.standing, standing, address);
                *record = Record { standing, doubted_since: None };
            }
        }

        // If none is trusted, the untried are. The unreachable stay so in the plan even while they must own the keys.
        let may_own = |worker: &Worker| matches!(worker.state, State::Active | State::Unreachable);
        let best = workers.values().filter(|it| may_own(it)).map(|it| self.standing(it.identity.node)).max();
        for worker in workers.values_mut().filter(|worker| may_own(worker)) {
            let state = match self.standing(worker.identity.node) {
                Standing::Unreachable => State::Unreachable,
                standing if Some(standing) == best => State::Active,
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

    fn is_trusted(&self, node: NodeId) -> bool {
        self.standing(node) == Standing::Trusted
    }

    /// The standing that the evidence supports, and for how long it must do so.
    fn verdict(
        &self,
        node: NodeId,
        evidence: &BTreeMap<Tag, Evidence>,
        witnesses: usize,
        is_founding: bool,
        is_any_trusted: bool,
    ) -> (Standing, Duration) {
        let (nothing, standing) = (Evidence::default(), self.standing(node));
        let of = |node: NodeId| evidence.get(&node.into()).unwrap_or(&nothing);
        let own = of(node);
        let is_missed = !own.is_reached && own.missed_by.len() >= witnesses.div_ceil(2).max(1);
        // The witness may be the one that is cut off, alone or with others. Then clients decide.
        let is_credible = |&witness: &NodeId| {
            let it = of(witness);
            let has_contact = it.is_reached || !it.reaches.is_empty();
            self.is_trusted(witness)
                && match (it.has_requests, own.has_requests) {
                    (true, false) => true,
                    (false, true) => own.reaches.contains(&witness.into()),
                    _ => has_contact,
                }
        };
        let is_refused = is_missed || own.missed_by.iter().any(|&witness| self.is_trusted(witness));
        let has_only_clients = !is_any_trusted && own.has_requests && (own.is_reached || witnesses == 0);
        let confirmed = CONFIRMED + TURNS * own.lateness;
        match standing {
            Standing::Untried if own.is_vouched_for || is_founding => (Standing::Trusted, Duration::ZERO),
            Standing::Untried if is_refused => (Standing::Unreachable, confirmed),
            // One that is slow because of its clients is evidently reached, and its load would strain the others too.
            Standing::Trusted if is_missed && !own.is_strained && own.missed_by.iter().any(is_credible) => {
                (Standing::Unreachable, confirmed)
            }
            Standing::Unreachable if own.is_vouched_for || has_only_clients => (Standing::Trusted, REDEEMED),
            Standing::Untried if witnesses == 0 => (Standing::Trusted, Duration::ZERO),
            _ => (standing, Duration::ZERO),
        }
    }
}

fn gather<'a>(reports: impl Iterator<Item = (&'a Report, bool)>) -> BTreeMap<Tag, Evidence> {
    let mut evidence = BTreeMap::<Tag, Evidence>::new();
    for (report, has_requests) in reports {
        let own = evidence.entry(report.identity.node.into()).or_default();
        own.reaches.extend(&report.reach.reached);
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

/// Trust spreads along the ring, since all the witnesses of a joiner may be joiners.
fn vouch(evidence: &mut BTreeMap<Tag, Evidence>, trusted: Vec<NodeId>) {
    let mut vouchers = Vec::from_iter(trusted.into_iter().map(Tag::from));
    while let Some(voucher) = vouchers.pop() {
        for tag in evidence.get(&voucher).map(|it| it.reaches.clone()).unwrap_or_default() {
            if !std::mem::replace(&mut evidence.entry(tag).or_default().is_vouched_for, true) {
                vouchers.push(tag);
            }
        }
    }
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
    use crate::planner::fleet::Fleet;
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

        fn receivers(&self) -> Vec<CellId> {
            Fleet::new(&self.published, |_| false).receivers().to_vec()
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
                let fleet = Fleet::new(&self.published, |_| false);
                let owns = |cell| fleet.bin(cell).is_some();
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
        rig.after(9000, &[1], &[], |_, _| None);
        assert_eq!(rig.receivers(), [1]);
        assert_eq!(rig.after(9000, &[1, 2], &[], |_, _| Some(false)), [Unreachable, Active]);
        assert_eq!(rig.receivers(), [2]);
    }

    #[test]
    fn a_restarted_node_is_preferred_to_those_that_stood_in_whoever_plans() {
        for (stand_ins, all) in [(&[1][..], &[0, 1][..]), (&[1, 2], &[0, 1, 2])] {
            let (mut rig, finds) = (Rig::new(1), |from, to| Some(from != 0 && to != 0));
            rig.after(500, all, &[], finds);
            rig.after(9000, stand_ins, &[], finds);
            assert_eq!(rig.receivers(), stand_ins);
            rig.reachability = Reachability::new(&rig.published);
            rig.after(9000, &[stand_ins, &[3]].concat(), &[], |from, to| Some(from != 3 && to != 3));
            assert_eq!(rig.receivers(), [3]);
        }
    }

    #[test]
    fn joiners_that_only_each_other_reach_get_nothing_and_depose_nobody() {
        for (busy, reach_out) in [(&[][..], false), (&[0], false), (&[0], true)] {
            let finds = |from, to| Some(from != 0 && (to != 0 || reach_out));
            let states = Rig::new(1).after(9000, &[0, 1, 2, 3], busy, finds);
            assert_eq!(states, [Active, Unreachable, Unreachable, Unreachable]);
        }
    }

    #[test]
    fn trust_spreads_through_joiners_at_once() {
        let finds = |from, to| (from == (to + 1) % 4).then_some(true);
        assert_eq!(Rig::new(1).after(100, &[0, 1, 2, 3], &[], finds), [Active; 4]);
    }

    #[test]
    fn nodes_without_clients_depose_one_that_has_some_only_if_it_reaches_them() {
        let (mut rig, all) = (Rig::new(3), [0, 1, 2]);
        assert_eq!(rig.after(9000, &all, &[0], |from, to| Some(from != 0 && to != 0)), [Active; 3]);
        assert_eq!(rig.after(500, &all, &[0], |_, to| Some(to != 0)), [Unreachable, Active, Active]);
    }

    #[test]
    fn clients_redeem_nodes_that_no_trusted_one_is_left_to_reach() {
        let (mut rig, finds) = (Rig::new(1), |from, to| Some(from != 0 && to != 0));
        rig.after(500, &[0, 1, 2], &[], finds);
        assert_eq!(rig.after(9000, &[1, 2], &[1, 2], finds), [Active; 2]);
    }
}
