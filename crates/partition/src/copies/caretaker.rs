//! C20: the operator's orders, carried out while no command runs. The planner does that, by the commands' own code, so a
//! rival planner is no worse than a second operator.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, join_all, join3, select};
use tenure_host::{Instant, hooks, now, sleep};
use tenure_pool::{MemberId, Orders, Pool};

use super::departure::{answers, give_up_absent};
use super::repair::carry_on;
use super::returning::take_back_the_returned;
use super::{Wholeness, survey};

pub(super) const ROUND: Duration = Duration::from_secs(1);
/// A command that runs does the asking, once it has looked at the pool.
const QUIET_ROUNDS: u32 = 3;
/// What may read much of the pool, and has failed or found nothing, gets this small a share of the time.
pub(super) const PAUSE_FACTOR: u32 = 10;
pub(super) const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
const SEPARATION_INTERVAL: Duration = Duration::from_secs(3600);

pub async fn keep_orders(pool: &Pool) -> Infallible {
    if pool.layout().copies == 1 {
        return std::future::pending().await;
    }
    join3(finish_repairs(pool), give_up_the_absent(pool), take_back_the_returned(pool)).await.0
}

async fn next_orders(pool: &Pool) -> Orders {
    loop {
        sleep(ROUND).await;
        if let Some(orders) = pool.spread_orders().await {
            return orders;
        }
    }
}

async fn finish_repairs(pool: &Pool) -> Infallible {
    let (mut need, mut quiet_rounds) = (Need::default(), 0);
    loop {
        let (orders, began) = (next_orders(pool).await, now());
        let is_unattended = orders.open_repair().is_some() && !pool.is_repair_wanted();
        quiet_rounds = if is_unattended { quiet_rounds + 1 } else { 0 };
        let Some(number) = orders.open_repair() else {
            if orders.repair_after().is_some() && need.has_arisen(pool).await {
                _ = pool.order_repair().await;
            }
            continue;
        };
        if quiet_rounds < QUIET_ROUNDS || hooks::sabotaged("C20.dropped") {
            continue;
        }
        hooks::probe("repair: the planner went on with it");
        tracing::info!("going on with a repair");
        let is_over = async { while next_orders(pool).await.open_repair().is_some() {} };
        match select(pin!(carry_on(pool, number, &|_| {})), pin!(is_over)).await {
            Either::Left((Ok(left), _)) => {
                tracing::info!("everything has two copies, after {:.1?}", began.elapsed());
                need = Need::after(&left);
            }
            Either::Left((Err(error), _)) => {
                tracing::warn!("a repair is held up: {error}");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
            Either::Right(_) => {}
        }
    }
}

/// Watches for the next reason to repair.
#[derive(Default)]
pub struct Need {
    next_look: Instant,
    /// What had no room to be separated is tried again only now and then: each repair reads the whole pool.
    next_separation: Instant,
}

impl Need {
    pub fn after(repair: &Wholeness) -> Need {
        let pause = if repair.same_zone_bytes > 0 { SEPARATION_INTERVAL } else { Duration::ZERO };
        Need { next_look: now(), next_separation: now() + pause }
    }

    /// It may be asked as often as once a second.
    pub async fn has_arisen(&mut self, pool: &Pool) -> bool {
        let began = now();
        if began < self.next_look {
            return false;
        }
        let found = survey(pool).await;
        self.next_look = now() + began.elapsed() * PAUSE_FACTOR;
        // Copies cannot be separated while the zone that they avoided is still away.
        found.single_copy_bytes > 0
            || found.same_zone_bytes > 0 && found.is_whole() && began >= self.next_separation
    }
}

async fn give_up_the_absent(pool: &Pool) -> Infallible {
    // Counted in rounds that each disk has failed in a row, so a pause of this process adds nothing.
    let mut absences = BTreeMap::<(MemberId, u32), Duration>::new();
    let mut next_attempts = BTreeMap::<MemberId, Instant>::new();
    loop {
        let Some(patience) = next_orders(pool).await.repair_after() else {
            absences.clear();
            continue;
        };
        let disks =
            Vec::from_iter(pool.members().into_iter().map(|member| (member, pool.incarnation(member))));
        let answered = join_all(disks.iter().map(|&(member, _)| answers(pool, member))).await;
        let absent = disks.into_iter().zip(answered).filter(|(_, has_answered)| !has_answered);
        absences = absent
            .map(|(disk, _)| (disk, absences.get(&disk).map_or(Duration::ZERO, |&it| it + ROUND)))
            .collect();

        let is_due = |member| next_attempts.get(&member).is_none_or(|&then| then <= now());
        let overdue = absences.iter().find(|&(&(member, _), &away)| away >= patience && is_due(member));
        let Some((&(member, _), _)) = overdue else { continue };
        let began = now();
        match give_up_absent(pool, member).await {
            Ok(()) => {
                hooks::probe("repair: the standing order gave up a member");
                tracing::warn!(
                    "memory node {member} was away for {patience:?}, so what it held is being restored"
                );
                _ = pool.order_repair().await;
            }
            Err(error) => {
                tracing::warn!(
                    "memory node {member} has been away for {patience:?}, but is not declared lost: {error}"
                );
                next_attempts.insert(member, now() + PAUSE_AFTER_FAILURE.max(began.elapsed() * PAUSE_FACTOR));
            }
        }
    }
}
