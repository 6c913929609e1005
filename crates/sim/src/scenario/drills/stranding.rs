//! A drill of S9: however many frees are cut short, under 1% of a memory node is stranded.

use std::time::Duration;

use tenure_host::sleep;

use super::KEY;
use super::actor::{Actor, BULKY_VALUE, Outcome};
use crate::world::{Effect, Step};

pub const SEGMENTS: u32 = 16_384;
const ROUNDS: usize = 1000;
const NEVER: Duration = Duration::from_secs(1_000_000);

/// Each round loses the next frame that holds a write, as a crash would.
pub async fn lose_every_write(owner: Actor) -> Outcome {
    let partition = owner.take_over(0).await?;
    for _ in 0..ROUNDS {
        if !owner.cluster.world.is_armed() {
            owner.arm(Step::SendWipe, 0, Effect::Strand(NEVER));
        }
        owner.put(&partition, KEY..KEY + 4, &BULKY_VALUE).await?;
        partition.cycle().await?;
        sleep(Duration::from_millis(50)).await;
    }
    let report = tenure_partition::check(&owner.cluster.open_pool().await?).await?;
    let space = report.space.values().next().ok_or("the check found no memory node")?;
    if space.stranded == 0 || space.stranded * 100 >= space.total || space.free * 100 < space.total * 95 {
        return Err(format!("after {ROUNDS} rounds: {space:?}").into());
    }
    Ok(())
}
