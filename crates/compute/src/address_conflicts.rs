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
use tenure_orders::Failure;
use tenure_pool::Pool;

use crate::common::Setup;
use crate::node::Node;

/// A node that is starting serves no peer yet, so it hopes for silence or a refusal.
const PROBE_PATIENCE: Duration = Duration::from_millis(200);
/// A replaced node that wakes from a pause looks like a later one. It knows that it has been away, and leaves first.
const PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_AFTER_ABSENCE: Duration = Duration::from_millis(200);

pub async fn wait_for_address(setup: &Setup, pool: &Pool, tell: impl Fn(&str)) {
    let (address, mut has_said) = (&setup.config.advertise, false);
    while setup.config.advertise_is_indirect && leads_elsewhere(setup, pool).await {
        if !std::mem::replace(&mut has_said, true) {
            const CAUSE: &str = "the advertised address leads to another node";
            tracing::warn!(address, "waiting to join: {CAUSE}");
            tell(CAUSE);
        }
        sleep(PROBE_PATIENCE).await;
    }
}

pub async fn leave_when_replaced(node: Rc<Node>) {
    select(pin!(until_address_is_lost(&node)), pin!(until_succeeded(&node))).await;
    tracing::warn!(address = node.setup.config.advertise, "leaving: another node has this one's address");
    node.setup.process.leave_to_successor();
}

async fn leads_elsewhere(setup: &Setup, pool: &Pool) -> bool {
    matches!(
        timeout(PROBE_PATIENCE, setup.dial(pool, setup.id, &setup.config.advertise)).await,
        Some(Err(Failure::WrongNode))
    )
}

async fn until_address_is_lost(node: &Node) {
    loop {
        node.control
            .changed()
            .until(|| others_at_our_address(node).iter().any(|&(_, is_active)| is_active))
            .await;
        if leads_elsewhere(&node.setup, &node.pool).await {
            return;
        }
        sleep(PROBE_PATIENCE).await;
    }
}

async fn until_succeeded(node: &Node) {
    let (control, setup) = (&node.control, &node.setup);
    let is_listed = || control.view().node(setup.id).is_some_and(|me| me.alive);
    let mut earlier = BTreeSet::new();
    let has_joined = || {
        earlier.extend(others_at_our_address(node).into_iter().map(|(id, _)| id));
        is_listed()
    };
    control.changed().until(has_joined).await;
    let has_successor =
        || others_at_our_address(node).iter().any(|(id, is_active)| *is_active && !earlier.contains(id));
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
fn others_at_our_address(node: &Node) -> Vec<(NodeId, bool)> {
    let (view, setup) = (node.control.view(), &node.setup);
    let others =
        view.nodes().iter().filter(|other| other.id != setup.id && other.address == setup.config.advertise);
    let has_joined = |state| matches!(state, State::Active | State::Unreachable | State::Slow);
    others.map(|other| (other.id, other.workers.iter().any(|it| has_joined(it.state)))).collect()
}
