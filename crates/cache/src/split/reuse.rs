//! Measures how long it takes for a key to be read again, from a small sample of reads.
//!
//! Time is counted in reads, and ages are grouped in octaves. A watch that is dropped before its key
//! returns still tells how long the key stayed away, so each octave keeps both the returns seen at that age
//! and the time watched at that age. Their ratio is unbiased as long as the choice of what to watch and what
//! to drop never depends on the key.

use hashbrown::HashTable;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::footprint::allocated;

/// Octave `n` holds the ages from `2^n - 1` up to `2^(n+1) - 1`.
pub(super) const OCTAVES: usize = 36;
const MEAN_READS_BETWEEN_SAMPLES: u64 = 8;
/// An octave remembers this many watches that passed through it, so the young ones follow a change quickly.
const WATCHES_REMEMBERED: f64 = 4000.0;
/// The old ones remember for this many times their age.
const AGES_REMEMBERED: f64 = 16.0;

#[derive(Clone, Copy)]
struct Watch {
    hash: u64,
    /// Zero if the watch is idle.
    started: u64,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Octave {
    pub returns: f64,
    pub returned_bytes: f64,
    pub reads_watched: f64,
}

pub(super) struct Reuse {
    watches: Box<[Watch]>,
    by_hash: HashTable<u16>,
    pub octaves: [Octave; OCTAVES],
    /// The octaves as they were when last settled.
    trusted: [Octave; OCTAVES],
    pub now: u64,
    /// Time watched before this is already in the octaves.
    settled: u64,
    next_sample: u64,
    random: Xoshiro256PlusPlus,
}

impl Reuse {
    pub fn new(watches: u16) -> Self {
        Self {
            watches: vec![Watch { hash: 0, started: 0 }; watches.into()].into(),
            // Half empty, the table clears its tombstones in place and never grows.
            by_hash: HashTable::with_capacity(usize::from(watches) * 2 + 2),
            octaves: [Octave::default(); OCTAVES],
            trusted: [Octave::default(); OCTAVES],
            now: 0,
            settled: 0,
            next_sample: 1,
            random: Xoshiro256PlusPlus::seed_from_u64(0),
        }
    }

    #[inline]
    pub fn record(&mut self, hash: u64, bytes: u32) {
        self.now += 1;
        if let Some(&index) = self.by_hash.find(hash, |&index| self.watches[usize::from(index)].hash == hash)
        {
            let octave =
                &mut self.octaves[octave_of(self.now - self.watches[usize::from(index)].started - 1)];
            octave.returns += 1.0;
            octave.returned_bytes += f64::from(bytes);
            self.stop(index);
        }
        if self.now == self.next_sample {
            self.sample(hash);
        }
    }

    /// Brings the octaves up to date, and fades what they held. `horizon` is the oldest age of any use.
    pub fn settle(&mut self, horizon: u64) {
        let elapsed = (self.now - self.settled) as f64;
        for index in 0..self.watches.len() {
            match self.watches[index].started {
                0 => {}
                started if self.now - started > horizon => self.stop(index as u16),
                started => self.count_time_watched(started),
            }
        }
        self.settled = self.now;
        for (index, octave) in self.octaves.iter_mut().enumerate() {
            let width = (1u64 << index) as f64;
            let memory = (width * AGES_REMEMBERED).max(WATCHES_REMEMBERED * 64.0);
            let kept = (memory / (memory + elapsed)).min(WATCHES_REMEMBERED * width / octave.reads_watched);
            octave.returns *= kept;
            octave.returned_bytes *= kept;
            octave.reads_watched *= kept;
        }
        self.trusted = self.octaves;
    }

    /// Forgets what was seen since the last settlement, and all that is being watched.
    pub fn discard(&mut self) {
        self.watches.iter_mut().for_each(|watch| watch.started = 0);
        self.by_hash.clear();
        self.octaves = self.trusted;
        self.settled = self.now;
    }

    pub fn bytes(&self) -> usize {
        allocated(size_of_val(&*self.watches)) + allocated(self.by_hash.allocation_size())
    }

    /// A watch gives way with a chance inverse to its age, which leaves as many in each octave.
    fn sample(&mut self, hash: u64) {
        self.next_sample += self.random.random_range(1..2 * MEAN_READS_BETWEEN_SAMPLES);
        let index = self.random.random_range(0..self.watches.len() as u16);
        let started = self.watches[usize::from(index)].started;
        if started != 0 {
            let reads_between_offers = MEAN_READS_BETWEEN_SAMPLES * self.watches.len() as u64;
            if self.random.random_range(0..self.now - started) >= reads_between_offers {
                return;
            }
            self.stop(index);
        }
        self.watches[usize::from(index)] = Watch { hash, started: self.now };
        self.by_hash.insert_unique(hash, index, |&index| self.watches[usize::from(index)].hash);
    }

    fn stop(&mut self, index: u16) {
        let Watch { hash, started } = self.watches[usize::from(index)];
        self.count_time_watched(started);
        self.watches[usize::from(index)].started = 0;
        if let Ok(entry) = self.by_hash.find_entry(hash, |&other| other == index) {
            entry.remove();
        }
    }

    fn count_time_watched(&mut self, started: u64) {
        let (from, to) = (self.settled.saturating_sub(started), self.now - started);
        for index in octave_of(from)..=octave_of(to) {
            let reads = to.min(first_age(index + 1)).saturating_sub(from.max(first_age(index)));
            self.octaves[index].reads_watched += reads as f64;
        }
    }
}

pub(super) fn first_age(octave: usize) -> u64 {
    (1 << octave) - 1
}

fn octave_of(age: u64) -> usize {
    ((age + 1).ilog2() as usize).min(OCTAVES - 1)
}
