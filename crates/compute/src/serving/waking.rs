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
use tenure_host::{Instant, hooks, next_tick, now, sleep, spawn, timeout};

use super::retiring;
use crate::channel::Pending;
use crate::client::Connection;
use crate::client::backlog::READ_AHEAD_BYTES;
use crate::operation::{Operation, Origin};
use crate::worker::Worker;

/// Shorter than any pause that counts, so that it is overdue on waking.
const LOOK: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(1);
/// Time to read what the sockets hold.
const SETTLING: Duration = Duration::from_millis(10);
/// Once one loss is known, the others are waited for only so that one judgement covers them.
const FURTHER_LOSSES: Duration = Duration::from_millis(50);
/// A worker that has no partition to show otherwise is taken to have been replaced after a pause of this length.
const LONG_PAUSE: Duration = Duration::from_millis(500);
/// Less than any socket holds.
const BACKLOG_BYTES: usize = 32 << 10;
/// A backlog that has not grown for this long has been read to its end.
const BACKLOG_QUIET: Duration = Duration::from_millis(50);
/// A pause is dated from the tick that it made late.
const MARGIN: Duration = Duration::from_millis(250);

pub(super) async fn judge_pauses(worker: Rc<Worker>) {
    let timed = worker.clone();
    spawn(async move { timed.clients.pauses.keep_time().await });
    loop {
        let (changed, stalled) =
            (worker.store.changed().notified(), worker.lanes.attention_wanted.notified());
        select(select(pin!(changed), pin!(stalled)), next_tick(LOOK)).await;
        worker.note_uncounted_pause();
        while worker.is_waking() {
            judge(&worker).await;
        }
    }
}

async fn judge(worker: &Rc<Worker>) {
    let (waking, began) = (&worker.waking, now());
    let pause = worker.clients.pauses.last(began).filter(|pause| pause.began != waking.judged_pause.get());
    let is_confirmed = confirm_partitions(worker).await;
    accept_waiting_callers(worker).await;
    if pause.is_some() && !worker.has_unjudged_loss() {
        look_for_hang_ups(worker).await;
    }

    let losses = worker.store.losses();
    let has_lost = waking.judged_losses.replace(losses) != losses;
    let was_long_away = pause.is_some_and(|pause| pause.ended - pause.began >= LONG_PAUSE);
    if has_lost || was_long_away && !is_confirmed && worker.placement.view().nodes().len() > 1 {
        disown_what_waits(worker, pause.map_or(began, |pause| pause.began));
    }
    pause.inspect(|pause| waking.judged_pause.set(pause.began));
    waking.judged.notify();
    worker.lanes.retry_now();
}

/// Has the store find its losses. Returns whether it is known to have some partition still.
async fn confirm_partitions(worker: &Worker) -> bool {
    let is_confirmed = std::cell::Cell::new(false);
    let confirm = async |partition| {
        if worker.store.confirm(partition).await {
            is_confirmed.set(true);
        }
    };
    let loss = async {
        worker.store.changed().until(|| worker.has_unjudged_loss()).await;

        sleep(FURTHER_LOSSES).await;
    };
    timeout(PATIENCE, select(pin!(loss), join_all(worker.store.held().into_iter().map(confirm)))).await;

    is_confirmed.get()
}

/// The kernel went on accepting connections, and their requests, while the node stood still.
async fn accept_waiting_callers(worker: &Worker) {
    let began = now();
    loop {
        let before = worker.counters.connections.get();
        sleep(SETTLING).await;
        if worker.counters.connections.get() == before || began.elapsed() >= PATIENCE {
            return;
        }
    }
}

/// A client may have given up although nobody replaced the node. Its hang-up comes behind all that it sent, which is
/// read ahead meanwhile. One that has sent too much for that is taken to have given up.
async fn look_for_hang_ups(worker: &Rc<Worker>) {
    let received = |connections: &[Rc<Connection>]| {
        connections.iter().map(|connection| connection.input.borrow().received_bytes()).sum::<u64>()
    };
    let began = now();
    let mut blocked = blocked_connections(worker);
    while !blocked.is_empty() && began.elapsed() < PATIENCE {
        let before = received(&blocked);
        blocked.iter().for_each(|connection| worker.clients.want_visit(connection));
        sleep(BACKLOG_QUIET).await;
        let is_read = |it: &Rc<Connection>| !it.should_read_ahead(|| true) || !it.is_readable();
        if received(&blocked) == before && blocked.iter().all(is_read) {
            break;
        }
        blocked = blocked_connections(worker);
    }
    for connection in blocked.iter().filter(|it| it.input.borrow().bytes() >= READ_AHEAD_BYTES) {
        disown(worker, connection);
    }
}

/// Those that have work held, or a write that another node may ask for again, and may have filled their sockets.
fn blocked_connections(worker: &Worker) -> Vec<Rc<Connection>> {
    let client = |operation: &Operation| match &operation.origin {
        Origin::Client(connection, _) => Some(connection.clone()),
        _ => None,
    };
    let stalls = worker.lanes.stalls.borrow();
    let mut held = Vec::from_iter(stalls.values().flat_map(|stall| &stall.held).filter_map(|it| client(it)));
    for channel in worker.channels.peers() {
        held.extend(channel.pending.borrow().iter().filter_map(|(_, (_, pending))| match pending {
            Pending::One(operation) if operation.writes() => client(operation),
            _ => None,
        }));
    }
    let late = worker.clients.all().into_iter().filter(|connection| connection.lateness.is_waiting.get());
    let blocked = held.into_iter().chain(late).filter(|connection| connection.bytes() >= BACKLOG_BYTES);
    BTreeMap::from_iter(blocked.map(|connection| (connection.id, connection))).into_values().collect()
}

fn disown(worker: &Rc<Worker>, connection: &Rc<Connection>) {
    connection.is_stale.set(true);
    connection.retirement.want();
    retiring::attend(worker, connection);
}

fn disown_what_waits(worker: &Rc<Worker>, since: Instant) {
    hooks::probe("compute: a node that was replaced disowned the requests that waited");
    worker.waking.stale_before.set(worker.lanes.next_serial());
    for connection in worker.clients.all() {
        let was_active = connection.latest.get().began() + MARGIN >= since;
        if was_active
            || connection.owes_replies()
            || connection.has_untaken_input()
            || connection.is_readable()
        {
            disown(worker, &connection);
        }
    }
}
