//! Copies dirty blocks to the image file, then moves the checkpoint so that the journal can be reused.
//!
//! A block may be copied in a later state than the checkpoint's, or be torn by a crash. Both are harmless:
//! the bytes that differ are exactly those that replaying the journal overwrites.

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::Arc;

use futures_util::future::try_join_all;
use tenure_host::hooks;

use super::superblock::{self, Checkpoint};
use super::{CHUNK_BYTES, Storage};
use crate::{Area, Disk, Error, Extent, Pages};

/// Each piece is synced by itself, so that a commit's flush never finds much else in the device's cache.
const PIECE_BYTES: usize = 1 << 20;
const PIECES_AT_ONCE: usize = 2;

impl Storage {
    /// Zeroing dirties much and journals little, so both are measured.
    pub(super) fn is_write_back_due(&self) -> bool {
        let journaled = self.journal_end.get() - self.superblock.borrow().checkpoint.position;
        let dirty = (self.image().dirty_chunk_count() * CHUNK_BYTES) as u64;
        journaled >= self.journal_bytes / 4 || dirty >= self.journal_bytes * 4
    }

    pub(super) async fn write_back_forever(&self, disk: &impl Disk) -> Result<Infallible, Error> {
        let buffers = (0..PIECES_AT_ONCE).map(|_| Pages::zeroed(PIECE_BYTES).map(Arc::new));
        let mut buffers = buffers.collect::<Result<Vec<_>, _>>()?;
        // Until then the image lacks mutations that a checkpoint would drop from the journal.
        self.progress.until(|| self.loading.has_replayed_all()).await;
        loop {
            self.write_back_due.until(|| self.is_write_back_due()).await;
            let checkpoint = Checkpoint { position: self.journal_end.get(), count: self.synced_count() };
            let mut chunks = self.image.borrow_mut().take_dirty_chunks();
            chunks.sort_unstable();
            let chunks = RefCell::new(chunks.into_iter());
            try_join_all(buffers.iter_mut().map(|buffer| self.write_pieces(disk, &chunks, buffer))).await?;

            let mut next = self.superblock.borrow().clone();
            (next.checkpoint, next.journal_reaches) = (checkpoint, self.journal_end.get());
            next.store(disk, 0).await?;
            self.superblock.replace(next);
            self.checkpointed.notify();
            hooks::probe("memory: moved the checkpoint");
        }
    }

    async fn write_pieces(
        &self,
        disk: &impl Disk,
        chunks: &RefCell<impl Iterator<Item = usize>>,
        buffer: &mut Arc<Pages>,
    ) -> Result<(), Error> {
        loop {
            let piece = Arc::get_mut(buffer).expect("the disk has finished with the last piece");
            let extents = self.gather(&mut *chunks.borrow_mut(), piece);
            if extents.is_empty() {
                return Ok(());
            }
            disk.write(Area::Image, &extents, buffer).await.map_err(Error::Disk)?;
        }
    }

    /// Copies dirty blocks into `piece` until it is nearly full, and returns where they belong.
    fn gather(&self, chunks: &mut impl Iterator<Item = usize>, piece: &mut [u8]) -> Vec<Extent> {
        let (mut image, mut extents, mut filled) = (self.image.borrow_mut(), Vec::<Extent>::new(), 0);
        while filled + CHUNK_BYTES <= piece.len()
            && let Some(chunk) = chunks.next()
        {
            for (address, block) in image.clean(chunk) {
                piece[filled..][..block.len()].copy_from_slice(block);
                filled += block.len();
                let offset = superblock::AREA_BYTES + address as u64;
                match extents.last_mut() {
                    Some(last) if last.end == offset => last.end += block.len() as u64,
                    _ => extents.push(offset..offset + block.len() as u64),
                }
            }
        }
        extents
    }
}
