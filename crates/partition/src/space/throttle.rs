//! Keeping puts from outrunning the cleaner (S10).
//!
//! If puts took the last free segments, every cycle would have to queue for the reserve, and cleaning would
//! be slowest just when it is needed most. So once space is tight, a worker whose cleaning is paying off
//! claims for puts only half of the segments that this has given back.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::lock::Mutex;
use tenure_host::{Instant, Signal, hooks, now, sleep, timeout};
use tenure_pool::{Health, MemberId, PartitionId};

use super::{Claimant, Claimed, Space};
use crate::Error;
use crate::format::place::Segment;
use crate::format::reserve::Quota;
use crate::segments::RETRY_PAUSE;

/// The rest of what cleaning gains stays free, so that a flood of puts does not keep space tight.
const GAIN_PER_CREDIT: usize = 2;
const MOST_CREDIT: usize = 128;
/// Cleaning that has gained nothing for this long is not waited for.
const STALE_GAIN: Duration = Duration::from_millis(300);
/// Unless a cycle has victims. Cycles are slow just when disks or cores are, and puts would then take their room.
const STALE_PROMISE: Duration = Duration::from_secs(3);
/// Puts this near their deadline take a segment from any memory node.
const LAST_RESORT: Duration = Duration::from_millis(700);
/// The pool is called full when a [`Shortage`] has lasted this long. Until then another worker's cleaning may end it.
const HOPELESS: Duration = Duration::from_millis(900);
/// While a member is away, cycles queue for the reserve or wait to learn of its silence, so cleaning has longer pauses.
const HOPELESS_IN_OUTAGE: Duration = Duration::from_millis(1800);
/// After one has lasted this long, segments may go to far memory nodes for [`FAR_CLAIMS`]. It is well below
/// [`HOPELESS`], so that they are tried before the pool is called full.
const LASTING: Duration = Duration::from_millis(300);
const FAR_CLAIMS: Duration = Duration::from_secs(5);
/// One that no put has met for this long is over, for all this worker knows.
const STALE_SHORTAGE: Duration = Duration::from_secs(3);

/// What a log needs a segment for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Puts,
    /// Deletes, or a small batch that an heir appends again. These may use the reserve.
    Relief,
    /// A large one. It takes only free segments, and is not rationed.
    Settling,
}

/// A time in which puts have wanted segments and no batch has had all of its own, and no cycle has had a victim.
#[derive(Clone, Copy)]
struct Shortage {
    began: Instant,
    last_met: Instant,
}

#[derive(Default)]
pub(super) struct Throttle {
    credit: Cell<usize>,
    gained: Signal,
    gained_at: Cell<Option<Instant>>,
    /// How many [`Promise`]s there are.
    promises: Cell<usize>,
    /// When the last one ended.
    cleaned_at: Cell<Option<Instant>>,
    shortage: Cell<Option<Shortage>>,
    /// When a shortage was last found to be [`LASTING`].
    lasted_at: Cell<Option<Instant>>,
    /// Partitions that have to wait take turns, so that none starves.
    queue: Mutex<()>,
}

impl Throttle {
    pub fn wake(&self) {
        self.gained.notify();
    }

    fn shortage(&self) -> Option<Shortage> {
        self.shortage.get().filter(|shortage| shortage.last_met.elapsed() < STALE_SHORTAGE)
    }

    fn is_hopeless(&self, is_outage: bool) -> bool {
        let patience = if is_outage { HOPELESS_IN_OUTAGE } else { HOPELESS };
        self.shortage().is_some_and(|shortage| shortage.began.elapsed() >= patience)
    }

    /// For a batch that is waiting.
    fn note_claim(&self, wanted: usize, claimed: usize) {
        // Part is not enough: a batch that gives up frees the part that it had, and the next one takes that again.
        let began = self.shortage().map_or(now(), |shortage| shortage.began);
        if claimed < wanted && began.elapsed() >= LASTING {
            self.lasted_at.set(Some(now()));
        }
        self.shortage.set((claimed < wanted).then_some(Shortage { began, last_met: now() }));
    }
}

/// Held by a cycle that is about to free more than it takes.
pub(crate) struct Promise(Rc<Space>);

impl Drop for Promise {
    fn drop(&mut self) {
        self.0.throttle.promises.update(|count| count - 1);
        self.0.throttle.cleaned_at.set(Some(now()));
    }
}

impl Space {
    pub fn promise_room(self: &Rc<Self>) -> Promise {
        self.throttle.promises.update(|count| count + 1);
        self.note_gain(0);
        Promise(self.clone())
    }

    pub fn is_any_tight(&self, members: &[MemberId]) -> bool {
        members.iter().any(|&member| self.is_tight(member))
    }

    pub fn is_any_starved(&self) -> bool {
        self.segments.pool.members().into_iter().any(|member| self.is_starved(member))
    }

    /// A cycle has `taken` some segments, and `freed` others. Room on a member that is away is no gain.
    pub fn note_exchange(&self, taken: impl Iterator<Item = Segment>, freed: &[Segment]) {
        let freed =
            freed.iter().flat_map(|segment| segment.members()).filter(|&member| self.is_usable(member));
        let gain = freed.count().saturating_sub(taken.flat_map(Segment::members).count());
        if gain > 0 {
            self.note_gain(gain.div_ceil(self.copies()));
        }
    }

    /// A cycle has freed this many segments more than it took, or is about to.
    pub fn note_gain(&self, segments: usize) {
        let throttle = &self.throttle;
        throttle.credit.update(|credit| (credit + segments.div_ceil(GAIN_PER_CREDIT)).min(MOST_CREDIT));
        throttle.gained_at.set(Some(now()));
        throttle.shortage.set(None);
        throttle.gained.notify();
    }

