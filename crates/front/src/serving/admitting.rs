//! The one queue under overload: requests wait unparsed at the [door](crate::door), where a client that leaves costs nothing.

use std::rc::Rc;

use tenure_host::{TimeSlice, hooks, now, timeout};
use tenure_resp::split_get;

use super::reading::{REQUESTS_PER_VISIT, until_a_visit_may_begin, visit};
use crate::client::Connection;
use crate::state::Front;
use crate::{replies, routing};

/// Fewer would spend the node on system calls.
const LEAST_TURN: usize = 16;

/// How many of its requests may be taken now. If none, it has been ended, or is visited again in its turn.
#[inline]
pub(super) fn allowance(front: &Front, connection: &Rc<Connection>) -> usize {
    let is_forced = hooks::provoke("front: wait at the door");
    if front.entrance.door.borrow().is_narrowed() || is_forced {
        narrow_allowance(front, connection, is_forced)
    } else {
        if connection.admission.is_waiting.get() {
            // S146: the door has opened before its turn.
            connection.lateness.note_kept_waiting();
        }
        usize::MAX
    }
}

#[inline(never)]
fn narrow_allowance(front: &Front, connection: &Rc<Connection>, is_forced: bool) -> usize {
    let (entrance, admission) = (&front.entrance, &connection.admission);
    let is_get = || connection.input.borrow().unparsed().and_then(split_get).is_some();
    if connection.input.borrow().bytes() == 0 {
        admission.credit.set(0);
        return 1;
    } else if !admission.uses_keys.get() && !is_get() {
        // Greetings, health checks and other nodes' hellos need nothing of the pool.
        return 1;
    } else if entrance.door.borrow().is_narrowed() && has_left(connection) {
        hooks::probe("front: dropped the requests of a client that gave up at the door");
        front.counters.abandoned_connections.add();
        entrance.note_given_up();
        drop_requests(front, connection);
        return 0;
    }
    let room = match admission.credit.get() {
        0 if entrance.is_empty() && !is_forced => entrance.room(),
        credit => credit,
    };
    if room == 0 {
        entrance.add(connection);
    }
    room
}

/// Of a client that has hung up. It may still read, so those that have been taken are answered (S300).
pub(super) fn drop_requests(front: &Front, connection: &Rc<Connection>) {
    if connection.has_untaken_input() {
        replies::answer_now(front, connection, routing::STALE);
    }
    front.clients.end(connection);
}

/// M20. A new connection's hang-up is more likely a half-close.
fn has_left(connection: &Connection) -> bool {
    connection.has_hung_up() && connection.opened.elapsed() >= routing::HELD_FOR_THE_GONE
}

pub(super) async fn admit_those_waiting(front: Rc<Front>) {
    let (entrance, time_slice) = (&front.entrance, TimeSlice::default());
    loop {
        entrance.changed.until(|| !entrance.is_empty()).await;
        now();
        until_a_visit_may_begin(&front, &time_slice).await;
        let room = entrance.room();
        if room == 0 {
            let patience = entrance.door.borrow().next_change() - now();
            timeout(patience, entrance.changed.notified()).await;
        } else if let Some(connection) = entrance.next().filter(|it| !it.is_ending()) {
            connection.admission.credit.set(room.clamp(LEAST_TURN, REQUESTS_PER_VISIT));
            // S146: its hang-up may be behind what it has sent meanwhile.
            connection.lateness.note_kept_waiting();
            visit(&front, &connection, &time_slice);
        }
    }
}
