//! One node's part of the [`Shares`].

use std::rc::Rc;

use tenure_pool::PartitionId;

use crate::shares::{NoShares, Phase, Shares};
use crate::view::View;

pub struct Share {
    view: Rc<View>,
    shares: Rc<Shares>,
    /// Clients know a node by this. One that has replaced another answers for it before the plan has noticed.
    address: String,
}

impl Share {
    /// A worker that is not heard may be holding shares that the others have dropped.
    pub(crate) fn of(view: Rc<View>, address: String, is_heard: bool) -> Result<Share, NoShares> {
        match view.plan.shares.clone() {
            Some(shares) if shares.phase == Phase::Broken => Err(NoShares::Broken),
            Some(shares) if shares.phase == Phase::Open && is_heard => Ok(Share { view, shares, address }),
            _ => Err(NoShares::Pending),
        }
    }

    pub fn shares(&self) -> &Shares {
        &self.shares
    }

    pub fn covers(&self, partition: PartitionId) -> bool {
        let run = self.shares.runs.partition_point(|&(first, _)| first <= partition).checked_sub(1);
        let worker = run.and_then(|run| self.view.worker(self.shares.runs[run].1?));
        worker.is_none_or(|worker| worker.identity.address == self.address)
    }
}
