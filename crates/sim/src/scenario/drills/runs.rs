//! Drills of cutting and settling runs. The first two members hold the log until they are full.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::sleep;
use tenure_partition::{Error, survey};
use tenure_pool::{Health, MemberId};

use super::actor::{BULKY_VALUE, Outcome};
use super::puppet::Puppet;
use super::seats::read_afresh;
use crate::scenario::bad_node::Ailment;
use crate::scenario::cluster::Cluster;
use crate::world::Death;

/// C4: once a restarted node's seat is trusted, its partner may die with the owner.
pub async fn restart_then_loss(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, nodes) = (Puppet::owner(cluster).await?, cluster.memory_nodes());
    nodes[0].kill(&cluster.world, Death::Kill);
    cluster.trusts_every_seat().await?;
    cluster.afflict(&nodes[1], Ailment::Dead(Death::Kill));
    read_afresh(cluster, &[&owner]).await
}

/// C10: the preferred copy of a closed run is old, and ends in a valid marker.
pub async fn short_copy(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, node) = (Puppet::owner(cluster).await?, cluster.memory_nodes().swap_remove(0));
    let old_copy = node.drive.platters.borrow().clone();
    owner.write().await?;
    cluster.replace_disk(&node, old_copy);
    cluster.trusts_every_seat().await?;
    read_afresh(cluster, &[&owner]).await
}

/// C13: nobody repairs an old disk, and later the other copy is down. Only the values that the disk lost are out of reach.
pub async fn old_disk_then_loss(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, nodes) = (Puppet::owner(cluster).await?, cluster.memory_nodes());
    let (old_copy, has_index) = (nodes[0].drive.platters.borrow().clone(), cluster.world.dice.one_in(2));
    let fill = owner.order(async move |stage| {
        stage.actor.put(&stage.partition()?, 1..3, b"lost").await?;
        if has_index { stage.partition()?.cycle().await } else { Ok(()) }
    });
    fill.await?;
    if has_index {
        // The log leaves the segment that the disk will lose the end of, so that only the index lacks a copy.
        nodes[0].kill(&cluster.world, Death::Kill);
        cluster.trusts_every_seat().await?;
        owner.order(async |stage| stage.partition()?.cycle().await).await?;
    }
    cluster.replace_disk(&nodes[0], old_copy);
    cluster.trusts_every_seat().await?;
    let upkeep = owner.order(async |stage| {
        let partition = stage.partition()?;
        partition.check_copies().await?;
        if partition.urgency().is_due() { partition.cycle().await } else { Ok(()) }
    });
    upkeep.await?;
    owner.kill();
    cluster.afflict(&nodes[1], Ailment::Dead(Death::Kill));
    let heir = Puppet::start(cluster).await?;
    heir.take_over().await?;
    heir.read().await?;
    heir.write().await?;
    heir.order(async |stage| stage.partition()?.cycle().await).await?;
    // Only the record that is out of reach says whether this is its key, and no cycle may guess.
    heir.order(async |stage| stage.actor.put(&stage.partition()?, [1], b"anew").await).await?;
    _ = heir.order(async |stage| stage.partition()?.cycle().await).await;
    nodes[1].ailment.take();
    cluster.end_faults();
    cluster.trusts_every_seat().await?;
    let read_back = heir.order(async |stage| {
        let partition = stage.partition()?;
        partition.cycle().await?;
        for (key, value) in [(1, "anew"), (2, "lost")] {
            assert_eq!(stage.actor.get(&partition, key).await?, Some(value.into()));
        }
        Ok(())
    });
    Ok(read_back.await?)
}

/// C8: the log has left the seats' usual pair, so an heir can hold two trusted seats and reach only an old copy.
pub async fn old_copy_alone(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, nodes) = (Puppet::owner(cluster).await?, cluster.memory_nodes());
    let spill = owner.order(async |stage| {
        stage.actor.spill(&stage.partition()?).await.map_err(|_| Error::TimedOut("room to spill"))
    });
    _ = spill.await;
    owner.write().await?;
    let old_copy = nodes[3].drive.platters.borrow().clone();
    owner.write().await?;
    owner.kill();
    cluster.replace_disk(&nodes[3], old_copy);
    let heir = Puppet::start(cluster).await?;
    heir.cut_from(&[2]);
    _ = (heir.take_over().await, heir.read().await);
    read_afresh(cluster, &[&heir]).await
}

