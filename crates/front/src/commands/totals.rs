//! What a gateway's `INFO` says of the whole cluster's keys, since it has none of its own.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{now, spawn, timeout};
use tenure_orders::Work;
use tenure_orders::news::Listening;
use tenure_resp::Value;

use super::pages::first_slot;
use crate::routing::ask;
use crate::state::Front;

/// Some libraries send `INFO` on every new connection. So nodes are seldom asked, and never waited for long.
const FRESHNESS: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_millis(50);

/// Each with its section and name.
pub async fn fields(front: &Rc<Front>) -> [(&'static str, &'static str, String); 6] {
    let totals = &front.counters.cluster;
    if totals.asked_at.get().is_none_or(|at| at.elapsed() >= FRESHNESS) && !totals.is_asking.replace(true) {
        totals.asked_at.set(Some(now()));
        spawn(ask_nodes(front.clone()));
    }
    let waited = totals.asked_at.get().map_or(PATIENCE, |at| at.elapsed());
    timeout(PATIENCE.saturating_sub(waited), totals.answered.until(|| !totals.is_asking.get())).await;
    let [hits, misses, expired] = totals.counts.get();
    let [used, capacity, keys] =
        [3, 4, 5].map(|at| totals.by_node.borrow().values().map(|it| it[at]).sum::<u64>());
    [
        ("Stats", "keyspace_hits", hits.to_string()),
        ("Stats", "keyspace_misses", misses.to_string()),
        ("Stats", "expired_keys", expired.to_string()),
        ("Memory", "used_memory", used.to_string()),
        ("Memory", "maxmemory", capacity.to_string()),
        ("Keyspace", "db0", keyspace(keys)),
    ]
}

pub fn keyspace(keys: u64) -> String {
    format!("keys={keys},expires=0,avg_ttl=0")
}

async fn ask_nodes(front: Rc<Front>) {
    let totals = &front.counters.cluster;
    let owners =
        BTreeMap::from_iter(front.routes().all().map(|(partition, route)| (route.owner.id, partition)));
    totals
        .by_node
        .borrow_mut()
        .iter_mut()
        .filter(|(node, _)| !owners.contains_key(node))
        .for_each(|(_, it)| it[3..].fill(0));
    totals.by_node.borrow_mut().retain(|&node, _| front.routes().node(node).is_some());
    let ask_one = async |(node, partition)| {
        let reply =
            ask(&front, first_slot(&front, partition), Work::Listening(Box::new(Listening::Totals))).await;
        // Otherwise another node may have answered.
        front.routes().route(partition).filter(|route| route.owner.id == node)?;
        let numbers =
            Vec::from_iter(reply.ok()?.as_array()?.iter().filter_map(Value::as_integer).map(|it| it as u64));
        let latest: [u64; 6] = numbers.try_into().ok()?;
        let before = totals.by_node.borrow_mut().insert(node, latest).unwrap_or_default();
        totals.counts.update(|counts| [0, 1, 2].map(|at| counts[at] + latest[at].saturating_sub(before[at])));
        Some(())
    };
    join_all(owners.into_iter().map(ask_one)).await;
    totals.is_asking.set(false);
    totals.answered.notify();
}
