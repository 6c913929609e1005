//! What can be done on one partition. It is plain data, so it can be sent to whichever worker serves that.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use tenure_commands::{Access, Call, Entry, Keyspace, Sequence, Stopped, answer_time};
use tenure_resp::Reply;
use tenure_scripts::{Eval, Run};
use tenure_store::{Keys, Sending};

use crate::script_changes::ScriptChanges;

/// A key's version, as it is put in replies between workers.
pub const VERSION_BYTES: usize = 16;
/// Replies of a transaction that come after this many bytes are replaced by errors.
const TRANSACTION_REPLY_BYTES: usize = 64 << 20;
const BYTES_PER_KEY: usize = 256;
/// A store runs only what names a key, so scripts that have none name this. They cannot see it.
const STAND_IN_KEY: &[u8] = b"";
const REPLY_LEFT_OUT: &[u8] =
    b"-ERR the command ran, but the transaction's reply is over the limit of 64 MiB\r\n";

#[derive(Clone)]
pub enum Work {
    Call(Call),
    /// A `GET` asked on behalf of several. The reply is the key's version, then the `GET`'s reply unless the
    /// version is the `known` one.
    Question(Box<Question>),
    /// The reply is the version of each key of a `WATCH`.
    Versions(Box<Call>),
    Transaction(Arc<Transaction>),
    Eval(Box<Eval>),
    Listing(Listing),
}

const _: () = assert!(
    size_of::<Work>() <= size_of::<Call>() + size_of::<usize>(),
    "every request carries one, so box the rest"
);

#[derive(Clone)]
pub struct Question {
    pub get: Call,
    pub known: Option<u128>,
}

impl Question {
    /// Starts the reply, and no error does.
    pub const VERSIONED: u8 = b'v';

    /// Other reads can change with time alone, as `TTL` does.
    #[inline]
    pub fn can_ask(call: &Call) -> bool {
        call.command().name == "get"
    }
}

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

/// Work that names no key. Most lists or counts a partition's keys.
#[derive(Clone, Copy)]
pub enum Listing {
    /// Replies as `TENURE.SCAN` does.
    Scan { from_hash: u32, count: u32, kind: Option<u8> },
    /// Replies as `TENURE.SNAPSHOT` does.
    Snapshot { id: u64, from_hash: u32, count: u32 },
    /// Replies with the number of keys in the partition.
    Count,
    /// Replies with the seconds for which clients of the partition's node keep a slot map. See `node::leaving`.
    MapLife,
}

pub enum Step {
    Call(Call),
    Eval(Box<Eval>),
    Time,
    /// A command that the client's own node has answered.
    Answered(Bytes),
}

pub struct Transaction {
    pub watched: Vec<(Bytes, u128)>,
    pub steps: Vec<Step>,
    /// Stays on the client's node.
    pub script_changes: Option<ScriptChanges>,
    /// The watched keys, then each step's. Empty if it has no step with a key.
    keys: Vec<Bytes>,
    needs_values: Vec<bool>,
    access: Access,
}

impl Transaction {
    pub fn new(watched: Vec<(Bytes, u128)>, steps: Vec<Step>) -> Transaction {
        let mut keys: Vec<Bytes> = watched.iter().map(|(key, _)| key.clone()).collect();
        let mut needs_values = vec![false; keys.len()];
        let mut access = (!watched.is_empty()).then_some(Access::Read);
        for step in &steps {
            let (call, own) = match step {
                Step::Call(call) => (call, call.access()),
                Step::Eval(eval) => (&eval.call, eval.access()),
                Step::Time | Step::Answered(_) => continue,
            };
            keys.extend((0..call.key_count()).map(|key| call.key_bytes(key)));
            needs_values.extend((0..call.key_count()).map(|key| call.needs_value(key)));
            access = Some(if access.is_none_or(|access| access == own) { own } else { Access::Update });
        }
        Transaction {
            watched,
            steps,
            script_changes: None,
            keys,
            needs_values,
            access: access.unwrap_or(Access::Read),
        }
    }

