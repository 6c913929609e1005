//! How much a pool of two copies holds, and where.

use std::iter::StepBy;
use std::ops::RangeFrom;

use futures_util::future::join_all;
use tenure_pool::{Health, MemberId};
use tenure_store::{Outcome, Refusal};

use crate::rig::{Rig, SEGMENT_BYTES, Worker, eventually, with_sizes};

const PARTITIONS: u16 = 16;
const VALUE_BYTES: usize = 2000;
const AT_ONCE: usize = 96;

/// Writes new keys. A member that lags is rightly avoided, so this waits for it, and excuses the cuts.
struct Loader {
    owner: Worker,
    keys: StepBy<RangeFrom<u32>>,
    lags: usize,
    least_percent: usize,
}

impl Loader {
    /// It takes every `step`th key.
    async fn new(rig: &Rig, step: u16) -> Loader {
        // One partition alone changes its pair only every so many segments, which is coarse in so small a pool.
        let least_percent = if step == 1 { 95 } else { 90 };
        Loader { owner: rig.owner(0, 0).await, keys: (0..).step_by(step.into()), lags: 0, least_percent }
    }

    /// Writes values for this many segments, or until the pool is full.
    async fn load(&mut self, segments: usize) {
        let (owner, pool) = (&self.owner, &self.owner.pool);
        let has_laggard = || pool.members().into_iter().any(|member| pool.health(member) == Health::Lagging);
        for _ in 0..segments * SEGMENT_BYTES as usize / VALUE_BYTES / AT_ONCE {
            let puts = self.keys.by_ref().take(AT_ONCE).map(|key| owner.set(key, Some(vec![7; VALUE_BYTES])));
            let replies = join_all(puts).await;
            self.lags += usize::from(has_laggard());
            eventually("the end of a lag", async || !has_laggard()).await;
            if replies.contains(&Err(Outcome::Refused(Refusal::Full))) {
                break;
            }
        }
    }

    fn cuts(&self) -> usize {
        (self.owner.store.stats().cuts as usize).saturating_sub(self.lags * 2 * usize::from(PARTITIONS))
    }

    /// Requires that nearly every segment which can have a partner gets one, and with few cuts.
    async fn fill(&mut self, rig: &Rig) {
        self.load(100_000).await;
        let space = rig.check().await.space;
        let sizes = || space.values().map(|space| space.total as usize);
        let (total, largest) = (sizes().sum::<usize>(), sizes().max().unwrap());
        let used = total - space.values().map(|space| space.free as usize).sum::<usize>();
        // A member that was avoided near the end has lost its partners' room.
        let least = if self.lags == 0 { self.least_percent } else { 90 };
        let percent = 100 * used / total.min(2 * (total - largest));
        assert!(percent >= least, "{percent}% after {} lags: {space:?}", self.lags);
        assert!(self.cuts() * 8 <= used / 2, "{} cuts for {used} copies", self.cuts());
    }
}

#[test]
fn members_of_any_sizes_are_filled_as_far_as_they_have_partners() {
    for sizes in [&[600, 600, 600][..], &[400, 700, 1000], &[300, 300, 300, 1500]] {
        with_sizes(sizes, PARTITIONS, async |rig| Loader::new(&rig, 1).await.fill(&rig).await);
    }
}

#[test]
fn one_partition_alone_can_fill_the_pool() {
    with_sizes(&[500; 3], PARTITIONS, async |rig| Loader::new(&rig, PARTITIONS).await.fill(&rig).await);
}

#[test]
fn a_member_that_was_away_catches_up_before_its_partners_are_full() {
    with_sizes(&[600; 3], PARTITIONS, async |mut rig| {
        let mut loader = Loader::new(&rig, 1).await;
        rig.nodes[2].stop();
        loader.load(220).await;
        rig.nodes[2].restart();
        eventually("its return", async || loader.owner.pool.health(MemberId(2)) == Health::Sound).await;
        loader.fill(&rig).await;
    });
}

#[test]
fn a_large_pool_keeps_its_pairs_near_each_other_and_can_still_be_filled() {
    const MEMBERS: usize = 16;
    with_sizes(&[300; MEMBERS], 2 * PARTITIONS, async |mut rig| {
        let mut loader = Loader::new(&rig, 1).await;
        rig.nodes[5].stop();
        loader.load(800).await;
        rig.nodes[5].restart();
        eventually("its return", async || loader.owner.pool.health(MemberId(5)) == Health::Sound).await;
        loader.load(800).await;
        let pairs = tenure_partition::survey(&loader.owner.pool).await.pairs_in_use;
        let steps = |[one, other]: &[MemberId; 2]| (other.0 - one.0).min(MEMBERS as u16 + one.0 - other.0);
        assert!(pairs.len() >= 2 * MEMBERS && pairs.iter().all(|pair| steps(pair) <= 4), "{pairs:?}");
        loader.fill(&rig).await;
    });
}

#[test]
fn one_partition_alone_goes_beyond_its_neighbours_once_they_are_full() {
    with_sizes(&[200; 9], PARTITIONS, async |rig| Loader::new(&rig, PARTITIONS).await.fill(&rig).await);
}

#[test]
fn a_large_added_member_partners_all_the_founders() {
    with_sizes(&[300; 3], PARTITIONS, async |mut rig| {
        let mut loader = Loader::new(&rig, 1).await;
        rig.add_member(2400, &loader.owner).await;
        loader.fill(&rig).await;
    });
}

#[test]
fn an_even_pool_never_cuts_and_an_added_member_takes_its_share_without_copying() {
    with_sizes(&[2000; 3], PARTITIONS, async |mut rig| {
        let mut loader = Loader::new(&rig, 1).await;
        loader.load(200).await;
        assert_eq!(loader.cuts(), 0);
        rig.add_member(2000, &loader.owner).await;
        loader.load(400).await;
        let space = &rig.check().await.space[&3];
        assert!((160..320).contains(&space.used), "{space:?}");
        assert_eq!(loader.owner.store.stats().relocated_bytes, 0);
    });
}
