//! C24: a member that the standing order gave up comes back. The planner summons its old disk, and admits an empty one.
//! Only the node itself decides to go from one to the other.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::{LocalBoxFuture, join_all};
use tenure_host::{hooks, now, sleep};
use tenure_pool::{AdminError, PartitionId, Pool, Returner, Summoned};
use tenure_verbs::Secrets;

use super::caretaker::{Caretaker, PAUSE_AFTER_FAILURE, PAUSE_FACTOR, ROUND, Topic};
use super::parting::{OwnDisk, Parting, ReadArray};
use super::{Wholeness, survey};
use crate::segments::Segments;
use crate::{check, format_member};

const REMINDER_INTERVAL: Duration = Duration::from_secs(30);
const UNSEATED: &str =
    "another memory node is down, or seats have yet to move, which needs running compute nodes";

async fn is_ordered(pool: &Pool) -> bool {
    pool.orders().await.is_some_and(|orders| orders.repair_after().is_some())
}

impl Caretaker<'_> {
    pub(super) async fn take_back_the_returned(&self) -> Infallible {
        let (pool, mut next_attempts) = (self.pool, BTreeMap::new());
        loop {
            sleep(ROUND).await;
            let mut awaited = self.orders.get().repair_after().map_or_else(Vec::new, |_| pool.awaited());
            self.stop_waiting(|topic| matches!(topic, Topic::Awaited(member) if !awaited.contains(&member)));
            awaited.retain(|member| next_attempts.get(member).is_none_or(|&then| then <= now()));
            let found = join_all(awaited.iter().map(|&member| pool.returner(member))).await;
            for (member, returner) in awaited.into_iter().zip(found) {
                let (began, topic) = (now(), Topic::Awaited(member));
                let Some(returner) = returner else {
                    let address = pool.address(member).unwrap_or_default();
                    let reason = format!(
                        "memory node {member} was given up, and is awaited at {address}, with its own disk or an empty one"
                    );
                    self.wait_for(topic, reason);
                    continue;
                };
                let wait = take_back(pool, returner).await.unwrap_or_else(|error| {
                    next_attempts.insert(member, now() + PAUSE_AFTER_FAILURE.max(began.elapsed()));
                    Some(error.to_string())
                });
                match wait {
                    Some(wait) => self.wait_for(
                        topic,
                        format!("memory node {member} is back, but has not rejoined: {wait}"),
                    ),
                    None => self.stop_waiting(|other| other == topic),
                }
            }
        }
    }
}

/// Returns what it must wait for, if anything.
async fn take_back(pool: &Pool, returner: Returner) -> Result<Option<String>, AdminError> {
    let (member, is_seated) = (returner.member, async || survey(pool).await.is_seated());
    let Some(orders) = pool.orders().await.filter(|orders| orders.repair_after().is_some()) else {
        return Ok(None);
    };
    if returner.has_old_disk() {
        returner.summon().await?;
        return Ok(Some(match orders.open_repair() {
            Some(_) => "it keeps its old disk until the repair has ended".into(),
            None => {
                "it has yet to find that the pool needs nothing from its old disk; see that node's log".into()
            }
        }));
    }
    // It does not wait for the repair, which may need its room.
    if !is_seated().await {
        return Ok(Some(UNSEATED.into()));
    }
    let number = returner.admit(pool, is_seated, format_member).await?;
    hooks::probe("pool: a member that was given up rejoined");
    tracing::info!("memory node {member} has rejoined empty, as memory node {number}");
    pool.order_repair().await.map(|_| None)
}

/// A memory node's answer to a summons, given the start of its own array.
pub fn is_dispensable(array: ReadArray, secrets: Secrets) -> LocalBoxFuture<'static, bool> {
    Box::pin(async move {
        let began = now();
        match judge(&array, &secrets).await {
            Ok(true) => {
                hooks::probe("pool: a disk was dismissed");
                return true;
            }
            Ok(false) => {}
            Err(error) => {
                tracing::warn!("this node was asked to rejoin empty, but its disk is kept: {error}");
                sleep(PAUSE_AFTER_FAILURE.max(began.elapsed() * PAUSE_FACTOR)).await;
            }
        }
        false
    })
}

/// Waits for a while if a repair has work left, and then returns false.
async fn is_repaired(pool: &Pool) -> bool {
    let (deadline, mut has_waited) = (now() + REMINDER_INTERVAL, false);
    while !has_waited || now() < deadline {
        let (began, found) = (now(), survey(pool).await);
        let reason = match found {
            Wholeness { single_copy_bytes: 1.., .. } => "some data has only one other copy",
            Wholeness { unchecked: 1.., .. } => "the other copies have yet to be checked",
            _ if !found.is_seated() => UNSEATED,
            _ => break,
        };
        if !std::mem::replace(&mut has_waited, true) {
            tracing::warn!("this node waits to rejoin, and keeps its disk: {reason}; see `tenure status`");
        }
        sleep(ROUND.max(began.elapsed() * PAUSE_FACTOR)).await;
    }
    !has_waited
}

async fn judge(array: &ReadArray, secrets: &Secrets) -> Result<bool, AdminError> {
    let summoned = Summoned::ask_own_members(&**array, secrets).await?;
    let pool = &summoned.pool;
    if summoned.has_served() && !hooks::sabotaged("C24") {
        if !is_repaired(pool).await {
            return Ok(false);
        }
        insist_on_nothing_newer(&summoned, array).await?;
        insist_on_sound_copies(pool).await?;
    }
    // That may have taken long.
    summoned.confirm().await?;
    Ok(is_ordered(pool).await)
}

/// C28: a pool that went on from an old disk looks sound, and only this disk can show what it lacks.
async fn insist_on_nothing_newer(summoned: &Summoned, array: &ReadArray) -> Result<(), AdminError> {
    let (pool, member) = (&summoned.pool, summoned.member());
    let own = OwnDisk { pool, member, seat_pages: summoned.seat_pages(&**array)?, array };
    let segments = Segments::new(pool.clone());
    for id in 0..pool.layout().partitions as PartitionId {
        let parting = Parting::read(&segments, id, member).await.map_err(|error| {
            AdminError::Invalid(format!("its logs cannot be compared with the pool's: {error}"))
        })?;
        if own.is_ahead_of(id, parting).ok_or_else(Summoned::still_loading)? {
            hooks::probe("pool: a disk that was given up had more than the pool");
            return Err(AdminError::Invalid(format!(
                "it has writes to partition {id} that the pool went on without. Either they were in flight, or another \
                 memory node came back on an old disk. To give them up, empty this node's directory"
            )));
        }
    }
    Ok(())
}

/// A pool counts as whole once nothing is left that a repair could copy. A record whose last copy is damaged is not among
/// that, and the returning disk may have it.
async fn insist_on_sound_copies(pool: &Pool) -> Result<(), AdminError> {
    let cause = match check(pool).await {
        Ok(report) if report.is_sound(pool.layout().copies) => return Ok(()),
        Ok(report) => {
            report.problems.into_iter().next().unwrap_or("some copies are damaged or missing".into())
        }
        Err(error) => error.to_string(),
    };
    Err(AdminError::Invalid(format!("`tenure check` does not pass: {cause}")))
}
