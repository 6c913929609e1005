//! Drills of seats and confirmations. The first two members hold the log, and the first three the seats.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{now, sleep};
use tenure_partition::{Intent, declare_lost};
use tenure_pool::MemberId;

use super::LATE;
use super::actor::Outcome;
use super::puppet::Puppet;
use crate::scenario::cluster::Cluster;
use crate::world::{Death, Effect, Step};

/// Longer than a worker takes to hear an operator's notice.
pub const NOTICE: Duration = Duration::from_millis(600);

/// C2, C4, C6 and C12: an old disk has forgotten an heir, and shows the deposed owner its own promise, lease and marker.
pub async fn forgotten_heir(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, heir) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    let [forgetful, other] = cluster.world.dice.pick(&[[0, 1], [1, 0]]);
    let node = cluster.memory_nodes().swap_remove(forgetful);
    let old_copy = node.drive.platters.borrow().clone();
    owner.cut_from(&[forgetful, 2]);
    heir.cut_from(&[other]);
    heir.take_over().await?;
    heir.write().await?;
    heir.kill();
    cluster.replace_disk(&node, old_copy);
    owner.reach(forgetful);
    sleep(cluster.world.dice.millis(10..=300)).await;
    let (read, written) = (owner.read(), owner.write());
    _ = (read.await, written.await);
    read_afresh(cluster, &[&owner]).await
}

/// C3: the first root that names a run is on two seats, and one forgets it. An heir that lacks the other must wait.
pub async fn forgotten_root(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, heir) = (Puppet::start(cluster).await?, Puppet::start(cluster).await?);
    let node = cluster.memory_nodes().swap_remove(0);
    let old_copy = node.drive.platters.borrow().clone();
    owner.cut_from(&[2]);
    owner.take_over().await?;
    owner.write().await?;
    owner.kill();
    cluster.replace_disk(&node, old_copy);
    heir.cut_from(&[1]);
    sleep(NOTICE / 6).await;
    _ = (heir.take_over().await, heir.read().await);
    read_afresh(cluster, &[&heir]).await
}

/// C3: an heir has two promises answered, but never held both seats at once. The owner wrote a root in between.
pub async fn forgotten_promise(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, heir) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    let node = cluster.memory_nodes().swap_remove(0);
    heir.hold_lease(0).await?;
    let old_copy = node.drive.platters.borrow().clone();
    heir.cut_for(1, NOTICE * 3 / 2);
    heir.arm(Step::SendRootSwap, Effect::Delay(Duration::ZERO));
    let taken = heir.take_over();
    cluster.world.until_sprung().await;
    heir.cut_for(2, NOTICE);
    sleep(NOTICE / 30).await;
    cluster.replace_disk(&node, old_copy);
    sleep(NOTICE / 3).await;
    owner.cut_from(&[2]);
    _ = (owner.write().await, taken.await, heir.read().await);
    read_afresh(cluster, &[&owner, &heir]).await
}

/// C12: a confirmation is served just before the revocation, and its reply arrives after a later request.
pub async fn late_confirmation(cluster: &Rc<Cluster>) -> Outcome {
    let (world, owner) = (&cluster.world, Puppet::owner(cluster).await?);
    for node in cluster.memory_nodes() {
        world.network.cut(world, node.machine, owner.process.machine, LATE);
    }
    let early = owner.read();
    let heir = Puppet::owner(cluster).await?;
    _ = (owner.read().await, early.await);
    Ok(heir.read().await?)
}

/// C5: nobody revokes a giver, so it must stop answering by itself.
pub async fn talkative_giver(cluster: &Rc<Cluster>) -> Outcome {
    let (giver, receiver) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    receiver.receive_from(&giver).await?;
    if !cluster.world.hooks.probes().contains_key("authority: a receiver went on where its giver stopped") {
        return Err("M3: a receiver waited for commits of its own, though nothing had failed".into());
    }
    receiver.read().await?;
    receiver.write().await?;
    _ = (giver.read().await, giver.write().await);
    receiver.read().await?;
    let owner = Puppet::start(cluster).await?;
    accept_a_withdrawn_offer(&receiver, &owner).await?;
    if cluster.setup.has_two_copies() {
        lose_a_copy_while_following(cluster, &owner).await?;
        offer_on_one_seat(cluster).await?;
    }
    Ok(())
}

