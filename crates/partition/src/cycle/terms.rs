//! How hard, and in which way, the segments on one pair of memory nodes are cleaned.
//!
//! No partition has a quota. Each sets its bar by how full it measures the memory node to be, so all of
//! them settle at the same bar, and garbage stays where it is dearest to remove.

use tenure_host::hooks;
use tenure_pool::{Health, MemberId, Members};

use crate::Partition;

/// With this much, only segments that are almost dead are cleaned.
pub(crate) const RELAXED_HEADROOM: f32 = 0.12;
/// With this little, any garbage is. It is above the share at which puts are held back, so that they do not
/// wait for a cleaner that is still passing victims over.
const DESPERATE_HEADROOM: f32 = 0.03;
/// With more free, victims that have a copy out of reach wait for it. Most are back before their room is needed.
const LOW_FREE_SHARE: f32 = 0.06;
const HEADROOM_PER_GROWTH: f32 = 3.0;
const LEAST_LIVE_BAR: f32 = 0.04;
pub(super) const MOST_LIVE_BAR: f32 = 0.93;

pub(super) struct Terms {
    /// The member that needs the room. A victim is one of its segments.
    pub member: MemberId,
    /// C21: whether that member's copies are folded. Otherwise the survivors get two new copies.
    pub folds: bool,
    headroom: f32,
    pub is_tight: bool,
    pub is_starved: bool,
}

impl Terms {
    /// The least garbage per live byte that is worth cleaning, for a cycle that would otherwise leave its partition larger by
    /// the share `growth`. It is judged as if all partitions grew so. By the present headroom alone they would all clean
    /// nothing until space was tight, and then all at once.
    pub fn bar(&self, growth: f32) -> f32 {
        let foreseen = if self.folds {
            0.0
        } else {
            (growth * HEADROOM_PER_GROWTH).clamp(0.0, RELAXED_HEADROOM - DESPERATE_HEADROOM)
        };
        let live = ((RELAXED_HEADROOM - self.headroom + foreseen) / (RELAXED_HEADROOM - DESPERATE_HEADROOM))
            .clamp(LEAST_LIVE_BAR, MOST_LIVE_BAR);
        (1.0 - live) / live
    }
}

impl Partition {
    /// For the segments on `pair`, or for those there that `are_folded` on either side. `None` if they must wait.
    pub(super) fn terms(&self, pair: &[MemberId], are_folded: bool) -> Option<Terms> {
        let (space, pool) = (&self.site.space, &self.segments().pool);
        // Puts wait for cycles, so a cycle waits for a member that lags only when they need the room there.
        let takes_part = |&member: &MemberId| {
            pool.health(member) == Health::Sound
                || space.is_worth_a_wait(member) && space.check_choice(self.id, pair).is_ok()
                || hooks::sabotaged("C11.waits")
        };
        let mut members = Members::from_iter(pair.iter().copied().filter(takes_part));
        members.sort_by_key(|&member| {
            let room = space.room_on(member);
            (!room.is_starved, room.headroom.to_bits())
        });
        let (&member, others) = members.split_first()?;
        let (room, free) = (space.room_on(member), space.free_share(member));
        let is_starved = room.is_starved;
        // C11: a failure copies no value to another member.
        let absent = pair.iter().copied().find(|other| !members.contains(other));
        let can_wait = |absent| match pool.is_out_of_service(absent) {
            true => free >= LOW_FREE_SHARE,
            false => !room.is_tight,
        };
        if absent.is_some_and(can_wait) && !is_starved {
            return None;
        }
        // Once copies are folded, emptying a segment of one member may free nothing on the other.
        let folds = absent.is_some()
            || others
                .iter()
                .any(|&other| are_folded && space.room_on(other).is_starved || hooks::provoke("cycle: fold"));
        let headroom = if room.is_held { 0.0 } else { room.headroom };
        let is_tight = space.room(&members).is_tight;
        (!folds || space.is_fit(member)).then_some(Terms { member, folds, headroom, is_tight, is_starved })
    }
}
