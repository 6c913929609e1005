//! An operation's view of its keys while it executes.

use std::cell::{Cell, OnceCell, RefCell};

use bytes::Bytes;
use tenure_partition::Value;

use crate::versions::Versions;
use crate::{Clock, Time};

pub type Entry<'a> = tenure_cache::Cached<'a>;

pub(crate) fn entry_of(value: &Value) -> Entry<'_> {
    Entry { kind: value.kind, deadline_ms: value.deadline_ms, value: &value.bytes }
}

#[derive(Clone)]
pub(crate) enum Change {
    None,
    /// The stored value has passed its deadline, and needs a tombstone.
    Expired,
    Deleted,
    Put(Value),
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Stored<'a> {
    pub entry: Option<Entry<'a>>,
    /// What the key's version is filed under. `None` if `entry` is about to be replaced.
    pub identity: Option<u64>,
}

/// Keys are named by their number in the operation.
pub struct Keys<'a> {
    pub(crate) stored: &'a [Stored<'a>],
    pub(crate) changes: &'a mut [Change],
    /// The number of each key's first occurrence. Empty if there is only one key.
    pub(crate) firsts: &'a [u32],
    pub(crate) versions: &'a RefCell<Versions>,
    /// What holds the only key's stored value, if that is long and not in the cache's own memory.
    pub(crate) holder: Option<&'a Bytes>,
    pub(crate) clock: &'a Clock,
    pub(crate) time: OnceCell<Time>,
    /// What `now_ms` returned, if it was called.
    pub(crate) origin_ms: &'a Cell<Option<u64>>,
}

impl Keys<'_> {
    /// The Unix time from which lifetimes count, the same throughout one execution. An operation that asks for
    /// it and also writes waits for the time to be confirmed.
    pub fn now_ms(&self) -> u64 {
        self.origin_ms.set(Some(self.time().latest_ms));
        self.time().latest_ms
    }

    pub fn has_passed(&self, deadline_ms: u64) -> bool {
        deadline_ms <= self.time().earliest_ms
    }

    fn time(&self) -> Time {
        *self.time.get_or_init(|| self.clock.time())
    }

    /// `None` if the key is absent or has expired.
    #[inline]
    pub fn get(&self, key: usize) -> Option<Entry<'_>> {
        let first = self.first(key);
        match &self.changes[first] {
            Change::None => self.stored[first].entry,
            Change::Expired | Change::Deleted => None,
            Change::Put(value) => Some(entry_of(value)),
        }
    }

    /// The only key's kind and value, if the value is long and can be kept without copying it.
    #[inline]
    pub fn share(&self) -> Option<(u8, Bytes)> {
        let holder = self.holder.filter(|_| matches!(self.changes, [Change::None]))?;
        Some((self.stored[0].entry?.kind, holder.clone()))
    }

    pub fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, bytes: Bytes) {
        let first = self.first(key);
        self.changes[first] = Change::Put(Value { kind, deadline_ms, bytes });
    }

    pub fn delete(&mut self, key: usize) {
        let first = self.first(key);
        self.changes[first] = Change::Deleted;
    }

    /// Two operations get the same version only if the key was not written between them. They may get
    /// different ones although it was not, for instance after the partition has moved.
    pub fn version(&self, key: usize) -> u128 {
        let first = self.first(key);
        let identity = self.stored[first]
            .identity
            .filter(|_| matches!(self.changes[first], Change::None | Change::Expired));
        self.versions.borrow_mut().of(identity)
    }

    #[inline]
    fn first(&self, key: usize) -> usize {
        self.firsts.get(key).map_or(key, |&first| first as usize)
    }
}
