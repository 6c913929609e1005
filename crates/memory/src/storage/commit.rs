//! Group commit: one journal write and one sync for all the mutations that are waiting.

use std::convert::Infallible;
use std::time::Duration;

use smallvec::SmallVec;
use tenure_host::hooks;

use super::superblock::Checkpoint;
use super::{Storage, journal};
use crate::{Area, Disk, Error, Extent};

/// Recovery can tell a damaged batch from a torn one only if another follows it. So when the journal has been
/// idle this long, an empty one is written.
const SEAL_AFTER: Duration = Duration::from_millis(100);

impl Storage {
    pub(super) async fn commit_forever(&self, disk: &impl Disk) -> Result<Infallible, Error> {
        let mut sealed = true;
        loop {
            let opened = self.batch_grew.until(|| !self.open.borrow().is_empty());
            let idle = if sealed {
                opened.await;
                false
            } else {
                tenure_host::timeout(SEAL_AFTER, opened).await.is_none()
            };
            self.spacing.wait(&self.batch_grew, || self.open.borrow().is_ample()).await;
            tenure_host::end_of_turn().await;
            self.open.swap(&self.syncing);
            self.progress.notify();
            if hooks::sabotaged("S1") {
                self.syncing.borrow_mut().answer_all(self.synced_count());
            }
            let has_mutations = self.syncing.borrow().has_mutations();
            if has_mutations || idle {
                self.write_batch(disk).await?;
                sealed = !has_mutations;
            }
            self.publish().await;
        }
    }

    /// Only one batch is ever unsynced. Recovery relies on that to tell damage from a torn write.
    async fn write_batch(&self, disk: &impl Disk) -> Result<(), Error> {
        let position = self.journal_end.get();
        let (buffer, length) =
            self.syncing.borrow_mut().seal(self.superblock.borrow().greeting.disk, position);
        let has_room =
            || position + length - self.superblock.borrow().checkpoint.position <= self.journal_bytes;
        if !has_room() {
            hooks::probe("memory: the journal was full");
            self.checkpointed.until(has_room).await;
        }
        let extents: SmallVec<[Extent; 2]> = journal::extents(self.journal_bytes, position, length).collect();
        disk.write(Area::Journal, &extents, &buffer).await.map_err(Error::Disk)?;
        self.journal_end.set(position + length);
        Ok(())
    }

    /// S1: a mutation becomes visible, all at once, only after its sync; and is answered only then. Reads go on
    /// between the slices, and see a prefix of the batch.
    async fn publish(&self) {
        let mut applied_bytes = 0;
        while !self.apply_slice(&mut applied_bytes) {
            hooks::probe("memory: a batch was applied in slices");
            tenure_host::next_turn().await;
        }
        self.applied.set(Checkpoint { position: self.journal_end.get(), count: self.synced_count() });
        let mut batch = self.syncing.borrow_mut();
        batch.answer_all(self.synced_count());
        batch.clear();
        if self.is_write_back_due() {
            self.write_back_due.notify();
        }
    }

    /// True once the batch has all been applied.
    fn apply_slice(&self, applied_bytes: &mut usize) -> bool {
        let (batch, mut image, mut work_bytes) = (self.syncing.borrow(), self.image.borrow_mut(), 0);
        batch.mutations_from(*applied_bytes).all(|mutation| {
            if work_bytes >= self.slice_bytes() {
                return false;
            }
            work_bytes += image.apply(&mutation);
            *applied_bytes += mutation.encoded_bytes();
            self.synced_count.update(|count| count + 1);
            true
        })
    }
}
