//! Drills of a change of owners, in which the old owner does not know that it has been replaced.

use std::time::Duration;

use tenure_host::{now, sleep, timeout};
use tenure_partition::Error;

use super::actor::{Actor, Outcome};
use super::{KEY, LATE, LEASE};
use crate::world::{Effect, MachineId, Step};

/// S5: an owner never learns that its checkpoint was committed, and so follows a pointer into space that its
/// successor has swept. What it finds there is neither damage nor the key's absence.
pub async fn commit_unawares(owner: Actor) -> Outcome {
    let (world, partition) = (&owner.cluster.world, owner.take_over(0).await?);
    // The key is left alone in its segment, so the cycle moves it.
    owner.put(&partition, [KEY], b"kept").await?;
    for _ in 0..200 {
        owner.put(&partition, [KEY + 1], b"dead").await?;
    }
    owner.arm(Step::SendRootSwap, 0, Effect::Strand(Duration::ZERO));
    let read = async {
        world.until_sprung().await;
        world.network.cut(world, owner.memory_machine(0), owner.machine, LATE);
        sleep(LATE / 10).await;
        owner.cues.give("committed");
        owner.cues.wait("reused").await;
        owner.get(&partition, KEY).await
    };
    match futures_util::future::join(partition.cycle(), read).await.1 {
        Ok(value) if value.as_deref() != Some(b"kept") => {
            Err(format!("a stale pointer gave {value:?}").into())
        }
        Err(damage @ Error::Damaged { .. }) => Err(format!("an error with no cause: {damage}").into()),
        _ => Ok(()),
    }
}

pub async fn sweep_and_reuse(successor: Actor) -> Outcome {
    const BATCH: u32 = 40;
    let other = successor.take_over(1).await?;
    successor.cues.wait("committed").await;
    let _arrival = successor.site.take_over(0, u32::MAX).await?;
    sleep(LEASE / 4).await;
    for first in (KEY + 2..).step_by(BATCH as usize) {
        if successor.put(&other, first..first + BATCH, b"else").await.is_err() {
            break;
        }
        if other.tail_urgency().is_due() && other.cycle().await.is_err() {
            break;
        }
    }
    successor.cues.give("reused");
    Ok(())
}

/// C5: a takeover that was given up lands while the same worker waits for a handover. The seat then has the
/// epoch and lease that it asked for, but the owner has not stopped answering.
pub async fn own_quietly(owner: Actor) -> Outcome {
    let (world, partition) = (&owner.cluster.world, owner.take_over(0).await?);
    world.network.cut(world, owner.machine, MachineId::ANY, LATE);
    owner.cues.give("owned");
    match timeout(LATE, owner.cues.wait("serving")).await {
        Some(()) if partition.confirm_now().await.is_ok() => {
            Err("two workers may answer for one partition".into())
        }
        _ => Ok(()),
    }
}

pub async fn receive_from_own_takeover(successor: Actor) -> Outcome {
    let site = &successor.site;
    successor.cues.wait("owned").await;
    let offering = site.prepare_offer(0).await?;
    successor.arm(Step::SendRootSwap, 0, Effect::Delay(LEASE / 4));
    // The steward never drops a takeover, which is the first guard against this.
    timeout(LEASE / 8, site.take_over(0, u32::MAX)).await;
    if offering.receive(now() + LEASE, || true).await.is_ok() {
        successor.cues.give("serving");
    }
    Ok(())
}

/// S4: an owner that is deposed while it is busy stops by itself, so its successor need not win a race.
pub async fn write_until_refused(owner: Actor) -> Outcome {
    let (world, partition) = (&owner.cluster.world, owner.take_over(0).await?);
    owner.cues.give("owned");
    owner.cues.wait("taking").await;
    let deadline = world.now() + LATE;
    while owner.put(&partition, [KEY], b"busy").await.is_ok() {
        if world.now() > deadline {
            return Err("a deposed owner went on appending after its lease was revoked".into());
        }
        sleep(LEASE / 20).await;
    }
    Ok(())
}

pub async fn take_over_slowly(successor: Actor) -> Outcome {
    successor.cues.wait("owned").await;
    for _ in 0..successor.cluster.setup.pool.copies {
        successor.arm(Step::SendSegmentSwap, 0, Effect::Delay(2 * LATE));
    }
    successor.cues.give("taking");
    successor.take_over(0).await.map(drop)
}
