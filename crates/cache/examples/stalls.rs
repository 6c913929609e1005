//! Times every call while a large cache fills with small values, churns, loses owners and shrinks.
//!
//! `cargo run --release -p tenure-cache --example stalls [MIB]`

use std::time::{Duration, Instant};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tenure_cache::{Cached, Demand, Served, Split, Values};

const OWNERS: u32 = 64;

/// Repeats `call` until it returns false.
fn time(name: &str, mut call: impl FnMut(u64) -> bool) {
    let (mut calls, mut slowest, mut stalls, mut more) = (0, Duration::ZERO, 0, true);
    let began = Instant::now();
    let mut last = began;
    while more {
        more = call(calls);
        let took = std::mem::replace(&mut last, Instant::now());
        let took = last - took;
        (calls, slowest) = (calls + 1, slowest.max(took));
        stalls += u32::from(took >= Duration::from_millis(1));
    }
    println!(
        "| {name} | {calls} | {:.1?} | {slowest:.1?} | {stalls} |",
        (last - began).div_f64(calls as f64)
    );
}

fn hash(key: u64) -> u64 {
    Xoshiro256PlusPlus::seed_from_u64(key).random()
}

fn read(values: &mut Values, key: u64) {
    let (hash, name) = (hash(key), u128::from(key).to_le_bytes());
    if values.get(hash as u32 % OWNERS, hash, &name).is_none() {
        let value = &[1; 48][..16 + key as usize % 33];
        values.offer(hash as u32 % OWNERS, hash, &name, Cached { kind: 0, deadline_ms: None, value });
    }
}

fn main() {
    let budget = std::env::args().nth(1).map_or(2048, |size| size.parse().expect("MIB is a number")) << 20;
    let (mut values, mut split) = (Values::new(budget), Split::new(budget));
    let keys = budget as u64 / 70;
    println!("| call | calls | mean | slowest | over 1 ms |\n|---|---|---|---|---|");
    time("read while filling", |call| {
        read(&mut values, call);
        call < keys
    });
    time("read while evicting", |call| {
        read(&mut values, keys + call / 4);
        call < keys / 2
    });
    time("forget", |call| {
        values.forget(call as u32);
        call < 15
    });
    values.set_budget(budget / 2);
    time("shrink_step", |_| values.shrink_step());
    let skewed: Vec<u64> = (0..1 << 20).map(|read| hash(hash(read) % (1 << (read % 24)))).collect();
    let demand = Demand { budget, fixed_bytes: 0, index_bytes: budget, keys };
    for (name, advises) in [("16,384 Split::record", false), ("the same, then advise", true)] {
        let mut batches = skewed.chunks(1 << 14).cycle();
        time(name, |call| {
            batches.next().into_iter().flatten().for_each(|&hash| split.record(hash, Some(48), Served::Page));
            if advises {
                split.advise(demand);
            }
            call < 1000
        });
    }
}
