//! S20, for an operation that has been taken on and has not reached its place at an owner.

use std::time::Duration;

use bytes::Bytes;
use tenure_host::hooks;

use crate::operation::Operation;
use crate::state::Front;

/// What looks like a half-close may be a close, and its client may write elsewhere. So it is trusted no longer than this
/// by a request that could be passed meanwhile: one that is held or doubted, and a flush.
pub const HALF_CLOSE: Duration = Duration::from_millis(100);
pub const STALE: Bytes = Bytes::from_static(
    b"-TRYAGAIN the request waited so long that its client may have given up; nothing was changed\r\n",
);

/// Whether a write's client may have gone on without it. See `serving::waking` too.
#[inline]
pub fn is_given_up(front: &Front, write: &Operation) -> bool {
    if write.was_detained
        && let Some(client) = write.client()
    {
        // S23 counts it as taken only now.
        front.last_writes.vet(client, write.order.slot);
    }
    // S141: a script's message overwrites nothing. It cannot be refused, so it would come back for ever.
    write.serial < front.waking.stale_before.get() && write.script().is_none()
        || write.client().is_some_and(|client| client.has_given_up()) && !hooks::sabotaged("S20")
}

/// For an operation that is held or doubted. If so, its client's later writes do not start either.
pub fn gives_up_waiting(front: &Front, operation: &Operation) -> bool {
    // A step of a command is as old as the command, which is its connection's latest.
    let gone = operation.client().filter(|client| {
        client.has_hung_up()
            && operation.timing.began().min(client.latest.get().began()).elapsed() >= HALF_CLOSE
            && !hooks::sabotaged("S20")
    });
    gone.inspect(|client| client.lateness.take_for_given_up()).is_some()
        || operation.order.writes() && is_given_up(front, operation)
}
