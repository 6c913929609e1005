//! A write that may have been long on its way does not run if its client has hung up.
//!
//! A client that times out hangs up, sends the write again, and goes on to newer ones. The first copy may still be in
//! its kernel, a proxy, or this node's socket. Whatever held it up also silenced its connection, and the hang-up is
//! right behind it. So the first write after a silence waits a moment for that. With no silence before it, a request
//! is fresh, and its client may close its sending half along with it. Such a client has not given up, however long this
//! node then takes over the rest of its requests.

use std::rc::Rc;
use std::time::Duration;

use tenure_commands::{Access, Call, ServerCommand};
use tenure_host::{latest_reading, now, sleep, spawn};
use tenure_resp::Request;

use crate::channel::silence::SILENCE;
use crate::client::Connection;
use crate::routing::has_closed_early;
use crate::worker::Worker;

/// A hang-up can be behind megabytes of requests.
const AFTERMATH: Duration = Duration::from_secs(1);
/// TCP sends a hang-up in the segment of the last bytes if they leave room, and a proxy passes it on at once...
const AFTER_FEW_BYTES: Duration = Duration::from_micros(500);
/// ...but after a loss it sends one full segment, and waits a round trip.
const AFTER_A_SEGMENT: Duration = Duration::from_millis(3);
const SEGMENT_BYTES: u64 = 1200;
/// For a client that goes on sending.
const LONGEST_WAIT: Duration = Duration::from_millis(50);

/// Whether the request that has just been read must wait. If so, it is parked.
#[inline]
pub(super) fn holds(worker: &Rc<Worker>, connection: &Rc<Connection>, request: &Request) -> bool {
    let lateness = &connection.lateness;
    let is_first = !lateness.has_followers.replace(connection.input.borrow().bytes() > 0);
    if is_first {
        lateness.waited.take();
        lateness.has_met_barrier.take();
    }
    let is_held = holds_again(worker, connection, request);
    let now = lateness.looked_at.get();
    if is_first
        && now >= lateness.doubted_until.get()
        && !connection.owes_replies()
        && connection.hung_up_at().is_none()
    {
        lateness.busy_since.set(now);
    }
    if is_held {
        worker.counters.commands.add();
    }
    is_held
}

/// As [`holds`], for one that was parked. Its client may have given up meanwhile.
#[inline]
pub(super) fn holds_again(worker: &Rc<Worker>, connection: &Rc<Connection>, request: &Request) -> bool {
    let (lateness, now) = (&connection.lateness, latest_reading());
    // Waits at barriers add up, since a client's patience may be for its whole pipeline.
    let silence = now - lateness.looked_at.replace(now).max(connection.opened) + lateness.waited.get();
    if lateness.has_met_barrier.take() {
        lateness.waited.set(silence);
    }
    if silence >= SILENCE && !has_closed_early(connection) {
        lateness.waited.take();
        lateness.doubted_until.set(now + AFTERMATH);
        lateness.wants_a_wait.set(true);
    }
    if now >= lateness.doubted_until.get() || notice_hang_up(connection) || !lateness.wants_a_wait.get() {
        return false;
    }
    let Some(call) = Call::new(request.clone()).ok().filter(|call| may_write(connection, call)) else {
        return false;
    };
    lateness.wants_a_wait.set(false);
    lateness.is_waiting.set(true);
    connection.parked.set(Some(Box::new(call)));
    let bytes =
        request.frame().len() + connection.input.borrow().bytes() + connection.session.borrow().bytes();
    spawn(wait_for_hang_up(worker.clone(), connection.clone(), bytes as u64));
    true
}

fn notice_hang_up(connection: &Connection) -> bool {
    connection.is_stale.update(|is_stale| is_stale || connection.has_hung_up());
    connection.is_stale.get()
}

fn may_write(connection: &Connection, call: &Call) -> bool {
    use ServerCommand::{Eval, Exec, FlushAll};
    let is_queued = connection.session.borrow().transaction.is_open();
    match call.server_command() {
        None => !is_queued && call.access() != Access::Read,
        Some(command) => command == Exec || !is_queued && matches!(command, Eval | FlushAll),
    }
}

/// Meanwhile what follows is read ahead.
async fn wait_for_hang_up(worker: Rc<Worker>, connection: Rc<Connection>, mut new_bytes: u64) {
    let (began, received) = (now(), || connection.input.borrow().received_bytes());
    if new_bytes < SEGMENT_BYTES {
        sleep(AFTER_FEW_BYTES).await;
    }
    while new_bytes >= SEGMENT_BYTES && !connection.has_hung_up() && began.elapsed() < LONGEST_WAIT {
        let before = received();
        connection.acknowledge();
        sleep(AFTER_A_SEGMENT).await;
        new_bytes = received().saturating_sub(before);
    }
    notice_hang_up(&connection);
    connection.lateness.looked_at.set(now());
    connection.lateness.is_waiting.set(false);
    worker.clients.want_visit(&connection);
}
