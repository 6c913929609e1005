//! C3: taking a partition from an owner that is dead or silent, and may still be answering. There is no wait.

use std::pin::pin;
use std::rc::Rc;

use futures_util::FutureExt;
use futures_util::future::{Either, select, try_join};
use tenure_host::hooks;
use tenure_pool::{Health, MemberId, Members, PartitionId, Pool};

use super::Recovery;
use super::mending::yield_to_mender;
use super::quorum::{Held, Sighting, gather, greatest_epoch, look_again, read_root};
use crate::format::root::Root;
use crate::format::seat::{Bid, Promise, Seat};
use crate::{Error, Partition, Site};

impl Site {
    /// Takes the partition, unless one of its seats is past `seen_epoch`.
    pub async fn take_over(
        self: &Rc<Self>,
        id: PartitionId,
        seen_epoch: u32,
    ) -> Result<Rc<Partition>, Error> {
        let (segments, pool) = (&self.segments, &self.segments.pool);
        // An owner is not disturbed by an heir that could not succeed it.
        let (root, sightings) = read_root(pool, id).await?;
        let found_epoch = greatest_epoch(&sightings);
        // The caller watches the seats that the directory wants, which show nothing until one has moved there.
        let is_watched =
            |seen: &Sighting| seen.seat.root.is_some() && pool.seats(id).contains(&seen.name.member);
        if found_epoch > seen_epoch && sightings.iter().any(is_watched) {
            return Err(Error::Deposed);
        }
        yield_to_mender(pool, id, &sightings).await?;
        // The caller may have seen a seat that has yet to answer here.
        let bid = Bid::new(seen_epoch.checked_add(1).unwrap_or(0).max(found_epoch + 1));
        let taking = self.take_seats(id, root.seats.members(), bid, &sightings);
        // The log is a chain, so reading it takes a round trip a segment. As in a handover, it is read ahead.
        let preload = Recovery::skim(segments, id, root).map(|loaded| Ok(loaded.ok()));
        let ((root, held), loaded) = try_join(taking, preload).await?;
        let partition = Recovery::finish(loaded, self, id, (bid, root, held), true).await?;
        partition.check_witnesses(true).await?;
        Ok(partition)
    }

    async fn take_seats(
        &self,
        id: PartitionId,
        seats: Members,
        bid: Bid,
        sightings: &[Sighting],
    ) -> Result<(Root, Vec<Held>), Error> {
        let pool = &self.segments.pool;
        let known = |member| sightings.iter().find(|sighting| sighting.name.member == member).cloned();
        let mut won = None;
        if let Some(first) = first_to_ask(pool, &seats) {
            let taking = pin!(self.take_seat(id, first, bid, known(first)));
            match select(taking, pin!(pool.straggler(&seats, |member| member == first))).await {
                Either::Left((Ok(held), _)) => won = Some(held),
                Either::Left((Err(Error::Deposed), _)) => return Err(Error::Deposed),
                // The seat that seemed away may do after all.
                _ => {}
            }
        }
        let promise = async |member| match won.as_ref().filter(|held| held.sighting.name.member == member) {
            Some(held) => Ok(held.clone()),
            None => self.take_seat(id, member, bid, known(member)).await,
        };
        look_again(pool, id, gather(pool, id, seats, promise).await?.1).await
    }

    /// Revokes the lease that the seat names, and puts a promise in place of the very bytes that named it.
    pub(crate) async fn take_seat(
        &self,
        id: PartitionId,
        member: MemberId,
        bid: Bid,
        mut known: Option<Sighting>,
    ) -> Result<Held, Error> {
        let (pool, lease) = (&self.segments.pool, self.leases.hold(member).await?);
        let promise = Promise { bid, lease: Some(lease.id()) };
        loop {
            let link = lease.link().await?;
            let old = match known.take().filter(|known| known.boot == lease.boot()) {
                Some(known) => known,
                None => Sighting::read(pool, id, member, &link).await?,
            };
            if old.seat.promise.bid.epoch >= bid.epoch + u32::from(hooks::sabotaged("C1.same")) {
                return Err(Error::Deposed);
            }
            // This worker has stopped answering for the partition under its own lease, which covers others too.
            let rival =
                old.seat.promise.lease.filter(|&rival| rival != lease.id() && !hooks::sabotaged("C3.revoke"));
            rival.inspect(|rival| rival.revoke(pool, &link));
            if let Some(sighting) = old.replace(pool, id, &link, Seat { promise, ..old.seat }).await? {
                pool.note_revocation();
                return Ok(Held { sighting, lease });
            }
            hooks::probe("authority: a seat changed during a takeover");
        }
    }
}

/// M50: two rivals can win a seat each, and with the third away neither has the partition. So while one is away, all ask for
/// the same seat first, and only its winner asks for another.
fn first_to_ask(pool: &Pool, seats: &Members) -> Option<MemberId> {
    let is_present = |member: &MemberId| pool.health(*member) == Health::Sound && !pool.is_silent(*member);
    let is_ordered = !seats.iter().all(is_present) && !hooks::sabotaged("steering: M50");
    seats.iter().copied().filter(is_present).min().filter(|_| is_ordered)
}
