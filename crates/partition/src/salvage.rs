//! Making the pool whole again once an operator has accepted that a memory node lost data (S15).
//!
//! Every partition is taken over, because any owner may remember places on that node. What can still be
//! read is kept, and the rest is forgotten. The roots are left naming this command's lease, so compute nodes
//! take them back as from a dead owner.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use tenure_host::{now, sleep};
use tenure_pool::{Lane, Leases, MemberId, PartitionId, Pool};

use crate::authority::Recovery;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::manifest::Manifest;
use crate::format::root::Root;
use crate::index::Checkpoint;
use crate::log::Replay;
use crate::segments::{Cursor, RETRY_PAUSE};
use crate::space::Claimant;
use crate::space::all_headers;
use crate::{Error, Site};

/// The lost disk may have seen epochs that no segment header records.
const EPOCH_LEAP: u32 = 1 << 16;
const AT_ONCE: usize = 8;
/// Running compute nodes compete for the partitions.
const ATTEMPTS: usize = 20;
const SPACE_PATIENCE: Duration = Duration::from_secs(5);

/// `lost` has been formatted where it was blank, and its leases have been re-stamped.
pub async fn accept_loss(pool: &Pool, lost: MemberId) -> Result<(), Error> {
    let leases = Leases::new(pool.clone());
    leases.set_cell(pool.layout().cells - 1);
    let site = Site::new(pool.clone(), leases);
    let mut claimed_epochs = FxHashMap::<PartitionId, u32>::default();
    for member in pool.members() {
        let headers = all_headers(&site.segments, member).await?;
        let headers: Vec<_> =
            headers.into_iter().zip(0..).filter_map(|(header, index)| Some((header?, index))).collect();
        for &(header, _) in &headers {
            if let State::Claimed { partition, epoch } = header.state {
                let highest = claimed_epochs.entry(partition).or_default();
                *highest = epoch.max(*highest);
            }
        }
        if member == lost {
            let unclaimed = headers
                .into_iter()
                .filter(|(header, _)| matches!(header.state, State::Free | State::Reserved));
            let restamps =
                stream::iter(unclaimed).map(|(header, index)| restamp(pool, member, index, header));
            restamps.buffer_unordered(1024).try_collect::<()>().await?;
        }
    }
    let salvage = async |id: PartitionId| {
        let least_epoch = claimed_epochs.get(&id).copied().unwrap_or(0);
        for _ in 0..ATTEMPTS {
            match site.salvage(id, lost, least_epoch).await {
                Err(Error::Deposed | Error::InDoubt) => {}
                outcome => return outcome,
            }
        }
        Err(Error::TimedOut("compute nodes to leave a partition alone"))
    };
    let partitions = (0..pool.layout().partitions).map(|id| id as PartitionId);
    stream::iter(partitions).map(salvage).buffer_unordered(AT_ONCE).try_collect().await
}

/// A claim from before the loss, sent again, must fail (S2).
async fn restamp(pool: &Pool, member: MemberId, index: u32, old: Header) -> Result<(), Error> {
    let (expected, new) = (old.encode(member, index), Header::fresh(old.state).encode(member, index));
    let address = pool.segment_address(member, index);
    pool.swap(member, Lane::Bulk, address, HEADER_BYTES as u32, &expected, Bytes::copy_from_slice(&new))
        .await?;
    Ok(())
}

/// `Ok(None)` for damage.
pub(crate) fn if_readable<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error::Damaged { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Site {
    async fn salvage(
        self: &Rc<Self>,
        id: PartitionId,
        lost: MemberId,
        least_epoch: u32,
    ) -> Result<(), Error> {
        let (segments, home) = (&self.segments, self.segments.pool.home(id));
        let (lease, old) = (self.leases.hold(home).await?, segments.read_root(id).await?);
        let mut root = old.passed_to(Some(lease.id()), false);
        if home == lost {
            root.claim.epoch = root.claim.epoch.max(least_epoch) + EPOCH_LEAP;
        }
        self.seize(id, &old, &root).await?;

        let checkpoint = match if_readable(Checkpoint::load(segments, id, &root).await)? {
            Some(checkpoint) => checkpoint.without_unreadable_pages(segments).await?,
            None => Checkpoint::new(id, Manifest::default(), Vec::new(), Vec::new()),
        };
        let mut replay = Replay::new(id, root.replay, checkpoint.manifest.clock);
        let cursor = match if_readable(replay.fence(segments, root.claim.epoch).await)? {
            Some(cursor) => cursor,
            None => self.restart_log(id, &root, &mut replay).await?,
        };
        // If the damage was only a rival's cleaning, this cycle's CAS on the root fails.
        let partition = Recovery { id, root, checkpoint, replay }.into_partition(self, root, lease, cursor);
        let deadline = now() + SPACE_PATIENCE;
        loop {
            match partition.cycle_after_loss(Some(lost)).await {
                // S10: in a full pool, the partitions' cycles take turns at the reserve.
                Err(Error::Full) if now() < deadline => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    async fn restart_log(&self, id: PartitionId, root: &Root, replay: &mut Replay) -> Result<Cursor, Error> {
        let claimant = Claimant { partition: id, epoch: root.claim.epoch };
        let cursor =
            self.space.claim_for_deletes(claimant, 1, now() + SPACE_PATIENCE).await?.remove(0).keep();
        replay.break_off(cursor.segment);
        Ok(cursor)
    }
}
