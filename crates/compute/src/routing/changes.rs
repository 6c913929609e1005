//! Following changes of the plan, and of what this worker's store serves.

use std::pin::pin;
use std::rc::Rc;

use futures_util::future::select;
use tenure_store::Standing;

use crate::worker::Worker;
use crate::worker::placement::Presence;

/// Keeps routing up to date with the plan and with the worker's own store.
pub async fn follow_changes(worker: Rc<Worker>) {
    let mut arrivals = 0;
    loop {
        let changes = (worker.control.changed().notified(), worker.store.changed().notified());
        publish_served(&worker);
        if worker.placement.follow(worker.control.view(), &worker.pool) {
            worker.maps.forget();
            worker.store.clock().recall_one_machine(worker.control.view().is_pool_on_one_machine());
            worker.cut_off_until.take();
            connect_to_watched_nodes(&worker);
            let latest = worker.node.fences.arrivals();
            if std::mem::replace(&mut arrivals, latest) != latest {
                retire_barred_pools(&worker);
            }
        }
        worker.lanes.retry_now();
        select(pin!(changes.0), pin!(changes.1)).await;
    }
}

/// A whole pool of connections may have redirected a slot that has come back. See `client::refusals`.
fn retire_barred_pools(worker: &Worker) {
    let is_here = |slot| worker.placement.is_served_here(worker.pool.partition_of(slot));
    for connection in worker.clients.connections.borrow().values() {
        if connection.session.borrow().has_few_tries()
            && connection.refusals.borrow().past_slots().any(is_here)
        {
            connection.retirement.want();
            worker.clients.want_visit(connection);
        }
    }
}

fn publish_served(worker: &Worker) {
    let presence = |partition| match worker.store.standing(partition) {
        Standing::Serving | Standing::Leaving => (partition, Presence::Served),
        _ => (partition, Presence::Arriving),
    };
    worker.placement.set_presences(worker.store.held().into_iter().map(presence));
}

/// Keeps channels open to a few nodes, because a connection that breaks is the quickest sign of a death.
pub fn connect_to_watched_nodes(worker: &Worker) {
    if !worker.leaving.get() {
        for node in worker.control.watched() {
            worker.channels.peer(node, &worker.placement);
        }
    }
}
