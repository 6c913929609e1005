//! What S15 costs as the fleet grows, and how soon a restarted memory node is used again.
//!
//! `cargo run --release -p tenure-pool --example witness_cost`. It needs about 10,000 open files.

use std::cell::Cell;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{now, random_below, sleep, spawn};
use tenure_memory::testing::TestNode;
use tenure_pool::{Lane, MemberId, Options, Pool, STAMP_BYTES, fresh_stamp, init};
use tenure_verbs::Secrets;

/// Not a keeper, so that the keepers' mutations are all notes.
const HOME: MemberId = MemberId(3);
const WINDOW: Duration = Duration::from_secs(5);
const RENEWAL: Duration = Duration::from_millis(62);

fn main() -> std::io::Result<()> {
    println!("workers  verbs/s a worker  notes written/s  slowest reconnection");
    [1, 10, 100, 1000].into_iter().try_for_each(|workers| tenure_host::os::block_on(measure(workers)))
}

async fn measure(workers: u32) {
    let mut nodes: Vec<TestNode> = (0..4).map(|_| TestNode::start(16 << 20)).collect();
    let (addresses, secrets): (Vec<String>, _) =
        (nodes.iter().map(|node| node.address().into()).collect(), Secrets::none());
    init(&addresses, &secrets, &Options { copies: 1, ..Options::default() }, async |_, _| {
        Ok::<(), Infallible>(())
    })
    .await
    .unwrap();
    let open = async || Pool::open(&addresses, &secrets).await.unwrap();
    let (renewals, mut pools) = (Rc::new(Cell::new(0)), Vec::new());
    spawn(write_for_ever(open().await));
    for _ in 0..workers {
        pools.push(open().await);
        spawn(read_for_ever(pools.last().unwrap().clone(), renewals.clone()));
    }

    let totals = async || {
        let keeper = tenure_verbs::Link::connect(&addresses[0], &secrets, Rc::default()).await.unwrap();
        let verbs: u64 = pools.iter().map(|pool| pool.traffic().verbs.get()).sum();
        (verbs - renewals.get(), keeper.synced_count())
    };
    sleep(Duration::from_secs(2)).await;
    let before = totals().await;
    sleep(WINDOW).await;
    let after = totals().await;

    nodes[3].stop();
    sleep(Duration::from_millis(300)).await;
    nodes[3].restart();
    let back = now();
    while pools.iter().any(|pool| pool.live_link(HOME, Lane::Request).is_none()) {
        sleep(Duration::from_millis(1)).await;
    }
    let rate = |count: u64| count as f64 / WINDOW.as_secs_f64();
    let (verbs, notes) = (rate(after.0 - before.0) / f64::from(workers), rate(after.1 - before.1));
    println!("{workers:>7}  {verbs:>16.1}  {notes:>15.1}  {:>20.0?}", back.elapsed());
}

/// As a lease does, which is how a worker sees the home's count grow.
async fn read_for_ever(pool: Pool, reads: Rc<Cell<u64>>) {
    sleep(Duration::from_nanos(random_below(RENEWAL.as_nanos() as u64))).await;
    loop {
        let Ok(link) = pool.link(HOME, Lane::Request).await else { continue };
        reads.set(reads.get() + 1);
        if link.read(0, STAMP_BYTES).await.is_ok() {
            sleep(RENEWAL).await;
        }
    }
}

async fn write_for_ever(pool: Pool) {
    let (address, mut old) = (pool.segment_address(HOME, 0), Bytes::new());
    loop {
        let new = Bytes::copy_from_slice(&fresh_stamp());
        if pool.swap(HOME, Lane::Request, address, STAMP_BYTES, &old, new.clone()).await.is_ok() {
            old = new;
        }
        sleep(Duration::from_millis(5)).await;
    }
}
