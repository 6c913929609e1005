//! Damaged bytes give an error or a wrong answer, and never a panic or an endless loop (T8).

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_collections::{Collection, Error, Shape};

use crate::random::{Model, Traffic};
use crate::stored::Stored;

fn damage(bytes: &Bytes, other: &Bytes, dice: &mut ChaCha8Rng) -> Bytes {
    let mut bytes = bytes.to_vec();
    let Some(at) = (!bytes.is_empty()).then(|| dice.random_range(0..bytes.len())) else {
        return other.clone();
    };
    match dice.random_range(0..6) {
        0 => bytes[at] ^= 1 << dice.random_range(0..8),
        1 => bytes[at] = dice.random(),
        2 => bytes[at..].iter_mut().take(5).for_each(|byte| *byte = 0xff),
        3 => bytes.truncate(at),
        4 => bytes.insert(at, dice.random()),
        _ => return other.clone(),
    }
    bytes.into()
}

#[test]
fn damage_never_panics() {
    let (mut noticed, mut tried) = (0, 0);
    for seed in 0..std::env::var("SEEDS").map_or(60, |seeds| seeds.parse().expect("a number")) {
        let (mut dice, mut model) = (ChaCha8Rng::seed_from_u64(seed), Model::default());
        let mut stored = Stored::new(if seed % 4 == 0 { Shape::STANDARD } else { Shape::TINY });
        let traffic = Traffic {
            keys: [8, 40, 90][seed as usize % 3],
            put_share: 0.6,
            is_queue: false,
            prefix_bytes: 0,
        };
        for _ in 0..300 {
            let (map, call) = traffic.draw(&mut dice, &mut model);
            assert_eq!(stored.run(|collection| call.run(map, collection)), call.expect(map, &mut model));
        }
        let (head, pages) = (stored.head.clone(), stored.pages.stored.clone());
        let records: Vec<_> =
            pages.iter().map(|(&id, (page, _))| (Some(id), page)).chain([(None, &head); 3]).collect();
        for _ in 0..200 {
            (stored.head, stored.pages.stored) = (head.clone(), pages.clone());
            let [(id, bytes), (_, other)] = [(); 2].map(|()| records[dice.random_range(0..records.len())]);
            match (id, damage(bytes, other, &mut dice)) {
                (Some(id), page) => stored.pages.store([(id, Some(page))]),
                (None, head) => stored.head = head,
            }
            noticed +=
                u32::from(matches!(Collection::verify(&stored.head, &stored.pages), Err(Error::Damaged)));
            tried += 1;
            stored.pages.evict(|_| dice.random_bool(0.3));
            for _ in 0..30 {
                let (map, call) = traffic.draw(&mut dice, &mut model);
                let outcome = stored.try_run(|collection| call.run(map, collection));
                assert!(matches!(outcome, Ok(_) | Err(Error::Damaged)), "{outcome:?}");
            }
        }
    }
    // The rest is damage to keys and values, which is for the records' checksums to find.
    assert!(noticed > tried / 2, "{noticed} of {tried}");
}
