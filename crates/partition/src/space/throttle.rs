//! Keeping puts from outrunning the cleaner (S10).
//!
//! If puts took the last free segments, every cycle would have to queue for the reserve, and cleaning would
//! be slowest just when it is needed most. So once space is tight, a worker whose cleaning is paying off
//! claims for puts only half of the segments that this has given back.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::lock::Mutex;
use tenure_host::{Instant, Signal, hooks, now, sleep, timeout};
use tenure_pool::{MemberId, PartitionId};

use super::{Claimant, Claimed, Room, Space};
use crate::Error;
use crate::format::place::Segment;
use crate::format::reserve::Quota;
use crate::segments::RETRY_PAUSE;

/// Puts this near their deadline take a segment from any memory node.
const LAST_RESORT: Duration = Duration::from_millis(700);

/// What a log needs a segment for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Puts,
    /// Deletes, or a small batch that an heir appends again. These may use the reserve.
    Relief,
    /// S182: values that are stored again with another deadline, where puts get no room. These may use part of the reserve.
    Renewal,
    /// A large batch that an heir appends again. It takes only free segments, and is not rationed.
    Settling,
}

impl Purpose {
    /// Whether it waits for checkpoints to keep up, and for room for them.
    pub fn is_paced(self) -> bool {
        matches!(self, Purpose::Puts | Purpose::Renewal)
    }
}

/// A whole bundle, for the cycle that turns deletes into free space. T10: and room for its checkpoint to grow, as each
/// borrowed segment that stays lengthens the manifest.
pub(super) fn left_by_relief(quota: Quota) -> usize {
    quota.bundle + quota.survivors / 2
}

/// S182: three quarters of the room for deletes as well. A first deadline lengthens a record, and no cleaning repays that.
fn left_by_renewals(quota: Quota) -> usize {
    if hooks::sabotaged("S182") {
        left_by_relief(quota)
    } else {
        quota.total - (quota.total - left_by_relief(quota)) / 4
    }
}

#[derive(Default)]
pub(super) struct Throttle {
    gained: Signal,
    /// Partitions that have to wait take turns, so that none starves.
    queue: Mutex<()>,
}

impl Throttle {
    pub fn wake(&self) {
        self.gained.notify();
    }
}

/// Held by a cycle that is about to free more than it takes.
pub(crate) struct Promise(Rc<Space>);

impl Drop for Promise {
    fn drop(&mut self) {
        self.0.accounts.borrow_mut().note_end_of_promise(now());
    }
}

impl Space {
    pub fn promise_room(self: &Rc<Self>) -> Promise {
        self.accounts.borrow_mut().note_promise(now());
        self.throttle.wake();
        Promise(self.clone())
    }

    /// A cycle has `taken` some segments, and `freed` others. Room on a member that is away is no gain.
    pub fn note_exchange(&self, taken: impl Iterator<Item = Segment>, freed: &[Segment]) {
        let freed =
            freed.iter().flat_map(|segment| segment.members()).filter(|&member| self.is_usable(member));
        let gain = freed.count().saturating_sub(taken.flat_map(Segment::members).count());
        if gain > 0 {
            self.accounts.borrow_mut().note_gain(gain.div_ceil(self.copies()), now());
            self.throttle.wake();
        }
    }

    /// A batch of puts has `gained` some of the segments that it `wanted`. Fails if it should give up.
    pub fn note_claim(&self, wanted: usize, gained: usize) -> Result<(), Error> {
        self.accounts.borrow_mut().note_claim(wanted, gained, now());
        let Some(began) = self.accounts.borrow().shortage_began(now()) else { return Ok(()) };
        let room = self.room_in_pool();
        if !room.is_held && self.allow_one_zone_after(began.elapsed()) {
            return Ok(());
        }
        if gained == 0 && room.is_hopeless { Err(self.refuse_puts()) } else { Ok(()) }
    }

    /// Puts are waiting for a cycle.
    pub fn note_wait(&self) {
        self.accounts.borrow_mut().waited_at = Some(now());
    }

    /// For one that lags: whether puts have come to need the garbage there.
    pub fn is_worth_a_wait(&self, member: MemberId) -> bool {
        let room = self.room_on(member);
        room.had_lasting_shortage
            && room.is_starved
            && self.is_usable(member)
            && !self.segments.pool.is_out_of_service(member)
    }

