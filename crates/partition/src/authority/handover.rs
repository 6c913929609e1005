//! Passing a partition between live workers. The receiver posts an offer, and the giver writes the root.
//!
//! S14: the giver has stopped answering by then, so a root that it wrote, and no other, spares the wait.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Instant, hooks, now, sleep_until};
use tenure_pool::{Lane, Lease, LeaseId, PartitionId};

use super::Recovery;
use crate::format::root::{self, Claim, OFFER_AT, OFFER_BYTES};
use crate::segments::Segments;
use crate::{Error, Partition, Site};

const ROOT_POLL: Duration = Duration::from_millis(1);
const OFFER_POLL: Duration = Duration::from_millis(4);
const SLOWEST_POLL: Duration = Duration::from_millis(16);
const PRELOAD_ATTEMPTS: usize = 3;

/// A partition's pointers, loaded while its owner still serves it.
pub struct Offering {
    site: Rc<Site>,
    lease: Rc<Lease>,
    recovery: Recovery,
}

impl Site {
    /// The receiver's first half of a handover. `room` is told the size of the pages, and says how much of
    /// that to load.
    pub async fn prepare_offer(
        self: &Rc<Self>,
        id: PartitionId,
        room: impl Fn(usize) -> usize,
    ) -> Result<Offering, Error> {
        let segments = &self.segments;
        let lease = self.leases.hold(segments.pool.home(id)).await?;
        let preload = async |root| {
            let mut recovery = Recovery::begin(segments, id, root).await?;
            recovery.checkpoint.load_pages_up_to(segments, room(recovery.checkpoint.page_bytes())).await?;
            recovery.replay.advance(segments).await?;
            Ok(recovery)
        };
        for _ in 0..PRELOAD_ATTEMPTS {
            let root = segments.read_root(id).await?;
            match preload(root).await {
                Err(Error::Damaged { .. }) if segments.read_root(id).await? != root => {
                    hooks::probe("authority: the giver's cleaner overtook a preload");
                }
                recovery => return Ok(Offering { site: self.clone(), lease, recovery: recovery? }),
            }
        }
        Err(Error::TimedOut("a checkpoint that lasts until it has been read"))
    }
}

impl Offering {
    /// About how many bytes were read from the pool.
    pub fn bytes_read(&self) -> usize {
        let Recovery { checkpoint, replay, .. } = &self.recovery;
        checkpoint.directory_bytes() + checkpoint.resident_bytes() + replay.bytes_read
    }

    /// Posts the offer, and waits for the owner to accept it, for as long as it `is_wanted`.
    pub async fn receive(
        self,
        deadline: Instant,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Rc<Partition>, Error> {
        let Offering { site, lease, recovery } = self;
        let (segments, id) = (&site.segments, recovery.id);
        let wanted = Claim { epoch: recovery.root.claim.epoch + 1, owner: Some(lease.id()) };
        let offer = segments.write_offer(id, &segments.read_offer(id).await?, wanted).await?;
        let offered_at = now();
        loop {
            let (last_look, root) = (now() >= deadline || !is_wanted(), segments.read_root(id).await?);
            // Only a giver's root spares the wait: a takeover of this worker's own may have landed late.
            if root.claim == wanted && (root.handed_over || hooks::sabotaged("S14.handed")) {
                let partition = Recovery::finish(Some(recovery), &site, id, root, lease).await?;
                if partition.log_end_member() != segments.pool.home(id) {
                    partition.heed_witnesses().await?;
                }
                return Ok(partition);
            }
            if root.claim.epoch >= wanted.epoch {
                return Err(Error::Deposed);
            }
            if last_look {
                hooks::probe("authority: an offer was withdrawn");
                segments.write_offer(id, &offer, Claim::NONE).await?;
                return Err(Error::TimedOut("the owner to hand over"));
            }
            next_beat(ROOT_POLL, offered_at).await;
        }
    }
}

impl Partition {
    /// Waits for another worker to offer to receive this partition.
    pub async fn await_offer(&self, deadline: Instant) -> Result<LeaseId, Error> {
        let began = now();
        while !self.is_deposed() {
            let offer = root::decode_offer(&self.segments().read_offer(self.id).await?, self.id);
            let receiver =
                offer.filter(|offer| offer.epoch == self.epoch() + 1).and_then(|offer| offer.owner);
            match receiver.filter(|&receiver| receiver != self.lease.id()) {
                Some(receiver) => return Ok(receiver),
                None if now() >= deadline => return Err(Error::TimedOut("an offer")),
                None => next_beat(OFFER_POLL, began).await,
            }
        }
        Err(Error::Deposed)
    }

    /// Passes the partition to `receiver`, or to nobody. The caller has stopped answering for good and has no
    /// append or cycle running: whatever this returns, the root may have changed (S3).
    pub async fn hand_over(&self, receiver: Option<LeaseId>) -> Result<(), Error> {
        let root = self.root.get().passed_to(receiver, true);
        self.deposed.set(true);
        self.testify().await?;
        self.segments().swap_root(self.id, &self.root.get(), &root).await
    }
}

impl Segments {
    pub(super) async fn read_offer(&self, id: PartitionId) -> Result<Bytes, Error> {
        let address = self.pool.root_address(id) + OFFER_AT as u64;
        Ok(self.pool.read(self.pool.home(id), Lane::Request, address, OFFER_BYTES as u32).await?)
    }

    /// Offers are advice, so a lost race or a lost reply needs no settling.
    pub(super) async fn write_offer(
        &self,
        id: PartitionId,
        old: &[u8],
        claim: Claim,
    ) -> Result<Bytes, Error> {
        let new = Bytes::copy_from_slice(&root::encode_offer(claim, id));
        let link = self.pool.link(self.pool.home(id), Lane::Request).await?;
        match link
            .cas(self.pool.root_address(id) + OFFER_AT as u64, OFFER_BYTES as u32, old, new.clone())
            .await
        {
            Ok(true) => Ok(new),
            _ => Err(Error::TimedOut("the offer word")),
        }
    }
}

/// Polls fall on multiples of their period, so that those of concurrent moves share a frame. A partner is
/// usually late because something is overloaded, so the period doubles to stay near an eighth of the wait.
async fn next_beat(first_period: Duration, waiting_since: Instant) {
    let stretch = (waiting_since.elapsed().div_duration_f32(8 * first_period) as u32).max(1);
    let period = (first_period * (1 << stretch.ilog2())).min(SLOWEST_POLL);
    sleep_until(Instant((now().0 + 1).next_multiple_of(period.as_nanos() as u64))).await;
}