    /// A batch of puts has `gained` some of the segments that it `wanted`. Fails if it should give up.
    pub fn note_claim(&self, wanted: usize, gained: usize) -> Result<(), Error> {
        self.throttle.note_claim(wanted, gained);
        let is_held = self.holds_room();
        if !is_held
            && self
                .throttle
                .shortage()
                .is_some_and(|shortage| self.note_fruitless_wait(shortage.began.elapsed()))
        {
            return Ok(());
        }
        if gained == 0
            && !self.cleaning_pays()
            && self.throttle.is_hopeless(self.has_ailing_member())
            && (is_held || self.is_any_starved())
        {
            return Err(self.refuse_puts());
        }
        Ok(())
    }

    pub(super) fn had_lasting_shortage(&self) -> bool {
        self.throttle.lasted_at.get().is_some_and(|then| then.elapsed() < FAR_CLAIMS)
    }

    /// For one that lags: whether puts have come to need the garbage there.
    pub fn is_worth_a_wait(&self, member: MemberId) -> bool {
        self.had_lasting_shortage()
            && self.is_starved(member)
            && self.is_usable(member)
            && !self.segments.pool.is_out_of_service(member)
    }

    fn has_ailing_member(&self) -> bool {
        let pool = &self.segments.pool;
        pool.members().into_iter().any(|member| pool.health(member) != Health::Sound)
    }

    fn cleaning_pays(&self) -> bool {
        self.has_gained_within(if self.throttle.promises.get() > 0 { STALE_PROMISE } else { STALE_GAIN })
    }

    /// By copying out of victims. Any cycle may free a segment or two.
    pub(super) fn has_cleaned_within(&self, time: Duration) -> bool {
        self.has_gained_within(time)
            && self.throttle.cleaned_at.get().is_some_and(|then| then.elapsed() < time)
    }

    fn has_gained_within(&self, time: Duration) -> bool {
        self.throttle.gained_at.get().is_some_and(|then| then.elapsed() < time)
    }

    /// How many of `count` segments puts may have now.
    fn ration(&self, pair: &[MemberId], count: usize) -> usize {
        match self.cleaning_pays() && self.is_any_tight(pair) || self.holds_room() {
            true => count.min(self.throttle.credit.get()),
            false => {
                self.throttle.credit.set(0);
                count
            }
        }
    }

    /// Up to `count` segments, if puts may have them now.
    pub async fn try_claim_for_puts(
        self: &Rc<Self>,
        claimant: Claimant,
        count: usize,
        is_last_resort: bool,
    ) -> Vec<Claimed> {
        let count = self.ration(&self.best_pair(claimant.partition).unwrap_or_default(), count);
        self.throttle.credit.update(|credit| credit.saturating_sub(count));
        match self.cleaning_pays() && !is_last_resort {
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
            // A whole bundle is left, for the cycle that turns deletes into free space. T10: so is room for its
            // checkpoint to grow, as each borrowed segment that stays lengthens the manifest.
            Purpose::Relief => {
                self.claim_all(claimant, count, deadline, |quota| quota.bundle + quota.survivors / 2).await
            }
            Purpose::Settling => self.claim_all(claimant, count, deadline, |_| usize::MAX).await,
        };
        self.segments.counters.time_awaiting_room.update(|total| total + began.elapsed());
        claimed.map_err(|error| self.explain(claimant.partition, error))
    }

    /// A wait for segments also runs out if the memory nodes are away, or too slow.
    pub(super) fn explain(&self, partition: PartitionId, error: Error) -> Error {
        let is_short = |member| self.is_tight(member) || self.is_starved(member);
        let is_slow = error == Error::NO_ROOM && !self.preferred_members(partition).into_iter().any(is_short);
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
            self.note_fruitless_wait(began.max(self.throttle.gained_at.get().unwrap_or(began)).elapsed());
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
                if (1..=at_hand.unwrap_or(0)).contains(&self.ration(&pair, count)) {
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
    use tenure_pool::{Lane, Options, Pool, init};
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
            while pool.read(MemberId(2), Lane::Request, 0, 1).await.is_ok() || !space.has_ailing_member() {}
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
    fn a_slow_cycle_keeps_its_room_from_puts_and_is_no_full_pool() {
        with_space(async |space, member| {
            let (began, promise) = (now(), space.promise_room());
            sleep(HOPELESS).await;
            space.throttle.shortage.set(Some(Shortage { began, last_met: now() }));
            space.knowledge(member).exhausted_at.set(Some(now() + STALE_PROMISE));
            let verdicts = (space.ration(&[member], 3), space.note_claim(1, 0));
            assert!(verdicts == (0, Ok(())) || began.elapsed() >= STALE_PROMISE, "{verdicts:?}");
            drop(promise);
            assert_eq!((space.ration(&[member], 3), space.note_claim(1, 0)), (3, Err(Error::Full)));
        });
    }

    #[test]
    fn puts_need_no_credit_once_a_node_that_ran_out_has_recovered() {
        with_space(async |space, member| {
            space.survey(member, 1).await.unwrap();
            space.knowledge(member).exhausted_at.set(Some(now()));
            tenure_host::sleep(Duration::from_millis(60)).await;
            space.note_gain(0);
            let claimed = space.try_claim_for_puts(CLAIMANT, 3, false).await;
            assert_eq!(claimed.len(), 3);
        });
    }
}
