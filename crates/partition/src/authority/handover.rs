//! C5: passing a partition between live workers. The receiver posts an offer beside each seat, and the giver, once it
//! has stopped answering for good, moves its promises to the receiver. Nobody is revoked. That is the only commit for
//! which the keys stop: see `following`.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{join, ready, select, try_join};
use futures_util::stream::FuturesUnordered;
use tenure_host::{Instant, Signal, hooks, now, sleep, sleep_until, timeout};
use tenure_pool::{Lease, MemberId, PartitionId, Pool, PoolError};

use super::Recovery;
use super::quorum::{Held, Sighting, gather, greatest_epoch, look_again, read_root};
use crate::format::root::Root;
use crate::format::seat::{Bid, OFFER_AT, OFFER_BYTES, Promise, Seat, decode_offer, encode_offer};
use crate::{Error, Partition, Site, Timing};

/// The keys are not served from the giver's last answer until the receiver has noticed. So unless the giver will say when that
/// is, it keeps to this period, or half a commit, for as long as a giver may take to read the plan and end a cycle.
const SEAT_POLL: Duration = Duration::from_millis(1);
const USUAL_WAIT: Duration = Duration::from_millis(150);
const OFFER_POLL: Duration = Duration::from_millis(4);
/// C71: that of an end which the other will ring.
const SLOWEST_POLL: Duration = Duration::from_millis(32);
/// How often a receiver that waits reads what has been appended.
const FOLLOWING: Duration = Duration::from_millis(50);
/// A receiver posts its offers together, so this long after a majority the last is there, or will not come.
const LAST_OFFER: Duration = Duration::from_millis(100);
/// A giver sends its promises together. A seat that has none this long after the first is left to a takeover.
const OTHER_PROMISES: Duration = Duration::from_millis(500);
/// The longest that a giver takes to move its promises.
const GIVING: Duration = Duration::from_secs(2);
const PRELOAD_ATTEMPTS: usize = 3;
/// A preload that has taken this long is late: the giver's next checkpoint would make it begin again.
const UNHURRIED_PRELOAD: Duration = Duration::from_millis(50);

/// A partition's pointers, loaded while its owner still serves it.
pub struct Offering {
    site: Rc<Site>,
    bid: Bid,
    recovery: Recovery,
}

/// What a receiver wants of a move that it has begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    Receive,
    /// M12: the giver may have seen the offer, and accept it yet. So the receiver goes on looking at the seats.
    Withdraw,
    /// The giver has failed, and the receiver must be free to take over.
    Abandon,
}

impl From<bool> for Intent {
    fn from(is_wanted: bool) -> Intent {
        if is_wanted { Intent::Receive } else { Intent::Abandon }
    }
}

/// What one receiver asks for, on a majority of the seats.
pub struct Offer(Vec<(MemberId, Promise)>);

/// C71: a receiver rings its giver as it offers, and the giver answers as it stops. That decides only when each looks at the seats.
#[derive(Default)]
pub(crate) struct Bell {
    rung_at: Cell<Option<Instant>>,
    rung: Signal,
}

impl Bell {
    fn ring(&self) {
        self.rung_at.set(Some(now()));
        self.rung.notify();
    }

    async fn has_rung(&self) {
        self.rung.until(|| self.rung_at.get().is_some()).await;
    }
}

impl Site {
    /// The receiver's first half of a handover, from its giver's [briefing](Partition::briefing). `None` if none came that is of use.
    pub async fn prepare_offer_by(
        self: &Rc<Self>,
        id: PartitionId,
        briefing: impl Future<Output = Option<Bytes>>,
    ) -> Option<Offering> {
        let seen = async { read_root(&self.segments.pool, id).await.map_err(drop) };
        let (bytes, seen) = try_join(async { briefing.await.ok_or(()) }, seen).await.ok()?;
        let (recovery, sightings) = Recovery::briefed(&self.segments, id, &bytes, seen).await?;
        Some(Offering { site: self.clone(), bid: Bid::new(greatest_epoch(&sightings) + 1), recovery })
    }

