//! The newest write of each key that this owner has made since the checkpoint.

use hashbrown::HashTable;
use rustc_hash::FxHashMap;
use tenure_cache::{allocated, prefetch};

use crate::format::manifest::Tally;
use crate::format::place::Pointer;
use crate::{Error, KeyHash, Pacer};

const DELETED: u32 = 1 << 31;
const HAD_VALUE: u32 = 1 << 30;
const HIDDEN: u32 = 1 << 29;
const KEYS_PER_BUCKET: usize = 256;
const KEYS_PER_SLICE: usize = 16 << 10;

/// Sixteen bytes, because tails count against the cache's budget.
#[derive(Clone, Copy)]
struct Slot {
    hash: u32,
    /// Where its key ends, below the flags. The key starts where the previous slot's ends.
    key_end_and_flags: u32,
    /// Of the first record.
    pointer: Pointer,
}

#[derive(Clone, Copy)]
pub(crate) struct Newest<'a> {
    pub hash: u32,
    pub key: &'a [u8],
    pub is_hidden: bool,
    pub deleted: bool,
    /// The older layers are known to hold a value for this key.
    pub had_value: bool,
    /// Into the log's chain: one for each fragment.
    pub pointers: &'a [Pointer],
}

impl Newest<'_> {
    pub fn tally(&self) -> Tally {
        Tally::of(self.key, self.is_hidden)
    }
}

#[derive(Clone, Default)]
pub(crate) struct Tail {
    slots: Vec<Slot>,
    /// Indices into `slots`.
    by_hash: HashTable<u32>,
    keys: Vec<u8>,
    /// All the pointers of values that take several records, by slot.
    fragmented: FxHashMap<u32, Box<[Pointer]>>,
}

/// A filed hash has zeros at the bottom, where the table takes its bucket from.
pub(super) fn spread(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(24)
}

impl Slot {
    fn key_end(self) -> usize {
        (self.key_end_and_flags & !(DELETED | HAD_VALUE | HIDDEN)) as usize
    }
}

/// Grows by one of the allocator's sizes at a time, where doubling would leave a third unused.
fn reserve_snugly<T>(items: &mut Vec<T>, more: usize) {
    let wanted = items.len() + more;
    if wanted > items.capacity() {
        items.reserve_exact(allocated(wanted * size_of::<T>()) / size_of::<T>() - items.len());
    }
}

impl Tail {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn bytes(&self) -> usize {
        let fragmented = self.fragmented.values().map(|pointers| 32 + size_of_val(&**pointers));
        let slots = self.slots.capacity() * size_of::<Slot>() + self.by_hash.allocation_size();
        slots + self.keys.capacity() + fragmented.sum::<usize>()
    }

    pub fn key_bytes(&self) -> usize {
        self.keys.len()
    }

