//! Group commit: one journal write and one sync for all the mutations that are waiting.

use std::convert::Infallible;
use std::time::Duration;

use smallvec::SmallVec;
use tenure_host::hooks;

use super::{Storage, journal};
use crate::{Area, Disk, Error, Extent};

/// Recovery can tell a damaged batch from a torn one only if another follows it. So when the journal has been
/// idle this long, an empty one is written.
const SEAL_AFTER: Duration = Duration::from_millis(100);

impl Storage {
    pub(super) async fn commit_forever(&self, disk: &impl Disk) -> Result<Infallible, Error> {
        let mut sealed = true;
        loop {
            let opened = self.batch_opened.until(|| !self.open.borrow().is_empty());
            let idle = if sealed {
                opened.await;
                false
            } else {
                tenure_host::timeout(SEAL_AFTER, opened).await.is_none()
            };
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
            self.publish();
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

    /// S1: a batch becomes visible, all at once, only after its sync; and is answered only then.
    fn publish(&self) {
        let (mut batch, mut image) = (self.syncing.borrow_mut(), self.image.borrow_mut());
        let applied = batch.mutations().map(|mutation| image.apply(&mutation)).count();
        drop(image);
        self.synced_count.update(|count| count + applied as u64);
        batch.answer_all(self.synced_count());
        batch.clear();
        if self.is_write_back_due() {
            self.write_back_due.notify();
        }
    }
}
