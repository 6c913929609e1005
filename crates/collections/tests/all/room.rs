//! T9, T15, T16: removals give room back, and take next to none.

use std::ops::Range;

use tenure_collections::{KeyBuffer, Shape, scattered};

use crate::stored::Stored;

/// Of a small pool.
const RESERVE_BYTES: usize = 1 << 20;

fn key(number: usize, length: usize) -> KeyBuffer {
    scattered(format!("{number:0length$}").as_bytes())
}

fn filled(count: usize, key_bytes: usize, value_bytes: usize) -> Stored {
    let (mut stored, value) = (Stored::new(Shape::STANDARD), vec![0; value_bytes]);
    for first in (0..count).step_by(5000) {
        let numbers = first..count.min(first + 5000);
        stored
            .run(|on| numbers.clone().try_for_each(|number| on.put_new(0, &key(number, key_bytes), &value)));
    }
    stored
}

fn remove(stored: &mut Stored, numbers: Range<usize>, key_bytes: usize) {
    stored.run(|on| numbers.clone().try_for_each(|number| on.remove(0, &key(number, key_bytes)).map(drop)));
}

#[test]
fn small_removals_from_a_full_pool_never_add_a_fiftieth_to_a_collection() {
    for count in [5, 40, 90, 300, 2000, 20_000] {
        for (key_bytes, value_bytes) in [(4, 0), (4, 150), (4, 170), (100, 0), (400, 0)] {
            let mut stored = filled(count, key_bytes, value_bytes);
            let before = stored.room();
            stored.pages.is_short_of_room = true;
            for number in 0..count.min(400) {
                remove(&mut stored, number..number + 1, key_bytes);
                let case = (count, key_bytes, value_bytes, number, before, stored.room());
                assert!(stored.cost.may_borrow && stored.room() <= before + before / 50, "{case:?}");
            }
            stored.verify();
        }
    }
}

#[test]
fn dozens_of_removals_at_a_time_may_borrow() {
    for (count, key_bytes, step) in
        [(30_000, 400, 20), (30_000, 400, 2), (100_000, 8, 60), (100_000, 100, 100)]
    {
        let mut stored = filled(count, key_bytes, 0);
        stored.pages.is_short_of_room = true;
        for first in (0..100 * step).step_by(step) {
            remove(&mut stored, first..first + step, key_bytes);
            assert!(
                stored.cost.may_borrow && stored.cost.written_bytes < RESERVE_BYTES,
                "{step}: {:?}",
                stored.cost
            );
        }
        stored.verify();
    }
}

#[test]
fn a_removal_that_only_fills_buffers_may_not_borrow() {
    let mut stored = filled(100_000, 100, 0);
    stored.pages.is_short_of_room = true;
    let before = stored.room();
    remove(&mut stored, 0..1000, 100);
    assert!(!stored.cost.may_borrow || stored.room() <= before + (8 << 10), "{before} to {}", stored.room());
}

#[test]
fn a_collection_that_has_been_drained_keeps_little_room() {
    for (count, key_bytes, step) in
        [(30_000, 400, 200), (200_000, 100, 1000), (200_000, 8, 5000), (30_000, 20, 1)]
    {
        let mut stored = filled(count, key_bytes, 0);
        for first in (100..count).step_by(step) {
            remove(&mut stored, first..first + step, key_bytes);
        }
        assert!(stored.room() < 4 * filled(100, key_bytes, 0).room(), "{count} by {step}: {}", stored.room());
    }
}
