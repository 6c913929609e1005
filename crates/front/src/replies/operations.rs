//! Taking an operation back from its lane, and giving its answer to whoever waits for it.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{hooks, now};
use tenure_orders::news::take_postscript;
use tenure_orders::{Answer, Answered, Escorted, Order, Transaction, Work};
use tenure_resp::Reply;

use super::client;
use super::covers::{end_covers, note_long_reads, void_covers};
use super::refusals::{bar, refuse};
use super::timing::note_latency;
use crate::client::{Connection, Ticket};
use crate::fate::Fate;
use crate::operation::{Operation, Origin};
use crate::state::Front;
use crate::state::lanes::Way;
use crate::state::outbox::{Committed, Outgoing};

/// An owner gives a try up after 2.1 s, and a request must be answered within 5 s.
const LAST_TRY: Duration = Duration::from_millis(2750);
const OVERTAKEN: Bytes = Bytes::from_static(
    b"-TRYAGAIN the key was written while this write was on a slow way to its owner; nothing was changed\r\n",
);

/// Empties a batch of the backend's answers.
pub fn settle_batch(front: &Front, batch: &mut Vec<Answered<Operation>>) {
    batch.drain(..).for_each(|answered| settle(front, answered));
}

/// As [`settle`], for one that was on a channel.
#[inline]
pub fn settle_forwarded(front: &Front, mut answered: Answered<Operation>) {
    let order = &mut answered.ordered.order;
    if order.session != Order::RELAYED {
        return settle(front, answered);
    }
    order.session = front.channels.shared_session;
    match answered.answer {
        Answer::Reply(_) => give(front, answered),
        _ => front.lanes.stall(order.partition, Some(answered.ordered)),
    }
}

/// Takes back an operation that was in flight.
#[inline]
fn settle(front: &Front, mut answered: Answered<Operation>) {
    front.lanes.note_back(answered.ordered.order.partition);
    match answered.answer {
        Answer::Reply(reply) if answered.ordered.carries_reads() && reply == Escorted::TOO_LONG => {
            note_long_reads(front, &mut answered.ordered);
            settle_without_reply(front, answered.ordered, Answer::Returned);
        }
        Answer::Reply(_) => give(front, answered),
        answer => settle_without_reply(front, answered.ordered, answer),
    }
}

#[cold]
fn settle_without_reply(front: &Front, mut operation: Box<Operation>, answer: Answer) {
    let partition = operation.order.partition;
    front.lanes.with(partition, |lane| lane.closed |= !hooks::sabotaged("S16.order"));
    let last_answer = match answer {
        // `routing::stalls` decides whether it can be read again.
        Answer::Unknown if !operation.order.writes() => {
            let was_escorted =
                operation.is_under_escort() && front.lanes.with(partition, |lane| !lane.way.is(&Way::Here));
            operation.is_in_doubt = !was_escorted || operation.escort.is_some();
            None
        }
        Answer::Unknown if operation.order.sending.is_some() => {
            prepare_repeat(&mut operation);
            None
        }
        // S141. This node's own store has given it up, and so posts nothing.
        Answer::Unknown | Answer::Overtaken if operation.script().is_some() => None,
        Answer::Overtaken if operation.tries_for_the_gone > 0 => {
            operation.client().inspect(|client| client.disown());
            None
        }
        Answer::Overtaken
            if std::mem::replace(&mut operation.was_overtaken, true) && !front.config.is_gateway() =>
        {
            Some(not_sent(&operation, OVERTAKEN))
        }
        Answer::Overtaken | Answer::Returned => None,
        Answer::Refused(_) if front.config.is_gateway() && has_another_try(&operation) => None,
        answer => Some(answer),
    };
    let is_kept = |answer: &Answer| matches!(answer, Answer::Refused(_)) && front.outbox.keeps(&operation);
    if let Some(answer) = last_answer.filter(|answer| !is_kept(answer)) {
        front.lanes.stall(partition, None);
        return conclude(front, operation, answer);
    }
    hooks::probe("front: work came back");
    if !operation.order.is_repeat() {
        (operation.order.sending, operation.number) = (None, None);
        void_covers(front, &mut operation);
    }
    front.lanes.stall(partition, Some(operation));
}

/// S44: an owner gives up sooner than a gateway does. The rest of a pipeline that has waited in vain gets one try.
fn has_another_try(refused: &Operation) -> bool {
    let began = refused.timing.began();
    let has_time = !refused.order.is_repeat() && began.elapsed() < LAST_TRY;
    let Origin::Client(connection, ticket) = &refused.origin else { return has_time };
    if !has_time {
        connection.timed_out_at.set(Some(now()));
    }
    let has_waited = connection.timed_out_at.get().is_some_and(|at| began < at + LAST_TRY);
    has_time && !(has_waited && connection.has_requests_after(*ticket))
}

/// S21: the write keeps its sender and number from now on, wherever it goes.
fn prepare_repeat(write: &mut Operation) {
    hooks::probe("front: a write of unknown outcome was to be sent again");
    if let Some(sending) = &mut write.order.sending {
        sending.is_repeat = !hooks::sabotaged("S21");
    }
    write.held_since.get_or_insert(write.timing.began());
    if let Origin::Client(connection, ticket) = &write.origin {
        connection.overtaking.borrow_mut().note_run(*ticket, false);
    }
}

