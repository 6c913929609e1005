//! Draws the plan's [`Shares`], and keeps them for as long as they are wanted. Pure.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::Instant;
use tenure_pool::PartitionId;

use crate::plan::Plan;
use crate::shares::{LONGEST_PAUSE, Phase, Shares};
use crate::worker::{CellId, NodeId};

/// Far longer than a report takes to reach the planner, and a plan to reach a worker. So whoever is still using the
/// shares when they start to close is heard before they are gone.
const CLOSING: Duration = Duration::from_secs(3);
/// Shares are given up before they would have the fleet list its keys this many more times.
const MOST_REPEATS: usize = 8;

pub struct Sharer {
    /// Or when the shares broke.
    wanted_at: Instant,
    /// From when every client knows each node of the slot map. Empty until the map has been whole.
    known_from: BTreeMap<NodeId, Instant>,
}

impl Sharer {
    pub fn new(now: Instant) -> Sharer {
        Sharer { wanted_at: now, known_from: BTreeMap::new() }
    }

    /// Whether a worker that wants the shares would be waiting for the next plan.
    pub fn would_open(plan: &Plan) -> bool {
        plan.shares.as_ref().is_none_or(|shares| shares.phase == Phase::Closing)
    }

    /// The shares for `new`, the plan that follows `old`.
    pub fn revise(&mut self, old: &Plan, new: &Plan, is_wanted: bool, now: Instant) -> Option<Rc<Shares>> {
        let owners = owners(new);
        let node_in = |plan: &Plan, cell: CellId| Some(plan.workers.get(&cell)?.identity.node);
        let named = owners.iter().filter_map(|&(_, owner)| Some((node_in(new, owner?)?, owner?)));
        let mapped = BTreeMap::from_iter(named);
        let is_whole = owners.iter().all(|(_, owner)| owner.is_some());
        if is_whole {
            let known_from = if self.known_from.is_empty() { now } else { now + LONGEST_PAUSE };
            let entry = |node: &NodeId| (*node, self.known_from.get(node).copied().unwrap_or(known_from));
            self.known_from = mapped.keys().map(entry).collect();
        }
        let was_broken = old.shares.as_ref().is_some_and(|shares| shares.phase == Phase::Broken);
        if is_wanted && !was_broken {
            self.wanted_at = now;
        }
        let Some(shares) = &old.shares else {
            return (is_wanted && is_whole).then(|| self.draw(new, &owners, now)).flatten().map(Rc::new);
        };
        let unwanted = now - self.wanted_at;
        if unwanted >= LONGEST_PAUSE + CLOSING {
            return None;
        } else if was_broken {
            return Some(shares.clone());
        }

        // A node's workers may go one by one, so a run follows whichever of them is left.
        let successor = |cell| mapped.get(&node_in(old, cell)?).copied();
        let runs = Vec::from_iter(shares.runs.iter().map(|&(first, cell)| (first, cell.and_then(successor))));
        let has_grown = runs.iter().zip(&shares.runs).any(|(run, was)| run.1.is_some() != was.1.is_some());
        let revision = shares.revision + u8::from(has_grown);
        let ends = runs.iter().skip(1).map(|run| usize::from(run.0)).chain([new.placements.len()]);
        let common = runs.iter().zip(ends).filter(|(run, _)| run.1.is_none());
        let repeated = common.map(|(run, end)| end - usize::from(run.0)).sum::<usize>() * mapped.len();
        let phase = if revision > Shares::LAST_REVISION || repeated > MOST_REPEATS * new.placements.len() {
            self.wanted_at = now;
            Phase::Broken
        } else if unwanted >= LONGEST_PAUSE {
            Phase::Closing
        } else {
            Phase::Open
        };
        Some(Rc::new(Shares { number: shares.number, revision, phase, runs }))
    }

    /// A node covers what it owns, unless it is dead, or so new that a client may not have it in its map.
    fn draw(&self, plan: &Plan, owners: &[(PartitionId, Option<CellId>)], now: Instant) -> Option<Shares> {
        let known_from = |cell: CellId| {
            let worker = plan.workers.get(&cell).filter(|worker| worker.is_alive())?;
            self.known_from.get(&worker.identity.node).copied()
        };
        let cutoff = owners.iter().filter_map(|&(_, owner)| known_from(owner?)).min()?.max(now);
        let is_known = |owner: Option<CellId>| owner.and_then(known_from).is_some_and(|from| from <= cutoff);
        let mut runs = Vec::from_iter(owners.iter().copied().filter(|&(_, owner)| is_known(owner)));
        runs[0].0 = 0;
        Some(Shares { number: plan.version.sequence, revision: 0, phase: Phase::Open, runs })
    }
}

