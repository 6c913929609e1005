//! Drills of S15: the only witness of a rollback cannot object to it, and the next owner must still hear of it.

use tenure_host::{now, sleep, timeout};

use super::actor::{Actor, Outcome};
use super::{KEY, LATE, LEASE};
use crate::world::Death;

/// S15: a log ends on a memory node that is rolled back. Its owner cannot reach that node to object, but can
/// reach the home, and hands over to a worker that has admitted the old copy.
pub async fn give_after_a_rollback(giver: Actor) -> Outcome {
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

pub async fn receive_a_short_log(receiver: Actor) -> Outcome {
    receiver.cues.wait("rolled back").await;
    let read = async || {
        let offering = receiver.site.prepare_offer(0).await?;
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
pub async fn witness_from_afar(owner: Actor) -> Outcome {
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

pub async fn take_over_an_old_copy(heir: Actor) -> Outcome {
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
