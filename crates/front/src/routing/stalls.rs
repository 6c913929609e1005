//! Lanes that hold operations: when those are sent again, and when they are refused. `state::lanes` has the rules.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Instant, hooks, now, timeout};
use tenure_orders::PartitionId;

use super::destination::{is_expected_soon, moved_to_owner};
use super::given_up::{STALE, gives_up_waiting};
use super::submit::{note_if_passed_on, submit, way_for};
use crate::client::Port;
use crate::operation::{Operation, Operations, Origin};
use crate::replies::{answer_from_cover, conclude, not_sent};
use crate::state::Front;
use crate::state::lanes::{Lane, SHORTEST_PAUSE, Scouts, Stall, Way};
use crate::state::outbox::Unanswered;
use tenure_orders::Answer;

/// Long enough for a takeover, and short enough to leave a retry within the promised 5 s. Replies are in order, so a
/// held request also holds up those pipelined behind it. But a refusal would cost its client the connection.
const HOLD: Duration = Duration::from_secs(3);
/// From a write's arrival. Its next attempt may take 2 s, and it must then be answered within the 5 s.
const REPEATING: Duration = Duration::from_millis(2500);
/// However long a gateway has paused.
const OLDEST_REPEAT: Duration = Duration::from_secs(60);
/// While the home is out of reach, the owner's store may hold the request again.
const HOLD_WITHOUT_HOME: Duration = Duration::from_secs(1);
/// For this long after a hold in its lane or on its connection has been in vain, a pipelined request is held only if its
/// partition is expected soon, and no longer than this. So a long outage stops no other keys.
const OUTAGE: Duration = Duration::from_secs(1);
/// How long a lane that has a new destination waits for the answers that the old one owes.
const DRAIN_PATIENCE: Duration = Duration::from_millis(500);
/// The most that a gateway counts for one try, or for one pause of its own.
const LONGEST_TRY: Duration = Duration::from_millis(100);
/// After a try has failed, this many go ahead of the rest.
const SCOUTS: usize = 16;
const TICK: Duration = Duration::from_millis(1);
const TRY_AGAIN: Bytes = Bytes::from_static(b"-TRYAGAIN the slot is changing owner; nothing was changed\r\n");

pub async fn retry_stalled_lanes(front: Rc<Front>) {
    let lanes = &front.lanes;
    loop {
        lanes.attention_wanted.until(|| !lanes.stalls.borrow().is_empty()).await;
        let stalled: Vec<PartitionId> = lanes.stalls.borrow().keys().copied().collect();
        let soonest = stalled.into_iter().map(|partition| retry(&front, partition)).min();
        timeout(soonest.unwrap_or(TICK), lanes.attention_wanted.notified()).await;
    }
}

/// Returns how soon the lane must be looked at again, if it is still stalled.
fn retry(front: &Rc<Front>, partition: PartitionId) -> Duration {
    let (lanes, now) = (&front.lanes, now());
    let Some(mut stall) = lanes.stalls.borrow_mut().remove(&partition) else { return TICK };
    stall.held.sort_by_key(|operation| operation.serial);
    front.backend.doubt(partition);
    let mut held = Vec::with_capacity(stall.held.len());
    let is_drained = lanes.with(partition, |lane| lane.in_flight == 0);
    let is_out = lanes.with(partition, |lane| lane.outage == Duration::MAX);
    let is_timed = is_drained || is_out || !front.config.is_gateway();
    if is_drained && front.config.is_gateway() {
        lanes.with(partition, |lane| excuse_slowness(lane, &mut stall.held, now));
    }
    for mut operation in stall.held {
        note_if_passed_on(front, &operation);
        if let Some(cover) =
            operation.cover().filter(|_| operation.is_in_doubt && is_drained && !hooks::sabotaged("S25"))
        {
            answer_from_cover(front, operation, &cover);
            continue;
        }
        let answer = match operation.is_in_doubt {
            // Only when all is back is it known which of the writes behind it have run.
            true if !is_drained => None,
            true if operation.escort.is_none() && is_overtaken(&operation) => Some(Answer::Unknown),
            _ => {
                operation.is_in_doubt = false;
                operation.drop_void_cover();
                reason_to_give_up(front, &operation, now, is_timed)
                    .filter(|_| !front.outbox.keeps(&operation))
                    .map(|refusal| not_sent(&operation, refusal))
            }
        };
        match answer {
            Some(answer) => conclude(front, operation, answer),
            None => held.push(operation),
        }
    }

    stop_waiting_for_a_former_owner(front, partition, stall.began);
    let lane = lanes.with(partition, |lane| lane.clone());
    let is_ready = now >= stall.not_before
        && if is_drained {
            held.is_empty() || way_for(front, partition).is_some()
        } else {
            // What is in flight may be long reads, which take seconds.
            !lane.closed
                && stall.scouts.is_none_or(|scouts| scouts.have_found_the_way(&lane))
                && way_for(front, partition).is_some_and(|way| way.is(&lane.way))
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
            *lane = Lane {
                generation,
                try_receiver,
                timed_out_at: lane.timed_out_at,
                looked_at: now,
                ..Lane::default()
            };
        }
    });
    let scouts = if hooks::provoke("front: send one scout") { 1 } else { SCOUTS };
    // An owner that gives up takes seconds over each try, so there would be no time for a second.
    let rest = held.split_off(if lane.closed && !is_out { scouts.min(held.len()) } else { held.len() });
    for operation in held {
        // One that is refused at once passes that on to those behind it.
        match inherited_refusal(&operation) {
            Some(refusal) => {
                let answer = not_sent(&operation, refusal);
                conclude(front, operation, answer)
            }
            None => submit(front, operation),
        }
    }
    if !rest.is_empty() {
        hooks::probe("front: scouts went ahead of held work");
        lanes.stall(partition, None);
        lanes.stalls.borrow_mut().entry(partition).and_modify(|stall| {
            stall.scouts = Some(Scouts { count: lanes.with(partition, |lane| lane.in_flight), left_at: now });
            stall.held.extend(rest);
        });
    }
    SHORTEST_PAUSE
}