/// Each run's first partition, and the worker that a slot map names for it.
fn owners(plan: &Plan) -> Vec<(PartitionId, Option<CellId>)> {
    let listed = |cell: &CellId| plan.workers.contains_key(cell);
    let (mut runs, mut first) = (Vec::new(), 0);
    for run in plan.placements.chunk_by(|one, other| one == other) {
        runs.push((first, run[0].owner.filter(listed).or(run[0].target.filter(listed))));
        first += run.len() as PartitionId;
    }
    runs.dedup_by_key(|run| run.1);
    runs
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::delta::Delta;
    use crate::worker::tests::worker;
    use crate::{Share, State, View};

    struct Rig {
        sharer: Sharer,
        plan: Plan,
        now: Instant,
    }

    impl Rig {
        fn new(owners: &[CellId]) -> Rig {
            let now = Instant::default();
            let mut rig = Rig { sharer: Sharer::new(now), plan: Plan::empty(owners.len()), now };
            rig.step(0, owners, false);
            rig
        }

        /// Every plan goes through its stored form.
        fn step(&mut self, seconds: u64, owners: &[CellId], is_wanted: bool) -> Option<Phase> {
            self.now = self.now + Duration::from_secs(seconds);
            let mut new = self.plan.clone();
            new.version.sequence += 1;
            new.workers =
                Rc::new(owners.iter().map(|&cell| (cell, worker(cell, State::Active).into())).collect());
            new.placements.iter_mut().zip(owners).for_each(|(placement, &cell)| placement.owner = Some(cell));
            new.shares = self.sharer.revise(&self.plan, &new, is_wanted, self.now);
            self.plan = Delta::between(&self.plan, &new).apply(self.plan.clone(), 100).unwrap();
            assert_eq!(self.plan, new);
            Some(new.shares?.phase)
        }

        fn share(&self, cell: CellId) -> Vec<PartitionId> {
            let share =
                Share::of(Rc::new(View::new(self.plan.clone())), format!("n{cell}:7000"), true).unwrap();
            (0..self.plan.placements.len() as u16).filter(|&partition| share.covers(partition)).collect()
        }
    }

    #[test]
    fn shares_stand_through_moves_and_joins_until_they_have_long_been_unwanted() {
        let mut rig = Rig::new(&[1, 1, 2, 2]);
        assert_eq!(rig.step(0, &[1, 1, 2, 2], true), Some(Phase::Open));
        assert_eq!(rig.step(29, &[2, 3, 1, 2], false), Some(Phase::Open));
        assert_eq!(rig.step(1, &[2, 3, 1, 2], false), Some(Phase::Closing));
        assert_eq!(rig.step(1, &[2, 3, 1, 2], true), Some(Phase::Open));
        assert_eq!([1, 2, 3].map(|node| rig.share(node)), [vec![0, 1], vec![2, 3], vec![]]);
        assert_eq!(rig.step(33, &[2, 3, 1, 2], false), None);
        rig.step(0, &[2, 3, 1, 2], true);
        assert_eq!([1, 2, 3].map(|node| rig.share(node)), [vec![2], vec![0, 3], vec![1]]);
    }

    #[test]
    fn a_node_that_clients_may_not_know_yet_has_no_share() {
        let mut rig = Rig::new(&[1, 1, 2, 2]);
        rig.step(100, &[3, 1, 2, 3], false);
        rig.step(29, &[3, 1, 2, 3], true);
        assert_eq!([1, 2, 3].map(|node| rig.share(node)), [vec![0, 1], vec![2, 3], vec![]]);
    }

    #[test]
    fn every_node_covers_the_share_of_one_that_has_gone() {
        let mut rig = Rig::new(&[1, 2, 3]);
        rig.step(0, &[1, 2, 3], true);
        rig.step(1, &[1, 4, 3], false);
        assert_eq!([1, 3, 4].map(|node| rig.share(node)), [vec![0, 1], vec![1, 2], vec![1]]);
        assert_eq!(rig.plan.shares.unwrap().revision, 1);
    }

    #[test]
    fn heavy_losses_break_the_shares_for_one_pause_however_much_they_are_wanted() {
        let (before, after) = (Vec::from_iter(0..40), Vec::from_iter((0..40).map(|cell| cell / 2)));
        let mut rig = Rig::new(&before);
        rig.step(0, &before, true);
        assert_eq!(rig.step(20, &after, false), Some(Phase::Broken));
        assert_eq!(rig.step(30, &after, true), Some(Phase::Broken));
        assert_eq!(rig.step(3, &after, true), None);
        assert_eq!(rig.step(0, &after, true), Some(Phase::Open));
    }
}
