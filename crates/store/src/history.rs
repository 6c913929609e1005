//! The store's part of the history: the time that batches carry (H2), and a confirmed answer for readers (H1).

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{hooks, now};
use tenure_partition::{Changes, Partition, Reading, SavedBatch};
use tenure_pool::PartitionId;

use crate::clock::Origin;
use crate::ownership::{Ownership, Queues};
use crate::{Operation, ScanError, Store};

const CLOCK_PATIENCE: Duration = Duration::from_secs(2);

impl<O: Operation> Ownership<O> {
    /// H12: starts a batch if the next owner would not learn of the readers. Space that is short is kept for clients.
    pub fn renew_stamp(self: &Rc<Self>) {
        let site = &self.shared.site;
        if let Some(partition) = self.serving()
            && partition.lacks_stamp()
            && !(site.is_full() || site.is_tight())
        {
            partition.want_stamp();
            self.start_committing(partition);
        }
    }

    /// For the batch that is about to leave. It is no put.
    #[inline]
    pub fn stage_stamp(&self, queues: &mut Queues<O>) {
        let Some(partition) = self.fenced() else { return };
        let mut origin = None;
        let mut unix_second = || {
            let time = Some(self.shared.clock.time()).filter(|time| !time.is_in_doubt())?;
            origin = Some(Origin { at: now(), unix_ms: time.latest_ms });
            u32::try_from(time.earliest_ms / 1000).ok()
        };
        // C5: no batch leaves a partition that is being given away, but for those that jobs were waiting for.
        let is_wanted = partition.take_wanted_stamp() && self.serving().is_some() && unix_second().is_some();
        if !is_wanted && queues.staged.writes.is_empty() {
            return;
        }
        if let Some(stamp) = partition.next_stamp(|hash, key| queues.flying.find(hash, key), unix_second) {
            queues.staged.write(stamp.hash, &stamp.key, stamp.value);
        }
        // H25: its second, like a deadline, is confirmed before it is sent.
        queues.staged.origin = queues.staged.origin.or(origin.filter(|_| !hooks::sabotaged("H25")));
    }
}

impl<O: Operation> Store<O> {
    /// Also returns a Unix time in ms. Once a page is the last, the reader has every write that was answered before then.
    /// H30: if that is in doubt, the page ends with an empty batch that has no second, so the time bounds none.
    pub async fn read_changes(
        &self,
        id: PartitionId,
        reading: &Reading,
    ) -> Result<(Changes, u64), ScanError> {
        let ownership = self.ownership(id).ok_or(ScanError::NotOwner)?;
        let read = async |partition: &Rc<Partition>| {
            let time = self.clock().confirmed_time(CLOCK_PATIENCE).await?;
            let mut changes = partition.read_changes(reading).await?;
            if let Changes::Page(page) = &mut changes {
                if page.is_last && time.is_in_doubt() && !hooks::sabotaged("H30") {
                    page.batches.push(SavedBatch { unix_second: None, changes: Vec::new() });
                }
                ownership.renew_stamp();
            }
            Ok((changes, time.earliest_ms))
        };
        Ok(self.as_owner(id, read).await?)
    }
}
