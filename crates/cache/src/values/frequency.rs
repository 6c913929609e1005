//! How often keys are read: the clock that ages every count, and the counts of keys that are not cached.
//!
//! A cached key's count is in its entry, so a hit touches nothing here but the clock.

use super::table::{Name, linear_index, parent_index};
use crate::footprint::allocated;
use crate::prefetch;

/// Counts halve each time that this many hits for each cached entry, or their equivalent, have gone by.
const EPOCH_HITS_PER_ENTRY: usize = 128;
/// So that one key's burst cannot wipe out all history.
const LEAST_STEPS_PER_EPOCH: usize = 32;
const SHORTEST_EPOCH_HITS: usize = 2048;

#[derive(Default)]
pub(super) struct Clock {
    pub epoch: u8,
    hits: usize,
}

impl Clock {
    /// Returns whether a new epoch began.
    pub fn advance(&mut self, hits: usize, entries: usize) -> bool {
        let length = (entries * EPOCH_HITS_PER_ENTRY).max(SHORTEST_EPOCH_HITS);
        self.hits += hits.min(length / LEAST_STEPS_PER_EPOCH);
        let ended = self.hits >= length;
        if ended {
            *self = Self { epoch: self.epoch.wrapping_add(1), hits: 0 };
        }
        ended
    }
}

/// What a count taken in epoch `then` is worth `now`.
pub(super) fn aged(count: u8, then: u8, now: u8) -> u8 {
    count.checked_shr(now.wrapping_sub(then).into()).unwrap_or(0)
}

const WAYS: usize = 15;
const COUNT_BITS: u32 = 4;
pub(super) const LARGEST_GHOST_COUNT: u8 = (1 << COUNT_BITS) - 1;
const COUNT_MASK: u16 = LARGEST_GHOST_COUNT as u16;
const CHUNK_BUCKETS: usize = 128;

/// `fingerprint:12 | count:4` for each way, the most recently read first.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Bucket {
    ways: [u16; WAYS],
    epoch: u8,
}

impl Bucket {
    fn age(&mut self, now: u8) {
        if self.epoch != now {
            let then = std::mem::replace(&mut self.epoch, now);
            self.ways = self.ways.map(|way| way & !COUNT_MASK | u16::from(aged(count_in(way), then, now)));
        }
    }

    fn way_of(&self, fingerprint: u16) -> Option<usize> {
        let matches = self.ways.iter().enumerate().fold(0u32, |matches, (index, way)| {
            matches | u32::from(way & !COUNT_MASK == fingerprint) << index
        });
        (matches != 0).then(|| matches.trailing_zeros() as usize)
    }
}

fn count_in(way: u16) -> u8 {
    (way & COUNT_MASK) as u8
}

/// Read counts of recently missed keys, at two bytes a key. Unlike a count-min sketch it almost never
/// credits a key with another's reads, so a scan cannot pass for popular keys.
#[derive(Default)]
pub(super) struct Ghosts {
    /// Equal in size. A lone chunk doubles until it is full-sized; then chunks are added one at a time.
    chunks: Vec<Box<[Bucket]>>,
}

impl Ghosts {
    /// Adds `reads` to the key's count, and returns the sum.
    pub fn add(&mut self, name: Name, reads: u8, epoch: u8) -> u8 {
        let Some((chunk, bucket, fingerprint)) = self.locate(name) else { return reads };
        let bucket = &mut self.chunks[chunk][bucket];
        bucket.age(epoch);
        let found = bucket.way_of(fingerprint);
        let before = found.map_or(0, |way| count_in(bucket.ways[way]));
        let count = before.saturating_add(reads).min(LARGEST_GHOST_COUNT);
        bucket.ways.copy_within(..found.unwrap_or(WAYS - 1), 1);
        bucket.ways[0] = fingerprint | u16::from(count);
        count
    }

    pub fn prefetch(&self, name: Name) {
        self.locate(name).inspect(|&(chunk, bucket, _)| prefetch(&self.chunks[chunk][bucket]));
    }

    pub fn count(&self, name: Name, epoch: u8) -> u8 {
        let Some((chunk, bucket, fingerprint)) = self.locate(name) else { return 0 };
        let bucket = &self.chunks[chunk][bucket];
        bucket.way_of(fingerprint).map_or(0, |way| aged(count_in(bucket.ways[way]), bucket.epoch, epoch))
    }

    /// Forgets a key that is now cached, and so counts its own reads.
    pub fn remove(&mut self, name: Name) {
        let Some((chunk, bucket, fingerprint)) = self.locate(name) else { return };
        let bucket = &mut self.chunks[chunk][bucket];
        if let Some(way) = bucket.way_of(fingerprint) {
            bucket.ways.copy_within(way + 1.., way);
            bucket.ways[WAYS - 1] = 0;
        }
    }

    /// Takes one step towards the largest size within `bytes`. Growth copies the buckets that it
    /// divides, so no count is lost.
    pub fn approach(&mut self, bytes: usize) {
        let wanted = bytes / size_of::<Bucket>();
        let (count, each) = (self.chunks.len(), self.chunk_buckets());
        if count * each > wanted {
            self.chunks.pop();
            if count == 1 && wanted > 0 {
                self.chunks.push(vec![Bucket::default(); 1 << wanted.ilog2()].into());
            }
            self.chunks.shrink_to(self.chunks.len() * 2);
        } else if count == 0 && wanted > 0 {
            self.chunks = vec![[Bucket::default()].into()];
        } else if count > 0 && (count + 1) * each <= wanted {
            if each < CHUNK_BUCKETS {
                self.chunks[0] = self.chunks[0].repeat(2).into();
            } else {
                self.chunks.push(self.chunks[parent_index(count)].clone());
            }
        }
    }

    pub fn bucket_bytes(&self) -> usize {
        self.chunks.len() * self.chunk_buckets() * size_of::<Bucket>()
    }

    pub fn bytes(&self) -> usize {
        self.bucket_bytes() + allocated(self.chunks.capacity() * size_of::<Box<[Bucket]>>())
    }

    fn chunk_buckets(&self) -> usize {
        self.chunks.first().map_or(0, |chunk| chunk.len())
    }

    fn locate(&self, name: Name) -> Option<(usize, usize, u16)> {
        let bucket_mask = self.chunk_buckets().checked_sub(1)?;
        let mixed = (u64::from(name.owner) << 32 | u64::from(name.tag)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let place = (mixed ^ mixed >> 32) as usize;
        let chunk = linear_index(place / CHUNK_BUCKETS, self.chunks.len());
        Some((chunk, place & bucket_mask, (mixed >> 48) as u16 & !COUNT_MASK))
    }
}
