//! What the control plane of one seat still calls. It goes with that control plane.
use tenure_pool::{LeaseId, MemberId, PartitionId, Pool};
pub struct Claim {
    pub epoch: u32,
    pub owner: Option<LeaseId>,
}
pub fn claim_in(bytes: &[u8], partition: PartitionId) -> Option<Claim> {
    let promise = crate::format::seat::Seat::decode(bytes, partition)?.promise;
    Some(Claim { epoch: promise.bid.epoch, owner: promise.lease })
}
pub async fn accept_loss(_: &Pool, _: MemberId) -> Result<(), crate::Error> {
    Err(crate::Error::TimedOut("salvage to be ported to seats"))
}
