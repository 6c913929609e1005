//! Hazards that need several faults at exact steps, which chance seldom lines up. A script places the faults,
//! and the seed still chooses the timing.

mod actor;
mod losses;
mod rot;

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join;
use tenure_host::{now, sleep, timeout};
use tenure_partition::{Error, Partition};

use super::cluster::Cluster;
use super::setup::{FIXED_BYTES, Setup};
use crate::world::{Death, Effect, Step};
use actor::{Actor, Cues, Outcome};

const SEGMENT_BYTES: u32 = 4 << 10;
const SEGMENTS: u32 = 48;
const LEASE: Duration = Duration::from_secs(1);
/// Long enough for the rest of a drill, and too short for a link to be given up.
const LATE: Duration = Duration::from_millis(1500);
const KEY: u32 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Drill {
    SweptCheckpoint,
    LateTakeover,
    LateRenewal,
    DeposedWriter,
    ShortLog,
    UnseenRollback,
    CutWitness,
    LateFree,
    ContestedMending,
    TwoLosses,
    RottenRecords,
}

impl Drill {
    pub(super) fn apply(self, setup: &mut Setup) {
        (setup.drill, setup.compute_nodes) = (Some(self), 0);
        setup.members = match self {
            Drill::TwoLosses => 3,
            Drill::ShortLog | Drill::UnseenRollback | Drill::CutWitness | Drill::LateFree => 2,
            _ => 1,
        };
        setup.member_bytes = FIXED_BYTES + u64::from(SEGMENTS * SEGMENT_BYTES);
        setup.pool.partitions = Some(if self == Drill::SweptCheckpoint { 2 } else { 1 });
        (setup.pool.segment_bytes, setup.pool.lease) = (Some(SEGMENT_BYTES), LEASE);
        if self == Drill::CutWitness {
            // The takeover must be over before the heir would read the notes anyway.
            setup.pool.lease = LEASE / 4;
        }
    }

    pub(super) async fn play(self, cluster: &Rc<Cluster>) -> Result<(), String> {
        match self {
            Drill::SweptCheckpoint => duet(cluster, commit_unawares, sweep_and_reuse).await,
            Drill::LateTakeover => duet(cluster, own_quietly, receive_from_own_takeover).await,
            Drill::LateRenewal => duet(cluster, hear_late, take_over_at_once).await,
            Drill::DeposedWriter => duet(cluster, write_until_refused, take_over_slowly).await,
            Drill::ShortLog => duet(cluster, give_after_a_rollback, receive_a_short_log).await,
            Drill::UnseenRollback => losses::unseen_rollback(cluster).await,
            Drill::CutWitness => duet(cluster, witness_from_afar, take_over_an_old_copy).await,
            Drill::LateFree => duet(cluster, losses::free_late, losses::accept_meanwhile).await,
            Drill::ContestedMending => duet(cluster, losses::mend_slowly, losses::contest_the_mending).await,
            Drill::TwoLosses => losses::two_losses(cluster).await,
            Drill::RottenRecords => cluster.cast(&Cues::default(), rot::own_rotten_records).await,
        }
    }
}

async fn duet(
    cluster: &Rc<Cluster>,
    owner: impl AsyncFnOnce(Actor) -> Outcome + 'static,
    successor: impl AsyncFnOnce(Actor) -> Outcome + 'static,
) -> Result<(), String> {
    let cues = Cues::default();
    try_join(cluster.cast(&cues, owner), cluster.cast(&cues, successor)).await.map(drop)
}

