//! T14: a trim removes what removing one by one would, frees its pages, and costs far less.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_collections::{Direction, Error, KeyBuffer, Mirror, Shape};

use crate::model::seeds;
use crate::random::{Answer, Call, MAPS, Model, Traffic};
use crate::stored::Stored;

const ALL: Call = Call::Ranks(0, u64::MAX, Direction::Up);
/// Map 1 has a byte of score and a name, and map 0 each name with its score.
const BY_NAME: Mirror = Mirror {
    map: 0,
    original: |(name, score)| Ok(KeyBuffer::from_vec([score, name].concat())),
    image: |key| Ok((key[1..].into(), key[..1].into())),
};

fn unsettle(stored: &mut Stored, dice: &mut ChaCha8Rng) {
    stored.pages.can_wait = dice.random();
    stored.pages.is_short_of_room = dice.random_bool(0.2);
    let share = dice.random();
    stored.pages.evict(|_| dice.random_bool(share));
}

#[test]
fn a_trim_after_any_changes_leaves_what_plain_maps_have() {
    for seed in seeds(12) {
        let shape =
            [Shape::TINY, Shape { trimmed_entries: 1, ..Shape::STANDARD }][usize::from(seed % 4 == 3)];
        let (mut dice, mut stored, mut model) =
            (ChaCha8Rng::seed_from_u64(seed), Stored::new(shape), Model::default());
        stored.checks_differences = true;
        let traffic = Traffic { keys: 2000, put_share: 0.8, is_queue: seed % 3 == 0, prefix_bytes: 0 };
        for _ in 0..1000 {
            let mut calls = Vec::new();
            for _ in 0..dice.random_range(0..8) {
                let (map, call) = traffic.draw(&mut dice, &mut model);
                call.expect(map, &mut model);
                calls.push((map, call));
            }
            let map = MAPS[dice.random_range(0..MAPS.len())];
            let count = model.0.entry(map).or_default().len() as i64;
            let mut ends = [(); 2].map(|()| dice.random_range(-count / 4..=count + count / 4).max(0) as u64);
            ends.sort_unstable();
            let ([start, end], keeps) = (ends, dice.random_bool(0.04).then(|| dice.random()));
            let removed = stored.run(|collection| {
                calls.iter().try_for_each(|(map, call)| call.run(*map, collection).map(drop))?;
                match keeps {
                    Some(true) => collection.trim_to(map, start..end),
                    Some(false) => collection.trim_off(map, None, start..end),
                    None => Ok(0),
                }
            });
            let Some(keeps) = keeps else { continue };
            let (plain, mut ranks) = (model.0.entry(map).or_default(), 0..);
            plain.retain(|_, _| (start..end).contains(&ranks.next().unwrap()) == keeps);
            assert_eq!(removed, count as u64 - plain.len() as u64, "seed {seed}");
            stored.verify();
            for map in MAPS {
                assert_eq!(stored.run(|collection| ALL.run(map, collection)), ALL.expect(map, &mut model));
            }
            unsettle(&mut stored, &mut dice);
        }
    }
}

#[test]
fn a_mirror_loses_the_same_members() {
    for seed in seeds(6) {
        let (mut dice, mut stored) = (ChaCha8Rng::seed_from_u64(seed), Stored::new(Shape::TINY));
        let mut scores = BTreeMap::<Vec<u8>, Vec<u8>>::new();
        for _ in 0..40 {
            for _ in 0..dice.random_range(0..200) {
                let (name, score) =
                    (dice.random_range(0..500).to_string().into_bytes(), vec![dice.random_range(0..9)]);
                let old = scores.insert(name.clone(), score.clone());
                stored.run(|collection| {
                    old.iter()
                        .try_for_each(|old| collection.remove_present(1, &[&old[..], &name].concat()))?;
                    collection.put(0, &name, &score)?;
                    collection.put_new(1, &[&score[..], &name].concat(), b"")
                });
            }
            let mut order =
                Vec::from_iter(scores.iter().map(|(name, score)| ([&score[..], name].concat(), Vec::new())));
            order.sort_unstable();
            let start = dice.random_range(0..=order.len() / 2) * dice.random_range(0..2_usize);
            let end = dice.random_range(start..=order.len());
            order.drain(start..end).for_each(|(key, _)| _ = scores.remove(&key[1..]));
            unsettle(&mut stored, &mut dice);
            stored.run(|collection| collection.trim_off(1, Some(BY_NAME), start as u64..end as u64));
            stored.verify();
            assert_eq!(stored.run(|collection| ALL.run(1, collection)), Answer::Pairs(order));
            assert_eq!(
                stored.run(|collection| ALL.run(0, collection)),
                Answer::Pairs(Vec::from_iter(scores.clone()))
            );
        }
    }
}

#[test]
fn a_false_mirror_is_damage() {
    let mut stored = Stored::new(Shape::TINY);
    stored.run(|collection| {
        (0..100).try_for_each(|name| {
            collection.put_new(0, &[name], &[0]).and(collection.put_new(1, &[name; 2], b""))
        })
    });
    assert_eq!(
        stored.try_run(|collection| collection.trim_off(1, Some(BY_NAME), 0..50)),
        Err(Error::Damaged)
    );
}

