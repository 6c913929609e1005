//! Sending replies, at the end of each turn.
//!
//! A write costs as much as several requests do. So replies to requests that came together leave together, unless
//! one of them is slow. A request that came alone waits for nothing.

use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use tenure_host::{Instant, TimeSlice, end_of_turn, latest_reading, now, prefetch, sleep_until};

use super::backlog;
use crate::client::Connection;
use crate::replies::charge;
use crate::routing;
use crate::state::Front;

/// About a turn: a read from the pool is waited for, and a sync is not.
const LINGER: Duration = Duration::from_micros(100);
/// After this much the clock is read, so that the time slice sees it.
const LONG_WRITE_BYTES: usize = 16 << 10;

pub(super) async fn write_replies(front: Rc<Front>) {
    let clients = &front.clients;
    let (mut batch, mut lingering) = (VecDeque::new(), VecDeque::<(Instant, Rc<Connection>)>::new());
    let time_slice = TimeSlice::default();
    loop {
        let wanted = clients.write_wanted.until(|| !clients.to_write.borrow().is_empty());
        match lingering.front() {
            Some(&(deadline, _)) => drop(select(pin!(wanted), sleep_until(deadline)).await),
            None => wanted.await,
        }
        // The second goes behind the turn's frames, so that the pool works on those while clients are written to.
        end_of_turn().await;
        end_of_turn().await;
        if time_slice.is_over() {
            time_slice.next().await;
        }
        let now = latest_reading();
        std::mem::swap(&mut batch, &mut clients.to_write.borrow_mut());
        while let Some(connection) = batch.pop_front() {
            // These arrive during the system call.
            batch.get(1).inspect(|later| prefetch::<Connection>(later));
            batch.front().inspect(|next| next.output.borrow().prefetch());
            if time_slice.seems_over() {
                time_slice.next().await;
            }
            connection.awaits_write.set(false);
            if !connection.output.borrow().has_only_part_of_a_burst() {
                write(&front, &connection);
            } else if connection.lingers_until.get().is_none() {
                connection.lingers_until.set(Some(now + LINGER));
                lingering.push_back((now + LINGER, connection));
            }
        }
        while let Some((deadline, connection)) = lingering.front() {
            if connection.lingers_until.get() == Some(*deadline) {
                if now < *deadline {
                    break;
                }
                if time_slice.seems_over() {
                    time_slice.next().await;
                }
                write(&front, connection);
            }
            lingering.pop_front();
        }
    }
}

fn write(front: &Rc<Front>, connection: &Rc<Connection>) {
    let clients = &front.clients;
    connection.lingers_until.set(None);
    let due = connection.overtaking.borrow_mut().take_due(connection.output.borrow().first_awaited());
    if let Some(read) = due {
        routing::submit(front, read);
    }
    if connection.publishing.waiting.get() > 0 {
        connection.publishing.progressed.notify();
    }
    if connection.withholds_replies() {
        return;
    }
    let is_long = connection.output.borrow().ready_bytes() >= LONG_WRITE_BYTES;
    let outcome = connection.write();
    if is_long {
        now();
    }
    if outcome.is_err() {
        clients.close(connection);
        return;
    } else if connection.is_finished() {
        if connection.finish_sending() {
            clients.release(connection);
        }
        return;
    }
    connection.retire_if_worn();
    backlog::check(front, connection);
    charge(front, connection, connection.buffered_bytes());
    let output = connection.output.borrow();
    let can_go_on = || !output.socket_is_full() || connection.is_writable() || output.has_more_to_copy();
    if output.has_ready_bytes() && can_go_on() {
        clients.want_write(connection);
    }
    drop(output);
    if connection.paused.get() && (connection.takes_requests() || connection.should_read_ahead(|| false)) {
        connection.paused.set(false);
        clients.want_visit(connection);
    }
}
