//! C23: the last part of a repair, which moves data onto members that are far emptier than the rest.
//!
//! Seats are shared out evenly, so it is enough that each partition's segments go to its first two seats.

use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{now, sleep};
use tenure_pool::{MemberId, PartitionId, Pool};

use super::departure::recover;
use super::exposure::estimate_sum;
use crate::segments::Segments;
use crate::used_segments;

/// Of a member's segments, by which it must be emptier than the mean.
const LEAST_GAP: f64 = 0.2;
const LEAST_PAUSE: Duration = Duration::from_millis(500);
const PAUSE_FACTOR: u32 = 4;
/// Owners move segments only while there is room, and do not say when there is none.
const PATIENCE: Duration = Duration::from_secs(5);

/// Whether some member holds under half as much as the mean.
pub(super) async fn is_uneven(pool: &Pool) -> bool {
    let fill = async |member: MemberId| {
        Some(f64::from(used_segments(pool, member).await.ok()?) / f64::from(pool.segment_count(member)))
    };
    let fills = Vec::from_iter(join_all(pool.members().into_iter().map(fill)).await.into_iter().flatten());
    let mean = fills.iter().sum::<f64>() / fills.len() as f64;
    fills.into_iter().any(|fill| fill < (mean / 2.0).min(mean - LEAST_GAP))
}

/// Ends when nothing is left to move, or nothing more moves. `progress` is told the bytes that are left.
pub(super) async fn await_evenness(pool: &Pool, progress: impl Fn(u64)) {
    let (mut least, mut fell_at) = (u64::MAX, now());
    loop {
        let (began, left) = (now(), stray_bytes(pool).await);
        if left < least {
            (least, fell_at) = (left, now());
        }
        if left == 0 || began > fell_at + PATIENCE {
            return;
        }
        progress(left);
        sleep(LEAST_PAUSE.max(began.elapsed() * PAUSE_FACTOR)).await;
    }
}

/// Of the live records that are not on their partition's first two seats.
async fn stray_bytes(pool: &Pool) -> u64 {
    let segments = Segments::new(pool.clone());
    let count = async |id| {
        recover(&segments, id, async |recovery| {
            let (seats, table) = (pool.seats(id), recovery.checkpoint.manifest.table.iter());
            Ok(table.filter(|row| !row.segment.is_on(&seats[..2])).map(|row| u64::from(row.live_bytes)).sum())
        })
        .await
    };
    estimate_sum(&Vec::from_iter(0..pool.layout().partitions as PartitionId), count).await
}
