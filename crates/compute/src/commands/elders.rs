//! When a node may tell ioredis that it has no keys to list.
//!
//! Every map names a lister. But ioredis drops an address when its connection ends, and fetches no map for that. It is sure
//! to keep only this node's **elders**: those that have had slots since this one first had some, and are still running.
//! So this node must leave the listing to an elder. That is the lister if it is one. If not, any with a lower id will do,
//! because that follows the same rule.
//!
//! A living elder's connection can end too. Only that elder knows (`client::estranged`), so it is asked.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::rc::Rc;

use super::pages::first_slot;
use crate::routing::ask;
use crate::work::{Listing, Work};
use crate::worker::Worker;

/// A client that dies looks lost to every node, and then all would list for its address. So the elder that comes after
/// this many is taken to have been kept.
const MOST_DROPPED: usize = 3;

pub async fn one_lists(worker: &Rc<Worker>, client: IpAddr) -> bool {
    let owner = |partition| {
        let view = worker.placement.view();
        view.route(partition).filter(|route| !route.failed).map(|route| route.owner.identity.node)
    };
    let (lister, partitions) = (worker.placement.view().lister(), worker.placement.view().partitions());
    let owned = (0..partitions as u16).filter_map(|partition| Some((owner(partition)?, partition)));
    let fit = owned.filter(|&(node, _)| {
        worker.placement.is_elder(node) && (Some(node) == lister || node < worker.node.id())
    });
    let in_turn = BTreeMap::from_iter(fit.map(|(node, partition)| ((Some(node) != lister, node), partition)));
    let question = Listing::KeptBy(match client {
        IpAddr::V4(address) => address.to_ipv6_mapped(),
        IpAddr::V6(address) => address,
    });
    for (dropped, ((_, elder), partition)) in in_turn.into_iter().enumerate() {
        let Ok(answer) = ask(worker, first_slot(worker, partition), Work::Listing(question)).await else {
            break;
        };
        if dropped == MOST_DROPPED || answer.as_text() == Some(&elder.to_string()) {
            // The client hears of a death before the plan does.
            return worker.placement.is_elder(elder) && !worker.channels.has_failed(elder);
        }
    }
    false
}
