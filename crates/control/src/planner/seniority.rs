//! Appoints the [lister](crate::listers). Pure.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::Instant;
use tenure_pool::SLOTS;

use crate::listers::Listers;
use crate::plan::Plan;
use crate::worker::{Identity, NodeId};

/// Far longer than a plan takes to reach a worker. A node that has had slots for so long is in every map given out.
const SETTLED: Duration = Duration::from_secs(3);

pub struct Seniority {
    /// Since when each node that has slots has had some. `None` if since before this planner's term.
    since: BTreeMap<NodeId, Option<Instant>>,
}

impl Seniority {
    pub fn new(plan: &Plan) -> Seniority {
        Seniority { since: mapped(plan).into_keys().map(|node| (node, None)).collect() }
    }

    /// The listers for `plan`, which still has those of the plan before it.
    pub fn revise(&mut self, plan: &Plan, now: Instant) -> Rc<Listers> {
        let (mapped, listers) = (mapped(plan), &plan.listers);
        let since = |node: &NodeId| (*node, self.since.get(node).copied().unwrap_or(Some(now)));
        self.since = mapped.keys().map(since).collect();
        if listers.present.is_some_and(|node| mapped.contains_key(&node)) {
            return listers.clone();
        }
        // An address that lists already adds no repeats.
        let rank = |&&(identity, partitions): &&(&Identity, usize)| {
            let since = self.since[&identity.node];
            let is_settled = since.is_none_or(|since| now - since >= SETTLED);
            (is_settled && listers.has_address(&identity.address), Reverse(since), partitions)
        };
        Rc::new(match mapped.values().max_by_key(rank) {
            Some((successor, _)) => listers.with_successor(successor),
            None => listers.vacant(),
        })
    }
}

/// The nodes that every client's map names, and for how many partitions.
fn mapped(plan: &Plan) -> BTreeMap<NodeId, (&Identity, usize)> {
    let mut nodes = BTreeMap::new();
    for (partition, placement) in plan.placements() {
        let is_relayed = plan.placements.len() == SLOTS as usize && plan.relays.contains_key(&partition);
        let named = [placement.owner, placement.target].into_iter().find_map(|cell| plan.workers.get(&cell?));
        if let Some(worker) = named.filter(|_| !is_relayed) {
            nodes.entry(worker.identity.node).or_insert((&worker.identity, 0)).1 += 1;
        }
    }
    nodes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::State;
    use crate::plan::delta::Delta;
    use crate::worker::CellId;
    use crate::worker::tests::worker;

    struct Rig {
        seniority: Seniority,
        plan: Plan,
        now: Instant,
    }

    impl Rig {
        fn new(partitions: usize) -> Rig {
            let plan = Plan::empty(partitions);
            Rig { seniority: Seniority::new(&plan), plan, now: Instant::default() }
        }

        /// Returns the lister. Nodes 11 and 21 have the address of node 1. Every plan goes through its stored form.
        fn step(&mut self, seconds: u64, owners: &[CellId]) -> u128 {
            self.now = self.now + Duration::from_secs(seconds);
            let mut new = self.plan.clone();
            new.version.sequence += 1;
            let at_its_address = |&cell: &CellId| {
                let mut worker = worker(cell, State::Active);
                worker.identity.address = format!("n{}:7000", cell % 10);
                (cell, Rc::new(worker))
            };
            new.workers = Rc::new(owners.iter().map(at_its_address).collect());
            new.placements.iter_mut().zip(owners).for_each(|(placement, &cell)| placement.owner = Some(cell));
            new.listers = self.seniority.revise(&new, self.now);
            self.plan = Delta::between(&self.plan, &new).apply(self.plan.clone(), 100).unwrap();
            assert_eq!(self.plan, new);
            new.listers.present.unwrap().0
        }

        fn listing_addresses(&self) -> Vec<u32> {
            (0..10).filter(|node| self.plan.listers.has_address(&format!("n{node}:7000"))).collect()
        }
    }

    #[test]
    fn the_lister_stays_through_joins_moves_and_a_change_of_planner() {
        let mut rig = Rig::new(4);
        assert_eq!(rig.step(0, &[1, 1, 1, 1]), 1);
        assert_eq!(rig.step(100, &[2, 3, 3, 1]), 1);
        rig.seniority = Seniority::new(&rig.plan);
        assert_eq!(rig.step(100, &[1, 3, 3, 3]), 1);
        assert_eq!(rig.listing_addresses(), [1]);
    }

    #[test]
    fn its_successor_is_the_node_that_maps_have_named_for_longest() {
        let mut rig = Rig::new(4);
        rig.step(0, &[1, 1, 1, 1]);
        rig.step(1, &[1, 1, 2, 2]);
        rig.step(1, &[1, 3, 3, 2]);
        assert_eq!(rig.step(0, &[11, 3, 3, 2]), 2, "a map may lack the node that replaced it");
        assert_eq!(rig.listing_addresses(), [1, 2]);
    }

    #[test]
    fn restarting_every_node_in_turn_leaves_two_listing_addresses() {
        let (mut rig, mut owners) = (Rig::new(4), [1, 2, 3, 4]);
        rig.step(0, &[1, 1, 1, 1]);
        rig.step(1, &owners);
        for turn in 0..12 {
            let mut without = owners;
            without[turn % 4] = owners[(turn + 1) % 4];
            rig.step(10, &without);
            owners[turn % 4] += 10;
            rig.step(1, &owners);
        }
        assert_eq!(rig.listing_addresses().len(), 2);
    }

    #[test]
    fn a_lister_whose_only_slot_has_relays_is_replaced() {
        let (mut rig, mut owners) = (Rig::new(SLOTS as usize), vec![1; SLOTS as usize]);
        rig.step(0, &owners);
        owners[1..].fill(2);
        assert_eq!(rig.step(1, &owners), 1);
        rig.plan.relays.insert(0, vec![NodeId(2)]);
        assert_eq!(rig.step(1, &owners), 2);
    }
}
