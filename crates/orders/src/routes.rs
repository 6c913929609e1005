//! All that a front knows of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tenure_resp::SLOT_COUNT;

pub type PartitionId = u16;

/// What never changes in a pool.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Layout {
    pub pool_id: u128,
    /// A power of two.
    pub partitions: u16,
    pub copies: u8,
}

impl Layout {
    #[inline]
    pub fn partition_of(self, slot: u16) -> PartitionId {
        (u32::from(slot) * u32::from(self.partitions) / u32::from(SLOT_COUNT)) as PartitionId
    }

    pub fn slots_of(self, partition: PartitionId) -> Range<u16> {
        let width = SLOT_COUNT / self.partitions;
        partition * width..(partition + 1) * width
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(pub u128);

/// The nodes that clients' maps name for a slot in place of its owner.
#[derive(Clone, Debug, PartialEq)]
pub struct StandIns {
    /// Some libraries' maps give it the first slot.
    pub lister: Option<NodeId>,
    pub relays: Box<[NodeId]>,
}

/// With the 40 digits that clients expect.
impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}00000000", self.0)
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub id: NodeId,
    /// A dead node and its restarted successor can have the same address.
    pub address: String,
    pub alive: bool,
}

/// `N` names a node.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Placement<N> {
    pub owner: N,
    /// The owner is believed dead, or cut off from the partition.
    pub failed: bool,
    /// The receiver of a move under way.
    pub target: Option<N>,
}

pub type Route<'a> = Placement<&'a Node>;

/// The latest node that was seen to list all keys and to have a partition, and one that it has or had.
pub struct Lister {
    pub node: Node,
    pub partition: PartitionId,
}

/// Advice only: an owner returns what is not its own.
#[derive(Default)]
pub struct Routes {
    /// Of the plan.
    pub version: u64,
    /// Every partition has an owner.
    pub is_complete: bool,
    /// Sorted by id.
    pub nodes: Vec<Node>,
    /// By partition, with places in `nodes`. `None` while no node stands ready to take it.
    pub placements: Vec<Option<Placement<u16>>>,
    /// The live nodes over which each hot slot's clients are spread. The owner may be one.
    /// S41: a node is named again, right after itself, each time that its weight is halved.
    pub relays: BTreeMap<u16, Vec<NodeId>>,
    pub lister: Option<Lister>,
    /// Any node at one of these lists all keys, now and later.
    pub listing_addresses: BTreeSet<String>,
}

impl Routes {
    #[inline]
    pub fn route(&self, partition: PartitionId) -> Option<Route<'_>> {
        let Placement { owner, failed, target } = (*self.placements.get(usize::from(partition))?)?;
        let node = |place| &self.nodes[usize::from(place)];
        Some(Route { owner: node(owner), failed, target: target.map(node) })
    }

    /// Of the partitions that have one, in order.
    pub fn all(&self) -> impl Iterator<Item = (PartitionId, Route<'_>)> {
        (0..self.placements.len() as PartitionId).filter_map(|at| Some((at, self.route(at)?)))
    }

    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.nodes.binary_search_by_key(&id, |node| node.id).ok().map(|place| &self.nodes[place])
    }

    pub fn is_alive(&self, id: NodeId) -> bool {
        self.node(id).is_some_and(|node| node.alive)
    }

    #[inline]
    pub fn relays(&self, slot: u16) -> &[NodeId] {
        self.relays.get(&slot).map_or(&[], Vec::as_slice)
    }

    pub fn stand_ins(&self, slot: u16) -> StandIns {
        let lister = self.lister.as_ref().filter(|_| slot == 0).map(|lister| lister.node.id);
        StandIns { lister, relays: self.relays(slot).into() }
    }

    pub fn hot_slots(&self) -> impl Iterator<Item = u16> {
        self.relays.keys().copied()
    }
}
