//! C32: the copies that a repair has yet to make count as used space, so that puts are refused before it runs out of room.
//!
//! While room is held, the cleaner works as in a full pool, and puts get only their share of what that frees.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, now};

use super::Space;

/// Of the segments outside the reserves. The rest is for the errors of samples, and for members that fill unevenly.
const MOST_USED: f32 = 0.85;
/// With less in live records, the repair frees enough garbage as it goes.
const MOST_LIVE: f32 = 0.7;
const DENSITY_LIFE: Duration = Duration::from_millis(500);

/// The share of the segments in use that may be live, and until when that holds. `None` while no repair is owed room.
#[derive(Default)]
pub(super) struct Density(Cell<Option<(f32, Instant)>>);

impl Space {
    pub(super) fn holds_room(&self) -> bool {
        let owed = self.segments.pool.owed_share();
        owed > 0.0 && {
            let used = self.used_share_with(owed);
            used > MOST_USED && used * self.density.0.get().map_or(1.0, |(density, _)| density) > MOST_LIVE
        }
    }

    /// Over the members that this worker has sampled.
    fn used_share_with(&self, owed: f32) -> f32 {
        let pool = &self.segments.pool;
        let (mut usable, mut left) = (0.0, 0.0);
        for member in pool.members().into_iter().filter(|&member| self.is_usable(member)) {
            let Some(free) = self.sampled_free_share(member).map(|_| self.samples(member).free_share_now())
            else {
                continue;
            };
            let segments = pool.segment_count(member) as f32;
            usable += segments - self.quota(member).total as f32;
            left += segments * (free - owed);
        }
        if usable > 0.0 { 1.0 - left / usable } else { 0.0 }
    }

    /// It reads the partitions' logs, so it is no part of the verdict, which those ask for while they change.
    /// A log counts as all live, since a flood of new keys leaves it so.
    pub(super) fn measure_density(&self) {
        if self.segments.pool.owed_share() == 0.0 {
            self.density.0.take();
        } else if self.density.0.get().is_none_or(|(_, until)| until <= now()) {
            let own = self.own_holdings(self.segments.geometry.segment_bytes as u32);
            let density = if own.is_empty() { 1.0 } else { own.density(|_| 1.0) };
            self.density.0.set(Some((density, now() + DENSITY_LIFE)));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use tenure_host::os::block_on;
    use tenure_host::{sleep, timeout};
    use tenure_memory::testing::TestNode;
    use tenure_pool::{Options, Pool, init};
    use tenure_verbs::Secrets;

    use super::*;
    use crate::Error;
    use crate::segments::{RETRY_PAUSE, Segments};
    use crate::space::Purpose;
    use crate::space::testing::CLAIMANT;

    const SIZE: u64 = 16 << 20;
    const PATIENCE: Duration = Duration::from_secs(60);

    #[test]
    fn puts_leave_the_room_that_a_repair_is_owed_until_it_ends() {
        let nodes = [(); 3].map(|()| TestNode::start(SIZE));
        let (addresses, secrets) =
            (nodes.each_ref().map(|node| node.address().to_string()), Secrets::default());
        let test = async move {
            init(&addresses, &secrets, &Options::default(), crate::found_member).await.unwrap();
            let pool = Pool::open(&addresses, &secrets).await.unwrap();
            let space = Space::start(Rc::new(Segments::new(pool.clone())));
            let claim =
                async |purpose| space.claim_for_log(CLAIMANT, purpose, 1, now() + PATIENCE).await.map(drop);
            assert_eq!(claim(Purpose::Puts).await, Ok(()));

            pool.hold_room(3 * SIZE).await.unwrap();
            while pool.owed_share() == 0.0 {
                sleep(RETRY_PAUSE).await;
            }
            assert_eq!(claim(Purpose::Puts).await, Err(Error::Full));
            assert_eq!(space.claim_anywhere(CLAIMANT, 1).await.len(), 1);

            pool.end_repair(None).await.unwrap();
            while space.is_full() {
                sleep(RETRY_PAUSE).await;
            }
            assert_eq!(claim(Purpose::Puts).await, Ok(()));
        };
        block_on(async move { timeout(PATIENCE, test).await }).unwrap().unwrap();
    }
}
