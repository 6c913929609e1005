//! Clients that send faster than their requests are taken, so that their sockets never run dry.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{sleep, spawn};

use crate::client::Connection;
use crate::client::backlog::STUCK_READ_AHEAD_BYTES;
use crate::replies;
use crate::state::Front;

const CHECK: Duration = Duration::from_millis(250);
/// Checks in a row with that much read and no reply taken, after which the pipeline is given up.
const STUCK_CHECKS: u32 = 12;
const TOO_LONG: &str = "ERR a pipeline is limited to 128 MiB while its replies are not read; \
                        this request and all after it were dropped";
/// Starts whatever the connection's backlog calls for.
#[inline]
pub(super) fn check(front: &Rc<Front>, connection: &Rc<Connection>) {
    let backlog = &connection.backlog;
    if connection.is_backed_up() && !backlog.is_checked_for_deadlock.replace(true) {
        spawn(prevent_deadlock(front.clone(), connection.clone()));
    }
    if connection.is_finished() {
        front.clients.want_write(connection);
    }
}

/// A slow reader only has to wait. One that reads nothing may itself be waiting, for its pipeline to be taken.
async fn prevent_deadlock(front: Rc<Front>, connection: Rc<Connection>) {
    let mut stuck_checks = 0;
    while connection.is_backed_up() {
        let sent = || connection.output.borrow().sent_bytes();
        let before = sent();
        sleep(CHECK).await;
        let is_stuck = sent() == before;
        connection.backlog.is_stuck.set(is_stuck);
        let is_full = connection.input.borrow().bytes() >= STUCK_READ_AHEAD_BYTES;
        stuck_checks = if is_stuck && is_full { stuck_checks + 1 } else { 0 };
        if stuck_checks == STUCK_CHECKS {
            tracing::warn!(client = %connection.address, "ending a connection: it sends and does not read");
            front.counters.shed_connections.add();
            connection.input.borrow_mut().drop_all();
            replies::answer_now(&front, &connection, front.encode_error(TOO_LONG));
            front.clients.end(&connection);
        }
        front.clients.want_visit(&connection);
    }
    connection.backlog.is_stuck.set(false);
    connection.backlog.is_checked_for_deadlock.set(false);
}
