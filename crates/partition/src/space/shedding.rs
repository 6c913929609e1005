//! C22: a pool that holds more than it should refuses the puts that its cleaner cannot keep up with.
//!
//! Such a pool is never quite full, since each put makes garbage, and a little always trickles back. If every put waited its
//! turn for that, all that clients had sent behind them would wait too, reads included.

use std::cell::Cell;
use std::rc::Weak;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tenure_host::{Instant, hooks, now};
use tenure_pool::MemberId;

use super::Space;
use crate::Error;

/// Of the segments in reach, in live records. The sizing rule keeps below it, and there a flood of puts is only slowed.
const OVERFULL: f32 = 0.87;
const FIRST_PATIENCE: Duration = Duration::from_millis(400);
/// For as long as puts have been refused within [`RELAPSE`].
const LATER_PATIENCE: Duration = Duration::from_millis(10);
const RELAPSE: Duration = Duration::from_secs(3);
/// A batch in a tight pool needs no more, unless it is one large write. That takes long to find room in any pool.
const USUAL_SEGMENTS: usize = 3;
const SAMPLED_PARTITIONS: usize = 16;

#[derive(Default)]
pub(super) struct Shedding {
    refused_at: Cell<Option<Instant>>,
}

impl Space {
    /// For puts that have `waited` for `count` segments on `pair`.
    pub(super) fn should_shed(&self, waited: Duration, count: usize, pair: &[MemberId]) -> bool {
        let is_relapse = self.shedding.refused_at.get().is_some_and(|then| then.elapsed() < RELAPSE);
        // If nothing trickles, the garbage may be another worker's. Then only a lasting shortage shows that the pool is full.
        let is_late = if is_relapse {
            waited >= LATER_PATIENCE
        } else {
            waited >= FIRST_PATIENCE && self.has_cleaned_within(waited)
        };
        is_late && count <= USUAL_SEGMENTS && self.is_any_tight(pair) && self.live_share() > OVERFULL
    }

    /// Puts are then refused at once, until a pair is seen to have room.
    pub(super) fn refuse_puts(&self) -> Error {
        hooks::probe("space: the pool was full");
        self.shedding.refused_at.set(Some(now()));
        self.full.set(true);
        Error::Full
    }

    /// The live bytes that some of this worker's partitions have on each usable member, and how many segments hold them.
    pub(super) fn sample_holdings(&self, live_in_log_segment: u32) -> (FxHashMap<MemberId, u64>, usize) {
        let (fenced, mut live_bytes, mut held) =
            (self.fenced.borrow(), FxHashMap::<_, u64>::default(), FxHashSet::default());
        let sample = fenced.values().step_by(fenced.len().div_ceil(SAMPLED_PARTITIONS).max(1));
        for partition in sample.filter_map(Weak::upgrade) {
            let (index, log) = (partition.index.borrow(), partition.log.borrow());
            let rows = index.checkpoint.manifest.table.iter().map(|row| (row.segment, row.live_bytes));
            for (segment, live) in
                rows.chain(log.chain.segments().map(|segment| (segment, live_in_log_segment)))
            {
                for copy in segment.copies() {
                    held.insert(copy.holder());
                    *live_bytes.entry(copy.member).or_default() += u64::from(live);
                }
            }
        }
        live_bytes.retain(|&member, _| self.is_usable(member));
        let segments = held.iter().filter(|copy| live_bytes.contains_key(&copy.member)).count().max(1);
        (live_bytes, segments)
    }

    /// Of the members that this worker's partitions use. Other workers' segments there are taken to be as full as its own,
    /// since all clean to the same bar.
    fn live_share(&self) -> f32 {
        let (live_bytes, segments) = self.sample_holdings(0);
        let in_use = |member| {
            1.0 - self.free_share(member)
                - self.quota(member).total as f32 / self.segments.pool.segment_count(member) as f32
        };
        let live: f32 = live_bytes.into_iter().map(|(member, bytes)| bytes as f32 * in_use(member)).sum();
        live / (segments * self.segments.geometry.segment_bytes) as f32
    }
}
