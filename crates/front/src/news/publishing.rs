//! Sending messages to the owners of their channels.
//!
//! S36: a message leaves only when all that its connection sent before it has been answered, other messages apart. So
//! whoever gets it finds those writes saved: if one was refused or got `UNKNOWN`, the message is refused.
//! One from a transaction or a script leaves when that has been saved.
//! A connection's messages leave in the order of its requests, however they were made.

use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tenure_commands::Message;
use tenure_host::{hooks, sleep, spawn};
use tenure_orders::{OPERATION_BYTES, Order, Work};
use tenure_resp::{Protocol, key_slot};
use tenure_users::Denial;

use super::hearing::await_delivery;
use crate::client::{BEHIND_A_REFUSAL, Connection, LOOK, Ticket};
use crate::commands::redirect_of_message;
use crate::operation::Awaited;
use crate::replies;
use crate::routing::ask_with;
use crate::state::Front;
use crate::state::outbox::{Committed, Unanswered};

const MESSAGES_AT_ONCE: usize = 256;
/// S55: libraries raise a step's error for the whole transaction, so it must not be one that says that nothing changed.
const UNPUBLISHED: Bytes = Bytes::from_static(
    b"-ERR the transaction ran and was saved, but this message may not have been published\r\n",
);

/// For a request with messages that has just been read. It may have been sent behind a write that has since got `UNKNOWN`.
pub fn inherit_doubt(connection: &Connection) {
    let (input, output, refusals) =
        (connection.input.borrow(), connection.output.borrow(), &mut *connection.refusals.borrow_mut());
    let taken_bytes = input.received_bytes().saturating_sub(input.bytes() as u64);
    if (1..=refusals.doubted_input).contains(&taken_bytes) {
        refusals.note_doubt(output.next_ticket()..output.next_ticket() + 1, output.first_awaited());
    }
}

/// For the request that has just been read.
pub fn publish(front: &Rc<Front>, connection: &Rc<Connection>, message: Message) {
    inherit_doubt(connection);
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

async fn finish(front: Rc<Front>, Committed { connection, ticket, slot, reply, mut messages }: Committed) {
    messages.retain(|outgoing| {
        let Some(denial) = Denial::in_message(&outgoing.message).filter(|_| !outgoing.is_queued) else {
            return true;
        };
        front.log_denial(&connection, denial, "lua", connection.session.borrow().user_name().as_bytes());
        front.counters.denied_commands.add();
        false
    });
    let bytes = reply.len() + messages.iter().map(|it| it.message.bytes()).sum::<usize>();
    let bytes = bytes + messages.len().min(MESSAGES_AT_ONCE) * OPERATION_BYTES;
    let unanswered = Unanswered::new(slot, bytes, &front.clients.flight.requests);
    await_turn(&connection, ticket).await;
    let has_open_write = || connection.refusals.borrow().open_writes > 0;
    if has_open_write() && messages.iter().any(|it| !it.is_queued) && !hooks::sabotaged("S36.script") {
        // A script's message cannot be refused.
        front.outbox.note_overdue(&unanswered);
        connection.publishing.progressed.until(|| !has_open_write()).await;
        if connection.is_closed() {
            return front.outbox.release(&unanswered);
        }
    }
    // A closed connection takes no turns. Its client gets no answer, so what would be out of order is left unsent.
    let in_order = messages.iter().take_while(|_| connection.publishing.sent_below.get() <= ticket);
    let sendings = stream::iter(in_order.zip(1..)).map(async |(outgoing, count)| {
        if count == messages.len() {
            pass_turn(&connection, ticket);
        }
        let order = order_for(&front, &connection, &outgoing.message);
        let answer = match outgoing.is_queued {
            true => send_queued(&front, &connection, ticket, order).await,
            false => {
                let script = (!hooks::sabotaged("S141")).then(|| unanswered.clone());
                ask_with(&front, order, Awaited { script, ..Awaited::default() }).await
            }
        };
        await_delivery(&front, &outgoing.message.channel).await;
        front.subscriptions.time_slice.pace().await;
        (outgoing.is_queued, answer)
    });
    let answers: Vec<_> = sendings.buffered(MESSAGES_AT_ONCE).collect().await;
    let (queued, of_scripts): (Vec<_>, Vec<_>) = answers.into_iter().partition(|&(is_queued, _)| is_queued);
    front.outbox.release(&unanswered);
    if of_scripts.iter().any(|(_, answer)| answer.starts_with(b"-")) && !hooks::sabotaged("S141") {
        return leave_unanswered(&front, &connection, ticket).await;
    }
    let reply = front.outbox.fill_in(&reply, queued.iter().map(|(_, answer)| answer));
    replies::answer(&front, &connection, ticket, reply);
}

/// S141, for a script whose message can be neither found nor sent again. A reply would say that it was posted, and an error
/// that the script failed. Earlier requests still get their replies.
async fn leave_unanswered(front: &Front, connection: &Rc<Connection>, ticket: Ticket) {
    if connection.is_closed() {
        return;
    }
    tracing::warn!(client = %connection.address, "closing a connection: its script's message may not have been posted");
    front.clients.end(connection);
    while !connection.is_closed() {
        if connection.output.borrow().first_ticket() == ticket && connection.finish_sending() {
            return front.clients.release(connection);
        }
        sleep(LOOK).await;
    }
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
