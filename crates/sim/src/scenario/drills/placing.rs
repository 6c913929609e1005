//! A drill of D2, on a memory node that is in no pool. A pool seldom refills a segment while it is being written back.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tenure_host::sleep;
use tenure_verbs::{Link, LinkLost, Secrets};

use crate::scenario::cluster::Cluster;
use crate::scenario::setup::Setup;

const RANGES: u32 = 16;
const RANGE_BYTES: u32 = 8 << 10;
const ROUNDS: u8 = 100;

pub fn apply(setup: &mut Setup) {
    // Commits overtake the image's writes on a disk this slow.
    (setup.disk_latency, setup.journal_bytes) = (Duration::from_millis(3), 512 << 10);
}

pub async fn refill_during_write_back(cluster: &Rc<Cluster>) -> Result<(), String> {
    let address = cluster.add_memory_node().address();
    let ranges = (0..RANGES).map(|range| keep_refilling(cluster, &address, (range * RANGE_BYTES).into()));
    try_join_all(ranges).await.map(drop).map_err(|lost| lost.to_string())
}

async fn keep_refilling(cluster: &Cluster, address: &str, start: u64) -> Result<(), LinkLost> {
    let dice = &cluster.world.dice;
    let link = loop {
        match Link::connect(address, &Secrets::none(), Rc::default()).await {
            Ok(link) => break link,
            Err(_) => sleep(dice.millis(10..=100)).await,
        }
    };
    for fill in 1..=ROUNDS {
        // Only a write to zeros is placed. The others leave work for write-back.
        if dice.one_in(2) {
            link.write(start, RANGE_BYTES, Bytes::new()).await?;
        }
        let bytes = Bytes::from(vec![fill; RANGE_BYTES as usize]);
        link.write(start, RANGE_BYTES, bytes.clone()).await?;
        if link.read(start, RANGE_BYTES).await? != bytes {
            cluster.world.fail("a read did not return the last write");
        }
        sleep(dice.millis(0..=40)).await;
    }
    Ok(())
}
