//! Records that have rotted on a memory node.

use bytes::Bytes;
use tenure_partition::Site;
use tenure_pool::{Lane, Leases, Pool};
use tenure_store::{Outcome, Refusal};

use crate::rig::{SEGMENT_BYTES, Worker, eventually, with_pool};

pub const NEEDLE: &[u8] = b"a value whose record will rot";

/// Spoils the byte that lies `distance` from the start of [`NEEDLE`].
pub async fn spoil_near_the_record(pool: &Pool, distance: isize) {
    let member = pool.seats(0)[0];
    for index in 0..pool.segment_count(member) {
        let address = pool.segment_address(member, index);
        let bytes = pool.read(member, Lane::Bulk, address, SEGMENT_BYTES).await.unwrap();
        if let Some(at) = bytes.windows(NEEDLE.len()).position(|window| window == NEEDLE) {
            let (link, at) = (pool.link(member, Lane::Bulk).await.unwrap(), at.strict_add_signed(distance));
            return link.write(address + at as u64, 1, Bytes::from(vec![!bytes[at]])).await.unwrap();
        }
    }
    panic!("the record is not on its home");
}

/// The byte before a value belongs to its record's head.
pub async fn spoil_the_record(pool: &Pool) {
    spoil_near_the_record(pool, -1).await;
}

pub async fn is_damaged(worker: &Worker, key: u32) -> bool {
    matches!(worker.get(key).await, Err(Outcome::Refused(Refusal::Broken(_))))
}

/// Writes `fillers` until a checkpoint has covered everything that was written before.
pub async fn checkpoint(worker: &Worker, fillers: &mut impl Iterator<Item = u32>) {
    let before = worker.store.stats().checkpoints;
    while worker.store.stats().checkpoints < before + 2 {
        worker.set(fillers.next().unwrap(), Some(vec![0])).await.unwrap();
    }
}

#[test]
fn overwriting_an_unreadable_record_does_not_make_a_key_with_its_hash_absent() {
    with_pool(100, 1, async |rig| {
        let first = rig.owner(0, 1 << 20).await;
        let site = Site::new(first.pool.clone(), Leases::new(first.pool.clone()));
        let shares_hash =
            |key: &u32| site.hash(format!("key:{key}").as_bytes()).filed == site.hash(b"key:0").filed;
        let (rotten, hidden) = (0, (1..).find(shares_hash).unwrap());
        let mut fillers = (1..).filter(|key| !shares_hash(key));
        first.set(hidden, Some(vec![1])).await.unwrap();
        checkpoint(&first, &mut fillers).await;
        first.set(rotten, Some(NEEDLE.into())).await.unwrap();

        // Only an heir must read a logged record to learn its key. Its cache then shows that the key has a value.
        let heir = rig.owner(1, 1 << 20).await;
        eventually("caching", async || {
            heir.get(rotten).await.is_ok() && heir.store.stats().cache_value_hits > 0
        })
        .await;
        spoil_the_record(&heir.pool).await;
        checkpoint(&heir, &mut fillers).await;
        assert!(is_damaged(&heir, hidden).await);

        heir.set(rotten, Some(vec![2])).await.unwrap();
        checkpoint(&heir, &mut fillers).await;
        assert!(is_damaged(&heir, hidden).await, "{:?}", heir.get(hidden).await);
        assert_eq!(heir.get(rotten).await, Ok(vec![Some(vec![2])]));
    });
}

#[test]
fn an_heir_reads_past_values_of_zeros_and_clears_stray_bits_far_behind_the_marker() {
    with_pool(100, 1, async |rig| {
        let first = rig.owner(0, 1 << 20).await;
        first.set(0, Some(vec![0; 1900])).await.unwrap();
        first.set(1, Some(NEEDLE.into())).await.unwrap();
        let heir = rig.owner(1, 1 << 20).await;
        assert_eq!(heir.get(1).await, Ok(vec![Some(NEEDLE.into())]));

        heir.set(2, Some(vec![1; 1900])).await.unwrap();
        spoil_near_the_record(&heir.pool, 9001).await;
        let last = rig.owner(2, 1 << 20).await;
        for key in 3..30 {
            last.set(key, Some(vec![2; 1000])).await.unwrap();
        }
        assert_eq!(last.get(0).await, Ok(vec![Some(vec![0; 1900])]));
    });
}
