//! Running an operation in this worker's own store.

use std::borrow::Cow;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tenure_commands::{Access, STRING, type_of};
use tenure_host::{spawn, timeout};
use tenure_pool::PartitionId;
use tenure_resp::{Protocol, Reply};
use tenure_store::{BUDGET_BYTES, Keys, Length, Outcome, Receipt, Refusal, ScanError, Sending, prefetch};

use crate::flight::{Charge, ReplyCharge};
use crate::operation::{Operation, Origin};
use crate::replies::settle;
use crate::work::{Answer, Listing, Progress, Work};
use crate::worker::{Submitted, Worker};

const LONG_REPLY_BYTES: usize = 8 << 20;
const LONGEST_SCAN_BYTES: usize = 2 << 20;
const PAGE_PATIENCE: Duration = Duration::from_secs(2);
const NO_ROOM_FOR_PAGE: Bytes =
    Bytes::from_static(b"-TRYAGAIN the node holds too many replies; nothing was changed\r\n");
const FORGOTTEN: Bytes =
    Bytes::from_static(b"-UNKNOWN the write's receipt is no longer kept; it may have been applied\r\n");

/// Runs on this worker's own partitions.
#[inline]
pub fn run_here(worker: &Rc<Worker>, operation: Box<Operation>) {
    let Work::Listing(listing) = operation.work else {
        return worker
            .store
            .submit(operation.partition, Submitted { worker: Rc::downgrade(worker), operation });
    };
    let worker = worker.clone();
    spawn(async move {
        let most_bytes = match listing {
            Listing::Count | Listing::MapLife => 0,
            Listing::Scan { count, .. } => {
                LONGEST_SCAN_BYTES.min(count as usize * worker.store.limits().key_bytes)
            }
            Listing::Snapshot { .. } => worker.max_value_bytes,
        };
        let Some(_room) = room_for_page(&worker, most_bytes).await else {
            return settle(&worker, operation, Answer::Refused(NO_ROOM_FOR_PAGE));
        };
        let answer = match run_listing(&worker, operation.partition, listing).await {
            Ok(reply) => Answer::Reply(reply),
            Err(ScanError::NotOwner) => Answer::Returned,
            Err(ScanError::Refused(refusal)) => answer_to(&worker, &refusal),
        };
        settle(&worker, operation, answer);
    });
}

impl tenure_store::Operation for Submitted {
    #[inline]
    fn key_count(&self) -> usize {
        self.operation.work.key_count()
    }

    #[inline(always)]
    fn key(&self, key: usize) -> &[u8] {
        self.operation.work.key(key)
    }

    #[inline]
    fn access(&self) -> tenure_store::Access {
        match self.operation.work.access() {
            Access::Read => tenure_store::Access::Read,
            Access::Overwrite => tenure_store::Access::Overwrite,
            Access::Update => tenure_store::Access::Update,
        }
    }

    fn needs_value(&self, key: usize) -> bool {
        self.operation.work.needs_value(key)
    }

    fn session(&self) -> u64 {
        self.operation.session
    }

    #[inline]
    fn prefetch(&self) {
        prefetch::<Operation>(&self.operation);
    }

    #[inline]
    fn prefetch_further(&self) {
        if let (Origin::Client(connection, ticket), Work::Call(call)) =
            (&self.operation.origin, &self.operation.work)
        {
            connection.prefetch_place(*ticket);
            prefetch(&call.request().frame()[0]);
        }
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        self.forget_reply();
        let operation = &mut *self.operation;
        let progress = keys.resume();
        let Some(worker) =
            self.worker.upgrade().filter(|worker| !worker.lanes.is_closed(operation.partition))
        else {
            return keys.undo();
        };
        if !worker.may_run(operation) {
            worker.lanes.close(operation.partition);
            return keys.undo();
        }
        // Nothing more is encoded for a connection or a channel that has been closed.
        let reply = if is_abandoned(operation) && operation.work.access() == Access::Read {
            Bytes::new()
        } else if let Some((STRING, value)) = keys.share()
            && is_a_clients_get(operation)
        {
            worker.encode(operation.protocol, |reply| {
                reply.bulk_header(operation.long_value.insert(Box::new(value)).len())
            })
        } else if let Some(progress) = progress {
            resume(operation, &worker, keys, progress)
        } else {
            let mut stopped = None;
            let reply = worker.encode(operation.protocol, |reply| {
                stopped = operation.work.execute(keys, worker.max_value_bytes, reply, None);
            });
            match stopped {
                None => reply,
                Some(progress) => suspend(keys, progress, reply.into()),
            }
        };
        let bytes = reply.len() + operation.long_value.as_ref().map_or(0, |value| value.len());
        operation.reply_charge = worker.clients.flight.replies.charge(bytes);
        (operation.has_succeeded, operation.reply) = (!reply.starts_with(b"-"), Some(reply));
    }

    fn reply_bytes(&self) -> usize {
        self.operation.reply_charge.as_ref().map_or(0, ReplyCharge::bytes)
    }

    #[inline]
    fn forget_reply(&mut self) {
        let Operation { reply, has_succeeded, long_value, reply_charge, .. } = &mut *self.operation;
        (*reply, *has_succeeded, *long_value, *reply_charge) = (None, false, None, None);
    }

    #[inline]
    fn sending(&self) -> Option<Sending> {
        self.operation.work.sending()
    }

