//! A drill of flipped bits: records that cannot be copied must not keep the cleaner busy, or hide from the check.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, select};
use tenure_host::sleep;
use tenure_partition::{Error, lacks_data};
use tenure_pool::{Lane, MemberId, Pool};

use super::actor::{Actor, BULKY_VALUE, Outcome};
use super::puppet::Puppet;
use super::seats::read_afresh;
use super::{KEY, SEGMENT_BYTES};
use crate::scenario::cluster::Cluster;
use crate::world::Death;

const HOME: MemberId = MemberId(0);
const DOOMED_VALUE: &[u8] = b"a value that will rot";
/// Longer than a partition rests between cleanings.
const REST: Duration = Duration::from_secs(2);

pub async fn own_rotten_records(owner: Actor) -> Outcome {
    let (pool, partition) = (owner.cluster.open_pool().await?, owner.take_over(0).await?);
    // Each is left alone in its segment, and ages.
    for doomed in KEY + 1..KEY + 4 {
        owner.put(&partition, [doomed], DOOMED_VALUE).await?;
        for _ in 0..16 {
            owner.put(&partition, [KEY], &BULKY_VALUE).await?;
        }
    }
    for member in pool.members() {
        spoil_the_doomed(&pool, member, false).await?;
    }
    for _ in 0..3 {
        partition.cycle().await?;
        sleep(REST).await;
    }
    if partition.urgency().is_due() {
        return Err("an idle partition goes on cleaning segments that it cannot empty".into());
    }
    let read = owner.get(&partition, KEY + 1).await;
    if !matches!(read, Err(Error::Damaged { .. })) {
        return Err(format!("a rotten record gave {read:?}").into());
    }

    let churn = async {
        loop {
            if let Err(error) = partition.cycle().await {
                return error;
            }
        }
    };
    match select(pin!(churn), pin!(lacks_data(&pool, HOME))).await {
        Either::Left((error, _)) | Either::Right((Err(error), _)) => Err(error.into()),
        Either::Right((Ok(false), _)) => Err("the check missed a rotten record".into()),
        Either::Right((Ok(true), _)) => Ok(()),
    }
}

/// C33: a record of the open run rots on one copy, and the other restarts with the owner. That one may lack later writes.
/// C47: or noise covers that record and all that follow it.
pub async fn restart_beside_the_rotten(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, pool, dice) =
        (Puppet::owner(cluster).await?, cluster.open_pool().await?, &cluster.world.dice);
    let (rotten, restarted) = dice.pick(&[(0, 1), (1, 0)]);
    let restarted = cluster.memory_nodes().remove(restarted);
    owner.order(async |stage| stage.actor.put(&stage.partition()?, [KEY], DOOMED_VALUE).await).await?;
    sleep(dice.millis(0..=300)).await;
    let snapshot = restarted.drive.platters.borrow().clone();
    for _ in 0..dice.below(3) {
        owner.write().await?;
    }
    let (is_noise, is_old) = (dice.one_in(2), dice.one_in(2));
    spoil_the_doomed(&pool, MemberId(rotten), is_noise).await?;
    for member in pool.members() {
        pool.read(member, Lane::Request, 0, 1).await?;
    }
    for position in 0..Pool::LEDGERS {
        pool.ledger(position).update_tallies().await;
    }
    owner.kill();
    match is_old {
        true => cluster.replace_disk(&restarted, snapshot),
        false => restarted.kill(&cluster.world, Death::Kill),
    }
    sleep(REST).await;
    if is_noise && is_old {
        // Both copies of a write may be gone, and then only an error is right.
        let heir = Puppet::start(cluster).await?;
        let taken = heir.order(async |stage| stage.actor.site.take_over(0, u32::MAX).await.map(drop)).await;
        heir.kill();
        if let Err(Error::Damaged { .. }) = taken {
            return Ok(());
        }
    }
    read_afresh(cluster, &[]).await
}

async fn spoil_the_doomed(pool: &Pool, member: MemberId, to_the_end: bool) -> Outcome {
    let link = pool.link(member, Lane::Bulk).await?;
    for address in (0..pool.segment_count(member)).map(|index| pool.segment_address(member, index)) {
        let bytes = link.read(address, SEGMENT_BYTES).await?;
        if let Some(at) = bytes.windows(DOOMED_VALUE.len()).position(|window| window == DOOMED_VALUE) {
            // The byte before the value belongs to the record's head.
            let end = if to_the_end { bytes.len() } else { at };
            let noise = Bytes::from_iter(bytes[at - 1..end].iter().map(|byte| !byte));
            link.write(address + at as u64 - 1, noise.len() as u32, noise).await?;
        }
    }
    Ok(())
}
