//! S20 and S23, for an operation that has been taken on and has not reached its place at an owner.

use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Instant, hooks};

use crate::operation::Operation;
use crate::state::Front;

pub const STALE: Bytes = Bytes::from_static(
    b"-TRYAGAIN the connection was closed or kept waiting, and its client may have written again since; nothing was changed\r\n",
);

/// Work that is held waits for an owner, and a new one would refuse the write. So it is not kept long for a client that
/// has hung up.
pub const HELD_FOR_THE_GONE: Duration = Duration::from_millis(100);

/// An owner of an earlier release does not say why it sends a write back.
const MOST_TRIES_FOR_THE_GONE: u8 = 2;

/// Whether a write is known to be too late, without asking the kernel or another node. See `serving::waking` too.
#[inline]
pub fn is_given_up(front: &Front, write: &Operation) -> bool {
    let Operation { order, tries_for_the_gone, .. } = write;
    let has_other_since = |since| {
        *tries_for_the_gone >= MOST_TRIES_FOR_THE_GONE
            || front.sent_writes.has_other_since(order, order.writer(), since)
            || front.backend.has_other_since(order, since)
    };
    is_from_before_replacement(front, write)
        || write.client().is_some_and(|client| client.is_too_late(Instant::default(), has_other_since))
}

/// For a write as it leaves. The owner leaves the order of this front's writes to it.
#[inline]
pub fn leaves_too_late(front: &Front, write: &Operation) -> bool {
    if is_from_before_replacement(front, write)
        || write.client().is_some_and(|client| client.has_given_up()) && !hooks::sabotaged("S20")
    {
        return true;
    }
    let (order, sent) = (&write.order, &front.sent_writes);
    let glance = sent.note(order, order.writer());
    write.client().is_some_and(|client| {
        client.is_too_late(glance, |since| sent.has_other_since(order, order.writer(), since))
    })
}

/// S141: a script's message overwrites nothing. It cannot be refused, so it would come back for ever.
#[inline]
fn is_from_before_replacement(front: &Front, write: &Operation) -> bool {
    write.serial < front.waking.stale_before.get() && write.script().is_none()
}

/// For an operation that is held.
pub fn gives_up_waiting(front: &Front, operation: &Operation) -> bool {
    operation.order.writes() && is_given_up(front, operation)
        || operation.held_since.is_some_and(|since| since.elapsed() >= HELD_FOR_THE_GONE)
            && operation.client().is_some_and(|it| it.has_hung_up())
}