    /// The same from the pool.
    pub async fn prepare_offer(self: &Rc<Self>, id: PartitionId) -> Result<Offering, Error> {
        let (segments, pool) = (&self.segments, &self.segments.pool);
        let asked_at = now();
        let timing = || Timing::late_if(asked_at.elapsed() > UNHURRIED_PRELOAD);
        let pacer = self.pacer(&timing);
        let preload = async |root| {
            // A plan brings many partitions at once.
            pacer.take(1, 1).await?;
            let (mut recovery, began) = (Recovery::begin(segments, id, root).await?, now());
            if recovery.follow(segments, root).await.is_err() {
                recovery = Recovery::read_ahead(segments, id, root).await?;
            }
            // What is left to read when the offer is accepted keeps the keys waiting.
            if began.elapsed() > FOLLOWING {
                _ = recovery.follow(segments, read_root(pool, id).await?.0).await;
            }
            Ok(recovery)
        };
        for _ in 0..PRELOAD_ATTEMPTS {
            let (root, sightings) = read_root(pool, id).await?;
            // It has been released, or an earlier attempt was given it and then failed. Only a takeover will do.
            let has_no_giver = |Sighting { seat, .. }: &Sighting| {
                seat.promise.bid.epoch == greatest_epoch(&sightings)
                    && seat.promise.lease.is_none_or(|lease| Some(lease.word) == self.leases.cell())
            };
            if sightings.iter().any(has_no_giver) {
                hooks::probe("authority: a receiver found nobody to accept an offer");
                return Err(Error::TimedOut("an owner other than this worker"));
            }
            match preload(root).await {
                Err(Error::Damaged { .. }) if read_root(pool, id).await?.0 != root => {
                    hooks::probe("authority: the giver's cleaner overtook a preload");
                }
                recovery => {
                    let bid = Bid::new(greatest_epoch(&sightings) + 1);
                    return Ok(Offering { site: self.clone(), bid, recovery: recovery? });
                }
            }
        }
        Err(Error::TimedOut("a checkpoint that lasts until it has been read"))
    }
}

impl Offering {
    /// About how many bytes were read from the pool.
    pub fn bytes_read(&self) -> usize {
        self.recovery.bytes_read()
    }

    pub fn is_briefed(&self) -> bool {
        self.recovery.ended.was_listed()
    }

    /// Posts the offer, and waits for the owner to accept it, for as long as that is the `intent`.
    pub async fn receive<I: Into<Intent>>(
        self,
        deadline: Instant,
        intent: impl Fn() -> I,
    ) -> Result<Rc<Partition>, Error> {
        self.receive_ringing(deadline, intent, ready(())).await
    }

    /// The same. `ringing` tells the giver of the offer, and ends once that may have stopped.
    pub async fn receive_ringing<I: Into<Intent>>(
        self,
        deadline: Instant,
        intent: impl Fn() -> I,
        ringing: impl Future<Output = ()>,
    ) -> Result<Rc<Partition>, Error> {
        let (offered, stopped) = (Bell::default(), Bell::default());
        let Offering { site, bid, mut recovery } = self;
        let (segments, pool, id) = (&*site.segments, &site.segments.pool, recovery.id);
        let (seats, newest_root) = (recovery.root.seats.members(), Cell::new(recovery.root));
        // Once the giver has moved one promise it will not answer again, so the others are worth a short wait.
        let given_at = Cell::new(None::<Instant>);
        // No giver accepts an offer on less than a majority, and the next attempt offers on all again.
        let standing = Cell::new(seats.len());
        let is_futile = || now() >= deadline || standing.get() < pool.majority();
        let offer_on = async |member| {
            let lease = site.leases.hold(member).await?;
            let promise = Promise { bid, lease: Some(lease.id()) };
            let (old, began) = (read_offer(pool, id, &lease).await?, now());
            offered.ring();
            let offer = write_offer(pool, id, &lease, &old, promise).await?;
            let (offered_at, mut withdrawn_at) = (now(), None);
            loop {
                select(pin!(stopped.has_rung()), pin!(next_beat(SLOWEST_POLL, Duration::ZERO))).await;
                let intent = if is_futile() { Intent::Abandon } else { intent().into() };
                if intent != Intent::Receive && given_at.get().or(withdrawn_at).is_none() {
                    hooks::probe("authority: an offer was withdrawn");
                    let began = now();
                    // If that fails, another offer has taken its place.
                    _ = write_offer(pool, id, &lease, &offer, Promise::default()).await;
                    // Whatever held up the withdrawal has held up the giver too.
                    withdrawn_at = Some(now() + began.elapsed().min(GIVING));
                }
                let last_look_at = match given_at.get() {
                    Some(given_at) => Some(given_at + OTHER_PROMISES + 2 * (offered_at - began)),
                    None if intent == Intent::Abandon || hooks::sabotaged("M12") => withdrawn_at,
                    None => withdrawn_at.map(|at| at + GIVING),
                };
                let is_last_look = last_look_at.is_some_and(|at| now() >= at);
                let sighting = Sighting::read(pool, id, member, &lease.link().await?).await?;
                // Only the giver can have written this bid, and only trusted seats count.
                let takes_the_ring = hooks::sabotaged("C71") && stopped.rung_at.get().is_some();
                if (sighting.seat.promise == promise || takes_the_ring) && sighting.is_trusted() {
                    given_at.update(|first| first.or(Some(now())));
                    return Ok(Held { sighting, lease });
                }
                if sighting.seat.promise.bid.epoch >= bid.epoch {
                    return Err(Error::Deposed);
                }
                if is_last_look {
                    return Err(Error::TimedOut("the owner to hand over"));
                }
                let later = |root: &Root| root.rank > newest_root.get().rank;
                sighting.seat.root.filter(later).inspect(|&root| newest_root.set(root));
                if let Some(stopped_at) = stopped.rung_at.get() {
                    let stretched = stretch(offered_at.max(stopped_at) + USUAL_WAIT);
                    next_beat(SEAT_POLL, ((offered_at - began) / 2).max(stretched)).await;
                }
            }
        };
        let await_promise = async |member| {
            offer_on(member).await.inspect_err(|_| standing.update(|count| count.saturating_sub(1)))
        };
        // Whatever fails here is read again below.
        let keep_up = async {
            loop {
                sleep(FOLLOWING).await;
                _ = recovery.follow(segments, newest_root.get()).await;
            }
        };
        let ring = async {
            offered.has_rung().await;
            ringing.await;
            stopped.ring();
        };
        let meanwhile = async { join(keep_up, ring).await.0 };
        let (last_root, given) =
            select(pin!(gather(pool, id, seats, await_promise)), pin!(meanwhile)).await.factor_first().0?;
        let catch_up =
            async { hooks::sabotaged("M3.unread") || recovery.follow(segments, last_root).await.is_ok() };
        let (seen_again, has_caught_up) = join(look_again(pool, id, given), catch_up).await;
        let choice = seen_again.map(|(root, held)| (bid, root, held))?;
        let partition = match has_caught_up && recovery.may_go_on(segments, &choice) {
            true => recovery.go_on(&site, choice),
            false => Recovery::finish(Some(recovery), &site, id, choice, false).await?,
        };
        partition.check_witnesses(false).await?;
        Ok(partition)
    }
}

