//! S3: a write that may have been applied, and cannot be sent again in time, is answered with `UNKNOWN`, which no client library sends again.
//!
//! Its client may go on through another node. So the answer waits for a read of its key, in its session, to succeed.
//! By then it has been saved, or can no longer be executed (the owner's fence). If that takes too long, the answer says so,
//! and the reads go on: until one succeeds, the connection may list no keys and send no message.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{hooks, sleep, spawn, timeout};

use super::ask::probe;
use crate::fate::Fate;
use crate::operation::{Operation, Operations, Origin};
use crate::replies::conclude;
use crate::state::Front;
use tenure_orders::Answer;

/// From a request's arrival, so that it is answered within the promised 5 s.
const PATIENCE: Duration = Duration::from_millis(4600);
const LEAST_PATIENCE: Duration = Duration::from_millis(200);
const PROBE_PAUSE: Duration = Duration::from_millis(100);
const KEYS_PER_PROBE: usize = 128;
const ENDED: Bytes = Bytes::from_static(
    b"-UNKNOWN the key's owner failed; the request may have been applied, and will not be later\r\n",
);

pub async fn answer_doubts(front: Rc<Front>) {
    loop {
        let mut doubts = front.doubts.take().await;
        let kind = |operation: &Operation| (operation.order.partition, operation.order.session);
        doubts.sort_by_key(|operation| kind(operation));
        while let Some(last) = doubts.last().map(|last| kind(last)) {
            let first = doubts.partition_point(|operation| kind(operation) < last);
            let group = doubts.split_off(first.max(doubts.len().saturating_sub(KEYS_PER_PROBE)));
            spawn(answer(front.clone(), group));
        }
    }
}

/// `doubts` are of one partition and session. One key stands for all of an operation's, since they are saved together.
async fn answer(front: Rc<Front>, doubts: Operations) {
    hooks::probe("front: an outcome was unknown");
    let oldest = doubts.iter().map(|operation| operation.timing.began().elapsed()).max().unwrap_or_default();
    let keys = Vec::from_iter(doubts.iter().map(|operation| match &operation.order.work {
        work if work.key_count() == 0 => Vec::new(),
        work => work.key(0).to_vec(),
    }));
    let (keys, session, slot) =
        (Vec::from_iter(keys.iter().map(Vec::as_slice)), doubts[0].order.session, doubts[0].order.slot);
    let patience = PATIENCE.saturating_sub(oldest).max(LEAST_PATIENCE);
    let has_ended = timeout(patience, probe(&front, session, slot, &keys)).await == Some(Ok(()));
    let open =
        || front.encode_error(format_args!("UNKNOWN the key's owner is out of reach; {}", Fate::MAY_YET_BE));
    let mut barred = Vec::new();
    for operation in doubts {
        if let Origin::Client(connection, ticket) = &operation.origin
            && operation.order.writes()
        {
            let output = connection.output.borrow();
            connection
                .refusals
                .borrow_mut()
                .note_doubt(*ticket..output.next_ticket(), output.first_awaited());
        }
        if let Some(connection) = operation.client().filter(|_| operation.order.writes()) {
            let sent = connection.input.borrow().received_bytes() + connection.unread_bytes();
            connection.refusals.borrow_mut().doubted_input = sent;
        }
        if let Some(connection) = operation.client()
            && !has_ended
        {
            connection.refusals.borrow_mut().open_writes += 1;
            barred.push(connection.clone());
        }
        conclude(&front, operation, Answer::Reply(if has_ended { ENDED } else { open() }));
    }
    while barred.iter().any(|it| !it.is_closed()) && probe(&front, session, slot, &keys).await.is_err() {
        sleep(PROBE_PAUSE).await;
    }
    // Closing has reset the count.
    for connection in barred.iter().filter(|it| !it.is_closed()) {
        connection.refusals.borrow_mut().open_writes -= 1;
        connection.publishing.progressed.notify();
    }
}