    fn reply(&self) -> Option<Cow<'_, [u8]>> {
        self.operation.reply.as_deref().map(Cow::from)
    }

    fn replay(&mut self, receipt: Receipt) {
        self.forget_reply();
        let Some(worker) = self.worker.upgrade() else { return };
        let reply = match receipt {
            Receipt::Reply(reply) => reply,
            Receipt::Refusal(text) => worker.encode_error(&text),
            Receipt::Forgotten => FORGOTTEN,
        };
        let operation = &mut *self.operation;
        operation.reply_charge = worker.clients.flight.replies.charge(reply.len());
        (operation.has_succeeded, operation.reply) = (!reply.starts_with(b"-"), Some(reply));
    }

    #[inline]
    fn finish(mut self, outcome: Outcome) {
        let Some(worker) = self.worker.upgrade() else { return };
        let reply = self.operation.reply.take();
        if !matches!(outcome, Outcome::Done) {
            self.forget_reply();
        }
        let answer = match outcome {
            Outcome::Done => reply.map_or(Answer::Returned, Answer::Reply),
            Outcome::NotOwner => Answer::Returned,
            Outcome::Refused(refusal) => answer_to(&worker, &refusal),
            Outcome::Unknown => Answer::Unknown,
        };
        settle(&worker, self.operation, answer);
    }
}

fn is_abandoned(operation: &Operation) -> bool {
    match &operation.origin {
        Origin::Client(connection, _) => connection.is_closed(),
        Origin::Remote(requester) => requester.is_gone(),
        Origin::Task(_) => false,
    }
}

fn is_a_clients_get(operation: &Operation) -> bool {
    matches!((&operation.origin, &operation.work), (Origin::Client(..), Work::Call(call)) if call.command().name == "get")
}

/// Runs a later slice of an execution, whose reply has left the scratch buffer.
#[cold]
fn resume(operation: &Operation, worker: &Worker, keys: &mut Keys<'_>, mut progress: Box<Progress>) -> Bytes {
    let mut output = std::mem::take(&mut progress.reply);
    if output.len() > LONG_REPLY_BYTES && output.capacity() < BUDGET_BYTES {
        // Growing later would copy it all in one step. Pages that stay untouched cost nothing.
        output.reserve(BUDGET_BYTES - output.len());
    }
    let reply = &mut Reply::new(&mut output, operation.protocol);
    match operation.work.execute(keys, worker.max_value_bytes, reply, Some(progress)) {
        None => Vec::from(output).into_boxed_slice().into(),
        Some(progress) => suspend(keys, progress, output),
    }
}

/// Returns a stand-in for the reply, which a later execution replaces.
#[cold]
fn suspend(keys: &mut Keys<'_>, mut progress: Box<Progress>, reply: BytesMut) -> Bytes {
    progress.reply = reply;
    keys.suspend(progress);
    Bytes::new()
}

fn answer_to(worker: &Worker, refusal: &Refusal) -> Answer {
    let reply = worker.encode_error(refusal);
    if matches!(refusal, Refusal::Busy(_)) { Answer::Refused(reply) } else { Answer::Reply(reply) }
}

/// A listing is no job of the store, so it waits here as a job would there. `None` if that took too long.
async fn room_for_page(worker: &Worker, bytes: usize) -> Option<Charge> {
    let wait = async {
        let (room, outlet) = (worker.clients.flight.pages.reserve(bytes).await, worker.store.outlet());
        if let Some(length) = Length::of(bytes).filter(|&length| outlet.is_shut(length)) {
            outlet.opening(length).await;
        }
        room
    };
    timeout(PAGE_PATIENCE, wait).await
}

async fn run_listing(worker: &Worker, partition: PartitionId, listing: Listing) -> Result<Bytes, ScanError> {
    let cursor = |next_hash: Option<u32>| next_hash.map_or(-1, i64::from);
    Ok(match listing {
        Listing::Count => {
            let count = worker.store.key_count(partition).await?;
            worker.encode(Protocol::Resp2, |reply| reply.integer(count as i64))
        }
        Listing::MapLife => {
            let life = worker.clients.longest_map_life();
            worker.encode(Protocol::Resp2, |reply| reply.integer(life.as_secs() as i64))
        }
        Listing::Scan { from_hash, count, kind } => {
            let (mut keys, next_hash) = worker.store.scan(partition, from_hash, count as usize).await?;
            keys.retain(|(_, found)| kind.is_none_or(|kind| kind == type_of(*found)));
            worker.encode(Protocol::Resp2, |reply| {
                reply.array(3);
                reply.integer(i64::from(worker.pool.layout().slots_of(partition).end - 1));
                reply.integer(cursor(next_hash));
                reply.array(keys.len());
                keys.iter().for_each(|(key, _)| reply.bulk(key));
            })
        }
        Listing::Snapshot { id, from_hash, count } => {
            let page = worker.store.read_pinned(partition, id, from_hash, count as usize).await?;
            worker.encode(Protocol::Resp2, |reply| {
                let Some((entries, next_hash)) = page else { return reply.null() };
                reply.array(2);
                reply.integer(cursor(next_hash));
                reply.array(entries.len());
                for (key, value) in entries {
                    reply.array(4);
                    reply.bulk(key);
                    reply.integer(value.kind.into());
                    reply.integer(value.deadline_ms.unwrap_or(0) as i64);
                    reply.bulk(value.bytes);
                }
            })
        }
    })
}
