//! What can be done on one partition. It is plain data, so it can be sent to whichever node serves that.

use std::sync::Arc;

use bytes::Bytes;
use tenure_commands::{Access, Call, Database, Message};
use tenure_scripts::Eval;

use crate::Escorted;
use crate::news::Listening;
use crate::script_changes::ScriptChanges;

/// A key's version, as it is put in replies between nodes.
pub const VERSION_BYTES: usize = 16;
const BYTES_PER_KEY: usize = 256;
/// A store runs only what names a key, so scripts that have none name this. They cannot see it.
const STAND_IN_KEY: &[u8] = b"";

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
    Listening(Box<Listening>),
    Escorted(Box<Escorted>),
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

/// Work that names no key. Most lists or counts a partition's keys.
#[derive(Clone)]
pub enum Listing {
    /// Replies as `TENURE.SCAN` does.
    Scan { from_hash: u32, count: u32, kind: Option<u8> },
    /// Replies as `TENURE.SNAPSHOT` does.
    Snapshot { id: u64, from_hash: u32, count: u32, with_cursor: bool },
    /// Replies as `TENURE.CHANGES` does.
    Changes(Box<Following>),
    /// Replies as `TENURE.FEED` does.
    Feed { id: u64, from: u64 },
    /// Replies with the number of keys in the partition.
    Count,
    /// Replies with the number of the database's keys there, in an array. An owner of version 5 takes it for `Count`.
    CountIn(Database),
    /// Replies with the seconds for which clients of the partition's node keep a slot map.
    MapLife,
}

impl Listing {
    /// In one page.
    pub const MOST_KEYS: u32 = 10_000;
}

/// The arguments of `TENURE.CHANGES`.
#[derive(Clone)]
pub struct Following {
    pub reader: u64,
    /// `None` stands for the log's present end.
    pub cursor: Option<Bytes>,
    pub kept: Option<Bytes>,
    pub bytes: u32,
}

impl Following {
    pub const MOST_BYTES: u32 = 4 << 20;
    pub const MOST_CURSOR_BYTES: usize = 256;

    pub fn is_within_limits(&self) -> bool {
        let mut cursors = self.cursor.iter().chain(&self.kept);
        (1..=Following::MOST_BYTES).contains(&self.bytes)
            && cursors.all(|cursor| (1..=Following::MOST_CURSOR_BYTES).contains(&cursor.len()))
    }
}

pub enum Step {
    Call(Call),
    Eval(Box<Eval>),
    Time,
    /// A command that the client's own node has answered.
    Answered(Bytes),
}

impl Step {
    pub fn call(&self) -> Option<&Call> {
        match self {
            Step::Call(call) => Some(call),
            Step::Eval(eval) => Some(&eval.call),
            Step::Time | Step::Answered(_) => None,
        }
    }
}

pub struct Transaction {
    pub watched: Vec<(Bytes, u128)>,
    pub steps: Vec<Step>,
    /// These two stay on the client's node.
    pub script_changes: Option<ScriptChanges>,
    /// Each after the number of its step.
    pub messages: Vec<(u32, Message)>,
    /// The watched keys, then each step's. Empty if it has no step with a key.
    keys: Vec<Bytes>,
    needs_values: Vec<bool>,
    access: Access,
}

impl Transaction {
    /// Of the commands and the watched keys together.
    pub const MOST_BYTES: usize = 16 << 20;
    pub const MOST_KEYS: usize = 64 << 10;
    /// It bounds those that name no key.
    pub const MOST_STEPS: usize = 128 << 10;

    pub fn has_committed(reply: &[u8]) -> bool {
        reply.starts_with(b"*") && !reply.starts_with(b"*-1")
    }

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
            messages: Vec::new(),
            keys,
            needs_values,
            access: access.unwrap_or(Access::Read),
        }
    }
}

impl Work {
    #[inline(always)]
    pub fn key_count(&self) -> usize {
        match self {
            Work::Call(call) => call.key_count(),
            Work::Question(_) => 1,
            Work::Versions(watch) => watch.key_count(),
            Work::Transaction(transaction) => transaction.keys.len().max(1),
            Work::Eval(eval) => eval.call.key_count().max(1),
            Work::Listing(_) | Work::Listening(_) => 0,
            Work::Escorted(escorted) => escorted.key_count(),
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
            Work::Listing(_) | Work::Listening(_) => unreachable!("such work has no keys"),
            Work::Escorted(escorted) => return escorted.key(key),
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
    #[inline(always)]
    pub fn is_keyless(&self) -> bool {
        match self {
            Work::Transaction(transaction) => transaction.keys.is_empty(),
            Work::Eval(eval) => eval.call.key_count() == 0,
            _ => false,
        }
    }

    /// S33: if so, it may use any key of its slot.
    #[inline]
    pub fn has_script(&self) -> bool {
        match self {
            Work::Eval(_) => true,
            Work::Escorted(escorted) => escorted.write.has_script(),
            Work::Transaction(it) => it.steps.iter().any(|step| matches!(step, Step::Eval(_))),
            Work::Call(_) | Work::Question(_) | Work::Versions(_) | Work::Listing(_) | Work::Listening(_) => {
                false
            }
        }
    }

    /// Whether it may write or publish, so that a second run would show. Any script may, since a function that could not be
    /// looked up may be one that writes.
    #[inline(always)]
    pub fn may_have_effect(&self) -> bool {
        self.access() != Access::Read || self.has_script() || self.slot_of_message().is_some()
    }

    /// Of a transaction's first.
    #[inline]
    pub fn slot_of_message(&self) -> Option<u16> {
        let Work::Transaction(transaction) = self else { return None };
        transaction.messages.first().map(|(_, message)| tenure_resp::key_slot(&message.channel))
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
            Work::Escorted(escorted) => escorted.needs_value(key),
            _ if self.is_keyless() => false,
            Work::Transaction(transaction) => transaction.needs_values[key],
            Work::Eval(eval) => eval.source.is_ok(),
            Work::Versions(_) | Work::Listing(_) | Work::Listening(_) => false,
        }
    }

    #[inline(always)]
    pub fn access(&self) -> Access {
        match self {
            Work::Call(call) => call.access(),
            Work::Transaction(transaction) => transaction.access,
            Work::Eval(eval) => eval.access(),
            Work::Escorted(_) => Access::Update,
            Work::Question(_) | Work::Versions(_) | Work::Listing(_) | Work::Listening(_) => Access::Read,
        }
    }
}
