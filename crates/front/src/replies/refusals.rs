//! What a client is told when its request was not applied.

use bytes::Bytes;

use crate::client::{Connection, Port, Quirk, Ticket};
use crate::fate::{Fate, cause_of};
use crate::state::Front;
use tenure_orders::Work;

/// As [`bar`], for work that may be watched, or have no key.
#[cold]
pub fn refuse(
    front: &Front,
    connection: &Connection,
    slot: u16,
    ticket: Ticket,
    work: &Work,
    refusal: Bytes,
) -> Bytes {
    refusal_while_watching(front, connection, slot, work, &refusal).unwrap_or_else(|| {
        // S36: later messages must not pass its own, even if it has no key.
        let barred = (work.may_have_effect() || !work.is_keyless()).then_some(slot);
        bar(front, connection, barred, ticket, work.may_have_effect(), refusal)
    })
}

/// S55: bars what is behind a request that its client will send again, and returns its reply.
#[cold]
pub fn bar(
    front: &Front,
    connection: &Connection,
    slot: Option<u16>,
    ticket: Ticket,
    is_write: bool,
    refusal: Bytes,
) -> Bytes {
    slot.inspect(|&slot| connection.note_refusal(slot, ticket, &refusal, is_write));
    if Fate::of(&refusal) != Fate::Refused {
        return refusal;
    }
    let code = code_of_refusal(connection, ticket);
    let is_for_good = slot.is_some() && connection.port != Port::Gateway;
    let advice = if is_for_good { "; send it again on a new connection" } else { "" };
    front.encode_error(format_args!("{code} {}{advice}", cause_of(&refusal)))
}

/// S113: never one for which the client's library would send another of its pipeline's writes again.
fn code_of_refusal(connection: &Connection, ticket: Ticket) -> &'static str {
    let precedes_write = connection.burst.has_write_after(ticket)
        || connection.has_untaken_input()
        || connection.has_unread_bytes();
    let is_beside_write = precedes_write || connection.burst.has_write_before(ticket);
    if precedes_write && connection.has(Quirk::ResendsBehindRefusals)
        || is_beside_write && connection.has(Quirk::ResendsAroundRefusals)
    {
        "ERR TRYAGAIN"
    } else if !is_beside_write && connection.expects_restarts() {
        "LOADING"
    } else {
        "TRYAGAIN"
    }
}

/// What to say in place of a refusal that would lead the client away from its watch.
fn refusal_while_watching(
    front: &Front,
    connection: &Connection,
    slot: u16,
    work: &Work,
    refusal: &[u8],
) -> Option<Bytes> {
    if work.is_watched_transaction() {
        return Some(front.encode(connection.session.borrow().protocol, |reply| reply.null_array()));
    }
    (connection.session.borrow().watched_slot() == Some(slot)).then(|| {
        let cause = if Fate::of(refusal) == Fate::Refused {
            cause_of(refusal)
        } else {
            "another node serves it".into()
        };
        front.encode_error(format_args!(
            "ERR the watched slot is out of reach; UNWATCH and start again: {cause}"
        ))
    })
}