    /// How many of `count` segments puts may have now. Credit is not saved up while they may have all.
    fn ration(&self, room: Room, count: usize) -> usize {
        if room.ration.is_none() {
            self.accounts.borrow_mut().credit = 0;
        }
        count.min(room.ration.unwrap_or(count))
    }

    /// Up to `count` segments, if puts may have them now.
    pub async fn try_claim_for_puts(
        self: &Rc<Self>,
        claimant: Claimant,
        count: usize,
        is_last_resort: bool,
    ) -> Vec<Claimed> {
        let room = self.room(&self.best_pair(claimant.partition).unwrap_or_default());
        let count = self.ration(room, count);
        if room.ration.is_some() {
            hooks::probe("space: puts were rationed");
            self.accounts.borrow_mut().credit -= count;
        }
        match room.cleaning_pays && !is_last_resort {
            true => self.claim_nearby(claimant, count).await,
            false => self.claim_anywhere(claimant, count).await,
        }
    }

    /// Segments on one pair: all `count`, or for puts at least one.
    pub async fn claim_for_log(
        self: &Rc<Self>,
        claimant: Claimant,
        purpose: Purpose,
        count: usize,
        deadline: Instant,
    ) -> Result<Vec<Claimed>, Error> {
        let began = now();
        let claimed = match purpose {
            Purpose::Puts => self.claim_for_puts(claimant, count, deadline).await,
            Purpose::Relief => self.claim_all(claimant, count, deadline, left_by_relief).await,
            Purpose::Renewal => {
                let claiming =
                    self.claim_all(claimant, count, self.renewal_deadline(deadline), left_by_renewals);
                claiming.await.map_err(|_| self.refuse_renewals(claimant.partition))
            }
            Purpose::Settling => self.claim_all(claimant, count, deadline, |_| usize::MAX).await,
        };
        self.segments.counters.time_awaiting_room.update(|total| total + began.elapsed());
        claimed.map_err(|error| self.explain(claimant.partition, error))
    }

