//! Looking at seats without taking them.

use tenure_pool::{Lane, LeaseId, MemberId, PartitionId, Pool, PoolError};

use crate::format::root::SeatName;
use crate::format::seat::{Seat, WORD_BYTES};

/// Whose promise stands on one seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeatState {
    pub epoch: u32,
    /// Its word is the holder's cell. `None` if the partition is new, or has been released.
    pub holder: Option<LeaseId>,
    /// Its root was written in the memory node's present boot (C2), names this seat, and suspends none (C14).
    pub is_trusted: bool,
}

/// The seats of `partitions` on `member`, in one frame. `None` for one that is damaged.
pub async fn read_seats(
    pool: &Pool,
    member: MemberId,
    partitions: &[PartitionId],
    lane: Lane,
) -> Result<Vec<Option<SeatState>>, PoolError> {
    let (seats, boot) = read_whole_seats(pool, member, partitions, lane).await?;
    let name = SeatName::present(pool, member);
    let state = |seat: Seat| SeatState {
        epoch: seat.promise.bid.epoch,
        holder: seat.promise.lease,
        is_trusted: seat.is_trusted_in(boot)
            && seat.root.is_some_and(|root| root.seats.contains(name) && root.suspension.is_none()),
    };
    Ok(seats.into_iter().map(|seat| seat.map(state)).collect())
}

/// With the boot that they were read in.
pub(crate) async fn read_whole_seats(
    pool: &Pool,
    member: MemberId,
    partitions: &[PartitionId],
    lane: Lane,
) -> Result<(Vec<Option<Seat>>, u128), PoolError> {
    let link = pool.link(member, lane).await?;
    let read = |&id: &PartitionId| (id, link.read(pool.seat_address(member, id), WORD_BYTES));
    let mut seats = Vec::with_capacity(partitions.len());
    for (id, read) in partitions.iter().map(read).collect::<Vec<_>>() {
        seats.push(Seat::read(pool, &read.await.map_err(|lost| pool.unreachable(member, lost))?, id));
    }
    Ok((seats, link.greeting().boot))
}
