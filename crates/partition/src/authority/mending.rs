//! Keeping heirs off a partition while `accept-loss` mends it.
//!
//! The command is not on the board, so the planner takes it for dead at once, and an heir would take a large
//! partition back every time before it had been read. So the root names a lease that nobody can hold, and the
//! command keeps changing the offer word. This is only advice: the root decides, as ever.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use tenure_host::{hooks, now, sleep};
use tenure_pool::{LeaseId, PartitionId};

use crate::format::root::{Claim, Root};
use crate::segments::{RETRY_PAUSE, Segments};
use crate::{Error, Site};

/// In place of a lease's random stamp.
const MENDING: u128 = 1;
const BEAT: Duration = Duration::from_millis(100);
/// A command that has been silent for this long has been interrupted.
const SILENCE: Duration = Duration::from_secs(1);

impl Site {
    /// Seizes the partition for `epoch`, and holds it while `work` runs. That is given the root, and returns it.
    pub(crate) async fn mend(
        &self,
        id: PartitionId,
        old: &Root,
        epoch: u32,
        work: impl AsyncFnOnce(Root) -> Result<Root, Error>,
    ) -> Result<(), Error> {
        let word = self.segments.pool.layout().cells - 1;
        let under = |root: Root, stamp| Root {
            claim: Claim { epoch, owner: Some(LeaseId { word, stamp }) },
            ..root.passed_to(None, false)
        };
        let root = under(*old, MENDING);
        self.seize(id, old, &root).await?;
        let Either::Left((mended, _)) = select(pin!(work(root)), pin!(self.segments.beat(id))).await;
        // S14: the root names a dead lease, and not none, so that the heir outwaits the owner before.
        let mended = mended?;
        match self.segments.swap_root(id, &mended, &under(mended, tenure_host::random())).await {
            Err(Error::Deposed) => Ok(()),
            outcome => outcome,
        }
    }
}

impl Segments {
    async fn beat(&self, id: PartitionId) -> std::convert::Infallible {
        loop {
            sleep(BEAT).await;
            if let Ok(offer) = self.read_offer(id).await {
                _ = self.write_offer(id, &offer, Claim::NONE).await;
            }
        }
    }

    /// Fails if `root` is being mended by a command that still runs.
    pub(super) async fn yield_to_mender(&self, id: PartitionId, root: &Root) -> Result<(), Error> {
        if root.claim.owner.is_none_or(|lease| lease.stamp != MENDING) {
            return Ok(());
        }
        let (first, deadline) = (self.read_offer(id).await?, now() + SILENCE);
        while self.read_root(id).await? == *root {
            if self.read_offer(id).await? != first {
                hooks::probe("authority: an heir yielded to accept-loss");
                return Err(Error::TimedOut("`tenure accept-loss` to mend the partition"));
            }
            if now() >= deadline {
                hooks::probe("authority: accept-loss was interrupted");
                break;
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }
}
