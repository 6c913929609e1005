//! What the control plane of one seat still calls. It goes with that control plane.
use crate::{Leases, MemberId, PartitionId, Pool};
pub const ROOT_BYTES: u32 = crate::SEAT_BYTES;
impl Pool {
    pub fn home(&self, partition: PartitionId) -> MemberId {
        self.seats(partition)[0]
    }
    pub fn homed_on(&self, member: MemberId) -> Vec<PartitionId> {
        self.seated_on(member).into_iter().filter(|&partition| self.home(partition) == member).collect()
    }
    pub fn root_address(&self, partition: PartitionId) -> u64 {
        self.layout().seat_address(&Vec::from_iter(0..self.layout().seat_pages()), partition)
    }
}
impl Leases {
    pub fn takeover_wait(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }
    pub fn give_up_if_lapsed(&self, _: MemberId) {}
}
impl crate::Lane {
    #[allow(non_upper_case_globals)]
    pub const Lease: crate::Lane = crate::Lane::Request;
}
