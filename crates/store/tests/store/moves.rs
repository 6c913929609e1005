//! What a move and a takeover cost the pool.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, pending, try_join_all};
use tenure_host::timeout;
use tenure_pool::PartitionId;
use tenure_store::{Giver, PageRoom};

use crate::rig::{Rig, Worker, eventually, with_hash_bits};

const KEYS: u32 = 8000;
const PATIENCE: Duration = Duration::from_secs(20);

fn value(key: u32) -> Vec<u8> {
    key.to_le_bytes().repeat(8)
}

/// With a checkpoint, and a log after it.
fn with_giver(test: impl AsyncFnOnce(Rig, Worker) + 'static) {
    with_hash_bits(24, &[400; 3], 1, async |rig| {
        let giver = rig.owner(0, 1 << 20).await;
        for first in (0..KEYS).step_by(100) {
            try_join_all((first..first + 100).map(|key| giver.set(key, Some(value(key))))).await.unwrap();
        }
        eventually("a checkpoint", async || giver.store.stats().keys > u64::from(KEYS) * 9 / 10).await;
        giver.set(0, Some(value(0))).await.unwrap();
        test(rig, giver).await;
    });
}

/// Returns about how many bytes the receiver read.
async fn hand_over(giver: &Worker, line: &impl Giver, receiver: &Worker) -> u64 {
    let receiving = receiver.store.receive_from(Some(line), 0, PATIENCE, || true);
    let (received, given) = join(receiving, giver.store.hand_over(0, PATIENCE)).await;
    given.unwrap();
    received.unwrap()
}

/// Returns how many reads needed their page from the pool. It never rests, so no page is loaded for any other reason.
async fn read_all(worker: &Worker) -> u64 {
    for key in 0..KEYS {
        assert_eq!(worker.get(key).await, Ok(vec![Some(value(key))]));
    }
    worker.store.stats().cache_misses
}

#[test]
fn a_briefed_receiver_reads_neither_the_log_nor_the_index() {
    with_giver(async |rig, giver| {
        let receiver = rig.worker(1, 1 << 20).await;
        // A cycle that ends meanwhile makes a briefing useless, so the partition may have to go back and forth.
        for (giver, receiver) in [(&giver, &receiver), (&receiver, &giver)].repeat(3) {
            let pages = giver.store.stats().cache_page_bytes;
            if hand_over(giver, &giver.store, receiver).await == 0 && pages > 4 * u64::from(KEYS) / 2 {
                assert_eq!(receiver.store.stats().cache_page_bytes, pages);
                return assert_eq!(read_all(receiver).await, 0);
            }
            eventually("pages", async || receiver.store.stats().cache_page_bytes > 0).await;
        }
        panic!("no receiver was briefed");
    });
}

struct Silent;

impl Giver for Silent {
    async fn briefing(&self, _: PartitionId, _: PageRoom) -> Option<Bytes> {
        pending().await
    }

    fn lateness(&self) -> Duration {
        Duration::ZERO
    }

    async fn tell_of_offer(&self, _: PartitionId) {
        pending().await
    }
}

#[test]
fn a_move_needs_no_word_from_its_giver_and_a_page_is_then_missed_about_once() {
    with_giver(async |rig, giver| {
        let receiver = rig.worker(1, 1 << 20).await;
        assert!(timeout(PATIENCE, hand_over(&giver, &Silent, &receiver)).await.unwrap() > 0);
        // Room for pages is dealt out at the next tick.
        let is_kept = async || {
            receiver.get(next_key(&receiver)).await.is_ok() && receiver.store.stats().cache_page_bytes > 0
        };
        eventually("keeping a page", is_kept).await;
        let (before, after) = (receiver.store.stats().cache_misses, read_all(&receiver).await);
        assert!(after - before <= u64::from(KEYS) / 100, "{before} misses became {after}");
    });
}

fn next_key(worker: &Worker) -> u32 {
    worker.store.requests(0) as u32 % KEYS
}
