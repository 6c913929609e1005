//! What a client is told when its request was not applied.

use bytes::Bytes;
use tenure_commands::Access;

use crate::client::{Connection, Ticket};
use crate::state::Front;
use tenure_orders::Work;

/// The reply to a client's request that was not applied. Every such reply passes through here.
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
        if !work.is_keyless() {
            connection.note_refusal(slot, ticket, &refusal, work.access() != Access::Read);
        }
        refusal
    })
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
    let cause = refusal.strip_prefix(b"-TRYAGAIN ").unwrap_or(b"another node serves it").trim_ascii_end();
    (connection.session.borrow().watched_slot() == Some(slot)).then(|| {
        let cause = String::from_utf8_lossy(cause);
        front.encode_error(format_args!(
            "ERR the watched slot is out of reach; UNWATCH and start again: {cause}"
        ))
    })
}
