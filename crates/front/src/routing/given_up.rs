//! S20, for an operation that has been taken on and has not reached its place at an owner.

use bytes::Bytes;
use tenure_host::hooks;

use crate::client::HALF_CLOSE;
use crate::operation::Operation;
use crate::state::Front;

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

/// For an operation that is held. A read can do no harm, so it has its time whenever the hang-up came.
pub fn gives_up_waiting(front: &Front, operation: &Operation) -> bool {
    if operation.order.writes() {
        return is_given_up(front, operation);
    }
    operation.timing.began().elapsed() >= HALF_CLOSE && operation.client().is_some_and(|it| it.has_hung_up())
}
