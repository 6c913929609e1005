//! Lanes that hold operations: when those are sent again, and when they are refused. `worker::lanes` has the rules.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tenure_host::{Instant, hooks, latest_reading, now, timeout};
use tenure_pool::PartitionId;

use super::destination::{Outlook, outlook};
use super::submit::{must_go_back, submit, way_for};
use crate::client::Connection;
use crate::operation::{Operation, Origin};
use crate::replies::conclude;
use crate::work::Answer;
use crate::worker::Worker;
use crate::worker::lanes::{Lane, SHORTEST_PAUSE, Stall, Way};

/// Long enough for a takeover, and short enough to leave a retry within the promised 5 s. Replies are in order, so a
/// held request also holds up those pipelined behind it. But a refusal would cost its client the connection.
const HOLD: Duration = Duration::from_secs(3);
/// While the home is out of reach, the owner's lane and its store may each hold the request again.
const HOLD_WITHOUT_HOME: Duration = Duration::from_secs(1);
/// For this long after a hold in its lane or on its connection has been in vain, a pipelined request is held only if its
/// partition is expected soon, and no longer than this. So a long outage stops no other keys.
const OUTAGE: Duration = Duration::from_secs(1);
/// How long a lane that has a new destination waits for the answers that the old one owes.
const DRAIN_PATIENCE: Duration = Duration::from_millis(500);
/// A client may close its sending half along with its requests. One that has also waited this long has given up.
pub const HALF_CLOSE: Duration = Duration::from_millis(100);
/// A request can be taken 160 ms late unnoticed, and a client may time out after 200 ms. So none does for this long.
pub const BEFORE_ANY_TIME_OUT: Duration = Duration::from_millis(40);
const TICK: Duration = Duration::from_millis(1);
const TRY_AGAIN: Bytes = Bytes::from_static(b"-TRYAGAIN the slot is changing owner; nothing was changed\r\n");
pub const STALE: Bytes = Bytes::from_static(
    b"-TRYAGAIN the request waited so long that its client may have given up; nothing was changed\r\n",
);

pub async fn retry_stalled_lanes(worker: Rc<Worker>) {
    let lanes = &worker.lanes;
    loop {
        lanes.attention_wanted.until(|| !lanes.stalls.borrow().is_empty()).await;
        let stalled: Vec<PartitionId> = lanes.stalls.borrow().keys().copied().collect();
        let soonest = stalled.into_iter().map(|partition| retry(&worker, partition)).min();
        timeout(soonest.unwrap_or(TICK), lanes.attention_wanted.notified()).await;
    }
}

/// Returns how soon the lane must be looked at again, if it is still stalled.
fn retry(worker: &Rc<Worker>, partition: PartitionId) -> Duration {
    let (lanes, now) = (&worker.lanes, now());
    let Some(mut stall) = lanes.stalls.borrow_mut().remove(&partition) else { return TICK };
    stall.held.sort_by_key(|operation| operation.serial);
    let outlook = outlook(worker, partition);
    worker.control.doubt(partition);
    let mut held = Vec::with_capacity(stall.held.len());
    let is_drained = lanes.with(partition, |lane| lane.in_flight == 0);
    for mut operation in stall.held {
        let answer = match operation.is_in_doubt {
            // Only when all is back is it known which of the writes behind it have run.
            true if !is_drained => None,
            true if is_overtaken(&operation) => Some(Answer::Unknown),
            _ => {
                operation.is_in_doubt = false;
                reason_to_give_up(worker, &operation, now, outlook)
            }
        };
        match answer {
            Some(answer) => conclude(worker, operation, answer),
            None => held.push(operation),
        }
    }

    stop_waiting_for_a_former_owner(worker, partition, stall.began);
    let lane = lanes.with(partition, |lane| lane.clone());
    let is_ready = now >= stall.not_before
        && if is_drained {
            held.is_empty() || way_for(worker, partition).is_some()
        } else {
            // What is in flight may be long reads, which take seconds.
            !lane.closed && way_for(worker, partition).is_some_and(|way| way.is(&lane.way))
        };
    if !is_ready {
        lanes.stalls.borrow_mut().insert(partition, Stall { held, ..stall });
        return if now < stall.not_before { TICK.min(stall.not_before - now) } else { TICK };
    }
    lanes.with(partition, |lane| {
        lane.stalled = false;
        if is_drained {
            let (generation, try_receiver) =
                (lane.generation.wrapping_add(1), lane.try_receiver != lane.closed);
            *lane = Lane { generation, try_receiver, timed_out_at: lane.timed_out_at, ..Lane::default() };
        }
    });
    // Or each write of a busy key would need a round trip of its own to be found contended.
    let contended = FxHashSet::from_iter(held.iter().filter(|it| it.is_contended).map(|it| it.slot));
    for mut operation in held {
        operation.is_contended = contended.contains(&operation.slot);
        // One that is refused at once passes that on to those behind it.
        match inherited_refusal(&operation) {
            Some(refusal) => conclude(worker, operation, refusal),
            None => submit(worker, operation),
        }
    }
    SHORTEST_PAUSE
}

/// One that is cut off from a memory node may take seconds to answer, and its heir's clients would wait too.
fn stop_waiting_for_a_former_owner(worker: &Rc<Worker>, partition: PartitionId, stalled_at: Instant) {
    let awaited = worker.lanes.with(partition, |lane| (lane.in_flight > 0).then(|| lane.way.clone()));
    if let Some(awaited @ Way::Through(channel)) = &awaited
        && channel.quiet_since.get().map_or(stalled_at, |since| since.min(stalled_at)).elapsed()
            >= DRAIN_PATIENCE
        && way_for(worker, partition).is_some_and(|way| !way.is(awaited))
    {
        channel.given_up.set(true);
    }
}

