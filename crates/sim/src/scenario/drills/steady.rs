//! S180, S181: two workers overwrite keys evenly, in a pool of 1.5 times the data. Puts must not be held back.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tenure_host::{random_below, sleep};
use tenure_pool::PartitionId;
use tenure_store::{Access, Keys, Operation, Outcome, Store};

use super::server::{POLL, Server};
use crate::scenario::cluster::Cluster;
use crate::scenario::setup::{FIXED_BYTES, Setup};
use crate::world::Weather;

const SEGMENT_BYTES: u32 = 8 << 10;
const SEGMENTS: u32 = 2048;
const MEMBERS: u32 = 4;
const WORKERS: u32 = 2;
const PARTITIONS_EACH: u32 = 8;
/// They pack about as well as records of 1 KB in a usual segment.
const RECORD_BYTES: u32 = 496;
const VALUE: &[u8] = &[7; RECORD_BYTES as usize - 32];
/// Two copies of them fill two thirds of the pool.
const KEYS_EACH: u32 = MEMBERS * SEGMENTS * SEGMENT_BYTES / 3 / RECORD_BYTES / WORKERS;
/// Of one worker. A segment lasts about 30 ms.
const BETWEEN_PUTS: Duration = Duration::from_micros(250);
/// Of some 13,000 segments that the logs claim. A change of pair can cost a wait, and an estimate can err.
const MOST_HINDRANCES: u64 = 130;
const HINDRANCES: [&str; 3] =
    ["space: puts were rationed", "space: puts waited for the cleaner", "log: a batch waited for a claim"];

pub fn apply(setup: &mut Setup) {
    (setup.members, setup.pool.segment_bytes) = (MEMBERS as usize, Some(SEGMENT_BYTES));
    (setup.pool.partitions, setup.pool.hash_bits) = (Some(WORKERS * PARTITIONS_EACH), None);
    (setup.member_bytes, setup.journal_bytes) = (FIXED_BYTES + u64::from(SEGMENTS * SEGMENT_BYTES), 4 << 20);
    (setup.cache_bytes, setup.disk_latency) = (512 << 10, Duration::from_micros(400));
    setup.weather = Weather {
        latency_ns: 50_000,
        wake_ns: 10_000,
        window_bytes: 1 << 20,
        spike_odds: usize::MAX,
        split_odds: 1000,
    };
}

struct Put {
    key: [u8; 4],
    done: Rc<Cell<u32>>,
}

impl Operation for Put {
    fn key_count(&self) -> usize {
        1
    }

    fn key(&self, _: usize) -> &[u8] {
        &self.key
    }

    fn access(&self) -> Access {
        Access::Overwrite
    }

    fn session(&self) -> u64 {
        0
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        keys.put(0, 0, None, Bytes::from_static(VALUE));
    }

    fn finish(self, outcome: Outcome) {
        assert_eq!(outcome, Outcome::Done, "a healthy pool takes every put");
        self.done.update(|done| done + 1);
    }
}

/// As many puts as the worker has keys.
async fn write(store: Store<Put>, worker: u32, pick: fn(u32) -> u32) {
    let done = Rc::new(Cell::new(0));
    for key in (0..KEYS_EACH).map(pick) {
        let partition = (worker * PARTITIONS_EACH + key % PARTITIONS_EACH) as PartitionId;
        store.submit(partition, Put { key: key.to_le_bytes(), done: done.clone() });
        sleep(BETWEEN_PUTS).await;
    }
    while done.get() < KEYS_EACH {
        sleep(POLL).await;
    }
}

pub async fn overwrite_steadily(cluster: &Rc<Cluster>) -> Result<(), String> {
    cluster.world.set_calm(true);
    let servers = Vec::from_iter((0..WORKERS).map(|worker| (worker, Server::<Put>::start(cluster))));
    for partition in 0..WORKERS * PARTITIONS_EACH {
        let server = &servers[(partition / PARTITIONS_EACH) as usize].1;
        let taken =
            server.order(async move |store| store.take_over(partition as PartitionId, u32::MAX).await);
        taken.await?.map_err(|error| error.to_string())?;
    }
    let round = async |pick: fn(u32) -> u32| {
        let writing = servers
            .iter()
            .map(|&(worker, ref server)| server.order(async move |store| write(store, worker, pick).await));
        try_join_all(writing).await.map(drop)
    };
    let counts = || HINDRANCES.map(|name| cluster.world.hooks.probes().get(name).copied().unwrap_or(0));
    round(|key| key).await?;
    // A log's first segments are claimed before it has a pace.
    let before = counts();
    for _ in 0..3 {
        round(|_| random_below(KEYS_EACH.into()) as u32).await?;
    }
    if !cluster.world.hooks.has_reached("space: a cycle's claims counted as free") {
        return Err("no cycle had an advance".into());
    }
    match counts() {
        after if after.iter().sum::<u64>() <= before.iter().sum::<u64>() + MOST_HINDRANCES => Ok(()),
        after => Err(format!("the counts of {HINDRANCES:?} rose from {before:?} to {after:?}")),
    }
}
