//! An operation's view of its keys while it executes.

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tenure_collections::{Cause, Expiry, Lifetime, Update};
use tenure_host::hooks;
use tenure_partition::Value;

use crate::costly::reach::Reach;
use crate::meter::Meter;
use crate::pages::{FindPage, PageWork};
use crate::told_time::Readings;
use crate::versions::{Table, Versions};
use crate::{Clock, Time};

pub type Entry<'a> = tenure_cache::Cached<'a>;

pub(crate) fn entry_of(value: &Value) -> Entry<'_> {
    Entry { kind: value.kind, deadline_ms: value.deadline_ms, value: &value.bytes }
}

/// S48. A value that has a say is gathered even for a job that does not need it.
#[inline(always)]
pub(crate) fn lifetime_of(entry: &Entry<'_>) -> Lifetime {
    Lifetime::of(if hooks::sabotaged("S48") { 0 } else { entry.kind }, entry.deadline_ms, entry.value)
}

/// Of one that has ended.
pub(crate) fn expiry_of(entry: &Entry<'_>) -> Expiry {
    Expiry::of_ended(entry.kind, entry.deadline_ms, entry.value)
}

pub(crate) fn has_ended(value: &Option<Value>, time: Time) -> bool {
    value
        .as_ref()
        .and_then(|value| lifetime_of(&entry_of(value)).end_ms)
        .is_some_and(|ms| ms <= time.earliest_ms)
}

/// What a write asks of the pool's space. A full pool refuses the greatest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// S10: it only deletes, or shrinks values.
    #[default]
    Relief,
    /// S182: it stores values again with other deadlines.
    Renewal,
    Growth,
}

impl Need {
    pub fn is_put(self) -> bool {
        self != Need::Relief
    }
}

/// The most that any of an execution's puts has done.
#[derive(Clone, Copy, Default)]
pub(crate) struct Impact {
    pub need: Need,
    pub cause: Cause,
}

impl Impact {
    /// A later delete may have undone every put.
    #[inline]
    pub fn need_of(self, changes: &[Change]) -> Need {
        if changes.iter().any(|change| matches!(change, Change::Put(_))) { self.need } else { Need::Relief }
    }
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
    pub(crate) listings: u64,
    /// It is an overwrite, and `stored` says nothing of its keys.
    pub(crate) is_blind: bool,
    /// What holds the only key's stored value, if that is long and not in the cache's own memory.
    pub(crate) holder: Option<&'a Bytes>,
    pub(crate) clock: &'a Clock,
    pub(crate) time: OnceCell<Time>,
    /// What `now_ms` returned, if it was called.
    pub(crate) origin_ms: &'a Cell<Option<u64>>,
    pub(crate) readings: &'a Readings,
    /// What holds each stored value, for a costly job. Otherwise empty.
    pub(crate) gathered: &'a [Option<Value>],
    /// Only a costly job has one. It has the values of the keys that come after those in `stored`.
    pub(crate) reach: Option<&'a Reach>,
    pub(crate) shelf: &'a dyn FindPage,
    pub(crate) pages: PageWork,
    pub(crate) impact: Impact,
    pub(crate) meter: Meter,
    /// Present from [`Keys::suspend`] until [`Keys::resume`].
    pub(crate) progress: Option<Box<dyn Any>>,
}

