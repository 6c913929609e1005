//! Records what write-back has done, so that the journal can be reused; and lengthens a journal that is too short.
//!
//! A checkpoint stores the block map, then the index, then the superblock. Nothing rests on the first two until the
//! last is stored.

use std::time::Duration;

use tenure_host::hooks;

use super::Storage;
use super::journal::Ring;
use super::superblock::Superblock;
use crate::{Area, BLOCK_BYTES, Disk, Error};

/// Growth saves a third of the bytes that go to the disk, and gave half as many pure writes again in the median. It is off
/// because it doubled the p99 of mixed traffic on a virtual disk. Turn it on for disks that are as quick over gigabytes as over
/// megabytes: see journal/writing-once.md. Tests keep it on.
const JOURNAL_GROWS: bool = cfg!(test) || hooks::ENABLED;
/// The index could not list much more.
const LONGEST_JOURNAL: u64 = 16 << 30;
/// Each step is taken up only at the end of a lap, in which every byte has gone to the disk twice.
const GROWTH_FACTOR: u64 = 8;
const GROWTH_RETRY: Duration = Duration::from_secs(60);

impl Storage {
    pub(super) fn tail_length(&self) -> u64 {
        self.applied.get().position - self.superblock.borrow().tail.position
    }

    /// The image file, once write-back's last piece is synced, has all that is needed of the journal before this.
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
        map.store(disk, 0).await?;
        if let Some(listing) = listing {
            listing.store(disk).await?;
        }
        self.take_up_growth(&mut next, disk.length(Area::Journal));
        next.store(disk, 0).await?;
        self.superblock.replace(next);
        self.fence.set(u64::MAX);
        self.checkpointed.notify();
        hooks::probe("memory: moved the checkpoint");
        Ok(())
    }

    /// The ring can be lengthened only while all that matters of it lies in one lap, whose offsets then stay the same.
    fn take_up_growth(&self, next: &mut Superblock, area_bytes: u64) {
        let longer = Ring { origin: next.ring.lap(next.tail.position).start, bytes: area_bytes };
        let lap_end = longer.origin + next.ring.bytes;
        let is_in_one_lap = longer.origin <= next.oldest
            && longer.origin + next.lookback_bytes() <= next.tail.position
            && self.journal_claimed.get() <= lap_end;
        if longer.bytes > next.ring.bytes && is_in_one_lap {
            hooks::probe("memory: the journal grew");
            tracing::info!(bytes = longer.bytes, "the journal has grown");
            self.fence.set(lap_end);
            next.ring = longer;
        }
    }

    /// Write-back has had to hurry over this much.
    pub(super) fn note_haste(&self, bytes: usize) {
        self.hurried_bytes.update(|hurried| hurried + bytes as u64);
        self.hurried.notify();
    }

    pub(super) async fn grow_when_hurried(&self, disk: &impl Disk) -> Result<(), Error> {
        // A segment is reused after about one array's worth of writes.
        let longest = (self.size * 3 / 2).min(LONGEST_JOURNAL).next_multiple_of(BLOCK_BYTES as u64);
        while JOURNAL_GROWS && disk.length(Area::Journal) < longest {
            let length = disk.length(Area::Journal);
            self.checkpointed.until(|| self.superblock.borrow().ring.bytes == length).await;
            self.hurried_bytes.set(0);
            let is_too_short = || self.hurried_bytes.get() >= self.tail_bytes.max(length / GROWTH_FACTOR);
            self.hurried.until(|| is_too_short() || hooks::provoke("memory: grow the journal")).await;
            if let Err(cause) = disk.lengthen(Area::Journal, longest.min(GROWTH_FACTOR * length)).await {
                tracing::warn!(%cause, "the journal cannot grow, so more of what is written goes to the disk twice");
                tenure_host::sleep(GROWTH_RETRY).await;
            }
        }
        Ok(())
    }
}