#[test]
fn long_values_in_the_buffer_of_a_plain_leaf_are_no_damage_and_are_freed() {
    let mut stored = Stored::new(Shape::STANDARD);
    stored.run(|on| (0..10_000_u32).try_for_each(|place| on.put_new(0, &place.to_be_bytes(), &[0; 50])));
    for place in (0..2000_u32).step_by(2) {
        stored.run(|on| on.put(0, &place.to_be_bytes(), &[1; 1000]));
    }
    assert!(stored.verify().page_bytes > 1_500_000);
    assert_eq!(stored.run(|on| on.trim_off(0, None, 0..3000)), 3000);
    assert!(stored.verify().page_bytes < 500_000);
}

#[test]
fn trimming_half_a_long_queue_reads_only_its_branches() {
    let mut stored = Stored::new(Shape::STANDARD);
    for first in (0..200_000_u32).step_by(100) {
        stored.run(|on| {
            (first..first + 100).try_for_each(|place| on.put_new(0, &place.to_be_bytes(), &[0; 100]))
        });
    }
    let before = stored.verify().page_bytes;
    stored.pages.evict(|_| true);
    assert_eq!(stored.run(|collection| collection.trim_off(0, None, 0..100_000)), 100_000);
    assert!(stored.cost.loaded_pages < 500 && stored.cost.written_bytes < 300_000, "{:?}", stored.cost);
    assert!(stored.verify().page_bytes < before / 100 * 51);
}

/// T18, with a budget of 4 MiB.
#[test]
fn a_range_is_removed_within_the_budget_if_any_way_fits() {
    const BUDGET: usize = 4 << 20;
    type ValueBytes = fn(u32) -> usize;
    let cases: [(u32, usize, ValueBytes, u64); 7] = [
        (300, 0, |_| 20_000, 100),
        (300, 0, |place| if place % 10 == 1 { 120_000 } else { 200 }, 100),
        (300, 20_000, |_| 0, 100),
        (300, 20_000, |_| 0, 200),
        (9000, 0, |_| 200, 1500),
        (9000, 0, |_| 200, 10),
        (5000, 0, |_| 3000, 500),
    ];
    for (case, (count, key_bytes, value_bytes, kept)) in cases.into_iter().enumerate() {
        let mut stored = Stored::new(Shape { removal_bytes: BUDGET as u64, ..Shape::STANDARD });
        (stored.pages.max_record_bytes, stored.pages.can_wait) = (BUDGET / 32, true);
        for place in 0..count {
            let key = [&place.to_be_bytes()[..], &vec![0; key_bytes]].concat();
            stored.run(|on| on.put_new(0, &key, &vec![0; value_bytes(place)]));
        }
        stored.pages.evict(|_| true);
        stored.pages.charged_bytes.take();
        assert_eq!(stored.run(|on| on.trim_to(0, 0..kept)), u64::from(count) - kept);
        let charged = stored.pages.charged_bytes.take();
        assert!(charged <= BUDGET, "case {case} took {charged} bytes");
        stored.verify();
    }
}

/// Map 0 has ids with their owners, and map 1 the same by owner.
#[test]
fn ranges_of_several_maps_and_part_of_a_mirror_are_trimmed_together() {
    let keys =
        |map, start: &[u8], end: &[u8]| (map, KeyBuffer::from_slice(start)..KeyBuffer::from_slice(end));
    for seed in seeds(20) {
        let (mut dice, mut stored) = (ChaCha8Rng::seed_from_u64(seed), Stored::new(Shape::TINY));
        let share = [0.6, 1.0][seed as usize % 2];
        let owners =
            Vec::from_iter((0..250).map(|id| u8::from((50..200).contains(&id) && dice.random_bool(share))));
        for (id, &owner) in (0..).zip(&owners) {
            let value = vec![owner; dice.random_range(1..100)];
            stored.run(|on| on.put_new(0, &[id], &value).and(on.put_new(1, &[owner, id], b"")));
        }
        unsettle(&mut stored, &mut dice);
        assert!(stored.run(|on| {
            on.trim_mirrored(&keys(1, &[1], &[2]), &keys(0, &[50], &[200]), |(id, owner)| {
                Ok([owner[0], id[0]][..].into())
            })
        }));
        stored.verify();
        let end = dice.random_range(0..250);
        unsettle(&mut stored, &mut dice);
        stored.run(|on| on.trim_ranges(&[keys(0, &[], &[end]), keys(1, &[0], &[0, end])]));
        stored.verify();
        for map in [0, 1] {
            let ids = stored.run(|on| {
                on.iter(map)?.keys().map(|key| Ok(*key?.last().unwrap())).collect::<Result<Vec<_>, _>>()
            });
            assert_eq!(
                ids,
                Vec::from_iter((end..250).filter(|&id| owners[usize::from(id)] == 0)),
                "seed {seed}"
            );
        }
    }
}