/// S5: an owner never learns that its checkpoint was committed, and so follows a pointer into space that its
/// successor has swept. What it finds there is neither damage nor the key's absence.
async fn commit_unawares(owner: Actor) -> Outcome {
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

async fn sweep_and_reuse(successor: Actor) -> Outcome {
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

/// S14: a takeover that was given up lands while the same worker waits for a handover. The root is then the
/// one that it asked for, but the owner has not stopped answering.
async fn own_quietly(owner: Actor) -> Outcome {
    let (world, partition) = (&owner.cluster.world, owner.take_over(0).await?);
    world.network.cut(world, owner.machine, owner.memory_machine(0), LATE);
    owner.cues.give("owned");
    yields_in_time(&owner, &partition).await
}

async fn yields_in_time(owner: &Actor, partition: &Partition) -> Outcome {
    match timeout(LATE, owner.cues.wait("serving")).await {
        Some(()) if partition.lease().is_valid() => Err("two workers may answer for one partition".into()),
        _ => Ok(()),
    }
}

async fn receive_from_own_takeover(successor: Actor) -> Outcome {
    let site = &successor.site;
    successor.cues.wait("owned").await;
    let offering = site.prepare_offer(0, |bytes| bytes).await?;
    successor.arm(Step::SendRootSwap, 0, Effect::Delay(LEASE / 4));
    // The steward never drops a takeover, which is the first guard against this.
    timeout(LEASE / 8, site.take_over(0, u32::MAX)).await;
    if offering.receive(now() + LEASE, || true).await.is_ok() {
        successor.cues.give("serving");
    }
    Ok(())
}

/// S13: a renewal is served just before the revocation, and its reply arrives long after.
async fn hear_late(owner: Actor) -> Outcome {
    let (world, partition) = (&owner.cluster.world, owner.take_over(0).await?);
    world.network.cut(world, owner.memory_machine(0), owner.machine, LEASE);
    sleep(LEASE / 3).await;
    world.network.cut(world, owner.machine, owner.memory_machine(0), LATE);
    owner.cues.give("renewing");
    yields_in_time(&owner, &partition).await
}

async fn take_over_at_once(successor: Actor) -> Outcome {
    successor.cues.wait("renewing").await;
    successor.take_over(0).await?;
    successor.cues.give("serving");
    Ok(())
}

/// S4: an owner that is deposed while it is busy stops by itself, so its successor need not win a race.
async fn write_until_refused(owner: Actor) -> Outcome {
    let (world, partition) = (&owner.cluster.world, owner.take_over(0).await?);
    owner.cues.give("owned");
    owner.cues.wait("taking").await;
    let deadline = world.now() + LATE;
    while owner.put(&partition, [KEY], b"busy").await.is_ok() {
        if world.now() > deadline {
            return Err("a deposed owner went on appending after its lease had ended".into());
        }
        sleep(LEASE / 20).await;
    }
    Ok(())
}

async fn take_over_slowly(successor: Actor) -> Outcome {
    successor.cues.wait("owned").await;
    successor.arm(Step::SendSegmentSwap, 0, Effect::Delay(2 * LATE));
    successor.cues.give("taking");
    successor.take_over(0).await.map(drop)
}

/// S15: a log ends on a memory node that is rolled back. Its owner cannot reach that node to object, but can
/// reach the home, and hands over to a worker that has admitted the old copy.
async fn give_after_a_rollback(giver: Actor) -> Outcome {
    let (cluster, world, partition) = (&giver.cluster, &giver.cluster.world, giver.take_over(0).await?);
    giver.spill(&partition).await?;
    giver.put(&partition, [KEY], b"old").await?;
    let node = cluster.memory_nodes().swap_remove(1);
    let old_copy = node.drive.platters.borrow().clone();
    giver.put(&partition, [KEY], b"new").await?;
    world.network.cut(world, giver.machine, node.machine, LATE);
    cluster.replace_disk(&node, old_copy);
    giver.cues.give("rolled back");
    if let Ok(receiver) = partition.await_offer(now() + LATE).await {
        _ = partition.hand_over(Some(receiver)).await;
    }
    Ok(())
}

async fn receive_a_short_log(receiver: Actor) -> Outcome {
    receiver.cues.wait("rolled back").await;
    let read = async || {
        let offering = receiver.site.prepare_offer(0, |bytes| bytes).await?;
        receiver.get(&*offering.receive(now() + LATE, || true).await?, KEY).await
    };
    // The memory node takes a moment to start.
    sleep(LEASE / 20).await;
    match read().await {
        Ok(value) if value.as_deref() != Some(b"new") => {
            Err(format!("a rolled-back log gave {value:?}").into())
        }
        _ => Ok(()),
    }
}

/// S15: a home is rolled back, and its owner is cut off from it or from the keeper throughout a takeover. The
/// other must carry the owner's word to the heir.
async fn witness_from_afar(owner: Actor) -> Outcome {
    let (cluster, world, partition) = (&owner.cluster, &owner.cluster.world, owner.take_over(0).await?);
    owner.put(&partition, [KEY], b"old").await?;
    sleep(world.dice.millis(2000..=3000)).await;
    let home = cluster.memory_nodes().swap_remove(0);
    if world.dice.one_in(2) {
        // The notes are then still being left to the witnesses of the run before.
        home.kill(world, Death::Kill);
        cluster.supervise();
        sleep(world.dice.millis(100..=900)).await;
    }
    let old_copy = home.drive.platters.borrow().clone();
    owner.put(&partition, [KEY], b"new").await?;
    let keeper = owner.memory_machine(1);
    let unreachable = world.dice.pick(&[home.machine, home.machine, keeper]);
    world.network.cut(world, owner.machine, unreachable, 3 * LATE);
    if world.dice.one_in(2) {
        world.network.stall_connections(world, owner.machine, keeper, 3 * LATE);
    }
    cluster.replace_disk(&home, old_copy);
    owner.cues.give("rolled back");
    owner.cues.wait("read").await;
    Ok(())
}

async fn take_over_an_old_copy(heir: Actor) -> Outcome {
    heir.cues.wait("rolled back").await;
    sleep(LEASE / 20).await;
    let read = async || Outcome::Ok(heir.get(&*heir.take_over(0).await?, KEY).await?);
    // A takeover whose CAS is unsettled waits for the right disk.
    let value = timeout(2 * LATE, read()).await;
    heir.cues.give("read");
    match value {
        Some(Ok(value)) => Err(format!("a rolled-back home gave {value:?}").into()),
        _ => Ok(()),
    }
}
