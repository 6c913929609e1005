//! Running an operation in this worker's own store.

use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use tenure_commands::{Access, STRING};
use tenure_host::spawn;
use tenure_pool::PartitionId;
use tenure_resp::{Protocol, Reply};
use tenure_store::{BUDGET_BYTES, Keys, Outcome, Refusal, ScanError, prefetch};

use crate::operation::{Operation, Origin};
use crate::replies::settle;
use crate::work::{Answer, Listing, Progress, Work};
use crate::worker::{Submitted, Worker};

const LONG_REPLY_BYTES: usize = 8 << 20;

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
        let operation = &mut *self.operation;
        (operation.reply, operation.has_succeeded, operation.long_value) = (None, false, None);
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
        // A connection that was closed for holding too much must not have more encoded for it.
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
        (operation.has_succeeded, operation.reply) = (!reply.starts_with(b"-"), Some(reply));
    }

    #[inline]
    fn finish(mut self, outcome: Outcome) {
        let Some(worker) = self.worker.upgrade() else { return };
        let reply = self.operation.reply.take();
        if !matches!(outcome, Outcome::Done) {
            (self.operation.has_succeeded, self.operation.long_value) = (false, None);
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
    matches!(&operation.origin, Origin::Client(connection, _) if connection.is_closed())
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

async fn run_listing(worker: &Worker, partition: PartitionId, listing: Listing) -> Result<Bytes, ScanError> {
    let cursor = |next_hash: Option<u32>| next_hash.map_or(-1, i64::from);
    Ok(match listing {
        Listing::Count => {
            let count = worker.store.key_count(partition).await?;
            worker.encode(Protocol::Resp2, |reply| reply.integer(count as i64))
        }
        Listing::Scan { from_hash, count, kind } => {
            let (mut keys, next_hash) = worker.store.scan(partition, from_hash, count as usize).await?;
            keys.retain(|(_, found)| kind.is_none_or(|kind| kind == *found));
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
