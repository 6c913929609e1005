//! Reading requests from the connections that have some, in rotation.
//!
//! A visit has two stages, and a group of connections takes each together: first the system calls, then the requests. The
//! kernel's code and ours would otherwise push each other out of the processor's caches for every request.

use std::rc::Rc;
use std::time::Duration;

use tenure_commands::Call;
use tenure_host::{TimeSlice, hooks, latest_reading, next_turn, now, prefetch};
use tenure_orders::OPERATION_BYTES;

use super::{admitting, backlog, gets, late, pacing};
use crate::client::{Connection, Reading};
use crate::commands;
use crate::replies::charge;
use crate::state::Front;

pub(super) const REQUESTS_PER_VISIT: usize = 128;
/// About a millisecond's work, after which the pool's replies get their chance.
const REQUESTS_PER_TURN: usize = 1024;
/// Moving this many bytes costs about as much as a request does.
const BYTES_PER_REQUEST: usize = 4 << 10;
/// And a visit's system calls as much as this many.
const REQUESTS_PER_SOCKET: usize = 3;
/// For each rotation. A new connection's read may be a TLS handshake.
const GROUP_CONNECTIONS: [usize; 2] = [64, 1];
/// About one handshake. A request takes several turns, and in a storm of reconnections each is this much longer.
const NEWCOMERS_SLICE: Duration = Duration::from_micros(200);
/// What has been received is charged only in the second stage.
const GROUP_BYTES: usize = 32 << 10;

pub async fn read_requests(front: Rc<Front>, rotation: usize) {
    let (clients, most_connections) = (&front.clients, GROUP_CONNECTIONS[rotation]);
    let time_slice = if rotation == 0 { TimeSlice::default() } else { TimeSlice::of(NEWCOMERS_SLICE) };
    let rotation = &clients.rotations[rotation];
    let (mut group, mut effort) = (Vec::new(), 0);
    loop {
        rotation.until_one_is_due().await;
        if time_slice.is_over() {
            time_slice.next().await;
        }
        let mut bytes = 0;
        while group.len() < most_connections
            && bytes < GROUP_BYTES
            && let Some(connection) = rotation.next()
        {
            prefetch(&*connection);
            receive(&front, &connection);
            bytes += connection.input.borrow().bytes();
            group.push(connection);
        }
        // Bytes that were read after a pause wait for the hang-ups that came with them.
        now();
        for connection in group.drain(..) {
            until_a_visit_may_begin(&front, &time_slice).await;
            connection.awaits_visit.set(false);
            let cost = visit(&front, &connection, &time_slice);
            rotation.note_visit(&connection, cost as u64);
            effort += cost;
            if effort >= REQUESTS_PER_TURN {
                effort = 0;
                next_turn().await;
            }
        }
    }
}

pub(super) async fn until_a_visit_may_begin(front: &Front, time_slice: &TimeSlice) {
    time_slice.pace().await;
    while front.clients.pauses.is_news(latest_reading()) {
        next_turn().await;
    }
}

/// The second stage. Returns its effort.
pub(super) fn visit(front: &Rc<Front>, connection: &Rc<Connection>, time_slice: &TimeSlice) -> usize {
    let before = front.clients.bytes();
    let requests = take_requests(front, connection, time_slice);
    if requests > 0 {
        connection.output.borrow_mut().end_burst();
    }
    backlog::check(front, connection);
    charge(front, connection, connection.buffered_bytes());
    let bytes = front.clients.bytes().saturating_sub(before + requests * OPERATION_BYTES);
    REQUESTS_PER_SOCKET + requests + bytes / BYTES_PER_REQUEST
}

/// Makes at most one read.
fn receive(front: &Rc<Front>, connection: &Rc<Connection>) {
    let reading = if !connection.is_readable() {
        None
    } else if !connection.takes_requests() {
        should_read_ahead(front, connection).then_some(Reading::Ahead)
    } else if connection.input.borrow().is_used_up() {
        pacing::how_to_read(front, connection)
    } else {
        None
    };
    if reading.is_some_and(|reading| connection.read(&mut front.clients.arena.borrow_mut(), reading).is_err())
    {
        front.clients.close(connection);
    }
}

