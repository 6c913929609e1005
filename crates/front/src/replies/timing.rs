//! Recording how long a client's request took.

use tenure_resp::Request;

use crate::client::Connection;
use crate::latency::Timing;
use crate::state::Front;
use crate::state::slow_log::{Entry, abridge};

/// Notes that a client's request has its reply. `request` is what the slow log may show of it.
#[inline]
pub fn note_latency<'a>(
    front: &Front,
    connection: &Connection,
    timing: Timing,
    is_error: bool,
    request: impl FnOnce() -> Option<&'a Request>,
) {
    let microseconds = front.latencies.count(timing, is_error);
    if front.slow_log.takes(microseconds) {
        log_slow_request(front, connection, timing, microseconds, request());
    }
}

/// Without the `request`, only the command's name is logged.
#[cold]
fn log_slow_request(
    front: &Front,
    connection: &Connection,
    timing: Timing,
    microseconds: u64,
    request: Option<&Request>,
) {
    let entry = Entry {
        id: 0,
        unix_seconds: front.backend.time_ms() / 1000,
        microseconds,
        arguments: request.map_or_else(|| vec![timing.command().name.to_uppercase().into()], abridge),
        address: connection.ends.remote.to_string(),
        client_name: connection.session.borrow().name.clone(),
    };
    front.slow_log.add(entry);
}
