//! Telling a node's front of the plan, and of what its own store serves.

use std::pin::pin;
use std::rc::Rc;

use futures_util::future::select;
use tenure_control::{View, Worker};
use tenure_front::{Front, Presence};
use tenure_orders::{Lister, NodeId, Placement, Routes};
use tenure_store::Standing;

use crate::node::Node;

/// `told` is the view that the front has.
pub async fn keep_informed(node: Rc<Node>, front: Rc<Front>, mut told: Rc<View>) {
    let (control, store) = (&node.control, &node.owner.store);
    let presence = |partition| match store.standing(partition) {
        Standing::Serving | Standing::Leaving => (partition, Presence::Served),
        _ => (partition, Presence::Arriving),
    };
    loop {
        let changes = (control.changed().notified(), store.changed().notified());
        tenure_front::follow_presences(&front, store.held().into_iter().map(presence));
        if !Rc::ptr_eq(&told, &control.view()) {
            told = control.view();
            store.clock().recall_one_machine(told.is_pool_on_one_machine());
            tenure_front::follow_routes(&front, of(&told));
        }
        select(pin!(changes.0), pin!(changes.1)).await;
    }
}

pub fn of(view: &View) -> Routes {
    let node = |node: &tenure_control::Node| tenure_orders::Node {
        id: NodeId(node.id.0),
        address: node.address.clone(),
        alive: node.alive,
    };
    let nodes = Vec::from_iter(view.nodes().iter().map(node));
    let place = |worker: &Worker| nodes.partition_point(|node| node.id.0 < worker.identity.node.0) as u16;
    let placement = |partition| {
        let route = view.route(partition)?;
        Some(Placement { owner: place(route.owner), failed: route.failed, target: route.target.map(place) })
    };
    let relays = |slot| (slot, view.relays(slot).iter().map(|relay| NodeId(relay.0)).collect());
    Routes {
        version: view.version(),
        is_complete: view.is_complete(),
        placements: (0..view.partitions() as u16).map(placement).collect(),
        relays: view.hot_slots().map(relays).collect(),
        lister: view.lister().map(|lister| Lister { node: node(&lister.node), partition: lister.partition }),
        listing_addresses: nodes
            .iter()
            .map(|node| &node.address)
            .filter(|it| view.lists_keys(it))
            .cloned()
            .collect(),
        nodes,
    }
}
