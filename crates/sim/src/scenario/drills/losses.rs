//! Drills of S15's way forward: after `accept-loss` the pool is sound, and stays so.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use tenure_host::{sleep, timeout};
use tenure_partition::accept_loss;
use tenure_pool::MemberId;

use super::actor::{Actor, BULKY_VALUE, Cues, Outcome, SPILLED_KEYS};
use super::{KEY, LATE, LEASE, SEGMENT_BYTES};
use crate::scenario::cluster::Cluster;
use crate::world::{Death, Effect, Step};

/// Until the notes have caught up, and their writer has gone quiet.
const QUIET: Duration = Duration::from_secs(2);

/// The only witness of a rollback ends before it has noted anything, so the disk is never refused. A checkpoint on
/// the home points at what it has lost.
pub async fn unseen_rollback(cluster: &Rc<Cluster>) -> Result<(), String> {
    let write_and_end = async |owner: Actor| -> Outcome {
        let partition = owner.take_over(0).await?;
        owner.spill(&partition).await?;
        sleep(QUIET).await;
        let node = owner.cluster.memory_nodes().swap_remove(1);
        let old_copy = node.drive.platters.borrow().clone();
        owner.put(&partition, [KEY], &[7; 2 * SEGMENT_BYTES as usize]).await?;
        partition.cycle().await?;
        owner.cluster.replace_disk(&node, old_copy);
        owner.process.kill(&owner.cluster.world, Death::Kill);
        Ok(())
    };
    cluster.cast(&Cues::default(), write_and_end).await?;
    sleep(QUIET).await;
    cluster.run_accept_loss(MemberId(1)).await?;
    cluster.accounts_for_its_space(|_| 0).await
}

/// S8: an owner commits a checkpoint and freezes. Its home is rolled back, and the loss accepted. It wakes, and goes
/// on to free segments of the healthy memory node, which the older root needs.
pub async fn free_late(owner: Actor) -> Outcome {
    let (cluster, partition) = (&owner.cluster, owner.take_over(0).await?);
    let (at_home, away) = (SPILLED_KEYS.start..SPILLED_KEYS.end / 2, SPILLED_KEYS.end / 2..SPILLED_KEYS.end);
    owner.spill(&partition).await?;
    // The log goes back to the home once that has room.
    for _ in 0..3 {
        owner.put_each(&partition, at_home.clone(), b"small").await?;
        partition.cycle().await?;
        sleep(QUIET).await;
    }
    let home = cluster.memory_nodes().swap_remove(0);
    let old_copy = home.drive.platters.borrow().clone();
    owner.put(&partition, away, b"lost").await?;
    sleep(QUIET).await;
    partition.cycle().await?;
    cluster.replace_disk(&home, old_copy);
    owner.cues.give("rolled back");
    owner.process.freeze(&cluster.world, 4 * QUIET);
    Ok(())
}

/// An owner's log moves to the healthy memory node, and it freezes. Its home is rolled back to a root that does not know
/// of that run, and the loss accepted. It wakes, and appends before it has heard anything.
pub async fn write_late(owner: Actor) -> Outcome {
    let (cluster, partition) = (&owner.cluster, owner.take_over(0).await?);
    let home = cluster.memory_nodes().swap_remove(0);
    let old_copy = home.drive.platters.borrow().clone();
    owner.spill(&partition).await?;
    sleep(QUIET).await;
    owner.arm(Step::SendSegmentSwap, 0, Effect::PauseProcess(4 * QUIET));
    cluster.replace_disk(&home, old_copy);
    owner.cues.give("rolled back");
    match timeout(5 * QUIET, owner.put(&partition, [KEY], b"late")).await {
        Some(Ok(())) => Err("a write was acknowledged in a run that no root leads to".into()),
        _ => Ok(()),
    }
}

pub async fn accept_meanwhile(operator: Actor) -> Outcome {
    operator.cues.wait("rolled back").await;
    sleep(QUIET / 2).await;
    operator.cluster.run_accept_loss(MemberId(0)).await?;
    sleep(5 * QUIET).await;
    Ok(operator.cluster.accounts_for_its_space(|_| 0).await?)
}

const CONTESTED_KEYS: std::ops::Range<u32> = 0..24;

/// The first salvage waits long for a read, and is left alone. The second falls silent and is taken over, so it reads
/// a checkpoint that has been freed. It must not sweep by that.
pub async fn mend_slowly(mender: Actor) -> Outcome {
    let (world, pool) = (&mender.cluster.world, mender.cluster.open_pool().await?);
    mender.cues.wait("written").await;
    let slow_down = async {
        mender.arm(Step::SendRootSwap, 0, Effect::Delay(Duration::ZERO));
        world.until_sprung().await;
        mender.arm(Step::SendSegmentRead, 0, Effect::Delay(LATE));
        world.until_sprung().await;
        mender.cues.give("slow");
    };
    join(slow_down, accept_loss(&pool, MemberId(0))).await.1?;
    mender.cues.give("mended once");
    mender.cues.wait("tried").await;
    let fall_silent = async {
        mender.arm(Step::SendRootSwap, 0, Effect::DelayReply(LATE * 6 / 5));
        world.until_sprung().await;
        // Its cycle lasts long enough for a sweep to come round.
        (0..8).for_each(|_| mender.arm(Step::SendSegmentSwap, 0, Effect::Delay(LATE / 10)));
        mender.cues.give("silent");
    };
    join(fall_silent, accept_loss(&pool, MemberId(0))).await.1?;
    mender.cues.give("mended");
    Ok(())
}

pub async fn contest_the_mending(heir: Actor) -> Outcome {
    let partition = heir.take_over(0).await?;
    heir.put_each(&partition, CONTESTED_KEYS, &BULKY_VALUE).await?;
    heir.cues.give("written");
    heir.cues.wait("slow").await;
    // The read may be a survey's, which is sent before the seizure has landed.
    sleep(LATE / 10).await;
    let is_taken = heir.site.take_over(0, u32::MAX).await.is_ok();
    // The delay may have struck a read that the salvage did not need.
    if is_taken && timeout(LATE / 5, heir.cues.wait("mended once")).await.is_none() {
        return Err("an heir took a partition that was being mended".into());
    }
    heir.cues.give("tried");
    heir.cues.wait("silent").await;
    // By then the root is seized, and any revocation of this worker's lease has been seen.
    sleep(LEASE / 3).await;
    let partition = heir.site.take_over(0, u32::MAX).await?;
    for _ in 0..2 {
        heir.put(&partition, [CONTESTED_KEYS.end], &[7; 2 * SEGMENT_BYTES as usize]).await?;
        partition.cycle().await?;
    }
    heir.cues.wait("mended").await;
    let partition = heir.take_over(0).await?;
    for key in CONTESTED_KEYS {
        if heir.get(&partition, key).await?.as_deref() != Some(&BULKY_VALUE) {
            return Err(format!("key {key} was lost, although no disk lost it").into());
        }
    }
    Ok(())
}

/// Each loss can be accepted while the other disk is still refused.
pub async fn two_losses(cluster: &Rc<Cluster>) -> Result<(), String> {
    cluster.cast(&Cues::default(), async |owner| owner.spill(&owner.take_over(0).await?).await).await?;
    cluster.memory_nodes()[1..].iter().for_each(|node| cluster.replace_disk(node, cluster.blank_platters()));
    sleep(QUIET).await;
    // The log has spilled onto the one that comes last.
    for member in [2, 1] {
        cluster.run_accept_loss(MemberId(member)).await?;
    }
    cluster.accounts_for_its_space(|_| 0).await
}