    #[inline(always)]
    pub fn find<'a>(&self, hash: u32, key: impl Fn() -> &'a [u8]) -> Option<Newest<'_>> {
        self.index_of(hash, key).map(|index| self.view(index))
    }

    /// The table has no way to prefetch, so this reads it, in a way that later work does not wait for.
    #[inline]
    pub fn prefetch(&self, hash: u32) {
        self.by_hash.find(spread(hash), |_| true).inspect(|&&index| prefetch(&self.slots[index as usize]));
    }

    pub fn iter(&self) -> impl Iterator<Item = Newest<'_>> {
        (0..self.slots.len() as u32).map(|index| self.view(index))
    }

    /// The keys are dealt into buckets in slices, and each bucket is sorted only when it is reached.
    pub async fn by_hash(&self, pacer: &Pacer<'_>) -> Result<impl Iterator<Item = Newest<'_>>, Error> {
        let count = self.len().div_ceil(KEYS_PER_BUCKET);
        let mut buckets = Vec::from_iter((0..count).map(|_| Vec::with_capacity(KEYS_PER_BUCKET * 5 / 4)));
        let (mut rest, mut indices) = (&self.slots[..], 0u64..);
        while let Some(slots) = pacer.next(&mut rest, KEYS_PER_SLICE).await? {
            for (slot, index) in slots.iter().zip(&mut indices) {
                buckets[(slot.hash as usize * count) >> u32::BITS].push(u64::from(slot.hash) << 32 | index);
            }
        }
        let sorted = |mut bucket: Vec<u64>| {
            bucket.sort_unstable();
            bucket
        };
        Ok(buckets.into_iter().flat_map(sorted).map(|packed| self.view(packed as u32)))
    }

    /// `had_value` is about the moment before this write, so it counts only for a key's first.
    pub fn insert(
        &mut self,
        hash: KeyHash,
        key: &[u8],
        deleted: bool,
        pointers: &[Pointer],
        had_value: bool,
    ) {
        let KeyHash { filed: hash, is_hidden, .. } = hash;
        let index = self.index_of(hash, || key);
        let index =
            index.unwrap_or_else(|| self.add(Newest { hash, key, is_hidden, deleted, had_value, pointers }));
        self.set(index, deleted, pointers);
    }

    #[inline]
    fn set(&mut self, index: u32, deleted: bool, pointers: &[Pointer]) {
        let slot = &mut self.slots[index as usize];
        slot.pointer = pointers[0];
        slot.key_end_and_flags = slot.key_end_and_flags & !DELETED | if deleted { DELETED } else { 0 };
        if pointers.len() > 1 {
            self.fragmented.insert(index, pointers.into());
        } else if !self.fragmented.is_empty() {
            self.fragmented.remove(&index);
        }
    }

    /// What remains once `covered`, an earlier copy of this tail, is in a checkpoint.
    pub fn without(&self, covered: &Tail) -> Tail {
        let (mut rest, mut earlier) = (Tail::default(), covered.iter());
        let added = self.len() - covered.len();
        rest.by_hash.reserve(added, |_| unreachable!("it is empty"));
        reserve_snugly(&mut rest.slots, added);
        reserve_snugly(&mut rest.keys, self.keys.len() - covered.keys.len());
        for newest in self.iter() {
            let earlier = earlier.next();
            assert!(earlier.is_none_or(|earlier| earlier.hash == newest.hash), "a key keeps its slot");
            if earlier.is_none_or(|earlier| earlier.pointers[0] != newest.pointers[0]) {
                let had_value = earlier.map_or(newest.had_value, |earlier| !earlier.deleted);
                let index = rest.add(Newest { had_value, ..newest });
                rest.set(index, newest.deleted, newest.pointers);
            }
        }
        rest
    }

    fn add(&mut self, Newest { hash, key, is_hidden, had_value, pointers, .. }: Newest<'_>) -> u32 {
        reserve_snugly(&mut self.keys, key.len());
        reserve_snugly(&mut self.slots, 1);
        self.keys.extend_from_slice(key);
        assert!(self.keys.len() < HIDDEN as usize, "puts wait long before a tail's keys take 512 MiB");
        let index = self.slots.len() as u32;
        let flags = u32::from(had_value) * HAD_VALUE + u32::from(is_hidden) * HIDDEN;
        self.slots.push(Slot {
            hash,
            key_end_and_flags: self.keys.len() as u32 | flags,
            pointer: pointers[0],
        });
        self.by_hash.insert_unique(spread(hash), index, |&index| spread(self.slots[index as usize].hash));
        index
    }

    #[inline(always)]
    fn index_of<'a>(&self, hash: u32, key: impl Fn() -> &'a [u8]) -> Option<u32> {
        let is_key = |&index: &u32| self.slots[index as usize].hash == hash && self.key(index) == key();
        self.by_hash.find(spread(hash), is_key).copied()
    }

    fn key(&self, index: u32) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.slots[previous as usize].key_end());
        &self.keys[start..self.slots[index as usize].key_end()]
    }

    fn view(&self, index: u32) -> Newest<'_> {
        let slot = &self.slots[index as usize];
        Newest {
            hash: slot.hash,
            key: self.key(index),
            is_hidden: slot.key_end_and_flags & HIDDEN != 0,
            deleted: slot.key_end_and_flags & DELETED != 0,
            had_value: slot.key_end_and_flags & HAD_VALUE != 0,
            pointers: self.fragmented.get(&index).map_or(std::slice::from_ref(&slot.pointer), |all| all),
        }
    }
}
