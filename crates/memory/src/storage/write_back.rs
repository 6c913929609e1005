//! Copies dirty blocks to the image file, oldest first and as late as it can.
//!
//! While the journal has room it only trickles. That keeps the journal of a quiet node short, and lets a busy node's
//! blocks be replaced before their turn comes. As the journal fills it copies one short piece after another, which commits
//! hardly notice, and long pieces only if those do not keep up.
//!
//! A block may be copied in a later state than the checkpoint's, or be torn by a crash. Both are harmless:
//! the bytes that differ are exactly those that replaying the journal overwrites.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tenure_host::{Instant, hooks, now, timeout};

use super::image::BLANKING_WORK_BYTES;
use super::{CHUNK_BYTES, Storage, add_block, chunk_offset, chunk_range};
use crate::pages::is_zero;
use crate::{Area, BLOCK_BYTES, Disk, Error, Extent, Pages};

/// The trickle and the commits together write as much as the longest tail in this time: 32 MiB a second on most nodes.
const TRICKLE_TIME: Duration = Duration::from_secs(2);
/// A piece is about a slice, which a commit hardly notices. It is longer only if that much is overdue.
const SLICES_PER_LONGEST_PIECE: usize = 16;

impl Storage {
    pub(super) async fn write_back_forever(&self, disk: &impl Disk) -> Result<Infallible, Error> {
        let longest_piece = (SLICES_PER_LONGEST_PIECE * self.slice_bytes()).next_multiple_of(CHUNK_BYTES);
        let mut buffer = Arc::new(Pages::zeroed(longest_piece + CHUNK_BYTES)?);
        let (mut next_drop, mut dropped_at) = (Instant::default(), self.applied.get().position);
        loop {
            if self.is_checkpoint_due() {
                self.write_crowded(disk, &mut buffer).await?;
                self.checkpoint(disk).await?;
            }
            if self.must_raise_version() {
                self.raise_version(disk).await?;
            }
            let (due, overdue) = (self.due_before(), self.overdue_before());
            let ripe = self.ripe_before().max(due);
            if self.oldest_before(due).is_some() || now() >= next_drop && self.oldest_before(ripe).is_some() {
                // Both positions are fixed, so a chunk that changes meanwhile does not come twice.
                let next = |work_bytes| {
                    self.oldest_before(if work_bytes < self.slice_bytes() { ripe } else { overdue })
                };
                let (began, work_bytes) = (now(), self.write_piece(disk, &mut buffer, next).await?);
                let position = self.applied.get().position;
                let journaled =
                    (position - std::mem::replace(&mut dropped_at, position)).min(self.tail_bytes);
                let share = (work_bytes as u64 + journaled) as f64 / self.tail_bytes as f64;
                next_drop = began + TRICKLE_TIME.mul_f64(share);
            } else if self.oldest_before(ripe).is_some() {
                hooks::probe("memory: write-back took its time");
                timeout(next_drop - now(), self.write_back_due.until(|| self.is_write_back_urgent())).await;
            } else {
                let has_work =
                    || self.is_write_back_urgent() || self.oldest_before(self.ripe_before()).is_some();
                self.write_back_due.until(has_work).await;
            }
        }
    }

    fn is_write_back_urgent(&self) -> bool {
        self.must_raise_version()
            || self.is_checkpoint_due()
            || self.oldest_before(self.due_before()).is_some()
    }

    pub(super) fn is_trickle_behind(&self) -> bool {
        self.oldest_before(self.ripe_before().saturating_sub(self.ripe_age())).is_some()
    }

    /// Younger blocks are likely to be appended to.
    fn ripe_age(&self) -> u64 {
        (self.journal_bytes() / 8).min(2 * self.tail_bytes)
    }

    fn ripe_before(&self) -> u64 {
        self.applied.get().position.saturating_sub(self.ripe_age())
    }

    fn due_before(&self) -> u64 {
        self.horizon(self.journal_bytes() / 8)
    }

    fn overdue_before(&self) -> u64 {
        self.horizon(0)
    }

    /// What must go so that the index has room, and the journal has `margin` beyond the longest batch and what is freed
    /// but awaits a checkpoint.
    fn horizon(&self, margin: u64) -> u64 {
        let (end, length) = (self.applied.get().position, self.journal_bytes());
        let room = (self.tail_bytes * 3 / 4).max(length / 8) + margin;
        (end + room).saturating_sub(length).max(self.index.borrow().horizon()).min(end)
    }

