//! The last resort: taking a partition that clients want, and that no plan has rescued.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::timeout;

use crate::board::cell::Mark;
use crate::board::silence::Hearing;
use crate::control::Shared;
use crate::ticker::BEAT;
use crate::{PartitionId, board};

const SILENCE: Duration = Duration::from_secs(2);

/// Watches the partition's owner. Returns the root's epoch if the owner stays silent, and `None` as soon as
/// it beats, the root changes, or either cannot be read.
pub async fn keep(shared: &Rc<Shared>, partition: PartitionId) -> Option<u32> {
    let (pool, heartbeat) = (&shared.pool, &shared.heartbeat);
    let claim = shared.claim(partition).await?;
    let cell = claim.owner.map(|lease| lease.word).filter(|&cell| cell < pool.layout().cells);
    let mut first: Option<Hearing> = None;
    loop {
        heartbeat.needs_clock.set(true);
        let (mut mark, mut witnessed) = (Mark::default(), None);
        for member in pool.board_members() {
            let time = heartbeat.witness(member, false).await;
            if let Some(Ok(copy)) = timeout(BEAT, board::read_one(pool, member, cell.unwrap_or(0))).await {
                mark = mark.max(cell.map_or(mark, |_| copy.mark()));
                witnessed = witnessed.max(Some(time));
            }
        }
        let hearing = first.get_or_insert(Hearing::new(mark, heartbeat.time()));
        if hearing.observe(mark, heartbeat.time()) || shared.claim(partition).await?.epoch != claim.epoch {
            return None;
        }
        if hearing.silence_until(witnessed?) >= SILENCE {
            return Some(claim.epoch);
        }
        shared.ticker.next(BEAT).await;
    }
}