impl Partition {
    /// An offer is on its way to the seats.
    pub fn hear_of_offer(&self) {
        self.bell.ring();
    }

    /// Waits for another worker to offer to receive this partition.
    pub async fn await_offer(&self, deadline: Instant) -> Result<Offer, Error> {
        let pool = &self.segments().pool;
        let await_one = async |lease: Rc<Lease>| {
            let offer = self.await_offer_on(&lease, deadline).await?;
            Some((lease.member(), offer))
        };
        let mut looks: FuturesUnordered<_> = self.authority.confirmers().into_iter().map(await_one).collect();
        let mut offers = Vec::new();
        while let Some(found) = looks.next().await {
            let Some(found) = found else { continue };
            offers.push(found);
            let is_alike = |(_, offer): &(_, Promise)| offer.bid == found.1.bid;
            if offers.iter().filter(|it| is_alike(it)).count() >= pool.majority() {
                // Any seat may fail from now on, so the one whose offer has yet to be seen is given too.
                offers.extend(timeout(LAST_OFFER, looks.next()).await.flatten().flatten());
                offers.retain(is_alike);
                return Ok(Offer(offers));
            }
        }
        Err(if self.is_deposed() { Error::Deposed } else { Error::TimedOut("an offer") })
    }

    async fn await_offer_on(&self, lease: &Lease, deadline: Instant) -> Option<Promise> {
        let is_for_next = |offer: &Promise| {
            offer.bid.epoch == self.epoch() + 1 && offer.lease.is_some_and(|other| other != lease.id())
        };
        while !self.is_deposed() && now() < deadline {
            let rung = self.bell.rung.notified();
            let offer = decode_offer(&read_offer(&self.segments().pool, self.id, lease).await.ok()?, self.id);
            if let Some(offer) = offer.filter(is_for_next) {
                return Some(offer);
            }
            if hooks::sabotaged("C71.lost") {
                timeout(deadline - now(), self.bell.has_rung()).await?;
            }
            let period = self.bell.rung_at.get().map_or(SLOWEST_POLL, stretch);
            select(pin!(rung), pin!(next_beat(OFFER_POLL, period))).await;
        }
        None
    }

