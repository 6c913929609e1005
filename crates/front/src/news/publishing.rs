//! Sending messages to the owners of their channels.
//!
//! S36: a message leaves only when all that its connection sent before it has been answered, other messages apart. So
//! whoever gets it finds those writes saved. One from a transaction or a script leaves when that has been saved.

use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tenure_commands::Message;
use tenure_host::spawn;
use tenure_orders::{OPERATION_BYTES, Work};
use tenure_resp::{Protocol, key_slot};

use crate::client::Connection;
use crate::replies;
use crate::routing::ask_as;
use crate::state::Front;
use crate::state::outbox::Committed;

const MESSAGES_AT_ONCE: usize = 256;

/// For the request that has just been read.
pub fn publish(front: &Rc<Front>, connection: &Rc<Connection>, message: Message) {
    let (ticket, timing) = (connection.reserve(message.bytes(), false), connection.latest.get());
    let charge = front.clients.flight.requests.take(2 * message.bytes() + OPERATION_BYTES);
    let since = connection.publishing.taken_below.replace(ticket + 1);
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        let publishing = &connection.publishing;
        let is_due =
            || publishing.sent_below.get() == since && connection.output.borrow().has_answered(since..ticket);
        publishing.progressed.until(|| connection.is_closed() || is_due()).await;
        publishing.sent_below.set(ticket + 1);
        publishing.progressed.notify();
        if !connection.is_closed() {
            let reply = send(&front, &connection, &message).await;
            replies::note_latency(&front, &connection, timing, reply.starts_with(b"-"), || None);
            drop(charge);
            replies::answer(&front, &connection, ticket, reply);
        }
    });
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

async fn finish(
    front: Rc<Front>,
    Committed { connection, ticket, reply, messages, from_scripts }: Committed,
) {
    let bytes = reply.len() + messages.iter().map(Message::bytes).sum::<usize>();
    let _charge = front.clients.flight.requests.take(bytes);
    let sendings = stream::iter(&messages).map(|message| send(&front, &connection, message));
    let answers: Vec<_> = sendings.buffered(MESSAGES_AT_ONCE).collect().await;
    let (of_scripts, queued) = answers.split_at(from_scripts);
    let reply = match of_scripts.iter().find(|answer| answer.starts_with(b"-")) {
        Some(_) => front.encode_error(
            "ERR the script ran and was saved, but one of its messages may not have been published",
        ),
        None => front.outbox.fill_in(&reply, queued),
    };
    replies::answer(&front, &connection, ticket, reply);
}
