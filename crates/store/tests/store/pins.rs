//! Reading a partition as it was, while it is rewritten and cleaned.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tenure_store::{Refusal, ScanError};

use crate::rig::{Worker, eventually, with_pool};
use crate::{Model, assert_holds, churn};

/// Adds a page to `seen`. `None` if the pin is lost, and else the next hash.
async fn read(worker: &Worker, pin: u64, from_hash: u32, seen: &mut Model) -> Option<Option<u32>> {
    let page = worker.store.read_pinned(0, pin, from_hash, 20).await.unwrap()?;
    for (key, value) in page.keys {
        let key = str::from_utf8(&key[4..]).unwrap().parse().unwrap();
        assert!(seen.insert(key, value.bytes.to_vec()).is_none(), "key {key} came twice");
    }
    Some(page.next_hash)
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

async fn rewrite(owner: &Worker, byte: u8) {
    for key in 0..300 {
        eventually("room for a write", async || owner.set(key, Some(vec![byte; 2000])).await.is_ok()).await;
    }
}

/// Makes a pin, and returns where its second page begins.
async fn begin(owner: &Worker, pin: u64) -> u32 {
    read(owner, pin, 0, &mut Model::new()).await.flatten().expect("the pin is kept")
}

/// The pool has room for the keys twice, but not for a third time.
#[test]
fn pins_are_lost_to_a_full_pool_and_can_be_made_again() {
    with_pool(60, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        rewrite(&owner, 0).await;
        let cursor = begin(&owner, 0).await;
        for round in 1..4 {
            rewrite(&owner, round).await;
            // Cleaning may have run out of room already, and then this pin is lost at once.
            read(&owner, round.into(), 0, &mut Model::new()).await;
        }
        assert_eq!(read(&owner, 0, cursor, &mut Model::new()).await, None);

        let is_read_whole = async || {
            let (mut seen, mut from) = (Model::new(), Some(0));
            while let Some(hash) = from {
                let Some(next) = read(&owner, 0, hash, &mut seen).await else { return false };
                from = next;
            }
            assert!(seen == (0..300).map(|key| (key, vec![3; 2000])).collect());
            true
        };
        eventually("a whole reading", is_read_whole).await;
    });
}

#[test]
fn pins_are_limited_and_are_lost_to_a_new_owner() {
    with_pool(600, 1, async |rig| {
        let (owner, mut cursors) = (rig.owner(0, 1 << 20).await, Vec::new());
        for pin in 0..4 {
            rewrite(&owner, pin).await;
            cursors.push(begin(&owner, pin.into()).await);
        }
        let fifth = owner.store.read_pinned(0, 4, 0, 1).await;
        assert!(matches!(fifth, Err(ScanError::Refused(Refusal::Busy(_)))));
        // One that is made again takes its own place.
        cursors[3] = begin(&owner, 3).await;
        assert!(read(&owner, 0, cursors[0], &mut Model::new()).await.is_some());
        assert_eq!(read(&rig.owner(1, 0).await, 0, cursors[0], &mut Model::new()).await, None);
    });
}
