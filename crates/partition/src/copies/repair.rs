//! An operator's side of repair: asking the owners to restore copies until nothing lacks one.
//!
//! Every step can be interrupted and run again. The owners stop copying within two seconds of the last request, so the
//! [caretaker](super::caretaker) asks when no command does.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join, select};
use tenure_host::{now, sleep, timeout};
use tenure_pool::{AdminError, MemberId, PartitionId, Pool, PoolError};

use super::departure::live_bytes_of_each;
use super::evening::{await_evenness, is_uneven};
use super::goal::Goal;
use super::{Wholeness, survey};
use crate::used_segments;

const SURVEY_INTERVAL: Duration = Duration::from_millis(250);
/// A survey of a large pool takes long, and the planner has other work.
const PAUSE_FACTOR: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A keeper that was away may come back, and be the only one that some owner hears.
const SPREAD_INTERVAL: Duration = Duration::from_secs(2);
/// The owners have stopped if nothing changes for this long.
const STALLED: Duration = Duration::from_secs(30);
const LAG_PATIENCE: Duration = Duration::from_secs(1);
/// Besides, a reading shows nothing until it has ended, and may have a small share of a narrow link.
const SLOWEST_READING_BYTES_PER_SECOND: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RepairError {
    #[error(
        "this pool keeps one copy, so there is nothing to repair from; see `tenure migrate` and `tenure accept-loss`"
    )]
    OneCopy,
    #[error(
        "partition {partition} needs memory node {member}, since it has another loss that has not been repaired; nothing \
         was changed. {}",
        advice_on_two_losses(*member, *down)
    )]
    OtherLoss { member: MemberId, partition: PartitionId, down: Option<MemberId> },
    #[error(
        "seats are still moving, after an earlier change of memory nodes; nothing was changed. That needs running compute nodes"
    )]
    SeatsReturning,
    #[error(
        "memory node {0} is still being drained; nothing was changed. Let `tenure repair` finish that first"
    )]
    EarlierDrain(MemberId),
    #[error(
        "the pool holds {} MiB, and the other memory nodes have room for two copies of {} MiB; nothing was changed. Run \
         `tenure add-memory` or delete keys first",
        live.div_ceil(1 << 20), most >> 20
    )]
    NoRoom { live: u64, most: u64 },
    #[error(
        "everything has two copies, but memory node {0} cannot leave until `tenure add-memory` has added a third"
    )]
    NoSuccessor(MemberId),
    #[error(
        "two copies need three memory nodes, on more than one host; nothing was changed. Run `tenure add-memory` first"
    )]
    TooFewLeft,
    #[error("some compute node still reaches memory node {0}")]
    InReach(MemberId),
    #[error(
        "memory node {old} has come back on an old disk or a copy, so memory node {member} may alone have the last writes \
         to partition {partition}; nothing was changed. Bring it back, or give those writes up with `tenure accept-loss \
         --member {old}`"
    )]
    OldPartner { member: MemberId, old: MemberId, partition: PartitionId },
    #[error("the memory nodes that answer are all on one host")]
    OneHostLeft,
    #[error("{0}; bring it back, or declare it lost with `tenure repair --lost`")]
    Absent(PoolError),
    #[error(
        "nothing has changed for {STALLED:?} or more: {} bytes have one copy, {} partitions are unchecked and {} are short of a \
         seat. Repair needs running compute nodes and free space; see `tenure status` and `tenure check`",
        .0.single_copy_bytes, .0.unchecked, .0.short_of_seats
    )]
    Stalled(Box<Wholeness>),
    #[error(transparent)]
    Admin(#[from] AdminError),
}

fn advice_on_two_losses(member: MemberId, down: Option<MemberId>) -> String {
    match down {
        Some(down) => format!(
            "Memory node {down} is down: bring one of the two back, and declare the other lost. Only if both disks are \
             gone for good, see `tenure accept-loss`"
        ),
        None => format!(
            "Run `tenure repair` while memory node {member} is up. Only if its disk is gone for good, give up what both \
             held with `tenure accept-loss`"
        ),
    }
}

/// What is left to do.
pub type Progress<'a> = &'a dyn Fn(&Wholeness);

/// Returns when everything has two copies, and every seat that has somewhere to be is there and trusted. Members that
/// are leaving have been removed by then. If none was, those that had far less than their share have been given it.
pub async fn repair(pool: &Pool, progress: Progress<'_>) -> Result<Wholeness, RepairError> {
    if pool.layout().copies == 1 {
        return Err(RepairError::OneCopy);
    }
    carry_on(pool, pool.order_repair().await?, progress).await
}

