//! An operation's view of its keys while it executes.

use std::cell::{OnceCell, RefCell};

use bytes::Bytes;
use smallvec::SmallVec;
use tenure_partition::Value;

use crate::versions::Versions;

pub type Entry<'a> = tenure_cache::Cached<'a>;

pub(crate) fn entry_of(value: &Value) -> Entry<'_> {
    Entry { kind: value.kind, deadline_ms: value.deadline_ms, value: &value.bytes }
}

pub(crate) enum Change {
    None,
    /// The stored value has passed its deadline, and needs a tombstone.
    Expired,
    Deleted,
    Put(Value),
}

pub(crate) struct Slot<'a> {
    pub stored: Option<Entry<'a>>,
    pub change: Change,
    /// What the key's version is filed under. `None` if `stored` is about to be replaced.
    pub identity: Option<u64>,
}

/// Keys are named by their number in the operation.
pub struct Keys<'a> {
    pub(crate) slots: SmallVec<[Slot<'a>; 1]>,
    /// The number of each key's first occurrence. Empty if there is only one key.
    pub(crate) firsts: &'a [u32],
    pub(crate) versions: &'a RefCell<Versions>,
    pub(crate) now_ms: OnceCell<u64>,
}

impl<'a> Keys<'a> {
    /// Unix time, the same throughout one execution.
    pub fn now_ms(&self) -> u64 {
        *self.now_ms.get_or_init(tenure_host::wall_ms)
    }

    /// `None` if the key is absent or has expired.
    pub fn get(&self, key: usize) -> Option<Entry<'_>> {
        let slot = &self.slots[self.first(key)];
        match &slot.change {
            Change::None => slot.stored,
            Change::Expired | Change::Deleted => None,
            Change::Put(value) => Some(entry_of(value)),
        }
    }

    pub fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, bytes: Bytes) {
        let first = self.first(key);
        self.slots[first].change = Change::Put(Value { kind, deadline_ms, bytes });
    }

    pub fn delete(&mut self, key: usize) {
        let first = self.first(key);
        self.slots[first].change = Change::Deleted;
    }

    /// Two operations get the same version only if the key was not written between them. They may get
    /// different ones although it was not, for instance after the partition has moved.
    pub fn version(&self, key: usize) -> u128 {
        let slot = &self.slots[self.first(key)];
        let identity = slot.identity.filter(|_| matches!(slot.change, Change::None | Change::Expired));
        self.versions.borrow_mut().of(identity)
    }

    pub(crate) fn into_changes(self) -> SmallVec<[Change; 1]> {
        self.slots.into_iter().map(|slot| slot.change).collect()
    }

    fn first(&self, key: usize) -> usize {
        self.firsts.get(key).map_or(key, |&first| first as usize)
    }
}
