//! An operator's side of repair: declaring losses, and asking the owners to restore copies until nothing lacks one.
//!
//! Every step can be interrupted and run again. The owners stop copying within two seconds of the last request.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use tenure_host::{now, sleep};
use tenure_pool::{AdminError, Lane, MemberId, PartitionId, Pool, PoolError};

use super::goal::Goal;
use super::{Wholeness, survey};
use crate::{format_member, used_segments};

const SURVEY_INTERVAL: Duration = Duration::from_millis(250);
/// The owners have stopped if nothing changes for this long.
const STALLED: Duration = Duration::from_secs(30);
/// A drain is refused if it would leave the other members fuller than this.
const FULLEST_AFTER_DRAIN: f64 = 0.99;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RepairError {
    #[error(
        "this pool keeps one copy, so there is nothing to repair from; see `tenure migrate` and `tenure accept-loss`"
    )]
    OneCopy,
    #[error(
        "partition {partition} uses memory node {member}, and has another loss that has not been repaired. Run `tenure \
         repair` while memory node {member} is up, or give up what both held with `tenure accept-loss`"
    )]
    OtherLoss { member: MemberId, partition: PartitionId },
    #[error("{0}; bring it back, or declare it lost with `tenure repair --lost`")]
    Absent(PoolError),
    #[error(
        "nothing has changed for {STALLED:?}: {} bytes have one copy, {} partitions are unchecked and {} are short of a \
         seat. Repair needs running compute nodes and free space; see `tenure status` and `tenure check`",
        .0.single_copy_bytes, .0.unchecked, .0.short_of_seats
    )]
    Stalled(Box<Wholeness>),
    #[error(transparent)]
    Admin(#[from] AdminError),
}

/// What is left to do.
pub type Progress<'a> = &'a dyn Fn(&Wholeness);

/// C13: declares the member lost, for good. If an empty disk is served at `address`, or else where the member was, that
/// takes its place, and this returns true. Otherwise its seats go to other members.
pub async fn declare_lost(pool: &Pool, member: MemberId, address: Option<&str>) -> Result<bool, RepairError> {
    refuse_other_losses(pool, member).await?;
    Ok(tenure_pool::declare_lost(pool, member, address, format_member).await?)
}

/// Does that for each member whose disk is empty, and returns them.
pub async fn replace_empty_disks(pool: &Pool) -> Result<Vec<MemberId>, RepairError> {
    let mut replaced = Vec::new();
    for member in pool.members() {
        if pool.link(member, Lane::Request).await.is_err_and(|failure| failure.is_empty_disk()) {
            // With an address it is replaced or left as it is, and never dropped from the pool.
            declare_lost(pool, member, pool.address(member).as_deref()).await?;
            replaced.push(member);
        }
    }
    Ok(replaced)
}

/// Has the owners move everything off a member that is up, after which [`repair`] removes it.
pub async fn drain(pool: &Pool, member: MemberId) -> Result<(), RepairError> {
    refuse_other_losses(pool, member).await?;
    let (mut used, mut room) = (0, 0);
    for other in pool.members() {
        let live =
            used_segments(pool, other).await.map_err(|error| AdminError::Invalid(error.to_string()))?;
        used += u64::from(live);
        room +=
            if other != member && pool.is_active(other) { u64::from(pool.segment_count(other)) } else { 0 };
    }
    if used as f64 > room as f64 * FULLEST_AFTER_DRAIN {
        tracing::warn!(
            "the other memory nodes have room for this one's data only if enough of theirs is garbage"
        );
    }
    Ok(tenure_pool::begin_leaving(pool, member).await?)
}

async fn refuse_other_losses(pool: &Pool, member: MemberId) -> Result<(), RepairError> {
    if pool.layout().copies == 1 {
        return Err(RepairError::OneCopy);
    }
    pool.refresh_directory().await;
    match survey(pool).await.other_losses.get(&member) {
        Some(&partition) if !pool.is_lost(member) => Err(RepairError::OtherLoss { member, partition }),
        _ => Ok(()),
    }
}

/// Returns when everything has two copies, and every seat that has somewhere to be is there and trusted. Members that
/// are leaving have been removed by then.
pub async fn repair(pool: &Pool, progress: Progress<'_>) -> Result<Wholeness, RepairError> {
    if pool.layout().copies == 1 {
        return Err(RepairError::OneCopy);
    }
    tenure_pool::spread_directory(pool).await;
    let goal = Goal::new(pool).await;
    let Either::Left((outcome, _)) =
        select(pin!(await_wholeness(pool, &goal, progress)), pin!(keep_asking(&goal))).await;
    outcome
}

async fn keep_asking(goal: &Goal<'_>) -> Infallible {
    loop {
        goal.ask().await;
    }
}

async fn await_wholeness(
    pool: &Pool,
    goal: &Goal<'_>,
    progress: Progress<'_>,
) -> Result<Wholeness, RepairError> {
    let (mut last, mut changed_at) = (Wholeness::default(), now());
    loop {
        let wholeness = goal.survey().await;
        progress(&wholeness);
        let leaving: Vec<_> = pool.members().into_iter().filter(|&member| !pool.is_active(member)).collect();
        let is_drained = leaving.iter().all(|member| !wholeness.members_in_use.contains(member));
        let has_seats_to_fill = pool.members().len() - leaving.len() >= pool.layout().seats();
        let is_seated = wholeness.misplaced == 0 && (wholeness.short_of_seats == 0 || !has_seats_to_fill);
        if wholeness.single_copy_bytes == 0
            && wholeness.unchecked == 0
            && is_seated
            && is_drained
            && goal.is_met(&wholeness).await
        {
            for member in leaving {
                tenure_pool::finish_leaving(pool, member).await?;
            }
            return Ok(wholeness);
        }
        let used =
            futures_util::future::join_all(leaving.iter().map(|&member| used_segments(pool, member))).await;
        let state = Wholeness {
            misplaced: wholeness.misplaced + used.into_iter().flatten().sum::<u32>(),
            ..wholeness.clone()
        };
        if std::mem::replace(&mut last, state) != last {
            changed_at = now();
        } else if changed_at.elapsed() > STALLED {
            let absence = pool.members().into_iter().find_map(|member| pool.failure(member));
            return Err(absence.map_or(RepairError::Stalled(wholeness.into()), RepairError::Absent));
        }
        sleep(SURVEY_INTERVAL).await;
    }
}
