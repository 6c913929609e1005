//! Finding room for the seats, and making sure that there is room for second copies.

use bytes::Bytes;
use futures_util::future::try_join_all;
use tenure_pool::{AdminError, Lane, MemberId, Migration, PartitionId};

use super::{for_each_partition, seating};
use crate::error::if_readable;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::reserve::ReserveList;
use crate::index::{Checkpoint, Inherited};
use crate::prepare::format_seats;
use crate::segments::Segments;
use crate::space::{all_headers, quota};
use crate::{Error, room};

/// Of the room for two copies. Beyond it the cleaner, which makes them, has too little to work with.
const FULLEST: f64 = 0.8;
/// Each partition's log, survivors, index and manifest end in segments that are only partly filled.
const PART_FILLED_SEGMENTS: u64 = 4;
const MIB: f64 = (1 << 20) as f64;

/// Before anything is changed.
pub(super) async fn insist_on_room(migration: &Migration, segments: &Segments) -> Result<(), AdminError> {
    let (pool, layout) = (&migration.pool, migration.pool.layout());
    try_join_all(migration.members().into_iter().map(|member| choose_pages(segments, member))).await?;
    if layout.copies == 1 {
        return Ok(());
    }
    let segments_in_all: u64 =
        pool.members().into_iter().map(|member| u64::from(pool.segment_count(member))).sum();
    if segments_in_all < layout.least_segments() {
        return Err(AdminError::Invalid(format!(
            "two copies of {} partitions need {} segments, and the pool has {segments_in_all}; nothing was changed. \
             Migrate with --copies 1, run `tenure add-memory`, and migrate again with --copies 2",
            layout.partitions,
            layout.least_segments()
        )));
    }
    let part_filled = PART_FILLED_SEGMENTS * u64::from(layout.partitions) * u64::from(layout.segment_bytes);
    let most = room::room_for_two_copies(pool, pool.members()).saturating_sub(part_filled) as f64 * FULLEST;
    let count = async |is_exact| {
        let each =
            for_each_partition(migration, async |id| live_bytes(migration, segments, id, is_exact).await)
                .await?;
        Ok::<_, AdminError>(each.into_iter().sum::<usize>() as f64)
    };
    if count(false).await? > most
        && let live = count(true).await?
        && live > most
    {
        return Err(AdminError::Invalid(format!(
            "the pool holds {:.1} MiB, and has room for two copies of {:.1} MiB; nothing was changed. Migrate with \
             --copies 1, run `tenure add-memory` or delete keys, and migrate again with --copies 2",
            live / MIB,
            most / MIB
        )));
    }
    Ok(())
}

/// Unless `is_exact` it reads no index page, and so counts what the log has replaced too.
async fn live_bytes(
    migration: &Migration,
    segments: &Segments,
    id: PartitionId,
    is_exact: bool,
) -> Result<usize, Error> {
    let Some(root) = seating::present_root(migration, id).await? else { return Ok(0) };
    let logged = Inherited::new(seating::read_log(segments, id, &root, None).await?.0.committed());
    let checkpoint = if_readable(Checkpoint::load(segments, id, &root).await)?;
    room::live_bytes(segments, checkpoint.as_ref(), &logged, is_exact).await
}

struct Choice {
    pages: Vec<(u32, Header)>,
    /// The reserved segments that are left.
    reserved: Vec<u32>,
}

/// The pages that the member has, then its first free segments, then its first reserved ones. A rival that has seen
/// only some of them taken chooses the same.
async fn choose_pages(segments: &Segments, member: MemberId) -> Result<Choice, AdminError> {
    let (pool, headers) = (&segments.pool, all_headers(segments, member).await?);
    if !pool.seat_pages(member).is_empty() {
        return Ok(Choice { pages: Vec::new(), reserved: indices(in_state(&headers, State::Reserved)) });
    }
    let wanted = pool.layout().seat_pages() as usize;
    let mut usable = [State::Seats, State::Free, State::Reserved].map(|it| in_state(&headers, it)).concat();
    // S10: a small cycle must still be possible.
    if usable.len() < wanted + quota(pool, member).bundle / 2 {
        return Err(AdminError::Invalid(format!(
            "memory node {member} has no room for {wanted} segments of seats; with the earlier release, delete some \
             keys, and let the compute nodes idle for a moment before you stop them"
        )));
    }
    let mut rest = usable.split_off(wanted);
    if rest.iter().any(|(_, header)| header.state == State::Seats) {
        return Err(AdminError::Invalid(format!("memory node {member} has more than one table of seats")));
    }
    rest.retain(|(_, header)| header.state == State::Reserved);
    Ok(Choice { pages: usable, reserved: indices(rest) })
}

fn in_state(headers: &[Option<Header>], state: State) -> Vec<(u32, Header)> {
    let is_in_state =
        |(index, header): (u32, &Option<Header>)| Some((index, header.filter(|it| it.state == state)?));
    (0..).zip(headers).filter_map(is_in_state).collect()
}

fn indices(headers: Vec<(u32, Header)>) -> Vec<u32> {
    headers.into_iter().map(|(index, _)| index).collect()
}

/// Gives the member seats that hold no root, unless it has some, and a list of its reserve in the new size.
pub(super) async fn make_table(
    migration: &Migration,
    segments: &Segments,
    member: MemberId,
) -> Result<(), AdminError> {
    let pool = &migration.pool;
    let take = async |&(index, header): &(u32, Header)| {
        let (old, new) = (header.encode(member, index), Header::fresh(State::Seats).encode(member, index));
        let (address, new) = (pool.segment_address(member, index), Bytes::copy_from_slice(&new));
        pool.swap(member, Lane::Bulk, address, HEADER_BYTES as u32, &old, new).await
    };
    let Choice { pages, mut reserved } = loop {
        let choice = choose_pages(segments, member).await?;
        let untaken = choice.pages.iter().filter(|(_, header)| header.state != State::Seats);
        if try_join_all(untaken.map(take)).await?.is_empty() {
            break choice;
        }
    };
    if !pages.is_empty() {
        migration.use_seat_pages(member, indices(pages));
        format_seats(pool, member, |_| None).await?;
    }

    let (quota, address) = (quota(pool, member), pool.reserve_address(member));
    let old = pool.read(member, Lane::Bulk, address, tenure_pool::RESERVE_BYTES).await?;
    reserved.truncate(quota.total);
    if ReserveList::decode(&old, member).is_none_or(|list| list.indices != reserved) {
        let new = ReserveList::new(reserved).encode(member);
        pool.swap(member, Lane::Bulk, address, new.len() as u32, &old, new.into()).await?;
    }
    Ok(())
}
