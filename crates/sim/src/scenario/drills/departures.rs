//! C85: members that are away together can be declared lost, one by one.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::sleep;
use tenure_partition::{Error, declare_lost};
use tenure_pool::MemberId;

use super::actor::Outcome;
use super::puppet::Puppet;
use super::seats::read_afresh;
use crate::scenario::bad_node::Ailment;
use crate::scenario::cluster::Cluster;
use crate::scenario::setup::Setup;
use crate::world::Death;

const ZONES: [&str; 6] = ["east", "west", "north", "east", "west", "north"];

pub fn apply(setup: &mut Setup) {
    (setup.members, setup.pool.zones) = (ZONES.len(), ZONES.map(str::to_owned).into());
    // So that every member has a seat.
    setup.pool.partitions = Some(8);
}

/// The log has spilled beyond its seats. The power then fails, and one zone does not return.
pub async fn lose_a_zone_in_a_power_cut(cluster: &Rc<Cluster>) -> Outcome {
    let (world, nodes, owner) = (&cluster.world, cluster.memory_nodes(), Puppet::owner(cluster).await?);
    let spill = owner.order(async |stage| {
        stage.actor.spill(&stage.partition()?).await.map_err(|_| Error::TimedOut("room to spill"))
    });
    _ = spill.await;
    owner.kill();
    let zone = world.dice.pick(&ZONES);
    let gone = Vec::from_iter((0..nodes.len()).filter(|&at| ZONES[at] == zone));
    nodes.iter().for_each(|node| node.kill(world, Death::PowerLoss));
    gone.iter().for_each(|&at| cluster.afflict(&nodes[at], Ailment::Dead(Death::PowerLoss)));
    sleep(Duration::from_secs(2)).await;
    let (pool, mut left) =
        (cluster.open_pool().await?, Vec::from_iter(gone.iter().map(|&at| MemberId(at as u16))));
    // C19: as `tenure repair` does.
    left.sort_by_key(|member| !pool.seats(0).contains(member));
    for member in left {
        declare_lost(&pool, member, None).await?;
    }
    read_afresh(cluster, &[]).await
}