    fn execute(
        &self,
        keys: &mut StoreKeys,
        reply: &mut Reply<'_>,
        progress: &mut Progress,
    ) -> Result<(), Stopped> {
        let Progress { sequence, script, step: done, first_key, step_start, .. } = progress;
        if reply.position() == 0 {
            if self.watched.iter().enumerate().any(|(key, (_, version))| keys.keys.version(key) != *version) {
                reply.null_array();
                return Ok(());
            }
            reply.array(self.steps.len());
            (*first_key, *step_start) = (self.watched.len(), reply.position());
        }
        for step in &self.steps[*done..] {
            let is_over_limit = *step_start > TRANSACTION_REPLY_BYTES;
            match step {
                Step::Answered(encoded) => reply.raw(encoded),
                Step::Time => answer_time(keys.now_ms(), reply),
                Step::Call(call) => {
                    if !is_over_limit || call.access() != Access::Read {
                        sequence.run(call, keys, *first_key, reply)?;
                    }
                    *first_key += call.key_count();
                }
                Step::Eval(eval) => {
                    sequence.finish(keys, reply.position())?;
                    script.get_or_insert_default().run(eval, keys, *first_key, seed, reply)?;
                    *first_key += eval.call.key_count();
                }
            }
            if is_over_limit {
                reply.rewind(*step_start);
                reply.raw(REPLY_LEFT_OUT);
            }
            (*done, *step_start) = (*done + 1, reply.position());
        }
        sequence.finish(keys, reply.position())
    }
}

/// How far an execution that takes several slices has come.
#[derive(Default)]
pub struct Progress {
    /// Between slices.
    pub reply: BytesMut,
    sequence: Sequence,
    script: Option<Box<Run>>,
    step: usize,
    first_key: usize,
    /// Where the step's own reply starts.
    step_start: usize,
}

impl Work {
    #[inline]
    pub fn key_count(&self) -> usize {
        match self {
            Work::Call(call) => call.key_count(),
            Work::Question(_) => 1,
            Work::Versions(watch) => watch.key_count(),
            Work::Transaction(transaction) => transaction.keys.len().max(1),
            Work::Eval(eval) => eval.call.key_count().max(1),
            Work::Listing(_) => 0,
        }
    }

    #[inline(always)]
    pub fn key(&self, key: usize) -> &[u8] {
        let call = match self {
            Work::Call(call) => call,
            Work::Question(question) => &question.get,
            Work::Versions(watch) => watch,
            Work::Transaction(_) | Work::Eval(_) if self.is_keyless() => return STAND_IN_KEY,
            Work::Transaction(transaction) => return &transaction.keys[key],
            Work::Eval(eval) => &eval.call,
            Work::Listing(_) => unreachable!("a listing has no keys"),
        };
        call.key(key)
    }

    /// The client's request, if the work is one.
    pub fn request(&self) -> Option<&tenure_resp::Request> {
        match self {
            Work::Call(call) => Some(call.request()),
            Work::Eval(eval) => Some(eval.call.request()),
            _ => None,
        }
    }

    /// Whether it names no key, and so can run in any slot.
    #[inline]
    pub fn is_keyless(&self) -> bool {
        match self {
            Work::Transaction(transaction) => transaction.keys.is_empty(),
            Work::Eval(eval) => eval.call.key_count() == 0,
            _ => false,
        }
    }

    /// S18: the sender that a tool's write names.
    #[inline]
    pub fn sending(&self) -> Option<Sending> {
        let Work::Call(call) = self else { return None };
        let [sender, number, first_sent_ms, answered_below, repeats] = call.sending()?;
        Some(Sending { sender, number, first_sent_ms, answered_below, is_repeat: repeats > 0 })
    }

    pub fn is_watched_transaction(&self) -> bool {
        matches!(self, Work::Transaction(transaction) if !transaction.watched.is_empty())
    }

    /// What a store keeps about its keys, beyond what it keeps for any request.
    #[inline]
    pub fn bookkeeping_bytes(&self) -> usize {
        self.key_count().saturating_sub(1) * BYTES_PER_KEY
    }

    pub fn needs_value(&self, key: usize) -> bool {
        match self {
            Work::Call(call) => call.needs_value(key),
            Work::Question(_) => true,
            _ if self.is_keyless() => false,
            Work::Transaction(transaction) => transaction.needs_values[key],
            Work::Eval(eval) => eval.source.is_ok(),
            Work::Versions(_) | Work::Listing(_) => false,
        }
    }

