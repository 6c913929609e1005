//! How much a pool of two copies holds, and where.

use futures_util::future::join_all;
use tenure_store::{Outcome, Refusal};

use crate::rig::{Rig, SEGMENT_BYTES, Worker, eventually, with_sizes};

const PARTITIONS: u16 = 16;
const VALUE_BYTES: usize = 2000;
const AT_ONCE: usize = 96;

/// Writes up to `segments` of new values. Returns how many segments' worth were stored before the pool was full.
async fn load(owner: &Worker, keys: &mut impl Iterator<Item = u32>, segments: usize) -> usize {
    let mut bytes = 0;
    while bytes < segments * SEGMENT_BYTES as usize {
        let puts = keys.take(AT_ONCE).map(|key| owner.set(key, Some(vec![7; VALUE_BYTES])));
        let replies = join_all(puts).await;
        bytes += VALUE_BYTES * replies.iter().flatten().count();
        if replies.contains(&Err(Outcome::Refused(Refusal::Full))) {
            break;
        }
    }
    bytes / SEGMENT_BYTES as usize
}

/// Fills the pool, and requires that hardly a pair of segments is left, as the sizes allow.
async fn fill(rig: &Rig, owner: &Worker, keys: &mut impl Iterator<Item = u32>) {
    load(owner, keys, 100_000).await;
    let space = rig.check().await.space;
    let free: Vec<_> = space.values().map(|space| space.free as usize).collect();
    let sizes: Vec<_> = space.values().map(|space| space.total as usize).collect();
    let (total, largest) = (sizes.iter().sum::<usize>(), *sizes.iter().max().unwrap());
    let (copies, lost) = (total.min(2 * (total - largest)), free.iter().sum::<usize>());
    let (used, cuts) = (total - lost, owner.store.stats().cuts as usize);
    eprintln!("{used} of {copies} copies, {cuts} cuts, {free:?} free of {sizes:?}");
    assert!(used * 100 >= copies * 95, "{free:?} are free of {sizes:?}");
    assert!(cuts * 8 <= used / 2, "{cuts} cuts for {used} copies");
}

#[test]
fn members_of_any_sizes_are_filled_as_far_as_they_have_partners() {
    for sizes in [&[600, 600, 600][..], &[400, 700, 1000], &[300, 300, 300, 1500]] {
        with_sizes(sizes, PARTITIONS, async |rig| fill(&rig, &rig.owner(0, 0).await, &mut (0..)).await);
    }
}

#[test]
fn so_they_are_by_one_partition_alone() {
    with_sizes(&[500; 3], PARTITIONS, async |rig| {
        fill(&rig, &rig.owner(0, 0).await, &mut (0..).step_by(PARTITIONS.into())).await;
    });
}

#[test]
fn so_they_are_after_one_was_away() {
    with_sizes(&[600; 3], PARTITIONS, async |mut rig| {
        let (owner, keys) = (rig.owner(0, 0).await, &mut (0..));
        rig.nodes[2].stop();
        load(&owner, keys, 220).await;
        rig.nodes[2].restart();
        eventually("its return", async || owner.pool.failure(tenure_pool::MemberId(2)).is_none()).await;
        fill(&rig, &owner, keys).await;
    });
}

#[test]
fn a_large_added_member_partners_all_the_founders() {
    with_sizes(&[300; 3], PARTITIONS, async |mut rig| {
        let owner = rig.owner(0, 0).await;
        rig.add_member(2400, &owner).await;
        fill(&rig, &owner, &mut (0..)).await;
    });
}

#[test]
fn an_even_pool_never_cuts_and_an_added_member_takes_its_share_without_copying() {
    with_sizes(&[2000; 3], PARTITIONS, async |mut rig| {
        let (owner, keys) = (rig.owner(0, 0).await, &mut (0..));
        load(&owner, keys, 200).await;
        assert_eq!(owner.store.stats().cuts, 0);
        rig.add_member(2000, &owner).await;
        let written = load(&owner, keys, 400).await;
        let (space, stats) = (&rig.check().await.space[&3], owner.store.stats());
        eprintln!("{} of {written}, {} cuts", space.used, stats.cuts);
        assert!(
            (written * 4 / 10..written * 8 / 10).contains(&(space.used as usize)),
            "{space:?} of {written}"
        );
        assert_eq!(stats.relocated_bytes, 0);
    });
}
