//! When a node may tell ioredis that it has no keys to list.
//!
//! Every map names a lister. But ioredis drops an address when its connection ends, and fetches no map for that. It is sure
//! to keep only this node's **elders**: those that have had slots since this one first had some, and are still running.
//! So this node must leave the listing to an elder. That is the lister if it is one. If not, any with a lower id will do,
//! because that follows the same rule.

use std::rc::Rc;

use super::pages::first_slot;
use crate::routing::probe;
use crate::worker::Worker;

pub async fn one_lists(worker: &Rc<Worker>) -> bool {
    let owner = |partition| {
        let view = worker.placement.view();
        view.route(partition).filter(|route| !route.failed).map(|route| route.owner.identity.node)
    };
    let (lister, partitions) = (worker.placement.view().lister(), worker.placement.view().partitions());
    let owned = (0..partitions as u16).filter_map(|partition| Some((owner(partition)?, partition)));
    let fit = owned.filter(|&(node, _)| {
        worker.placement.is_elder(node) && (Some(node) == lister || node < worker.node.id())
    });
    let Some((elder, partition)) = fit.min_by_key(|&(node, _)| (Some(node) != lister, node)) else {
        return false;
    };
    // The client hears of a death before the plan does.
    probe(worker, tenure_host::random() as u64, first_slot(worker, partition), &[b""]).await.is_ok()
        && worker.placement.is_elder(elder)
        && !worker.channels.has_failed(elder)
}
