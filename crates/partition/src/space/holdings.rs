//! Estimates of how much is live in the segments that are in use.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::future::join_all;
use rustc_hash::FxHashSet;
use tenure_host::{Instant, hooks, now, spawn};
use tenure_pool::{MemberId, PartitionId};

use super::Space;
use crate::authority::read_root;
use crate::format::place::Segment;
use crate::index::Checkpoint;

const SAMPLED_PARTITIONS: usize = 16;
/// A count of other workers' holdings is renewed at this age, if it is still wanted.
const RECOUNT: Duration = Duration::from_secs(1);
const STALE_COUNT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
struct Held {
    /// In segments' worth.
    live: f32,
    segments: f32,
}

/// What some partitions have on each usable member.
#[derive(Clone, Default)]
pub(super) struct Holdings(BTreeMap<MemberId, Held>);

impl Holdings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The share that is live, with each member's live part scaled by `factor`.
    pub fn density(&self, factor: impl Fn(MemberId) -> f32) -> f32 {
        let live: f32 = self.0.iter().map(|(&member, held)| held.live * factor(member)).sum();
        live / self.0.values().map(|held| held.segments).sum::<f32>().max(1.0)
    }

    /// With what `others` have on the same members.
    pub fn beside(mut self, others: &Holdings) -> Holdings {
        for (member, held) in &mut self.0 {
            let theirs = others.0.get(member).copied().unwrap_or_default();
            held.live += theirs.live;
            held.segments += theirs.segments;
        }
        self
    }
}

#[derive(Default)]
pub(super) struct OthersHoldings {
    counted: RefCell<Option<(Holdings, Instant)>>,
    is_counting: Cell<bool>,
}

fn sample<T>(all: impl ExactSizeIterator<Item = T>) -> impl ExactSizeIterator<Item = T> {
    let stride = all.len().div_ceil(SAMPLED_PARTITIONS).max(1);
    all.step_by(stride)
}

fn rows(checkpoint: &Checkpoint) -> impl Iterator<Item = (Segment, u32)> {
    checkpoint.manifest.table.iter().map(|row| (row.segment, row.live_bytes))
}

impl Space {
    pub(super) fn own_holdings(&self, live_in_log_segment: u32) -> Holdings {
        let (fenced, mut holdings) = (self.fenced.borrow(), Holdings::default());
        let sample = sample(fenced.values());
        let weight = fenced.len() as f32 / sample.len() as f32;
        for partition in sample.filter_map(Weak::upgrade) {
            let (index, log) = (partition.index.borrow(), partition.log.borrow());
            let logged = log.chain.segments().map(|segment| (segment, live_in_log_segment));
            self.add_holdings(&mut holdings, rows(&index.checkpoint).chain(logged), weight);
        }
        holdings
    }

    /// By their checkpoints, which are read in the background. `None` until that is done.
    pub(super) fn others_holdings(self: &Rc<Self>) -> Option<Holdings> {
        let counted = self.others.counted.borrow().clone().filter(|(_, at)| at.elapsed() < STALE_COUNT);
        if counted.as_ref().is_none_or(|(_, at)| at.elapsed() >= RECOUNT)
            && !self.others.is_counting.replace(true)
        {
            spawn(self.clone().count_others());
        }
        counted.map(|(holdings, _)| holdings)
    }

    /// Partitions that cannot be read are taken to be like the rest.
    async fn count_others(self: Rc<Self>) {
        hooks::probe("space: other owners' holdings were counted");
        let segments = &self.segments;
        let is_own = |id: &PartitionId| self.fenced.borrow().get(id).is_some_and(|it| it.strong_count() > 0);
        let all = 0..segments.pool.layout().partitions as PartitionId;
        let others = Vec::from_iter(all.filter(|id| !is_own(id)));
        let load = async |&id| Checkpoint::load(segments, id, &read_root(&segments.pool, id).await?.0).await;
        let read = Vec::from_iter(join_all(sample(others.iter()).map(load)).await.into_iter().flatten());
        let mut holdings = Holdings::default();
        for checkpoint in &read {
            self.add_holdings(&mut holdings, rows(checkpoint), others.len() as f32 / read.len() as f32);
        }
        self.others.counted.replace(Some((holdings, now())));
        self.others.is_counting.set(false);
    }

    /// Those of one partition, which stands for `weight` of them. Folded rows share their segments.
    fn add_holdings(&self, holdings: &mut Holdings, rows: impl Iterator<Item = (Segment, u32)>, weight: f32) {
        let mut seen = FxHashSet::default();
        for (segment, live_bytes) in rows {
            for copy in segment.copies() {
                let held = holdings.0.entry(copy.member).or_default();
                held.live += weight * live_bytes as f32 / self.segments.geometry.segment_bytes as f32;
                held.segments += if seen.insert(copy.holder()) { weight } else { 0.0 };
            }
        }
        holdings.0.retain(|&member, _| self.is_usable(member));
    }
}
