//! What a worker has done to a memory node's free space since it sampled that.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use tenure_host::hooks;
use tenure_pool::MemberId;

use super::Space;
use super::survey::Knowledge;
use super::verdict::Samples;

#[derive(Default)]
pub(super) struct Drift {
    unsampled: Cell<f32>,
    held: Cell<usize>,
    /// The sum of the [`Advance`]s.
    advanced: Cell<usize>,
    /// Of advances that have ended, as much as the frees under way will repay.
    repaying: Cell<usize>,
    freeing: Cell<usize>,
    /// The sum of the [`Withheld`]s.
    withheld: Cell<usize>,
}

/// H22: dead segments of one member that a partition keeps for its readers, for as long as this exists.
pub(crate) struct Withheld {
    knowledge: Rc<Knowledge>,
    segments: usize,
}

impl Drop for Withheld {
    fn drop(&mut self) {
        self.knowledge.drift.withheld.update(|all| all - self.segments);
    }
}

/// S180: segments of one member that a cycle claims and will give back. They count as free for as long as this exists,
/// and then until the frees that are under way have landed.
pub(crate) struct Advance {
    knowledge: Rc<Knowledge>,
    segments: usize,
}

impl Drop for Advance {
    fn drop(&mut self) {
        let drift = &self.knowledge.drift;
        drift.advanced.update(|all| all.checked_sub(self.segments).expect("an advance ends once"));
        drift.repaying.update(|repaying| (repaying + self.segments).min(drift.freeing.get()));
    }
}

/// A free that is under way.
pub(super) struct Freeing(Rc<Knowledge>);

impl Drop for Freeing {
    fn drop(&mut self) {
        let drift = &self.0.drift;
        drift.freeing.update(|freeing| freeing - 1);
        drift.repaying.update(|repaying| repaying.saturating_sub(1));
        assert!(drift.repaying.get() <= drift.freeing.get(), "S180: only frees repay an advance");
    }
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
    pub(super) fn samples(&self, member: MemberId) -> Samples {
        let knowledge = self.knowledge(member);
        let drift = &knowledge.drift;
        Samples {
            segments: knowledge.segments,
            free_share: knowledge.free_share(),
            unsampled: drift.unsampled.get(),
            advanced: drift.advanced.get() + drift.repaying.get(),
            held: drift.held.get(),
            withheld: drift.withheld.get(),
            exhausted_at: knowledge.exhausted_at.get(),
        }
    }

    /// `None` if the member is short, so that the cycle hurries, and puts must leave it its room.
    pub fn advance(&self, member: MemberId, segments: usize) -> Option<Advance> {
        (!self.room_on(member).is_short()).then(|| {
            hooks::probe("space: a cycle's claims counted as free");
            let knowledge = self.knowledge(member);
            knowledge.drift.advanced.update(|all| all + segments);
            Advance { knowledge, segments }
        })
    }

    pub fn withhold(&self, member: MemberId, segments: usize) -> Withheld {
        let knowledge = self.knowledge(member);
        knowledge.drift.withheld.update(|all| all + segments);
        Withheld { knowledge, segments }
    }

    pub(super) fn begin_freeing(&self, member: MemberId) -> Freeing {
        let knowledge = self.knowledge(member);
        knowledge.drift.freeing.update(|freeing| freeing + 1);
        Freeing(knowledge)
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tenure_host::{now, sleep};

    use crate::segments::RETRY_PAUSE;
    use crate::space::testing::{CLAIMANT, with_space};

    #[test]
    fn an_advance_lasts_until_its_frees_have_landed_and_a_short_member_gives_none() {
        with_space(async |space, member| {
            let advanced = || space.samples(member).advanced;
            let advance = space.advance(member, 5).unwrap();
            let claimed = space.claim_anywhere(CLAIMANT, 3).await;
            assert_eq!((claimed.len(), advanced()), (3, 5));
            drop((claimed, advance));
            assert_eq!(advanced(), 3);
            while space.segments.counters.segments_freed.get() < 3 {
                sleep(RETRY_PAUSE).await;
            }
            assert_eq!(advanced(), 0);

            space.knowledge(member).exhausted_at.set(Some(now() + Duration::from_secs(60)));
            assert!(space.advance(member, 5).is_none());
        });
    }
}
