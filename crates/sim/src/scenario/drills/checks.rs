//! C84: a check beside an owner finds no damage, since there is none.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use tenure_host::sleep;
use tenure_partition::check;

use super::actor::Outcome;
use super::puppet::Puppet;
use super::{KEY, SEGMENT_BYTES};
use crate::scenario::cluster::Cluster;
use crate::world::{Effect, Step, Trap};

const ROUNDS: usize = 6;
/// By then one copy has the batch, and the owner has yet to give up on the other.
const IN_FLIGHT: Duration = Duration::from_millis(20);
const STALL: Duration = Duration::from_millis(400);

/// A batch that spans segments reaches one copy. The check follows its links, and the owner then cuts and frees them.
pub async fn check_beside_a_cut(cluster: &Rc<Cluster>) -> Outcome {
    let (world, owner) = (&cluster.world, Puppet::owner(cluster).await?);
    let checker = Puppet::start(cluster).await?;
    for _ in 0..ROUNDS {
        let nodes = cluster.memory_nodes();
        let checking = async {
            sleep(IN_FLIGHT).await;
            let (machines, spared) = (vec![checker.process.machine], world.dice.between(2..=12));
            world.arm(Trap {
                machines,
                step: Step::SendSegmentRead,
                spared,
                effect: Effect::PauseProcess(STALL),
            });
            let checked = checker.order(async |stage| {
                assert_eq!(check(&stage.actor.pool).await?.problems, [""; 0]);
                Ok(())
            });
            checked.await
        };
        // This has the next segment claimed, so that the batch after it need not wait for that.
        owner.put(KEY, &[1; SEGMENT_BYTES as usize * 2 / 3]).await?;
        sleep(STALL).await;
        world.network.cut(world, owner.process.machine, nodes[world.dice.below(2)].machine, STALL);
        let (written, checked) = join(owner.put(KEY, &[2; SEGMENT_BYTES as usize * 2 / 3]), checking).await;
        written.and(Ok(checked?))?;
        sleep(4 * STALL).await;
    }
    Ok(())
}
