//! Changing a partition's owner. The root decides who owns it; re-stamping the log's tail makes that
//! binding on writes, and leases make it binding on reads.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tenure_cache::Shortcuts;
use tenure_host::{Instant, hooks, now, sleep_until, timeout};
use tenure_pool::{Lane, Lease, LeaseId, MemberId, PartitionId, Swapped};

use crate::format::root::{self, Claim, OFFER_AT, OFFER_BYTES, ROOT_BYTES, Root};
use crate::index::{Checkpoint, Index, Tail};
use crate::log::Replay;
use crate::segments::{Cursor, Segments};
use crate::{Error, Partition, Site};

const ROOT_POLL: Duration = Duration::from_millis(1);
const OFFER_POLL: Duration = Duration::from_millis(4);
const SLOWEST_POLL: Duration = Duration::from_millis(16);
const PRELOAD_ATTEMPTS: usize = 3;
const WITNESS_PATIENCE: Duration = Duration::from_secs(1);

/// Polls fall on multiples of their period, so that those of concurrent moves share a frame. A partner is
/// usually late because something is overloaded, so the period doubles to stay near an eighth of the wait.
async fn next_beat(first_period: Duration, waiting_since: Instant) {
    let stretch = (waiting_since.elapsed().div_duration_f32(8 * first_period) as u32).max(1);
    let period = (first_period * (1 << stretch.ilog2())).min(SLOWEST_POLL);
    sleep_until(Instant((now().0 + 1).next_multiple_of(period.as_nanos() as u64))).await;
}

/// A partition that has been taken over. It must neither serve nor be handed on until it has [settled].
///
/// [settled]: Arrival::settle
pub struct Arrival {
    pub partition: Rc<Partition>,
    serve_from: Instant,
}

impl Arrival {
    pub async fn settle(self) -> Result<Rc<Partition>, Error> {
        // S14, step 4: until then the previous owner may still be answering.
        sleep_until(self.serve_from).await;
        // S15: it may also have been silent because it refuses a disk, and has had this long to say so.
        let heeded = timeout(WITNESS_PATIENCE, self.partition.heed_witnesses()).await;
        heeded.ok_or(Error::TimedOut("the notes on a memory node"))?.map(|()| self.partition)
    }
}

/// A partition's pointers, loaded while its owner still serves it.
pub struct Offering {
    site: Rc<Site>,
    lease: Rc<Lease>,
    recovery: Recovery,
}

/// A checkpoint and the log after it, as far as that has been read.
pub(crate) struct Recovery {
    pub id: PartitionId,
    pub root: Root,
    pub checkpoint: Checkpoint,
    pub replay: Replay,
}

impl Segments {
    pub(crate) async fn read_root(&self, id: PartitionId) -> Result<Root, Error> {
        let bytes = self
            .pool
            .read(self.pool.home(id), Lane::Request, self.pool.root_address(id), ROOT_BYTES as u32)
            .await?;
        Root::decode(&bytes, id).ok_or_else(|| Error::damaged(id, "its root is invalid"))
    }

    /// Unless it fails with [`Error::Pool`], the CAS was sent, and has been settled.
    pub(crate) async fn swap_root(&self, id: PartitionId, old: &Root, new: &Root) -> Result<(), Error> {
        let (home, address, new) =
            (self.pool.home(id), self.pool.root_address(id), Bytes::copy_from_slice(&new.encode(id)));
        match self.pool.swap(home, Lane::Request, address, ROOT_BYTES as u32, &old.encode(id), new).await? {
            Swapped::Applied => Ok(()),
            Swapped::NotApplied | Swapped::Superseded => Err(Error::Deposed),
        }
    }

    async fn read_offer(&self, id: PartitionId) -> Result<Bytes, Error> {
        let address = self.pool.root_address(id) + OFFER_AT as u64;
        Ok(self.pool.read(self.pool.home(id), Lane::Request, address, OFFER_BYTES as u32).await?)
    }

