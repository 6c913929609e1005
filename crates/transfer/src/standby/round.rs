//! A **round**: the last state of each key in some batches, or in a copy, to be written with one request for each slot.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use tenure_archive::{Saved, Stored};
use tenure_commands::Database;
use tenure_resp::key_slot;

use crate::replay::PageChanges;

/// It takes no more batches beyond these, so only a single batch can be too much for a slot's request.
const SLOT_BYTES: usize = 4 << 20;
const SLOT_KEYS: usize = 16_000;
const ROUND_BYTES: usize = 128 << 20;
/// What a key takes in memory, besides its bytes.
const KEY_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct Slot {
    /// `None` deletes.
    pub keys: HashMap<Bytes, Option<Stored>>,
    pub bytes: usize,
}

#[derive(Default)]
pub(super) struct Round {
    pub slots: BTreeMap<u16, Slot>,
    pub pages: PageChanges,
    /// `Some(None)` if it is deleted.
    pub catalog: Option<Option<Stored>>,
    /// Of all that it has been given, since a value keeps the block that it came in.
    bytes: usize,
}

fn size(key: &[u8], stored: &Option<Stored>) -> usize {
    key.len() + stored.as_ref().map_or(0, |stored| stored.bytes.len())
}

impl Round {
    pub fn is_full(&self) -> bool {
        self.bytes >= ROUND_BYTES
    }

    /// So much that it is written even in the middle of a partition's copy.
    pub fn is_overfull(&self) -> bool {
        self.bytes >= 2 * ROUND_BYTES
    }

    /// Whether it should be written first.
    pub fn is_too_full_for(&self, batch: &Saved) -> bool {
        let bytes: usize = batch.keys.iter().map(|(key, stored)| size(key, stored)).sum();
        let is_crowded =
            |slot: &Slot| slot.bytes + bytes > SLOT_BYTES || slot.keys.len() + batch.keys.len() > SLOT_KEYS;
        self.is_full()
            || batch.keys.iter().any(|(key, _)| self.slots.get(&key_slot(key)).is_some_and(is_crowded))
    }

    pub fn add_batch(&mut self, Saved { keys, pages, .. }: Saved) {
        keys.into_iter().for_each(|(key, stored)| self.add(key, stored));
        self.bytes +=
            pages.iter().map(|(_, page)| KEY_BYTES + page.as_ref().map_or(0, Bytes::len)).sum::<usize>();
        self.pages.extend(pages);
    }

    pub fn add(&mut self, key: Bytes, stored: Option<Stored>) {
        let bytes = size(&key, &stored);
        self.bytes += KEY_BYTES + bytes;
        if !Database::is_ordinary(&key) && key == Database::catalog_key() {
            self.catalog = Some(stored);
            return;
        }
        let (slot, length) = (self.slots.entry(key_slot(&key)).or_default(), key.len());
        slot.bytes += bytes;
        slot.bytes -= slot.keys.insert(key, stored).map_or(0, |old| length + size(&[], &old));
    }
}
