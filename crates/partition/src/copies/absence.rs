//! C20: under a standing order, a member that stays away is declared lost.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use tenure_host::{Instant, hooks, now, sleep, spawn, timeout};
use tenure_pool::{AdminError, Lane, MemberId, Pool, PoolError, Sharing};

use super::caretaker::{Caretaker, PAUSE_AFTER_FAILURE, PAUSE_FACTOR, Topic};
use super::departure::{insist_on_room, refuse_other_losses};
use super::partners::insist_on_no_old_partner;
use super::{RepairError, Wholeness, exposed_bytes, is_gone, survey};
use crate::format_member;

const ANSWER_PATIENCE: Duration = Duration::from_secs(1);
/// A round counts for no more, so that a pause of this process adds little to an absence.
const LONGEST_ROUND: Duration = Duration::from_secs(2);
/// For an owner that reaches all its seats to have one trusted again that has restarted.
const TIME_TO_VOUCH: Duration = Duration::from_secs(2);
/// Workers read the notices twice a second, and wait as long again for a keeper that is silent.
const TIME_TO_HEAR: Duration = Duration::from_millis(1100);

/// One disk of one member.
#[derive(Default)]
struct Watch {
    /// C30: since it last took a write.
    away: Duration,
    /// How the last write ended. Only one is sent at a time, so a disk that is merely slow is seen to take it.
    probe: Option<Rc<Cell<Option<bool>>>>,
    next_attempt: Instant,
}

impl Watch {
    fn advance(&mut self, pool: &Pool, member: MemberId, round: Duration) {
        let outcome = self.probe.as_ref().map_or(Some(true), |probe| probe.get());
        self.away = if outcome == Some(true) { Duration::ZERO } else { self.away + round };
        if outcome.is_some() {
            let (pool, probe) = (pool.clone(), self.probe.insert(Rc::default()).clone());
            spawn(async move { probe.set(Some(takes_a_write(&pool, member).await)) });
        }
    }
}

async fn takes_a_write(pool: &Pool, member: MemberId) -> bool {
    if hooks::sabotaged("C30") {
        answers_a_read(pool, member).await
    } else {
        pool.takes_a_write(member).await
    }
}

async fn answers_a_read(pool: &Pool, member: MemberId) -> bool {
    timeout(ANSWER_PATIENCE, pool.read(member, Lane::Bulk, 0, 1)).await.is_some_and(|read| read.is_ok())
}

impl Caretaker<'_> {
    pub(super) async fn give_up_the_absent(&self) -> Infallible {
        let (pool, mut watches, mut counted_at) =
            (self.pool, BTreeMap::<(MemberId, u32), Watch>::new(), now());
        loop {
            let patience = self.next_orders().await.repair_after();
            let round = std::mem::replace(&mut counted_at, now()).elapsed().min(LONGEST_ROUND);
            let members = patience.map_or_else(Vec::new, |_| pool.members());
            let mut earlier = std::mem::take(&mut watches);
            for disk @ (member, _) in members.into_iter().map(|member| (member, pool.incarnation(member))) {
                watches
                    .entry(disk)
                    .or_insert(earlier.remove(&disk).unwrap_or_default())
                    .advance(pool, member, round);
            }
            let is_away =
                |member| watches.iter().any(|(disk, watch)| disk.0 == member && !watch.away.is_zero());
            self.stop_waiting(|topic| matches!(topic, Topic::Absent(member) if !is_away(member)));

            let Some(patience) = patience else { continue };
            let overdue = watches.iter_mut().find(|(_, it)| it.away >= patience && it.next_attempt <= now());
            let Some((&(member, _), watch)) = overdue else { continue };
            let began = now();
            match give_up(pool, member).await {
                Ok(()) => {
                    hooks::probe("repair: the standing order gave up a member");
                    tracing::warn!(
                        "memory node {member} was away for {patience:?}, so what it held is being restored"
                    );
                    _ = pool.order_repair().await;
                }
                Err(error) => {
                    self.wait_for(
                        Topic::Absent(member),
                        format!("memory node {member} has been away for {patience:?}, but is not declared lost: {error}"),
                    );
                    // Waiting for a silent node costs the pool nothing.
                    let work = began.elapsed().saturating_sub(ANSWER_PATIENCE + TIME_TO_VOUCH);
                    watch.next_attempt = now() + PAUSE_AFTER_FAILURE.max(work * PAUSE_FACTOR);
                }
            }
        }
    }
}

