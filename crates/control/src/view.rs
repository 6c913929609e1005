//! One version of the plan, indexed for routing.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tenure_pool::PartitionId;

use crate::plan::{Plan, Workers};
use crate::worker::{CellId, NodeId, ProcessId, Worker};

/// A compute node, as clients see it.
#[derive(Clone, Debug)]
pub struct Node {
    pub id: NodeId,
    pub process: ProcessId,
    /// A dead node and its restarted successor can have the same address.
    pub address: String,
    /// Whether any of its workers is.
    pub alive: bool,
    /// There are several only while seats still name a cell that it has lost.
    pub workers: Vec<Rc<Worker>>,
}

/// Where a partition's requests should go.
#[derive(Clone, Copy, Debug)]
pub struct Route<'a> {
    /// The worker to name in a slot map: the one in the seats, or the one that is to take an unowned partition.
    pub owner: &'a Worker,
    /// The owner is believed dead, or cut off from the partition.
    pub failed: bool,
    /// The receiver of a move under way.
    pub target: Option<&'a Worker>,
}

/// The node that lists all keys to clients that scan each node.
pub struct Lister {
    pub node: Node,
    /// One that it has, or else the last that it was seen to have.
    pub partition: PartitionId,
}

struct Roster {
    by_cell: Vec<Option<Rc<Worker>>>,
    /// Sorted by id.
    nodes: Vec<Node>,
}

impl Roster {
    fn new(workers: &Workers) -> Roster {
        let mut by_cell = vec![None; workers.last_key_value().map_or(0, |(&cell, _)| cell as usize + 1)];
        let mut nodes = BTreeMap::new();
        for (&cell, worker) in workers {
            by_cell[cell as usize] = Some(worker.clone());
            let node = nodes.entry(worker.identity.node).or_insert_with(|| Node {
                id: worker.identity.node,
                process: worker.identity.process,
                address: worker.identity.address.clone(),
                alive: false,
                workers: Vec::new(),
            });
            node.alive |= worker.is_alive();
            node.workers.push(worker.clone());
        }
        Roster { by_cell, nodes: nodes.into_values().collect() }
    }
}

/// Advice only: it trails the seats by some tens of milliseconds, and a worker's own store knows better.
pub struct View {
    pub(crate) plan: Plan,
    roster: Rc<Roster>,
    /// The partitions whose owners this worker has found overdue.
    failed: BTreeSet<PartitionId>,
    lister: Option<Rc<Lister>>,
}

impl View {
    pub(crate) fn new(plan: Plan) -> View {
        View::with_roster(Rc::new(Roster::new(&plan.workers)), plan)
    }

    fn with_roster(roster: Rc<Roster>, plan: Plan) -> View {
        let view = View { plan, roster, failed: BTreeSet::new(), lister: None };
        let lister = view.plan.listers.present.and_then(|id| {
            let is_its =
                |&at: &PartitionId| view.route(at).is_some_and(|route| route.owner.identity.node == id);
            let partition = (0..view.partitions() as PartitionId).find(is_its)?;
            Some(Rc::new(Lister { node: view.node(id)?.clone(), partition }))
        });
        View { lister, ..view }
    }

    /// The view of a later plan, which shares what it can with this one.
    pub(crate) fn followed_by(&self, plan: Plan) -> View {
        let mut view = if Rc::ptr_eq(&plan.workers, &self.plan.workers) {
            View::with_roster(self.roster.clone(), plan)
        } else {
            View::new(plan)
        };
        view.lister = view.lister.or_else(|| self.lister.clone());
        view
    }

    pub(crate) fn with_failures(self, failed: BTreeSet<PartitionId>) -> View {
        View { failed, ..self }
    }

    /// Differs for each plan, and is the same on every node. Zero before the first. It grows, except when
    /// rival planners meet.
    pub fn version(&self) -> u64 {
        self.plan.version.sequence
    }

    pub fn partitions(&self) -> usize {
        self.plan.placements.len()
    }

    /// `None` only while no worker stands ready to take an unowned partition.
    pub fn route(&self, partition: PartitionId) -> Option<Route<'_>> {
        let placement = self.plan.placements[usize::from(partition)];
        let target = placement.target.and_then(|cell| self.worker(cell));
        let Some(owner) = placement.owner.and_then(|cell| self.worker(cell)) else {
            return target.map(|owner| Route { owner, failed: false, target: None });
        };
        let failed = !owner.is_alive() || self.failed.contains(&partition);
        Some(Route { owner, failed, target })
    }

    /// Whether every partition has an owner. Looks at them all.
    pub fn is_complete(&self) -> bool {
        self.plan
            .placements()
            .all(|(_, placement)| placement.owner.is_some_and(|cell| self.worker(cell).is_some()))
    }

    /// The worker with this cell or lease word.
    pub fn worker(&self, cell: CellId) -> Option<&Worker> {
        self.roster.by_cell.get(cell as usize)?.as_deref()
    }

    pub fn workers(&self) -> impl Iterator<Item = &Worker> {
        self.plan.workers.values().map(|worker| &**worker)
    }

    /// The latest that was seen to have a partition. It may have lost them all since, and have no successor yet.
    pub fn lister(&self) -> Option<&Lister> {
        self.lister.as_deref()
    }

    /// Whether any node at this address lists all keys, now and later.
    pub fn lists_keys(&self, address: &str) -> bool {
        self.plan.listers.has_address(address)
    }

    /// As it was when all memory nodes last answered.
    pub fn is_pool_on_one_machine(&self) -> bool {
        self.plan.is_pool_on_one_machine
    }

    pub fn planner(&self) -> Option<&Worker> {
        self.plan.planner.and_then(|occupant| self.worker(occupant.cell))
    }

    /// Sorted by id.
    pub fn nodes(&self) -> &[Node] {
        &self.roster.nodes
    }

    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.nodes().binary_search_by_key(&id, |node| node.id).ok().map(|index| &self.nodes()[index])
    }

    /// The live nodes over which a hot slot's clients are spread; the owner's may be one. Usually empty.
    pub fn relays(&self, slot: u16) -> &[NodeId] {
        self.plan.relays.get(&slot).map_or(&[], Vec::as_slice)
    }

    /// The slots that have relays, in order.
    pub fn hot_slots(&self) -> impl Iterator<Item = u16> {
        self.plan.relays.keys().copied()
    }
}
