//! S10: drills of a batch so large that the pool has no room to write it twice.

use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::sleep;
use tenure_partition::{Error, survey};

use super::KEY;
use super::actor::{BULKY_VALUE, Outcome};
use super::puppet::Puppet;
use crate::scenario::bad_node::Ailment;
use crate::scenario::cluster::Cluster;
use crate::world::Death;

/// They fill 30 of a member's 48 segments.
const LARGE_BATCH: Range<u32> = KEY + 1..KEY + 121;
const OUTAGE: Duration = Duration::from_secs(1000);

impl Puppet {
    /// It has claimed its segments on the first two members, and reaches only the second.
    fn send_large_batch(&self) -> impl Future<Output = Result<(), Error>> + use<> {
        self.order(async |stage| {
            let (actor, partition) = (&stage.actor, stage.partition()?);
            let (world, written) = (&actor.cluster.world, &actor.site.counters().bytes_written);
            let (mut putting, mut before) =
                (pin!(actor.put(&partition, LARGE_BATCH, &BULKY_VALUE)), Some(written.get()));
            poll_fn(|context| {
                let outcome = putting.as_mut().poll(context);
                if before.take_if(|before| *before != written.get()).is_some() {
                    world.network.cut(world, actor.machine, actor.memory_machine(0), OUTAGE);
                }
                outcome
            })
            .await
        })
    }

    /// Requires the whole of the large batch, or none of it.
    async fn expect_large_batch(&self, is_saved: bool) -> Outcome {
        let read = self.order(async move |stage| {
            let (actor, partition) = (&stage.actor, stage.partition()?);
            for key in LARGE_BATCH {
                if actor.get(&partition, key).await?.as_deref() != is_saved.then_some(&BULKY_VALUE[..]) {
                    actor
                        .cluster
                        .world
                        .fail(format_args!("key {key} is wrong, of a batch whose being saved is {is_saved}"));
                }
            }
            Ok(())
        });
        Ok(read.await.and(self.read().await)?)
    }
}

/// C8: the heir finds it on one copy. The other is down, or both have restarted. In the end that other is all there is.
pub async fn no_room_to_settle(cluster: &Rc<Cluster>) -> Outcome {
    let (world, nodes) = (&cluster.world, cluster.memory_nodes());
    let owner = Puppet::owner(cluster).await?;
    owner.die_at("cut: a batch in flight was unanswered");
    drop(owner.send_large_batch());
    world.until_sprung().await;
    let is_power_cut = world.dice.one_in(2);
    if is_power_cut {
        nodes.iter().for_each(|node| node.kill(world, Death::PowerLoss));
    } else {
        cluster.afflict(&nodes[0], Ailment::Dead(Death::Kill));
    }
    sleep(Duration::from_secs(1)).await;
    let mut heir = Puppet::start(cluster).await?;
    heir.take_over().await?;
    if !is_power_cut && world.dice.one_in(2) {
        heir.kill();
        heir = Puppet::start(cluster).await?;
        heir.take_over().await?;
    }
    heir.expect_large_batch(true).await?;
    if !is_power_cut {
        let check = heir.order(async |stage| match stage.partition()?.single_copy_bytes() {
            0 => Err(Error::TimedOut("a batch with one copy to be counted")),
            _ => Ok(()),
        });
        check.await?;
        nodes[0].ailment.take();
    }
    cluster.trusts_every_seat().await?;
    sleep(Duration::from_secs(1)).await;
    // The count stands until the heir has read that node's copies, which is one of its periodic duties.
    heir.order(async |stage| stage.partition().map(|partition| partition.tend())).await?;
    sleep(Duration::from_secs(1)).await;
    heir.order(async |stage| stage.partition()?.check_copies().await).await?;
    sleep(Duration::from_millis(200)).await;
    if !survey(&cluster.open_pool().await?).await.is_whole() {
        return Err("the batch was not given its second copy".into());
    }
    heir.kill();
    cluster.afflict(&nodes[1], Ailment::Dead(Death::Kill));
    let last = Puppet::start(cluster).await?;
    last.take_over().await?;
    last.expect_large_batch(true).await
}

/// C7: the owner lives, and the batch can be written again only in the room that it took the first time.
pub async fn no_room_after_a_cut(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, heir) = (Puppet::owner(cluster).await?, Puppet::start(cluster).await?);
    let is_saved = match owner.send_large_batch().await {
        Err(Error::InDoubt | Error::TimedOut("an actor")) => return Err("a batch stayed in doubt".into()),
        outcome => outcome.is_ok(),
    };
    owner.expect_large_batch(is_saved).await?;
    owner.kill();
    heir.take_over().await?;
    heir.expect_large_batch(is_saved).await
}
