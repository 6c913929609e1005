//! Taking an operation back from its lane, and giving its answer to whoever waits for it.

use tenure_host::hooks;

use super::client;
use super::refusals::refuse;
use super::timing::note_latency;
use crate::operation::{Operation, Origin};
use crate::work::{Answer, Work};
use crate::worker::Worker;
use crate::worker::recent_writes::CONTENDED;

/// Takes back an operation that was in flight.
#[inline]
pub fn settle(worker: &Worker, mut operation: Box<Operation>, answer: Answer) {
    let (lanes, partition) = (&worker.lanes, operation.partition);
    let answer = match answer {
        // Only the worker that has the client knows whether it can be read again. See `routing::stalls`.
        Answer::Unknown if !operation.writes() && !matches!(operation.origin, Origin::Remote(_)) => {
            operation.is_in_doubt = true;
            Answer::Returned
        }
        Answer::Refused(cause) if cause == CONTENDED && !matches!(operation.origin, Origin::Remote(_)) => {
            operation.is_contended = true;
            Answer::Returned
        }
        answer => answer,
    };
    let not_applied = matches!(answer, Answer::Returned | Answer::Refused(_));
    let closes = not_applied && !hooks::sabotaged("S16.order");
    lanes.with(partition, |lane| lane.closed |= closes);
    lanes.note_back(partition);
    if matches!(answer, Answer::Returned) {
        hooks::probe("compute: work came back from the wrong place");
        operation.seen_at = None;
        return lanes.stall(partition, Some(operation));
    }
    if not_applied {
        lanes.stall(partition, None);
    }
    conclude(worker, operation, answer);
}

/// See `client::overtaking`.
#[inline]
fn is_put_off(worker: &Worker, operation: &Operation, answer: &Answer) -> bool {
    let Origin::Client(connection, ticket) = &operation.origin else { return false };
    let lacks_room = match answer {
        Answer::Reply(reply) => {
            let bytes = reply.len() + operation.long_value.as_ref().map_or(0, |value| value.len());
            *ticket > connection.output.borrow().first_awaited()
                && client::lacks_room_for_early(worker, bytes)
        }
        Answer::Unknown => false,
        Answer::Refused(_) | Answer::Returned => return false,
    };
    !connection.overtaking.borrow_mut().note_run(*ticket, lacks_room)
}

#[cold]
fn put_off(worker: &Worker, mut read: Box<Operation>) {
    hooks::probe("compute: a read was put off");
    let Origin::Client(connection, ticket) = &read.origin else {
        unreachable!("only clients' replies have an order")
    };
    let (connection, ticket) = (connection.clone(), *ticket);
    (read.long_value, read.has_succeeded, read.held_since) = (None, false, None);
    connection.raise_barrier();
    connection.overtaking.borrow_mut().put_off(ticket, read);
    worker.clients.want_write(&connection);
}

/// Gives the final answer to whoever waits for it.
#[inline]
pub fn conclude(worker: &Worker, mut operation: Box<Operation>, answer: Answer) {
    // Wherever the reply goes now is charged for it.
    operation.reply_charge = None;
    if is_put_off(worker, &operation, &answer) {
        return put_off(worker, operation);
    }
    if let (Origin::Client(connection, _), Answer::Reply(reply) | Answer::Refused(reply)) =
        (&operation.origin, &answer)
    {
        let is_error = !operation.has_succeeded && reply.starts_with(b"-");
        note_latency(worker, connection, operation.timing, is_error, || operation.work.request());
        if let Work::Transaction(transaction) = &operation.work
            && let Some(changes) = &transaction.script_changes
        {
            changes.apply_if_committed(reply, &worker.node.scripts);
        }
    }
    match (&operation.origin, answer) {
        (Origin::Client(connection, ticket), Answer::Reply(reply)) => match operation.long_value {
            None => client::answer(worker, connection, *ticket, reply),
            Some(value) => client::answer_in_parts(worker, connection, *ticket, reply, *value),
        },
        (Origin::Client(connection, ticket), Answer::Refused(reply)) => {
            worker.counters.refusals.add();
            let reply = refuse(worker, connection, operation.slot, *ticket, &operation.work, reply);
            client::answer(worker, connection, *ticket, reply);
        }
        (Origin::Client(..) | Origin::Task(_), Answer::Unknown) => worker.doubts.add(operation),
        (Origin::Client(..), Answer::Returned) => unreachable!("a client's returned work is sent again"),
        (Origin::Remote(requester), answer) => {
            if matches!(answer, Answer::Returned) {
                requester.tell_arrivals(worker.node.fences.arrivals());
            }
            requester.answer(operation.partition, operation.session, answer, &worker.clients.flight.replies)
        }
        (Origin::Task(awaited), answer) => {
            awaited.answer.set(Some(answer));
            awaited.answered.notify();
        }
    }
}
