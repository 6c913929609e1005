//! More keys with one hash than a page of the index can hold.

use futures_util::future::join_all;

use crate::rig::{Worker, with_hash_bits};
use crate::{Model, assert_lists};

const KEYS: u32 = 24_000;

async fn write(worker: &Worker, model: &mut Model, writes: impl Iterator<Item = (u32, Option<Vec<u8>>)>) {
    let before = worker.store.stats().checkpoints;
    let sent = writes.map(|(key, value)| {
        _ = match value.clone() {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
        worker.set(key, value)
    });
    assert!(join_all(sent).await.iter().all(Result::is_ok));
    let filler = vec![0; 20_000];
    while worker.store.stats().checkpoints < before + 2 {
        worker.set(KEYS, Some(filler.clone())).await.unwrap();
    }
    model.insert(KEYS, filler);
}

#[test]
fn a_pool_with_one_hash_bit_keeps_every_key() {
    with_hash_bits(1, &[400, 400], 1, async |rig| {
        let mut model = Model::new();
        let mut owner = rig.owner(0, 1 << 20).await;
        for first in (0..KEYS).step_by(4000) {
            write(&owner, &mut model, (first..first + 4000).map(|key| (key, Some(key.to_le_bytes().into()))))
                .await;
        }
        for (cell, cache_bytes) in [(1, 0), (2, 1 << 20)] {
            let changed = (cell..KEYS).step_by(1000);
            write(&owner, &mut model, changed.map(|key| (key, (key % 3 > 0).then(|| vec![7; 9000])))).await;
            owner = rig.owner(cell, cache_bytes).await;
            for key in (0..=KEYS).filter(|key| key % 1000 < 3) {
                assert!(owner.get(key).await.unwrap() == [model.get(&key).cloned()], "key {key}");
            }
            assert_lists(&owner, &model).await;
        }
        rig.check().await;
    });
}
