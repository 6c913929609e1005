//! `Values` against a plain map, and its accounting against the allocator's.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::collections::BTreeMap;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tenure_cache::{Cached, Values, allocated};

thread_local! {
    static HELD: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

// SAFETY: every request goes to the system allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + allocated(layout.size()) as isize);
        // SAFETY: the caller's contract is passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD.set(HELD.get() - allocated(layout.size()) as isize);
        // SAFETY: the caller's contract is passed on.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// A cache whose every call is checked against the budget and the allocator.
struct Audited {
    values: Values,
    budget: usize,
    held: isize,
}

impl Audited {
    fn call<T>(&mut self, call: impl FnOnce(&mut Values) -> T) -> T {
        let (bytes_before, held_before) = (self.values.bytes(), HELD.get());
        let result = call(&mut self.values);
        self.held += HELD.get() - held_before;
        let bytes = self.values.bytes();
        assert!(bytes <= self.budget.max(bytes_before), "{bytes} bytes, budget {}", self.budget);
        assert!(self.held <= bytes as isize, "holds {} bytes, admits to {bytes}", self.held);
        result
    }
}

fn hash(key: u64) -> u64 {
    Xoshiro256PlusPlus::seed_from_u64(key).random()
}

fn plain(value: &[u8]) -> Cached<'_> {
    Cached { kind: 0, deadline_ms: None, value }
}

/// Reads a key as the store does, and returns whether it hit.
fn read(values: &mut Values, owner: u32, key: u64, value: &[u8]) -> bool {
    let hit = values.get(owner, hash(key), &key.to_le_bytes()).is_some();
    if !hit {
        values.offer(owner, hash(key), &key.to_le_bytes(), plain(value));
    }
    hit
}

fn cached_among(values: &Values, owner: u32, keys: std::ops::Range<u64>) -> usize {
    keys.filter(|&key| values.peek(owner, hash(key), &key.to_le_bytes()).is_some()).count()
}

fn read_rounds(values: &mut Values, owner: u32, keys: std::ops::Range<u64>, rounds: usize, value: &[u8]) {
    for key in std::iter::repeat_n(keys, rounds).flatten() {
        read(values, owner, key, value);
    }
}

fn check_against_a_map(seed: u64, budget: usize, keys: u64, longest_value: usize, hash_mask: u64) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let noise: Vec<u8> = (0..longest_value + 256).map(|_| random.random()).collect();
    let mut cache = Audited { values: Values::new(budget), budget, held: 0 };
    let mut truth: BTreeMap<(u32, u64), Cached> = BTreeMap::new();
    let (mut owners, mut hits) = ([0, 1, 2], 0);
    for _ in 0..150_000 {
        let popular = random.random_range(1..=keys);
        let number = random.random_range(0..popular);
        let place = random.random_range(0..owners.len());
        let (owner, hash, key) = (owners[place], hash(number) & hash_mask, number.to_string().into_bytes());
        let length = random.random_range(0..=longest_value) >> random.random_range(0..6);
        let fresh = Cached {
            kind: random.random(),
            deadline_ms: random.random_bool(0.3).then(|| random.random()),
            value: &noise[random.random_range(0..256)..][..length],
        };
        let was_cached = cache.values.peek(owner, hash, &key).is_some();
        match random.random_range(0..20_000) {
            0 => {
                cache.call(|values| values.forget(owner));
                assert_eq!(cache.values.peek(owner, hash, &key), None);
                owners[place] += 3;
            }
            1..4 => {
                let budget = random.random_range(0..=budget);
                cache.budget = budget;
                cache.call(|values| values.set_budget(budget));
            }
            4..500 => {
                assert_eq!(cache.call(|values| values.remove(owner, hash, &key)), was_cached);
                truth.remove(&(owner, number));
            }
            500..5000 => {
                assert_eq!(cache.call(|values| values.update(owner, hash, &key, fresh)), was_cached);
                truth.insert((owner, number), fresh);
            }
            _ => {
                let expected = truth.get(&(owner, number)).copied();
                match cache.call(|values| values.get(owner, hash, &key).map(|found| Some(found) == expected))
                {
                    Some(right) => {
                        assert!(right, "seed {seed}: a wrong value for key {number}");
                        hits += 1;
                    }
                    None => {
                        let loaded = *truth.entry((owner, number)).or_insert(fresh);
                        cache.call(|values| values.offer(owner, hash, &key, loaded));
                    }
                }
            }
        }
    }
    assert!(hits > 1000, "seed {seed}: only {hits} hits");
    cache.call(|values| values.set_budget(0));
    while cache.call(Values::shrink_step) {}
    assert_eq!((cache.held, cache.values.entries()), (0, 0));
}

