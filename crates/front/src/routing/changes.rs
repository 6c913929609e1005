//! Following changes of the routes, and of what the backend serves.

use std::rc::Rc;

use tenure_orders::{PartitionId, Routes};

use crate::client::Quirk;
use crate::state::Front;
use crate::state::placement::Presence;

/// In a larger one, a gateway dials only the nodes that its clients need.
const SMALL_FLEET: usize = 8;

pub fn follow_routes(front: &Front, routes: impl Into<Rc<Routes>>) {
    front.placement.follow(routes.into(), front.layout);
    front.maps.forget();
    front.cut_off_until.take();
    connect_to_watched_nodes(front);
    connect_to_a_small_fleet(front);
    if front.placement.has_gained.take() {
        retire_barred_pools(front);
    }
    front.lanes.retry_now();
}

/// Takes all the partitions that the backend has, whenever one has changed.
pub fn follow_presences(front: &Front, present: impl Iterator<Item = (PartitionId, Presence)>) {
    front.placement.set_presences(present);
    front.lanes.retry_now();
}

/// A whole pool of connections may have redirected a slot that has come back. See `client::refusals`.
fn retire_barred_pools(front: &Front) {
    let is_here = |slot| front.placement.is_served_here(front.layout.partition_of(slot));
    for connection in front.clients.connections.borrow().values() {
        if connection.has(Quirk::HasFewTries) && connection.refusals.borrow().past_slots().any(is_here) {
            connection.retire();
        }
    }
}

pub fn connect_to_watched_nodes(front: &Front) {
    if !front.leaving.get() {
        for node in front.backend.watched() {
            front.channels.peer(node, &front.placement);
        }
    }
}

/// S22: only a channel that is older than its connection can carry the writes of a client that has half-closed.
fn connect_to_a_small_fleet(front: &Front) {
    let routes = front.routes();
    if front.config.is_gateway() && !front.leaving.get() && routes.nodes.len() <= SMALL_FLEET {
        for node in routes.nodes.iter().filter(|node| node.alive) {
            front.channels.peer(node.id, &front.placement);
        }
    }
}
