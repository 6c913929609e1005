//! Clients that send faster than their requests are taken, so that their sockets never run dry.

use std::rc::Rc;
use std::time::Duration;

use crate::client::backlog::STUCK_READ_AHEAD_BYTES;
use crate::client::{Connection, Timer};
use crate::replies;
use crate::state::Front;

const CHECK: Duration = Duration::from_millis(250);
/// Checks in a row with that much read and no reply taken, after which the pipeline is given up.
const STUCK_CHECKS: u32 = 12;
const TOO_LONG: &str = "ERR a pipeline is limited to 128 MiB while its replies are not read; \
                        this request and all after it were dropped";

/// Starts whatever the connection's backlog calls for.
#[inline]
pub(super) fn check(front: &Front, connection: &Rc<Connection>) {
    if connection.is_backed_up() && !connection.timers.is_set(Timer::Backlog) {
        connection.backlog.sent.set(connection.output.borrow().sent_bytes());
        connection.set_timer(Timer::Backlog, CHECK);
    }
    if connection.is_finished() {
        front.clients.want_write(connection);
    }
}

/// A slow reader only has to wait. One that reads nothing may itself be waiting, for its pipeline to be taken.
pub(super) fn prevent_deadlock(front: &Front, connection: &Rc<Connection>) {
    let backlog = &connection.backlog;
    backlog
        .is_stuck
        .set(connection.is_backed_up() && connection.output.borrow().sent_bytes() == backlog.sent.get());
    let is_full = backlog.is_stuck.get() && connection.input.borrow().bytes() >= STUCK_READ_AHEAD_BYTES;
    backlog.full_looks.update(|looks| if is_full { looks + 1 } else { 0 });
    if backlog.full_looks.get() == STUCK_CHECKS {
        tracing::warn!(client = %connection.address, "ending a connection: it sends and does not read");
        front.counters.shed_connections.add();
        connection.input.borrow_mut().drop_all();
        replies::answer_now(front, connection, front.encode_error(TOO_LONG));
        front.clients.end(connection);
    }
    check(front, connection);
}
