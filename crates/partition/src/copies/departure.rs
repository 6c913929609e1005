//! C13: what is checked before a member is given up, drained or added. The pool runs each check in its turn, so it sees every
//! earlier change, and a refusal changes nothing.

use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_host::{hooks, now, sleep};
use tenure_pool::{AdminError, Lane, MemberId, PartitionId, Pool, Sharing};

use super::absence::members_that_write;
use super::partners::insist_on_no_old_partner;
use super::{RepairError, survey};
use crate::authority::{Recovery, read_root};
use crate::check::check_ends;
use crate::index::Inherited;
use crate::segments::Segments;
use crate::{Error, check, format_member, room};

/// Of the room for two copies that a drain leaves. Beyond it the cleaner, which moves them, has too little to work with.
const FULLEST_AFTER_DRAIN: f64 = 0.85;
/// The manual's rule for sizing a pool.
const FULLEST_SECOND_HOST: f64 = 0.8;
const PARTITIONS_AT_ONCE: usize = 16;
/// For seats to move after one change of members.
const SEATS_PATIENCE: Duration = Duration::from_secs(30);
const SEATS_PAUSE: Duration = Duration::from_millis(250);

/// Declares the member lost, for good. If an empty disk is served at `address`, or else where the member was, that
/// takes its place, and this returns true. Otherwise its seats go to other members.
pub async fn declare_lost(pool: &Pool, member: MemberId, address: Option<&str>) -> Result<bool, RepairError> {
    insist_on_two_copies(pool)?;
    let check = async || {
        refuse_other_losses(pool, member).await?;
        insist_on_no_old_partner(pool, member, &survey(pool).await).await
    };
    tenure_pool::declare_lost(pool, member, address, check, format_member).await
}

/// Does that for each member whose disk is empty, and returns them. A disk that is only damaged is mended.
pub async fn replace_empty_disks(pool: &Pool) -> Result<Vec<MemberId>, RepairError> {
    let failure = async |member| pool.link(member, Lane::Request).await.err();
    for member in pool.members() {
        if failure(member).await.is_some_and(|failure| failure.is_damaged_disk()) {
            insist_on_two_copies(pool)?;
            tenure_pool::mend_records(pool, member, format_member).await?;
        }
    }
    let mut replaced = Vec::new();
    for member in pool.members() {
        if failure(member).await.is_some_and(|failure| failure.is_empty_disk()) {
            // With an address it is replaced or left as it is, so only one that was leaving is dropped from the pool.
            let address = pool.address(member).filter(|_| pool.is_active(member));
            replaced.extend(declare_lost(pool, member, address.as_deref()).await?.then_some(member));
        }
    }
    Ok(replaced)
}

/// Has the owners move everything off a member that is up, after which [`repair`](super::repair) removes it.
pub async fn drain(pool: &Pool, member: MemberId) -> Result<(), RepairError> {
    insist_on_two_copies(pool)?;
    let check = async || {
        refuse_other_losses(pool, member).await?;
        for other in pool.members() {
            pool.link(other, Lane::Request).await.map_err(RepairError::Absent)?;
        }
        // Heirs watch the seats that the directory wants, so those stay within one move of the real ones.
        match pool.latest_leaver() {
            Some(earlier) if survey(pool).await.misplaced > 0 => {
                return Err(RepairError::EarlierDrain(earlier));
            }
            None if (pool.has_cancelled_a_drain() || pool.has_been_dealt()) && !await_seats(pool).await => {
                return Err(RepairError::SeatsReturning);
            }
            _ => {}
        }
        insist_on_room(pool, pool.members().into_iter().filter(|&it| it != member && pool.is_active(it)))
            .await
    };
    tenure_pool::begin_leaving(pool, member, check).await
}

