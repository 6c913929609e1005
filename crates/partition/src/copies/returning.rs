//! C24: a member that the standing order gave up comes back. The planner summons its old disk, and admits an empty one.
//! Only the node itself decides to go from one to the other.

use std::convert::Infallible;

use futures_util::future::{LocalBoxFuture, join_all};
use tenure_host::{hooks, now, sleep};
use tenure_pool::{AdminError, Pool, Returner, Summoned};
use tenure_verbs::Secrets;

use super::caretaker::{PAUSE_AFTER_FAILURE, PAUSE_FACTOR, ROUND};
use super::survey;
use crate::{check, format_member};

async fn is_ordered(pool: &Pool) -> bool {
    pool.orders().await.is_some_and(|orders| orders.repair_after().is_some())
}

pub(super) async fn take_back_the_returned(pool: &Pool) -> Infallible {
    loop {
        sleep(ROUND).await;
        let found = join_all(pool.awaited().into_iter().map(|member| pool.returner(member))).await;
        for returner in found.into_iter().flatten() {
            let (member, began) = (returner.member, now());
            if let Err(error) = take_back(pool, returner).await {
                tracing::warn!("memory node {member} is back, but has not rejoined: {error}");
                sleep(PAUSE_AFTER_FAILURE.max(began.elapsed() * PAUSE_FACTOR)).await;
            }
        }
    }
}

async fn take_back(pool: &Pool, returner: Returner) -> Result<(), AdminError> {
    let (member, is_at_rest) = (returner.member, async || survey(pool).await.is_at_rest());
    if !is_ordered(pool).await {
        return Ok(());
    }
    if returner.has_old_disk() {
        return returner.summon().await;
    }
    if !is_at_rest().await {
        return Ok(());
    }
    let number = returner.admit(pool, is_at_rest, format_member).await?;
    hooks::probe("pool: a member that was given up rejoined");
    tracing::info!("memory node {member} has rejoined empty, as memory node {number}");
    pool.order_repair().await.map(drop)
}

/// A memory node's answer to a summons, given the start of its own array.
pub fn is_dispensable(records: Vec<u8>, secrets: Secrets) -> LocalBoxFuture<'static, bool> {
    Box::pin(async move {
        let began = now();
        let least_pause = match judge(&records, &secrets).await {
            Ok(true) => {
                hooks::probe("pool: a disk was dismissed");
                return true;
            }
            Ok(false) => Default::default(),
            Err(error) => {
                tracing::warn!("this node was asked to rejoin empty, but its disk is kept: {error}");
                PAUSE_AFTER_FAILURE
            }
        };
        sleep(least_pause.max(began.elapsed() * PAUSE_FACTOR)).await;
        false
    })
}

/// False while a repair has work left.
async fn judge(records: &[u8], secrets: &Secrets) -> Result<bool, AdminError> {
    let summoned = Summoned::ask_own_members(records, secrets).await?;
    let pool = &summoned.pool;
    if summoned.has_served() && !hooks::sabotaged("C24") {
        if !survey(pool).await.is_at_rest() {
            return Ok(false);
        }
        insist_on_sound_copies(pool).await?;
    }
    // That may have taken long.
    summoned.confirm().await?;
    Ok(is_ordered(pool).await)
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
