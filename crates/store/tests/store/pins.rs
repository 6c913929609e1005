//! Reading a partition as it was, while it is rewritten and cleaned.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tenure_store::{Refusal, ScanError};

use crate::rig::{Worker, eventually, with_pool};
use crate::{Model, assert_holds, churn};

/// Adds a page to `seen`. `None` if the pin is lost, and else the next hash.
async fn read(worker: &Worker, pin: u64, from_hash: u32, seen: &mut Model) -> Option<Option<u32>> {
    let (entries, next_hash) = worker.store.read_pinned(0, pin, from_hash, 20).await.unwrap()?;
    for (key, value) in entries {
        let key = str::from_utf8(&key[4..]).unwrap().parse().unwrap();
        assert!(seen.insert(key, value.bytes.to_vec()).is_none(), "key {key} came twice");
    }
    Some(next_hash)
}

#[test]
fn a_pin_shows_one_instant_through_cycles_and_sweeps_and_then_frees_its_space() {
    with_pool(600, 1, async |rig| {
        let (mut model, mut random) = (Model::new(), ChaCha8Rng::seed_from_u64(2));
        churn(&rig.owner(0, 1 << 20).await, &mut model, &mut random, 400, 30).await;
        let owner = rig.owner(1, 30_000).await;
        churn(&owner, &mut model, &mut random, 400, 1).await;

        let (pinned, mut seen, mut from) = (model.clone(), Model::new(), Some(0));
        let checkpoints = owner.store.stats().checkpoints;
        while let Some(hash) = from {
            from = read(&owner, 1, hash, &mut seen).await.expect("the pin is kept");
            churn(&owner, &mut model, &mut random, 400, 3).await;
        }
        assert!(seen == pinned && owner.store.stats().checkpoints > checkpoints + 3);
        assert_holds(&owner, &model, 400).await;
        eventually("freeing", async || rig.check().await.space.values().all(|space| space.orphaned == 0))
            .await;
    });
}

#[test]
fn pins_are_limited_and_are_lost_to_a_full_pool_or_a_new_owner() {
    with_pool(60, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        let rewrite = async |byte| {
            for key in 0..300 {
                let set = async || owner.set(key, Some(vec![byte; 2000])).await.is_ok();
                eventually("room for a write", set).await;
            }
        };
        let (mut cursors, mut seen) = (Vec::new(), Model::new());
        for pin in 0..4 {
            rewrite(pin as u8).await;
            cursors.push(read(&owner, pin, 0, &mut Model::new()).await.flatten().unwrap());
        }
        assert_eq!(read(&owner, 0, cursors[0], &mut seen).await, None);

        for pin in 0..4 {
            cursors[pin as usize] = read(&owner, pin, 0, &mut Model::new()).await.flatten().unwrap();
        }
        let fifth = owner.store.read_pinned(0, 4, 0, 1).await;
        assert!(matches!(fifth, Err(ScanError::Refused(Refusal::Busy(_)))));
        assert_eq!(read(&rig.owner(1, 0).await, 0, cursors[0], &mut seen).await, None);
    });
}
