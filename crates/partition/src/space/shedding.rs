//! C22: a pool that holds more than it should refuses the puts that its cleaner cannot keep up with.
//!
//! Such a pool is never quite full, since each put makes garbage, and a little always trickles back. If every put waited its
//! turn for that, all that clients had sent behind them would wait too, reads included.

use std::cell::Cell;
use std::rc::Weak;
use std::time::Duration;

use tenure_host::{Instant, hooks, now};
use tenure_pool::MemberId;

use super::Space;
use crate::Error;

/// Of a member's segments, in live records. The sizing rule keeps below it, and there a flood of puts is only slowed.
const OVERFULL: f32 = 0.86;
const FIRST_PATIENCE: Duration = Duration::from_millis(200);
/// For as long as puts have been refused within [`RELAPSE`].
const LATER_PATIENCE: Duration = Duration::from_millis(10);
const RELAPSE: Duration = Duration::from_secs(3);
const SAMPLED_PARTITIONS: usize = 16;

#[derive(Default)]
pub(super) struct Shedding {
    refused_at: Cell<Option<Instant>>,
}

impl Space {
    /// For puts that have `waited` for a segment on `pair`.
    pub(super) fn should_shed(&self, waited: Duration, pair: &[MemberId]) -> bool {
        let is_relapse = self.shedding.refused_at.get().is_some_and(|then| then.elapsed() < RELAPSE);
        // If nothing trickles, the garbage may be another worker's. Then only a lasting shortage shows that the pool is full.
        let is_late = if is_relapse {
            waited >= LATER_PATIENCE
        } else {
            waited >= FIRST_PATIENCE && self.has_gained_within(waited)
        };
        is_late && pair.iter().any(|&member| self.is_tight(member) && self.live_share(member) > OVERFULL)
    }

    /// Puts are then refused at once, until a pair is seen to have room.
    pub(super) fn refuse_puts(&self) -> Error {
        hooks::probe("space: the pool was full");
        self.shedding.refused_at.set(Some(now()));
        self.full.set(true);
        Error::Full
    }

    /// Other workers' segments are taken to be as full as this one's, since all clean to the same bar.
    fn live_share(&self, member: MemberId) -> f32 {
        let (fenced, mut live_bytes, mut segments) = (self.fenced.borrow(), 0, 1);
        let sample = fenced.values().step_by(fenced.len().div_ceil(SAMPLED_PARTITIONS).max(1));
        for partition in sample.filter_map(Weak::upgrade) {
            live_bytes += partition.live_bytes();
            segments += partition.index.borrow().checkpoint.manifest.table.len()
                + partition.log.borrow().chain.links.len()
                - 1;
        }
        let reserved = self.quota(member).total as f32 / self.segments.pool.segment_count(member) as f32;
        let in_use = 1.0 - reserved - self.free_share(member);
        in_use * live_bytes as f32 / (segments * self.segments.geometry.segment_bytes) as f32
    }
}
