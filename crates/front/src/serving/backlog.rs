//! Clients that send faster than their requests are taken, so that their sockets never run dry.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::hooks;

use crate::client::backlog::{REQUEST_DROPPED, STUCK_READ_AHEAD_BYTES};
use crate::client::{Connection, Timer};
use crate::replies;
use crate::state::Front;

const CHECK: Duration = Duration::from_millis(250);
/// Checks in a row with that much read and no reply taken, after which the pipeline is given up.
const STUCK_CHECKS: u32 = 12;
/// Two of these are well under the silence after which a hang-up is searched for.
const STALL: Duration = Duration::from_millis(50);
/// For the end of the burst whose requests are dropped.
const DROPPING: Duration = Duration::from_secs(5);
const TOO_LONG: &str = "ERR a pipeline is limited to 128 MiB while its replies are not read; \
                        this request and all after it were dropped";

/// Starts whatever the connection's backlog calls for.
#[inline]
pub(super) fn check(front: &Front, connection: &Rc<Connection>) {
    if connection.is_backed_up() && !connection.timers.is_set(Timer::Backlog) {
        connection.backlog.sent.set(connection.output.borrow().sent_bytes());
        connection.set_timer(Timer::Backlog, CHECK);
    }
    if connection.paused.get()
        && connection.burst.has_write()
        && connection.is_readable()
        && !connection.timers.is_set(Timer::Stall)
    {
        connection.backlog.awaited.set(connection.output.borrow().first_awaited());
        connection.set_timer(Timer::Stall, STALL);
    }
    if connection.is_finished() {
        front.clients.want_write(connection);
    }
}

/// S301: its writes have been taken, and wait where no search holds them. Its client may time out meanwhile, and with no
/// reply to draw a reset, the hang-up shows only once all that is ahead of it has been read.
#[inline]
pub(super) fn is_stalled(connection: &Connection) -> bool {
    let output = connection.output.borrow();
    connection.backlog.stalled_at.get() == Some(output.first_awaited())
        && output.awaits_answers()
        && !hooks::sabotaged("S301")
}

/// S300: each request that is dropped gets its error, since redis-py would send a whole pipeline again after a close within it.
#[cold]
pub(super) fn answer_dropped(front: &Front, connection: &Rc<Connection>) {
    connection.drop_requests();
    let dropped = &connection.backlog.dropped;
    while let Some(count @ 1..) = dropped.get().filter(|_| connection.takes_requests()) {
        dropped.set(Some(count - 1));
        replies::answer_now(front, connection, REQUEST_DROPPED);
    }
    if dropped.get() != Some(0) {
        connection.paused.set(true);
    } else if connection.input.borrow().has_ended() {
        front.clients.end(connection);
    } else {
        connection.retire_within(DROPPING);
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
