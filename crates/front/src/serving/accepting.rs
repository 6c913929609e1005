//! Accepting connections, and each one's own task.

use std::future::poll_fn;
use std::net::IpAddr;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use tenure_host::{Listener, Stream, hooks, next_turn, now, prefetch, sleep, sleep_until, spawn};

use super::overflow::turn_away;
use super::{anonymous, backlog, overflow, retiring};
use crate::client::{Connection, Lateness, Port, Timer};
use crate::commands;
use crate::state::Front;

/// A few hundred microseconds' work.
pub(super) const ACCEPTS_PER_TURN: usize = 16;

const ACCEPT_RETRY: Duration = Duration::from_millis(100);
pub(super) async fn next_connection(listener: &Listener) -> (Stream, IpAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_RETRY).await;
    }
}

pub async fn accept(front: &Rc<Front>, listener: Listener, port: Port) {
    let pending_callers = overflow::pending_callers();
    loop {
        for _ in 0..ACCEPTS_PER_TURN {
            pending_callers.make_room().await;
            let (stream, address) = next_connection(&listener).await;
            if front.is_cut_off() {
                front.counters.rejected_connections.add();
                turn_away(&stream, "-CLUSTERDOWN this node is cut off from the pool; use another\r\n");
                continue;
            } else if overflow::is_full(front) && !anonymous::make_room(front) {
                overflow::admit_if_peer(front, &pending_callers, stream, address);
                continue;
            }
            front.counters.connections.add();
            let id =
                front.counters.connections.get() * front.config.threads as u64 + front.config.thread as u64;
            let queued_since = if hooks::sabotaged("S145") { now() } else { listener.empty_at() };
            let lateness = Lateness::new(queued_since);
            let flight = front.clients.flight.clone();
            let connection = Rc::new(Connection::new(id, stream, address, port, lateness, flight));
            front.clients.connections.borrow_mut().insert(connection.id, connection.clone());
            spawn(attend(front.clone(), connection));
        }
        next_turn().await;
    }
}

/// Runs the connection's timers, and tells when its socket takes more.
async fn attend(front: Rc<Front>, connection: Rc<Connection>) {
    commands::log_out(&front, &connection);
    // S23: by then it is known whether the client has already hung up.
    next_turn().await;
    let weak = (Rc::downgrade(&front), Rc::downgrade(&connection));
    connection.on_readable(move || {
        if let Some((front, connection)) = weak.0.upgrade().zip(weak.1.upgrade()) {
            prefetch(&*connection);
            front.clients.want_visit(&connection);
        }
    });
    let mut alarm = None;
    poll_fn(|context| {
        connection.waker.borrow_mut().clone_from(context.waker());
        while let Some(due) = connection.timers.soonest().filter(|_| !connection.is_closed()) {
            alarm.take_if(|(at, _)| *at != due);
            if alarm.get_or_insert_with(|| (due, sleep_until(due))).1.poll_unpin(context).is_pending() {
                break;
            }
            alarm = None;
            connection.timers.take_due(due).inspect(|&timer| expire(&front, &connection, timer));
        }
        if connection.is_closed() {
            return Poll::Ready(());
        }
        if connection.output.borrow().socket_is_full() {
            front.clients.want_write(&connection);
        }
        front.clients.want_visit(&connection);
        Poll::Pending
    })
    .await;
}

fn expire(front: &Rc<Front>, connection: &Rc<Connection>, timer: Timer) {
    match timer {
        Timer::Backlog => backlog::prevent_deadlock(front, connection),
        Timer::Stall => connection.backlog.stalled_at.set(Some(connection.backlog.awaited.get())),
        Timer::Retirement => retiring::go_on(front, connection),
    }
}
