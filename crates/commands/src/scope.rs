//! One call's view of its operation's keys.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use tenure_resp::Reply;

use crate::open_hash::OpenHash;
use crate::{Entry, Keyspace, STRING};

pub(crate) struct Scope<'a> {
    keys: &'a mut dyn Keyspace,
    /// The operation's number for the call's first key.
    first: usize,
    /// The first key's fields, which are newer than its value.
    pub hash: Option<&'a mut OpenHash>,
    /// The end of a long reply, left for whoever runs the call.
    pub unwritten: Option<Box<Unwritten>>,
}

impl<'a> Scope<'a> {
    #[inline]
    pub fn new(keys: &'a mut dyn Keyspace, first: usize, hash: Option<&'a mut OpenHash>) -> Scope<'a> {
        Scope { keys, first, hash, unwritten: None }
    }

    #[inline]
    pub fn now_ms(&self) -> u64 {
        self.keys.now_ms()
    }

    #[inline]
    pub fn has_passed(&self, deadline_ms: u64) -> bool {
        self.keys.has_passed(deadline_ms)
    }

    #[inline]
    pub fn get(&self, key: usize) -> Option<Entry<'_>> {
        self.keys.get(self.first + key)
    }

    pub fn bytes(&self, key: usize) -> Bytes {
        self.keys.bytes(self.first + key)
    }

    /// The first key's value, or none, lengthened with zeros to at least `length`. It must then be put.
    pub fn edit(&mut self, length: usize) -> BytesMut {
        let mut value = self.keys.take(self.first).unwrap_or_else(|| {
            let old = self.get(0).map_or(&[][..], |entry| entry.value);
            let mut copy = BytesMut::with_capacity(length.max(old.len()));
            copy.extend_from_slice(old);
            copy
        });
        value.resize(length.max(value.len()), 0);
        value
    }

    #[inline]
    pub fn put(&mut self, key: usize, kind: u8, deadline_ms: Option<u64>, value: Bytes) {
        self.keys.put(self.first + key, kind, deadline_ms, value);
    }

    pub fn delete(&mut self, key: usize) {
        self.keys.delete(self.first + key);
    }

    pub fn version(&self, key: usize) -> u128 {
        self.keys.version(self.first + key)
    }

    pub fn was_written_since(&self, key: usize, version: u128) -> bool {
        self.keys.was_written_since(self.first + key, version)
    }

    #[inline]
    pub fn max_value_bytes(&self) -> usize {
        self.keys.max_value_bytes()
    }

    /// Ends the reply with the string of each of the first `count` keys.
    pub fn write_strings_later(&mut self, count: usize) {
        self.unwritten = Some(Box::new(Unwritten::Strings(self.first..self.first + count)));
    }
}

/// Items of a reply, which can be written one at a time.
pub(crate) enum Unwritten {
    /// By the operation's numbers for their keys.
    Strings(Range<usize>),
    Values(std::vec::IntoIter<Option<Bytes>>),
}

impl Unwritten {
    /// False if there was none left.
    pub fn write_next(&mut self, keys: &dyn Keyspace, reply: &mut Reply<'_>) -> bool {
        match self {
            Unwritten::Strings(numbers) => {
                numbers.next().map(|key| reply.bulk_or_null(string(keys.get(key))))
            }
            Unwritten::Values(values) => values.next().map(|value| reply.bulk_or_null(value.as_deref())),
        }
        .is_some()
    }
}

/// As `MGET` sees a key.
pub(crate) fn string(entry: Option<Entry<'_>>) -> Option<&[u8]> {
    entry.filter(|entry| entry.kind == STRING).map(|entry| entry.value)
}
