//! A hash with an index, for a [`Sequence`](crate::Sequence) that uses it often. A command then costs time in
//! proportion to the fields that it names, and the hash is encoded once at the end.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;
use hashbrown::HashTable;

use crate::fields::{Change, Fields, Pair, VERSION, encode, pair_bytes, put_pair, take_pair};

const REMOVED: u32 = u32::MAX;
const FIELDS_AT_ONCE: usize = 4096;

pub(crate) struct OpenHash {
    /// Encoded pairs: the stored ones, then each that has been written since.
    pairs: Vec<u8>,
    /// Where each field's present pair starts, oldest field first.
    starts: Vec<u32>,
    by_name: HashTable<Filed>,
    /// Keyed, because clients choose the names.
    hasher: RandomState,
    /// The stored pairs that are not indexed yet.
    unindexed: std::ops::Range<usize>,
    /// Of the pairs that count.
    live_bytes: usize,
    pub is_changed: bool,
}

/// With its hash, so that the table grows without reading a name.
#[derive(Clone, Copy)]
struct Filed {
    hash: u32,
    /// An index into `starts`.
    field: u32,
}

/// The table uses both ends of a hash.
fn doubled(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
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
            let pair = pair_at(&self.pairs, start);
            self.unindexed.start += pair_bytes(pair);
            self.add(self.hash(pair.0), start);
        }
        false
    }

    pub fn count(&self) -> usize {
        self.by_name.len()
    }

    /// Of the stored form.
    pub fn length(&self) -> usize {
        size_of_val(&VERSION) + self.live_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.pairs.len() + self.starts.capacity() * size_of::<u32>() + self.by_name.allocation_size()
    }

    pub fn pairs(&self) -> impl Iterator<Item = Pair<'_>> + Clone {
        self.starts.iter().filter(|&&start| start != REMOVED).map(|&start| pair_at(&self.pairs, start))
    }

    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        let pair = |filed: &Filed| pair_at(&self.pairs, self.starts[filed.field as usize]);
        Some(pair(self.by_name.find(doubled(self.hash(name)), |filed| pair(filed).0 == name)?).1)
    }

    pub fn change(&mut self, (name, value): Change<'_>) {
        let (hash, start) = (self.hash(name), self.pairs.len() as u32);
        if let Some(value) = value {
            put_pair(&mut self.pairs, (name, value));
            self.live_bytes += pair_bytes((name, value));
        }
        let is_it = |filed: &Filed| pair_at(&self.pairs, self.starts[filed.field as usize]).0 == name;
        match self.by_name.find_entry(doubled(hash), is_it) {
            Ok(entry) => {
                let old = &mut self.starts[entry.get().field as usize];
                self.live_bytes -= pair_bytes(pair_at(&self.pairs, *old));
                *old = if value.is_some() { start } else { REMOVED };
                if value.is_none() {
                    entry.remove();
                }
            }
            Err(_) if value.is_some() => self.add(hash, start),
            Err(_) => return,
        }
        self.is_changed = true;
    }

    pub fn encode(&self) -> Bytes {
        encode(self.pairs(), self.live_bytes)
    }

    fn hash(&self, name: &[u8]) -> u32 {
        self.hasher.hash_one(name) as u32
    }

    fn add(&mut self, hash: u32, start: u32) {
        let filed = Filed { hash, field: self.starts.len() as u32 };
        self.starts.push(start);
        self.by_name.insert_unique(doubled(hash), filed, |filed| doubled(filed.hash));
    }
}
