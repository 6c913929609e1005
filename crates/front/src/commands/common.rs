//! Replies and small steps that many commands share.

use std::fmt::Display;
use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Call;
use tenure_commands::Rejection;
use tenure_host::spawn;
use tenure_resp::{Reply, Request};

use crate::client::{Connection, Port};
use crate::replies;
use crate::state::Front;

pub const OK: Bytes = Bytes::from_static(b"+OK\r\n");
pub const SYNTAX_ERROR: Bytes = Bytes::from_static(b"-ERR syntax error\r\n");
pub const NOT_AN_INTEGER: Bytes = Bytes::from_static(b"-ERR value is not an integer or out of range\r\n");

/// A command's reply, or the error reply that cut it short.
pub type Replied = Result<Bytes, Bytes>;

/// Refuses a request that cannot be run. Inside `MULTI`, that aborts the transaction.
#[cold]
pub fn reject(front: &Front, connection: &Rc<Connection>, error: impl Display) {
    connection.session.borrow_mut().transaction.abort();
    replies::answer_now(front, connection, front.encode_error(error));
}

pub fn cross_slot(front: &Front, connection: &Connection) -> Bytes {
    let advice = "; use a hash tag, or SELECT a database from 1 to 15, whose keys all share a slot";
    front.encode_error(format_args!(
        "{}{}",
        Rejection::CrossSlot,
        if connection.port == Port::Cluster { "" } else { advice }
    ))
}

pub fn encode(front: &Front, connection: &Connection, write: impl FnOnce(&mut Reply<'_>)) -> Bytes {
    let protocol = connection.session.borrow().protocol;
    front.encode(protocol, write)
}

/// Whether the request has this word, in any case, as argument `index`.
pub fn is(request: &Request, index: usize, word: &str) -> bool {
    request
        .arguments_from(index)
        .next()
        .is_some_and(|argument| argument.eq_ignore_ascii_case(word.as_bytes()))
}

/// The subcommand in lower case, and the arguments after it.
pub fn subcommand(request: &Request) -> (Vec<u8>, Vec<&[u8]>) {
    (request.argument(1).to_ascii_lowercase(), request.arguments_from(2).collect())
}

pub fn unknown_subcommand(front: &Front, request: &Request) -> Bytes {
    front.encode_error(Rejection::unknown_subcommand(request))
}

/// Runs `request` again once `wait` has ended. Later requests wait behind it.
pub fn park_until(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    request: Call,
    wait: impl AsyncFnOnce(&Rc<Front>, &Connection) + 'static,
) {
    // A place that gets no bytes keeps the connection waiting.
    let ticket = connection.reserve(0, false);
    connection.park(request);
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        wait(&front, &connection).await;
        replies::answer(&front, &connection, ticket, Bytes::new());
    });
}
