//! A hash with an index, for a [`Sequence`](crate::Sequence) that uses it often. A command then costs time in
//! proportion to the fields that it names, and the hash is encoded once at the end.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use hashbrown::HashTable;

use crate::fields::{Change, Fields, Pair, encode, pair_bytes, put_pair, take_pair};

const REMOVED: u32 = u32::MAX;
const FIELDS_AT_ONCE: usize = 4096;

pub(crate) struct OpenHash {
    /// Encoded pairs: the stored ones, then each that has been written since.
    pairs: Vec<u8>,
    /// Where each field's present pair starts, oldest field first.
    starts: Vec<u32>,
    /// Indices into `starts`. Keyed, because clients choose the names.
    by_name: HashTable<u32>,
    hasher: RandomState,
    /// The stored pairs that are not indexed yet.
    unindexed: std::ops::Range<usize>,
    /// Of the pairs that count.
    live_bytes: usize,
    pub is_changed: bool,
}

fn pair_at(pairs: &[u8], start: u32) -> Pair<'_> {
    take_pair(&mut &pairs[start as usize..]).expect("a pair starts there")
}

impl OpenHash {
    /// Of no use until [`Self::index_some`] has returned true.
    pub fn new(stored: Fields<'_>) -> OpenHash {
        let (pairs, count) = (stored.encoded().to_vec(), stored.count());
        OpenHash {
            starts: Vec::with_capacity(count),
            by_name: HashTable::with_capacity(count),
            hasher: RandomState::new(),
            unindexed: 0..pairs.len(),
            live_bytes: pairs.len(),
            pairs,
            is_changed: false,
        }
    }

    /// Returns whether all the fields are indexed now.
    pub fn index_some(&mut self) -> bool {
        for _ in 0..FIELDS_AT_ONCE {
            if self.unindexed.is_empty() {
                return true;
            }
            let start = self.unindexed.start as u32;
            self.unindexed.start += pair_bytes(pair_at(&self.pairs, start));
            self.add(start);
        }
        false
    }

    pub fn count(&self) -> usize {
        self.by_name.len()
    }

    pub fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.pairs.len() + self.starts.capacity() * size_of::<u32>() + self.by_name.allocation_size()
    }

    pub fn pairs(&self) -> impl Iterator<Item = Pair<'_>> + Clone {
        self.starts.iter().filter(|&&start| start != REMOVED).map(|&start| pair_at(&self.pairs, start))
    }

    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        let pair = |&field: &u32| pair_at(&self.pairs, self.starts[field as usize]);
        Some(pair(self.by_name.find(self.hasher.hash_one(name), |field| pair(field).0 == name)?).1)
    }

    pub fn change(&mut self, (name, value): Change<'_>) {
        let start = self.pairs.len() as u32;
        if let Some(value) = value {
            put_pair(&mut self.pairs, (name, value));
            self.live_bytes += pair_bytes((name, value));
        }
        let is_it = |&field: &u32| pair_at(&self.pairs, self.starts[field as usize]).0 == name;
        match self.by_name.find_entry(self.hasher.hash_one(name), is_it) {
            Ok(entry) => {
                let old = &mut self.starts[*entry.get() as usize];
                self.live_bytes -= pair_bytes(pair_at(&self.pairs, *old));
                *old = if value.is_some() { start } else { REMOVED };
                if value.is_none() {
                    entry.remove();
                }
            }
            Err(_) if value.is_some() => self.add(start),
            Err(_) => return,
        }
        self.is_changed = true;
    }

    pub fn encode(&self) -> Bytes {
        encode(self.pairs(), self.live_bytes)
    }

    fn add(&mut self, start: u32) {
        self.starts.push(start);
        let hash = |&field: &u32| self.hasher.hash_one(pair_at(&self.pairs, self.starts[field as usize]).0);
        let field = self.starts.len() as u32 - 1;
        self.by_name.insert_unique(hash(&field), field, hash);
    }
}