    /// Offers are advice, so a lost race or a lost reply needs no settling.
    async fn write_offer(&self, id: PartitionId, old: &[u8], claim: Claim) -> Result<Bytes, Error> {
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

impl Recovery {
    pub async fn begin(segments: &Segments, id: PartitionId, root: Root) -> Result<Recovery, Error> {
        let checkpoint = Checkpoint::load(segments, id, &root).await?;
        let replay = Replay::new(id, root.replay, checkpoint.manifest.clock);
        Ok(Recovery { id, root, checkpoint, replay })
    }

    /// Fences the log for the owner that `root` names. S6: what was loaded counts only if it came from that
    /// root's own checkpoint.
    async fn finish(
        loaded: Option<Recovery>,
        site: &Rc<Site>,
        id: PartitionId,
        root: Root,
        lease: Rc<Lease>,
    ) -> Result<Rc<Partition>, Error> {
        let segments = &site.segments;
        let fenced = async {
            let mut recovery = match loaded
                .filter(|loaded| loaded.root.has_checkpoint_of(&root) || hooks::sabotaged("S6.checkpoint"))
            {
                Some(loaded) => loaded,
                None => Recovery::begin(segments, id, root).await?,
            };
            let cursor = recovery.replay.fence(segments, root.claim.epoch).await?;
            Ok((recovery, cursor))
        };
        let (recovery, cursor) = match fenced.await {
            // A rival that came later may have freed what this root refers to.
            Err(Error::Damaged { .. }) if segments.read_root(id).await? != root => {
                return Err(Error::Deposed);
            }
            outcome => outcome?,
        };
        Ok(recovery.into_partition(site, root, lease, cursor))
    }

    pub fn into_partition(
        self,
        site: &Rc<Site>,
        root: Root,
        lease: Rc<Lease>,
        cursor: Cursor,
    ) -> Rc<Partition> {
        let Recovery { id, checkpoint, replay, .. } = self;
        let index = Index {
            tail: Tail::default(),
            inherited: replay.committed().into(),
            checkpoint: checkpoint.into(),
            shortcuts: Shortcuts::new(),
        };
        let partition = Rc::new(Partition {
            id,
            site: site.clone(),
            lease,
            root: Cell::new(root),
            log: replay.into_log(cursor).into(),
            index: index.into(),
            cleaner: Default::default(),
            deposed: Cell::new(false),
        });
        site.space.watch_over(&partition);
        partition
    }
}

impl Site {
    /// S14: takes the partition from an owner that is dead or silent, unless its epoch is past `seen_epoch`.
    pub async fn take_over(self: &Rc<Self>, id: PartitionId, seen_epoch: u32) -> Result<Arrival, Error> {
        let (segments, home) = (&self.segments, self.segments.pool.home(id));
        let lease = self.leases.hold(home).await?;
        loop {
            let old = segments.read_root(id).await?;
            if old.claim.epoch > seen_epoch {
                return Err(Error::Deposed);
            }
            let root = old.passed_to(Some(lease.id()), false);
            match self.seize(id, &old, &root).await {
                Err(Error::Deposed) => hooks::probe("authority: the root changed during a takeover"),
                Err(error) => return Err(error),
                Ok(()) => {
                    // A root that names this very lease may come from a takeover whose wait never ended.
                    let must_wait = old.claim.owner.is_some() && !hooks::sabotaged("S14.wait");
                    let serve_from =
                        now() + if must_wait { self.leases.takeover_wait() } else { Duration::ZERO };
                    return Ok(Arrival {
                        partition: Recovery::finish(None, self, id, root, lease).await?,
                        serve_from,
                    });
                }
            }
        }
    }

    /// S14, steps 1 and 2: revokes the lease that `old` names, and replaces exactly that root.
    pub(crate) async fn seize(&self, id: PartitionId, old: &Root, new: &Root) -> Result<(), Error> {
        if let Some(owner) = old.claim.owner.filter(|&owner| Some(owner) != new.claim.owner)
            && !hooks::sabotaged("S14.revoke")
        {
            self.leases.revoke(self.segments.pool.home(id), owner).await?;
        }
        self.segments.swap_root(id, old, new).await
    }

    /// The receiver's first half of a handover. `room` is told the size of the pages, and says how much of
    /// that to load.
    pub async fn prepare_offer(
        self: &Rc<Self>,
        id: PartitionId,
        room: impl Fn(usize) -> usize,
    ) -> Result<Offering, Error> {
        let segments = &self.segments;
        let lease = self.leases.hold(segments.pool.home(id)).await?;
        let preload = async || {
            let mut recovery = Recovery::begin(segments, id, segments.read_root(id).await?).await?;
            recovery.checkpoint.load_pages_up_to(segments, room(recovery.checkpoint.page_bytes())).await?;
            recovery.replay.advance(segments).await?;
            Ok(recovery)
        };
        let mut recovery = preload().await;
        for _ in 1..PRELOAD_ATTEMPTS {
            if let Err(Error::Damaged { .. }) = recovery {
                hooks::probe("authority: the giver's cleaner overtook a preload");
                recovery = preload().await;
            }
        }
        Ok(Offering { site: self.clone(), lease, recovery: recovery? })
    }
}

impl Offering {
    /// About how many bytes were read from the pool.
    pub fn bytes_read(&self) -> usize {
        let Recovery { checkpoint, replay, .. } = &self.recovery;
        let size = self.site.segments.geometry.segment_bytes;
        checkpoint.directory_bytes()
            + checkpoint.resident_bytes()
            + replay.chain.links.len() * size / 64
            + size / 2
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
                segments.write_offer(id, &offer, Claim { epoch: 0, owner: None }).await?;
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
    pub async fn hand_over(&self, receiver: Option<LeaseId>) -> Result<Claim, Error> {
        let root = self.root.get().passed_to(receiver, true);
        self.deposed.set(true);
        self.testify().await?;
        self.segments().swap_root(self.id, &self.root.get(), &root).await?;
        Ok(root.claim)
    }

    /// S15: a log that a rollback has cut short is still valid, so the next owner must be told how much
    /// history to expect of the members that hold it.
    async fn testify(&self) -> Result<(), Error> {
        let (pool, home) = (&self.segments().pool, self.segments().pool.home(self.id));
        let mut away: BTreeSet<_> =
            self.log.borrow().chain.segments().map(|segment| segment.member).collect();
        away.retain(|&member| member != home && !hooks::sabotaged("S15.giver"));
        try_join_all(away.into_iter().map(|member| pool.leave_note(home, member))).await?;
        Ok(())
    }

    /// S15: an old copy can hide only a later root, or more log. All else fails validation if it is missing.
    async fn heed_witnesses(&self) -> Result<(), Error> {
        let (pool, last) = (&self.segments().pool, self.log_end_member());
        let home = pool.home(self.id);
        let mut notes = BTreeSet::from([(home, home), (home, last), (last, last)]);
        notes.retain(|_| !hooks::sabotaged("S15.heir"));
        try_join_all(notes.into_iter().map(|(holder, member)| pool.heed_note(holder, member))).await?;
        Ok(())
    }

    fn log_end_member(&self) -> MemberId {
        self.log.borrow().cursor.segment.member
    }

    /// Commits a checkpoint.
    pub(crate) async fn swap_root(&self, root: Root) -> Result<(), Error> {
        let outcome = self.segments().swap_root(self.id, &self.root.get(), &root).await;
        match outcome {
            Ok(()) => self.root.set(root),
            Err(Error::Deposed) => {
                hooks::probe("authority: a deposed owner's checkpoint was refused");
                self.deposed.set(true);
            }
            Err(_) => {}
        }
        outcome
    }
}
