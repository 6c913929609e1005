//! Two running nodes with one advertised address, as when a name or a proxy is pointed at a replacement.
//!
//! Neither can send clients to the other, so each would refuse the other's keys. Therefore:
//! - a node does not join while its address leads to another node;
//! - a node that shares its address leaves if it finds that its address leads to another; and
//! - failing that, the one that saw the other join leaves, since a machine often resolves its own name to itself.

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use tenure_control::{NodeId, State};
use tenure_host::{sleep, timeout};
use tenure_pool::Pool;

use crate::forward;
use crate::shared::Shared;
use crate::worker::Worker;

/// A node that is starting accepts nothing yet, so silence is the answer that it hopes for.
const PROBE_PATIENCE: Duration = Duration::from_millis(200);
/// A replaced node that wakes from a pause looks like a later one. It knows that it has been away, and leaves first.
const PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_AFTER_ABSENCE: Duration = Duration::from_millis(200);

pub async fn wait_for_address(node: &Shared, pool: &Pool, tell: impl Fn(&str)) {
    let (address, mut has_said) = (&node.config.advertise, false);
    while node.config.advertise_is_indirect && leads_elsewhere(node, pool).await {
        if !std::mem::replace(&mut has_said, true) {
            const CAUSE: &str = "the advertised address leads to another node";
            tracing::warn!(address, "waiting to join: {CAUSE}");
            tell(CAUSE);
        }
        sleep(PROBE_PATIENCE).await;
    }
}

pub async fn leave_when_replaced(worker: Rc<Worker>) {
    select(pin!(until_address_is_lost(&worker)), pin!(until_succeeded(&worker))).await;
    tracing::warn!(address = worker.node.config.advertise, "leaving: another node has this one's address");
    worker.node.process.leave_to_successor();
}

async fn leads_elsewhere(node: &Shared, pool: &Pool) -> bool {
    timeout(PROBE_PATIENCE, forward::leads_to_another_node(node, pool)).await == Some(true)
}

async fn until_address_is_lost(worker: &Worker) {
    loop {
        worker
            .control
            .changed()
            .until(|| others_at_our_address(worker).iter().any(|&(_, is_active)| is_active))
            .await;
        if leads_elsewhere(&worker.node, &worker.pool).await {
            return;
        }
        sleep(PROBE_PATIENCE).await;
    }
}

async fn until_succeeded(worker: &Worker) {
    let (control, node) = (&worker.control, &worker.node);
    let is_listed = || control.view().node(node.id()).is_some_and(|me| me.alive);
    let mut earlier = BTreeSet::new();
    let has_joined = || {
        earlier.extend(others_at_our_address(worker).into_iter().map(|(id, _)| id));
        is_listed()
    };
    control.changed().until(has_joined).await;
    let has_successor =
        || others_at_our_address(worker).iter().any(|(id, is_active)| *is_active && !earlier.contains(id));
    loop {
        control.changed().until(has_successor).await;
        let patience =
            if is_listed() && !control.has_fallen_silent() { PATIENCE } else { PATIENCE_AFTER_ABSENCE };
        if timeout(patience, control.changed().until(|| !has_successor())).await.is_none() {
            return;
        }
    }
}

/// The other nodes that the plan has at this one's address, and whether each has finished joining.
fn others_at_our_address(worker: &Worker) -> Vec<(NodeId, bool)> {
    let (view, node) = (worker.control.view(), &worker.node);
    let others =
        view.nodes().iter().filter(|other| other.id != node.id() && other.address == node.config.advertise);
    let has_joined = |state| matches!(state, State::Active | State::Unreachable);
    others.map(|other| (other.id, other.workers.iter().any(|worker| has_joined(worker.state)))).collect()
}
