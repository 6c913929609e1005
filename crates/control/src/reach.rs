//! Finds the memory nodes that this worker needs, and that answer it on no link at all.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use tenure_host::{now, spawn, timeout};
use tenure_pool::{Lane, Lease, MemberId, Pool};

use crate::Holder;
use crate::board::report::LIST_LIMIT;
use crate::control::Shared;
use crate::ticker::BEAT;

const PERIOD: Duration = Duration::from_millis(200);
const NO_REPLY: Duration = Duration::from_millis(500);

/// Each home that the plan gives this worker partitions on has a task, so that a silent one delays no other.
/// A partition always needs its home. One that is stuck may be waiting for any member that owes this worker
/// an answer, since its segments can be anywhere. Asking the rest too would add to an overload.
pub async fn measure_reach(shared: Rc<Shared>, holder: Rc<impl Holder>) {
    let watched: Rc<RefCell<BTreeSet<(MemberId, MemberId)>>> = Rc::default();
    while !shared.heartbeat.is_retired() {
        shared.ticker.next(PERIOD).await;
        let mut needs: Vec<_> = shared.needed_homes.borrow().iter().map(|&home| (home, home)).collect();
        for home in
            BTreeSet::from_iter(holder.stuck().into_iter().map(|partition| shared.pool.home(partition)))
        {
            let awaited = shared.pool.members().into_iter().filter(|&member| shared.pool.awaits(member));
            needs.extend(awaited.map(|member| (home, member)));
        }
        for (home, member) in needs.into_iter().filter(|&need| watched.borrow_mut().insert(need)) {
            let (shared, watched) = (shared.clone(), watched.clone());
            spawn(async move {
                watch(&shared, home, member).await;
                watched.borrow_mut().remove(&(home, member));
            });
        }
    }
}

/// Ends once the member answers, unless it is a home that is still needed.
async fn watch(shared: &Shared, home: MemberId, member: MemberId) {
    let complain = |is_due: bool| {
        let unreachable = &mut shared.heartbeat.report.borrow_mut().unreachable;
        unreachable.retain(|&need| need != (home.0, member.0));
        if is_due && unreachable.len() < LIST_LIMIT {
            unreachable.push((home.0, member.0));
        }
    };
    let mut failed_at = None;
    loop {
        // When a member restarts, every worker must link to it anew, and a busy one takes seconds over that.
        let withdrawal = async {
            if let Some(failed_at) = failed_at {
                while shared.pool.greeted_at(member).is_none_or(|then| then <= failed_at) {
                    shared.ticker.next(BEAT).await;
                }
                complain(false);
            }
            pending().await
        };
        let reached = select(pin!(reaches(shared, home, member)), pin!(withdrawal)).await.factor_first().0;
        complain(!reached);
        failed_at = (!reached).then(now);
        shared.ticker.next(PERIOD).await;
        if reached && !(member == home && shared.needed_homes.borrow().contains(&home)) {
            return;
        }
    }
}

async fn reaches(shared: &Shared, home: MemberId, member: MemberId) -> bool {
    // Without a seat, the lease word is somebody else's, and claiming it would revoke their lease.
    let has_lease = member == home && shared.heartbeat.seat().is_some();
    // Asking for a lease that is being renewed is free. Load can delay that, so only a member that gives
    // no reply at all counts as out of reach.
    let is_fresh = |lease: &Lease| lease.health() == tenure_pool::Health::Sound;
    has_lease
        && matches!(timeout(PERIOD, shared.leases.hold(home)).await, Some(Ok(lease)) if is_fresh(&lease))
        || answers(&shared.pool, member).await
}

/// A member that is answering other verbs is merely busy, and would be as busy for an heir.
async fn answers(pool: &Pool, member: MemberId) -> bool {
    let asked_at = now();
    answers_a_read(pool, member).await
        || pool.answered_at(member).is_some_and(|then| then > asked_at && then.elapsed() < PERIOD)
}

/// Making a link takes many round trips to several members, so that is not held to [`NO_REPLY`].
async fn answers_a_read(pool: &Pool, member: MemberId) -> bool {
    let lanes = [Lane::Lease, Lane::Request];
    let lane = lanes.into_iter().find(|&lane| pool.live_link(member, lane).is_some());
    let Ok(link) = pool.link(member, lane.unwrap_or(Lane::Lease)).await else { return false };
    matches!(timeout(NO_REPLY, link.read(0, 1)).await, Some(Ok(_)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::with_pool;

    #[test]
    fn a_member_is_within_reach_while_it_works_through_a_long_queue() {
        with_pool(async |pool, nodes| {
            let member = MemberId(0);
            nodes[0].config.bandwidth_bits = Some(1_000_000);
            nodes[0].restart();
            // The first read may find the old connection closed.
            pool.read(member, Lane::Request, 0, 1).await.unwrap();
            let link = pool.link(member, Lane::Request).await.unwrap();
            let _a_minute_of_reads = Vec::from_iter((0..8000).map(|_| link.read(0, 1000)));
            assert!(answers(&pool, member).await && !answers_a_read(&pool, member).await);
            nodes[0].stop();
            assert!(!answers(&pool, member).await);
        });
    }
}
