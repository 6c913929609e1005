//! Reading requests from the connections that have some, in rotation.

use std::rc::Rc;

use tenure_host::{TimeSlice, hooks, next_turn};

use super::pacing::{self, Reading};
use super::{backlog, late};
use crate::client::Connection;
use crate::commands;
use crate::replies::charge;
use crate::state::Front;
use tenure_orders::OPERATION_BYTES;

const REQUESTS_PER_VISIT: usize = 128;
/// A few hundred microseconds' work, after which the pool's replies get their chance.
const REQUESTS_PER_TURN: usize = 128;
/// Moving this many bytes costs about as much as a request does.
const BYTES_PER_REQUEST: usize = 4 << 10;
pub async fn read_requests(front: Rc<Front>, rotation: usize) {
    let (clients, rotation) = (&front.clients, &front.clients.rotations[rotation]);
    let (mut effort, time_slice) = (0, TimeSlice::default());
    loop {
        let next = rotation.to_visit.borrow_mut().pop_front();
        let Some(connection) = next else {
            rotation.visit_wanted.notified().await;
            continue;
        };
        if time_slice.is_over() {
            time_slice.next().await;
        }
        clients.pauses.refresh_events().await;
        connection.awaits_visit.set(false);
        let before = clients.bytes();
        let requests = visit(&front, &connection, &time_slice);
        if requests > 0 {
            connection.output.borrow_mut().end_burst();
        }
        backlog::check(&front, &connection);
        charge(&front, &connection, connection.buffered_bytes());
        effort += requests.max(1)
            + clients.bytes().saturating_sub(before + requests * OPERATION_BYTES) / BYTES_PER_REQUEST;
        if effort >= REQUESTS_PER_TURN {
            effort = 0;
            next_turn().await;
        }
    }
}

/// Takes a fair share of one connection's requests, with at most one read, and sees that it is visited again
/// when there is a reason. Returns how many it took.
fn visit(front: &Rc<Front>, connection: &Rc<Connection>, time_slice: &TimeSlice) -> usize {
    let clients = &front.clients;
    if clients.pauses.has_just_woken() && connection.has_hung_up() {
        hooks::probe("front: dropped the requests of a client that gave up during a pause");
        clients.close(connection);
        return 0;
    }
    let (mut taken, mut has_read) = (0, false);
    while taken < REQUESTS_PER_VISIT {
        let mut most_bytes = None;
        if connection.takes_requests() {
            if let Some(call) = connection.parked.take() {
                if !late::holds(front, connection, call.request()) {
                    commands::run(front, connection, *call);
                }
                pacing::end_request(connection);
                continue;
            }
            if let Some(request) = connection.next_request().transpose() {
                front.counters.commands.add();
                if !request.as_ref().is_ok_and(|request| late::holds(front, connection, request)) {
                    commands::dispatch(front, connection, request);
                }
                pacing::end_request(connection);
                taken += 1;
                if time_slice.seems_over() {
                    break;
                }
                continue;
            }
            if connection.input.borrow_mut().catch_up() {
                break;
            }
            if connection.input.borrow().has_ended() {
                clients.end(connection);
                return taken;
            }
            if connection.is_readable() {
                match pacing::how_to_read(front, connection) {
                    Reading::Freely => {}
                    Reading::AtMost(bytes) => most_bytes = Some(bytes),
                    Reading::Later => return taken,
                }
            }
        } else {
            connection.paused.set(true);
            let seeks_hang_up = || connection.awaits_hang_up() && clients.bytes() < clients.most_bytes / 4;
            if !connection.should_read_ahead(|| front.is_waking() || seeks_hang_up()) {
                return taken;
            }
        }
        if !connection.is_readable() {
            pacing::rest(connection);
            return taken;
        }
        if std::mem::replace(&mut has_read, true) {
            break;
        }
        if connection.read(&mut clients.arena.borrow_mut(), most_bytes).is_err() {
            clients.close(connection);
            return taken;
        }
        if clients.pauses.events_are_stale() {
            break;
        }
    }
    clients.want_visit(connection);
    taken
}
