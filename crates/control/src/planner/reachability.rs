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
mod tests {
    use State::{Active, Joining, Unreachable};

    use super::*;
    use crate::Effort;
    use crate::planner::fleet::Fleet;
    use crate::reach::Reach;
    use crate::worker::tests::worker;

    struct Rig {
        reachability: Reachability,
        published: Workers,
        strained: Vec<CellId>,
        /// Of the nodes that have clients.
        visits: Visits,
        now: Instant,
    }

    impl Rig {
        /// These many nodes own partitions.
        fn new(nodes: CellId) -> Rig {
            let published = (0..nodes).map(|cell| (cell, Rc::new(worker(cell, Active)))).collect();
            Rig {
                reachability: Reachability::new(&published),
                published,
                strained: Vec::new(),
                visits: Visits::Maps,
                now: Instant(0),
            }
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
                    others.map(|&to| ProcessId::new(to)).collect()
                };
                let reach = Reach { reached: found(true), missed: found(false) };
                let visits = if busy.contains(&from) { self.visits } else { Visits::None };
                let effort = Effort::strained_if(self.strained.contains(&from));
                let plain = Report::new(worker(from, Active).identity);
                // Expiry makes requests on every node.
                Report { reach, visits, effort, requests_per_second: 1, ..plain }
            };
            let reports = Vec::from_iter(nodes.iter().map(report));
            for _ in 0..ms / 100 {
                self.now = self.now + Duration::from_millis(100);
                let mut workers = nodes.iter().map(|&cell| (cell, Rc::new(worker(cell, Active)))).collect();
                let fleet = Fleet::new(&self.published, |_| false);
                let owns = |cell| fleet.bin(cell).is_some();
                self.reachability.review(&mut workers, reports.iter(), owns, self.now);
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
        assert_eq!(rig.after(700, &[0, 1], &[], |_, to| Some(to == 0)), [Active, Unreachable]);
        assert_eq!(rig.after(9000, &[1], &[], |_, _| None), [Unreachable]);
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
        let after = |ms, finds: fn(_, _) -> _| Rig::new(3).after(ms, &[0, 1, 2], &[0], finds);
        assert_eq!(after(9000, |from, to| Some(from != 0 && to != 0)), [Active, Unreachable, Unreachable]);
        assert_eq!(after(700, |_, to| Some(to != 0)), [Unreachable, Active, Active]);
    }

    #[test]
    fn of_two_that_are_cut_the_first_to_notice_does_not_depose_the_other() {
        for busy in [&[][..], &[0], &[0, 1]] {
            let mut rig = Rig::new(2);
            assert_eq!(rig.after(600, &[0, 1], busy, |from, _| Some(from == 0)), [Active; 2]);
            assert_eq!(rig.after(500, &[0, 1], &[0], |_, _| Some(false)), [Active, Unreachable]);
        }
    }

    #[test]
    fn clients_redeem_nodes_that_no_trusted_one_is_left_to_reach() {
        let (mut rig, finds) = (Rig::new(1), |from, to| Some(from != 0 && to != 0));
        rig.after(500, &[0, 1, 2], &[], finds);
        assert_eq!(rig.after(9000, &[1, 2], &[1, 2], finds), [Active; 2]);
    }

    #[test]
    fn trusted_nodes_that_are_cut_off_together_lose_their_keys_to_the_side_that_has_clients() {
        let (all, finds) = ([0, 1, 2], |from, to| Some(from != 0 && to != 0));
        assert_eq!(Rig::new(3).after(500, &all, &[0], finds), [Active, Unreachable, Unreachable]);

        // Clients with long time-outs speak only after the majority has been believed.
        let mut rig = Rig::new(3);
        assert_eq!(rig.after(9000, &all, &[], finds), [Unreachable, Active, Active]);
        assert_eq!(rig.after(1000, &all, &[0], finds), [Active, Unreachable, Unreachable]);
        assert_eq!(rig.after(9000, &all, &[], finds), [Active, Unreachable, Unreachable]);
    }

