//! Putting a reply in its place among a connection's, and charging the connection for it.

use std::cmp::Reverse;
use std::rc::Rc;

use bytes::Bytes;
use tenure_host::hooks;
use tenure_resp::Reply;

use crate::client::backlog::REQUEST_DROPPED;
use crate::client::{Connection, Encoded, Ticket};
use crate::state::Front;

/// A slow client that holds this much is closed before any that keeps up.
const HOARD_BYTES: usize = 64 << 10;
/// Closing a client that holds less would free little.
const SMALL_BYTES: usize = 4 << 10;
const REPLY_DROPPED: Bytes = Bytes::from_static(
    b"-UNKNOWN client buffers are full, so the reply was dropped; the request may have been applied\r\n",
);

/// Gives the reply that `ticket` reserved a place for.
#[inline]
pub fn answer(front: &Front, connection: &Rc<Connection>, ticket: Ticket, reply: Bytes) {
    give(front, connection, ticket, front.clients.hold(reply));
}

/// As [`answer`], for a bulk string whose content is sent from where it is.
pub fn answer_in_parts(
    front: &Front,
    connection: &Rc<Connection>,
    ticket: Ticket,
    header: Bytes,
    content: Bytes,
) {
    give(
        front,
        connection,
        ticket,
        Encoded::Parts(Box::new([header, content, Bytes::from_static(Reply::BULK_END)])),
    );
}

#[inline]
fn give(front: &Front, connection: &Rc<Connection>, ticket: Ticket, reply: Encoded) {
    if connection.is_closed() {
        return;
    }
    front.counters.reply_bytes.add_bytes(reply.len());
    let charged = connection.charged.get() + reply.len();
    if connection.output.borrow_mut().fill(ticket, reply) {
        front.clients.want_write(connection);
    }
    charge(front, connection, charged);
}

/// Answers the request that has just been read.
pub fn answer_now(front: &Front, connection: &Rc<Connection>, reply: Bytes) {
    answer(front, connection, connection.reserve(0, false), reply);
}

#[inline]
pub fn charge(front: &Front, connection: &Connection, bytes: usize) {
    let clients = &front.clients;
    clients.charged_bytes.update(|all| all + bytes - connection.charged.replace(bytes));
    clients.note_replies(connection);
    let all = clients.buffered_bytes();
    if all > clients.most_bytes / 2 && all > most_buffered_bytes(front) {
        shed(front);
    }
}

/// Whether a reply that cannot be sent yet is better thrown away. Nothing that makes replies can wait for such a one,
/// so they would pile up until clients were closed.
#[inline]
pub fn lacks_room_for_early(front: &Front, reply_bytes: usize) -> bool {
    reply_bytes >= HOARD_BYTES && front.clients.buffered_bytes() > most_buffered_bytes(front) / 4
        || hooks::provoke("front: find no room for an early reply")
}

/// Closing a connection frees only its buffers. So they always have a part of the limit.
#[inline]
fn most_buffered_bytes(front: &Front) -> usize {
    let clients = &front.clients;
    clients.most_bytes.saturating_sub(clients.flight.bytes()).max(clients.most_bytes / 2)
}

/// S300: a client whose write is unanswered would send it again after a close. So such a one first loses only what it can
/// be told of. It is closed only if the buffers are still full of replies that have begun, and are not being read.
#[cold]
fn shed(front: &Front) {
    let clients = &front.clients;
    let mut connections = clients.all();
    connections.sort_by_key(|connection| {
        let (bytes, pacing) = (connection.charged.get(), &connection.pacing);
        Reverse((bytes >= HOARD_BYTES && (pacing.reading.is_slow() || pacing.sending.is_slow()), bytes))
    });
    // Going well below the limit makes the sort rare.
    let is_full = |_: &&Rc<Connection>| clients.buffered_bytes() > most_buffered_bytes(front) / 8 * 7;
    let close = |connection: &Connection| {
        let bytes = connection.charged.get();
        tracing::warn!(client = %connection.address, bytes, "closing a connection: client buffers are full");
        front.counters.shed_connections.add();
        clients.close(connection);
    };
    for connection in connections.iter().take_while(is_full) {
        if connection.burst.has_write() {
            relieve(front, connection);
        } else if connection.charged.get() >= HOARD_BYTES {
            close(connection);
        }
    }
    connections.sort_by_key(|it| {
        Reverse((!it.burst.has_write() && it.charged.get() >= SMALL_BYTES, it.charged.get()))
    });
    connections.iter().take_while(is_full).filter(|it| !it.is_closed()).for_each(|it| close(it));
}

/// Drops the connection's long replies, and its requests too if many bytes of those have yet to be taken.
fn relieve(front: &Front, connection: &Rc<Connection>) {
    let clients = &front.clients;
    connection.output.borrow_mut().drop_long_replies(&REPLY_DROPPED);
    if connection.input.borrow().bytes() >= HOARD_BYTES && connection.input.borrow().has_read_ahead() {
        tracing::warn!(client = %connection.address, "dropping a connection's requests: client buffers are full");
        front.counters.shed_connections.add();
        connection.drop_requests();
        clients.want_visit(connection);
    } else if connection.input.borrow().bytes() >= HOARD_BYTES {
        tracing::warn!(client = %connection.address, "ending a connection: client buffers are full");
        front.counters.shed_connections.add();
        let ticket = connection.reserve(0, false);
        connection.output.borrow_mut().fill(ticket, Encoded::Whole(REQUEST_DROPPED));
        clients.end(connection);
    }
    let bytes = connection.buffered_bytes();
    clients.charged_bytes.update(|all| all + bytes - connection.charged.replace(bytes));
    clients.note_replies(connection);
    clients.want_write(connection);
}
