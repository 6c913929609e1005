//! The first write after a silence waits a moment for a hang-up. `client::lateness` has the rule.
//!
//! A client that times out hangs up, sends the write again, and goes on to newer ones. The first copy may still be in
//! its kernel, a proxy, or this node's socket. Whatever held it up also silenced its connection, and the hang-up is
//! right behind it.

use std::time::Duration;

use tenure_commands::{Access, Call, Rejection, ServerCommand};
use tenure_host::{Instant, latest_reading, now};

use crate::client::{Connection, Intake, Port, Timer};
use crate::state::Front;

/// TCP sends a hang-up in the segment of the last bytes if they leave room, and a proxy passes it on at once...
const AFTER_FEW_BYTES: Duration = Duration::from_micros(500);
/// ...but after a loss it sends one full segment, and waits a round trip.
const AFTER_A_SEGMENT: Duration = Duration::from_millis(3);
const SEGMENT_BYTES: u64 = 1200;
/// For a client that goes on sending.
const LONGEST_WAIT: Duration = Duration::from_millis(50);

/// Whether the request that has just been read, or unparked, must wait. If so, it is parked.
///
/// S61: a call that was parked must be given as it is. Its keys may have their prefix, which its request does not show.
#[inline]
pub(super) fn holds(
    front: &Front,
    connection: &Connection,
    call: impl FnOnce() -> Result<Call, Rejection>,
) -> bool {
    let unread_bytes = connection.input.borrow().bytes();
    let has_followers = unread_bytes > 0 || connection.is_readable();
    if !connection.lateness.note_request(latest_reading(), !connection.owes_replies(), has_followers)
        || connection.has_hung_up()
    {
        return false;
    }
    let Some(call) = call()
        .and_then(|call| call.in_database(connection.session.borrow().database))
        .ok()
        .filter(|call| may_write(connection, call) && may_be_overtaken(front, connection, call))
    else {
        return false;
    };
    let bytes = call.request().frame().len() + unread_bytes + connection.session.borrow().bytes();
    connection.parked.set(Some(Box::new(call)));
    // Meanwhile what follows is read ahead.
    if (bytes as u64) < SEGMENT_BYTES {
        connection.intake.set(Intake::AwaitingHangUp { since: now(), received: None });
        connection.set_timer(Timer::HangUp, AFTER_FEW_BYTES);
    } else {
        await_a_segment(connection, now());
    }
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

/// A client on a gateway's own machine has no other way to the cluster, and S23 orders its writes. It waits only for the
/// sake of a proxy that may stand between the two, and only if there is a write that it could land behind.
fn may_be_overtaken(front: &Front, connection: &Connection, call: &Call) -> bool {
    if connection.port != Port::Gateway || !connection.address.is_loopback() {
        return true;
    }
    let slot =
        if call.key_count() > 0 { call.slot().ok() } else { connection.session.borrow().transaction.slot };
    let since = connection.lateness.silent_since.get();
    slot.is_none_or(|slot| front.last_writes.has_another_since(connection, slot, since))
}

fn await_a_segment(connection: &Connection, since: Instant) {
    connection
        .intake
        .set(Intake::AwaitingHangUp { since, received: Some(connection.input.borrow().received_bytes()) });
    connection.acknowledge();
    connection.set_timer(Timer::HangUp, AFTER_A_SEGMENT);
}

pub(super) fn go_on(connection: &Connection) {
    let Intake::AwaitingHangUp { since, received } = connection.intake.get() else {
        unreachable!("only this ends the wait")
    };
    let has_grown =
        received.is_some_and(|before| connection.input.borrow().received_bytes() >= before + SEGMENT_BYTES);
    if has_grown && !connection.has_hung_up() && since.elapsed() < LONGEST_WAIT {
        return await_a_segment(connection, since);
    }
    connection.lateness.note_wait();
    // A read may have been put off meanwhile, which needs a barrier.
    connection.intake.set(if connection.overtaking.borrow().has_put_off() {
        Intake::Barrier
    } else {
        Intake::Open
    });
}
