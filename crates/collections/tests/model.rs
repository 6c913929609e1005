//! Random commands, beside a plain map.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_collections::{Collection, Direction, Inline};

#[test]
fn it_behaves_as_plain_maps_do() {
    let (mut dice, pages) = (ChaCha8Rng::seed_from_u64(1), Inline { max_record_bytes: 1 << 20 });
    let mut model = [(); 3].map(|()| BTreeMap::<Vec<u8>, Vec<u8>>::new());
    let mut head = Collection::new(&pages).finish().unwrap().head;
    for _ in 0..3000 {
        let mut collection = Collection::open(&head, &pages).unwrap();
        for _ in 0..dice.random_range(1..6) {
            let map = dice.random_range(0..3);
            let model = &mut model[usize::from(map)];
            let key = dice.random_range(0..200).to_string().into_bytes();
            if dice.random_bool(0.6) {
                let value = vec![dice.random(); dice.random_range(0..380)];
                assert_eq!(collection.put(map, &key, &value), Ok(model.insert(key.clone(), value).is_none()));
            } else {
                assert_eq!(collection.remove(map, &key), Ok(model.remove(&key).is_some()));
            }
            let rank = model.range(..key.clone()).count();
            assert_eq!(collection.rank(map, &key), Ok(rank as u64));
            let expected = model.iter().take(rank).map(|(key, value)| Ok((&key[..], &value[..])));
            assert!(collection.range(map, &[], Some(&key), Direction::Up).unwrap().eq(expected.clone()));
            assert!(collection.ranks(map, 0..rank as u64, Direction::Down).unwrap().eq(expected.rev()));
        }
        head = collection.finish().unwrap().head;
    }
}
