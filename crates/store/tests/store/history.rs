//! Following a partition's log.

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tenure_pool::{MemberId, PartitionId};
use tenure_store::{BadCursor, Changed, Changes, Reading, SavedBatch};

use crate::rig::{Worker, eventually, with_members, with_pool};
use crate::{Model, churn};

async fn ask(owner: &Worker, partition: PartitionId, cursor: Option<Bytes>, most_bytes: usize) -> Changes {
    let reading = Reading { reader: 1, cursor, kept: None, bytes: 20_000, most_bytes };
    owner.store.read_changes(partition, &reading).await.unwrap().0
}

async fn end_of(owner: &Worker, partition: PartitionId) -> Bytes {
    let Changes::Page(page) = ask(owner, partition, None, 0).await else { panic!("no page") };
    page.cursor.into()
}

async fn catch_up(owner: &Worker, cursor: &mut Bytes) -> Vec<SavedBatch> {
    let mut batches = Vec::new();
    loop {
        let page = match ask(owner, 0, Some(cursor.clone()), usize::MAX).await {
            Changes::Page(page) => page,
            other => panic!("{other:?}"),
        };
        *cursor = page.cursor.into();
        batches.extend(page.batches);
        if page.is_last {
            return batches;
        }
    }
}

#[test]
fn a_reader_follows_through_cycles_and_what_it_has_passed_is_freed() {
    with_members(3, 600, 1, async |rig| {
        let (mut model, mut random, mut replica) = (Model::new(), ChaCha8Rng::seed_from_u64(3), Model::new());
        let owner = rig.owner(0, 1 << 20).await;
        let mut cursor = end_of(&owner, 0).await;
        while owner.store.stats().checkpoints < 5 {
            churn(&owner, &mut model, &mut random, 400, 2).await;
            for batch in catch_up(&owner, &mut cursor).await {
                assert!(batch.unix_second.is_some());
                for change in batch.changes {
                    let Changed::Key(key) = change.of else { panic!("a page") };
                    let key = str::from_utf8(&key[4..]).unwrap().parse().unwrap();
                    _ = match change.value {
                        Some(value) => replica.insert(key, value.bytes.to_vec()),
                        None => replica.remove(&key),
                    };
                }
            }
            assert!(replica == model);
        }
        catch_up(&owner, &mut cursor).await;
        eventually("freeing", async || rig.check().await.space.values().all(|space| space.orphaned == 0))
            .await;
    });
}

#[test]
fn batches_have_no_time_until_there_is_a_reader() {
    with_pool(100, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        let mut cursor = owner.store.read_pinned(0, 1, 0, 0).await.unwrap().unwrap().cursor.into();
        for is_timed in [false, true] {
            owner.set(1, Some(vec![1])).await.unwrap();
            let batches = catch_up(&owner, &mut cursor).await;
            assert_eq!(Vec::from_iter(batches.iter().map(|batch| batch.unix_second.is_some())), [is_timed]);
        }
    });
}

/// The heir has had no request yet, and learns of the reader from the log.
#[test]
fn an_heir_times_its_first_batch_and_its_predecessors_last() {
    with_pool(100, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        let mut cursor = end_of(&owner, 0).await;
        owner.set(1, Some(vec![1])).await.unwrap();
        owner.set(2, Some(vec![2])).await.unwrap();
        let heir = rig.owner(1, 1 << 20).await;
        heir.set(3, Some(vec![3])).await.unwrap();
        let batches = catch_up(&heir, &mut cursor).await;
        assert_eq!(Vec::from_iter(batches.iter().map(|batch| batch.unix_second.is_some())), [true; 3]);
    });
}

/// H12. No write has had a stamp: at first there was none, and then a checkpoint took them in.
#[test]
fn an_heir_learns_of_the_reader_of_an_idle_partition() {
    for checkpoints in [0, 1] {
        with_members(3, 600, 1, async move |rig| {
            let (owner, mut random) = (rig.owner(0, 1 << 20).await, ChaCha8Rng::seed_from_u64(3));
            let (mut cursor, mut model) = (end_of(&owner, 0).await, Model::new());
            while owner.store.stats().checkpoints < checkpoints {
                churn(&owner, &mut model, &mut random, 400, 2).await;
                catch_up(&owner, &mut cursor).await;
            }
            for _ in 0..3 {
                tenure_host::sleep(std::time::Duration::from_millis(100)).await;
                catch_up(&owner, &mut cursor).await;
            }
            let heir = rig.owner(1, 1 << 20).await;
            heir.set(3, Some(vec![3])).await.unwrap();
            assert!(catch_up(&heir, &mut cursor).await.last().unwrap().unix_second.is_some());
        });
    }
}

#[test]
fn a_batch_that_has_no_room_is_not_handed_out_in_part() {
    with_pool(100, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        owner.set(1, Some(vec![1])).await.unwrap();
        let mut cursor = end_of(&owner, 0).await;
        // The reader's coming has started a batch with only a stamp (H12).
        owner.set(1, Some(vec![2])).await.unwrap();
        catch_up(&owner, &mut cursor).await;
        owner.set(1, Some(vec![7; 100_000])).await.unwrap();
        assert!(matches!(ask(&owner, 0, Some(cursor.clone()), 50_000).await, Changes::TooLong));
        let batches = catch_up(&owner, &mut cursor).await;
        assert!(batches[0].changes[0].value.as_ref().unwrap().bytes == vec![7; 100_000]);
    });
}

#[test]
fn a_cursor_from_before_an_accepted_loss_is_refused() {
    with_pool(100, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        let cursor = end_of(&owner, 0).await;
        owner.pool.raise_generation(MemberId(1)).await.unwrap();
        let changes = ask(&owner, 0, Some(cursor), usize::MAX).await;
        assert!(matches!(changes, Changes::Refused(BadCursor::OfAnEarlierGeneration)), "{changes:?}");
    });
}
