//! C13: which copies have proved missing, short or corrupt.

use std::cell::RefCell;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tenure_pool::{MemberId, PartitionId};

use crate::format::place::Segment;
use crate::format::root::Lack;

#[derive(Default)]
struct Known {
    /// The copy that was last found bad, and all that were: both may be, in different places.
    members: FxHashMap<Segment, (MemberId, Lack)>,
    /// A partition can come back to this worker while a task still has its earlier owner.
    owners: usize,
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
        let lack = self.lack(partition, segment).and(Lack::On(member));
        self.0.borrow_mut().entry(partition).or_default().members.insert(segment, (member, lack));
    }

    pub fn forget(&self, partition: PartitionId, dead: &[Segment]) {
        if let Some(known) = self.0.borrow_mut().get_mut(&partition).filter(|known| !known.members.is_empty())
        {
            dead.iter().for_each(|segment| _ = known.members.remove(segment));
        }
    }

    pub fn has_any(&self, partition: PartitionId) -> bool {
        self.0.borrow().get(&partition).is_some_and(|known| !known.members.is_empty())
    }

    #[inline]
    pub fn find(&self, partition: PartitionId, segment: Segment) -> Option<MemberId> {
        Some(self.0.borrow().get(&partition)?.members.get(&segment)?.0)
    }

    pub fn lack(&self, partition: PartitionId, segment: Segment) -> Lack {
        let all = self.0.borrow();
        all.get(&partition).and_then(|known| known.members.get(&segment)).map_or(Lack::None, |found| found.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::place::SegmentCopy;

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
