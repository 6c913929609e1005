//! C14: drills of a seat that is suspended, rightly or wrongly.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::sleep;
use tenure_partition::{drain, survey};

use super::actor::Outcome;
use super::puppet::Puppet;
use super::seats::{NOTICE, read_afresh};
use crate::scenario::bad_node::Ailment;
use crate::scenario::cluster::Cluster;
use crate::world::Death;

/// After this long, an owner takes a silent memory node for dead.
const LONG_SILENCE: Duration = Duration::from_secs(40);

/// The member that is suspended, the one whose disk may be old, and the third.
fn draw_parts(cluster: &Cluster) -> [usize; 3] {
    let (first, step) = (cluster.world.dice.below(3), 1 + cluster.world.dice.below(2));
    [0, 1, 2].map(|turn| (first + turn * step) % 3)
}

impl Puppet {
    /// It owns the second partition, and has checked it.
    async fn neighbour(cluster: &Rc<Cluster>) -> Outcome<Puppet> {
        let neighbour = Puppet::start(cluster).await?;
        let own_the_next = neighbour.order(async |stage| {
            let partition = stage.actor.site.take_over(1, u32::MAX).await?;
            sleep(NOTICE).await;
            partition.check_copies().await?;
            sleep(NOTICE).await;
            Ok(())
        });
        own_the_next.await?;
        Ok(neighbour)
    }

    async fn tend_a_while(&self) -> Outcome {
        for _ in 0..6 {
            sleep(NOTICE / 2).await;
            self.tend().await?;
        }
        sleep(NOTICE).await;
        Ok(())
    }
}

/// One memory node stays down while the other two restart in turn, often with the owner.
pub async fn restart_beside_the_dead(cluster: &Rc<Cluster>) -> Outcome {
    let (world, nodes) = (&cluster.world, cluster.memory_nodes());
    let (mut owner, [dead, forgetful, third]) = (Puppet::owner(cluster).await?, draw_parts(cluster));
    let ailment = world.dice.pick(&[Ailment::Dead(Death::Kill), Ailment::Frozen, Ailment::Deaf]);
    cluster.afflict(&nodes[dead], ailment);
    if ailment != Ailment::Dead(Death::Kill) {
        sleep(LONG_SILENCE).await;
    }
    let old_copy = nodes[forgetful].drive.platters.borrow().clone();
    owner.tend_a_while().await?;
    for restarted in [third, forgetful] {
        if restarted == forgetful && world.dice.one_in(2) {
            cluster.replace_disk(&nodes[forgetful], old_copy.clone());
        } else {
            nodes[restarted].kill(world, Death::Kill);
        }
        let is_owner_lost = world.dice.one_in(2);
        if is_owner_lost {
            owner.kill();
        }
        sleep(Duration::from_secs(1)).await;
        if is_owner_lost {
            owner = Puppet::start(cluster).await?;
            owner.take_over().await?;
        }
        owner.tend_a_while().await?;
        owner.read().await?;
        owner.write().await?;
    }
    // Once the first is back, it has its vote again.
    nodes[dead].ailment.take();
    cluster.end_faults();
    cluster.trusts_every_seat().await?;
    cluster.afflict(&nodes[forgetful], Ailment::Dead(Death::Kill));
    read_afresh(cluster, &[&owner]).await
}

/// Other owners leave no sign that they miss a disk which they refuse.
pub async fn restart_beside_the_empty(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, _neighbour) = (Puppet::owner(cluster).await?, Puppet::neighbour(cluster).await?);
    let (nodes, [emptied, restarted, _]) = (cluster.memory_nodes(), draw_parts(cluster));
    cluster.afflict(&nodes[emptied], Ailment::Emptied);
    sleep(NOTICE).await;
    owner.tend_a_while().await?;
    nodes[restarted].kill(&cluster.world, Death::Kill);
    owner.tend_a_while().await?;
    owner.write().await?;
    read_afresh(cluster, &[&owner]).await
}

