//! Values that have pages. The simulator's drill has races and crashes; these have the sizes and the costs.

use bytes::{BufMut, Bytes};
use futures_util::future::join_all;
use tenure_collections::testing::MemoryPages;
use tenure_collections::{Collection, Extent, PageId, Shape, extent_of};
use tenure_store::{Access, Keys, Outcome, Refusal};

use crate::rig::{Values, Worker, eventually, with_hash_bits, with_pool};

const KIND: u8 = 2;
const PAGE_BYTES: usize = 1000;

fn extent(keys: &Keys<'_>) -> Option<Extent> {
    extent_of(keys.get(0)?.value)
}

fn head(Extent { collection, bound }: Extent) -> Bytes {
    let mut head = vec![3];
    head.put_u64_le(collection);
    head.put_u32_le(bound);
    head.into()
}

async fn grow(worker: &Worker, key: u32, pages: u32) -> Result<Values, Outcome> {
    let grow = move |keys: &mut Keys<'_>| {
        let Extent { collection, bound } =
            extent(keys).unwrap_or_else(|| Extent { collection: keys.new_collection(), bound: 0 });
        for number in bound..bound + pages {
            keys.put_page(PageId { collection, number }, Some(vec![number as u8; PAGE_BYTES].into()));
        }
        keys.put(0, KIND, None, head(Extent { collection, bound: bound + pages }));
        Vec::new()
    };
    worker.run(&[key], Access::Update, grow).await
}

async fn count_right_pages(worker: &Worker, key: u32) -> usize {
    let read = |keys: &mut Keys<'_>| {
        let Extent { collection, bound } = extent(keys).unwrap();
        let is_right =
            |&number: &u32| keys.page(PageId { collection, number }) == Ok(&[number as u8; PAGE_BYTES][..]);
        vec![None; (0..bound).filter(is_right).count()]
    };
    worker.run(&[key], Access::Read, read).await.unwrap().len()
}

#[test]
fn an_operation_reads_more_pages_than_the_cache_holds_and_a_blind_write_frees_them_all() {
    with_pool(1000, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        for _ in 0..50 {
            grow(&owner, 0, 100).await.unwrap();
        }
        for (cell, cache_bytes) in [(1, 200_000), (2, 0)] {
            let heir = rig.owner(cell, cache_bytes).await;
            assert_eq!(count_right_pages(&heir, 0).await, 5000);
            assert!(heir.store.stats().cache_value_bytes <= cache_bytes as u64);
        }
        let heir = rig.owner(3, 0).await;
        heir.set(0, Some(vec![1])).await.unwrap();
        assert_eq!(heir.store.stats().unreaped_collections, 1);
        let is_reaped = async || {
            heir.set(0, Some(vec![1; 30_000])).await.unwrap();
            heir.store.stats().fullest_partition_keys == 1
        };
        eventually("reaping", is_reaped).await;
        assert_eq!(heir.store.stats().unreaped_collections, 0);
        rig.check().await;
    });
}

#[test]
fn a_busy_collection_is_loaded_in_a_few_rounds_if_the_cache_has_room() {
    with_pool(1000, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        for _ in 0..20 {
            grow(&owner, 0, 100).await.unwrap();
        }
        let read = |worker: &Worker, number: u32| {
            worker.run(&[0], Access::Read, move |keys| {
                let id = PageId { collection: extent(keys).unwrap().collection, number };
                vec![keys.page(id).ok().map(|page| page[..1].to_vec())]
            })
        };
        // The readers that come at once, the cache, the most that may miss, and the most pages cached.
        for (cell, (readers, cache_bytes, most_misses, most_pages)) in
            (1..).zip([(2000, 16 << 20, 5, 4000), (1, 16 << 20, 2, 200), (2000, 100_000, 2001, 100)])
        {
            let heir = rig.owner(cell, cache_bytes).await;
            let pages = join_all((0..readers).map(|number| read(&heir, number))).await;
            assert!(
                (0..).zip(pages).all(|(number, page): (u32, _)| page.unwrap() == [Some(vec![number as u8])])
            );
            let stats = heir.store.stats();
            assert!(stats.cache_misses + stats.cache_pointer_hits <= most_misses, "{stats:?}");
            assert!(stats.cache_value_bytes <= most_pages * PAGE_BYTES as u64, "{stats:?}");
            assert!(stats.read_verbs <= 6 * u64::from(readers + 10), "{stats:?}");
        }
    });
}

