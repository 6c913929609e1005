//! Cached values: a frequency-based cache that charges itself for every byte.
//!
//! A hit reads one table slot and the entry. A miss is counted among the ghosts, and its value is copied
//! in only if there is room, or if it has earned more reads per byte than an entry that it can replace.

mod arena;
mod entry;
mod eviction;
mod frequency;
mod table;

use arena::{Arena, Location};
use entry::Candidate;
use frequency::{Clock, Ghosts};
use table::{Name, Tables};

use crate::footprint::allocated;
use crate::prefetch;

const TABLE_AND_GHOST_BYTES: usize = 16;
/// A key must be read this often before it may displace another, or be cached by a write.
const REPEATED: u8 = 2;
/// Reads between two steps of giving memory back.
const READS_PER_SHRINK_STEP: u32 = 64;
/// Steps that `set_budget` takes itself.
const IMMEDIATE_SHRINK_STEPS: usize = 4;
/// Past this, the processor's own prefetcher has taken over.
const MOST_PREFETCHED_BYTES: usize = 1280;

/// About what the cache spends on a key and value of this length.
pub(crate) fn entry_bytes(length: f64) -> f64 {
    let span = length as usize + entry::HEADER_BYTES;
    let stored = if span > arena::LARGEST_SHARED_SEGMENT / 4 { allocated(span) } else { span };
    (stored + TABLE_AND_GHOST_BYTES) as f64
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cached<'a> {
    pub kind: u8,
    pub deadline_ms: Option<u64>,
    pub value: &'a [u8],
}

/// An entry that is probably a key's.
pub struct Prefetched<'a>(entry::Entry<'a>);

impl Prefetched<'_> {
    #[inline]
    pub fn prefetch_value(&self) {
        prefetch(&self.0.0[..self.0.span().min(MOST_PREFETCHED_BYTES)]);
    }
}

/// Keys are filed under an `owner`, a number for one tenure of one partition, and a uniform `hash`.
///
/// No call leaves [`bytes`](Self::bytes) above both the budget and what it was before.
#[derive(Default)]
pub struct Values {
    budget: usize,
    arena: Arena,
    tables: Tables,
    ghosts: Ghosts,
    clock: Clock,
    /// The usual worth of an eviction's victim. Candidates below it are declined without a search.
    bar: f32,
    /// Room being gathered for a large entry, which small ones must leave alone.
    reserved: usize,
    reads: u32,
    declined: u32,
}

