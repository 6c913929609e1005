//! Work on its way to a store, and its answer on the way back.

use std::cell::Cell;
use std::rc::{Rc, Weak};

use bytes::{Bytes, BytesMut};
use tenure_commands::{Access, STRING};
use tenure_host::{Instant, Signal, spawn};
use tenure_pool::PartitionId;
use tenure_resp::{Protocol, Reply, ReplyParser, Value};
use tenure_store::{BUDGET_BYTES, Keys, Outcome, Refusal, ScanError, prefetch};

use crate::client::{self, Connection, Ticket};
use crate::commands;
use crate::forward::Requester;
use crate::latency::{self, Timing};
use crate::routing;
use crate::work::{Chore, Progress, Work};
use crate::worker::Worker;

pub const MALFORMED_REPLY: Bytes = Bytes::from_static(b"-ERR the owner's reply is malformed\r\n");
const LONG_REPLY_BYTES: usize = 8 << 20;

/// How an attempt at some work ended.
#[derive(Clone)]
pub enum Answer {
    /// It ran, or failed for a reason that another try would not cure.
    Reply(Bytes),
    /// Not applied, and the client should be told to try again with this error.
    Refused(Bytes),
    /// Not applied, because it went to the wrong place or would have overtaken work that did.
    Returned,
    /// It may or may not have been applied.
    Unknown,
}

/// Who waits for the answer.
pub enum Origin {
    Client(Rc<Connection>, Ticket),
    /// A sibling thread or another node.
    Remote(Requester),
    /// A command that is made of several operations.
    Task(Rc<Awaited>),
}

#[derive(Default)]
pub struct Awaited {
    answer: Cell<Option<Answer>>,
    answered: Signal,
}

pub(crate) type Operations = Vec<Box<Operation>>;

/// Always boxed, because it changes hands about ten times.
pub(crate) struct Operation {
    worker: Weak<Worker>,
    pub origin: Origin,
    pub work: Work,
    pub protocol: Protocol,
    pub slot: u16,
    pub partition: PartitionId,
    pub session: u64,
    /// A `GET` of a hot key, which may share one question with others of its session.
    pub may_share: bool,
    /// The order in which this worker took its operations on.
    pub serial: u64,
    pub held_since: Option<Instant>,
    /// Of a client's request.
    pub timing: Timing,
    /// From the latest execution. `None` if that was skipped.
    reply: Option<Bytes>,
    /// `reply` is no error. By the time that it is confirmed, looking would be a miss in the processor's cache.
    has_succeeded: bool,
    /// The content of the bulk string that `reply` only begins.
    long_value: Option<Box<Bytes>>,
}

impl Operation {
    #[inline]
    pub fn new(
        worker: &Rc<Worker>,
        origin: Origin,
        work: Work,
        protocol: Protocol,
        slot: u16,
        session: u64,
    ) -> Box<Operation> {
        Box::new(Operation {
            worker: Rc::downgrade(worker),
            origin,
            work,
            protocol,
            slot,
            partition: worker.pool.partition_of(slot),
            session,
            may_share: false,
            serial: worker.lanes.next_serial(),
            held_since: None,
            timing: Timing::default(),
            reply: None,
            has_succeeded: false,
            long_value: None,
        })
    }

    fn is_abandoned(&self) -> bool {
        matches!(&self.origin, Origin::Client(connection, _) if connection.is_closed())
    }

    fn is_a_clients_get(&self) -> bool {
        matches!((&self.origin, &self.work), (Origin::Client(..), Work::Call(call)) if call.command().name == "get")
    }

    /// Runs a later slice of an execution, whose reply has left the scratch buffer.
    #[cold]
    fn resume(&self, worker: &Worker, keys: &mut Keys<'_>, mut progress: Box<Progress>) -> Bytes {
        let mut output = std::mem::take(&mut progress.reply);
        if output.len() > LONG_REPLY_BYTES && output.capacity() < BUDGET_BYTES {
            // Growing later would copy it all in one step. Pages that stay untouched cost nothing.
            output.reserve(BUDGET_BYTES - output.len());
        }
        let reply = &mut Reply::new(&mut output, self.protocol);
        match self.work.execute(keys, worker.max_value_bytes, reply, Some(progress)) {
            None => Vec::from(output).into_boxed_slice().into(),
            Some(progress) => suspend(keys, progress, output),
        }
    }

    /// Gives the final answer to whoever waits for it.
    #[inline]
    pub fn conclude(self: Box<Self>, worker: &Worker, answer: Answer) {
        if let (Origin::Client(connection, _), Answer::Reply(reply) | Answer::Refused(reply)) =
            (&self.origin, &answer)
        {
            let is_error = !self.has_succeeded && reply.starts_with(b"-");
            latency::note(worker, connection, self.timing, is_error, || self.work.request());
        }
        match (&self.origin, answer) {
            (Origin::Client(connection, ticket), Answer::Reply(reply)) => match self.long_value {
                None => client::answer(worker, connection, *ticket, reply),
                Some(value) => client::answer_in_parts(worker, connection, *ticket, reply, *value),
            },
            (Origin::Client(connection, ticket), Answer::Refused(reply)) => {
                worker.counters.refusals.add();
                let reply = commands::refuse(worker, connection, self.slot, *ticket, &self.work, reply);
                client::answer(worker, connection, *ticket, reply);
            }
            (Origin::Client(connection, _), Answer::Unknown) => client::abandon(worker, connection),
            (Origin::Client(..), Answer::Returned) => unreachable!("a client's returned work is sent again"),
            (Origin::Remote(requester), answer) => requester.answer(self.partition, answer),
            (Origin::Task(awaited), answer) => {
                awaited.answer.set(Some(answer));
                awaited.answered.notify();
            }
        }
    }

