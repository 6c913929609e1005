//! Holding a partition while `accept-loss` mends it.
//!
//! The command does not beat as a worker does, so an heir would take a large partition back every time before it had
//! been read. So its bid is of a kind that heirs know, and it keeps changing the offer words. This is only advice:
//! the seats decide, as ever.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join_all, select, try_join_all};
use tenure_host::{hooks, now, sleep};
use tenure_pool::{Lane, MemberId, PartitionId, Pool};

use super::quorum::{Held, Sighting, choose, greatest_epoch, greatest_root, named_by, possible_seats};
use crate::error::if_readable;
use crate::format::root::{Rank, Root, SeatName, SeatNames};
use crate::format::seat::{Bid, OFFER_AT, OFFER_BYTES, Promise, Seat, encode_offer};
use crate::log::find_bridge;
use crate::segments::{RETRY_PAUSE, Segments};
use crate::{Error, Site};

/// The high half of the command's tokens. A worker that draws it by chance only delays its heir.
const MENDING: u64 = u32::from_be_bytes(*b"MEND") as u64;
/// A lost seat may have seen epochs that nothing else records.
const EPOCH_LEAP: u32 = 1 << 16;
const BEAT: Duration = Duration::from_millis(100);
/// A command that has been silent for this long has been interrupted.
const SILENCE: Duration = Duration::from_secs(1);

/// All the seats of a partition that have not been declared lost, with the command's promise on them.
pub(crate) struct SeizedSeats {
    id: PartitionId,
    pub bid: Bid,
    held: Vec<Held>,
    /// The greatest on them, which may be old. If they have none, the partition begins again.
    pub root: Root,
    pub may_be_old: bool,
}

impl Site {
    /// Holds the partition while `work` runs, and leaves it unowned. `least_epoch` is the highest that it is known to
    /// have had.
    pub(crate) async fn mend(
        &self,
        id: PartitionId,
        (lost, least_epoch): (MemberId, u32),
        work: impl AsyncFnOnce(SeizedSeats) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let pool = &self.segments.pool;
        let seized_seats = self.seize(id, lost, least_epoch).await?;
        let (bid, held) = (seized_seats.bid, seized_seats.held.clone());
        let Either::Left((outcome, _)) = select(pin!(work(seized_seats)), pin!(beat(pool, id, &held))).await;
        let unowned = Promise { bid: Bid::new(bid.epoch + 1), lease: None };
        let release = async |Held { sighting, lease }: &Held| {
            loop {
                let link = lease.link().await?;
                let old = Sighting::read(pool, id, sighting.name.member, &link).await?;
                let new = Seat { promise: unowned, ..old.seat };
                if old.seat.promise.bid != bid || old.replace(pool, id, &link, new).await?.is_some() {
                    return Ok(());
                }
            }
        };
        outcome.and(try_join_all(held.iter().map(release)).await.map(drop))
    }

    async fn seize(&self, id: PartitionId, lost: MemberId, least_epoch: u32) -> Result<SeizedSeats, Error> {
        let pool = &self.segments.pool;
        let (mut unread, mut seen) = (possible_seats(pool, id), Vec::<Sighting>::new());
        if pool.has_roaming_seats(id) {
            unread.extend(find_roots(pool, id).await?.iter().map(|sighting| sighting.name.member));
        } else if pool.majority() > 1 && !hooks::sabotaged("C80.unread") {
            // C80: the greatest may be left only in a deposit.
            let rank = |sighting: &Sighting| sighting.seat.root.map(|root| root.rank);
            unread.extend(find_roots(pool, id).await?.into_iter().max_by_key(rank).map(|it| it.name.member));
        }
        while let Some(member) = unread.pop() {
            if !pool.is_lost(member) && seen.iter().all(|sighting| sighting.name.member != member) {
                seen.push(Sighting::read(pool, id, member, &pool.link(member, Lane::Request).await?).await?);
                unread.extend(named_by(pool, &seen));
            }
        }
        if pool.needs_witnesses() && greatest_root(&seen).is_none() {
            // A migration that had lost a partition's lone seat left the root on the member that it came from.
            seen.extend(find_roots(pool, id).await?.into_iter().next());
        }
        let may_be_old = pool.seats(id).contains(&lost) || choose(pool, &seen).is_none();
        let epoch = match may_be_old {
            true => greatest_epoch(&seen).max(least_epoch).saturating_add(EPOCH_LEAP),
            false => greatest_epoch(&seen).saturating_add(1),
        };
        if epoch > SeizedSeats::LAST_EPOCH {
            return Err(Error::damaged(id, "its epochs have run out. Restore a backup into a new pool"));
        }
        let bid = Bid { epoch, token: MENDING << 32 | u64::from(tenure_host::random() as u32) };
        let take = |sighting: Sighting| self.take_seat(id, sighting.name.member, bid, Some(sighting));
        let held = try_join_all(seen.into_iter().map(take)).await?;
        let root = greatest_root(&held).unwrap_or_else(|| {
            hooks::probe("salvage: a root was invalid");
            tracing::warn!(partition = id, "forgot what memory node {lost} lost: the root, and so every key");
            Root::first([].into_iter().collect())
        });
        Ok(SeizedSeats { id, bid, held, root, may_be_old })
    }
}

