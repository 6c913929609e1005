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
            let finds = |from, to| Some(links >> (from * (count - 1) + to - u32::from(to > from)) & 1 == 0);
            let (mut rig, mut depositions) = (Rig { visits, ..Rig::new(count) }, vec![0; all.len()]);
            let (mut before, mut dice) = (vec![Active; all.len()], links + 1);
            for _ in 0..20 {
                dice = dice.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
                let busy = Vec::from_iter(all.iter().copied().filter(|it| dice >> (20 + 2 * it) & 3 == 0));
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
