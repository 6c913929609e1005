//! Group commit: one journal write and one sync for all the mutations that are waiting.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::try_join;
use smallvec::SmallVec;
use tenure_host::hooks;

use super::Storage;
use super::journal::{HEADER_BYTES, Reach};
use super::superblock::Boundary;
use crate::{Disk, Error, Extent};

/// Without the mark, recovery can tell a damaged batch from a torn one only if another follows it. So when the journal has
/// been idle this long, an empty one is written.
const SEAL_AFTER: Duration = Duration::from_millis(100);

impl Storage {
    pub(super) async fn commit_forever(&self, disk: &impl Disk) -> Result<Infallible, Error> {
        let (mut sealed, mut commit_time) = (true, Duration::ZERO);
        loop {
            // The disk need not rest while the last batch is applied.
            let published = self.publish(self.journal_end.get()).map(Ok);
            try_join(published, self.commit(disk, &mut sealed, &mut commit_time)).await?;
            self.syncing.swap(&self.applying);
        }
    }

    async fn commit(&self, disk: &impl Disk, sealed: &mut bool, time: &mut Duration) -> Result<(), Error> {
        let begun = self.batch_begun.until(|| !self.open.borrow().is_empty());
        let idle = if *sealed {
            begun.await;
            false
        } else {
            tenure_host::timeout(SEAL_AFTER, begun).await.is_none()
        };
        tenure_host::end_of_turn().await;
        self.open.swap(&self.syncing);
        self.allowance.update(|allowance| allowance.next(*time));
        self.progress.notify();
        if hooks::sabotaged("S1") {
            self.syncing.borrow_mut().answer_all(self.synced_count());
        }
        let has_mutations = self.syncing.borrow().has_mutations();
        if has_mutations || idle {
            (*sealed, *time) = (!has_mutations, self.write_batch(disk).await?);
        }
        Ok(())
    }

    /// Only one batch is ever unsynced. Recovery relies on that to tell damage from a torn write. Returns the
    /// time that the disk took.
    async fn write_batch(&self, disk: &impl Disk) -> Result<Duration, Error> {
        let (identity, position) = (self.superblock.borrow().greeting.disk, self.journal_end.get());
        let (buffer, length) = self.syncing.borrow_mut().seal(identity, position);
        let has_room = || {
            let superblock = self.superblock.borrow();
            let limit =
                (superblock.oldest + superblock.ring.bytes).min(superblock.tail.position + self.tail_bytes);
            position + length <= limit
        };
        if !has_room() {
            hooks::probe("memory: the journal was full");
            self.meters.stalls.update(|stalls| stalls + 1);
            self.checkpointed.until(has_room).await;
        }
        let extents: SmallVec<[Extent; 2]> =
            self.superblock.borrow().ring.extents(position..position + length).collect();
        let began = tenure_host::now();
        // D3: nobody hears of a batch until something outside the journal says that it was synced.
        disk.commit(&extents, &buffer, Reach::encode(identity, position + length))
            .await
            .map_err(Error::Disk)?;
        self.journal_end.set(position + length);
        let time = began.elapsed();
        self.meters.note_commit(length, time);
        Ok(time)
    }

    /// S1: a mutation becomes visible, all at once, only after its sync; and is answered only then. Reads go on
    /// between the slices, and see a prefix of the batch.
    async fn publish(&self, end: u64) {
        let (mut applied_bytes, mut work) = (0, self.long_work().keeping_up());
        while !self.apply_slice(&mut applied_bytes, work.left_bytes) {
            hooks::probe("memory: a batch was applied in slices");
            work.next_slice().await;
        }
        let applied_to = self.applied.get().position + applied_bytes as u64;
        assert!(applied_to <= end, "S1: only what is synced becomes visible");
        self.applied.set(Boundary { position: end, count: self.synced_count() });
        let mut batch = self.applying.borrow_mut();
        batch.answer_all(self.synced_count());
        batch.clear();
        self.write_back_due.notify();
    }

    /// True once the batch has all been applied.
    fn apply_slice(&self, applied_bytes: &mut usize, slice_bytes: usize) -> bool {
        let (batch, mut image, mut work_bytes) = (self.applying.borrow(), self.image.borrow_mut(), 0);
        let (mut index, body) = (self.index.borrow_mut(), self.applied.get().position + HEADER_BYTES as u64);
        let view = image.view().clone();
        batch.mutations_from(*applied_bytes).all(|mutation| {
            if work_bytes >= slice_bytes {
                return false;
            }
            let position = body + *applied_bytes as u64;
            view.change(&mutation.range, self.synced_count() + 1, || {
                work_bytes += match mutation.is_placed {
                    true => self.apply_placement(&mut image, &mutation, position),
                    false => image.apply(&mutation, position),
                };
            });
            index.note(position, &mutation);
            *applied_bytes += mutation.encoded_bytes();
            self.synced_count.update(|count| count + 1);
            true
        })
    }
}
