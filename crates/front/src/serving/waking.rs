//! A node that finds itself replaced runs no write that was waiting for it.
//!
//! Its clients may have given up, had the same writes acknowledged elsewhere, and gone on to newer ones. Their hang-ups
//! can be stuck behind what they sent, or in a proxy, and any amount may still be on its way. So each connection that
//! had something waiting may write no more, and is retired.
//!
//! A machine whose clocks stood still learns of its pause only from the pool. So the loss of a partition counts whenever it is found.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use tenure_host::{Instant, hooks, next_tick, now, sleep, spawn};

use crate::client::Connection;
use crate::client::backlog::{BACKLOG_BYTES, BACKLOG_PATIENCE, BACKLOG_QUIET, READ_AHEAD_BYTES};
use crate::state::Front;

/// Shorter than any pause that counts, so that it is overdue on waking.
const LOOK: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(1);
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
    if let Some(pause) = pause.filter(|_| !front.has_unjudged_loss()) {
        look_for_hang_ups(front, pause.began).await;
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
        sleep(SETTLING).await;
        if front.counters.connections.get() == before || began.elapsed() >= PATIENCE {
            return;
        }
    }
}

/// A client may have given up although nobody replaced the node. Its hang-up comes behind all that it sent, which is
/// read ahead meanwhile. One that has sent too much for that is taken to have given up, except by a gateway, whose
/// pauses refuse nothing (S44). So is one whose socket this node was too slow to empty in time.
async fn look_for_hang_ups(front: &Rc<Front>, paused_at: Instant) {
    let received = |connections: &[Rc<Connection>]| {
        connections.iter().map(|connection| connection.input.borrow().received_bytes()).sum::<u64>()
    };
    let began = now();
    let mut behind = BTreeSet::new();
    let mut blocked = blocked_connections(front, paused_at);
    while !blocked.is_empty() && began.elapsed() < BACKLOG_PATIENCE {
        let before = received(&blocked);
        blocked.iter().for_each(|connection| front.clients.want_visit(connection));
        sleep(BACKLOG_QUIET).await;
        behind.extend(blocked.iter().filter(|it| it.has_backlog_in_socket()).map(|it| it.id));
        let is_read = |it: &Rc<Connection>| !it.should_read_ahead(|| true) || !it.is_readable();
        if received(&blocked) == before && blocked.iter().all(is_read) {
            break;
        }
        blocked = blocked_connections(front, paused_at);
    }
    if !front.config.is_gateway() {
        let is_overdue = began.elapsed() >= BACKLOG_PATIENCE;
        let may_hide_one = |it: &&Rc<Connection>| {
            it.input.borrow().bytes() >= READ_AHEAD_BYTES || is_overdue && behind.contains(&it.id)
        };
        blocked.iter().filter(may_hide_one).for_each(|it| it.disown());
    }
}

/// Those that have work held, or a write that another node may doubt, and may have filled their sockets.
/// A busy node may not yet have come round to the request that it will hold.
fn blocked_connections(front: &Front, paused_at: Instant) -> Vec<Rc<Connection>> {
    let stalls = front.lanes.stalls.borrow();
    let mut held =
        Vec::from_iter(stalls.values().flat_map(|stall| &stall.held).filter_map(|it| it.client().cloned()));
    held.extend(front.channels.peers().iter().flat_map(|channel| channel.writers()));
    let is_next = |it: &Connection| {
        it.awaits_visit.get() && (it.parked_bytes() > 0 || it.latest.get().began() <= paused_at)
    };
    let late = front.clients.all().into_iter().filter(|it| it.awaits_hang_up() || is_next(it));
    let blocked = BTreeMap::from_iter(held.into_iter().chain(late).map(|it| (it.id, it)));
    blocked.into_values().filter(|it| it.bytes() >= BACKLOG_BYTES || it.has_backlog_in_socket()).collect()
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
        }
    }
}
