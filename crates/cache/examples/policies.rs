//! Compares `Values` with other replacement policies at the same byte budget: misses, time per read
//! (with the copy of each admitted value), and the slowest single read.
//!
//! `cargo run --release -p tenure-cache --example policies`

use std::collections::VecDeque;
use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tenure_cache::{Cached, Values, allocated};

const KEYS: u64 = 2_000_000;
const READS: usize = 8_000_000;
const KEY_BYTES: usize = 16;
/// What the other policies are charged for each entry's slot and links, beside its allocation.
const BOOKKEEPING_BYTES: usize = 48;

trait Policy {
    /// Returns whether the read hit.
    fn read(&mut self, hash: u64, value: &[u8]) -> bool;
}

impl Policy for Values {
    fn read(&mut self, hash: u64, value: &[u8]) -> bool {
        let (owner, key) = (hash as u32 % 64, u128::from(hash).to_le_bytes());
        let hit = self.get(owner, hash, &key).map(|cached| black_box(cached.value[0])).is_some();
        if !hit {
            self.offer(owner, hash, &key, Cached { kind: 0, deadline_ms: None, value });
        }
        hit
    }
}

struct Quick(quick_cache::unsync::Cache<u64, Box<[u8]>, quick_cache::UnitWeighter, FxBuildHasher>);

impl Policy for Quick {
    fn read(&mut self, hash: u64, value: &[u8]) -> bool {
        let hit = self.0.get(&hash).map(|value| black_box(value[0])).is_some();
        if !hit {
            self.0.insert(hash, value.into());
        }
        hit
    }
}

/// S3-FIFO. With no small queue it is CLOCK, which stands for LRU.
#[derive(Default)]
struct Fifos {
    capacity: usize,
    small_capacity: usize,
    entries: FxHashMap<u64, (u8, Box<[u8]>)>,
    small: VecDeque<u64>,
    main: VecDeque<u64>,
    ghosts: rustc_hash::FxHashSet<u64>,
    ghost_order: VecDeque<u64>,
}

impl Fifos {
    fn evict(&mut self) {
        let from_small = self.small.len() > self.small_capacity || self.main.is_empty();
        let Some(hash) = (if from_small { &mut self.small } else { &mut self.main }).pop_front() else {
            return;
        };
        match self.entries.get_mut(&hash) {
            Some((hits @ 1.., _)) => {
                *hits -= 1;
                self.main.push_back(hash);
            }
            _ => {
                self.entries.remove(&hash);
                if from_small && self.ghosts.insert(hash) {
                    self.ghost_order.push_back(hash);
                }
            }
        }
        if self.ghost_order.len() > self.capacity {
            self.ghost_order.pop_front().map(|hash| self.ghosts.remove(&hash));
        }
    }
}

impl Policy for Fifos {
    fn read(&mut self, hash: u64, value: &[u8]) -> bool {
        if let Some((hits, value)) = self.entries.get_mut(&hash) {
            *hits = (*hits + 1).min(if self.small_capacity == 0 { 1 } else { 3 });
            black_box(value[0]);
            return true;
        }
        while self.entries.len() >= self.capacity {
            self.evict();
        }
        let proven = self.small_capacity == 0 || self.ghosts.remove(&hash);
        if proven { &mut self.main } else { &mut self.small }.push_back(hash);
        self.entries.insert(hash, (0, value.into()));
        false
    }
}

/// Zipf-distributed ranks. Every `drift` reads, a new key takes the first rank and the others move down.
fn trace(skew: f64, drift: u64) -> Vec<u64> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let zipf = Zipf::new(KEYS as f64, skew).expect("a skew of zero or more");
    let keys = (0..READS as u64).map(|read| read / drift + KEYS - random.sample(zipf) as u64);
    keys.map(|key| Xoshiro256PlusPlus::seed_from_u64(key).random()).collect()
}

/// The first half of the trace warms the cache.
fn measure(policy: &mut impl Policy, trace: &[u64], value: &[u8]) -> String {
    let (warm, measured) = trace.split_at(trace.len() / 2);
    let slowest = warm.iter().fold(Duration::ZERO, |slowest, &hash| {
        let start = Instant::now();
        policy.read(hash, value);
        slowest.max(start.elapsed())
    });
    let start = Instant::now();
    let misses = measured.iter().filter(|&&hash| !policy.read(hash, value)).count();
    let nanoseconds = start.elapsed().as_nanos() as usize / measured.len();
    format!("{:.3}, {nanoseconds} ns, {} µs", misses as f64 / measured.len() as f64, slowest.as_micros())
}

fn main() {
    println!(
        "| traffic | value bytes | budget | Values | CLOCK | S3-FIFO | quick_cache |\n{}|",
        "|---".repeat(7)
    );
    let traffic = [
        ("uniform", 0.0, u64::MAX),
        ("Zipf 0.8", 0.8, u64::MAX),
        ("Zipf 0.99", 0.99, u64::MAX),
        ("Zipf 1.2", 1.2, u64::MAX),
        ("0.99, new top key every 200 reads", 0.99, 200),
        ("0.99, new top key every 20 reads", 0.99, 20),
    ];
    for (name, skew, drift) in traffic {
        let trace = trace(skew, drift);
        for (value_bytes, budget) in [(1024, 9 << 20), (32, 9 << 20)] {
            let value = vec![1; value_bytes];
            let capacity = budget / (allocated(KEY_BYTES + value_bytes) + BOOKKEEPING_BYTES);
            let fifos = |small_capacity| Fifos { capacity, small_capacity, ..Fifos::default() };
            let quick = quick_cache::unsync::Cache::with(
                capacity as u64,
                quick_cache::UnitWeighter,
                FxBuildHasher,
                Default::default(),
            );
            let cells = [
                measure(&mut Values::new(budget), &trace, &value),
                measure(&mut fifos(0), &trace, &value),
                measure(&mut fifos(capacity / 10), &trace, &value),
                measure(&mut Quick(quick), &trace, &value),
            ];
            println!("| {name} | {value_bytes} | {} MiB | {} |", budget >> 20, cells.join(" | "));
        }
    }
}
