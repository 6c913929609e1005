//! The newest write of each key that this owner has made since the checkpoint.

use hashbrown::HashTable;
use rustc_hash::FxHashMap;

use crate::format::place::Pointer;

#[derive(Clone, Copy)]
struct Slot {
    hash: u32,
    key_at: u32,
    key_length: u16,
    deleted: bool,
    had_value: bool,
    /// Of the first record.
    pointer: Pointer,
}

#[derive(Clone, Copy)]
pub(crate) struct Newest<'a> {
    pub hash: u32,
    pub key: &'a [u8],
    pub deleted: bool,
    /// The older layers are known to hold a value for this key.
    pub had_value: bool,
    /// Into the log's chain: one for each fragment.
    pub pointers: &'a [Pointer],
}

#[derive(Clone, Default)]
pub(crate) struct Tail {
    slots: HashTable<Slot>,
    keys: Vec<u8>,
    /// All the pointers of values that take several records, by `key_at`.
    fragmented: FxHashMap<u32, Box<[Pointer]>>,
}

/// A filed hash has zeros at the bottom, where the table takes its bucket from.
fn spread(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(24)
}

impl Slot {
    fn key(self, keys: &[u8]) -> &[u8] {
        &keys[self.key_at as usize..][..self.key_length.into()]
    }
}

impl Tail {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn bytes(&self) -> usize {
        let fragmented = self.fragmented.values().map(|pointers| 32 + size_of_val(&**pointers));
        self.slots.allocation_size() + self.keys.capacity() + fragmented.sum::<usize>()
    }

    pub fn key_bytes(&self) -> usize {
        self.keys.len()
    }

    pub fn find(&self, hash: u32, key: &[u8]) -> Option<Newest<'_>> {
        let slot = self.slots.find(spread(hash), |slot| slot.hash == hash && slot.key(&self.keys) == key)?;
        Some(self.view(slot))
    }

    pub fn iter(&self) -> impl Iterator<Item = Newest<'_>> {
        self.slots.iter().map(|slot| self.view(slot))
    }

    /// `had_value` is about the moment before this write, so it counts only for a key's first.
    pub fn insert(&mut self, hash: u32, key: &[u8], deleted: bool, pointers: &[Pointer], had_value: bool) {
        let is_key = |slot: &Slot| slot.hash == hash && slot.key(&self.keys) == key;
        let slot = self.slots.entry(spread(hash), is_key, |slot| spread(slot.hash)).or_insert_with(|| {
            let key_at = self.keys.len() as u32;
            self.keys.extend_from_slice(key);
            // The empty key needs an offset of its own too.
            self.keys.extend(key.is_empty().then_some(0));
            Slot { hash, key_at, key_length: key.len() as u16, deleted, had_value, pointer: pointers[0] }
        });
        let slot = slot.into_mut();
        (slot.deleted, slot.pointer) = (deleted, pointers[0]);
        if pointers.len() > 1 {
            self.fragmented.insert(slot.key_at, pointers.into());
        } else if !self.fragmented.is_empty() {
            self.fragmented.remove(&slot.key_at);
        }
    }

    /// What remains once `covered`, an earlier copy of this tail, is in a checkpoint.
    pub fn without(&self, covered: &Tail) -> Tail {
        let mut rest = Tail::default();
        for newest in self.iter() {
            let earlier = covered.find(newest.hash, newest.key);
            if earlier.is_none_or(|earlier| earlier.pointers[0] != newest.pointers[0]) {
                let had_value = earlier.map_or(newest.had_value, |earlier| !earlier.deleted);
                rest.insert(newest.hash, newest.key, newest.deleted, newest.pointers, had_value);
            }
        }
        rest
    }

    fn view<'a>(&'a self, slot: &'a Slot) -> Newest<'a> {
        let pointers =
            self.fragmented.get(&slot.key_at).map_or(std::slice::from_ref(&slot.pointer), |all| all);
        Newest {
            hash: slot.hash,
            key: slot.key(&self.keys),
            deleted: slot.deleted,
            had_value: slot.had_value,
            pointers,
        }
    }
}
