//! H3: a reader's **hold** keeps the log from its cursor on from being freed, for as long as that costs writes nothing.

use tenure_host::hooks;
use tenure_pool::MemberId;

use crate::Partition;
use crate::format::place::Segment;

/// The limit for all the holds in a fleet is one in so many of the pool's segments.
const POOL_PARTS: usize = 100;
/// But a worker's is at least this many, so that holds are of use in a small pool.
const FEWEST_SEGMENTS: usize = 64;

/// What a partition's holds cost.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cost {
    Nothing,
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
            room if room.is_ample() || hooks::sabotaged("H3.bound") => Cost::Nothing,
            room if room.is_short() => Cost::TooMuch,
            _ => Cost::Some,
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
        if !held.is_empty() && self.cost(&held, of_others) >= Cost::Some {
            history.trail.borrow_mut().narrow_holds();
            dead.extend(held.extract_if(.., |segment| !self.is_held(segment.generation)));
        }
        while !held.is_empty() && self.cost(&held, of_others) == Cost::TooMuch {
            hooks::probe("history: a hold was ended to make room");
            if history.grace_until.take().is_none() {
                history.trail.borrow_mut().end_hindmost_hold();
            }
            dead.extend(held.extract_if(.., |segment| !self.is_held(segment.generation)));
        }
        history.withheld.set(held.len());
        history.readership.withheld.set(of_others + held.len());
        held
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