/// One owner misses a memory node that another reaches. It fails with a second, and its heir needs the first.
pub async fn missed_by_one(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, _neighbour) = (Puppet::owner(cluster).await?, Puppet::neighbour(cluster).await?);
    let [missed, failing, _] = draw_parts(cluster);
    owner.order(async |stage| stage.partition()?.check_copies().await).await?;
    owner.cut_from(&[missed]);
    sleep(LONG_SILENCE).await;
    owner.tend_a_while().await?;
    if survey(&cluster.open_pool().await?).await.unchecked != 1 {
        return Err("the owner's root does not show that it misses a seat".into());
    }
    owner.write().await?;
    owner.kill();
    cluster.afflict(&cluster.memory_nodes()[failing], Ailment::Dead(Death::Kill));
    read_afresh(cluster, &[]).await
}

/// A neighbour that has no seat on the stopped node yet cannot miss it, and must not be taken to hear it.
pub async fn stopped_in_a_drain(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, _neighbour) = (Puppet::owner(cluster).await?, Puppet::neighbour(cluster).await?);
    let (pool, nodes) = (cluster.open_pool().await?, cluster.memory_nodes());
    let (own, before) = (pool.seats(0), pool.seats(1));
    drain(&pool, *before.iter().find(|member| !own.contains(member)).ok_or("all seats are shared")?).await?;
    let pool = cluster.open_pool().await?;
    let stopped = pool.seats(1).into_iter().find(|member| own.contains(member) && !before.contains(member));
    let stopped = stopped.filter(|_| pool.seats(0) == own).ok_or("the drain dealt the seats otherwise")?;
    cluster.afflict(&nodes[usize::from(stopped.0)], Ailment::Dead(Death::Kill));
    owner.tend_a_while().await?;
    let restarted = own.iter().find(|&&member| member != stopped).expect("there are three seats");
    nodes[usize::from(restarted.0)].kill(&cluster.world, Death::Kill);
    sleep(Duration::from_secs(1)).await;
    owner.tend_a_while().await?;
    owner.write().await?;
    Ok(owner.read().await?)
}

/// Only the owner misses a seat. An heir takes that one and a second, which may not have heard of the suspension, and
/// which then forgets the heir.
pub async fn wrongly_suspended(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, heir) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    let [missed, forgetful, third] = draw_parts(cluster);
    let node = cluster.memory_nodes().swap_remove(forgetful);
    owner.cut_from(&[missed]);
    sleep(LONG_SILENCE).await;
    // These two ask whether others miss it too, and the next suspends it.
    owner.tend().await?;
    sleep(NOTICE * 4 / 3).await;
    owner.tend().await?;
    sleep(NOTICE / 3).await;
    if cluster.world.dice.one_in(2) {
        owner.cut_from(&[forgetful]);
    }
    owner.tend().await?;
    sleep(NOTICE / 3).await;
    let old_copy = node.drive.platters.borrow().clone();
    heir.cut_from(&[third]);
    _ = (heir.take_over().await, heir.write().await);
    heir.kill();
    cluster.replace_disk(&node, old_copy);
    owner.reach(forgetful);
    sleep(Duration::from_secs(3)).await;
    _ = (owner.read().await, owner.write().await);
    read_afresh(cluster, &[&owner]).await
}

/// The owner regains a suspended seat as it loses the third. The second forgets what follows, and the third still
/// vouches for it to an heir.
pub async fn lifted_in_part(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, heir) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    let [missed, forgetful, third] = draw_parts(cluster);
    let node = cluster.memory_nodes().swap_remove(forgetful);
    owner.cut_from(&[missed]);
    sleep(LONG_SILENCE).await;
    owner.tend_a_while().await?;
    owner.write().await?;
    let old_copy = node.drive.platters.borrow().clone();
    owner.cut_from(&[third]);
    owner.reach(missed);
    sleep(Duration::from_secs(3)).await;
    _ = (owner.tend().await, owner.write().await);
    owner.kill();
    cluster.replace_disk(&node, old_copy);
    heir.cut_from(&[missed]);
    sleep(NOTICE).await;
    _ = (heir.take_over().await, heir.read().await);
    read_afresh(cluster, &[&heir]).await
}