/// The keys wait from the giver's stop, so a receiver must soon leave a copy of the log that has fallen silent.
async fn lose_a_copy_while_following(cluster: &Rc<Cluster>, giver: &Puppet) -> Outcome {
    let receiver = Puppet::start(cluster).await?;
    let received = receiver.order(async |stage| {
        let offering = stage.actor.site.prepare_offer(0).await?;
        stage.hold(offering.receive(now() + LATE, || true).await)
    });
    giver.order(async |stage| stage.partition()?.await_offer(now() + LATE).await.map(drop)).await?;
    sleep(NOTICE / 6).await;
    receiver.cut_from(&[cluster.world.dice.pick(&[0, 1])]);
    let cut_at = now();
    let given = giver.order(async |stage| {
        let partition = stage.partition()?;
        partition.hand_over(Some(partition.await_offer(now() + LATE).await?)).await
    });
    given.await.and(received.await)?;
    if cut_at.elapsed() < NOTICE { Ok(()) } else { Err("M3: a receiver waited for a silent copy".into()) }
}

/// M12: a move is withdrawn after its giver has seen the offer, and the partition must not be left with no owner.
async fn accept_a_withdrawn_offer(giver: &Puppet, receiver: &Puppet) -> Outcome {
    let intent = Rc::new(Cell::new(Intent::Receive));
    let heeded = intent.clone();
    let received = receiver.order(async move |stage| {
        let offering = stage.actor.site.prepare_offer(0).await?;
        stage.hold(offering.receive(now() + LATE, || heeded.get()).await)
    });
    let given = giver.order(async move |stage| {
        let partition = stage.partition()?;
        let offer = partition.await_offer(now() + LATE).await?;
        intent.set(Intent::Withdraw);
        sleep(Duration::from_secs(1)).await;
        partition.hand_over(Some(offer)).await
    });
    given.await.and(received.await)?;
    Ok(receiver.read().await?)
}

/// An offer that has lost two of its seats can never be accepted, and must not stand in the way of the next.
async fn offer_on_one_seat(cluster: &Rc<Cluster>) -> Outcome {
    let withdrawn = Puppet::start(cluster).await?.order(async |stage| {
        let offering = stage.actor.site.prepare_offer(0).await?;
        _ = offering.receive(now() + 10 * LATE, || true).await;
        Ok(())
    });
    sleep(LATE).await;
    cluster.memory_nodes()[..2].iter().for_each(|node| node.kill(&cluster.world, Death::Kill));
    Ok(withdrawn.await?)
}

/// C13: a seat is declared lost while it runs. An heir that has not heard takes it and the third, while the owner has
/// the second and the replacement.
pub async fn two_majorities(cluster: &Rc<Cluster>) -> Outcome {
    let world = &cluster.world;
    let (owner, heir) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    heir.hold_lease(2).await?;
    // It has just looked for notices, and needs nothing but its promise of the disk that will stall.
    sleep(NOTICE / 12).await;
    heir.process.stop_clock(world, 100 * LATE);
    declare_lost(&cluster.open_pool().await?, MemberId(0), None).await?;
    sleep(NOTICE).await;
    // This primes the new seat, and the next moves to it.
    owner.tend().await?;
    sleep(NOTICE / 6).await;
    world.set_calm(true);
    heir.cut_from(&[1]);
    cluster.memory_nodes()[2].drive.stalled_until.set(world.now() + world.dice.millis(100..=300));
    let taken = heir.take_over();
    sleep(Duration::from_millis(30)).await;
    owner.tend().await?;
    _ = (owner.write().await, taken.await, heir.read().await);
    read_afresh(cluster, &[&owner, &heir]).await
}

/// A new owner that reaches everything must serve.
pub async fn read_afresh(cluster: &Rc<Cluster>, earlier: &[&Puppet]) -> Outcome {
    earlier.iter().for_each(|puppet| puppet.kill());
    cluster.world.set_calm(true);
    let heir = Puppet::start(cluster).await?;
    heir.take_over().await?;
    Ok(heir.read().await?)
}
