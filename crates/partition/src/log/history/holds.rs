//! H3: a reader's **hold** keeps the log from its cursor on from being freed, for as long as that costs writes nothing.

use tenure_host::hooks;
use tenure_pool::MemberId;

use crate::Partition;
use crate::cycle::RELAXED_HEADROOM;
use crate::format::place::Segment;

/// The limit for all the holds in a fleet is one in so many of the pool's segments.
const POOL_PARTS: usize = 100;
/// But a worker's is at least this many, so that holds are of use in a small pool.
const FEWEST_SEGMENTS: usize = 64;

/// What a partition's holds cost.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cost {
    Nothing,
    /// Cleaning has to make up for them. That is not done for a reader who may never come, once another has (H23).
    Little,
    /// A member is crowded, or they are over the limit. Readers that are at work still keep what they have yet to read.
    Some,
    /// Puts may have to wait, or they are over twice the limit.
    TooMuch,
}

impl Partition {
    /// Whether a reader may yet need this segment, though no root does.
    fn is_held(&self, generation: u64) -> bool {
        let trail = &mut *self.history.trail.borrow_mut();
        trail.trim();
        (self.history.is_in_grace() || trail.has(generation)) && !hooks::sabotaged("H3.hold")
    }

    /// The same for a sweep, which finds what an earlier owner held.
    pub(crate) fn holds_orphan(&self, member: MemberId, generation: u64) -> bool {
        self.is_held(generation) && self.cost_of_room(member) < Cost::TooMuch
    }

    fn cost_of_room(&self, member: MemberId) -> Cost {
        match self.site.space.room(&[member]) {
            _ if hooks::sabotaged("H3.bound") => Cost::Nothing,
            room if room.needs_withheld => Cost::TooMuch,
            room if !room.is_ample() => Cost::Some,
            room if room.headroom < RELAXED_HEADROOM => Cost::Little,
            _ => Cost::Nothing,
        }
    }

    /// Before a checkpoint shortens the chain.
    pub(crate) fn extend_trail(&self) {
        self.history.trail.borrow_mut().follow(&self.log.borrow());
    }

    /// Takes out of `dead` what holds keep, once it has ended those that cost too much, the hindmost first.
    pub(crate) fn take_held(&self, dead: &mut Vec<Segment>) -> Vec<Segment> {
        let history = &self.history;
        let of_others = history.readership.withheld.get() - history.withheld.get();
        let mut held = Vec::from_iter(dead.extract_if(.., |segment| self.is_held(segment.generation)));
        // Frees what is held no more, and weighs the rest.
        let mut reckon = || {
            dead.extend(held.extract_if(.., |segment| !self.is_held(segment.generation)));
            self.account_for(&held, of_others);
            if held.is_empty() { Cost::Nothing } else { self.cost(&held, of_others) }
        };
        let mut cost = reckon();
        let has_been_read = history.has_been_read.get() && !hooks::sabotaged("H23");
        if cost >= Cost::Little && has_been_read && history.grace_until.take().is_some() {
            cost = reckon();
        }
        if cost >= Cost::Some {
            history.trail.borrow_mut().narrow_holds();
            cost = reckon();
        }
        while cost == Cost::TooMuch {
            hooks::probe("history: a hold was ended to make room");
            if history.grace_until.take().is_none() {
                history.trail.borrow_mut().end_hindmost_hold();
            }
            cost = reckon();
        }
        held
    }

    fn account_for(&self, held: &[Segment], of_others: usize) {
        let mut members = Vec::from_iter(held.iter().flat_map(|segment| segment.members()));
        members.sort_unstable();
        let on_each =
            members.chunk_by(PartialEq::eq).map(|same| self.site.space.withhold(same[0], same.len()));
        self.history.withheld_on.replace(on_each.collect());
        self.history.withheld.set(held.len());
        self.history.readership.withheld.set(of_others + held.len());
    }

    fn cost(&self, held: &[Segment], of_others: usize) -> Cost {
        let pool = &self.segments().pool;
        let (layout, owned) = (pool.layout(), self.history.readership.partitions.get());
        let copies: usize =
            pool.members().into_iter().map(|member| pool.segment_count(member) as usize).sum();
        let of_fleet = copies / layout.copies as usize / POOL_PARTS;
        let most = (of_fleet * owned / layout.partitions as usize).max(FEWEST_SEGMENTS);
        // A busy partition may use what the worker's others do not, and is the one to give way.
        let is_over = |most| {
            of_others + held.len() > most && held.len() > most / owned && !hooks::sabotaged("H3.bound")
        };
        let of_count = match () {
            () if is_over(2 * most) => Cost::TooMuch,
            () if is_over(most) => Cost::Some,
            () => Cost::Nothing,
        };
        let mut members = Vec::from_iter(held.iter().flat_map(|segment| segment.members()));
        members.sort_unstable();
        members.dedup();
        members.into_iter().map(|member| self.cost_of_room(member)).fold(of_count, Cost::max)
    }
}

#[cfg(test)]
mod tests {
    use tenure_host::now;

    use super::*;
    use crate::Reading;
    use crate::format::place::SegmentCopy;
    use crate::log::history::GRACE;
    use crate::space::testing::with_partition;

    /// Returns the generation of the segment that the reader is in.
    async fn read(partition: &Partition) -> u64 {
        let reading = Reading { reader: 1, cursor: None, kept: None, bytes: 0, most_bytes: 0 };
        partition.read_changes(&reading).await.unwrap();
        partition.log.borrow().end.segment.generation
    }

    #[test]
    fn a_reader_at_work_keeps_a_little_of_a_tight_member_until_that_runs_out() {
        with_partition(async |partition, member| {
            let space = &partition.site.space;
            let unread = Segment::new(read(&partition).await, [SegmentCopy { member, index: 9 }]);
            space.pretend_free_share(member, 0.001);
            assert!(space.room_on(member).is_tight);
            assert_eq!(partition.take_held(&mut vec![unread]), [unread]);
            space.pretend_exhaustion(member);
            assert_eq!(partition.take_held(&mut vec![unread]), []);
        });
    }

    #[test]
    fn a_new_owner_keeps_everything_after_its_reader_has_come_only_while_there_is_plenty_of_room() {
        with_partition(async |partition, member| {
            let (space, victim) =
                (&partition.site.space, Segment::new(7, [SegmentCopy { member, index: 9 }]));
            let keeps_it = |free_share| {
                partition.history.grace_until.set(Some(now() + 100 * GRACE));
                space.pretend_free_share(member, free_share);
                partition.take_held(&mut vec![victim]) == [victim]
            };
            assert!(keeps_it(0.04));
            read(&partition).await;
            assert!(keeps_it(0.5) && !keeps_it(0.04));
        });
    }
}
