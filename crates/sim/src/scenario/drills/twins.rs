//! C15: the first member runs a second time, on a copy of its disk. Some workers reach only the copy, and others only
//! the original.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::sleep;

use super::actor::Outcome;
use super::puppet::Puppet;
use super::seats::{NOTICE, read_afresh};
use crate::scenario::cluster::Cluster;

const ORIGINAL: usize = 0;
const TWIN: usize = 3;

/// Returns an owner that has made the twin's seat trusted. The original's still looks so.
async fn own_through_a_twin(cluster: &Rc<Cluster>) -> Outcome<Puppet> {
    Puppet::owner(cluster).await?.kill();
    let (original, twin) = (cluster.memory_nodes().swap_remove(ORIGINAL), cluster.add_memory_node());
    cluster.replace_disk(&twin, original.drive.platters.borrow().clone());
    cluster.supervise();
    sleep(NOTICE / 6).await;
    let owner = start_beside_the_twin(cluster).await?;
    owner.take_over().await?;
    owner.write().await?;
    sleep(NOTICE).await;
    Ok(owner)
}

/// It is given the twin's address, and cannot see that the original runs.
async fn start_beside_the_twin(cluster: &Rc<Cluster>) -> Outcome<Puppet> {
    let (world, nodes, machine) = (&cluster.world, cluster.memory_nodes(), cluster.new_machine());
    world.network.cut(world, machine, nodes[ORIGINAL].machine, Duration::from_secs(1000));
    cluster.swap_places(&nodes[ORIGINAL], &nodes[TWIN]);
    let puppet = Puppet::start_on(cluster, machine).await;
    cluster.swap_places(&nodes[ORIGINAL], &nodes[TWIN]);
    Ok(puppet?)
}

/// The owner keeps the twin and one other seat, while an heir has the original and the third.
pub async fn disjoint_quorums(cluster: &Rc<Cluster>) -> Outcome {
    let owner = own_through_a_twin(cluster).await?;
    let [kept, taken] = cluster.world.dice.pick(&[[1, 2], [2, 1]]);
    let heir = Puppet::start(cluster).await?;
    owner.cut_from(&[taken]);
    heir.cut_from(&[kept]);
    contend(cluster, &owner, &heir).await
}

/// The owner goes back to the original, and only one other seat hears of that. An heir has the twin and the third.
pub async fn return_to_the_original(cluster: &Rc<Cluster>) -> Outcome {
    let owner = own_through_a_twin(cluster).await?;
    let [kept, taken] = cluster.world.dice.pick(&[[1, 2], [2, 1]]);
    let heir = start_beside_the_twin(cluster).await?;
    owner.cut_from(&[taken]);
    owner.reach(ORIGINAL);
    sleep(5 * NOTICE).await;
    heir.cut_from(&[kept]);
    contend(cluster, &owner, &heir).await
}

async fn contend(cluster: &Rc<Cluster>, owner: &Puppet, heir: &Puppet) -> Outcome {
    _ = (
        heir.take_over().await,
        heir.write().await,
        owner.read().await,
        owner.write().await,
        heir.read().await,
    );
    read_afresh(cluster, &[owner, heir]).await
}
