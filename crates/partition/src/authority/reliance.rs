//! M14: whether an owner needs a memory node that it does not hear. Only then can an heir be better placed.

use std::collections::BTreeSet;

use tenure_pool::{Lane, Lease, MemberId, PartitionId, Pool};

use super::Authority;
use crate::format::place::Segment;
use crate::{Partition, Site};

impl Partition {
    /// False if the members that this worker hears have two of its seats, a pair to write to, and a good copy of
    /// everything. Whatever it waits for then, such as room or a checkpoint, an heir would wait for too.
    pub fn needs_unheard_member(&self) -> bool {
        let (segments, authority) = (self.segments(), &self.authority);
        let (heard, index, log) = (heard_members(&segments.pool), self.index.borrow(), self.log.borrow());
        let (seats, is_heard) = (authority.confirmers(), |member| heard.contains(&member));
        let will_confirm =
            |lease: &Lease| Authority::is_in_reach(lease) || is_renewable(&segments.pool, lease);
        let seats = seats.iter().filter(|lease| will_confirm(lease) && is_heard(lease.member()));
        let is_readable = |segment: Segment| {
            let (members, lack) = (segment.members(), segments.bad_copies.lack(self.id, segment));
            members.iter().any(|&member| is_heard(member) && !lack.may_be_on(member))
                || members.into_iter().all(is_heard)
        };
        seats.count() < segments.pool.majority()
            || !self.site.space.has_pair_among(heard.iter().copied())
            || !index.checkpoint.segments().chain(log.chain.segments()).all(is_readable)
    }
}

impl Site {
    /// The same for a partition that is still loading, whose segments may be on any members.
    pub fn may_need_unheard_member(&self, id: PartitionId) -> bool {
        let pool = &self.segments.pool;
        let (members, heard) = (pool.members(), heard_members(pool));
        let unheard = Vec::from_iter(members.iter().copied().filter(|member| !heard.contains(member)));
        let may_have_all_copies = match pool.layout().copies {
            1 => !unheard.is_empty(),
            _ => pool.least_sharing(unheard) == pool.least_sharing(members),
        };
        may_have_all_copies
            || pool.seats(id).iter().filter(|&seat| heard.contains(seat)).count() < pool.majority()
    }
}

/// C5: an heir of any other partition revokes the lease. The owner names a new one there, and needs no other seat for that.
fn is_renewable(pool: &Pool, lease: &Lease) -> bool {
    pool.live_link(lease.member(), Lane::Request).is_some_and(|link| link.greeting().boot == lease.boot())
}

fn heard_members(pool: &Pool) -> BTreeSet<MemberId> {
    let is_heard = |&member: &MemberId| {
        !pool.is_silent(member) && !pool.is_out_of_service(member) && pool.failure(member).is_none()
    };
    pool.members().into_iter().filter(is_heard).collect()
}