    #[inline]
    pub fn access(&self) -> Access {
        match self {
            Work::Call(call) => call.access(),
            Work::Transaction(transaction) => transaction.access,
            Work::Eval(eval) => eval.access(),
            Work::Question(_) | Work::Versions(_) | Work::Listing(_) => Access::Read,
        }
    }

    /// Returns how far it came, if it had to stop. To go on, call it with that and the same reply.
    #[inline]
    pub fn execute(
        &self,
        keys: &mut Keys<'_>,
        max_value_bytes: usize,
        reply: &mut Reply<'_>,
        progress: Option<Box<Progress>>,
    ) -> Option<Box<Progress>> {
        let keys = &mut StoreKeys { keys, max_value_bytes };
        match self {
            Work::Call(call) if call.is_light() => call.execute(keys, reply),
            Work::Call(call) => {
                return in_slices(keys, reply, progress, |keys, reply, progress| {
                    progress.sequence.run_alone(call, keys, reply)
                });
            }
            Work::Transaction(transaction) => {
                return in_slices(keys, reply, progress, |keys, reply, progress| {
                    transaction.execute(keys, reply, progress)
                });
            }
            Work::Eval(eval) => {
                return in_slices(keys, reply, progress, |keys, reply, progress| {
                    progress.script.get_or_insert_default().run(eval, keys, 0, seed, reply)
                });
            }
            Work::Question(question) => {
                let version = keys.keys.version(0);
                reply.raw(&[Question::VERSIONED]);
                reply.raw(&version.to_le_bytes());
                if question.known != Some(version) || keys.get(0).is_none() {
                    question.get.execute(keys, reply);
                }
            }
            Work::Versions(watch) => {
                reply.bulk(
                    (0..watch.key_count())
                        .flat_map(|key| keys.keys.version(key).to_le_bytes())
                        .collect::<Vec<_>>(),
                );
            }
            Work::Listing(_) => unreachable!("a listing is not given to the store"),
        }
        None
    }
}

fn seed() -> u64 {
    tenure_host::random() as u64
}

#[inline(never)]
fn in_slices(
    keys: &mut StoreKeys,
    reply: &mut Reply<'_>,
    progress: Option<Box<Progress>>,
    slice: impl FnOnce(&mut StoreKeys, &mut Reply<'_>, &mut Progress) -> Result<(), Stopped>,
) -> Option<Box<Progress>> {
    let mut progress = progress.map_or_else(Progress::default, |progress| *progress);
    let Stopped = slice(keys, reply, &mut progress).err()?;
    if let Some(error) = progress.script.as_ref().and_then(|script| script.overrun()) {
        keys.keys.undo();
        reply.rewind(0);
        reply.error(error);
        return None;
    }
    Some(Box::new(progress))
}

struct StoreKeys<'a, 'b> {
    keys: &'a mut Keys<'b>,
    max_value_bytes: usize,
}

impl Keyspace for StoreKeys<'_, '_> {
    fn now_ms(&self) -> u64 {
        self.keys.now_ms()
    }

    fn has_passed(&self, deadline_ms: u64) -> bool {
        self.keys.has_passed(deadline_ms)
    }

    fn get(&self, key: usize) -> Option<Entry<'_>> {
        let entry = self.keys.get(key)?;
        Some(Entry { kind: entry.kind, deadline_ms: entry.deadline_ms, value: entry.value })
    }

    fn bytes(&self, key: usize) -> Bytes {
        self.keys.bytes(key)
    }

    fn take(&mut self, key: usize) -> Option<BytesMut> {
        self.keys.take(key)
    }

    fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, value: Bytes) {
        self.keys.put(key, kind, deadline_ms, value);
    }

    fn delete(&mut self, key: usize) {
        self.keys.delete(key);
    }

    fn version(&self, key: usize) -> u128 {
        self.keys.load_version(key)
    }

    fn max_value_bytes(&self) -> usize {
        self.max_value_bytes
    }

    fn random(&self) -> u64 {
        seed()
    }

    fn must_stop(&mut self, held_bytes: usize) -> bool {
        self.keys.must_stop(held_bytes)
    }
}
