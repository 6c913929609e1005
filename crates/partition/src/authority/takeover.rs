//! C3: taking a partition from an owner that is dead or silent, and may still be answering. There is no wait.

use std::rc::Rc;

use futures_util::FutureExt;
use futures_util::future::try_join;
use tenure_host::hooks;
use tenure_pool::{MemberId, PartitionId};

use super::Recovery;
use super::mending::yield_to_mender;
use super::quorum::{Held, Sighting, gather, greatest_epoch, look_again, read_root};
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
        let promise = async |member| {
            let sighting = sightings.iter().find(|sighting| sighting.name.member == member);
            self.take_seat(id, member, bid, sighting.cloned()).await
        };
        let taking =
            async { look_again(pool, id, gather(pool, id, root.seats.members(), promise).await?.1).await };
        // The log is a chain, so reading it takes a round trip a segment. As in a handover, it is read ahead.
        let preload = Recovery::skim(segments, id, root).map(|loaded| Ok(loaded.ok()));
        let ((root, held), loaded) = try_join(taking, preload).await?;
        let partition = Recovery::finish(loaded, self, id, (bid, root, held), true).await?;
        partition.check_witnesses(true).await?;
        Ok(partition)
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
