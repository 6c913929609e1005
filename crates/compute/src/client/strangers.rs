//! Connections that have not logged in. They are closed after a while, and sooner if another needs the room.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, now, sleep};

use super::Connection;
use crate::worker::Worker;

const PATIENCE: Duration = Duration::from_secs(10);
/// Enough for a handshake, and for the longest that a login is made to wait.
const LEAST_STAY: Duration = Duration::from_millis(1500);
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);

/// Each one's id, after the time since which it has been a stranger.
#[derive(Default)]
pub struct Strangers(RefCell<BTreeSet<(Instant, u64)>>);

impl Strangers {
    pub fn add(&self, connection: &Connection) {
        if connection.stranger_since.get().is_none() && !connection.is_closed() {
            let since = now();
            connection.stranger_since.set(Some(since));
            self.0.borrow_mut().insert((since, connection.id));
        }
    }

    pub fn remove(&self, connection: &Connection) {
        if let Some(since) = connection.stranger_since.take() {
            self.0.borrow_mut().remove(&(since, connection.id));
        }
    }
}

/// False if no stranger has been here for long enough to give way.
pub(super) fn make_room(worker: &Worker) -> bool {
    close_oldest(worker, LEAST_STAY)
}

pub(super) async fn close_overdue(worker: Rc<Worker>) {
    loop {
        sleep(SWEEP_INTERVAL).await;
        // Closing thousands at once would hold up the turn.
        while (0..super::ACCEPTS_PER_TURN).all(|_| close_oldest(&worker, PATIENCE)) {
            tenure_host::next_turn().await;
        }
    }
}

fn close_oldest(worker: &Worker, least_stay: Duration) -> bool {
    let clients = &worker.clients;
    let oldest = clients.strangers.0.borrow().first().copied();
    let Some((_, id)) = oldest.filter(|(since, _)| since.elapsed() >= least_stay) else { return false };
    let connection = clients.connections.borrow()[&id].clone();
    worker.counters.login_timeouts.add();
    clients.close(&connection);
    true
}
