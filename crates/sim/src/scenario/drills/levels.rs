//! C17: words of a level that this release cannot read.

use std::rc::Rc;

use bytes::Bytes;
use tenure_host::sleep;
use tenure_pool::{Lane, Level, Pool, newest_level};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::actor::Outcome;
use super::puppet::Puppet;
use super::seats::{NOTICE, read_afresh};
use crate::scenario::cluster::Cluster;

const SEAT_BYTES: u32 = 320;
const VERSION_AT: usize = 16;

/// An heir of a later release raises the root, and dies. The owner before it wakes, and has heard of no new level.
pub async fn wake_to_newer_seats(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, members) = (Puppet::owner(cluster).await?, Vec::from_iter(0..cluster.setup.members));
    members.iter().for_each(|&member| owner.cut_for(member, NOTICE));
    Puppet::owner(cluster).await?.kill();
    sleep(NOTICE / 6).await;
    let pool = cluster.open_pool().await?;
    set_level_of_seats(&pool, newest_level() + 1).await?;
    sleep(NOTICE).await;
    _ = (owner.read().await, owner.write().await);
    sleep(NOTICE).await;
    // This release can read it again, and stands in for the later one.
    set_level_of_seats(&pool, newest_level()).await?;
    read_afresh(cluster, &[&owner]).await
}

async fn set_level_of_seats(pool: &Pool, level: Level) -> Outcome {
    for member in pool.seats(0) {
        let link = pool.link(member, Lane::Request).await?;
        let address = pool.seat_address(member, 0);
        let mut seat = link.read(address, SEAT_BYTES).await?.to_vec();
        seat[VERSION_AT] = level;
        let (body, check) = seat.split_last_chunk_mut().expect("it ends in a check");
        *check = xxh3_64_with_seed(body, 0).to_le_bytes();
        link.write(address, SEAT_BYTES, Bytes::from(seat)).await?;
    }
    Ok(())
}