/// The same for several, such as the members of one machine. Each begins once the seats of the last have moved.
pub async fn drain_together(pool: &Pool, members: &[MemberId]) -> Result<(), RepairError> {
    insist_on_two_copies(pool)?;
    if members.len() > 1 {
        let staying = Vec::from_iter(
            pool.members().into_iter().filter(|it| !members.contains(it) && pool.is_active(*it)),
        );
        if staying.len() < pool.layout().seats()
            || pool.least_sharing(staying.iter().copied()) == Some(Sharing::Host)
        {
            return Err(RepairError::TooFewLeft);
        }
        insist_on_room(pool, staying).await?;
    }
    for (position, &member) in members.iter().enumerate() {
        if position > 0 {
            await_seats(pool).await;
        }
        drain(pool, member).await?;
    }
    Ok(())
}

/// False if they are still moving when patience ends.
async fn await_seats(pool: &Pool) -> bool {
    let mut deadline = None;
    while survey(pool).await.misplaced > 0 {
        let begin = || {
            tracing::info!("waiting for seats to move, after an earlier change of memory nodes");
            now() + SEATS_PATIENCE
        };
        if now() >= *deadline.get_or_insert_with(begin) {
            return false;
        }
        sleep(SEATS_PAUSE).await;
    }
    true
}

fn insist_on_two_copies(pool: &Pool) -> Result<(), RepairError> {
    if pool.layout().copies == 1 { Err(RepairError::OneCopy) } else { Ok(()) }
}

/// Fails unless every key can do without the member.
pub(super) async fn refuse_other_losses(pool: &Pool, member: MemberId) -> Result<(), RepairError> {
    let Err((partition, cause)) = try_without(pool, member).await? else { return Ok(()) };
    // C85: members that are away together, such as a machine's, would each wait for the others. If every key can do without
    // them all, it can without any.
    let present = members_that_write(pool).await?;
    let is_another_away = pool.members().into_iter().any(|other| other != member && present.is_lost(other));
    if is_another_away && !hooks::sabotaged("C85") && try_without(&present, member).await?.is_ok() {
        return Ok(());
    }
    tracing::info!("without memory node {member}: {cause}");
    let is_down = |&other: &MemberId| pool.failure(other).is_some_and(|failure| !failure.is_permanent());
    let down = pool.members().into_iter().filter(|&other| other != member).find(is_down);
    Err(RepairError::OtherLoss { member, partition, down })
}

/// Where the seats hint at another loss, everything is read. Where no owner has checked the copies since a memory node
/// last restarted or went away, their ends are.
async fn try_without(pool: &Pool, member: MemberId) -> Result<Result<(), (PartitionId, String)>, AdminError> {
    let (found, rest) = (survey(pool).await, &pool.without(member)?);
    let Some(&partition) = found.other_losses.get(&member) else {
        let unchecked = found.unchecked_on.get(&member).map_or(&[][..], Vec::as_slice);
        return Ok(check_ends(rest, unchecked).await.map_err(|(id, error)| (id, error.to_string())));
    };
    tracing::info!(
        "partition {partition} may have another loss, so all data is read without memory node {member}"
    );
    let cause = match check(rest).await {
        Ok(report) => report.problems.into_iter().next(),
        Err(error) => Some(error.to_string()),
    };
    Ok(cause.map_or(Ok(()), |cause| Err((partition, cause))))
}

pub(super) async fn insist_on_room(
    pool: &Pool,
    staying: impl IntoIterator<Item = MemberId>,
) -> Result<(), RepairError> {
    let most = (room::room_for_two_copies(pool, staying) as f64 * FULLEST_AFTER_DRAIN) as u64;
    live_bytes_beyond(pool, most).await?.map_or(Ok(()), |live| Err(RepairError::NoRoom { live, most }))
}