    #[test]
    fn a_lone_node_whose_clients_ask_only_for_keys_wins_its_own_back_and_deposes_nobody() {
        let (mut rig, all, finds) = (Rig::new(3), [0, 1, 2], |from, to| Some(from != 0 && to != 0));
        rig.visits = Visits::Keys;
        assert_eq!(rig.after(9000, &all, &[0], finds), [Active; 3]);
        assert_eq!(rig.after(500, &all, &[], finds), [Unreachable, Active, Active]);
        assert_eq!(rig.after(9000, &all, &[0, 1], finds), [Unreachable, Active, Active]);
        assert_eq!(rig.after(500, &all, &[0], finds), [Active; 3]);
        assert_eq!(rig.after(9000, &all, &[], finds), [Active; 3]);
        assert_eq!(rig.after(9000, &all, &[0], finds), [Active; 3]);

        // If those requests misled, the first client of the other side settles it.
        rig.after(500, &all, &[1], finds);
        assert_eq!(rig.after(9000, &all, &[0], finds), [Unreachable, Active, Active]);
    }

    #[test]
    fn requests_for_keys_do_not_win_back_the_keys_of_an_island() {
        let (mut rig, all, finds) = (Rig::new(3), [0, 1, 2], |from, to| Some(from != 0 && to != 0));
        rig.after(500, &all, &[0], finds);
        rig.visits = Visits::Keys;
        assert_eq!(rig.after(9000, &all, &[1], finds), [Active, Unreachable, Unreachable]);
    }

    #[test]
    fn clients_that_wait_protect_a_node_from_those_that_have_none_and_depose_nobody() {
        let after = |nodes: &[_], waiting: &[_]| {
            let mut rig = Rig { visits: Visits::Waiting, ..Rig::new(nodes.len() as CellId) };
            rig.after(9000, nodes, waiting, |from, to| Some(from != 0 && to != 0))
        };
        assert_eq!(after(&[0, 1, 2], &[0]), [Active; 3]);
        assert_eq!(after(&[0, 1, 2], &[0, 1]), [Unreachable, Active, Active]);
        assert_eq!(after(&[0, 1], &[1]), [Active; 2]);
    }

    #[test]
    fn one_visit_settles_an_appeal() {
        let (mut rig, all, finds) = (Rig::new(3), [0, 1, 2], |from, to| Some(from != 0 && to != 0));
        rig.after(500, &all, &[], finds);
        assert_eq!(rig.after(500, &all, &[0], finds), [Active; 3]);
        assert_eq!(rig.after(9000, &all, &[], finds), [Active, Unreachable, Unreachable]);

        // If that visit misled, the clients of the other side have their turn.
        rig.after(500, &all, &[1], finds);
        assert_eq!(rig.after(9000, &all, &[], finds), [Unreachable, Active, Active]);
    }

    #[test]
    fn a_witness_that_is_strained_or_only_fails_to_dial_deposes_none_that_another_reaches() {
        let (mut rig, all) = (Rig::new(3), [0, 1, 2]);
        assert_eq!(rig.after(9000, &all, &[0], |from, _| Some(from != 0)), [Active; 3]);
        rig.strained = vec![0];
        assert_eq!(rig.after(9000, &all, &[0], |from, to| Some(from != 0 && to != 0)), [Active; 3]);
    }

    #[test]
    fn a_joiner_whose_witnesses_are_all_shunned_is_shunned_too() {
        let finds = |from, to| (from + 1 == to).then_some(from != 0);
        assert_eq!(Rig::new(1).after(2000, &[0, 1, 2], &[], finds), [Active, Unreachable, Unreachable]);
    }

    /// Every cut of up to three nodes, and a sample for four, under clients that come and go.
    #[test]
    fn no_cut_deposes_a_node_more_than_twice() {
        for (count, visits) in (2..=4).flat_map(|count| [(count, Visits::Maps), (count, Visits::Keys)]) {
            let all = Vec::from_iter(0..count);
            for links in (0..1_u32 << (count * (count - 1))).step_by(if count < 4 { 1 } else { 11 }) {
                let finds =
                    |from, to| Some(links >> (from * (count - 1) + to - u32::from(to > from)) & 1 == 0);
                let (mut rig, mut depositions) = (Rig { visits, ..Rig::new(count) }, vec![0; all.len()]);
                let (mut before, mut dice) = (vec![Active; all.len()], links + 1);
                for _ in 0..20 {
                    dice = dice.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
                    let busy =
                        Vec::from_iter(all.iter().copied().filter(|it| dice >> (20 + 2 * it) & 3 == 0));
                    for _ in 0..5 {
                        let states = rig.after(500, &all, &busy, finds);
                        for (node, &state) in states.iter().enumerate() {
                            depositions[node] += u32::from((before[node], state) == (Active, Unreachable));
                        }
                        before = states;
                    }
                }
                assert!(depositions.iter().all(|&it| it <= 2), "{count} nodes, {links:b}: {depositions:?}");
            }
        }
    }
}
