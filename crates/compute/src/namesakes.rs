//! Two running nodes with one advertised address, as when a name or a proxy is pointed at a replacement.
//!
//! Neither can send clients to the other, so each would refuse the other's keys. Therefore:
//! - a node does not join while its address leads to another node; and so
//! - a node that sees a later one join under its address has lost it, and leaves.
//!
//! The older node cannot simply try the address, because a machine often resolves its own name to itself.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_control::{NodeId, State};
use tenure_host::{sleep, timeout};
use tenure_pool::Pool;

use crate::forward;
use crate::node::Shared;
use crate::worker::Worker;

/// A node that is starting accepts nothing yet, so silence is the answer that it hopes for.
const PROBE_PATIENCE: Duration = Duration::from_millis(200);
/// A replaced node that wakes from a pause looks like a later one. It knows that it has been away, and leaves first.
const PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_AFTER_ABSENCE: Duration = Duration::from_millis(200);

pub async fn wait_for_address(node: &Shared, pool: &Pool) {
    let (address, mut has_said) = (&node.config.advertise, false);
    while node.config.advertise_is_indirect
        && timeout(PROBE_PATIENCE, forward::leads_to_another_node(node, pool)).await == Some(true)
    {
        if !std::mem::replace(&mut has_said, true) {
            tracing::warn!(address, "waiting to join: the advertised address leads to another node");
        }
        sleep(PROBE_PATIENCE).await;
    }
}

pub async fn leave_when_replaced(worker: Rc<Worker>) {
    let (control, node) = (&worker.control, &worker.node);
    let is_listed = || control.view().node(node.id()).is_some_and(|me| me.alive);
    let mut earlier = BTreeSet::new();
    let has_joined = || {
        earlier.extend(namesakes(&worker).into_iter().map(|(id, _)| id));
        is_listed()
    };
    control.changed().until(has_joined).await;
    let has_successor =
        || namesakes(&worker).iter().any(|(id, is_active)| *is_active && !earlier.contains(id));
    loop {
        control.changed().until(has_successor).await;
        let patience =
            if is_listed() && !control.has_fallen_silent() { PATIENCE } else { PATIENCE_AFTER_ABSENCE };
        if timeout(patience, control.changed().until(|| !has_successor())).await.is_none() {
            tracing::warn!(
                address = node.config.advertise,
                "leaving: a later node has joined under this one's address"
            );
            return node.leave_to_successor();
        }
    }
}

/// The other nodes that the plan has at this one's address, and whether each is active.
fn namesakes(worker: &Worker) -> Vec<(NodeId, bool)> {
    let (view, node) = (worker.control.view(), &worker.node);
    let others =
        view.nodes().iter().filter(|other| other.id != node.id() && other.address == node.config.advertise);
    others.map(|other| (other.id, other.workers.iter().any(|worker| worker.state == State::Active))).collect()
}
