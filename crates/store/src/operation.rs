//! What the store asks of a request, and how it answers.

use std::rc::Rc;

use bytes::Bytes;
use tenure_collections::Update;
use tenure_partition::{Error, MOST_KEYS};

use crate::costly::reach::MOST_REACHED;
use crate::{BUDGET_BYTES, BUDGET_TIME, Entry, Keys, Receipt, Sending, Share};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    /// Never looks at the old values, so they are not loaded.
    Overwrite,
    Update,
}

/// An atomic step on some keys of one partition.
///
/// The operations of one session on one key take effect, and finish, in the order of their submission.
/// One of at most four words needs no allocation.
pub trait Operation: 'static {
    /// At least one.
    fn key_count(&self) -> usize;
    /// A key may come more than once.
    fn key(&self, number: usize) -> &[u8];
    /// S17: such a key is not the client's key of the same bytes, and is never listed or counted.
    fn is_hidden(&self, _number: usize) -> bool {
        false
    }
    fn access(&self) -> Access;
    /// If not, [`Keys::get`] may give the key's kind and deadline with an empty value.
    fn needs_value(&self, _number: usize) -> bool {
        true
    }
    /// S49: one short step of giving back the room of a value that is untidy. `None` if a page is missing, or it cannot.
    fn tidy(_entry: Entry<'_>, _keys: &Keys<'_>) -> Option<Update> {
        None
    }
    fn session(&self) -> u64;
    /// Whether it may [reach](Keys::reach) for keys that it does not name.
    fn may_reach(&self) -> bool {
        false
    }
    /// The keys that it may reach are in this one. Its session's later operations of that group do not pass it.
    fn group(&self) -> u16 {
        0
    }
    /// The group of the operations that could reach this key, if any could.
    fn group_of(&self, _number: usize) -> Option<u16> {
        None
    }
    /// A hint that it will soon be executed or finished, so it may [`prefetch`](crate::prefetch) itself.
    fn prefetch(&self) {}
    /// Keeps its reply to itself until it is finished. It may be called again, and then only the last call
    /// counts. It must not call the store. If it can take long, it must ask [`Keys::must_stop`] between steps.
    fn execute(&mut self, keys: &mut Keys<'_>);
    /// Offered to a read of one key, unless its value is long. If it needs nothing but that entry, it may say that this stands
    /// for a call of `execute`.
    fn echo(&mut self, _entry: Option<Entry<'_>>) -> bool {
        false
    }
    /// Of the reply that it keeps.
    fn reply_bytes(&self) -> usize {
        0
    }
    /// S110: where that reply is counted from the moment that it is made, if its caller has a share.
    fn share(&self) -> Option<&Rc<Share>> {
        None
    }
    /// Its last execution does not count, and it may wait long for the next.
    fn forget_reply(&mut self) {}
    /// S18: a write that has one runs at most once. It must also have the next two methods.
    fn sending(&self) -> Option<Sending> {
        None
    }
    /// The whole reply of its last execution. `None` if that did nothing, and the write is to count as not yet run.
    fn reply(&self) -> Option<&Bytes> {
        unreachable!("only a write that has a sender is asked")
    }
    /// What a write that has a sender is told, and its receipt says, in place of any refusal that comes in its turn.
    fn reply_if_refused(&self) -> Option<&'static [u8]> {
        None
    }
    /// Stands for a call of `execute`.
    fn replay(&mut self, _receipt: Receipt) {
        unreachable!("only a write that has a sender has a receipt")
    }
    /// Called exactly once, perhaps before `submit` returns. It may call the store.
    fn finish(self, outcome: Outcome);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The last execution stands, and is durable.
    Done,
    /// Not applied: the partition is not here. That says nothing of an earlier sending.
    NotOwner,
    /// Not applied, and nor was any earlier sending.
    Refused(Refusal),
    /// It may or may not have been applied, and the client must not be told either (S3).
    Unknown,
}

/// Displays as a Redis error: the first word tells a client whether to retry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("OOM the pool is full; delete keys or add a memory node")]
    Full,
    #[error(
        "OOM the key's partition has more than the limit of {MOST_KEYS} keys; delete some, and use more hash tags"
    )]
    TooManyKeys,
    #[error(
        "OOM the key's partition has the largest index that this pool's segment size allows; delete some keys, and use more hash tags"
    )]
    IndexTooLarge,
    #[error("OOM the key's partition has no room to save so long a reply; nothing was changed")]
    NoRoomForReply,
    #[error("ERR {what} is larger than the limit of {limit} bytes")]
    TooLarge { what: &'static str, limit: usize },
    #[error(
        "ERR this node cannot set a deadline until it has reached a memory node on another machine, to check its clock"
    )]
    NoTime,
    #[error(
        "ERR the request loads, writes and replies more than the limit of {} MiB; nothing was changed",
        BUDGET_BYTES >> 20
    )]
    TooCostly,
    #[error("ERR the request runs for longer than the limit of {BUDGET_TIME:?}; nothing was changed")]
    TooSlow,
    #[error("ERR the request uses more than the limit of {MOST_REACHED} keys; nothing was changed")]
    TooWide,
    #[error("ERR the subscribers of the script's channels could not be counted in time; nothing was changed")]
    Uncounted,
    #[error("ERR the value names pages that are not its own; nothing was changed")]
    ForeignPages,
    #[error("TRYAGAIN {0}")]
    Busy(Error),
    /// Only an operator can help.
    #[error("ERR {0}")]
    Broken(Error),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Refusal {
        match &error {
            Error::Full => Refusal::Full,
            Error::Damaged { .. } => Refusal::Broken(error),
            Error::Pool(cause) if cause.is_permanent() => Refusal::Broken(error),
            _ => Refusal::Busy(error),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ScanError {
    NotOwner,
    Refused(Refusal),
}

impl From<Error> for ScanError {
    fn from(error: Error) -> ScanError {
        if error == Error::Deposed { ScanError::NotOwner } else { ScanError::Refused(error.into()) }
    }
}