impl SeizedSeats {
    /// The rest are left for changes of owner.
    pub const LAST_EPOCH: u32 = u32::MAX - (1 << 24);

    /// C62: whether a bridge is open. `None` if that cannot be told, and then none counts: it may have closed, and be older than the log.
    pub async fn has_open_bridge(&mut self, segments: &Segments) -> Result<Option<bool>, Error> {
        let found = if_readable(find_bridge(segments, self.id, &self.root, &self.held).await)?;
        match found.map(|found| !found.is_empty()) {
            Some(is_open) if !is_open || choose(&segments.pool, &self.held).is_some() => Ok(Some(is_open)),
            _ => {
                self.root = self.root.after_its_bridge();
                Ok(None)
            }
        }
    }

    /// Makes its root the choice of every seat, as no worker may (C4), and returns what an owner starts from.
    pub async fn make_trusted(self, pool: &Pool) -> Result<(Bid, Root, Vec<Held>), Error> {
        let SeizedSeats { id, bid, held, root, .. } = self;
        let seats: SeatNames =
            pool.seats(id).into_iter().map(|member| SeatName::present(pool, member)).collect();
        let mut root = Root {
            // It follows all that earlier owners can have written, and comes before the command's own.
            rank: Rank { epoch: bid.epoch - 1, sequence: u32::MAX },
            seats,
            suspension: root.suspension.filter(|suspension| seats.contains(suspension.seat)),
            admitted: [0; 3],
            check: Default::default(),
            ..root
        };
        if pool.majority() > 1 {
            held.iter().for_each(|held| root.admit(held.sighting.name, held.sighting.boot));
        }
        let trust = async |Held { sighting, lease }: Held| {
            let new = Seat { root: Some(root), boot: sighting.boot, ..sighting.seat };
            let sighting = sighting.replace(pool, id, &lease.link().await?, new).await?;
            sighting.map(|sighting| Held { sighting, lease }).ok_or(Error::Deposed)
        };
        Ok((bid, root, try_join_all(held.into_iter().map(trust)).await?))
    }
}

/// The partition's seats that have a root, on any member.
async fn find_roots(pool: &Pool, id: PartitionId) -> Result<Vec<Sighting>, Error> {
    let mut found = Vec::new();
    for member in pool.members() {
        let link = match pool.link(member, Lane::Request).await {
            Err(error) if error.is_permanent() => continue,
            link => link?,
        };
        let sighting = Sighting::read(pool, id, member, &link).await?;
        found.extend(sighting.seat.root.is_some().then_some(sighting));
    }
    Ok(found)
}

fn offer_address(pool: &Pool, member: MemberId, id: PartitionId) -> u64 {
    pool.seat_address(member, id) + u64::from(OFFER_AT)
}

/// On a lane that the mending does not use, so that nothing slow there holds it up.
async fn beat(pool: &Pool, id: PartitionId, held: &[Held]) -> Infallible {
    let beat_once = async |held: &Held| {
        let (member, new) = (held.lease.member(), encode_offer(Promise::default(), id));
        let (link, address) = (pool.link(member, Lane::Control).await.ok()?, offer_address(pool, member, id));
        link.cas(address, OFFER_BYTES, &link.read(address, OFFER_BYTES).await.ok()?, new).await.ok()
    };
    loop {
        sleep(BEAT).await;
        join_all(held.iter().map(beat_once)).await;
    }
}

/// Fails if these seats are held by a command that still runs.
pub(super) async fn yield_to_mender(pool: &Pool, id: PartitionId, seats: &[Sighting]) -> Result<(), Error> {
    let latest = seats.iter().max_by_key(|sighting| sighting.seat.promise.bid.epoch);
    let Some(seen) = latest.filter(|seen| seen.seat.promise.bid.token >> 32 == MENDING) else {
        return Ok(());
    };
    let (member, deadline) = (seen.name.member, now() + SILENCE);
    let address = offer_address(pool, member, id);
    let first = pool.read(member, Lane::Request, address, OFFER_BYTES).await?;
    while now() < deadline {
        sleep(RETRY_PAUSE).await;
        let seat = Sighting::read(pool, id, member, &pool.link(member, Lane::Request).await?).await?.seat;
        if seat.promise.bid != seen.seat.promise.bid {
            return Err(Error::Deposed);
        }
        if pool.read(member, Lane::Request, address, OFFER_BYTES).await? != first {
            hooks::probe("authority: an heir yielded to accept-loss");
            return Err(Error::TimedOut("`tenure accept-loss` to mend the partition"));
        }
    }
    hooks::probe("authority: accept-loss was interrupted");
    Ok(())
}
