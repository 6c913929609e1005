//! S3: a write that may have been applied is answered with `UNKNOWN`, which no client library sends again.
//!
//! Its client may go on through another node. So the answer waits for a read of its key, in its session, to succeed.
//! By then it has been saved, or can no longer be executed (`channel::fence`). If that takes too long, the answer says so,
//! and the reads go on: until one succeeds, the connection may list no keys.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{hooks, now, sleep, spawn, timeout};

use super::ask::probe;
use crate::operation::{Operation, Operations, Origin};
use crate::replies::conclude;
use crate::work::Answer;
use crate::worker::Worker;

/// From a request's arrival, so that it is answered within the promised 5 s.
const PATIENCE: Duration = Duration::from_millis(4600);
const LEAST_PATIENCE: Duration = Duration::from_millis(200);
const PROBE_PAUSE: Duration = Duration::from_millis(100);
const KEYS_PER_PROBE: usize = 128;
const ENDED: Bytes = Bytes::from_static(
    b"-UNKNOWN the key's owner failed; the request may have been applied, and will not be later\r\n",
);
const OPEN: Bytes = Bytes::from_static(
    b"-UNKNOWN the key's owner is out of reach; the request may have been applied, or may yet be\r\n",
);

pub async fn answer_doubts(worker: Rc<Worker>) {
    loop {
        let mut doubts = worker.doubts.take().await;
        let kind = |operation: &Operation| (operation.partition, operation.session);
        doubts.sort_by_key(|operation| kind(operation));
        while let Some(last) = doubts.last().map(|last| kind(last)) {
            let first = doubts.partition_point(|operation| kind(operation) < last);
            let group = doubts.split_off(first.max(doubts.len().saturating_sub(KEYS_PER_PROBE)));
            spawn(answer(worker.clone(), group));
        }
    }
}

/// `doubts` are of one partition and session. One key stands for all of an operation's, since they are saved together.
async fn answer(worker: Rc<Worker>, doubts: Operations) {
    hooks::probe("compute: an outcome was unknown");
    let oldest = doubts.iter().map(|operation| age(operation)).max().unwrap_or_default();
    let keys = Vec::from_iter(doubts.iter().map(|operation| operation.work.key(0).to_vec()));
    let (keys, session, slot) =
        (Vec::from_iter(keys.iter().map(Vec::as_slice)), doubts[0].session, doubts[0].slot);
    let patience = PATIENCE.saturating_sub(oldest).max(LEAST_PATIENCE);
    let has_ended = timeout(patience, probe(&worker, session, slot, &keys)).await == Some(Ok(()));
    let mut barred = Vec::new();
    for operation in doubts {
        worker.counters.unknown_outcomes.add();
        if let Origin::Client(connection, _) = &operation.origin
            && !has_ended
        {
            connection.refusals.borrow_mut().open_writes += 1;
            barred.push(connection.clone());
        }
        conclude(&worker, operation, Answer::Reply(if has_ended { ENDED } else { OPEN }));
    }
    while barred.iter().any(|it| !it.is_closed()) && probe(&worker, session, slot, &keys).await.is_err() {
        sleep(PROBE_PAUSE).await;
    }
    // Closing has reset the count.
    barred.iter().filter(|it| !it.is_closed()).for_each(|it| it.refusals.borrow_mut().open_writes -= 1);
}

fn age(operation: &Operation) -> Duration {
    match operation.origin {
        Origin::Client(..) => operation.timing.began().elapsed(),
        _ => operation.held_since.unwrap_or_else(now).elapsed(),
    }
}
