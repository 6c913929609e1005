//! Drills of S15's way forward: after `accept-loss` the pool is sound, and stays so.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::sleep;
use tenure_pool::MemberId;

use super::actor::{Actor, Cues, Outcome};
use super::{KEY, SEGMENT_BYTES};
use crate::scenario::cluster::Cluster;
use crate::world::Death;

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
