//! C13: knowing which segments lack their second copy, and giving them one.
//!
//! The owner `check`s its copies on each memory node that has restarted, and records the outcome in its root, where a
//! `survey` finds it. While an operator's `repair` runs, owners also do a `reading` of all their copies, and the segments
//! that lack one, or have both in one place, are the cleaner's victims. A `caretaker` goes on where the command left off.

mod absence;
mod caretaker;
mod check;
mod departure;
mod evening;
mod exposure;
mod goal;
mod pace;
mod parting;
mod partners;
mod reading;
mod repair;
mod returning;
mod survey;

use std::collections::BTreeSet;

use tenure_host::hooks;
use tenure_pool::{MemberId, Pool};

pub use self::caretaker::{Need, keep_orders};
pub(crate) use self::check::Checks;
pub(crate) use self::departure::recover;
pub use self::departure::{
    declare_lost, drain, drain_together, insist_on_room_after_moves, insist_on_room_at, replace_empty_disks,
};
pub use self::exposure::{capacity_without_a_zone, exposed_bytes, zone_warning};
pub(crate) use self::pace::{Pace, Service};
pub(crate) use self::parting::is_parting;
pub use self::partners::give_up_last_writes;
pub use self::repair::{Progress, RepairError, cancel_repair, repair};
pub use self::returning::is_dispensable;
pub use self::survey::{Wholeness, survey};
use crate::Partition;
use crate::format::place::Segment;
use crate::format::root::Lack;

/// Whether what the member held is known to be gone, or to be out of reach until an operator acts.
fn is_gone(pool: &Pool, member: MemberId) -> bool {
    pool.is_lost(member) || pool.failure(member).is_some_and(|failure| failure.is_permanent())
}

/// Stands for the boots in which members were checked, for those that are gone, and for the departures that had been
/// heard of. Never zero.
fn hash_of_boots(boots: impl Iterator<Item = (MemberId, Option<u128>)>, pool: &Pool) -> u64 {
    let encode =
        |(member, boot): (MemberId, Option<u128>)| (boot.unwrap_or(0) ^ u128::from(member.0)).to_le_bytes();
    let departures = if hooks::sabotaged("C13.unheard") { 0 } else { pool.departures().into() };
    xxhash_rust::xxh3::xxh3_64_with_seed(&boots.flat_map(encode).collect::<Vec<u8>>(), departures).max(1)
}

impl Partition {
    /// Each once.
    fn segments_in_use(&self) -> BTreeSet<Segment> {
        let (index, log) = (self.index.borrow(), self.log.borrow());
        index
            .checkpoint
            .segments()
            .chain(log.chain.segments())
            .filter(|segment| !segment.copies().is_empty())
            .collect()
    }

    fn lack_of(&self, segment: Segment) -> Lack {
        let (segments, pool) = (self.segments(), &self.segments().pool);
        if segment.copies().len() < pool.layout().copies as usize {
            return Lack::Several;
        }
        let gone = segment.members().into_iter().filter(|&member| is_gone(pool, member));
        gone.map(Lack::On).fold(segments.bad_copies.lack(self.id, segment), Lack::and)
    }

    /// Whether repair should move the segment's records now. A disk that is only refused may yet be brought back.
    pub(crate) fn needs_repair(&self, segment: Segment) -> bool {
        let (segments, pool) = (self.segments(), &self.segments().pool);
        pool.is_repair_wanted()
            && !segment.copies().is_empty()
            && (segment.copies().len() < pool.layout().copies as usize
                || segments.bad_copies.find(self.id, segment).is_some()
                || segment.copies().iter().any(|copy| !pool.is_active(copy.member))
                || self.site.space.can_separate(&segment.members())
                || self.site.space.evener_pair(self.id, &segment.members()).is_some())
    }

    /// Whether a cycle would give some segment its second copy. Every partition of every worker is asked often during a
    /// repair, so the segments are looked at only once a check has recorded a reason.
    pub fn is_repair_due(&self) -> bool {
        let has_reason = || {
            let check = self.authority.root().check;
            check.lack != Lack::None
                || check.colocated_segments > 0
                || self.segments().pool.is_evening_wanted()
                || check.members().any(|member| !self.segments().pool.is_active(member))
        };
        self.site.may_repair() && has_reason() && {
            let (index, log) = (self.index.borrow(), self.log.borrow());
            let is_due =
                |segment| self.needs_repair(segment) && !self.cleaner.borrow().was_left_behind(segment);
            index.checkpoint.segments().chain(log.chain.segments()).any(is_due)
        }
    }

    /// As its root has it.
    pub fn single_copy_bytes(&self) -> u64 {
        self.authority.root().check.single_copy_bytes
    }

    /// Whether any one memory node could be stopped now without stopping this partition.
    pub fn can_spare_a_node(&self) -> bool {
        let pool = &self.segments().pool;
        let check = self.authority.root().check;
        self.authority.has_spare_seat()
            && check.single_copy_bytes == 0
            && check.is_current(|member| pool.boot(member), pool)
    }
}