/// A pool's second host gets one copy of every write from then on, so it must have room for one of everything.
/// `addresses` are those of one host.
pub async fn insist_on_room_at(pool: &Pool, addresses: &[impl AsRef<str>]) -> Result<(), AdminError> {
    let address = addresses[0].as_ref();
    if pool.layout().copies == 1 || !pool.is_second_host(address) {
        return Ok(());
    }
    let counts =
        try_join_all(addresses.iter().map(|address| pool.segment_count_at(address.as_ref()))).await?;
    let bytes = counts.into_iter().map(u64::from).sum::<u64>() * u64::from(pool.layout().segment_bytes);
    let active = pool.members().into_iter().filter(|&member| pool.is_active(member));
    if bytes >= room::room_for_two_copies(pool, active) {
        return Ok(());
    }
    let live = live_bytes_beyond(pool, (bytes as f64 * FULLEST_SECOND_HOST) as u64).await?;
    live.map_or(Ok(()), |live| {
        Err(AdminError::Invalid(format!(
            "{address} would be this pool's second host, which gets a copy of every write, and it is too small for \
             the {} MiB that the pool holds; nothing was changed. Run it on the first host, or begin the \
             second by adding a node with a --size of {} MiB or more",
            live.div_ceil(1 << 20),
            ((live as f64 / FULLEST_SECOND_HOST) as u64 + pool.segment_address(MemberId(0), 1)).div_ceil(1 << 20)
        )))
    })
}

/// Copies never share a host, so a move can shrink a pool. Members that move together are judged together.
pub async fn insist_on_room_after_moves(pool: &Pool) -> Result<(), AdminError> {
    let room = |pool: &Pool| {
        room::room_for_two_copies(pool, pool.members().into_iter().filter(|&member| pool.is_active(member)))
    };
    let after = room(&pool.as_reached());
    if pool.layout().copies == 1 || after >= room(pool) {
        return Ok(());
    }
    let most = (after as f64 * FULLEST_SECOND_HOST) as u64;
    live_bytes_beyond(pool, most).await?.map_or(Ok(()), |live| {
        Err(AdminError::Invalid(format!(
            "every write needs a second host, so this move would leave room for {} MiB, and the pool holds {} MiB; nothing \
             was changed. Run the node where it was, and first add one outside the largest host. Or move more nodes at \
             once, with their new addresses in --pool",
            most >> 20,
            live.div_ceil(1 << 20)
        )))
    })
}

/// What the pool holds, in one copy, if that is more than `most`.
async fn live_bytes_beyond(pool: &Pool, most: u64) -> Result<Option<u64>, AdminError> {
    let count = async |is_exact| {
        let sum = live_bytes_of_each(pool, is_exact).await.map(|each| each.into_iter().sum::<usize>() as u64);
        sum.map_err(|error| AdminError::Invalid(format!("cannot tell how much the pool holds: {error}")))
    };
    if count(false).await? <= most {
        return Ok(None);
    }
    Ok(Some(count(true).await?).filter(|&live| live > most))
}

/// Of the partitions, in no order.
pub(super) async fn live_bytes_of_each(pool: &Pool, is_exact: bool) -> Result<Vec<usize>, Error> {
    let (segments, partitions) = (Segments::new(pool.clone()), 0..pool.layout().partitions as PartitionId);
    let each = stream::iter(partitions).map(|id| live_bytes(&segments, id, is_exact));
    each.buffer_unordered(PARTITIONS_AT_ONCE).try_collect().await
}

pub(super) async fn live_bytes(segments: &Segments, id: PartitionId, is_exact: bool) -> Result<usize, Error> {
    recover(segments, id, async |recovery| {
        let logged = Inherited::new(recovery.log().committed());
        room::live_bytes(segments, Some(&recovery.checkpoint), &logged, is_exact).await
    })
    .await
}

/// Reads a partition's index beside its owner, and counts something in it.
pub(crate) async fn recover<T>(
    segments: &Segments,
    id: PartitionId,
    count: impl AsyncFn(Recovery) -> Result<T, Error>,
) -> Result<T, Error> {
    let mut root = read_root(&segments.pool, id).await?.0;
    loop {
        let count = async { count(Recovery::read_ahead(segments, id, root).await?).await };
        let failure = match count.await {
            Ok(counted) => return Ok(counted),
            Err(failure) => failure,
        };
        // The owner may have freed what was being read.
        let earlier = std::mem::replace(&mut root, read_root(&segments.pool, id).await?.0);
        if root.has_segments_of(&earlier) {
            return Err(failure);
        }
    }
}
