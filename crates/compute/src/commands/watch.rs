//! `WATCH`, and what a connection is told while it watches.
//!
//! A watch lives on one connection. A client library answers `MOVED` or `TRYAGAIN` by going to another node, and
//! sends the transaction there without the `WATCH`. So a watching connection is never redirected: its requests
//! are forwarded. And a watch that cannot be honoured ends in a null `EXEC`, as a conflict does.

use std::rc::Rc;

use bytes::{Buf, Bytes};
use tenure_commands::Call;

use super::{OK, Replied, encode, keyed};
use crate::client::Connection;
use crate::operation::{MALFORMED_REPLY, ask};
use crate::work::{VERSION_BYTES, Work};
use crate::worker::Worker;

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
        match pending.watched_slot() {
            Some(_) => pending.is_watch_broken = true,
            // A client that has seen the error knows that it watches nothing.
            None => connection.refusals.borrow_mut().note_failed_watch(ticket),
        }
    }
    Err(if keyed::is_refusal(&error) {
        keyed::refuse(worker, connection, slot, ticket, &work, error)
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

/// Whether `work` is a watched transaction, or comes between a `WATCH` and its end. A redirect for any slot would
/// make the client fetch the whole map.
pub fn is_under_way(connection: &Connection, work: &Work) -> bool {
    is_watched_transaction(work) || connection.session.borrow().watched_slot().is_some()
}

/// What to say in place of a refusal that would lead the client away from its watch.
pub fn instead_of(
    worker: &Worker,
    connection: &Connection,
    slot: u16,
    work: &Work,
    refusal: &[u8],
) -> Option<Bytes> {
    if is_watched_transaction(work) {
        return Some(encode(worker, connection, |reply| reply.null_array()));
    }
    let cause = refusal.strip_prefix(b"-TRYAGAIN ").unwrap_or(b"another node serves it").trim_ascii_end();
    (connection.session.borrow().watched_slot() == Some(slot)).then(|| {
        let cause = String::from_utf8_lossy(cause);
        worker.encode_error(format_args!(
            "ERR the watched slot is out of reach; UNWATCH and start again: {cause}"
        ))
    })
}

fn is_watched_transaction(work: &Work) -> bool {
    matches!(work, Work::Transaction(transaction) if !transaction.watched.is_empty())
}
