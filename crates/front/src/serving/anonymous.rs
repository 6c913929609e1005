//! Connections that have not logged in. They are closed after a while, and sooner if another needs the room.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::sleep;

use crate::state::Front;

const PATIENCE: Duration = Duration::from_secs(10);
/// Enough for a handshake, and for the longest that a login is made to wait.
const LEAST_STAY: Duration = Duration::from_millis(1500);
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// Closing thousands at once would hold up the turn.
const CLOSES_PER_TURN: usize = 64;

/// False if no anonymous connection has been here for long enough to give way.
pub(super) fn make_room(front: &Front) -> bool {
    close_oldest(front, LEAST_STAY)
}

pub(super) async fn close_overdue(front: Rc<Front>) {
    loop {
        sleep(SWEEP_INTERVAL).await;
        while (0..CLOSES_PER_TURN).all(|_| close_oldest(&front, PATIENCE)) {
            tenure_host::next_turn().await;
        }
    }
}

fn close_oldest(front: &Front, least_stay: Duration) -> bool {
    let clients = &front.clients;
    let oldest = clients.anonymous.oldest();
    let Some((_, id)) = oldest.filter(|(since, _)| since.elapsed() >= least_stay) else { return false };
    let connection = clients.connections.borrow()[&id].clone();
    front.counters.login_timeouts.add();
    clients.close(&connection);
    true
}
