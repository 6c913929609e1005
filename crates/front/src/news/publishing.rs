//! Sending messages to the owners of their channels.
//!
//! S36: a message leaves only when all that its connection sent before it has been answered, other messages apart. So
//! whoever gets it finds those writes saved. One from a transaction or a script leaves when that has been saved.
//! A connection's messages leave in the order of its requests, however they were made.

use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tenure_commands::Message;
use tenure_host::spawn;
use tenure_orders::{OPERATION_BYTES, Work};
use tenure_resp::{Protocol, key_slot};
use tenure_users::Denial;

use crate::client::{Connection, Ticket};
use crate::replies;
use crate::routing::ask_as;
use crate::state::Front;
use crate::state::outbox::Committed;

const MESSAGES_AT_ONCE: usize = 256;

/// For the request that has just been read.
pub fn publish(front: &Rc<Front>, connection: &Rc<Connection>, message: Message) {
    let (ticket, timing) = (connection.reserve(message.bytes(), false), connection.latest.get());
    let charge = front.clients.flight.requests.take(2 * message.bytes() + OPERATION_BYTES);
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        await_turn(&connection, ticket).await;
        if !connection.is_closed() {
            pass_turn(&connection, ticket);
            let reply = send(&front, &connection, &message).await;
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
async fn send(front: &Rc<Front>, connection: &Connection, message: &Message) -> Bytes {
    let order = front.order(
        Work::Call(message.call()),
        Protocol::Resp2,
        key_slot(&message.channel),
        connection.session_id,
    );
    ask_as(front, order, None).await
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
    // A closed connection takes no turns. Its client gets no answer, so what would be out of order is left unsent.
    let in_order = messages.iter().take_while(|_| connection.publishing.sent_below.get() <= ticket);
    let sendings = stream::iter(in_order.zip(1..)).map(async |(outgoing, count)| {
        if count == messages.len() {
            pass_turn(&connection, ticket);
        }
        (outgoing.is_queued, send(&front, &connection, &outgoing.message).await)
    });
    let answers: Vec<_> = sendings.buffered(MESSAGES_AT_ONCE).collect().await;
    let (queued, of_scripts): (Vec<_>, Vec<_>) = answers.into_iter().partition(|&(is_queued, _)| is_queued);
    let reply = match of_scripts.iter().find(|(_, answer)| answer.starts_with(b"-")) {
        Some(_) => front.encode_error(
            "ERR the script ran and was saved, but one of its messages may not have been published",
        ),
        None => front.outbox.fill_in(&reply, queued.iter().map(|(_, answer)| answer)),
    };
    replies::answer(&front, &connection, ticket, reply);
}