    /// Runs on this worker's own partitions.
    #[inline]
    pub fn run_here(self: Box<Self>, worker: &Rc<Worker>) {
        let Work::Chore(chore) = self.work else { return worker.store.submit(self.partition, self) };
        let worker = worker.clone();
        spawn(async move {
            let answer = match run_chore(&worker, self.partition, chore).await {
                Ok(reply) => Answer::Reply(reply),
                Err(ScanError::NotOwner) => Answer::Returned,
                Err(ScanError::Refused(refusal)) => answer_to(&worker, &refusal),
            };
            routing::settle(&worker, self, answer);
        });
    }
}

impl tenure_store::Operation for Box<Operation> {
    #[inline]
    fn key_count(&self) -> usize {
        self.work.key_count()
    }

    #[inline(always)]
    fn key(&self, key: usize) -> &[u8] {
        self.work.key(key)
    }

    #[inline]
    fn access(&self) -> tenure_store::Access {
        match self.work.access() {
            Access::Read => tenure_store::Access::Read,
            Access::Overwrite => tenure_store::Access::Overwrite,
            Access::Update => tenure_store::Access::Update,
        }
    }

    fn needs_value(&self, key: usize) -> bool {
        self.work.needs_value(key)
    }

    fn session(&self) -> u64 {
        self.session
    }

    #[inline]
    fn foresee(&self) {
        prefetch::<Operation>(self);
    }

    #[inline]
    fn foresee_further(&self) {
        if let (Origin::Client(connection, ticket), Work::Call(call)) = (&self.origin, &self.work) {
            connection.foresee_place(*ticket);
            prefetch(&call.request().frame()[0]);
        }
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        (self.reply, self.has_succeeded, self.long_value) = (None, false, None);
        let progress = keys.resume();
        let Some(worker) = self.worker.upgrade().filter(|worker| !worker.lanes.is_closed(self.partition))
        else {
            return keys.undo();
        };
        // A connection that was closed for holding too much must not have more encoded for it.
        let reply = if self.is_abandoned() && self.work.access() == Access::Read {
            Bytes::new()
        } else if let Some((STRING, value)) = keys.share()
            && self.is_a_clients_get()
        {
            worker.encode(self.protocol, |reply| {
                reply.bulk_header(self.long_value.insert(Box::new(value)).len())
            })
        } else if let Some(progress) = progress {
            self.resume(&worker, keys, progress)
        } else {
            let mut stopped = None;
            let reply = worker.encode(self.protocol, |reply| {
                stopped = self.work.execute(keys, worker.max_value_bytes, reply, None);
            });
            match stopped {
                None => reply,
                Some(progress) => suspend(keys, progress, reply.into()),
            }
        };
        (self.has_succeeded, self.reply) = (!reply.starts_with(b"-"), Some(reply));
    }

    #[inline]
    fn finish(mut self, outcome: Outcome) {
        let Some(worker) = self.worker.upgrade() else { return };
        let reply = self.reply.take();
        if !matches!(outcome, Outcome::Done) {
            (self.has_succeeded, self.long_value) = (false, None);
        }
        let answer = match outcome {
            Outcome::Done => reply.map_or(Answer::Returned, Answer::Reply),
            Outcome::NotOwner => Answer::Returned,
            Outcome::Refused(refusal) => answer_to(&worker, &refusal),
            Outcome::Unknown => Answer::Unknown,
        };
        routing::settle(&worker, self, answer);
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

async fn run_chore(worker: &Worker, partition: PartitionId, chore: Chore) -> Result<Bytes, ScanError> {
    let cursor = |next_hash: Option<u32>| next_hash.map_or(-1, i64::from);
    Ok(match chore {
        Chore::Count => {
            let count = worker.store.key_count(partition).await?;
            worker.encode(Protocol::Resp2, |reply| reply.integer(count as i64))
        }
        Chore::Scan { from_hash, count, kind } => {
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
        Chore::Snapshot { id, from_hash, count } => {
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

/// Has `work` done wherever `slot` is served. Gives its reply, or the error reply to pass on.
pub async fn ask(worker: &Rc<Worker>, slot: u16, work: Work) -> Result<Value, Bytes> {
    let awaited = Rc::new(Awaited::default());
    let answered = awaited.answered.notified();
    let session = tenure_host::random() as u64;
    let origin = Origin::Task(awaited.clone());
    routing::submit(worker, Operation::new(worker, origin, work, Protocol::Resp2, slot, session));
    answered.await;
    match awaited.answer.take() {
        Some(Answer::Reply(reply)) if !reply.starts_with(b"-") => {
            ReplyParser::default().parse(&mut reply.into()).ok().flatten().ok_or(MALFORMED_REPLY)
        }
        Some(Answer::Reply(error) | Answer::Refused(error)) => Err(error),
        _ => Err(worker.encode_error("ERR an owner failed during the command, which may be partly done")),
    }
}
