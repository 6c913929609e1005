//! `WATCH`, and what a connection is told while it watches.
//!
//! A watch lives on one connection. A client library answers `MOVED` or `TRYAGAIN` by going to another node, and
//! sends the transaction there without the `WATCH`. So a watching connection is never redirected: its requests
//! are forwarded. And a watch that cannot be honoured ends in a null `EXEC`, as a conflict does.
//!
//! Some libraries send `EXEC` on whichever connection is the slot's by then, and say nothing. No node can tell that from
//! a transaction that was never watched, so they may not watch.

use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use tenure_commands::Call;
use tenure_resp::{Protocol, Request};

use super::common::{OK, Replied};
use super::keyed;
use crate::client::{Connection, Habit, Port};
use crate::replies::refuse;
use crate::routing::{MALFORMED_REPLY, ask};
use crate::work::{VERSION_BYTES, Work};
use crate::worker::Worker;

pub const UNSAFE_LIBRARY: Bytes = Bytes::from_static(
    b"-ERR this client library, as it is set up, drops a WATCH unnoticed when a node leaves or fails, and would lose updates; \
      use SET with IFEQ, or a script (EVAL)\r\n",
);

/// redis-rs reconnects unnoticed as a cluster client, and in RESP3. node-redis's cluster client routes a transaction
/// anew, and redis-py's health check reconnects. ioredis may give no name.
pub fn drops_watches(connection: &Connection) -> bool {
    let (session, is_cluster) = (connection.session.borrow(), connection.port == Port::Cluster);
    session.is_library(&["ioredis", "iovalkey", "glide"])
        || session.is_library(&["redis-rs"]) && (is_cluster || session.protocol == Protocol::Resp3)
        || session.is_node_redis() && is_cluster
        || session.is_redis_py() && session.habit == Habit::ChecksHealth
        || session.library.is_empty() && session.habit == Habit::ChecksReadiness
}

/// For a `PING` or an `INFO` that has just been read. These are a library's own if they come where no program's could.
pub fn note_habit(connection: &Connection, request: &Request) {
    /// ioredis sends no more before its check, and sends that at once.
    const GREETINGS: u64 = 6;
    const AT_ONCE: Duration = Duration::from_secs(1);
    let earlier = connection.output.borrow().next_ticket();
    let habit = match (request.argument(0), request.argument_count()) {
        (b"PING", 1) if earlier == 0 => Habit::ChecksHealth,
        (b"info", 1) if earlier <= GREETINGS && connection.opened.elapsed() < AT_ONCE => {
            Habit::ChecksReadiness
        }
        _ => return,
    };
    let session = &mut connection.session.borrow_mut();
    if session.habit == Habit::Unknown {
        session.habit = habit;
    }
}

pub async fn watch(worker: &Rc<Worker>, connection: &Connection, call: &Call) -> Replied {
    let slot = call.slot().map_err(|rejection| worker.encode_error(rejection))?;
    let (ticket, work) = (connection.last_ticket(), Work::Versions(Box::new(call.clone())));
    let outcome = match keyed::refusal(worker, connection, slot, ticket, &work) {
        Some(refusal) => Err(refusal),
        None => add(worker, connection, slot, call, work.clone()).await,
    };
    let Err(error) = outcome else { return Ok(OK) };
    {
        let pending = &mut connection.session.borrow_mut().transaction;
        // A client that has seen an error knows that it watches nothing. But a program that has always been allowed to
        // watch may never look at the reply.
        if pending.watched_slot().is_some() || error == UNSAFE_LIBRARY {
            pending.is_watch_broken = true;
        } else {
            connection.refusals.borrow_mut().note_failed_watch(ticket);
        }
    }
    Err(if keyed::is_refusal(&error) {
        refuse(worker, connection, slot, ticket, &work, error)
    } else {
        error
    })
}

async fn add(
    worker: &Rc<Worker>,
    connection: &Connection,
    slot: u16,
    call: &Call,
    work: Work,
) -> Result<(), Bytes> {
    if drops_watches(connection) {
        return Err(UNSAFE_LIBRARY);
    }
    let versions = ask(worker, slot, work).await?;
    let versions = versions.as_bytes().filter(|versions| versions.len() == call.key_count() * VERSION_BYTES);
    let mut versions = &versions.ok_or(MALFORMED_REPLY)?[..];
    let pending = &mut connection.session.borrow_mut().transaction;
    pending
        .make_room(call.request().frame().len(), call.key_count())
        .map_err(|error| worker.encode_error(error))?;
    pending.touch(slot);
    for key in 0..call.key_count() {
        pending.watched.push((Bytes::copy_from_slice(call.key(key)), versions.get_u128_le()));
    }
    Ok(())
}
