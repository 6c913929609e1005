//! A drill of D2 and S240, on memory nodes that are in no pool. A pool seldom refills a segment while it is being written back.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tenure_host::sleep;
use tenure_verbs::{Link, LinkLost, Secrets};

use super::actor::Outcome;
use super::marks::link_to;
use crate::scenario::cluster::Cluster;
use crate::scenario::setup::Setup;
use crate::world::Death;

const RANGES: u32 = 16;
const RANGE_BYTES: u32 = 8 << 10;
const ROUNDS: u8 = 100;
const HEADER_BYTES: usize = 48;
const POWER_CUTS: usize = 6;

pub fn apply(setup: &mut Setup) {
    // Commits overtake the image's writes on a disk this slow.
    (setup.disk_latency, setup.journal_bytes) = (Duration::from_millis(3), 512 << 10);
}

pub async fn refill_during_write_back(cluster: &Rc<Cluster>) -> Result<(), String> {
    let address = cluster.add_memory_node().address();
    let ranges = (0..RANGES).map(|range| keep_refilling(cluster, &address, (range * RANGE_BYTES).into()));
    try_join_all(ranges).await.map_err(|lost| lost.to_string())?;
    refill_behind_headers(cluster).await.map_err(|failure| failure.to_string())
}

/// S240: each range has a header, which a second connection changes while the rest is being placed.
async fn refill_behind_headers(cluster: &Cluster) -> Outcome {
    let node = cluster.add_memory_node();
    let mut ranges = vec![vec![0; RANGE_BYTES as usize]; RANGES as usize];
    for _ in 0..POWER_CUTS {
        let lives = ranges.iter_mut().zip(0..).map(async |(bytes, range)| -> Outcome {
            let link = async || link_to(&node).await.ok_or("a sound disk was refused");
            let (links, start) = ([link().await?, link().await?], u64::from(range * RANGE_BYTES));
            if links[0].read(start, RANGE_BYTES).await? != bytes[..] {
                return Err("a loss of power changed what had been written".into());
            }
            for _ in 0..cluster.world.dice.pick(&[0, 1, 2, 30]) {
                refill(cluster, &links, start, bytes).await?;
            }
            Ok(())
        });
        try_join_all(lives).await?;
        node.kill(&cluster.world, Death::Kill);
        node.drive.lose_power();
    }
    Ok(())
}

/// Keeps `bytes` equal to the range at `start`.
async fn refill(cluster: &Cluster, links: &[Link; 2], start: u64, bytes: &mut [u8]) -> Result<(), LinkLost> {
    let dice = &cluster.world.dice;
    let mut write = |link: &Link, range: Range<usize>, fill: u8| {
        bytes[range.clone()].fill(fill);
        link.write(start + range.start as u64, range.len() as u32, vec![fill; range.len()].into())
    };
    let (header, rest) = (0..HEADER_BYTES, HEADER_BYTES..RANGE_BYTES as usize);
    write(&links[0], dice.pick(&[0, 0, HEADER_BYTES])..rest.end, 0).await?;
    write(&links[0], header.clone(), dice.bits() as u8).await?;
    if dice.one_in(3) {
        // It is placed before it is compared.
        let refused = vec![1; rest.len()].into();
        return links[0].cas(start + rest.start as u64, rest.len() as u32, &[1], refused).await.map(drop);
    }
    let filling = write(&links[0], rest, dice.bits() as u8);
    if dice.one_in(2) {
        sleep(dice.millis(0..=4)).await;
        write(&links[1], header, dice.bits() as u8).await?;
    }
    filling.await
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
