//! Collections answer as plain maps do, whatever their shape and whichever pages are missing.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_collections::{Collection, Error, Shape, extent_of, scattered};

use crate::random::{Call, MAPS, Model, Traffic};
use crate::stored::Stored;

/// Returns the most levels that it saw, and how often the collection went back into its head.
fn compare(shape: Shape, seed: u64, keys: u32, commands: usize) -> (u8, usize) {
    let (mut dice, mut stored, mut model) =
        (ChaCha8Rng::seed_from_u64(seed), Stored::new(shape), Model::default());
    // The least that a pool can have.
    stored.pages.max_record_bytes = 16 << 10;
    let (mut levels, mut returns) = (0, 0);
    for put_share in [0.9, 0.5, 0.3, 0.05, 0.8, 0.0] {
        let prefix_bytes = if seed % 5 == 4 { 600 } else { 0 };
        let traffic = Traffic { keys, put_share, is_queue: dice.random_bool(0.3), prefix_bytes };
        for number in 0..commands {
            let count =
                if dice.random_bool(0.01) { dice.random_range(1..keys / 2) } else { dice.random_range(1..4) };
            let calls = (0..count).map(|_| {
                let (map, call) = traffic.draw(&mut dice, &mut model);
                (call.expect(map, &mut model), map, call)
            });
            let (calls, had_pages): (Vec<_>, _) = (calls.collect(), extent_of(&stored.head).is_some());
            if dice.random_bool(0.2) {
                stored.pages.can_wait = dice.random();
                stored.pages.is_short_of_room = dice.random_bool(0.2);
                let share = dice.random();
                stored.pages.evict(|_| dice.random_bool(share));
            }
            stored.checks_differences = number % 4 == 0;
            stored.run(|collection| {
                for (expected, map, call) in &calls {
                    assert_eq!(call.run(*map, collection)?, *expected, "seed {seed}: {call:?}");
                }
                model.0.iter().for_each(|(&map, plain)| assert_eq!(collection.len(map), plain.len() as u64));
                Ok(())
            });
            returns += usize::from(had_pages && extent_of(&stored.head).is_none());
            if number % 40 == 0 {
                levels = levels.max(stored.verify().levels);
            }
        }
        for map in MAPS {
            let all = Call::Ranks(0, u64::MAX, tenure_collections::Direction::Up);
            assert_eq!(stored.run(|collection| all.run(map, collection)), all.expect(map, &mut model));
        }
    }
    (levels, returns)
}

pub fn seeds(usually: u64) -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(usually, |seeds| seeds.parse().expect("a number"))
}

#[test]
fn tall_trees_answer_as_plain_maps() {
    let (levels, returns): (Vec<_>, Vec<_>) =
        seeds(15).map(|seed| compare(Shape::TINY, seed, [12, 60, 400][seed as usize % 3], 400)).unzip();
    assert!(levels.iter().any(|&levels| levels >= 5), "{levels:?}");
    assert!(returns.iter().sum::<usize>() >= 10, "{returns:?}");
}

#[test]
fn trees_of_the_standard_shape_answer_as_plain_maps() {
    let levels = seeds(5).map(|seed| compare(Shape::STANDARD, seed, [2500, 40][seed as usize % 2], 400).0);
    assert!(levels.max() >= Some(3));
}

#[test]
fn a_scan_gives_once_each_member_that_stays() {
    let (mut dice, mut stored) = (ChaCha8Rng::seed_from_u64(1), Stored::new(Shape::TINY));
    let key = |number: u32| scattered(&number.to_be_bytes());
    stored.run(|collection| (0..2000).try_for_each(|number| collection.put_new(0, &key(number), b"")));
    let (mut cursor, mut seen) = (0, BTreeSet::new());
    loop {
        let (members, next) = stored.run(|collection| {
            let (pairs, next) = collection.scan(0, cursor, 7)?;
            Ok((
                pairs.iter().map(|pair| u32::from_be_bytes(pair.0.try_into().unwrap())).collect::<Vec<_>>(),
                next,
            ))
        });
        assert!(members.len() <= 8 && members.into_iter().all(|member| seen.insert(member)));
        let (gone, new) = (dice.random_range(1000..2000), dice.random_range(1000..3000));
        stored.run(|collection| collection.remove(0, &key(gone)).and(collection.put(0, &key(new), b"")));
        cursor = next;
        if cursor == 0 {
            break assert_eq!(seen.range(..1000).count(), 1000);
        }
    }
}

