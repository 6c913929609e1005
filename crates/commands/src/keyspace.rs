use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tenure_collections::{Pages, Update};

use crate::Messenger;
use crate::kinds::FADING_HASH;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    /// At most 15.
    pub kind: u8,
    /// Unix time.
    pub deadline_ms: Option<u64>,
    pub value: &'a [u8],
}

impl Entry<'_> {
    /// The one that clients see and set.
    #[inline]
    pub fn own_deadline_ms(&self) -> Option<u64> {
        self.deadline_ms.filter(|_| self.kind != FADING_HASH)
    }
}

/// The keys of one call, numbered as [`Call::key`](crate::Call::key) numbers them. A key may appear under
/// several numbers, and `get` sees every earlier change to it.
pub trait Keyspace {
    /// The Unix time from which lifetimes count, the same throughout one execution. Asking may slow a write.
    fn now_ms(&self) -> u64;
    /// The same in microseconds, for `TIME`. A store's rise with each call (S73).
    fn next_us(&self) -> u64 {
        self.now_ms() * 1000
    }
    /// Where clocks leave the time in doubt, a deadline before `now_ms` may not count as passed yet.
    fn has_passed(&self, deadline_ms: u64) -> bool {
        deadline_ms <= self.now_ms()
    }
    /// `None` if the key is absent or has expired. Never called under [`Access::Overwrite`](crate::Access).
    /// The value may be empty unless the call [needs](crate::Call::needs_value) it, or it
    /// [may have field deadlines](crate::may_have_field_deadlines).
    fn get(&self, key: usize) -> Option<Entry<'_>>;
    /// For events, under any access. `None` if an overwrite has not looked, since no wanted event depended on it.
    fn is_present(&self, key: usize) -> Option<bool> {
        Some(self.get(key).is_some())
    }
    /// The value of a key that is present.
    fn bytes(&self, key: usize) -> Bytes {
        Bytes::copy_from_slice(self.get(key).expect("the key is present").value)
    }
    /// The key's value, if it can be changed without a copy. The key is then put before it is read again.
    fn take(&mut self, _key: usize) -> Option<BytesMut> {
        None
    }
    /// The deadline is in the future, and the value within `max_value_bytes`. The value may be a slice of the
    /// request's buffer.
    fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, value: Bytes);
    /// As [`Self::put`], for one of a few short values that a full pool takes as it does a delete.
    fn put_though_full(&mut self, key: usize, kind: u8, value: Bytes) {
        self.put(key, kind, None, value);
    }
    /// As [`Self::put`], with the bytes that the key has.
    fn renew(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>) {
        self.put(key, kind, deadline_ms, self.bytes(key));
    }
    /// Those of the keys' collections, as this execution has left them. Once one is missing, [`Self::must_stop`] is
    /// true until it is loaded. An execution that ends without stopping then counts for nothing.
    fn pages(&self) -> &dyn Pages;
    /// As [`Self::put`], for a head and its pages.
    fn put_collection(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, update: Update);
    /// Under `Access::Overwrite`, the key may be absent: a write with a past deadline is a blind delete.
    fn delete(&mut self, key: usize);
    /// Two executions get the same one only if the key was not written between them.
    fn version(&self, key: usize) -> u128;
    fn max_value_bytes(&self) -> usize;
    /// For the commands that choose at random. Another execution may choose otherwise.
    fn random(&self) -> u64;
    /// The number of a key of the same slot, which the request did not name. After `None` the execution must stop, and
    /// ask again when it goes on.
    fn reach(&mut self, _name: &[u8]) -> Option<usize> {
        unreachable!("only a script reaches for keys")
    }
    /// The same for a key that it will only delete. One that is absent may get no number.
    fn reach_to_delete(&mut self, name: &[u8]) -> Option<Option<usize>> {
        self.reach(name).map(Some)
    }
    /// `None` if nobody can be listening.
    fn messenger(&self) -> Option<&dyn Messenger> {
        None
    }
    /// For a channel of any slot. After `None` the execution must stop, and ask again when it goes on.
    fn count_subscribers(&mut self, message: &crate::Message) -> Option<usize> {
        Some(self.messenger().map_or(0, |messenger| messenger.count_listeners(message)))
    }
    /// Another thread has spent this much on the execution.
    fn charge(&mut self, _time: Duration) {}
    /// Asked between the steps of a [`Sequence`](crate::Sequence), which is about to hold this many bytes.
    fn must_stop(&mut self, _held_bytes: usize) -> bool {
        false
    }
}
