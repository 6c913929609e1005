//! A node that finds itself replaced runs no write that was waiting for it.
//!
//! Its clients may have given up, had the same writes acknowledged elsewhere, and gone on to newer ones. Their hang-ups
//! can be stuck behind what they sent, or in a proxy, and any amount may still be on its way. So each connection that
//! had something waiting may write no more, and is retired.
//!
//! A machine whose clocks stood still learns of its pause only from the pool. So the loss of a partition counts whenever it is found.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select};
use tenure_host::{Instant, hooks, next_tick, next_turn, now, sleep, spawn, timeout};

use super::accepting::ACCEPTS_PER_TURN;
use super::late;
use crate::client::Connection;
use crate::state::Front;

/// Shorter than any pause that counts, so that it is overdue on waking.
const LOOK: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(1);
/// Nothing is forwarded meanwhile. A client whose search takes longer is taken to have hung up.
const LONGEST_SEARCH: Duration = Duration::from_secs(2);
/// Time to read what the sockets hold.
const SETTLING: Duration = Duration::from_millis(10);
/// A front that has no partition to show otherwise is taken to have been replaced after a pause of this length.
const LONG_PAUSE: Duration = Duration::from_millis(500);
/// A pause is dated from the tick that it made late.
const MARGIN: Duration = Duration::from_millis(250);

pub(super) async fn judge_pauses(front: Rc<Front>) {
    let timed = front.clone();
    spawn(async move { timed.clients.pauses.keep_time().await });
    loop {
        // A change in the backend's partitions wants attention too.
        select(pin!(front.lanes.attention_wanted.notified()), next_tick(LOOK)).await;
        front.note_uncounted_pause();
        while front.is_waking() {
            judge(&front).await;
        }
    }
}

async fn judge(front: &Rc<Front>) {
    let (waking, began) = (&front.waking, now());
    let pause = front.clients.pauses.last(began).filter(|pause| pause.began != waking.judged_pause.get());
    let is_confirmed = front.backend.confirm_partitions(waking.judged_losses.get()).await;
    accept_waiting_callers(front).await;
    if pause.is_some() && !front.has_unjudged_loss() {
        look_for_hang_ups(front).await;
    }

    let losses = front.backend.losses();
    let has_lost = waking.judged_losses.replace(losses) != losses;
    let was_long_away = pause.is_some_and(|pause| pause.ended - pause.began >= LONG_PAUSE);
    if has_lost || was_long_away && !is_confirmed && front.placement.routes().nodes.len() > 1 {
        disown_what_waits(front, pause.map_or(began, |pause| pause.began));
    }
    pause.inspect(|pause| waking.judged_pause.set(pause.began));
    waking.judged.notify();
    front.lanes.retry_now();
}

/// The kernel went on accepting connections, and their requests, while the node stood still.
async fn accept_waiting_callers(front: &Front) {
    let began = now();
    loop {
        let before = front.counters.connections.get();
        next_turn().await;
        next_turn().await;
        // Then every listener's queue has run dry. Later callers have not waited, and may never stop coming.
        if front.counters.connections.get() - before < ACCEPTS_PER_TURN as u64 || began.elapsed() >= PATIENCE
        {
            return sleep(SETTLING).await;
        }
    }
}

/// A client may have given up although nobody replaced the node. Writes that have yet to be taken will look for its
/// hang-up themselves. Those that are held, or that another node may doubt, wait for this.
async fn look_for_hang_ups(front: &Rc<Front>) {
    for connection in front.clients.all().iter().filter(|it| it.has_untaken_input() || it.is_readable()) {
        connection.lateness.note_pause();
    }
    let search = async |connection: Rc<Connection>| {
        if timeout(LONGEST_SEARCH, late::search(front, &connection, true)).await.is_none() {
            connection.lateness.suspect();
        }
    };
    join_all(blocked_connections(front).into_iter().map(search)).await;
}

/// Those that have work under way, and may have filled their sockets.
fn blocked_connections(front: &Front) -> Vec<Rc<Connection>> {
    let stalls = front.lanes.stalls.borrow();
    let held = stalls.values().flat_map(|stall| &stall.held).filter_map(|it| it.client().cloned());
    let sent = Vec::from_iter(front.channels.peers().iter().flat_map(|channel| channel.writers()));
    let blocked = BTreeMap::from_iter(held.chain(sent).map(|it| (it.id, it)));
    blocked
        .into_values()
        .filter(|it| it.bytes() + it.unread_bytes() as usize >= late::SMALLEST_SOCKET_BYTES)
        .collect()
}

fn disown_what_waits(front: &Rc<Front>, since: Instant) {
    hooks::probe("front: a node that was replaced disowned the requests that waited");
    front.waking.stale_before.set(front.lanes.next_serial());
    for connection in front.clients.all() {
        let was_active = connection.latest.get().began() + MARGIN >= since;
        if was_active
            || connection.owes_replies()
            || connection.has_untaken_input()
            || connection.is_readable()
        {
            connection.disown();
            connection.retire();
        }
    }
}