/// As an operator would, but only if the member's owners miss it too, and the rest have room and are not known to be old.
async fn give_up(pool: &Pool, member: MemberId) -> Result<(), RepairError> {
    let failure = pool.failure(member);
    if failure.as_ref().is_some_and(PoolError::is_damaged_disk) {
        return Ok(tenure_pool::mend_records(pool, member, format_member).await?);
    }
    // With an address it is replaced or left as it is.
    let is_replaced =
        failure.is_some_and(|failure| failure.is_empty_disk()) && pool.has_successor(member).await;
    let address = pool.address(member).filter(|_| is_replaced);
    let check = async || {
        let (rest, is_readable) = join(members_that_write(pool), answers_a_read(pool, member)).await;
        let rest = rest?;
        if !rest.is_lost(member) {
            return Err(RepairError::InReach(member));
        }
        let found = survey(&rest).await;
        // A refusal or a hang comes from the disk itself, so it is no broken link, and idle owners leave no sign of it.
        if !is_gone(pool, member) && !is_readable && !hooks::sabotaged("C20.alone") {
            insist_on_missed(&rest, member, &found).await?;
        }
        insist_on_no_old_partner(&rest, member, &found).await?;
        let after = pool.without(member).map_err(AdminError::from)?;
        let staying = Vec::from_iter(rest.members().into_iter().filter(|&other| pool.is_active(other)));
        if !is_replaced {
            if pool.least_sharing(staying.clone()).is_none_or(|sharing| sharing == Sharing::Host) {
                return Err(RepairError::OneHostLeft);
            }
            // If the pool cannot be read without the member, the next check says why.
            if let Err(refusal @ RepairError::NoRoom { .. }) = insist_on_room(&rest, staying.clone()).await {
                return Err(refusal);
            }
        }
        refuse_other_losses(&rest, member).await.map_err(|refusal| match refusal {
            RepairError::OtherLoss { partition, .. } => {
                let down = pool.members().into_iter().find(|&other| other != member && rest.is_lost(other));
                RepairError::OtherLoss { member, partition, down }
            }
            refusal => refusal,
        })?;
        if !is_replaced {
            // C32: puts could fill the room before any owner knew what it must copy, and may until they hear of this.
            after.hold_room(exposed_bytes(&rest, &found, &[member]).await).await?;
            sleep(TIME_TO_HEAR).await;
            insist_on_room(&rest, staying).await?;
        }
        // C40: a worker may have told the keepers meanwhile.
        insist_on_no_old_partner(&rest, member, &found).await
    };
    tenure_pool::declare_absent(pool, member, address.as_deref(), check, format_member).await.map(drop)
}

/// C30: the pool as it would be if all that take no write now were lost.
pub(super) async fn members_that_write(pool: &Pool) -> Result<Pool, AdminError> {
    let probe = async |member| (member, timeout(ANSWER_PATIENCE, takes_a_write(pool, member)).await);
    let answers = join_all(pool.members().into_iter().map(probe)).await;
    let mut absent = answers.into_iter().filter(|&(_, answer)| answer != Some(true));
    Ok(absent.try_fold(pool.clone(), |rest, (member, _)| rest.without(member))?)
}

async fn insist_on_missed(rest: &Pool, member: MemberId, found: &Wholeness) -> Result<(), RepairError> {
    let mut is_heard = found.heard.contains(&member);
    if !is_heard && found.last_heard.contains(&member) {
        sleep(TIME_TO_VOUCH).await;
        is_heard = survey(rest).await.heard.contains(&member) || hooks::sabotaged("C20.stale");
    }
    if is_heard { Err(RepairError::InReach(member)) } else { Ok(()) }
}
