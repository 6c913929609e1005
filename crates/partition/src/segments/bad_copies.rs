//! C13: which copies have proved missing, short or corrupt.

use std::cell::RefCell;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tenure_pool::{MemberId, PartitionId};

use crate::format::place::{Segment, SegmentCopy};
use crate::format::root::Lack;

#[derive(Default)]
struct Known {
    /// By copy and generation, since a copy outlives its segment's row if the other is folded (C21). Each has the count of
    /// findings at its latest: both of a segment's copies may be bad, in different places.
    copies: FxHashMap<(SegmentCopy, u64), u64>,
    findings: u64,
    /// A partition can come back to this worker while a task still has its earlier owner.
    owners: usize,
}

impl Known {
    fn of(&self, segment: &Segment) -> impl Iterator<Item = (u64, MemberId)> {
        let finding =
            |&copy: &SegmentCopy| Some((*self.copies.get(&(copy, segment.generation))?, copy.member));
        segment.copies().iter().filter_map(finding)
    }
}

#[derive(Default)]
pub(crate) struct BadCopies(RefCell<FxHashMap<PartitionId, Known>>);

impl BadCopies {
    /// An owner does not repeat a check, so what it found must be kept until it calls [`Self::remove_owner`].
    pub fn add_owner(&self, partition: PartitionId) {
        self.0.borrow_mut().entry(partition).or_default().owners += 1;
    }

    pub fn remove_owner(&self, partition: PartitionId) {
        let mut all = self.0.borrow_mut();
        let Entry::Occupied(mut known) = all.entry(partition) else { unreachable!("an owner was added") };
        known.get_mut().owners -= 1;
        if known.get().owners == 0 {
            known.remove();
        }
    }

    pub fn note(&self, partition: PartitionId, segment: Segment, member: MemberId) {
        let mut all = self.0.borrow_mut();
        let known = all.entry(partition).or_default();
        known.findings += 1;
        known.copies.extend(segment.copy_on(member).map(|copy| ((copy, segment.generation), known.findings)));
    }

    pub fn forget(&self, partition: PartitionId, dead: &[Segment]) {
        let mut all = self.0.borrow_mut();
        let Some(known) = all.get_mut(&partition).filter(|known| !known.copies.is_empty()) else { return };
        for segment in dead {
            for &copy in segment.copies() {
                known.copies.remove(&(copy, segment.generation));
            }
        }
    }

    pub fn has_any(&self, partition: PartitionId) -> bool {
        self.0.borrow().get(&partition).is_some_and(|known| !known.copies.is_empty())
    }

    /// The copy that was last found bad.
    #[inline]
    pub fn find(&self, partition: PartitionId, segment: Segment) -> Option<MemberId> {
        Some(self.0.borrow().get(&partition).filter(|known| !known.copies.is_empty())?.of(&segment).max()?.1)
    }

    pub fn lack(&self, partition: PartitionId, segment: Segment) -> Lack {
        let all = self.0.borrow();
        let bad = all.get(&partition).into_iter().flat_map(|known| known.of(&segment));
        bad.map(|(_, member)| Lack::On(member)).fold(Lack::None, Lack::and)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_owner_that_goes_late_takes_no_finding_with_it() {
        let (bad, member) = (BadCopies::default(), MemberId(1));
        let segment = Segment::new(7, [SegmentCopy { member, index: 3 }]);
        bad.add_owner(0);
        bad.add_owner(0);
        bad.note(0, segment, member);
        bad.remove_owner(0);
        assert_eq!(bad.find(0, segment), Some(member));
        bad.remove_owner(0);
        assert!(!bad.has_any(0));
    }
}