/// Ends the repair that is under way, and returns to service the members that were being drained.
pub async fn cancel_repair(pool: &Pool) -> Result<Vec<MemberId>, RepairError> {
    pool.refresh_directory().await;
    let mut leaving = pool.leaving();
    while let Some(member) = pool.latest_leaver() {
        tenure_pool::cancel_leaving(pool, member, async || survey(pool).await.misplaced == 0).await?;
    }
    pool.end_repair(None).await?;
    leaving.retain(|&member| pool.is_active(member));
    Ok(leaving)
}

/// The same, for a repair that has been ordered under this number.
pub(super) async fn carry_on(
    pool: &Pool,
    number: u64,
    progress: Progress<'_>,
) -> Result<Wholeness, RepairError> {
    join(tenure_pool::spread_directory(pool), pool.catch_up_members()).await;
    let (goal, old) = join(Goal::of_order(pool, number), pool.old_disks()).await;
    let work = async {
        let wholeness = await_wholeness(pool, &goal, progress).await?;
        if !goal.evens_out || !wholeness.is_whole() || !is_uneven(pool).await {
            return Ok(wholeness);
        }
        goal.is_evening.set(true);
        await_evenness(pool, |stray_bytes| progress(&Wholeness { stray_bytes, ..wholeness.clone() })).await;
        goal.is_evening.set(false);
        await_wholeness(pool, &goal, progress).await
    };
    let Either::Left((outcome, _)) = select(pin!(work), pin!(keep_asking(&goal))).await;
    let wholeness = outcome?;
    // D9: now, since the operator may move another member before the caretaker has looked.
    if wholeness.is_whole() && !old.is_empty() {
        pool.forgive(&old).await;
    }
    // If that fails, the caretaker finds it done.
    _ = pool.end_repair(Some(number)).await;
    Ok(wholeness)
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
    let (mut last, mut changed_at, mut spread_at) = (Wholeness::default(), now(), now());
    let mut reading_time = None;
    loop {
        let began = now();
        let wholeness = goal.survey().await;
        let pause = SURVEY_INTERVAL.max(began.elapsed() * PAUSE_FACTOR).min(LONGEST_PAUSE);
        progress(&wholeness);
        let (leaving, departures) = (pool.leaving(), pool.departures());
        let is_drained = leaving.iter().all(|member| !wholeness.users.contains_key(member));
        let has_seats_to_fill = pool.members().len() - leaving.len() >= pool.layout().seats();
        let is_seated = wholeness.misplaced == 0 && (wholeness.short_of_seats == 0 || !has_seats_to_fill);
        if wholeness.single_copy_bytes == 0 && wholeness.unchecked == 0 && is_seated {
            match leaving.first() {
                None if wholeness.is_whole() && pool.is_deal_due(goal.evens_out) => {
                    tenure_pool::deal_seats(pool, async || survey(pool).await.is_at_rest()).await?;
                }
                None if goal.is_met(&wholeness).await => return Ok(wholeness),
                // Every partition is unchecked again, until its owner has heard that and so can write there no more.
                Some(&member) if is_drained => tenure_pool::finish_leaving(pool, member, departures).await?,
                Some(&member) if !has_seats_to_fill => return Err(RepairError::NoSuccessor(member)),
                _ => {}
            }
        }
        let used =
            futures_util::future::join_all(leaving.iter().map(|&member| used_segments(pool, member))).await;
        let state = Wholeness {
            misplaced: wholeness.misplaced + used.into_iter().flatten().sum::<u32>(),
            ..wholeness.clone()
        };
        if spread_at.elapsed() > SPREAD_INTERVAL {
            tenure_pool::spread_directory(pool).await;
            spread_at = now();
        }
        if std::mem::replace(&mut last, state) != last {
            (changed_at, reading_time) = (now(), None);
        } else if changed_at.elapsed() > STALLED {
            if let Some(absence) = pool.members().into_iter().find_map(|member| pool.failure(member)) {
                return Err(RepairError::Absent(absence));
            }
            if reading_time.is_none() {
                reading_time = Some(longest_reading(pool, &wholeness).await);
            }
            if reading_time < Some(changed_at.elapsed() - STALLED) {
                let straggler = timeout(LAG_PATIENCE, pool.straggler(&pool.members(), |_| true)).await;
                let stalled = || RepairError::Stalled(wholeness.into());
                return Err(
                    straggler.map_or_else(stalled, |member| RepairError::Absent(pool.why_unsound(member)))
                );
            }
        }
        sleep(pause).await;
    }
}

/// No time, unless an owner may be reading a partition now.
async fn longest_reading(pool: &Pool, wholeness: &Wholeness) -> Duration {
    if wholeness.unchecked == 0 {
        return Duration::ZERO;
    }
    let largest = live_bytes_of_each(pool, false).await.into_iter().flatten().max().unwrap_or(0);
    let time = Duration::from_secs((largest / SLOWEST_READING_BYTES_PER_SECOND) as u64);
    if time > STALLED {
        tracing::info!("waiting {time:?} more, since one partition has {} MiB to be read", largest >> 20);
    }
    time
}
