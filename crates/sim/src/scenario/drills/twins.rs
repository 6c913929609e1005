//! C15: a member runs a second time, on a copy of its disk. Some workers reach only the copy, and others only
//! the original.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::sleep;
use tenure_partition::drain;
use tenure_pool::MemberId;

use super::actor::Outcome;
use super::puppet::Puppet;
use super::seats::{NOTICE, read_afresh};
use crate::scenario::cluster::Cluster;

const ORIGINAL: usize = 0;
const OWNERS_IN_A_MOVE: usize = 5;

/// It comes last among the memory nodes.
async fn start_twin(cluster: &Rc<Cluster>, member: usize) {
    let (original, twin) = (cluster.memory_nodes().swap_remove(member), cluster.add_memory_node());
    cluster.replace_disk(&twin, original.drive.platters.borrow().clone());
    cluster.supervise();
    sleep(NOTICE / 6).await;
}

/// It is given the twin's address, and cannot see that the original runs. It goes without C34, as a command may.
async fn start_beside_the_twin(cluster: &Rc<Cluster>, member: usize) -> Outcome<Puppet> {
    let (world, nodes, machine) = (&cluster.world, cluster.memory_nodes(), cluster.new_machine());
    let (original, twin) = (&nodes[member], &nodes[nodes.len() - 1]);
    world.network.cut(world, machine, original.machine, Duration::from_secs(1000));
    cluster.swap_places(original, twin);
    let puppet = Puppet::start_on(cluster, machine).await;
    cluster.swap_places(original, twin);
    let puppet = puppet?;
    puppet
        .order(async |stage| {
            stage.actor.pool.mix_sides();
            Ok(())
        })
        .await?;
    Ok(puppet)
}

/// Returns an owner that has made the twin's seat trusted. The original's still looks so.
async fn own_through_a_twin(cluster: &Rc<Cluster>) -> Outcome<Puppet> {
    Puppet::owner(cluster).await?.kill();
    start_twin(cluster, ORIGINAL).await;
    let owner = start_beside_the_twin(cluster, ORIGINAL).await?;
    owner.take_over().await?;
    owner.write().await?;
    sleep(NOTICE).await;
    Ok(owner)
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
    let heir = start_beside_the_twin(cluster, ORIGINAL).await?;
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

/// Any of four members has a twin while a seat moves. Owners on either side each take some steps of the move, and are
/// cut from members at random. All stay, and are asked for the key.
pub async fn twin_in_a_move(cluster: &Rc<Cluster>) -> Outcome {
    let (dice, mut owners) = (&cluster.world.dice, vec![Puppet::owner(cluster).await?]);
    let (twinned, twin_starts) = (dice.below(4), dice.below(2));
    drain(&cluster.open_pool().await?, MemberId(dice.below(3) as u16)).await?;
    let cut_somewhere = |puppet: &Puppet| puppet.cut_from(&[dice.below(cluster.memory_nodes().len())]);
    for turn in 0..OWNERS_IN_A_MOVE {
        if turn == twin_starts {
            start_twin(cluster, twinned).await;
        }
        let heir = match turn >= twin_starts && dice.one_in(2) {
            true => start_beside_the_twin(cluster, twinned).await?,
            false => Puppet::start(cluster).await?,
        };
        sleep(NOTICE).await;
        (0..dice.below(3)).for_each(|_| cut_somewhere(&heir));
        _ = (heir.take_over().await, heir.write().await);
        for _ in 0..dice.below(3) {
            (0..dice.below(2)).for_each(|_| cut_somewhere(&heir));
            _ = (heir.tend().await, sleep(NOTICE / 6).await);
        }
        (0..dice.below(2)).for_each(|_| cut_somewhere(&heir));
        owners.push(heir);
        join_all(owners.iter().map(Puppet::read)).await;
    }
    read_afresh(cluster, &Vec::from_iter(&owners)).await
}