    /// S182: before renewals go into a segment that deletes may have borrowed, which `borrowed` gives while there is one.
    pub async fn await_leave_to_renew(
        &self,
        partition: PartitionId,
        borrowed: impl Fn() -> Option<Segment>,
        deadline: Instant,
    ) -> Result<(), Error> {
        let deadline = self.renewal_deadline(deadline);
        while let Some(segment) = borrowed() {
            let members = segment.members().into_iter().filter(|&member| self.is_fit(member));
            if !join_all(members.map(|member| self.lists_enough(member, 0, left_by_renewals)))
                .await
                .contains(&false)
            {
                break;
            }
            if now() >= deadline {
                return Err(self.refuse_renewals(partition));
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    fn renewal_deadline(&self, deadline: Instant) -> Instant {
        if self.room(&[]).is_hopeless_to_renew { now() } else { deadline }
    }

    fn refuse_renewals(&self, partition: PartitionId) -> Error {
        let error = self.explain(partition, Error::NO_ROOM);
        if error != Error::NO_ROOM {
            return error;
        }
        hooks::probe("space: renewals had used their part of the reserve");
        self.accounts.borrow_mut().renewal_refused_at = Some(now());
        self.refuse_puts()
    }

    /// A wait for segments also runs out if the memory nodes are away, or too slow.
    pub(super) fn explain(&self, partition: PartitionId, error: Error) -> Error {
        let is_slow = error == Error::NO_ROOM && !self.room(&self.preferred_members(partition)).is_short();
        self.lack_of_pair(partition).unwrap_or(if is_slow { Error::SLOW_POOL } else { error })
    }

    async fn claim_all(
        self: &Rc<Self>,
        claimant: Claimant,
        count: usize,
        deadline: Instant,
        leave: fn(Quota) -> usize,
    ) -> Result<Vec<Claimed>, Error> {
        let began = now();
        loop {
            let claimed = self.claim_anywhere(claimant, count).await;
            if claimed.len() == count {
                return Ok(claimed);
            }
            drop(claimed);
            if let Some(claimed) =
                self.claim_from_any_reserve(claimant, count, |_, _, quota| leave(quota)).await
            {
                return Ok(claimed);
            }
            if now() >= deadline {
                return Err(Error::NO_ROOM);
            }
            let gained_at = self.accounts.borrow().gained_at;
            self.allow_one_zone_after(began.max(gained_at.unwrap_or(began)).elapsed());
            sleep(RETRY_PAUSE).await;
        }
    }

    /// After [`Error::Full`], puts are refused at once until a pair is seen to have room.
    async fn claim_for_puts(
        self: &Rc<Self>,
        claimant: Claimant,
        count: usize,
        deadline: Instant,
    ) -> Result<Vec<Claimed>, Error> {
        let (throttle, began) = (&self.throttle, now());
        let mut turn = None;
        while now() < deadline {
            let Some(pair) = self.best_pair(claimant.partition) else {
                turn = None;
                sleep(RETRY_PAUSE).await;
                continue;
            };
            if turn.is_some() || throttle.queue.try_lock().is_some() {
                // The next in turn waits for a search, but not for the commit of a claim.
                let at_hand =
                    pair.iter().map(|&member| self.knowledge(member).candidates.borrow().len()).min();
                if (1..=at_hand.unwrap_or(0)).contains(&self.ration(self.room(&pair), count)) {
                    turn = None;
                }
                let claimed = self.try_claim_for_puts(claimant, count, deadline < now() + LAST_RESORT).await;
                if !claimed.is_empty() {
                    return Ok(claimed);
                }
                self.note_claim(count, 0)?;
            }
            if self.should_shed(began.elapsed(), count, &pair) && !self.has_room_afar(claimant.partition) {
                return Err(self.refuse_puts());
            }
            hooks::probe("space: puts waited for the cleaner");
            self.note_wait();
            match turn {
                Some(_) => _ = timeout(RETRY_PAUSE, throttle.gained.notified()).await,
                None => turn = timeout(deadline - now(), throttle.queue.lock()).await,
            }
        }
        Err(Error::NO_ROOM)
    }
}

#[cfg(test)]
mod tests {
    use tenure_host::os::block_on;
    use tenure_memory::testing::TestNode;
    use tenure_pool::{Health, Lane, Options, Pool, init};
    use tenure_verbs::Secrets;

    use super::*;
    use crate::segments::Segments;
    use crate::space::testing::{CLAIMANT, with_space};

    #[test]
    fn while_a_member_is_away_a_long_pause_of_cleaning_is_no_full_pool() {
        /// The longest that was measured, with garbage left.
        const PAUSE: Duration = Duration::from_millis(1600);
        let mut nodes = [(); 3].map(|()| TestNode::start(16 << 20));
        let (addresses, secrets) =
            (nodes.each_ref().map(|node| node.address().to_string()), Secrets::default());
        let test = async move {
            init(&addresses, &secrets, &Options::default(), crate::found_member).await.unwrap();
            let pool = Pool::open(&addresses, &secrets).await.unwrap();
            let space = Space::start(Rc::new(Segments::new(pool.clone())));
            nodes[2].stop();
            while pool.read(MemberId(2), Lane::Request, 0, 1).await.is_ok()
                || pool.health(MemberId(2)) == Health::Sound
            {}
            let began = now();
            while space.note_claim(1, 0).is_ok() {
                assert!(began.elapsed() < 5 * PAUSE, "the pool is never called full");
                space.knowledge(MemberId(0)).exhausted_at.set(Some(now()));
                sleep(RETRY_PAUSE).await;
            }
            assert!(began.elapsed() > PAUSE, "called full after {:?}", began.elapsed());
        };
        block_on(test).unwrap();
    }

    #[test]
    fn a_claim_that_runs_out_of_time_blames_space_only_if_that_is_short() {
        with_space(async |space, member| {
            space.survey(member, 1).await.unwrap();
            let late = async || space.claim_for_log(CLAIMANT, Purpose::Puts, 1, now()).await.err();
            assert_eq!(late().await, Some(Error::SLOW_POOL));
            space.knowledge(member).exhausted_at.set(Some(now()));
            assert_eq!(late().await, Some(Error::NO_ROOM));
        });
    }

    #[test]
    fn puts_need_no_credit_once_a_node_that_ran_out_has_recovered() {
        with_space(async |space, member| {
            space.survey(member, 1).await.unwrap();
            space.knowledge(member).exhausted_at.set(Some(now()));
            tenure_host::sleep(Duration::from_millis(60)).await;
            space.accounts.borrow_mut().note_gain(0, now());
            let claimed = space.try_claim_for_puts(CLAIMANT, 3, false).await;
            assert_eq!(claimed.len(), 3);
        });
    }
}
