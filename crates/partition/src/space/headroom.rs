//! How far a memory node is from running out of free segments.
//!
//! Samples trail the truth by some eighty claims of each worker, which in a flood of puts is all the room there is. So a worker
//! adds what it has itself claimed and freed since, and takes the others to have done likewise.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Weak;

use tenure_pool::MemberId;

use super::Space;
use crate::cycle::MOST_CYCLES;

const TIGHT_HEADROOM: f32 = 0.02;
const SMALL_NODE_SEGMENTS: f32 = 2048.0;
/// With more, the errors of an estimate would span the shares that are to be told apart.
const MOST_HEADROOM_FACTOR: f32 = 2.0;

#[derive(Default)]
pub(super) struct Drift {
    /// This worker's frees less its claims, as far as the samples do not show them yet.
    unsampled: Cell<f32>,
    /// About how many of the node's segments this worker holds.
    held: Cell<usize>,
}

impl Drift {
    pub fn note_freed(&self, segments: f32) {
        self.unsampled.update(|unsampled| unsampled + segments);
    }

    /// `weight` is the new sample's in the estimate.
    pub fn note_sample(&self, weight: f32) {
        self.unsampled.update(|unsampled| unsampled * (1.0 - weight));
    }
}

impl Space {
    /// The free share that would make a small node as safe. Cycles move free space by about the square root of their
    /// number, so a large node needs a smaller share, and all that it does without makes cleaning cheaper.
    pub fn headroom(&self, member: MemberId) -> f32 {
        let (free_share, factor) = self.free_share_now(member);
        free_share * factor
    }

    /// Unlike [`Self::is_starved`], this ends as soon as the node has recovered. The bar for victims relaxes
    /// then, so no cleaning would earn the credit that puts were waiting for.
    pub fn is_tight(&self, member: MemberId) -> bool {
        let (free_share, factor) = self.free_share_now(member);
        // Cycles that are under way have yet to claim their room, and if this worker has many, so have the others.
        let factor = if self.cycles.get() < MOST_CYCLES { factor } else { 1.0 };
        free_share * factor < TIGHT_HEADROOM
            || self.knowledge(member).was_just_exhausted()
            || self.holds_room()
    }

    /// With the factor that makes it headroom.
    pub(super) fn free_share_now(&self, member: MemberId) -> (f32, f32) {
        let knowledge = self.knowledge(member);
        let (segments, drift) = (knowledge.segments.max(1) as f32, &knowledge.drift);
        // A worker with one busy partition is no measure of the others.
        let own_part = (drift.held.get() as f32).max(SMALL_NODE_SEGMENTS).min(segments);
        (
            (knowledge.free_share() + drift.unsampled.get() / own_part).max(0.0),
            (segments / SMALL_NODE_SEGMENTS).sqrt().clamp(1.0, MOST_HEADROOM_FACTOR),
        )
    }

    pub(super) fn count_holdings(&self) {
        let mut held = BTreeMap::<MemberId, usize>::new();
        for partition in self.fenced.borrow().values().filter_map(Weak::upgrade) {
            let rows = partition.index.borrow().checkpoint.manifest.table.len();
            partition.usual_members().into_iter().for_each(|member| *held.entry(member).or_default() += rows);
        }
        for (member, knowledge) in self.members.borrow().iter() {
            knowledge.drift.held.set(held.get(member).copied().unwrap_or(0));
        }
    }
}
