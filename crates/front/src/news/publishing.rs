//! Sending messages to the owners of their channels.
//!
//! S36: a message leaves only when all that its connection sent before it has been answered, other messages apart. So
//! whoever gets it finds those writes saved: if one was refused, so is the message.
//! One from a transaction or a script leaves when that has been saved.
//! A connection's messages leave in the order of its requests, however they were made.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tenure_commands::Message;
use tenure_host::{hooks, spawn};
use tenure_orders::{OPERATION_BYTES, Order, PartitionId, Work};
use tenure_resp::{Protocol, key_slot};
use tenure_users::Denial;

use super::hearing::await_delivery;
use crate::client::{BEHIND_A_REFUSAL, Connection, Ticket};
use crate::commands::redirect_of_message;
use crate::fate::Fate;
use crate::operation::Awaited;
use crate::replies;
use crate::routing::ask_with;
use crate::state::Front;
use crate::state::outbox::Committed;

const MESSAGES_AT_ONCE: usize = 256;
/// S55: libraries raise a step's error for the whole transaction, so it must not be one that says that nothing changed.
const UNPUBLISHED: Bytes = Bytes::from_static(
    b"-ERR the transaction ran and was saved, but this message may not have been published\r\n",
);

/// For the request that has just been read.
pub fn publish(front: &Rc<Front>, connection: &Rc<Connection>, message: Message) {
    let (ticket, timing) = (connection.reserve(message.bytes(), false), connection.latest.get());
    connection.burst.note_write(ticket);
    if let Some(redirect) = redirect_of_message(front, connection, &message) {
        return replies::answer(front, connection, ticket, redirect);
    }
    let charge = front.clients.flight.requests.take(2 * message.bytes() + OPERATION_BYTES);
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        await_turn(&connection, ticket).await;
        if !connection.is_closed() {
            pass_turn(&connection, ticket);
            let order = order_for(&front, &connection, &message);
            let reply = if connection.refusals.borrow().bars_message(ticket) {
                connection.retire();
                replies::bar(&front, &connection, Some(order.slot), ticket, true, BEHIND_A_REFUSAL)
            } else {
                let place = Some((connection.clone(), ticket));
                ask_with(&front, order, Awaited { place, ..Awaited::default() }).await
            };
            await_delivery(&front, &message.channel).await;
            replies::note_latency(&front, &connection, timing, reply.starts_with(b"-"), || None);
            drop(charge);
            replies::answer(&front, &connection, ticket, reply);
        }
    });
}

/// Until each earlier request has been answered or has sent all its messages, or the connection is closed.
async fn await_turn(connection: &Connection, ticket: Ticket) {
    let publishing = &connection.publishing;
    let is_due = || connection.output.borrow().has_answered(publishing.sent_below.get()..ticket);
    publishing.waiting.update(|count| count + 1);
    publishing.progressed.until(|| connection.is_closed() || is_due()).await;
    publishing.waiting.update(|count| count - 1);
}

/// The request's last message must be submitted before this task yields.
fn pass_turn(connection: &Connection, ticket: Ticket) {
    connection.publishing.sent_below.set(ticket + 1);
    connection.publishing.progressed.notify();
}

/// It goes out even if its client has hung up, since it can overwrite nothing.
fn order_for(front: &Front, connection: &Connection, message: &Message) -> Order {
    front.order(
        Work::Call(message.call()),
        Protocol::Resp2,
        key_slot(&message.channel),
        connection.session_id,
    )
}

pub(super) async fn publish_for_committed(front: Rc<Front>) {
    loop {
        front.outbox.filled.until(|| !front.outbox.committed.borrow().is_empty()).await;
        front
            .outbox
            .committed
            .take()
            .into_iter()
            .for_each(|committed| spawn(finish(front.clone(), committed)));
    }
}

async fn finish(front: Rc<Front>, Committed { connection, ticket, reply, mut messages }: Committed) {
    messages.retain(|outgoing| {
        let Some(denial) = Denial::in_message(&outgoing.message).filter(|_| !outgoing.is_queued) else {
            return true;
        };
        front.log_denial(&connection, denial, "lua", connection.session.borrow().user_name().as_bytes());
        front.counters.denied_commands.add();
        false
    });
    let bytes = reply.len() + messages.iter().map(|it| it.message.bytes()).sum::<usize>();
    let _charge = front.clients.flight.requests.take(bytes);
    await_turn(&connection, ticket).await;
    let owing = RefCell::default();
    // A closed connection takes no turns. Its client gets no answer, so what would be out of order is left unsent.
    let in_order = messages.iter().take_while(|_| connection.publishing.sent_below.get() <= ticket);
    let sendings = stream::iter(in_order.zip(1..)).map(async |(outgoing, count)| {
        if count == messages.len() {
            pass_turn(&connection, ticket);
        }
        let order = order_for(&front, &connection, &outgoing.message);
        let answer = match outgoing.is_queued {
            true => send_queued(&front, &connection, ticket, order).await,
            false => send_for_script(&front, order, &owing).await,
        };
        await_delivery(&front, &outgoing.message.channel).await;
        front.subscriptions.time_slice.pace().await;
        (outgoing.is_queued, answer)
    });
    let answers: Vec<_> = sendings.buffered(MESSAGES_AT_ONCE).collect().await;
    let (queued, of_scripts): (Vec<_>, Vec<_>) = answers.into_iter().partition(|&(is_queued, _)| is_queued);
    let is_unsent = |answer: &Bytes| answer.starts_with(b"-") && Fate::of(answer) < Fate::Unknown;
    let reply = match of_scripts.iter().find(|(_, answer)| is_unsent(answer)) {
        Some(_) => front.encode_error(
            "ERR the script ran and was saved, but one of its messages may not have been published",
        ),
        None => front.outbox.fill_in(&reply, queued.iter().map(|(_, answer)| answer)),
    };
    replies::answer(&front, &connection, ticket, reply);
}

async fn send_queued(front: &Rc<Front>, connection: &Rc<Connection>, ticket: Ticket, order: Order) -> Bytes {
    if connection.refusals.borrow().bars_message(ticket) {
        connection.retire();
        return UNPUBLISHED;
    }
    // An earlier message may yet be refused, and this one with it. What has barred the slot by now was no message.
    let is_slot_barred = connection.refusals.borrow().inherited_by(order.slot, ticket).is_some();
    let place = (!is_slot_barred).then(|| (connection.clone(), ticket));
    let answer = ask_with(front, order, Awaited { place, ..Awaited::default() }).await;
    if answer.starts_with(b"-") { UNPUBLISHED } else { answer }
}

/// S118. The script waits for no further message of the partitions that it is `owing` one.
async fn send_for_script(front: &Rc<Front>, order: Order, owing: &RefCell<BTreeSet<PartitionId>>) -> Bytes {
    let (partition, awaited) =
        (order.partition, Awaited { may_be_owed: !hooks::sabotaged("S118"), ..Awaited::default() });
    if owing.borrow().contains(&partition) && !front.outbox.owe(&awaited, &order) {
        return UNPUBLISHED;
    }
    let answer = ask_with(front, order, awaited).await;
    if answer.is_empty() || Fate::of(&answer) == Fate::Refused {
        owing.borrow_mut().insert(partition);
    }
    answer
}
