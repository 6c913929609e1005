//! What one more failure would cost: how much has only one copy in reach, and whether a whole zone could be spared.
//!
//! Seats do not say how much lies where, so this reads the indices of some partitions. Looking changes nothing.

use std::collections::BTreeSet;

use futures_util::future::join;
use futures_util::{StreamExt, stream};
use tenure_pool::{MemberId, PartitionId, Pool};

use super::Wholeness;
use super::departure::{live_bytes, recover};
use crate::format::place::Segment;
use crate::format::root::Lack;
use crate::segments::Segments;
use crate::{Error, Partition, room};

/// Of the room for two copies that the loss of a zone leaves. Beyond it, the cleaner soon falls behind overwrites. The
/// manual's rule of 80% stays within it, though that counts neither the reserves nor the rounding of records' lengths.
const FULLEST_WITHOUT_A_ZONE: f64 = 0.845;
/// Of more partitions, this many stand for all.
const SAMPLE: usize = 256;
/// The whole indices of this many are read.
const EXACT_SAMPLE: usize = 16;
const PARTITIONS_AT_ONCE: usize = 64;

impl Partition {
    /// Of the segments that lack a copy, or have one that this worker cannot reach.
    pub fn exposed_bytes(&self) -> u64 {
        let (pool, check) = (&self.segments().pool, self.authority.root().check);
        let is_away = |member| pool.is_out_of_service(member);
        if pool.layout().copies == 1 || !pool.members().into_iter().any(is_away) {
            return check.single_copy_bytes;
        }
        let is_exposed = |&segment: &Segment| {
            self.lack_of(segment) != Lack::None || segment.members().into_iter().any(is_away)
        };
        bytes_of(pool, self.segments_in_use().into_iter().filter(is_exposed)).max(check.single_copy_bytes)
    }

    /// As its root has it.
    pub fn same_zone_bytes(&self) -> u64 {
        let segment_bytes = self.segments().pool.layout().segment_bytes;
        u64::from(self.authority.root().check.colocated_segments) * u64::from(segment_bytes)
    }
}

/// Of the segments that lack a copy, or have one on a member that is `absent`.
pub async fn exposed_bytes(pool: &Pool, found: &Wholeness, absent: &[MemberId]) -> u64 {
    let mut partitions =
        Vec::from_iter(absent.iter().flat_map(|member| found.users.get(member)).flatten().copied());
    partitions.sort_unstable();
    partitions.dedup();
    let is_exposed = |segment: &Segment| {
        segment.copies().len() == 1
            || segment.members().iter().any(|&it| absent.contains(&it) || pool.is_lost(it))
    };
    let segments = Segments::new(pool.clone());
    let count = async |id| {
        recover(&segments, id, async |recovery| {
            let log = recovery.log();
            Ok(bytes_of(pool, recovery.checkpoint.segments().chain(log.chain.segments()).filter(is_exposed)))
        })
        .await
    };
    estimate_sum(&partitions, count).await.max(found.single_copy_bytes)
}

/// The room that one copy of them takes. C21: many that are folded may share a binder.
fn bytes_of(pool: &Pool, segments: impl Iterator<Item = Segment>) -> u64 {
    let densest = |segment: Segment| segment.copies().iter().copied().max_by_key(|copy| copy.is_folded());
    BTreeSet::from_iter(segments.filter_map(densest)).len() as u64 * u64::from(pool.layout().segment_bytes)
}

/// The bytes of live records that the pool may hold, if it is to take writes while any one zone is away. Zero if
/// that would stop some partition's seats, or the zones are in doubt.
pub fn capacity_without_a_zone(pool: &Pool) -> u64 {
    let zones = pool.zones();
    let room_without = |lost: &Vec<MemberId>| {
        room::room_apart(pool, &Vec::from_iter(zones.iter().filter(|&zone| zone != lost).cloned()))
    };
    let is_spread = zones.len() >= 3 && pool.layout().copies > 1 && pool.doubt_of_zones().is_none();
    let least = zones.iter().map(room_without).min().filter(|_| is_spread);
    (least.unwrap_or(0) as f64 * FULLEST_WITHOUT_A_ZONE) as u64
}

/// Why the loss of some zone would cost data, or stop reads or writes. `used_bytes` counts garbage, and both copies.
pub async fn zone_warning(pool: &Pool, found: &Wholeness, used_bytes: u64) -> Option<String> {
    let (zones, capacity) = (pool.zones().len(), capacity_without_a_zone(pool));
    if pool.layout().copies == 1 {
        return Some("the pool keeps one copy; see `tenure migrate`".into());
    } else if let Some(doubt) = pool.doubt_of_zones() {
        return Some(doubt);
    } else if zones < 3 {
        return Some(format!(
            "it takes three zones or hosts, and the pool has {zones}; add memory nodes in another"
        ));
    } else if found.same_zone_bytes > 0 || found.seats_together > 0 {
        return Some("some copies or seats share a zone; run `tenure repair`".into());
    } else if !found.is_whole() {
        return Some("no memory node can be spared now".into());
    } else if used_bytes / 2 <= capacity {
        return None;
    }
    let (segments, all) = (Segments::new(pool.clone()), 0..pool.layout().partitions as PartitionId);
    let sum = async |partitions: &[PartitionId], is_exact| {
        estimate_sum(partitions, async |id| Ok(live_bytes(&segments, id, is_exact).await? as u64)).await
    };
    let mut live = sum(&Vec::from_iter(all.clone()), false).await;
    if live > capacity {
        // That counted what the logs have replaced.
        let few = Vec::from_iter(all.clone().step_by(all.len().div_ceil(EXACT_SAMPLE)));
        let (exact, rough) = join(sum(&few, true), sum(&few, false)).await;
        live -= (rough.saturating_sub(exact) * all.len() as u64 / few.len() as u64).min(live);
    }
    (live > capacity).then(|| {
        format!(
            "the pool holds {} MiB, and without a zone it could take writes only up to {} MiB; add {} MiB of memory \
             nodes to each zone",
            live.div_ceil(1 << 20),
            capacity >> 20,
            (((live - capacity) as f64 / FULLEST_WITHOUT_A_ZONE) as u64).div_ceil(1 << 20)
        )
    })
}

/// Those that cannot be read are taken to be like the rest.
pub(super) async fn estimate_sum(
    partitions: &[PartitionId],
    count: impl AsyncFn(PartitionId) -> Result<u64, Error>,
) -> u64 {
    let sample = partitions.iter().step_by(partitions.len().div_ceil(SAMPLE).max(1));
    let counts = stream::iter(sample).map(|&id| count(id)).buffer_unordered(PARTITIONS_AT_ONCE);
    let counts: Vec<u64> = counts.filter_map(async |count| count.ok()).collect().await;
    counts.iter().sum::<u64>() * partitions.len() as u64 / counts.len().max(1) as u64
}
