//! How much a pool holds, and how much it could hold twice.

use tenure_pool::{MemberId, Pool, Sharing};

use crate::Error;
use crate::error::if_readable;
use crate::format::footer::Listing;
use crate::index::{Checkpoint, Inherited};
use crate::segments::Segments;
use crate::space::quota;

/// In bytes of one copy. The last member with room has no partner, and nor has the last of several hosts.
pub(crate) fn room_for_two_copies(pool: &Pool, members: impl IntoIterator<Item = MemberId>) -> u64 {
    let sizes = Vec::from_iter(members.into_iter().map(|member| (member, usable(pool, member))));
    let spans_hosts = pool.least_sharing(sizes.iter().map(|&(member, _)| member)) < Some(Sharing::Host);
    let beside = |&(member, _): &(MemberId, u64)| {
        let is_beside =
            |other| other == member || spans_hosts && pool.sharing(&[member, other]) == Sharing::Host;
        sizes.iter().filter(|&&(other, _)| is_beside(other)).map(|(_, size)| size).sum::<u64>()
    };
    let (total, largest) =
        (sizes.iter().map(|(_, size)| size).sum::<u64>(), sizes.iter().map(beside).max().unwrap_or(0));
    (total / 2).min(total - largest)
}

/// The same, with no two copies in one of the `zones`.
pub(crate) fn room_apart(pool: &Pool, zones: &[Vec<MemberId>]) -> u64 {
    let sizes = zones.iter().map(|zone| zone.iter().map(|&member| usable(pool, member)).sum::<u64>());
    let total: u64 = sizes.clone().sum();
    (total / 2).min(total - sizes.max().unwrap_or(0))
}

fn usable(pool: &Pool, member: MemberId) -> u64 {
    let kept_back = pool.layout().seat_pages() + quota(pool, member).total as u32;
    u64::from(pool.segment_count(member).saturating_sub(kept_back)) * u64::from(pool.layout().segment_bytes)
}

/// Of one partition. Unless `is_exact` it reads no index page, and so counts what the log has replaced too.
pub(crate) async fn live_bytes(
    segments: &Segments,
    checkpoint: Option<&Checkpoint>,
    logged: &Inherited,
    is_exact: bool,
) -> Result<usize, Error> {
    let newest_value = |records: &[(u32, Listing)]| {
        let first = records.iter().position(|(_, listing)| listing.starts_value() || listing.is_tombstone());
        records[..first.map_or(0, |first| first + 1)]
            .iter()
            .map(|(_, listing)| listing.pointer(0).length())
            .sum::<usize>()
    };
    let in_log: usize =
        logged.all().chunk_by(|left, right| left.1.hash() == right.1.hash()).map(newest_value).sum();
    let Some(checkpoint) = checkpoint else { return Ok(in_log) };
    let held: usize = checkpoint.manifest.table.iter().map(|holding| holding.live_bytes as usize).sum();
    let pages = 0..if is_exact { checkpoint.manifest.pages.len() } else { 0 };
    let entries = if_readable(checkpoint.entries(segments, pages).await)?.unwrap_or_default();
    let replaced = entries.iter().filter(|entry| !logged.find(entry.hash).is_empty());
    let replaced: usize = replaced.map(|entry| entry.pointer.length()).sum();
    Ok(in_log + checkpoint.page_bytes() + held.saturating_sub(replaced))
}
