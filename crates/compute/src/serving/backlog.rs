//! Clients that send faster than their requests are taken, so that their sockets never run dry.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{hooks, sleep, spawn};

use crate::client::backlog::{STUCK_READ_AHEAD_BYTES, Search};
use crate::client::{Connection, GRACE};
use crate::replies;
use crate::worker::Worker;

const CHECK: Duration = Duration::from_millis(250);
/// Checks in a row with that much read and no reply taken, after which the pipeline is given up.
const STUCK_CHECKS: u32 = 12;
const TOO_LONG: &str = "ERR a pipeline is limited to 128 MiB while its replies are not read; \
                        this request and all after it were dropped";
/// Starts whatever the connection's backlog calls for.
#[inline]
pub(super) fn check(worker: &Rc<Worker>, connection: &Rc<Connection>) {
    let backlog = &connection.backlog;
    if backlog.wants_pause.take() && connection.input.borrow().parsed_bytes() > backlog.searched_bytes.get() {
        backlog.search.set(Some(Search::Draining));
        spawn(search_for_pause(worker.clone(), connection.clone()));
    }
    if connection.is_backed_up() && !backlog.is_checked_for_deadlock.replace(true) {
        spawn(prevent_deadlock(worker.clone(), connection.clone()));
    }
    if connection.is_finished() {
        worker.clients.want_write(connection);
    }
}

/// A refusal lasts until a pause. A client that keeps many requests in flight shows one only if the node takes none
/// for a moment, and reads all that it has sent.
async fn search_for_pause(worker: Rc<Worker>, connection: Rc<Connection>) {
    hooks::probe("compute: searched a busy connection for a pause");
    worker.clients.want_visit(&connection);
    for next in [Some(Search::Listening), None] {
        sleep(GRACE).await;
        connection.backlog.search.set(next);
        connection.look_for_gap();
    }
    connection.backlog.searched_bytes.set(connection.input.borrow().received_bytes());
    worker.clients.want_visit(&connection);
}

/// A slow reader only has to wait. One that reads nothing may itself be waiting, for its pipeline to be taken.
async fn prevent_deadlock(worker: Rc<Worker>, connection: Rc<Connection>) {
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
            worker.counters.shed_connections.add();
            connection.input.borrow_mut().drop_all();
            replies::answer_now(&worker, &connection, worker.encode_error(TOO_LONG));
            worker.clients.end(&connection);
        }
        worker.clients.want_visit(&connection);
    }
    connection.backlog.is_stuck.set(false);
    connection.backlog.is_checked_for_deadlock.set(false);
}
