//! Per-key pointers, for keys whose index page is not resident.

use std::ops::Range;

use crate::footprint::affordable;

const WAYS: usize = 8;
/// Newcomers enter here, and only a hit moves one further up. So a scan disturbs just the ways below.
const PROBATION: usize = 6;
const PAYLOAD_BITS: u32 = 40;
const PAYLOAD_MASK: u64 = (1 << PAYLOAD_BITS) - 1;
const TAG_BITS: u32 = u64::BITS - PAYLOAD_BITS;
const EMPTY: u64 = 0;

/// One cache line of `tag:24 | payload:40` entries, the most valued first and the empty ones last.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Set([u64; WAYS]);

impl Set {
    fn way_of(&self, tag: u64) -> Option<usize> {
        self.0.iter().position(|&entry| entry >> PAYLOAD_BITS == tag && entry != EMPTY)
    }

    fn first_empty(&self) -> Option<usize> {
        self.0.iter().position(|&entry| entry == EMPTY)
    }
}

/// One partition's shortcuts. A shortcut only nominates: two keys can share a tag, so the caller must
/// compare the full key in the record that it finds.
#[derive(Clone, Default)]
pub struct Shortcuts {
    sets: Box<[Set]>,
}

impl Shortcuts {
    pub(crate) const ENTRY_BYTES: usize = size_of::<u64>();

    /// A table with no room: it keeps nothing until it is resized.
    pub fn new() -> Self {
        Self::default()
    }

    pub fn get(&mut self, hash: u32) -> Option<u64> {
        let tag = tag_of(hash);
        let set = self.set_of(tag)?;
        let way = set.way_of(tag)?;
        let entry = set.0[way];
        let promoted = way / 2;
        set.0.copy_within(promoted..way, promoted + 1);
        set.0[promoted] = entry;
        Some(entry & PAYLOAD_MASK)
    }

    /// Adds a shortcut, or replaces the one for this hash. `payload` must fit in 40 bits.
    pub fn insert(&mut self, hash: u32, payload: u64) {
        assert!(payload <= PAYLOAD_MASK, "a shortcut's payload has {PAYLOAD_BITS} bits");
        let tag = tag_of(hash);
        let Some(set) = self.set_of(tag) else { return };
        let way = set.way_of(tag).or_else(|| set.first_empty()).unwrap_or_else(|| {
            set.0.copy_within(PROBATION..WAYS - 1, PROBATION + 1);
            PROBATION
        });
        set.0[way] = tag << PAYLOAD_BITS | payload;
    }

    /// Takes the largest size within `bytes` that the allocator does not round up, and keeps the most
    /// valued shortcuts that fit.
    pub fn resize(&mut self, bytes: usize) {
        let count = affordable(bytes) / size_of::<Set>();
        if count == self.sets.len() {
            return;
        }
        let old = std::mem::replace(&mut self.sets, vec![Set::default(); count].into());
        let by_rank = (0..WAYS).flat_map(|way| old.iter().map(move |set| set.0[way]));
        for entry in by_rank.filter(|&entry| entry != EMPTY) {
            if let Some(set) = self.set_of(entry >> PAYLOAD_BITS)
                && let Some(way) = set.first_empty()
            {
                set.0[way] = entry;
            }
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.sets)
    }

    /// Rewrites every payload in these of its `bytes`, and drops the shortcuts for which `moved` returns `None`.
    pub fn retarget(&mut self, bytes: Range<usize>, mut moved: impl FnMut(u64) -> Option<u64>) {
        for set in &mut self.sets[bytes.start / size_of::<Set>()..bytes.end / size_of::<Set>()] {
            let old = std::mem::take(set).0.into_iter().filter(|&entry| entry != EMPTY);
            let kept = old.filter_map(|entry| Some(entry & !PAYLOAD_MASK | moved(entry & PAYLOAD_MASK)?));
            set.0.iter_mut().zip(kept).for_each(|(way, entry)| *way = entry);
        }
    }

    fn set_of(&mut self, tag: u64) -> Option<&mut Set> {
        // The keys without a page are a range of hashes, which must be spread over all the sets.
        let spread = tag.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        let index = (spread * self.sets.len() as u64) >> 32;
        self.sets.get_mut(index as usize)
    }
}

fn tag_of(hash: u32) -> u64 {
    u64::from(hash >> (u32::BITS - TAG_BITS))
}