pub(super) fn should_read_ahead(front: &Front, connection: &Connection) -> bool {
    let clients = &front.clients;
    // S300: never so much that clients are shed. A waking front forwards nothing meanwhile, and so can spare more.
    let has_room = |sixteenths| {
        clients.bytes() < clients.most_bytes / 16 * sixteenths || clients.search_turn.is_with(connection)
    };
    connection.should_read_ahead(|| {
        if front.is_waking() {
            has_room(13)
        } else {
            (connection.awaits_hang_up() || backlog::is_stalled(connection)) && has_room(4)
        }
    })
}

/// Takes a fair share of one connection's requests, and sees that it is visited again when there is a reason. Returns how
/// many it took.
fn take_requests(front: &Rc<Front>, connection: &Rc<Connection>, time_slice: &TimeSlice) -> usize {
    let clients = &front.clients;
    if clients.pauses.just_ended(latest_reading()).is_some()
        && connection.has_hung_up()
        && !connection.is_ending()
    {
        hooks::probe("front: dropped the requests of a client that gave up during a pause");
        admitting::drop_requests(front, connection);
    }
    let mut taken = 0;
    loop {
        if connection.backlog.dropped.get().is_some() && !connection.is_ending() {
            backlog::answer_dropped(front, connection);
            pacing::end_request(connection);
            let may_read = connection.takes_requests() && !connection.pacing.awaits_pass.get();
            if may_read && !connection.input.borrow().has_ended() || should_read_ahead(front, connection) {
                await_bytes(front, connection);
            } else {
                connection.paused.set(true);
            }
            return taken;
        } else if !connection.takes_requests() {
            connection.paused.set(true);
            if connection.is_readable() || connection.input.borrow().bytes() > 0 {
                connection.lateness.note_follower();
            }
            if should_read_ahead(front, connection) {
                await_bytes(front, connection);
            }
            return taken;
        } else if let Some(call) = connection.parked.take() {
            if !late::holds(front, connection, true, || Ok(Call::clone(&call))) {
                commands::run_parked(front, connection, *call);
            }
            pacing::end_request(connection);
            continue;
        }
        let allowed = admitting::allowance(front, connection);
        if allowed == 0 {
            if should_read_ahead(front, connection) {
                await_bytes(front, connection);
            }
            return taken;
        }
        let gets = gets::take(front, connection, REQUESTS_PER_VISIT.saturating_sub(taken).min(allowed));
        if gets == 0 {
            match connection.next_request() {
                Ok(Some(request)) if late::holds(front, connection, false, || Call::new(request.clone())) => {
                }
                Ok(Some(request)) => commands::dispatch(front, connection, request),
                Ok(None) => break,
                Err(error) => commands::reject_malformed(front, connection, error),
            }
        }
        hooks::spend(hooks::Work::Request, gets.max(1));
        front.counters.commands.add_bytes(gets.max(1));
        pacing::end_request(connection);
        taken += gets.max(1);
        connection.admission.credit.update(|credit| credit.saturating_sub(gets.max(1)));
        let has_more = connection.input.borrow().bytes() > 0;
        if has_more && (taken == REQUESTS_PER_VISIT || time_slice.seems_over()) {
            clients.want_visit(connection);
            return taken;
        }
    }
    if connection.input.borrow_mut().catch_up() {
        clients.want_visit(connection);
    } else if connection.input.borrow().has_ended() {
        clients.end(connection);
    } else if !connection.pacing.awaits_pass.get() {
        await_bytes(front, connection);
    }
    taken
}

#[inline]
fn await_bytes(front: &Front, connection: &Rc<Connection>) {
    if connection.is_readable() { front.clients.want_visit(connection) } else { pacing::rest(connection) }
}
