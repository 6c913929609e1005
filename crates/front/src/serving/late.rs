//! The first write after a silence waits a moment for a hang-up. `client::lateness` has the rule.
//!
//! A client that times out hangs up, sends the write again, and goes on to newer ones. The first copy may still be in
//! its kernel, a proxy, or this node's socket. Whatever held it up also silenced its connection, and the hang-up is
//! right behind it.

use std::rc::Rc;
use std::time::Duration;

use tenure_commands::{Access, Call, ServerCommand};
use tenure_host::{latest_reading, now, sleep, spawn};
use tenure_resp::Request;

use crate::client::Connection;
use crate::state::Front;

/// TCP sends a hang-up in the segment of the last bytes if they leave room, and a proxy passes it on at once...
const AFTER_FEW_BYTES: Duration = Duration::from_micros(500);
/// ...but after a loss it sends one full segment, and waits a round trip.
const AFTER_A_SEGMENT: Duration = Duration::from_millis(3);
const SEGMENT_BYTES: u64 = 1200;
/// For a client that goes on sending.
const LONGEST_WAIT: Duration = Duration::from_millis(50);

/// Whether the request that has just been read, or unparked, must wait. If so, it is parked.
#[inline]
pub(super) fn holds(front: &Rc<Front>, connection: &Rc<Connection>, request: &Request) -> bool {
    let unread_bytes = connection.input.borrow().bytes();
    let has_followers = unread_bytes > 0 || connection.is_readable();
    if !connection.lateness.note_request(latest_reading(), !connection.owes_replies(), has_followers)
        || connection.has_hung_up()
    {
        return false;
    }
    let Some(call) = Call::new(request.clone()).ok().filter(|call| may_write(connection, call)) else {
        return false;
    };
    connection.awaits_hang_up.set(true);
    connection.parked.set(Some(Box::new(call)));
    let bytes = request.frame().len() + unread_bytes + connection.session.borrow().bytes();
    spawn(wait_for_hang_up(front.clone(), connection.clone(), bytes as u64));
    true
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
async fn wait_for_hang_up(front: Rc<Front>, connection: Rc<Connection>, mut new_bytes: u64) {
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
    connection.lateness.note_wait();
    connection.awaits_hang_up.set(false);
    front.clients.want_visit(&connection);
}
