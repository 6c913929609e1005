//! Records what write-back has done, so that the journal can be reused.
//!
//! A checkpoint syncs the image, and stores the block map, then the index, then the superblock. Nothing rests on the map
//! or the index until the superblock is stored.

use tenure_host::hooks;

use super::Storage;
use crate::{Area, Disk, Error};

impl Storage {
    pub(super) fn tail_length(&self) -> u64 {
        self.applied.get().position - self.superblock.borrow().tail.position
    }

    /// The image file, once it is synced, has all that is needed of the journal before this.
    fn oldest_needed(&self) -> u64 {
        let oldest_dirty = self.image().backlog.oldest().map_or(u64::MAX, |(since, _)| since);
        oldest_dirty.min(self.loading.oldest_needed()).min(self.applied.get().position)
    }

    pub(super) fn is_checkpoint_due(&self) -> bool {
        let (oldest, index, superblock) =
            (self.oldest_needed(), self.index.borrow(), self.superblock.borrow());
        let tail = superblock.tail.position;
        let can_list = || index.has_room_for(&(oldest..self.applied.get().position));
        let should_list = self.tail_length() >= self.tail_bytes / 4
            || oldest - superblock.oldest >= self.tail_bytes / 4
            || self.tail_length() > 0 && index.is_update_due();
        // If the tail does not fit in the index, a checkpoint first has to free some pages.
        should_list && (can_list() || index.has_expired(oldest.min(tail)))
    }

    /// Write-back must have nothing in flight.
    pub(super) async fn checkpoint(&self, disk: &impl Disk) -> Result<(), Error> {
        let mut next = self.superblock.borrow().clone();
        let (oldest, applied) = (self.oldest_needed(), self.applied.get());
        let listing = self.index.borrow_mut().take_update(oldest..applied.position)?;
        if listing.is_some() {
            next.tail = applied;
        } else {
            hooks::probe("memory: the journal's index was full");
        }
        next.oldest = oldest.min(next.tail.position);
        self.index.borrow_mut().expire(next.oldest);
        (next.index_pages, next.journal_reaches) = (self.index.borrow().pages(), self.journal_end.get());

        let map = self.block_map.borrow_mut().take_update()?;
        // S1: the map may name a block, and the journal be reused, only once the file has that block for good.
        disk.sync(Area::Image).await.map_err(Error::Disk)?;
        map.store(disk, 0).await?;
        if let Some(listing) = listing {
            listing.store(disk).await?;
        }
        next.store(disk, 0).await?;
        self.superblock.replace(next);
        self.checkpointed.notify();
        hooks::probe("memory: moved the checkpoint");
        Ok(())
    }
}
