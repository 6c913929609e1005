//! C22: a pool that holds more than it should refuses the puts that its cleaner cannot keep up with.
//!
//! Such a pool is never quite full, since each put makes garbage, and a little always trickles back. If every put waited its
//! turn for that, all that clients had sent behind them would wait too, reads included.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{hooks, now};
use tenure_pool::MemberId;

use super::Space;
use super::holdings::Holdings;
use crate::Error;

/// Of the segments in reach, in live records. The sizing rule keeps below it, and there a flood of puts is only slowed.
const OVERFULL: f32 = 0.87;
/// A batch in a tight pool needs no more, unless it is one large write. That takes long to find room in any pool.
const USUAL_SEGMENTS: usize = 3;

impl Space {
    /// For puts that have `waited` for `count` segments on `pair`.
    pub(super) fn should_shed(self: &Rc<Self>, waited: Duration, count: usize, pair: &[MemberId]) -> bool {
        let is_late = self.room(pair).patience.is_some_and(|patience| waited >= patience);
        is_late && count <= USUAL_SEGMENTS && self.is_overfull()
    }

    /// Puts are then refused at once, until a pair is seen to have room.
    pub(super) fn refuse_puts(&self) -> Error {
        hooks::probe("space: the pool was full");
        self.accounts.borrow_mut().refused_at = Some(now());
        self.full.set(true);
        Error::Full
    }

    /// This worker's own segments only raise the suspicion. Idle owners may have yet to clean theirs.
    fn is_overfull(self: &Rc<Self>) -> bool {
        let own = self.own_holdings(0);
        self.live_share(&own) > OVERFULL
            && self.others_holdings().is_some_and(|others| self.live_share(&own.beside(&others)) > OVERFULL)
    }

    /// Of the members that have the `holdings`, if all their segments in use are as full.
    fn live_share(&self, holdings: &Holdings) -> f32 {
        holdings.density(|member| {
            1.0 - self.free_share(member)
                - self.quota(member).total as f32 / self.segments.pool.segment_count(member) as f32
        })
    }
}

#[cfg(test)]
mod tests {
    use tenure_host::sleep;
    use tenure_pool::{Leases, Options};

    use super::*;
    use crate::segments::RETRY_PAUSE;
    use crate::space::testing::with_pool;
    use crate::{Partition, Site, Value, Write};

    const POOL_BYTES: u32 = 64 << 20;
    const VALUE: &[u8] = &[b'v'; 1000];
    const BATCH: u32 = 50;

    async fn write(
        partition: &Rc<Partition>,
        keys: impl Iterator<Item = u32>,
        value: Option<&[u8]>,
    ) -> Result<(), Error> {
        let writes = Vec::from_iter(keys.map(u32::to_be_bytes).map(|key| Write {
            key: key[..].into(),
            hash: partition.site.hash(&key),
            value: value.map(|value| Value { kind: 0, deadline_ms: None, bytes: value.to_vec().into() }),
        }));
        partition.append(&writes, Duration::from_secs(60), |_| false).await?;
        if partition.tail_urgency().is_due() { partition.cycle().await } else { Ok(()) }
    }

    /// One owner writes 60% of a pool, deletes one key in `stride` and falls idle. The other fills the rest.
    fn assert_verdict(stride: usize, is_overfull: bool) {
        let options = Options { partitions: Some(2), ..Options::default() };
        with_pool(POOL_BYTES.into(), options, async move |pool, member| {
            let own = async |id: u16| {
                let leases = Leases::new(pool.clone());
                leases.set_cell(id.into());
                Site::new(pool.clone(), leases).take_over(id, 0).await.unwrap()
            };
            let (idle, busy, keys) = (own(0).await, own(1).await, POOL_BYTES / 1700);
            for first in (0..keys).step_by(BATCH as usize) {
                write(&idle, first..first + BATCH, Some(VALUE)).await.unwrap();
            }
            write(&idle, (0..keys).step_by(stride), None).await.unwrap();
            idle.cycle().await.unwrap();
            let mut first = 0;
            while write(&busy, first..first + BATCH, Some(VALUE)).await.is_ok() {
                first += BATCH;
            }

            let space = &busy.site.space;
            space.survey(member, u32::MAX).await.unwrap();
            assert!(space.live_share(&space.own_holdings(0)) > OVERFULL);
            while space.others_holdings().is_none() {
                sleep(RETRY_PAUSE).await;
            }
            assert_eq!(space.is_overfull(), is_overfull);
        });
    }

    #[test]
    fn a_pool_is_not_overfull_while_another_owner_has_garbage() {
        assert_verdict(3, false);
    }

    #[test]
    fn a_pool_is_overfull_once_every_owners_segments_are_live() {
        assert_verdict(usize::MAX, true);
    }
}
