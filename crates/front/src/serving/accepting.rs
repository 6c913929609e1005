//! Accepting connections, and each one's own task.

use std::future::poll_fn;
use std::net::IpAddr;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use tenure_host::{Listener, Stream, next_turn, sleep, spawn};

use super::overflow::turn_away;
use super::{anonymous, overflow};
use crate::client::{Connection, Port};
use crate::commands;
use crate::state::Front;

const ACCEPTS_PER_TURN: usize = 64;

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
                overflow::admit_if_peer(front, &pending_callers, stream);
                continue;
            }
            front.counters.connections.add();
            let id = front.counters.connections.get() * front.config.threads as u64;
            let flight = front.clients.flight.clone();
            let connection = Connection::new(id + front.config.thread as u64, stream, address, port, flight);
            let connection = Rc::new(connection);
            front.clients.connections.borrow_mut().insert(connection.id, connection.clone());
            spawn(pass_on_events(front.clone(), connection));
        }
        next_turn().await;
    }
}

async fn pass_on_events(front: Rc<Front>, connection: Rc<Connection>) {
    commands::log_out(&front, &connection);
    // By then it is known whether the client has already hung up.
    next_turn().await;
    poll_fn(|context| {
        if connection.is_closed() {
            return Poll::Ready(());
        }
        connection.waker.borrow_mut().clone_from(context.waker());
        if connection.output.borrow().socket_is_full() {
            front.clients.want_write(&connection);
        }
        front.clients.want_visit(&connection);
        Poll::Pending
    })
    .await;
}