/// S3: the answer to an operation that will not be sent again. Only an owner can refuse one that may have run.
pub fn not_sent(operation: &Operation, refusal: Bytes) -> Answer {
    if operation.order.is_repeat() && !hooks::sabotaged("S21.refused") {
        Answer::Unknown
    } else {
        Answer::Refused(refusal)
    }
}

/// Gives the final answer to whoever waits for it.
pub fn conclude(front: &Front, operation: Box<Operation>, answer: Answer) {
    give(front, Answered::new(operation, answer));
}

#[inline]
fn give(front: &Front, mut answered: Answered<Operation>) {
    if answered.ordered.carries_reads() {
        end_covers(front, &answered.ordered.take_covers(), &mut answered.answer);
    }
    if is_put_off(front, &answered) {
        return put_off(front, answered.ordered);
    }
    let Answered { ordered: mut operation, answer } = answered;
    let (has_succeeded, long_value) = (operation.made.has_succeeded, operation.made.long_value.take());
    let (order, is_refused) = (&operation.order, matches!(answer, Answer::Refused(_)));
    match (&operation.origin, answer) {
        (_, Answer::Unknown) => front.doubts.add(operation),
        (_, Answer::Returned | Answer::Overtaken) => unreachable!("such work is sent again, or refused"),
        (Origin::Client(connection, ticket), Answer::Reply(mut reply) | Answer::Refused(mut reply)) => {
            front.entrance.note_answer(connection, operation.timing, is_refused);
            let is_error = !has_succeeded && reply.starts_with(b"-");
            note_latency(front, connection, operation.timing, is_error, || order.work.request());
            if let Work::Transaction(transaction) = &order.work
                && let Some(changes) = &transaction.script_changes
            {
                changes.apply_if_committed(&reply, &front.config.scripts);
            }
            if is_refused {
                front.counters.refusals.add();
                reply = refuse(front, connection, order.slot, *ticket, &order.work, reply);
            } else if is_error && Fate::of(&reply) >= Fate::Unknown {
                front.counters.unknown_outcomes.add();
            }
            match long_value {
                None if !matches!(order.work, Work::Call(_)) => {
                    answer_after_messages(front, connection, *ticket, order, reply)
                }
                None => client::answer(front, connection, *ticket, reply),
                Some(value) => client::answer_in_parts(front, connection, *ticket, reply, *value),
            }
        }
        (Origin::Task(awaited), answer) => {
            let answer = match (answer, long_value) {
                (Answer::Reply(header), Some(value)) => {
                    Answer::Reply([&header[..], &value, Reply::BULK_END].concat().into())
                }
                (Answer::Refused(refusal), _) => Answer::Refused(match &awaited.place {
                    Some((connection, ticket)) => {
                        bar(front, connection, Some(order.slot), *ticket, true, refusal)
                    }
                    None => refusal,
                }),
                (answer, _) => answer,
            };
            awaited.answer.set(Some(answer));
            awaited.answered.notify();
        }
    }
}

/// S36, for work that may have published.
fn answer_after_messages(
    front: &Front,
    connection: &Rc<Connection>,
    ticket: Ticket,
    Order { work, slot, .. }: &Order,
    mut reply: Bytes,
) {
    let outgoing = |is_queued| move |(step, message)| Outgoing { message, step, is_queued };
    let mut messages = Vec::from_iter(take_postscript(&mut reply).into_iter().flatten().map(outgoing(false)));
    if let Work::Transaction(transaction) = work
        && Transaction::has_committed(&reply)
    {
        messages.extend(transaction.messages.iter().cloned().map(outgoing(true)));
        messages.sort_by_key(|it| it.step);
    }
    if messages.is_empty() {
        return client::answer(front, connection, ticket, reply);
    }
    let slot = (!work.is_keyless()).then_some(*slot);
    front.outbox.add(Committed { connection: connection.clone(), ticket, slot, reply, messages });
}

/// See `client::overtaking`.
#[inline]
fn is_put_off(front: &Front, answered: &Answered<Operation>) -> bool {
    let Origin::Client(connection, ticket) = &answered.ordered.origin else { return false };
    let lacks_room = match &answered.answer {
        Answer::Reply(reply) => {
            let bytes =
                reply.len() + answered.ordered.made.long_value.as_ref().map_or(0, |value| value.len());
            *ticket > connection.output.borrow().first_awaited() && client::lacks_room_for_early(front, bytes)
        }
        Answer::Unknown => false,
        _ => return false,
    };
    !connection.overtaking.borrow_mut().note_run(*ticket, lacks_room)
}

#[cold]
fn put_off(front: &Front, mut read: Box<Operation>) {
    hooks::probe("front: a read was put off");
    let Origin::Client(connection, ticket) = &read.origin else {
        unreachable!("only clients' replies have an order")
    };
    let (connection, ticket) = (connection.clone(), *ticket);
    (read.held_since, read.made) = Default::default();
    connection.raise_barrier();
    connection.overtaking.borrow_mut().put_off(ticket, read);
    front.clients.want_write(&connection);
}
