//! C25: which members are in this worker's zone. Traffic between zones is slower, and is usually paid for.

use crate::domains::Domains;
use crate::records::domain_of;
use crate::{MemberId, PartitionId, Pool};

impl Pool {
    /// False if no member is in that zone at present. Then none counts as far.
    pub fn set_own_zone(&self, name: &str) -> bool {
        self.0.own_domain.set(Some(domain_of(Some(name), "")));
        self.0.placement.take();
        self.members()
            .into_iter()
            .any(|member| self.placement().domains.is_in(member, domain_of(Some(name), "")))
    }

    /// A checksum of its name, if this worker has been told that.
    pub fn own_zone(&self) -> Option<u32> {
        self.0.own_domain.get()
    }

    /// Whether the partition's segments usually have no copy in this worker's zone.
    pub fn is_far_from(&self, partition: PartitionId) -> bool {
        let is_far = |seat: MemberId| self.member(seat).is_ok_and(|member| member.is_far.get());
        self.0.own_domain.get().is_some()
            && self.seats(partition).into_iter().take(self.layout().copies as usize).all(is_far)
    }

    pub(crate) fn mark_far_members(&self, domains: &Domains) {
        let (members, own) = (self.0.members.borrow(), self.0.own_domain.get());
        let is_near = |member| own.is_some_and(|own| domains.is_in(member, own));
        let has_near = members.values().any(|member| is_near(member.id) && !member.is_lost());
        members.values().for_each(|member| member.is_far.set(has_near && !is_near(member.id)));
    }
}
