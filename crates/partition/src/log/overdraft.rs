//! C48: a part of each reserve is for deletes alone, so a full pool can be emptied whatever has taken the rest.
//!
//! A value that has shrunk may never repay its loan. Tombstones die with the next checkpoint, so the cycle that gives up
//! some of its room to them gets it back.

use std::time::Duration;

use tenure_host::{Instant, hooks, now};
use tenure_pool::Health;

use super::Write;
use crate::space::{Claimed, Purpose};
use crate::{Error, Partition};

/// For other loans to be repaid. An overdraft makes cycles smaller, and most shortages end without one.
const PATIENCE: Duration = Duration::from_millis(200);

impl Partition {
    /// Whether these are tombstones, with no more than the receipts and marks that keep track of them.
    pub(super) fn may_overdraw(&self, writes: &[Write]) -> bool {
        let values = writes.iter().filter_map(|write| Some((write.hash, write.value.as_ref()?.bytes.len())));
        values.clone().all(|(hash, _)| hash.is_hidden)
            && values.map(|(_, bytes)| bytes).sum::<usize>() <= self.segments().geometry.segment_bytes
            && writes.iter().any(|write| write.value.is_none())
            && !hooks::sabotaged("C48")
    }

    pub(super) async fn claim_for_batch(
        &self,
        (purpose, may_overdraw): (Purpose, bool),
        count: usize,
        deadline: Instant,
    ) -> Result<Vec<Claimed>, Error> {
        let (space, may_overdraw) = (&self.site.space, may_overdraw && self.can_repay_in_kind());
        let first_deadline = if may_overdraw { deadline.min(now() + PATIENCE) } else { deadline };
        let mut claimed = space.claim_for_log(self.claimant(), purpose, count, first_deadline).await;
        let overdraws = may_overdraw && claimed.is_err();
        if overdraws {
            hooks::probe("space: deletes asked for an overdraft");
            claimed = space.overdraw(self.claimant(), count, self.index_segments(0), deadline).await;
        }
        claimed.inspect(|_| self.log.borrow_mut().is_overdrawn = overdraws)
    }

    /// An index that has to leave a member frees nothing where it goes, so its cycle needs a whole bundle to be left.
    fn can_repay_in_kind(&self) -> bool {
        let (pool, index) = (&self.segments().pool, self.index.borrow());
        let mut members = index.checkpoint.own_records().flat_map(|page| page.segment.members());
        members.all(|member| pool.health(member) == Health::Sound)
    }
}