/// Why a held operation should wait no longer, if it should not.
pub(super) fn reason_to_give_up(
    worker: &Worker,
    operation: &Operation,
    now: Instant,
    outlook: Outlook,
) -> Option<Answer> {
    if must_go_back(worker, operation) {
        return Some(Answer::Returned);
    }
    if is_stale(worker, operation) {
        return Some(Answer::Refused(STALE));
    }
    let timed_out_at = worker.lanes.with(operation.partition, |lane| lane.timed_out_at);
    let held = operation.held_since.map_or(Duration::ZERO, |since| now - since);
    // An owner asks again for a write that follows a silence. That may be too quick for a client to have given up. If not,
    // the owner can still tell whether the key has been written since the first copy left.
    let is_fresh = |connection| {
        let is_guarded = operation.seen_at.is_some() || !operation.writes();
        outlook.is_expected_soon
            && (now < operation.timing.began() + HALF_CLOSE || is_guarded && has_closed_early(connection))
    };
    // It may have come back from a long wait elsewhere, which `held` does not count.
    let is_given_up = operation.writes() && is_given_up(worker, operation);
    let patience = match &operation.origin {
        // It may have sent the request elsewhere since, and newer ones after it.
        Origin::Client(connection, _)
            if connection.is_closed()
                || is_given_up
                || connection.has_hung_up()
                    && (!outlook.is_expected_here && !is_fresh(connection) || held >= HALF_CLOSE) =>
        {
            connection.is_stale.update(|is_stale| is_stale || is_given_up || held >= HALF_CLOSE);
            return Some(Answer::Refused(explain_wait(worker, operation.partition)));
        }
        // A request for a watched slot cannot be tried again, so it gets the full wait.
        Origin::Client(connection, ticket)
            if timed_out_at.max(connection.timed_out_at.get()).is_some_and(|at| now < at + OUTAGE)
                && connection.has_requests_after(*ticket)
                && connection.session.borrow().watched_slot() != Some(operation.slot) =>
        {
            if outlook.is_expected_soon { OUTAGE } else { Duration::ZERO }
        }
        _ if worker.pool.seat_failure(operation.partition).is_some() => HOLD_WITHOUT_HOME,
        _ => HOLD,
    };
    if held >= patience {
        hooks::probe("compute: a request was held for too long");
        worker.lanes.with(operation.partition, |lane| lane.timed_out_at = Some(now));
        if let Origin::Client(connection, _) = &operation.origin {
            connection.timed_out_at.set(Some(now));
        }
        return Some(Answer::Refused(explain_wait(worker, operation.partition)));
    }
    inherited_refusal(operation)
}

/// S16: a read is neither sent again nor refused if it might then see a later write of its connection.
fn is_overtaken(read: &Operation) -> bool {
    let Origin::Client(connection, ticket) = &read.origin else { return false };
    connection.overtaking.borrow_mut().is_overtaken_by_a_write(*ticket)
}

/// Whether its hang-up, and so all its requests, had come before the client could have timed out.
pub fn has_closed_early(connection: &Connection) -> bool {
    let busy_since = connection.lateness.busy_since.get().max(connection.opened);
    connection.hung_up_at().is_some_and(|at| at < busy_since + BEFORE_ANY_TIME_OUT)
}

/// Of a write that has not left this node: whether its client is known to have gone on without it.
#[inline]
pub fn is_given_up(worker: &Worker, write: &Operation) -> bool {
    is_stale(worker, write)
        || matches!(&write.origin, Origin::Client(connection, _)
            if latest_reading() >= write.timing.began() + HALF_CLOSE
                && connection.has_hung_up()
                && !has_closed_early(connection))
}

/// See `serving::waking`. Another node's write has a permit instead.
fn is_stale(worker: &Worker, operation: &Operation) -> bool {
    let has_waited = operation.serial < worker.waking.stale_before.get();
    operation.writes()
        && match &operation.origin {
            Origin::Client(connection, _) => has_waited || connection.is_stale.get(),
            Origin::Task(awaited) => has_waited || awaited.is_given_up.as_ref().is_some_and(|it| it()),
            Origin::Remote(_) => false,
        }
}

/// S15: a partition that has no owner because of a memory node says so. Its log may be on any of them.
fn explain_wait(worker: &Worker, partition: PartitionId) -> Bytes {
    let pool = &worker.pool;
    let refused = || {
        let failures = pool.members().into_iter().filter_map(|member| pool.failure(member));
        failures.filter(|failure| failure.is_permanent()).nth(pool.layout().copies as usize - 1)
    };
    match pool.seat_failure(partition).or_else(refused).or_else(|| pool.silence(partition)) {
        Some(cause) => worker.encode_error(format_args!("TRYAGAIN nothing was changed: {cause}")),
        None => TRY_AGAIN,
    }
}

fn inherited_refusal(operation: &Operation) -> Option<Answer> {
    let Origin::Client(connection, ticket) = &operation.origin else { return None };
    connection
        .refusals
        .borrow()
        .inherited_by(operation.slot, *ticket)
        .filter(|_| !operation.work.is_keyless())
        .map(Answer::Refused)
}
