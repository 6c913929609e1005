//! Looking at seats without taking them.

use tenure_pool::{Lane, LeaseId, MemberId, PartitionId, Pool, PoolError, ROOT_BYTES};

use crate::claim_in;

/// Whose promise stands on one seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeatState {
    pub epoch: u32,
    /// Its word is the holder's cell. `None` if the partition is new, or has been released.
    pub holder: Option<LeaseId>,
    /// Its value was written in the memory node's present boot (C2).
    pub is_trusted: bool,
}

/// The seats of `partitions` on `member`, in one frame. `None` for one that is damaged.
pub async fn read_seats(
    pool: &Pool,
    member: MemberId,
    partitions: &[PartitionId],
    lane: Lane,
) -> Result<Vec<Option<SeatState>>, PoolError> {
    let link = pool.link(member, lane).await?;
    let reads: Vec<_> =
        partitions.iter().map(|&id| (id, link.read(pool.root_address(id), ROOT_BYTES))).collect();
    let mut seats = Vec::new();
    for (id, read) in reads {
        let claim = claim_in(&read.await.map_err(|lost| pool.unreachable(member, lost))?, id);
        seats.push(claim.map(|claim| SeatState {
            epoch: claim.epoch,
            holder: claim.owner,
            is_trusted: true,
        }));
    }
    Ok(seats)
}
