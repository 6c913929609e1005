//! What can be done on one partition. It is plain data, so it can be sent to whichever worker serves that.

use std::sync::Arc;

use bytes::Bytes;
use tenure_commands::{Access, Call, Entry, Keyspace};
use tenure_resp::Reply;
use tenure_store::Keys;

/// A key's version, as it is put in replies between workers.
pub const VERSION_BYTES: usize = 16;
/// Replies of a transaction that come after this many bytes are replaced by errors.
const TRANSACTION_REPLY_BYTES: usize = 64 << 20;

#[derive(Clone)]
pub enum Work {
    Call(Call),
    /// A `GET` asked on behalf of several. The reply is the key's version, then the `GET`'s reply unless the
    /// version is the `known` one.
    Question(Box<Question>),
    /// The reply is the version of each key of a `WATCH`.
    Versions(Box<Call>),
    Transaction(Arc<Transaction>),
    Chore(Chore),
}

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

/// Work that names no keys.
#[derive(Clone, Copy)]
pub enum Chore {
    /// Replies as `TENURE.SCAN` does.
    Scan { from_hash: u32, count: u32, kind: Option<u8> },
    /// Replies as `TENURE.SNAPSHOT` does.
    Snapshot { id: u64, from_hash: u32, count: u32 },
    /// Replies with the number of keys in the partition.
    Count,
}

pub enum Step {
    Call(Call),
    /// A command without keys, which was answered when it was queued.
    Answered(Bytes),
}

pub struct Transaction {
    pub watched: Vec<(Bytes, u128)>,
    pub steps: Vec<Step>,
    /// The watched keys, then each step's.
    keys: Vec<Bytes>,
    access: Access,
}

impl Transaction {
    pub fn new(watched: Vec<(Bytes, u128)>, steps: Vec<Step>) -> Transaction {
        let mut keys: Vec<Bytes> = watched.iter().map(|(key, _)| key.clone()).collect();
        let mut access = (!watched.is_empty()).then_some(Access::Read);
        for step in &steps {
            if let Step::Call(call) = step {
                keys.extend((0..call.key_count()).map(|key| call.key_bytes(key)));
                let agrees = access.is_none_or(|access| access == call.access());
                access = Some(if agrees { call.access() } else { Access::Update });
            }
        }
        Transaction { watched, steps, keys, access: access.unwrap_or(Access::Read) }
    }

    fn execute(&self, keys: &mut Keys<'_>, max_value_bytes: usize, reply: &mut Reply<'_>) {
        if self.watched.iter().enumerate().any(|(key, (_, version))| keys.version(key) != *version) {
            return reply.null_array();
        }
        reply.array(self.steps.len());
        let mut first = self.watched.len();
        for step in &self.steps {
            let start = reply.position();
            match step {
                Step::Answered(encoded) => reply.raw(encoded),
                Step::Call(call) => {
                    call.execute(&mut CallKeys { keys, first, max_value_bytes }, reply);
                    first += call.key_count();
                }
            }
            if start > TRANSACTION_REPLY_BYTES {
                reply.rewind(start);
                reply.error("ERR the command ran, but the transaction's reply is over the limit of 64 MiB");
            }
        }
    }
}

impl Work {
    #[inline]
    pub fn key_count(&self) -> usize {
        match self {
            Work::Call(call) => call.key_count(),
            Work::Question(_) => 1,
            Work::Versions(watch) => watch.key_count(),
            Work::Transaction(transaction) => transaction.keys.len(),
            Work::Chore(_) => 0,
        }
    }

    #[inline(always)]
    pub fn key(&self, key: usize) -> &[u8] {
        let call = match self {
            Work::Call(call) => call,
            Work::Question(question) => &question.get,
            Work::Versions(watch) => watch,
            Work::Transaction(transaction) => return &transaction.keys[key],
            Work::Chore(_) => unreachable!("a chore has no keys"),
        };
        call.key(key)
    }

    #[inline]
    pub fn access(&self) -> Access {
        match self {
            Work::Call(call) => call.access(),
            Work::Transaction(transaction) => transaction.access,
            Work::Question(_) | Work::Versions(_) | Work::Chore(_) => Access::Read,
        }
    }

    #[inline]
    pub fn execute(&self, keys: &mut Keys<'_>, max_value_bytes: usize, reply: &mut Reply<'_>) {
        match self {
            Work::Call(call) => call.execute(&mut CallKeys { keys, first: 0, max_value_bytes }, reply),
            Work::Question(question) => {
                let version = keys.version(0);
                reply.raw(&[Question::VERSIONED]);
                reply.raw(&version.to_le_bytes());
                if question.known != Some(version) || keys.get(0).is_none() {
                    question.get.execute(&mut CallKeys { keys, first: 0, max_value_bytes }, reply);
                }
            }
            Work::Versions(watch) => {
                reply.bulk(
                    (0..watch.key_count())
                        .flat_map(|key| keys.version(key).to_le_bytes())
                        .collect::<Vec<_>>(),
                );
            }
            Work::Transaction(transaction) => transaction.execute(keys, max_value_bytes, reply),
            Work::Chore(_) => unreachable!("a chore is not given to the store"),
        }
    }
}

/// One call's keys, which are those of the operation from `first` on.
struct CallKeys<'a, 'b> {
    keys: &'a mut Keys<'b>,
    first: usize,
    max_value_bytes: usize,
}

impl Keyspace for CallKeys<'_, '_> {
    fn now_ms(&self) -> u64 {
        self.keys.now_ms()
    }

    fn has_passed(&self, deadline_ms: u64) -> bool {
        self.keys.has_passed(deadline_ms)
    }

    fn get(&self, key: usize) -> Option<Entry<'_>> {
        let entry = self.keys.get(self.first + key)?;
        Some(Entry { kind: entry.kind, deadline_ms: entry.deadline_ms, value: entry.value })
    }

    fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, value: Bytes) {
        self.keys.put(self.first + key, kind, deadline_ms, value);
    }

    fn delete(&mut self, key: usize) {
        self.keys.delete(self.first + key);
    }

    fn max_value_bytes(&self) -> usize {
        self.max_value_bytes
    }
}
