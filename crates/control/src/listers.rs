//! Who answers when a client sends `SCAN` to each node of its slot map in turn.
//!
//! A node cannot tell which map that is, how old, or how long the client pauses between two nodes. So the keys are not
//! divided. One node, the **lister**, lists them all, and the others list none. Every map names a lister, because:
//!
//! - an address that has held the post lists for good, and the lister keeps it for as long as it has a slot;
//! - no map is given out that lacks such an address: one that has lost everything is left a slot until it has a successor.
//!
//! Plans are not agreed on, so an appointment can be lost to a rival planner. Hence the successor is a node that the maps
//! named already, and a node lists nothing only if the seats show that the lister still has a slot. In any doubt it lists
//! everything, which costs only repeats.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, future};
use serde::{Deserialize, Serialize};
use tenure_host::{Signal, spawn, timeout};
use tenure_partition::read_seats;
use tenure_pool::{Lane, PartitionId, Pool, checksum};

use crate::plan::Plan;
use crate::plan::log::PlanLog;
use crate::shared::Shared;
use crate::worker::{CellId, Identity, NodeId};

/// Beyond this the earliest are forgotten, so any address may have held the post.
const MOST_ADDRESSES: usize = 1024;
/// Of the lister's partitions. Any one will do, and some may be moving.
const MOST_PROOFS: usize = 16;
const PATIENCE: Duration = Duration::from_secs(2);

/// The order of the fields is the stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listers {
    pub present: Option<NodeId>,
    /// Checksums of the addresses that have held the post, the latest last.
    addresses: Vec<u64>,
}

impl Listers {
    pub fn has_address(&self, address: &str) -> bool {
        self.addresses.contains(&checksum(address.as_bytes()))
    }

    fn may_have_had(&self, address: &str) -> bool {
        self.has_address(address) || self.addresses.len() == MOST_ADDRESSES
    }

    pub fn vacant(&self) -> Listers {
        Listers { present: None, ..self.clone() }
    }

    pub fn with_successor(&self, successor: &Identity) -> Listers {
        let latest = checksum(successor.address.as_bytes());
        let others = self.addresses.iter().copied().filter(|&address| address != latest);
        let mut addresses = Vec::from_iter(others.chain([latest]));
        addresses.drain(..addresses.len().saturating_sub(MOST_ADDRESSES));
        Listers { present: Some(successor.node), addresses }
    }
}

/// One check at a time, for all who asked before it began. A flood of them would delay this worker's beats.
#[derive(Default)]
pub struct Checks {
    begun: Cell<u64>,
    ended: Cell<u64>,
    another_lists: Cell<bool>,
    has_ended: Signal,
}

impl Checks {
    /// Whether every map that names this node also names another that lists all keys.
    pub async fn another_lists(self: &Rc<Self>, shared: &Rc<Shared>) -> bool {
        let number = self.begun.get() + 1;
        self.has_ended.until(|| self.ended.get() + 1 >= number).await;
        if self.begun.get() < number {
            self.begun.set(number);
            let (checks, shared) = (self.clone(), shared.clone());
            spawn(async move {
                let address = shared.heartbeat.report.borrow().identity.address.clone();
                checks.another_lists.set(another_lists(&shared.pool, &shared.log, &address).await);
                checks.ended.set(number);
                checks.has_ended.notify();
            });
        }
        self.has_ended.until(|| self.ended.get() >= number).await;
        self.another_lists.get()
    }
}

async fn another_lists(pool: &Pool, log: &PlanLog, address: &str) -> bool {
    let is_lister = || log.view().plan.listers.may_have_had(address);
    let check = async {
        let keepers = pool.board_members();
        let reads = keepers.iter().map(async |&keeper| log.catch_up(keeper).await.is_ok());
        holds_for(keepers.len() / 2 + 1, reads).await && lister_has_a_slot(pool, &log.view().plan).await
    };
    !is_lister() && timeout(PATIENCE, check).await == Some(true) && !is_lister()
}

async fn lister_has_a_slot(pool: &Pool, plan: &Plan) -> bool {
    let is_listers = |cell: &CellId| {
        plan.workers.get(cell).is_some_and(|worker| Some(worker.identity.node) == plan.listers.present)
    };
    let held = Vec::from_iter(plan.placements().filter_map(|(partition, placement)| {
        Some((partition, placement.owner.or(placement.target).filter(is_listers)?))
    }));
    let spread = held.iter().step_by(held.len().div_ceil(MOST_PROOFS).max(1));
    holds_for(1, spread.map(|&(partition, cell)| is_held_by(pool, partition, cell))).await
}

async fn is_held_by(pool: &Pool, partition: PartitionId, cell: CellId) -> bool {
    let reads = pool.seats(partition).into_iter().map(async |member| {
        let seats = read_seats(pool, member, &[partition], Lane::Control).await;
        seats.is_ok_and(|seats| seats[0].and_then(|seat| seat.holder).is_some_and(|lease| lease.word == cell))
    });
    holds_for(pool.majority(), reads).await
}

/// Ends as soon as `count` of the checks have held, so that a silent memory node delays nothing.
async fn holds_for(count: usize, checks: impl Iterator<Item = impl Future<Output = bool>>) -> bool {
    FuturesUnordered::from_iter(checks).filter(|&held| future::ready(held)).take(count).count().await == count
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::State;
    use crate::worker::tests::worker;

    #[test]
    fn an_address_that_was_forgotten_still_lists() {
        let (mut listers, mut identity) = (Listers::default(), worker(1, State::Active).identity);
        for number in 0..=MOST_ADDRESSES {
            identity.address = format!("n{number}:7000");
            listers = listers.with_successor(&identity);
            assert!(listers.may_have_had("n0:7000"));
            assert_eq!(listers.may_have_had("other:7000"), number + 1 >= MOST_ADDRESSES);
        }
    }
}
