//! Salvaging one partition.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tenure_host::{hooks, now, sleep};
use tenure_pool::{Lane, MemberId, PartitionId};

use super::headers;
use crate::authority::Recovery;
use crate::cycle::Losses;
use crate::error::if_readable;
use crate::format::header::HEADER_BYTES;
use crate::format::manifest::Manifest;
use crate::format::place::Segment;
use crate::format::root::{LogPosition, ROOT_BYTES, Root};
use crate::index::Checkpoint;
use crate::log::Replay;
use crate::segments::RETRY_PAUSE;
use crate::space::Claimant;
use crate::{Error, Site};

/// The lost disk may have seen epochs that no segment header records.
const EPOCH_LEAP: u32 = 1 << 16;
const SPACE_PATIENCE: Duration = Duration::from_secs(5);

impl Site {
    pub(super) async fn salvage(
        self: &Rc<Self>,
        id: PartitionId,
        lost: MemberId,
        least_epoch: u32,
    ) -> Result<(), Error> {
        let has_lost_home = self.segments.pool.home(id) == lost;
        if has_lost_home {
            self.replace_invalid_root(id).await?;
        }
        let old = self.segments.read_root(id).await?;
        let epoch = match has_lost_home {
            true => old.claim.epoch.max(least_epoch) + EPOCH_LEAP,
            false => old.claim.epoch + 1,
        };
        self.mend(id, &old, epoch, async |root| self.keep_what_is_left(id, root, lost).await).await
    }

    /// Nothing else says where the partition's data is, so it begins again, with a log that leads nowhere.
    async fn replace_invalid_root(&self, id: PartitionId) -> Result<(), Error> {
        let (pool, length) = (&self.segments.pool, ROOT_BYTES as u32);
        let (member, address) = (pool.home(id), pool.root_address(id));
        let old = pool.read(member, Lane::Request, address, length).await?;
        if Root::decode(&old, id).is_none() {
            hooks::probe("salvage: a root was invalid");
            tracing::warn!(
                partition = id,
                "forgot what memory node {member} lost: the root, and so every key"
            );
            let segment = Segment { member, index: 0, generation: tenure_host::random() as u64 };
            let root = Root::first(LogPosition { segment, offset: HEADER_BYTES as u32 });
            pool.swap(member, Lane::Request, address, length, &old, Bytes::copy_from_slice(&root.encode(id)))
                .await?;
        }
        Ok(())
    }

    /// Returns the root as it is afterwards.
    async fn keep_what_is_left(
        self: &Rc<Self>,
        id: PartitionId,
        root: Root,
        lost: MemberId,
    ) -> Result<Root, Error> {
        let (segments, home) = (&self.segments, self.segments.pool.home(id));
        let epoch = root.claim.epoch;
        let loaded = Checkpoint::load(segments, id, &root).await;
        let mut is_affected =
            home == lost || matches!(loaded, Err(Error::Damaged { member, .. }) if member == Some(lost));
        let empty = || Checkpoint::new(id, Manifest::default(), Vec::new(), Vec::new());
        let checkpoint = if_readable(loaded)?.unwrap_or_else(empty);
        let mut replay = Replay::new(id, root.replay, checkpoint.manifest.clock);
        let fenced = if_readable(replay.fence(segments, epoch).await)?;
        let needed: FxHashSet<_> = checkpoint.segments().chain(replay.chain.segments()).collect();
        is_affected |= needed.iter().any(|segment| segment.member == lost);
        if !is_affected {
            return Ok(root);
        }

        let claimant = Claimant { partition: id, epoch };
        let gone = headers::adopt(segments, claimant, needed).await?;
        let cursor = match fenced.filter(|cursor| !gone.contains(&cursor.segment)) {
            Some(cursor) => cursor,
            None => {
                let claimed = self.space.claim_for_deletes(claimant, 1, now() + SPACE_PATIENCE).await?;
                let cursor = claimed.into_iter().next().expect("it claims at least one").keep();
                replay.break_off(cursor.segment);
                cursor
            }
        };
        let checkpoint = checkpoint.without_unreadable_pages(segments).await?;
        let lease = self.leases.hold(home).await?;
        // If the damage was only a rival's cleaning, this cycle's CAS on the root fails. For that reason
        // the partition must not be swept: what it seems to do without may be in use (S8).
        let partition = Recovery { id, root, checkpoint, replay }.into_partition(self, root, lease, cursor);
        let (losses, deadline) = (Losses { member: lost, gone }, now() + SPACE_PATIENCE);
        loop {
            match partition.cycle_after_loss(Some(&losses)).await {
                // S10: in a full pool, the partitions' cycles take turns at the reserve.
                Err(Error::Full) if now() < deadline => sleep(RETRY_PAUSE).await,
                outcome => return outcome.map(|()| partition.root.get()),
            }
        }
    }
}