impl Keys<'_> {
    /// The Unix time from which lifetimes count, the same throughout one execution. An operation that asks for
    /// it and also writes waits for the time to be confirmed.
    pub fn now_ms(&self) -> u64 {
        self.origin_ms.set(Some(self.time().latest_ms));
        self.time().latest_ms
    }

    /// As [`Keys::now_ms`], in microseconds that rise with each call. The operation then waits for a batch (S123).
    pub fn next_us(&self) -> u64 {
        self.readings.next_us(self.clock, self.now_ms())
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
            Change::None => match self.stored.get(first) {
                Some(stored) => stored.entry,
                None => self.reached(first).map(entry_of),
            },
            Change::Expired | Change::Deleted => None,
            Change::Put(value) => Some(entry_of(value)),
        }
    }

    /// `None` if it is an overwrite that has not [looked](crate::Observer::wants_old_values).
    pub fn is_present(&self, key: usize) -> Option<bool> {
        (!self.is_blind).then(|| self.get(key).is_some())
    }

    #[cold]
    fn reached(&self, key: usize) -> Option<&Value> {
        self.reach.expect("the operation has reached this key").values[key - self.stored.len()].as_ref()
    }

    /// The only key's kind and value, if the value is long and can be kept without copying it.
    #[inline]
    pub fn share(&self) -> Option<(u8, Bytes)> {
        let holder = self.holder.filter(|_| matches!(self.changes, [Change::None]))?;
        Some((self.stored[0].entry?.kind, holder.clone()))
    }

    /// The value of a key that is present, copied only if it must be.
    pub fn bytes(&self, key: usize) -> Bytes {
        let first = self.first(key);
        match (&self.changes[first], self.gathered.get(first)) {
            (Change::Put(value), _) | (Change::None, Some(Some(value))) => value.bytes.clone(),
            _ => Bytes::copy_from_slice(self.get(key).expect("the key is present").value),
        }
    }

    /// The key's value if this execution made it and nothing shares it. The key must then be put again.
    pub fn take(&mut self, key: usize) -> Option<BytesMut> {
        let Change::Put(value) = &mut self.changes[self.first(key)] else { return None };
        let taken = value.bytes.is_unique().then(|| std::mem::take(&mut value.bytes))?;
        self.meter.put_bytes -= taken.len();
        Some(taken.into())
    }

    #[inline]
    pub fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, bytes: Bytes) {
        self.impact.need = Need::Growth;
        self.shrink(key, kind, deadline_ms, bytes);
    }

    /// As [`Self::put`], with the bytes that the key has. S182: a full pool takes that, within limits.
    pub fn renew(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>) {
        self.impact.need = self.impact.need.max(Need::Renewal);
        self.shrink(key, kind, deadline_ms, self.bytes(key));
    }

    /// As [`Self::put`], for a value that has only lost some of its members. S10: that counts as a delete.
    #[inline]
    pub fn shrink(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, bytes: Bytes) {
        self.impact.cause = Cause::Command;
        self.store(key, kind, deadline_ms, bytes);
    }

    /// A head, with its pages.
    pub fn put_collection(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, update: Update) {
        update.pages.into_iter().for_each(|(id, page)| self.put_page(id, page));
        if !update.only_removes {
            self.impact.need = Need::Growth;
        }
        self.impact.cause = self.impact.cause.max(update.cause);
        self.store(key, kind, deadline_ms, update.head);
    }

    #[inline]
    fn store(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, bytes: Bytes) {
        self.meter.put_bytes += bytes.len();
        self.change(key, Change::Put(Value { kind, deadline_ms, bytes }));
    }

    pub fn delete(&mut self, key: usize) {
        if let Some(reach) = self.reach
            && matches!(self.changes[self.first(key)], Change::None)
            && self.get(key).is_some()
        {
            reach.deleted.borrow_mut().push(self.first(key));
        }
        self.change(key, Change::Deleted);
    }

    #[inline]
    fn change(&mut self, key: usize, change: Change) {
        let first = self.first(key);
        if let Change::Put(replaced) = std::mem::replace(&mut self.changes[first], change) {
            self.meter.put_bytes -= replaced.bytes.len();
        }
    }

    /// Forgets every change of this execution, in whichever slice it was made.
    pub fn undo(&mut self) {
        self.changes.fill(Change::None);
        self.pages.undo();
        (self.meter.put_bytes, self.impact, self.progress) = (0, Impact::default(), None);
    }

    /// Whether to [`suspend`](Self::suspend) before the next step, which must take milliseconds at most.
    /// `own_bytes`: what the operation will hold after that step, besides its keys' values.
    pub fn must_stop(&mut self, own_bytes: usize) -> bool {
        self.meter.own_bytes = own_bytes;
        self.meter.is_spent() || self.pages.has_missed()
    }

    /// Counts what another thread has done for the operation against its budget.
    pub fn charge(&mut self, time: Duration) {
        self.meter.time_elsewhere += time;
    }

    /// Ends a slice: the operation must return. If the budget allows, it is executed again with its changes so
    /// far, and [`resume`](Self::resume) gives `progress` back. Or else it is refused, or begins anew.
    pub fn suspend(&mut self, progress: Box<dyn Any>) {
        self.progress = Some(progress);
    }

    /// `None` at the start of an execution.
    #[inline]
    pub fn resume<T: Any>(&mut self) -> Option<Box<T>> {
        Some(self.progress.take()?.downcast().expect("an operation resumes what it suspended"))
    }

    /// Two operations get the same version only if the key was not written between them. They may get
    /// different ones although it was not, for instance after the partition has moved.
    pub fn version(&self, key: usize) -> u128 {
        self.version_in(&mut self.versions.borrow_mut().watched, key)
    }

    /// A version that also changes with an update that wrote nothing, and when a listing of the partition begins. So a
    /// load that is held up does not outlive a `DEL` or a flush that found nothing to delete.
    pub fn load_version(&self, key: usize) -> u128 {
        self.version_in(&mut self.versions.borrow_mut().loading, key) ^ u128::from(self.listings) << 64
    }

    /// S320. The key `way` stands for the node through which those before it are watched. If one of those is written, the
    /// versions end that the slot's other ways have now. All must have been asked for their [versions](Self::version).
    pub fn watch_by_way(&self, slot: u16, way: usize) {
        // Without an identity, its own transaction fails. The others' must still.
        let (identity, keys) =
            (self.identity(way).unwrap_or_default(), (0..way).map(|key| self.identity(key)));
        self.versions.borrow_mut().watched.watch_by_way(slot, identity, keys);
    }

    fn version_in(&self, versions: &mut Table, key: usize) -> u128 {
        if key == 0 {
            versions.age();
        }
        versions.of(self.identity(key))
    }

    fn identity(&self, key: usize) -> Option<u64> {
        let first = self.first(key);
        let identity = self.stored.get(first).and_then(|stored| stored.identity);
        identity.filter(|_| matches!(self.changes[first], Change::None | Change::Expired))
    }

    #[inline]
    fn first(&self, key: usize) -> usize {
        self.firsts.get(key).map_or(key, |&first| first as usize)
    }
}