/// S44: a node's client has other nodes to try, and a gateway's has none. So a gateway refuses only for an outage. It does
/// not count the time that tries spend at owners that are merely slow, nor its own pauses.
fn excuse_slowness(lane: &mut Lane, held: &mut Operations, now: Instant) {
    let before = std::mem::replace(&mut lane.looked_at, now);
    let counted = (now - before).min(LONGEST_TRY.saturating_add(lane.outage));
    for operation in held.iter_mut().filter(|_| !hooks::sabotaged("S44")) {
        let waited = operation.held_since.map_or(Duration::ZERO, |since| before - since) + counted;
        let since = Instant(now.0.saturating_sub(waited.as_nanos() as u64));
        operation.held_since = Some(since.max(operation.timing.began()));
    }
}

/// One that is cut off from a memory node may take seconds to answer, and its heir's clients would wait too.
fn stop_waiting_for_a_former_owner(front: &Rc<Front>, partition: PartitionId, stalled_at: Instant) {
    let awaited = front.lanes.with(partition, |lane| (lane.in_flight > 0).then(|| lane.way.clone()));
    if let Some(awaited @ Way::Through(channel)) = &awaited
        && channel.quiet_since.get().map_or(stalled_at, |since| since.min(stalled_at)).elapsed()
            >= DRAIN_PATIENCE
        && way_for(front, partition).is_some_and(|way| !way.is(awaited))
    {
        channel.given_up.set(true);
    }
}

/// Why a held operation should wait no longer, if it should not.
fn reason_to_give_up(front: &Front, operation: &Operation, now: Instant, is_timed: bool) -> Option<Bytes> {
    if operation.script().is_some_and(Unanswered::is_overdue) {
        return None;
    } else if gives_up_waiting(front, operation) {
        // A client that is still there follows a redirect, but several libraries report `TRYAGAIN` for a transaction.
        let follows_redirects = matches!(&operation.origin, Origin::Client(client, _) if client.port == Port::Cluster && !client.has_hung_up());
        let redirect = || {
            moved_to_owner(front, operation.order.slot)
                .filter(|_| follows_redirects && !operation.order.work.is_keyless())
        };
        return Some(inherited_refusal(operation).or_else(redirect).unwrap_or(STALE));
    }
    let partition = operation.order.partition;
    let timed_out_at = front.lanes.with(partition, |lane| lane.timed_out_at);
    let held = operation.held_since.map_or(Duration::ZERO, |since| now - since);
    let patience = match &operation.origin {
        _ if is_too_old(operation) => Duration::ZERO,
        _ if operation.order.is_repeat() => REPEATING,
        // A request for a watched slot cannot be tried again, so it gets the full wait.
        Origin::Client(connection, ticket)
            if timed_out_at.max(connection.timed_out_at.get()).is_some_and(|at| now < at + OUTAGE)
                && connection.has_requests_after(*ticket)
                && connection.session.borrow().watched_slot() != Some(operation.order.slot) =>
        {
            if is_expected_soon(front, partition) {
                OUTAGE
            } else {
                Duration::ZERO
            }
        }
        _ if front.backend.seat_failure(partition).is_some() => HOLD_WITHOUT_HOME,
        _ => HOLD,
    };
    if is_timed && held >= patience {
        hooks::probe("front: a request was held for too long");
        front.lanes.with(partition, |lane| lane.timed_out_at = Some(now));
        if let Origin::Client(connection, _) = &operation.origin {
            connection.timed_out_at.set(Some(now));
        }
        // S15: a partition that has no owner because of a memory node says so.
        let explain = |cause| front.encode_error(format_args!("TRYAGAIN nothing was changed: {cause}"));
        return Some(front.backend.obstacle(partition).map_or(TRY_AGAIN, explain));
    }
    inherited_refusal(operation)
}

fn is_too_old(operation: &Operation) -> bool {
    operation.order.is_repeat() && operation.timing.began().elapsed() >= OLDEST_REPEAT
}

/// S16: a read is neither sent again nor refused if it might then see a later write of its connection.
fn is_overtaken(read: &Operation) -> bool {
    let Origin::Client(connection, ticket) = &read.origin else { return false };
    connection.overtaking.borrow_mut().is_overtaken_by_a_write(*ticket)
}

fn inherited_refusal(operation: &Operation) -> Option<Bytes> {
    let (connection, ticket) = match &operation.origin {
        Origin::Client(connection, ticket) => (connection, ticket),
        Origin::Task(awaited) => awaited.place.as_ref().map(|(connection, ticket)| (connection, ticket))?,
    };
    connection
        .refusals
        .borrow()
        .inherited_by(operation.order.slot, *ticket)
        .filter(|_| !operation.order.work.is_keyless())
}
