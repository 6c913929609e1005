//! A drill of M3. The first two members hold the log, and all three the seats.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::now;

use super::LATE;
use super::actor::Outcome;
use super::puppet::Puppet;
use super::seats::read_afresh;
use crate::scenario::cluster::Cluster;
use crate::world::{Effect, Step};

/// The giver closes its run just as it gives, and that root reaches only the third seat. If the other two were given
/// without it, the receiver would append to a run that a later heir may find closed.
pub async fn closed_on_one_seat(cluster: &Rc<Cluster>) -> Outcome {
    let (giver, receiver) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    giver.write().await?;
    let runs = || cluster.world.hooks.probes()["cut: both copies had a new run"];
    let givers_runs = runs();
    receiver.cut_from(&[2]);
    let received = receiver.receive();
    (0..2).for_each(|_| giver.arm(Step::SendSegmentSwap, Effect::Strand(LATE)));
    let given = giver.order(async |stage| {
        let partition = stage.partition()?;
        let offer = partition.await_offer(now() + LATE).await?;
        // An idle log gets a marker when it is tended twice. Neither copy answers, so the run is closed.
        partition.tend();
        partition.tend();
        partition.hand_over(Some(offer)).await
    });
    cluster.world.until_sprung().await;
    // So the giver connects again only when it has stopped sending roots.
    (0..2).for_each(|member| giver.cut_for(member, Duration::from_millis(10)));
    given.await.and(received.await)?;
    receiver.write().await?;
    if runs() == givers_runs {
        return Err("M3: a receiver appended to a run that its giver had closed".into());
    }
    read_afresh(cluster, &[&giver, &receiver]).await
}
