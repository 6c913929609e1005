//! Requests for one key that never end, beside reads of another.

use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::future::{Either, join, join_all, select};
use futures_util::{StreamExt, stream};
use tenure_host::sleep;
use tenure_store::Access;

use crate::rig::{Worker, with_pool};

const HOT: u32 = 0;
const OTHER: u32 = 1;

/// Far more are always waiting than one turn can run.
async fn flood(worker: &Worker, access: Access, cost: Duration) {
    let run = |()| {
        worker.run(&[HOT], access, move |_| {
            let began = Instant::now();
            while began.elapsed() < cost {}
            Vec::new()
        })
    };
    stream::repeat(()).map(run).buffer_unordered(1000).count().await;
}

async fn beside<T>(flood: impl Future<Output = ()>, work: impl Future<Output = T>) -> T {
    match select(pin!(flood), pin!(work)).await {
        Either::Left(_) => unreachable!("it never ends"),
        Either::Right((outcome, _)) => outcome,
    }
}

async fn expect_reads(worker: &Worker, count: usize) {
    let mut replies = join_all((0..count).map(|_| worker.get(OTHER))).await;
    replies.dedup();
    assert_eq!(replies, [Ok(vec![Some(vec![1])])]);
}

#[test]
fn a_line_that_never_empties_starves_no_other() {
    for (hot_bytes, cost, reads) in [(40_000, Duration::ZERO, 2), (1, Duration::from_micros(100), 10_000)] {
        with_pool(100, 2, async move |rig| {
            let owner = rig.owner(0, 0).await;
            owner.set(HOT, Some(vec![0; hot_bytes])).await.unwrap();
            owner.set(OTHER, Some(vec![1])).await.unwrap();
            let read_later = async {
                sleep(Duration::from_millis(200)).await;
                expect_reads(&owner, reads).await;
            };
            beside(flood(&owner, Access::Read, cost), read_later).await;
        });
    }
}

#[test]
fn a_partition_whose_held_jobs_never_run_out_starves_no_other() {
    with_pool(100, 2, async |rig| {
        let owner = rig.owner(0, 0).await;
        owner.set(OTHER, Some(vec![1])).await.unwrap();
        let heir = rig.worker(1, 1 << 20).await;
        // Each is polled before its reads, so that those are held.
        let arrive_later = async {
            sleep(Duration::from_millis(500)).await;
            join(heir.store.take_over(1, u32::MAX), expect_reads(&heir, 2)).await.0.unwrap();
        };
        let busy = join(
            heir.store.take_over(0, u32::MAX),
            flood(&heir, Access::Overwrite, Duration::from_micros(100)),
        );
        beside(async { drop(busy.await) }, arrive_later).await;
    });
}
