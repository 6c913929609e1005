//! Making the pool whole again once an operator has accepted that a memory node lost data that has no other copy.
//!
//! Every partition is taken over, because any owner may remember places on that node. In those that use the
//! node, what can still be read is kept, and the rest is forgotten. They are then left unowned.

mod headers;
mod partition;
mod values;

use std::rc::Rc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_host::hooks;
use tenure_pool::{Health, Leases, MOST_LOSSES, MemberId, PartitionId, Pool, PoolError};

use self::headers::Claims;
pub(crate) use self::headers::{has_invalid_header, orphan_invalid};
pub use self::values::mend_values;
use crate::authority::SeizedSeats;
use crate::{Error, Site, check};

const AT_ONCE: usize = 8;
/// A compute node may change a root just before it is seized.
const ATTEMPTS: usize = 20;
/// Each loss makes epochs leap, and a later loss may leave no trace of that but the member's incarnation. An owner from
/// between the two would then outrank this command. There is room for over a hundred leaps, by attempts and reruns.
const EPOCHS_PER_LOSS: u32 = 1 << 23;
const _: () = assert!(MOST_LOSSES * EPOCHS_PER_LOSS < SeizedSeats::LAST_EPOCH);

/// Whether the member has damage, or lacks something that a partition points at and that has no other copy.
pub async fn lacks_data(pool: &Pool, member: MemberId) -> Result<bool, Error> {
    match check(pool).await {
        Err(Error::Pool(error)) if error.is_final() => Ok(true),
        report => Ok(report?.damaged_members.contains(&member.0)),
    }
}

/// `lost` has been formatted where it was blank.
pub async fn accept_loss(pool: &Pool, lost: MemberId) -> Result<(), Error> {
    let leases = Leases::new(pool.clone());
    leases.set_cell(pool.layout().cells - 1);
    let site = Site::new(pool.clone(), leases);
    let (claims, none) = (headers::claims(&site.segments).await?, Claims::default());
    headers::restamp_unclaimed(&site.segments, lost).await?;
    let salvage =
        async |id: PartitionId| match persist(&site, id, lost, claims.get(&id).unwrap_or(&none)).await {
            Err(error) if is_another_loss(&error, lost) => {
                hooks::probe("salvage: a partition had another loss");
                tracing::warn!(partition = id, "left until another loss is accepted: {error}");
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        };
    // Seizing a partition revokes its owner's lease on the whole member, so each is disturbed only once.
    let mut partitions = Vec::from_iter((0..pool.layout().partitions).map(|id| id as PartitionId));
    partitions.sort_by_key(|&id| pool.seats(id));
    let salvaged: Vec<bool> =
        stream::iter(partitions).map(salvage).buffer_unordered(AT_ONCE).try_collect().await?;
    if !salvaged.contains(&false) {
        headers::orphan_invalid(&site.segments, lost).await?;
    }
    Ok(())
}

async fn persist(site: &Rc<Site>, id: PartitionId, lost: MemberId, claims: &Claims) -> Result<(), Error> {
    let mut failure = Error::TimedOut("compute nodes to leave a partition alone");
    let earlier_losses = site.segments.pool.incarnation(lost);
    let least_epoch = claims.highest_epoch.max(earlier_losses.saturating_mul(EPOCHS_PER_LOSS));
    for _ in 0..ATTEMPTS {
        match site
            .mend(id, (lost, least_epoch), async |held| site.keep_what_is_left(id, held, lost, claims).await)
            .await
        {
            Err(Error::Deposed | Error::InDoubt) => {}
            // A member that has been found to lag is avoided, or else waited for, by the next attempt.
            Err(Error::Pool(lag @ PoolError::Unreachable { member, .. }))
                if site.segments.pool.health(member) == Health::Lagging =>
            {
                failure = lag.into()
            }
            // A free that was under way may have landed since the partition was read.
            Err(damage @ Error::Damaged { .. }) => failure = damage,
            // The room for a bridge may be held by the cycles of other partitions.
            Err(error) if error == Error::NO_ROOM => failure = error,
            outcome => return outcome,
        }
    }
    Err(failure)
}

/// Such errors are passed over, or neither of two losses could be accepted before the other.
fn is_another_loss(error: &Error, lost: MemberId) -> bool {
    match error {
        Error::Pool(PoolError::Refused { member, .. }) => *member != lost,
        Error::Damaged { members, .. } => !members.is_empty() && !members.contains(&lost),
        _ => false,
    }
}