/// C7: one copy answers and restarts, which closes the run before the other's answer arrives.
pub async fn answer_after_the_cut(cluster: &Rc<Cluster>) -> Outcome {
    let (world, nodes) = (&cluster.world, cluster.memory_nodes());
    let owner = Puppet::owner(cluster).await?;
    nodes[1].drive.stalled_until.set(world.now() + Duration::from_millis(60));
    let written = owner.write();
    sleep(world.dice.millis(3..=12)).await;
    nodes[0].kill(world, Death::Kill);
    cluster.supervise();
    written.await?;
    read_afresh(cluster, &[&owner]).await
}

/// C9: one copy refuses a write, because an heir has fenced it and died. The next heir has only the other.
pub async fn refused_by_one(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, first) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    first.cut_from(&[0]);
    first.die_at("settle: cut by one trusted copy");
    drop(first.take_over());
    cluster.world.until_sprung().await;
    _ = owner.write().await;
    let second = Puppet::start(cluster).await?;
    second.cut_from(&[1]);
    second.take_over().await?;
    Ok(second.read().await?)
}

/// C73: an heir fences the second copy and dies. Of a batch that spans segments, that copy then takes only the part with the marker.
pub async fn half_a_batch(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, first) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    first.cut_from(&[0]);
    first.die_at("settle: cut by one trusted copy");
    drop(first.take_over());
    cluster.world.until_sprung().await;
    _ = owner.order(async |stage| stage.actor.put(&stage.partition()?, 1..6, &BULKY_VALUE).await).await;
    let second = Puppet::owner(cluster).await?;
    second.kill();
    cluster.afflict(&cluster.memory_nodes()[0], Ailment::Dead(Death::Kill));
    read_afresh(cluster, &[&owner]).await
}

/// C13: the log moves to a member that the last check did not cover, and that one loses a write before the next check.
pub async fn unchecked_newcomer(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, nodes) = (Puppet::owner(cluster).await?, cluster.memory_nodes());
    owner.order(async |stage| stage.partition()?.check_copies().await).await?;
    let old_copy = nodes[2].drive.platters.borrow().clone();
    cluster.afflict(&nodes[0], Ailment::Frozen);
    owner.write().await?;
    // A compute node would compete with the puppets for the partition.
    nodes[0].ailment.take();
    cluster.end_faults();
    if survey(&cluster.open_pool().await?).await.unchecked > 0 {
        return Err("the partition was called unchecked, although no member has restarted".into());
    }
    cluster.replace_disk(&nodes[2], old_copy);
    cluster.trusts_every_seat().await?;
    if survey(&cluster.open_pool().await?).await.is_whole() {
        return Err("the pool was called whole, although a write has one copy".into());
    }
    read_afresh(cluster, &[&owner]).await
}

/// C13: on a narrow link it is the check that makes the member lag, so one that gave up then would never end.
pub async fn lagging_check(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, node) = (Puppet::owner(cluster).await?, cluster.memory_nodes().swap_remove(0));
    node.kill(&cluster.world, Death::Kill);
    sleep(Duration::from_secs(1)).await;
    cluster.trusts_every_seat().await?;
    // A check does give way to a cycle that is due.
    owner.order(async |stage| stage.partition()?.cycle().await).await?;
    owner.cut_for(0, Duration::from_millis(400));
    let check = owner.order(async |stage| {
        stage.partition()?.check_copies().await?;
        match stage.actor.pool.health(MemberId(0)) {
            Health::Lagging => Ok(()),
            _ => Err(Error::TimedOut("the member to lag during the check")),
        }
    });
    check.await?;
    sleep(Duration::from_secs(1)).await;
    if !survey(&cluster.open_pool().await?).await.is_whole() {
        return Err("the check was not recorded".into());
    }
    Ok(())
}

/// C8 and C13: a batch in flight reached only the second copy. The first has lost nothing, and needs no repair.
pub async fn batch_in_flight(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, heir) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    owner.cut_from(&[0]);
    drop(owner.write());
    sleep(Duration::from_millis(20)).await;
    owner.kill();
    if tenure_partition::check(&cluster.open_pool().await?).await?.single_copy_bytes > 0 {
        return Err("a check took a batch in flight for one that has lost a copy".to_owned().into());
    }
    cluster.memory_nodes()[0].kill(&cluster.world, Death::Kill);
    sleep(Duration::from_millis(200)).await;
    heir.take_over().await?;
    heir.order(async |stage| stage.partition()?.check_copies().await).await?;
    cluster.trusts_every_seat().await?;
    heir.write().await?;
    match survey(&cluster.open_pool().await?).await.single_copy_bytes {
        0 => Ok(heir.read().await?),
        bytes => {
            Err(format!("{bytes} bytes were said to have one copy, although no disk lost anything").into())
        }
    }
}
