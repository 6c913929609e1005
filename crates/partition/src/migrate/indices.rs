//! Giving the migrated indices their second copies, without waiting for `repair`.
//!
//! An index or a log that has one copy takes with it the values that it points at on other members. One cycle writes the
//! whole index afresh, on a pair, and folds the log into it. A lost disk then costs only the values that it held.

use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tenure_host::{now, sleep};
use tenure_pool::{Leases, PartitionId, Pool};

use crate::authority::read_root;
use crate::format::root::Root;
use crate::segments::RETRY_PAUSE;
use crate::{Error, Site};

const AT_ONCE: usize = 8;
const FREEING_PATIENCE: Duration = Duration::from_secs(5);

impl Root {
    /// Whether its checkpoint or the start of its log has one copy.
    pub(crate) fn has_lone_index(&self) -> bool {
        let segments =
            self.manifest.map(|manifest| manifest.segment).into_iter().chain([self.replay.segment]);
        segments.into_iter().any(|segment| segment.copies().len() == 1)
    }
}

/// For the partitions that no compute node has taken, since owners do the same. Returns the failures.
pub async fn copy_indices(pool: &Pool) -> Vec<Error> {
    if pool.layout().copies == 1 {
        return Vec::new();
    }
    let leases = Leases::new(pool.clone());
    leases.set_cell(pool.layout().cells - 1);
    let site = Site::new(pool.clone(), leases);
    let partitions = stream::iter(0..pool.layout().partitions as PartitionId);
    let outcomes = partitions.map(|id| copy_index(&site, id)).buffer_unordered(AT_ONCE);
    let failures =
        outcomes.filter_map(async |outcome| outcome.err().filter(|error| *error != Error::Deposed));
    let failures = failures.collect().await;

    // S9: an exit would strand the segments that are being freed. Each free holds the space until it ends.
    let (space, deadline) = (Rc::downgrade(&site.space), now() + FREEING_PATIENCE);
    drop(site);
    while space.strong_count() > 0 && now() < deadline {
        sleep(RETRY_PAUSE).await;
    }
    failures
}

async fn copy_index(site: &Rc<Site>, id: PartitionId) -> Result<(), Error> {
    let (root, seats) = read_root(&site.segments.pool, id).await?;
    let promise = seats.iter().map(|sighting| sighting.seat.promise).max_by_key(|promise| promise.bid.epoch);
    let Some(unowned) = promise.filter(|promise| promise.lease.is_none() && root.has_lone_index()) else {
        return Ok(());
    };
    let partition = site.take_over(id, unowned.bid.epoch).await?;
    let outcome = partition.cycle_in_turn(None).await;
    outcome.and(partition.hand_over(None).await)
}
