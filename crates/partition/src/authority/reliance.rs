//! Whether an owner needs a memory node that it does not hear. Only then can an heir be better placed.

use std::collections::BTreeSet;

use tenure_pool::{MemberId, Pool};

use super::Authority;
use crate::Partition;
use crate::format::place::Segment;

impl Partition {
    /// False if the members that this worker hears have two of its seats, a pair to write to, and a good copy of
    /// everything. Whatever it waits for then, such as room or a checkpoint, an heir would wait for too.
    pub fn needs_unheard_member(&self) -> bool {
        let (segments, authority) = (self.segments(), &self.authority);
        let (heard, index, log) = (heard_members(&segments.pool), self.index.borrow(), self.log.borrow());
        let (seats, is_heard) = (authority.confirmers(), |member| heard.contains(&member));
        let seats = seats.iter().filter(|lease| Authority::is_in_reach(lease) && is_heard(lease.member()));
        let is_readable = |segment: Segment| {
            let (members, lack) = (segment.members(), segments.bad_copies.lack(self.id, segment));
            members.iter().any(|&member| is_heard(member) && !lack.may_be_on(member))
                || members.into_iter().all(is_heard)
        };
        seats.count() < segments.pool.majority()
            || !authority.may_send()
            || !self.site.space.has_pair_among(heard.iter().copied())
            || !index.checkpoint.segments().chain(log.chain.segments()).all(is_readable)
    }
}

fn heard_members(pool: &Pool) -> BTreeSet<MemberId> {
    let is_heard = |&member: &MemberId| {
        !pool.is_silent(member) && !pool.is_out_of_service(member) && pool.failure(member).is_none()
    };
    pool.members().into_iter().filter(is_heard).collect()
}
