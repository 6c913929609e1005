//! A **round**: the last state of each key in some batches, or in a copy, to be written with one request for each slot.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use tenure_archive::{Saved, Stored};
use tenure_collections::PageId;
use tenure_commands::Database;
use tenure_resp::key_slot;

use crate::replay::PageChanges;

/// It takes no more batches beyond these, so only a single batch can be too much for a slot's request.
const SLOT_BYTES: usize = 4 << 20;
const SLOT_KEYS: usize = 16_000;
pub(super) const ROUND_BYTES: usize = 128 << 20;
/// With the states that later ones have replaced. A writer that is killed loses no more reading than this.
const MOST_TAKEN_BYTES: usize = 16 * ROUND_BYTES;
/// What a key or a page takes in memory, besides its bytes.
pub(super) const ENTRY_BYTES: usize = 160;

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
    taken_bytes: usize,
    /// Of those. They take no room, so a standby that is behind writes a key once for many of its states.
    replaced_bytes: usize,
}

fn size(key: &[u8], stored: &Option<Stored>) -> usize {
    key.len() + stored.as_ref().map_or(0, |stored| stored.bytes.len())
}

/// What comes from the archive is a slice, which would keep its whole block in memory.
fn detach(bytes: &[u8]) -> Bytes {
    Bytes::copy_from_slice(bytes)
}

impl Round {
    fn bytes(&self) -> usize {
        self.taken_bytes - self.replaced_bytes
    }

    pub fn is_full(&self) -> bool {
        self.bytes() >= ROUND_BYTES || self.taken_bytes >= MOST_TAKEN_BYTES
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
        keys.iter().for_each(|(key, stored)| self.add_state(key, stored.as_ref()));
        pages.iter().for_each(|(id, page)| self.add_page(*id, page.as_deref()));
    }

    fn add_state(&mut self, key: &[u8], stored: Option<&Stored>) {
        self.add(detach(key), stored.map(|stored| Stored { bytes: detach(&stored.bytes), ..*stored }));
    }

    fn add_page(&mut self, id: PageId, page: Option<&[u8]>) {
        let size = |page: Option<&[u8]>| ENTRY_BYTES + page.map_or(0, <[u8]>::len);
        self.taken_bytes += size(page);
        self.replaced_bytes += self.pages.insert(id, page.map(detach)).map_or(0, |old| size(old.as_deref()));
    }

    pub fn add(&mut self, key: Bytes, stored: Option<Stored>) {
        let bytes = size(&key, &stored);
        self.taken_bytes += ENTRY_BYTES + bytes;
        if !Database::is_ordinary(&key) && key == Database::catalog_key() {
            self.catalog = Some(stored);
            return;
        }
        let (slot, length) = (self.slots.entry(key_slot(&key)).or_default(), key.len());
        slot.bytes += bytes;
        if let Some(old) = slot.keys.insert(key, stored) {
            let bytes = length + size(&[], &old);
            slot.bytes -= bytes;
            self.replaced_bytes += ENTRY_BYTES + bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: usize = 64 << 10;

    fn count_until_full(mut add: impl FnMut(&mut Round, usize)) -> usize {
        let mut round = Round::default();
        (1..)
            .find(|&count| {
                add(&mut round, count);
                round.is_full()
            })
            .unwrap()
    }

    #[test]
    fn states_that_are_replaced_take_no_room_until_far_more_have_been_taken() {
        let stored = Stored { kind: 0, deadline_ms: 0, bytes: vec![1; LENGTH].into() };
        for (different, bytes) in [(usize::MAX, ROUND_BYTES), (10, MOST_TAKEN_BYTES)] {
            let keys = count_until_full(|round, count| {
                round.add_state((count % different).to_string().as_bytes(), Some(&stored))
            });
            let pages = count_until_full(|round, count| {
                round.add_page(
                    PageId { collection: 1, number: (count % different) as u32 },
                    Some(&stored.bytes),
                )
            });
            for count in [keys, pages] {
                assert!((bytes * 99 / 100..=bytes).contains(&(count * LENGTH)), "{count}");
            }
        }
    }

    #[test]
    fn it_keeps_no_block_of_the_archive() {
        let (block, mut round) = (Bytes::from(vec![1; LENGTH]), Round::default());
        round.add_state(
            &block.slice(..4),
            Some(&Stored { kind: 0, deadline_ms: 0, bytes: block.slice(4..8) }),
        );
        round.add_page(PageId { collection: 1, number: 0 }, Some(&block.slice(8..12)));
        assert!(block.is_unique() && round.slots.len() == 1 && round.pages.len() == 1);
    }
}
