//! `WATCH`, and what a connection is told while it watches.
//!
//! A watch lives on one connection. A client library answers `MOVED` or `TRYAGAIN` by going to another node, and
//! sends the transaction there without the `WATCH`. So a watching connection is never redirected: its requests
//! are forwarded. And a watch that cannot be honoured ends in a null `EXEC`, as a conflict does.
//!
//! S70. Some libraries send `EXEC` on whichever connection is the slot's by then, and say nothing. No node can tell that from
//! a transaction that was never watched. So only those that are known not to may watch, and clients whose name begins with
//! `watch:`. That declares that each transaction has exactly one `WATCH`, so one that has none is known to have lost it.
//!
//! S320. On the cluster port, that one may be a watch which the client abandoned, while the one that it means is at another
//! node. No node can tell whose that is. So a transaction also fails if a key of its slot has been watched through another
//! node since, and then written. The owner sees to that, by the version of a key that stands for this node: its **way**.

use std::rc::Rc;

use bytes::{Buf, Bytes};
use tenure_commands::{Call, Database};
use tenure_host::hooks;
use tenure_resp::Request;

use super::common::{OK, Replied, cross_slot};
use super::keyed;
use crate::client::{Connection, Pending, Port, Session};
use crate::fate::Fate;
use crate::replies::refuse;
use crate::routing::{MALFORMED_REPLY, ask};
use crate::state::Front;
use tenure_orders::{VERSION_BYTES, Work};

const DANGER: &str =
    "may be one that drops a WATCH unnoticed when its connection ends, and that would lose updates";
const REMEDY: &str = "watch with a client whose name, set in the library's options, begins with 'watch:' \
    (in redis-rs, give set_lib_name 'watch:redis-rs'); \
    or use SET with IFEQ, or a script (EVAL); or, for software that cannot be changed, such as Celery, give its user \
    the rule unguarded-watch in --acl-file";
const NO_WATCH: &str = "EXECABORT Transaction discarded because this connection has no watch, though its name begins \
    with 'watch:'; if the watch was lost with a connection, start again";
const SEVERAL_WATCHES: &str = "EXECABORT Transaction discarded because it follows several WATCH commands, of which a \
    reconnection could drop some; give all keys to one WATCH, and start again";

/// Why a client that always watches may not commit this transaction, if it may not.
pub fn breach(session: &Session, pending: &Pending) -> Option<&'static str> {
    match pending.watches {
        _ if !session.always_watches() => None,
        0 => Some(NO_WATCH),
        1 => None,
        _ => Some(SEVERAL_WATCHES),
    }
}

/// The error for a client that may not watch.
pub fn prohibition(front: &Front, connection: &Connection) -> Option<Bytes> {
    if connection.is_unchangeable() {
        return None;
    }
    let who = connection.session.borrow().loser_of_watches().filter(|_| !hooks::sabotaged("S70"))?;
    Some(front.encode_error(format_args!("ERR {who} {DANGER}; {REMEDY}")))
}

/// S71. For a `WATCH` that fails. Its program may never look at the reply.
pub fn spoil(connection: &Connection) {
    connection.session.borrow_mut().transaction.is_watch_broken = !hooks::sabotaged("S71");
}

pub async fn watch(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    let slot = call.slot().inspect_err(|_| spoil(connection)).map_err(|_| cross_slot(front, connection))?;
    let call = &with_way(front, connection, slot, call);
    let (ticket, work) = (connection.last_ticket(), Work::Versions(Box::new(call.clone())));
    let outcome = match keyed::refusal(front, connection, slot, ticket, &work) {
        Some(refusal) => Err(refusal),
        None => add(front, connection, slot, call, work.clone()).await,
    };
    let Err(error) = outcome else { return Ok(OK) };
    if Fate::of(&error) == Fate::Redirected {
        // The library takes the whole attempt elsewhere, and may use this connection for other transactions.
        connection.refusals.borrow_mut().note_failed_watch(ticket);
    } else if keyed::is_refusal(&error) && connection.session.borrow().watched_slot().is_none() {
        // A pool lends the connection to other work, with no `UNWATCH`.
        connection.session.borrow_mut().transaction.unwatched_slots.insert(slot);
    } else {
        spoil(connection);
    }
    Err(if keyed::is_refusal(&error) { refuse(front, connection, slot, ticket, &work, error) } else { error })
}

/// S320. Only a cluster client has several connections for one slot.
fn with_way(front: &Front, connection: &Connection, slot: u16, call: &Call) -> Call {
    if connection.port != Port::Cluster || !connection.session.borrow().always_watches() {
        return call.clone();
    }
    let way = Database::way_key(slot, front.config.id.0);
    let words = Vec::from_iter(call.request().arguments_from(0).chain([&way[..]]));
    Call::new(Request::from_arguments(&words)).expect("WATCH takes any keys")
}

async fn add(
    front: &Rc<Front>,
    connection: &Connection,
    slot: u16,
    call: &Call,
    work: Work,
) -> Result<(), Bytes> {
    prohibition(front, connection).map_or(Ok(()), Err)?;
    let versions = ask(front, slot, work).await?;
    let versions = versions.as_bytes().filter(|versions| versions.len() == call.key_count() * VERSION_BYTES);
    let mut versions = &versions.ok_or(MALFORMED_REPLY)?[..];
    let pending = &mut connection.session.borrow_mut().transaction;
    pending
        .make_room(call.request().frame().len(), call.key_count())
        .map_err(|error| front.encode_error(error))?;
    pending.touch(slot);
    pending.watches += 1;
    for key in 0..call.key_count() {
        pending.watched.push((Bytes::copy_from_slice(call.key(key)), versions.get_u128_le()));
    }
    Ok(())
}