#[test]
fn a_copy_has_the_same_contents_and_shares_no_page() {
    let mut stored = Stored::new(Shape::TINY);
    stored.run(|collection| {
        collection.set_meta(b"meta");
        (0..2000_u32)
            .try_for_each(|number| collection.put_new(number as u8 % 8, &number.to_be_bytes(), &[7; 70]))
    });
    stored.run(|collection| collection.remove_ranks(3, 5..200));
    let flat = stored.run(|collection| collection.flat());
    assert_eq!(
        (Collection::validate(&flat), Collection::validate(&stored.head)),
        (Ok(()), Err(Error::Damaged))
    );
    stored.pages.evict(|_| true);
    stored.pages.can_wait = true;
    let copy = Collection::copy(&stored.head, &stored.pages).unwrap();
    assert!(copy.pages.iter().all(|(id, _)| !stored.pages.stored.contains_key(id)));
    stored.pages.stored.clear();
    stored.pages.store(copy.pages);
    stored.head = copy.head;
    stored.verify();
    assert_eq!(stored.run(|collection| collection.flat()), flat);
}

#[test]
fn the_longest_keys_and_values_fit_and_longer_ones_change_nothing() {
    let (mut stored, limit) = (Stored::new(Shape::STANDARD), 128 << 10);
    stored.pages.max_record_bytes = limit;
    let key = |last: u8, length: usize| [vec![0; length - 1], vec![last]].concat();
    for last in 0..60 {
        stored.run(|collection| collection.put(0, &key(last, limit / 4), &vec![last; limit]));
    }
    assert!(stored.verify().levels > 3);
    let long_key = stored.try_run(|collection| collection.put(0, &key(0, limit / 4 + 1), b""));
    let long_value = stored.try_run(|collection| collection.put(0, b"", &vec![0; limit + 1]));
    assert!(matches!((long_key, long_value), (Err(Error::TooLarge { .. }), Err(Error::TooLarge { .. }))));
    for last in 0..60 {
        assert!(
            stored
                .run(|collection| Ok(collection.get(0, &key(last, limit / 4))? == Some(&vec![last; limit])))
        );
        assert!(stored.run(|collection| collection.remove(0, &key(last, limit / 4))));
    }
    assert!(stored.verify().pages.is_empty());
}

#[test]
fn parts_rebuild_a_collection_and_are_taken_only_in_order() {
    let (mut source, mut copy) = (Stored::new(Shape::TINY), Stored::new(Shape::STANDARD));
    source.run(|collection| {
        collection.set_meta(b"meta");
        (0..=255).try_for_each(|byte| collection.put_new(byte % 3, &[byte], &vec![byte; byte.into()]))
    });
    source.pages.evict(|_| true);
    let parts = source.run(|collection| collection.parts(1000).collect::<Result<Vec<_>, _>>());
    assert!(parts.len() > 20 && parts.iter().all(|part| Collection::validate(part).is_ok()));
    parts.iter().for_each(|part| copy.run(|collection| collection.absorb(part)));
    for part in [&parts[0][..], &parts[parts.len() - 1], &source.head] {
        assert_eq!(copy.try_run(|collection| collection.absorb(part)), Err(Error::Damaged));
    }
    assert_eq!(copy.run(|collection| collection.flat()), source.run(|collection| collection.flat()));
    assert_eq!(
        copy.run(|collection| Ok((collection.entries(), collection.meta().to_vec()))),
        (256, b"meta".to_vec())
    );
}