impl Values {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget: budget_bytes, ..Self::default() }
    }

    /// Looks a key up, and counts the read whether it hits or not.
    #[inline]
    pub fn get(&mut self, owner: u32, hash: u64, key: &[u8]) -> Option<Cached<'_>> {
        self.get_and_lend(owner, hash, key).0
    }

    /// As [`Self::get`], and lets other keys be peeked at meanwhile.
    pub fn get_and_lend(&mut self, owner: u32, hash: u64, key: &[u8]) -> (Option<Cached<'_>>, &Values) {
        self.reads = self.reads.wrapping_add(1);
        if self.reads.is_multiple_of(READS_PER_SHRINK_STEP) {
            self.shrink_step();
        }
        let name = Name::new(owner, hash);
        let Some(location) = self.find(name, key) else {
            self.ghosts.add(name, 1, self.clock.epoch);
            return (None, self);
        };
        self.pass_time(1);
        entry::count_read(self.arena.bytes_at(location), self.clock.epoch);
        (Some(self.arena.entry(location).cached()), self)
    }

    #[inline]
    pub fn prefetch_slot(&self, owner: u32, hash: u64) {
        self.tables.prefetch(Name::new(owner, hash));
    }

    #[inline]
    pub fn prefetch_for_offer(&self, owner: u32, hash: u64) {
        self.prefetch_slot(owner, hash);
        self.ghosts.prefetch(Name::new(owner, hash));
    }

    #[inline]
    pub fn prefetch_entry(&self, owner: u32, hash: u64) -> Option<Prefetched<'_>> {
        let name = Name::new(owner, hash);
        let Some(location) = self.tables.find(name, |_| true) else {
            self.ghosts.prefetch(name);
            return None;
        };
        let entry = self.arena.entry(location);
        prefetch(&entry.0[..entry::HEADER_BYTES]);
        Some(Prefetched(entry))
    }

    pub fn peek(&self, owner: u32, hash: u64, key: &[u8]) -> Option<Cached<'_>> {
        self.find(Name::new(owner, hash), key).map(|location| self.arena.entry(location).cached())
    }

    /// Offers the current value of a key that missed. The cache may decline it.
    pub fn offer(&mut self, owner: u32, hash: u64, key: &[u8], cached: Cached<'_>) {
        self.store(Name::new(owner, hash), key, cached, 0);
    }

    /// Reports a committed write, and returns whether the key was cached. Its old value is never returned
    /// again. A key that was not cached is considered only if it is read often.
    pub fn update(&mut self, owner: u32, hash: u64, key: &[u8], cached: Cached<'_>) -> bool {
        self.store(Name::new(owner, hash), key, cached, REPEATED)
    }

    /// As [`Self::update`], for a value that is about to be read. It competes as if it had been already.
    pub fn expect(&mut self, owner: u32, hash: u64, key: &[u8], cached: Cached<'_>) -> bool {
        let name = Name::new(owner, hash);
        if self.find(name, key).is_none() && self.ghosts.count(name, self.clock.epoch) < REPEATED {
            self.ghosts.add(name, REPEATED, self.clock.epoch);
        }
        self.store(name, key, cached, 0)
    }

    pub fn remove(&mut self, owner: u32, hash: u64, key: &[u8]) -> bool {
        self.find(Name::new(owner, hash), key).map(|location| self.evict(location)).is_some()
    }

    /// Drops all of an owner's keys without visiting them. Their space is reused as eviction finds it.
    pub fn forget(&mut self, owner: u32) {
        self.tables.forget(owner);
        self.bar = 0.0;
    }

    /// A large cut takes effect gradually, as reads go by or [`shrink_step`](Self::shrink_step) is called.
    pub fn set_budget(&mut self, bytes: usize) {
        self.budget = bytes;
        for _ in 0..IMMEDIATE_SHRINK_STEPS {
            self.shrink_step();
        }
    }

    /// Gives a little memory back if the cache is over its budget. Returns whether it still is.
    pub fn shrink_step(&mut self) -> bool {
        if self.bytes() > self.budget {
            self.release_memory();
        }
        self.bytes() > self.budget
    }

    /// All the heap memory held, with the allocator's rounding.
    pub fn bytes(&self) -> usize {
        self.arena.bytes() + self.tables.bytes() + self.ghosts.bytes()
    }

    /// How many keys are cached.
    pub fn entries(&self) -> usize {
        self.tables.len()
    }

    fn find(&self, name: Name, key: &[u8]) -> Option<Location> {
        self.tables.find(name, |location| self.arena.entry(location).key() == key)
    }

    fn pass_time(&mut self, hits: usize) {
        if self.clock.advance(hits, self.tables.len()) {
            self.bar /= 2.0;
            self.reserved = 0;
        }
    }

    /// Replaces a cached key's value, or considers a new key that has at least `least_count` reads.
    fn store(&mut self, name: Name, key: &[u8], cached: Cached<'_>, least_count: u8) -> bool {
        let epoch = self.clock.epoch;
        let found = self.find(name, key);
        let count =
            found.map_or_else(|| self.ghosts.count(name, epoch), |at| self.arena.entry(at).count(epoch));
        let candidate = Candidate { name, key, cached, count };
        match found {
            Some(location) if self.fits_in_place(location, &candidate) => {
                candidate.write(self.arena.truncate(location, candidate.span()), epoch);
            }
            Some(location) => {
                self.evict(location);
                self.consider(candidate);
            }
            None if count >= least_count => {
                self.age_for_miss(&candidate);
                self.consider(candidate);
            }
            None => {}
        }
        found.is_some()
    }

    fn fits_in_place(&self, location: Location, candidate: &Candidate<'_>) -> bool {
        let (old, new) = (self.arena.entry(location).span(), candidate.span());
        // Nothing else can use what a large entry leaves of its own segment.
        let wasteful = !self.arena.is_shared(location.segment) && new < old - old / 8;
        candidate.is_encodable() && new <= old && !wasteful
    }
}
