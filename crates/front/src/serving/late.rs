//! S146: the first write after a silence waits while its connection is searched for a hang-up.
//!
//! A client that times out hangs up, sends the write again, and goes on to newer ones. The first copy may still be in
//! its kernel, a proxy, or this node's socket. Whatever held it up also silenced its connection, and the hang-up is
//! behind all that it sent.

use std::rc::Rc;
use std::time::Duration;

use tenure_commands::{Access, Call, Rejection, ServerCommand};
use tenure_host::{Instant, hooks, latest_reading, now, sleep, spawn};

use super::reading::should_read_ahead;
use crate::client::backlog::{BACKLOG_BYTES, READ_AHEAD_BYTES};
use crate::client::{Connection, Intake, Port, Reading, Search};
use crate::state::Front;

/// TCP sends a hang-up in the segment of the last bytes if they leave room, and a proxy passes it on at once...
const AFTER_FEW_BYTES: Duration = Duration::from_micros(500);
/// ...but after a loss it sends one full segment, and waits a round trip.
const SPELL: Duration = Duration::from_millis(3);
const SEGMENT_BYTES: usize = 1200;
/// Pauses are rare, so after one even a socket with the smallest buffer is allowed for.
pub(super) const SMALLEST_SOCKET_BYTES: usize = 4 << 10;

/// For a sender that the front has caught up with: the gap that ends a search, and how long it may trickle on.
const BRIEF: (Duration, Duration) = (SPELL, Duration::from_millis(50));
/// A proxy that has been kept waiting takes longer to get going.
const THOROUGH: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));

/// S184: how long a search waits for memory while no other gets its turn.
const ROOM_PATIENCE: Duration = Duration::from_secs(3);

/// Whether the request that has just been read, or unparked, must wait. If so, it is parked.
///
/// S61: a call that was parked must be given as it is. Its keys may have their prefix, which its request does not show.
#[inline]
pub(super) fn holds(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    was_parked: bool,
    call: impl FnOnce() -> Result<Call, Rejection>,
) -> bool {
    let unread_bytes = connection.input.borrow().bytes();
    let has_followers = unread_bytes > 0 || connection.is_readable();
    let may_be_first = !was_parked && !connection.owes_replies();
    let wanted = connection.lateness.note_request(latest_reading(), may_be_first, has_followers);
    if wanted == Search::None || connection.has_hung_up() {
        return false;
    }
    let was_kept = wanted == Search::ToTheEnd || front.is_waking();
    let Some(call) =
        call().and_then(|call| call.in_database(connection.session.borrow().database)).ok().filter(|call| {
            may_write(connection, call) && (was_kept || may_be_overtaken(front, connection, call))
        })
    else {
        return false;
    };
    let bytes = call.request().frame().len() + unread_bytes + connection.session.borrow().bytes();
    connection.parked.set(Some(Box::new(call)));
    connection.intake.set(Intake::AwaitingHangUp);
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        if !was_kept && bytes < SEGMENT_BYTES && !connection.has_backlog_in_socket() {
            sleep(AFTER_FEW_BYTES).await;
        } else {
            search(&front, &connection, was_kept).await;
        }
        connection.lateness.note_search();
        // A read may have been put off meanwhile, which needs a barrier.
        let has_put_off = connection.overtaking.borrow().has_put_off();
        connection.intake.set(if has_put_off { Intake::Barrier } else { Intake::Open });
        if !connection.is_closed() {
            front.clients.want_visit(&connection);
        }
    });
    true
}

fn may_write(connection: &Connection, call: &Call) -> bool {
    use ServerCommand::{Config, Eval, Exec, FlushAll, Function};
    let is_queued = connection.session.borrow().transaction.is_open();
    match call.server_command() {
        None => !is_queued && call.access() != Access::Read,
        Some(command) => {
            command == Exec || !is_queued && matches!(command, Config | Eval | FlushAll | Function)
        }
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
    slot.is_none_or(|slot| {
        front.sent_writes.has_other_in_slot_since(
            (slot, front.layout.partition_of(slot)),
            connection.session_id as u32,
            since,
        )
    })
}

/// Reads ahead until a hang-up shows, or none can be waiting behind unread bytes. `was_kept`: see [`Search::ToTheEnd`].
///
/// No clock ends it while the front is behind, since that would measure only the front's own slowness. It has caught
/// up after a spell that began and ended with an empty socket, and brought less than a socket holds.
pub(super) async fn search(front: &Front, connection: &Rc<Connection>, was_kept: bool) {
    let received = || connection.input.borrow().received_bytes();
    let (mut began, mut grown_at) = (now(), now());
    loop {
        let (was_empty, before) = (!connection.is_readable(), received());
        connection.acknowledge();
        sleep(SPELL).await;
        // Visits read too, but a live client's socket would seldom be empty just after one.
        let has_room = should_read_ahead(front, connection);
        let read = || connection.read(&mut front.clients.arena.borrow_mut(), Reading::Ahead);
        if has_room && connection.is_readable() && read().is_err() {
            front.clients.close(connection);
        }
        if connection.has_hung_up() {
            return;
        }
        front.clients.want_visit(connection);
        let brought = received().saturating_sub(before) as usize;
        if !has_room {
            let is_behind = brought >= BACKLOG_BYTES || connection.has_backlog_in_socket();
            if !was_kept || !is_behind || is_still_sending(front, connection) {
                return;
            } else if !may_wait_for_room(front, connection, grown_at) {
                return connection.lateness.suspect();
            }
            // Its sender has to get going again.
            began = now();
            continue;
        } else if brought >= SEGMENT_BYTES {
            grown_at = now();
        }
        let has_caught_up = was_empty && !connection.is_readable() && brought < BACKLOG_BYTES;
        let least_bytes = if front.is_waking() { SMALLEST_SOCKET_BYTES } else { BACKLOG_BYTES };
        let (gap, patience) =
            if was_kept && connection.buffered_bytes() >= least_bytes { THOROUGH } else { BRIEF };
        if has_caught_up && (grown_at.elapsed() >= gap || began.elapsed() >= patience)
            || hooks::sabotaged("S146")
        {
            return;
        }
    }
}

fn may_wait_for_room(front: &Front, connection: &Rc<Connection>, grown_at: Instant) -> bool {
    let turn = &front.clients.search_turn;
    if !connection.should_read_ahead(|| true) {
        return false;
    }
    turn.take_if_free(connection);
    grown_at.max(turn.taken_at.get()).elapsed() < ROOM_PATIENCE
}

/// No two kernels hold as much as is read ahead, though a proxy may. Only a node that has been paused allows for that,
/// since its clients can go elsewhere and a gateway's cannot (S44).
fn is_still_sending(front: &Front, connection: &Connection) -> bool {
    let silent_since = connection.lateness.silent_since.get();
    let was_paused = front.clients.pauses.last(now()).is_some_and(|pause| pause.ended > silent_since);
    connection.input.borrow().bytes() >= READ_AHEAD_BYTES && (front.config.is_gateway() || !was_paused)
}
