//! Putting segment headers out of reach of what was decided in the lost history.

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};
use tenure_pool::{Lane, MemberId, PartitionId, PoolError, Swapped};

use crate::Error;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::place::{Segment, SegmentCopy};
use crate::segments::Segments;
use crate::space::{Claimant, all_headers};

pub const AT_ONCE: usize = 1024;

/// What the headers say of one partition.
#[derive(Default)]
pub struct Claims {
    pub highest_epoch: u32,
    /// Each with its generation.
    pub copies: Vec<(SegmentCopy, u64)>,
}

pub async fn claims(segments: &Segments) -> Result<FxHashMap<PartitionId, Claims>, Error> {
    let mut all = FxHashMap::<PartitionId, Claims>::default();
    for member in segments.pool.members() {
        let headers = match all_headers(segments, member).await {
            Err(Error::Pool(PoolError::Refused { .. })) => continue,
            headers => headers?,
        };
        for (header, index) in headers.into_iter().zip(0..) {
            if let Some(header @ Header { state: State::Claimed { partition, epoch }, .. }) = header {
                let claims = all.entry(partition).or_default();
                claims.highest_epoch = epoch.max(claims.highest_epoch);
                claims.copies.push((SegmentCopy { member, index }, header.generation()));
            }
        }
    }
    Ok(all)
}

/// A claim from before the loss, sent again, must fail (S2).
pub async fn restamp_unclaimed(segments: &Segments, member: MemberId) -> Result<(), Error> {
    let is_unclaimed = |header: &Header| matches!(header.state, State::Free | State::Reserved);
    revise_all(segments, member, |_, header| Some(Header::fresh(header.filter(is_unclaimed)?.state))).await
}

pub async fn has_invalid_header(segments: &Segments, member: MemberId) -> Result<bool, Error> {
    Ok(all_headers(segments, member).await?.contains(&None))
}

/// Leaves to the sweep the segments whose headers are invalid. Every partition has adopted or left those that it needed.
pub async fn orphan_invalid(segments: &Segments, member: MemberId) -> Result<(), Error> {
    let (pages, orphan) = (segments.pool.seat_pages(member), State::Claimed { partition: 0, epoch: 0 });
    let state = |index| if pages.contains(&index) { State::Seats } else { orphan };
    revise_all(segments, member, |index, header| header.is_none().then(|| Header::fresh(state(index)))).await
}

/// Claims the `needed` segments anew, under their old generations, and returns those of which no copy is left.
///
/// An older root needs segments that its successors judged dead. Some are being freed, although their records
/// still validate. The frees of others may be yet to come: the new stamp stops one that has been sent, and the
/// new epoch one that has not (S8).
pub async fn adopt(
    segments: &Segments,
    claimant: Claimant,
    needed: FxHashSet<Segment>,
) -> Result<FxHashSet<Segment>, Error> {
    let state = State::Claimed { partition: claimant.partition, epoch: claimant.epoch };
    let adopt_one = async |segment: Segment| {
        let is_held = |header: Header| {
            matches!(header.state, State::Claimed { .. }) && header.generation() == segment.generation
        };
        let adopted = |_, header: Option<Header>| {
            header.is_none_or(is_held).then(|| Header::of_generation(segment.generation, state))
        };
        let mut is_kept = false;
        for copy in
            segment.copies().iter().filter(|copy| !copy.is_folded() && !segments.pool.is_lost(copy.member))
        {
            is_kept |= revise(segments, copy.member, copy.index, adopted).await?;
        }
        Ok((!is_kept).then_some(segment))
    };
    let outcomes = stream::iter(needed.iter().copied()).map(adopt_one).buffer_unordered(AT_ONCE);
    let mut gone: FxHashSet<_> =
        outcomes.try_filter_map(async |gone| Ok::<_, Error>(gone)).try_collect().await?;
    let binders = needed.difference(&gone).filter(|kept| kept.copies().len() == 1);
    let folded = FxHashSet::from_iter(binders.map(|binder| binder.copies()[0].as_folded()));
    gone.retain(|segment| !segment.copies().iter().any(|copy| folded.contains(copy)));
    Ok(gone)
}

async fn revise_all(
    segments: &Segments,
    member: MemberId,
    revised: impl Fn(u32, Option<Header>) -> Option<Header>,
) -> Result<(), Error> {
    let headers = all_headers(segments, member).await?.into_iter().zip(0..);
    let due = stream::iter(headers.filter(|&(header, index)| revised(index, header).is_some()));
    let revisions = due.map(|(_, index)| revise(segments, member, index, &revised));
    revisions.buffer_unordered(AT_ONCE).try_for_each(async |_| Ok(())).await
}

/// Replaces a header, which is `None` if invalid, unless `revised` leaves it. True if it was replaced.
async fn revise(
    segments: &Segments,
    member: MemberId,
    index: u32,
    revised: impl Fn(u32, Option<Header>) -> Option<Header>,
) -> Result<bool, Error> {
    let (pool, length) = (&segments.pool, HEADER_BYTES as u32);
    let address = pool.segment_address(member, index);
    loop {
        let old = pool.read(member, Lane::Bulk, address, length).await?;
        let Some(new) = revised(index, Header::read(pool, &old, member, index)) else { return Ok(false) };
        let new = Bytes::copy_from_slice(&new.encode(member, index));
        if pool.swap(member, Lane::Bulk, address, length, &old, new).await? == Swapped::Applied {
            return Ok(true);
        }
    }
}