#[test]
fn a_full_pool_lets_a_value_shrink_and_takes_puts_again_once_it_has() {
    with_pool(60, 1, async |rig| {
        let (owner, mut pages) = (rig.owner(0, 1 << 20).await, 0);
        loop {
            match grow(&owner, 0, 4).await {
                Ok(_) => pages += 4,
                Err(Outcome::Refused(Refusal::Full)) => break,
                Err(outcome) => assert!(matches!(outcome, Outcome::Refused(Refusal::Busy(_))), "{outcome:?}"),
            }
        }
        for number in 0..pages / 2 {
            let shrink = owner.run(&[0], Access::Update, move |keys| {
                let extent = extent(keys).unwrap();
                keys.put_page(PageId { collection: extent.collection, number }, None);
                keys.shrink(0, KIND, None, head(extent));
                Vec::new()
            });
            shrink.await.unwrap();
        }
        eventually("room", async || grow(&owner, 0, 4).await.is_ok()).await;
        assert_eq!(count_right_pages(&owner, 0).await as u32, pages / 2 + 4);
    });
}

/// For each of many blind writes of new keys, by a new owner.
async fn loads_per_write(worker: &Worker) -> f64 {
    const WRITES: u32 = 200;
    let before = worker.store.pool_work(0);
    assert!(
        join_all((0..WRITES).map(|key| worker.set(5000 + key, Some(vec![1]))))
            .await
            .iter()
            .all(Result::is_ok)
    );
    // A write counts for three, and a load for two.
    ((worker.store.pool_work(0) - before) as f64 / f64::from(WRITES) - 3.0) / 2.0
}

#[test]
fn a_blind_write_loads_nothing_unless_its_partition_has_pages_and_its_index_is_not_in_memory() {
    with_hash_bits(20, &[400, 400], 1, async |rig| {
        let (mut cells, mut loads) = (0.., Vec::new());
        for has_pages in [false, true] {
            for cache_bytes in [0, 1 << 20] {
                let owner = rig.owner(cells.next().unwrap(), 1 << 20).await;
                if has_pages {
                    grow(&owner, 9000, 1).await.unwrap();
                }
                while owner.store.stats().checkpoints < 2 {
                    join_all((0..1000).map(|key| owner.set(key, Some(vec![0; 100])))).await;
                }
                let heir = rig.owner(cells.next().unwrap(), cache_bytes).await;
                let has_index = async || cache_bytes == 0 || heir.store.stats().cache_page_bytes > 0;
                eventually("loading the index", has_index).await;
                loads.push(loads_per_write(&heir).await.round());
            }
        }
        assert_eq!(loads, [0.0, 0.0, 1.0, 0.0]);
    });
}

#[test]
fn check_finds_a_collection_that_lacks_a_page_and_accepting_a_loss_drops_it_whole() {
    with_pool(200, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        let fill = |keys: &mut Keys<'_>| {
            let pages = MemoryPages::new(Shape::TINY);
            let mut collection = Collection::new(&pages);
            (0..200).for_each(|number| collection.put_new(0, &[number], &[number; 20]).unwrap());
            let (update, id) = (collection.finish().unwrap(), keys.new_collection());
            update
                .pages
                .into_iter()
                .for_each(|(page, bytes)| keys.put_page(PageId { collection: id, ..page }, bytes));
            let start = head(Extent { collection: id, ..extent_of(&update.head).unwrap() });
            keys.put(0, KIND, None, [&start, &update.head[start.len()..]].concat().into());
            Vec::new()
        };
        for key in [0, 1] {
            owner.run(&[key], Access::Update, fill).await.unwrap();
        }
        rig.check().await;
        let spoil = |keys: &mut Keys<'_>| {
            keys.put_page(PageId { collection: extent(keys).unwrap().collection, number: 7 }, None);
            keys.put(0, KIND, None, keys.bytes(0));
            Vec::new()
        };
        owner.run(&[0], Access::Update, spoil).await.unwrap();
        let problems = tenure_partition::check(&rig.pool().await).await.unwrap().problems;
        assert!(matches!(&problems[..], [only] if only.contains("the collection")), "{problems:?}");

        owner.store.release(0).await.unwrap();
        let pool = rig.pool().await;
        tenure_partition::accept_loss(&pool, pool.seats(0)[0]).await.unwrap();
        let heir = rig.owner(1, 1 << 20).await;
        assert_eq!(heir.get(0).await.unwrap(), [None]);
        let verify = |keys: &mut Keys<'_>| {
            let bound = extent(keys).unwrap().bound;
            let page = |number| PageId { collection: extent(keys).unwrap().collection, number };
            vec![None; (0..bound).filter(|&number| keys.page(page(number)).is_ok()).count()]
        };
        let pages = heir.run(&[1], Access::Read, verify).await.unwrap().len() as u64;
        let bound = extent_of(heir.get(1).await.unwrap()[0].as_ref().unwrap()).unwrap().bound;
        // Its head, and both marks.
        assert_eq!((pages, heir.store.stats().fullest_partition_keys), (bound.into(), pages + 3));
    });
}