    /// Passes the partition to the maker of `offer`, or to nobody. The caller has stopped answering for good and has
    /// no append or cycle running: whatever this returns, the seats may have changed (S3).
    pub async fn hand_over(&self, offer: Option<Offer>) -> Result<(), Error> {
        // C63: the receiver looks at no side log.
        if !hooks::sabotaged("C63.giver") {
            timeout(GIVING, self.authority.await_past_bridge()).await;
            if !self.authority.is_past_bridge() {
                self.authority.depose();
                return Err(Error::TimedOut("its log to catch up"));
            }
        }
        // M3: nothing may land on an open run once the receiver has read it.
        let began = now();
        while self.log.borrow().markings > 0 && self.authority.has_open_run() {
            hooks::probe("authority: a giver waited for its last marker");
            sleep(SEAT_POLL).await;
            if began.elapsed() > GIVING {
                self.authority.close_run();
            }
        }
        let (pool, held) = (&self.segments().pool, self.authority.give_up());
        // With no seat to visit, `gather` would report that none has a root.
        if held.is_empty() {
            return Err(Error::Deposed);
        }
        let last_root = self.authority.own_root().filter(|_| !hooks::sabotaged("M3.root"));
        let unowned = Promise { bid: Bid::new(self.epoch() + 1), lease: None };
        let promise_for = |member| match &offer {
            Some(Offer(promises)) => {
                promises.iter().find(|(on, _)| *on == member).map(|&(_, promise)| promise)
            }
            None => Some(unowned),
        };
        self.testify().await?;
        let give = async |member| {
            let held = held.iter().find(|held| held.sighting.name.member == member).ok_or(Error::Deposed)?;
            let promise = promise_for(member).ok_or(Error::TimedOut("an offer"))?;
            let link = held.lease.link().await?;
            let mut old = held.sighting.clone();
            // It changes no seat's trust, and nothing unless its own promise still stands there.
            while old.seat.promise.bid == self.authority.bid {
                let root = last_root.filter(|_| old.is_trusted()).or(old.seat.root);
                match old.replace(pool, self.id, &link, Seat { promise, root, ..old.seat }).await? {
                    Some(given) => return Ok(given),
                    None => old = Sighting::read(pool, self.id, member, &link).await?,
                }
            }
            Err(Error::Deposed)
        };
        // With only a bare majority held, no visit would fail if one of their disks hung.
        let giving = gather(pool, self.id, held.iter().map(|held| held.sighting.name.member).collect(), give);
        timeout(GIVING, giving).await.ok_or(Error::TimedOut("its seats"))?.map(drop)
    }
}

async fn read_offer(pool: &Pool, id: PartitionId, lease: &Lease) -> Result<Bytes, PoolError> {
    let (member, link) = (lease.member(), lease.link().await?);
    let read = link.read(pool.seat_address(member, id) + u64::from(OFFER_AT), OFFER_BYTES);
    read.await.map_err(|lost| pool.unreachable(member, lost))
}

/// Offers are advice, so a lost race needs no settling. After a lost reply the giver may see it all the same.
async fn write_offer(
    pool: &Pool,
    id: PartitionId,
    lease: &Lease,
    old: &[u8],
    promise: Promise,
) -> Result<Bytes, Error> {
    let (link, new) = (lease.link().await?, encode_offer(promise, id));
    match link
        .cas(pool.seat_address(lease.member(), id) + u64::from(OFFER_AT), OFFER_BYTES, old, new.clone())
        .await
    {
        Ok(true) | Err(_) => Ok(new),
        Ok(false) => Err(Error::TimedOut("the offer word")),
    }
}

/// A partner is usually late because something is overloaded, so a poll's period stays near an eighth of the wait.
fn stretch(waiting_since: Instant) -> Duration {
    waiting_since.elapsed() / 8
}

/// Polls fall on multiples of their period, so that those of concurrent moves share a frame. That is `shortest`, doubled
/// as often as stays within `wanted`.
async fn next_beat(shortest: Duration, wanted: Duration) {
    let doublings = (wanted.min(SLOWEST_POLL).div_duration_f32(shortest) as u32).max(1).ilog2();
    let period = shortest * (1 << doublings);
    sleep_until(Instant((now().0 + 1).next_multiple_of(period.as_nanos() as u64))).await;
}

#[cfg(test)]
mod tests {
    use crate::Error;
    use crate::space::testing::with_partition;

    #[test]
    fn a_giver_that_has_been_deposed_reports_no_damage() {
        with_partition(async |partition, _| {
            partition.authority.depose();
            let outcome = partition.hand_over(None).await;
            assert!(matches!(outcome, Err(Error::Deposed)), "{outcome:?}");
        });
    }
}
