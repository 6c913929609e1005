//! A stand-in until salvage knows of seats.
use tenure_pool::{MemberId, Pool};
pub async fn accept_loss(_: &Pool, _: MemberId) -> Result<(), crate::Error> {
    Err(crate::Error::TimedOut("salvage to be ported to seats"))
}