#[test]
fn never_returns_a_wrong_value_or_exceeds_its_budget() {
    for seed in 0..4 {
        check_against_a_map(seed, 4 << 10, 30, 200, u64::MAX);
        check_against_a_map(seed, 64 << 10, 500, 3000, u64::MAX);
        check_against_a_map(seed, 2 << 20, 20_000, 60, u64::MAX);
        check_against_a_map(seed, 2 << 20, 300, 100_000, u64::MAX);
    }
}

#[test]
fn keys_with_equal_hashes_stay_apart() {
    check_against_a_map(0, 32 << 10, 200, 300, 0b111 << 61);
}

#[test]
fn overhead_is_small() {
    for (value_bytes, most_bytes_each) in [(32, 76), (1024, 1100)] {
        let mut values = Values::new(8 << 20);
        read_rounds(&mut values, 1, 0..200_000, 1, &vec![7; value_bytes]);
        let each = (8 << 20) / values.entries();
        assert!(each <= most_bytes_each, "{each} bytes for a value of {value_bytes}");
    }
}

#[test]
fn scans_and_bulk_loads_leave_the_hot_keys() {
    let (mut values, value) = (Values::new(1 << 20), [7; 1000]);
    read_rounds(&mut values, 1, 0..800, 8, &value);
    read_rounds(&mut values, 1, 1000..300_000, 1, &value);
    for key in 300_000..600_000 {
        values.update(1, hash(key), &key.to_le_bytes(), plain(&value));
    }
    assert!(cached_among(&values, 1, 0..800) >= 780);
}

#[test]
fn a_new_hot_set_replaces_the_old_whatever_their_sizes() {
    for (old_bytes, new_bytes) in [(1000, 1000), (40, 1000), (40, 100_000), (100_000, 40)] {
        let mut values = Values::new(1 << 20);
        read_rounds(&mut values, 1, 0..(1 << 20) / old_bytes, 20, &vec![7; old_bytes as usize]);
        let count = (1 << 19) / (new_bytes + 40);
        let new_keys = 1 << 20..(1 << 20) + count;
        read_rounds(
            &mut values,
            1,
            new_keys.clone(),
            1_500_000 / count as usize,
            &vec![7; new_bytes as usize],
        );
        assert_eq!(cached_among(&values, 1, new_keys), count as usize, "{old_bytes} to {new_bytes} bytes");
    }
}

#[test]
fn a_forgotten_owners_space_is_reused() {
    let (mut values, value) = (Values::new(1 << 20), [7; 1000]);
    read_rounds(&mut values, 1, 0..1000, 50, &value);
    values.forget(1);
    assert_eq!(values.entries(), 0);
    read_rounds(&mut values, 2, 0..900, 2, &value);
    assert!(cached_among(&values, 2, 0..900) >= 890);
}

#[test]
fn shrinking_keeps_the_hottest() {
    let (mut values, value) = (Values::new(4 << 20), [7; 1000]);
    read_rounds(&mut values, 1, 0..3500, 2, &value);
    let hot = (0..3500).step_by(10);
    for key in std::iter::repeat_n(hot.clone(), 10).flatten() {
        read(&mut values, 1, key, &value);
    }
    values.set_budget(1 << 20);
    while values.shrink_step() {}
    assert!(hot.filter(|&key| read(&mut values, 1, key, &value)).count() >= 340);
}

#[test]
fn a_value_too_large_to_cache_still_removes_the_old_one() {
    let mut values = Values::new(64 << 20);
    read_rounds(&mut values, 1, 0..1, 5, b"old");
    assert!(values.update(1, hash(0), &0u64.to_le_bytes(), plain(&vec![7; 17 << 20])));
    assert_eq!(cached_among(&values, 1, 0..1), 0);
}
