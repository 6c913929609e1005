//! Keeping puts from outrunning the cleaner (S10).
//!
//! If puts took the last free segments, every cycle would have to queue for the reserve, and cleaning would
//! be slowest just when it is needed most. So once space is tight, a worker whose cleaning is paying off
//! claims only as many segments for puts as that has given back.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::lock::Mutex;
use tenure_host::{Instant, Signal, hooks, now, timeout};
use tenure_pool::MemberId;

use super::{Claimant, Claimed, Space};
use crate::Error;
use crate::segments::RETRY_PAUSE;

const TIGHT_FREE_SHARE: f32 = 0.02;
const MOST_CREDIT: usize = 128;
/// Cleaning that has gained nothing for this long is not waited for.
const STALE_GAIN: Duration = Duration::from_millis(300);
/// Puts this near their deadline take a segment from any memory node.
const LAST_RESORT: Duration = Duration::from_millis(700);
/// The pool is called full only when no put has had a segment, and no cycle a victim, for this long.
const HOPELESS: Duration = Duration::from_millis(900);

#[derive(Default)]
pub(super) struct Throttle {
    credit: Cell<usize>,
    gained: Signal,
    gained_at: Cell<Option<Instant>>,
    claimed_at: Cell<Option<Instant>>,
    /// Partitions that have to wait take turns, so that none starves.
    queue: Mutex<()>,
}

fn is_within(span: Duration, moment: &Cell<Option<Instant>>) -> bool {
    moment.get().is_some_and(|moment| moment.elapsed() < span)
}

impl Space {
    pub fn is_tight(&self, member: MemberId) -> bool {
        self.free_share(member) < TIGHT_FREE_SHARE || self.is_starved(member)
    }

    /// A cycle has freed this many segments more than it took, or is about to.
    pub fn note_gain(&self, segments: usize) {
        let throttle = &self.throttle;
        throttle.credit.update(|credit| (credit + segments).min(MOST_CREDIT));
        throttle.gained_at.set(Some(now()));
        throttle.gained.notify();
    }

    /// Up to `count` segments, if puts may have them now.
    pub async fn try_claim_for_puts(
        self: &Rc<Self>,
        claimant: Claimant,
        mut count: usize,
        is_last_resort: bool,
    ) -> Vec<Claimed> {
        let throttle = &self.throttle;
        let cleaning_pays = is_within(STALE_GAIN, &throttle.gained_at);
        if cleaning_pays && self.is_tight(self.preferred_members(claimant)[0]) {
            count = count.min(throttle.credit.get());
        }
        throttle.credit.update(|credit| credit.saturating_sub(count));
        let claimed = match cleaning_pays && !is_last_resort {
            true => self.claim_nearby(claimant, count).await,
            false => self.claim_anywhere(claimant, count).await,
        };
        if !claimed.is_empty() {
            throttle.claimed_at.set(Some(now()));
        }
        claimed
    }

    /// At least one segment and at most `count`. After [`Error::Full`], puts are refused at once until a free
    /// segment is seen.
    pub async fn claim_for_puts(
        self: &Rc<Self>,
        claimant: Claimant,
        count: usize,
        deadline: Instant,
    ) -> Result<Vec<Claimed>, Error> {
        let throttle = &self.throttle;
        let mut turn = None;
        while now() < deadline {
            if turn.is_some() || throttle.queue.try_lock().is_some() {
                let claimed = self.try_claim_for_puts(claimant, count, deadline < now() + LAST_RESORT).await;
                if !claimed.is_empty() {
                    return Ok(claimed);
                }
            }
            hooks::probe("space: puts waited for the cleaner");
            match turn {
                Some(_) => _ = timeout(RETRY_PAUSE, throttle.gained.notified()).await,
                None => turn = timeout(deadline - now(), throttle.queue.lock()).await,
            }
        }
        let is_starved = self.segments.pool.members().into_iter().any(|member| self.is_starved(member));
        if !is_starved
            || is_within(HOPELESS, &throttle.claimed_at)
            || is_within(HOPELESS, &throttle.gained_at)
        {
            return Err(Error::TimedOut("the cleaner to make room"));
        }
        hooks::probe("space: the pool was full");
        self.full.set(true);
        Err(Error::Full)
    }
}
