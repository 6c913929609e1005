//! C80 and C81: a pool of two zones loses one for good, or gets it back from snapshots, just after a member has stalled under writes.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::sleep;
use tenure_pool::MemberId;

use super::KEY;
use super::actor::Outcome;
use super::bridges::{self, READY};
use super::orders::value_for_an_heir;
use super::puppet::Puppet;
use crate::scenario::cluster::{Cluster, MemoryNode};
use crate::scenario::setup::Setup;

const ZONES: [&str; 4] = ["east", "west", "east", "west"];
const VALUES: [&[u8]; 4] = [b"first", b"second", b"third", b"fourth"];

pub fn apply(setup: &mut Setup) {
    bridges::apply(setup);
    (setup.members, setup.pool.zones) = (ZONES.len(), ZONES.map(str::to_owned).into());
}

pub async fn lose_a_zone(cluster: &Rc<Cluster>) -> Outcome {
    let (dice, nodes, owner) = (&cluster.world.dice, cluster.memory_nodes(), Puppet::owner(cluster).await?);
    owner.put(KEY, b"old").await?;
    owner.tend().await?;
    sleep(READY).await;
    let has_snapshots = dice.one_in(3);
    let snapshot = |node: &Rc<MemoryNode>| node.drive.platters.borrow().clone();
    let mut disks = Vec::from_iter(
        nodes.iter().map(|it| if has_snapshots { snapshot(it) } else { cluster.blank_platters() }),
    );
    owner.cut_from(&[dice.below(nodes.len())]);
    let values = &VALUES[..=dice.below(VALUES.len())];
    for &value in values {
        owner.put(KEY, value).await?;
        if dice.one_in(4) {
            // It fails if its pair has the member that stalls.
            _ = owner.order(async |stage| stage.partition()?.cycle().await).await;
        }
    }
    owner.kill();
    let zone = dice.pick(&ZONES);
    let lost = Vec::from_iter((0..nodes.len()).filter(|&at| ZONES[at] == zone));
    lost.iter().for_each(|&at| cluster.replace_disk(&nodes[at], std::mem::take(&mut disks[at])));
    sleep(Duration::from_secs(2)).await;
    let pool = cluster.open_pool().await?;
    for member in lost.into_iter().filter(|_| !has_snapshots).map(|at| MemberId(at as u16)) {
        // As `tenure repair` does, or else tells the operator to.
        if tenure_partition::declare_lost(&pool, member, None).await.is_err() {
            cluster.run_accept_loss(member).await?;
        }
    }
    match value_for_an_heir(cluster).await? {
        Some(value) if Some(&&value[..]) == values.last() => Ok(()),
        value => {
            Err(format!("after {} writes and the loss of one zone, the key is {value:?}", values.len())
                .into())
        }
    }
}