    /// Never one that is still being loaded.
    fn oldest_before(&self, position: u64) -> Option<usize> {
        let (since, chunk) = self.image().backlog.oldest()?;
        (since < position.min(self.loading.oldest_needed())).then_some(chunk)
    }

    /// Keeps every chunk quick to load.
    async fn write_crowded(&self, disk: &impl Disk, buffer: &mut Arc<Pages>) -> Result<(), Error> {
        let mut crowded = self.image().backlog.take_crowded();
        crowded.retain(|&chunk| self.is_loaded(&chunk_range(chunk)));
        while !crowded.is_empty() {
            hooks::probe("memory: wrote back a crowded chunk");
            let is_late = self.tail_length() >= self.tail_bytes / 2;
            let next =
                |work_bytes| (is_late || work_bytes < self.slice_bytes()).then(|| crowded.pop_first())?;
            self.write_piece(disk, buffer, next).await?;
        }
        Ok(())
    }

    /// Writes the chunks that `next` names, given the work so far, until the buffer is full. Returns the work done, as
    /// bytes copied. Only the next checkpoint syncs them: a sync of the image may commit the file system's own
    /// journal, which holds up the node's commits.
    async fn write_piece(
        &self,
        disk: &impl Disk,
        buffer: &mut Arc<Pages>,
        mut next: impl FnMut(usize) -> Option<usize>,
    ) -> Result<usize, Error> {
        let piece = Arc::get_mut(buffer).expect("the disk has finished with the last piece");
        let (mut piece, mut work_bytes) = (Piece { buffer: piece, filled: 0, extents: Vec::new() }, 0);
        let mut work = self.long_work().keeping_up();
        while work_bytes + CHUNK_BYTES <= piece.buffer.len()
            && let Some(chunk) = next(work_bytes)
        {
            // D2: its lead is in flight. No other begins meanwhile.
            if self.placing.leading.borrow().contains(&chunk) && !hooks::sabotaged("D2.lead") {
                hooks::probe("memory: write-back waited for a lead");
                self.writing_back.borrow_mut().push(chunk);
                self.progress.until(|| !self.placing.leading.borrow().contains(&chunk)).await;
            }
            let (filled, gathered) = (piece.filled, self.gather(chunk, &mut piece));
            self.writing_back.borrow_mut().extend((piece.filled > filled).then_some(chunk));
            work_bytes += gathered;
            work.add(gathered).await;
        }
        self.meters.write_back_bytes.update(|total| total + piece.filled as u64);
        let extents = piece.extents;
        if !extents.is_empty() {
            disk.write_unsynced(Area::Image, &extents, buffer).await.map_err(Error::Disk)?;
        }
        self.writing_back.borrow_mut().clear();
        Ok(work_bytes)
    }

    /// Cleans a chunk, and copies those of its dirty blocks that have content into `piece`.
    fn gather(&self, chunk: usize, piece: &mut Piece<'_>) -> usize {
        assert!(self.is_loaded(&chunk_range(chunk)), "the mark would hide the rest of the chunk's replay");
        let (mut image, mut block_map) = (self.image(), self.block_map.borrow_mut());
        let (mut stored, mut work_bytes) = (block_map.get(chunk), 0);
        for (index, block) in image.clean(chunk) {
            work_bytes += block.map_or(BLANKING_WORK_BYTES, <[u8]>::len);
            stored &= !(1 << index);
            if let Some(block) = block.filter(|block| !is_zero(block)) {
                stored |= 1 << index;
                piece.buffer[piece.filled..][..BLOCK_BYTES].copy_from_slice(block);
                piece.filled += BLOCK_BYTES;
                add_block(&mut piece.extents, chunk_offset(chunk) + (index * BLOCK_BYTES) as u64);
            }
        }
        block_map.set(chunk, stored);
        self.index.borrow_mut().mark(chunk, self.applied.get().position);
        work_bytes
    }
}

/// Blocks on their way to the image file.
struct Piece<'a> {
    buffer: &'a mut [u8],
    filled: usize,
    extents: Vec<Extent>,
}
