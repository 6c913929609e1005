//! H2: while a partition has readers, the first batch of each second writes a **stamp** under a hidden key.
//!
//! The batches that follow it have that second only if the same stay wrote them. Another owner may have had no readers, or be
//! of a release that writes no stamps, and nothing in the log marks where its batches begin.
//!
//! H12: a stamp also tells the next owner that there are readers. It reads only the log since the checkpoint, so that must
//! have one, though the partition be idle.

use std::cell::Cell;

use bytes::{Buf, Bytes};
use tenure_host::hooks;

use crate::format::manifest::Tally;
use crate::format::place::UNIT;
use crate::{Key, KeyHash, Partition, Value, Write};

/// Short enough not to be counted, so that no `SET` looks for a mark on its account.
pub(super) const KEY: &[u8] = b"w";
const RECORD_BYTES: usize = 2 * UNIT;
/// In a stored stamp's last byte, above its epoch. H13: its stay has written no batch that lacks a time.
const UNBROKEN: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stamp {
    pub unix_second: u32,
    /// Of the stay that wrote it.
    pub epoch: u32,
}

impl Stamp {
    pub const BYTES: usize = 8;

    pub fn encode(self) -> [u8; Stamp::BYTES] {
        (u64::from(self.epoch) << 32 | u64::from(self.unix_second)).to_le_bytes()
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Stamp> {
        let (unix_second, word) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?);
        let stamp = Stamp { unix_second, epoch: word & !(u32::from(UNBROKEN) << 24) };
        (stamp.unix_second > 0).then_some(stamp)
    }

    pub fn of(value: Option<&Value>) -> Option<Stamp> {
        Stamp::decode(&value?.bytes)
    }

    pub fn is_unbroken(value: Option<&Value>) -> bool {
        value.and_then(|value| value.bytes.last()).is_some_and(|byte| byte & UNBROKEN != 0)
    }
}

#[inline]
pub(crate) fn is_stamp(write: &Write) -> bool {
    write.hash.is_hidden && write.key[..] == *KEY
}

/// What one stay knows of them.
pub(super) struct Stamps {
    /// Its own last one, unless it has deleted that.
    saved: Cell<Option<Stamp>>,
    /// It has had readers. Until then a batch does not even look for a stamp in flight.
    may_have_any: Cell<bool>,
    /// One of its own lies behind the newest replay point, and behind that of a cycle which is under way.
    is_inheritable: Cell<bool>,
    /// The next batch is to leave even if it has nothing else.
    is_wanted: Cell<bool>,
    /// The last owner's, for as long as no batch of this stay can lie between that one's stamp and the next.
    last_epoch: Cell<Option<u32>>,
}

impl Stamps {
    pub fn after(last_epoch: u32) -> Stamps {
        let (saved, may_have_any, is_inheritable, is_wanted) = Default::default();
        Stamps { saved, may_have_any, is_inheritable, is_wanted, last_epoch: Some(last_epoch).into() }
    }

    pub fn saved(&self) -> Option<Stamp> {
        self.saved.get()
    }
}

impl Partition {
    /// For a cycle, whose checkpoint will take in all stamps so far.
    pub(crate) fn outdate_stamps(&self) {
        self.history.stamps.is_inheritable.set(false);
    }

    /// Whether there are readers, of which the next owner would not learn.
    pub fn lacks_stamp(&self) -> bool {
        let history = &self.history;
        history.readership.has_readers() && !history.stamps.is_inheritable.get() && !hooks::sabotaged("H12")
    }

    pub fn want_stamp(&self) {
        self.history.stamps.is_wanted.set(true);
    }

    /// True once for each time that one was wanted, so that a batch which fails is not sent again at once.
    #[inline]
    pub fn take_wanted_stamp(&self) -> bool {
        self.history.stamps.is_wanted.take()
    }

    /// Whether the last owners had readers. What is inherited is known only by its hash, so this is a hint.
    pub(super) fn has_stamp_since_checkpoint(&self) -> bool {
        let (index, hash) = (self.index.borrow(), self.site.hash_in(KEY, true).filed);
        // C8: what an heir has appended again is in its own tail.
        if let Some(newest) = index.tail.find(hash, || KEY) {
            return !newest.deleted;
        }
        // A client's key may have the same hash.
        let newest = index.inherited.find(hash).iter().find(|(_, listing)| listing.tally() == Tally::Neither);
        newest.is_some_and(|(_, newest)| newest.starts_value() && newest.pointer(0).length() == RECORD_BYTES)
    }

    /// What a batch that is about to leave must write besides. `in_flight` finds a key's newest write in the batches
    /// before it, without which it is never saved (S30). `unix_second` gives `None` if the time is in doubt.
    #[inline]
    pub fn next_stamp<'a>(
        &self,
        in_flight: impl FnOnce(KeyHash, &[u8]) -> Option<&'a Write>,
        unix_second: impl FnOnce() -> Option<u32>,
    ) -> Option<Write> {
        let (history, stamps) = (&self.history, &self.history.stamps);
        let has_readers = history.readership.has_readers() || history.is_in_grace();
        if !has_readers && !stamps.may_have_any.get() {
            stamps.last_epoch.set(None);
            return None;
        }
        stamps.may_have_any.set(true);
        let hash = self.site.hash_in(KEY, true);
        let flying = in_flight(hash, KEY);
        let last = flying.map_or(stamps.saved(), |write| Stamp::of(write.value.as_ref()));
        let due = has_readers
            .then(unix_second)
            .flatten()
            .map(|unix_second| Stamp { unix_second, epoch: self.epoch() });
        if due.is_none() && last.is_none() {
            stamps.last_epoch.set(None);
        }
        let needs_no_other = due.is_none() || flying.is_some() || !self.lacks_stamp();
        if due == last && needs_no_other || last.is_some() && hooks::sabotaged("H2") {
            return None;
        }
        let bytes = due.map(|stamp| {
            let mut bytes = stamp.encode();
            bytes[Stamp::BYTES - 1] |= if stamps.last_epoch.get().is_some() { UNBROKEN } else { 0 };
            Bytes::copy_from_slice(&bytes)
        });
        let value = bytes.map(|bytes| Value { kind: 0, deadline_ms: None, bytes });
        Some(Write { key: Key::from_slice(KEY), hash, value })
    }

    /// For each write, at the moment that it becomes visible.
    #[inline]
    pub fn note_stamp(&self, write: &Write) {
        if is_stamp(write) {
            self.history.stamps.saved.set(Stamp::of(write.value.as_ref()));
            self.history.stamps.is_inheritable.set(write.value.is_some());
        }
    }

    /// Whether this owner knows that every batch between the stamp and the next is of the stay that wrote it.
    pub(super) fn vouches_for(&self, stamp: Stamp) -> bool {
        stamp.epoch == self.epoch()
            || Some(stamp.epoch) == self.history.stamps.last_epoch.get()
            || hooks::sabotaged("H2.stay")
    }
}
