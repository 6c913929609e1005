//! S14: taking a partition from an owner that is dead or silent, and may still be answering.

use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::try_join;
use tenure_host::{Instant, hooks, now, sleep_until, timeout};
use tenure_pool::{Lease, PartitionId};

use super::Recovery;
use crate::error::if_readable;
use crate::format::root::Root;
use crate::{Error, Partition, Site};

const WITNESS_PATIENCE: Duration = Duration::from_secs(1);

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
        self.partition.heed_keepers().await?;
        let heeded = timeout(WITNESS_PATIENCE, self.partition.heed_witnesses()).await;
        heeded.ok_or(Error::TimedOut("the notes on a memory node"))?.map(|()| self.partition)
    }
}

impl Site {
    /// Takes the partition, unless its epoch is past `seen_epoch`.
    pub async fn take_over(self: &Rc<Self>, id: PartitionId, seen_epoch: u32) -> Result<Arrival, Error> {
        let segments = &self.segments;
        // The log is a chain, so reading it takes a round trip a segment. As in a handover, it is read ahead.
        let preload = Recovery::read_ahead(segments, id);
        // S3: only the reads are ever abandoned, never the CAS on the root.
        let ((root, lease, serve_from), loaded) =
            try_join(self.take_root(id, seen_epoch), preload.map(Ok)).await?;
        // The old owner's cleaner may have overtaken the preload.
        let partition = Recovery::finish(if_readable(loaded)?, self, id, root, lease).await?;
        Ok(Arrival { partition, serve_from })
    }

    /// Returns the new root, the lease that it names, and when the old owner's lease has surely ended.
    async fn take_root(&self, id: PartitionId, seen_epoch: u32) -> Result<(Root, Rc<Lease>, Instant), Error> {
        let (segments, home) = (&self.segments, self.segments.pool.home(id));
        let lease = self.leases.hold(home).await?;
        loop {
            let old = segments.read_root(id).await?;
            if old.claim.epoch > seen_epoch {
                return Err(Error::Deposed);
            }
            segments.yield_to_mender(id, &old).await?;
            let root = old.passed_to(Some(lease.id()), false);
            match self.seize(id, &old, &root).await {
                Err(Error::Deposed) => hooks::probe("authority: the root changed during a takeover"),
                Err(error) => return Err(error),
                Ok(()) => {
                    // A root that names this very lease may come from a takeover whose wait never ended.
                    let must_wait = old.claim.owner.is_some() && !hooks::sabotaged("S14.wait");
                    let serve_from =
                        now() + if must_wait { self.leases.takeover_wait() } else { Duration::ZERO };
                    return Ok((root, lease, serve_from));
                }
            }
        }
    }

    /// S14, steps 1 and 2: revokes the lease that `old` names, and replaces exactly that root.
    pub(super) async fn seize(&self, id: PartitionId, old: &Root, new: &Root) -> Result<(), Error> {
        if let Some(owner) = old.claim.owner.filter(|&owner| Some(owner) != new.claim.owner)
            && !hooks::sabotaged("S14.revoke")
        {
            self.leases.revoke(self.segments.pool.home(id), owner).await?;
        }
        self.segments.swap_root(id, old, new).await
    }
}
