//! Laying out a new memory node's segments, reserve and seats.

use bytes::Bytes;
use tenure_pool::{Lane, MemberId, PartitionId, Pool};
use tenure_verbs::Link;

use crate::Error;
use crate::format::header::{Header, State};
use crate::format::reserve::ReserveList;
use crate::format::root::{Root, SeatName};
use crate::format::seat::{OFFER_AT, Promise, Seat, encode_offer};
use crate::segments::Segments;
use crate::space::{all_headers, quota};

const VERBS_AT_ONCE: usize = 4096;

/// For a founder: its partitions begin, empty.
pub async fn found_member(pool: &Pool, member: MemberId) -> Result<(), Error> {
    let first_root = |id| {
        let seats = pool.seats(id);
        seats
            .contains(&member)
            .then(|| Root::first(seats.iter().map(|&seat| SeatName::present(pool, seat)).collect()))
    };
    format_with(pool, member, first_root).await
}

/// For a member that joins a pool, or replaces a lost disk: its seats are untrusted, and hold no root.
pub async fn format_member(pool: &Pool, member: MemberId) -> Result<(), Error> {
    pool.link(member, Lane::Bulk).await?;
    if pool.seat_pages(member).is_empty() {
        restore_seat_index(pool, member).await?;
    }
    format_with(pool, member, |_| None).await
}

/// Pages are always listed in the order of their segments, so their headers are enough to find them again.
async fn restore_seat_index(pool: &Pool, member: MemberId) -> Result<(), Error> {
    let headers = all_headers(&Segments::new(pool.clone()), member).await?;
    let in_state = |state| (0..).zip(&headers).filter(move |(_, it)| it.map(|header| header.state) == state);
    let likely = in_state(Some(State::Seats)).chain(in_state(None)).map(|(index, _)| index);
    let mut pages: Vec<u32> = likely.take(pool.layout().seat_pages() as usize).collect();
    pages.sort_unstable();
    Ok(pool.replace_seat_index(member, pages).await?)
}

/// Every change is a CAS from zeros, so running this again, or twice at once, harms nothing.
async fn format_with(
    pool: &Pool,
    member: MemberId,
    root: impl Fn(PartitionId) -> Option<Root>,
) -> Result<(), Error> {
    let link = pool.link(member, Lane::Bulk).await?;
    let (pages, quota) = (pool.layout().seat_pages(), quota(pool, member));
    let reserved = pages..pages + quota.total as u32;
    let header = |index: u32| {
        let state = match index {
            _ if index < pages => State::Seats,
            _ if reserved.contains(&index) => State::Reserved,
            _ => State::Free,
        };
        (
            pool.segment_address(member, index),
            Bytes::copy_from_slice(&Header::fresh(state).encode(member, index)),
        )
    };
    let list =
        (pool.reserve_address(member), ReserveList::new(reserved.clone().collect()).encode(member).into());
    fill_if_zero(&link, (0..pool.segment_count(member)).map(header).chain([list])).await?;
    format_seats(pool, member, root).await
}

pub(crate) async fn format_seats(
    pool: &Pool,
    member: MemberId,
    root: impl Fn(PartitionId) -> Option<Root>,
) -> Result<(), Error> {
    let link = pool.link(member, Lane::Bulk).await?;
    let seat = |id| {
        let (address, root) = (pool.seat_address(member, id), root(id));
        let seat = Seat { root, boot: link.greeting().boot, ..Seat::default() }.restamped();
        [(address, seat.encode(id)), (address + u64::from(OFFER_AT), encode_offer(Promise::default(), id))]
    };
    let seats = (0..pool.layout().partitions as PartitionId).flat_map(seat);
    fill_if_zero(&link, seats).await
}

async fn fill_if_zero(link: &Link, mut words: impl Iterator<Item = (u64, Bytes)>) -> Result<(), Error> {
    loop {
        let send = |(address, bytes): (u64, Bytes)| link.cas(address, bytes.len() as u32, &[], bytes);
        let sent: Vec<_> = words.by_ref().take(VERBS_AT_ONCE).map(send).collect();
        if sent.is_empty() {
            return Ok(());
        }
        for reply in sent {
            reply.await.map_err(|_| Error::TimedOut("a connection to the memory node that lasts"))?;
        }
    }
}
