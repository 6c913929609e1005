//! Copies dirty blocks to the image file, then moves the checkpoint so that the journal can be reused.
//!
//! A block may be copied in a later state than the checkpoint's, or be torn by a crash. Both are harmless:
//! the bytes that differ are exactly those that replaying the journal overwrites.

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::Arc;
use std::vec;

use futures_util::future::try_join_all;
use tenure_host::hooks;

use super::image::BLANKING_WORK_BYTES;
use super::{CHUNK_BYTES, Storage, add_block, chunk_offset};
use crate::pages::is_zero;
use crate::{Area, BLOCK_BYTES, Disk, Error, Extent, Pages};

/// Each piece is synced by itself, so that a commit's flush never finds much else in the device's cache.
const PIECE_BYTES: usize = 256 << 10;
/// One writer leaves the disk to the commits. The others join it only when the journal is half full.
const WRITERS: usize = 6;

impl Storage {
    fn journal_in_use(&self) -> u64 {
        self.applied.get().position - self.superblock.borrow().checkpoint.position
    }

    pub(super) fn is_write_back_due(&self) -> bool {
        self.journal_in_use() >= self.journal_bytes / 4
    }

    pub(super) async fn write_back_forever(&self, disk: &impl Disk) -> Result<Infallible, Error> {
        let buffers = (0..WRITERS).map(|_| Pages::zeroed(PIECE_BYTES).map(Arc::new));
        let mut buffers = buffers.collect::<Result<Vec<_>, _>>()?;
        // Until then the image lacks mutations that a checkpoint would drop from the journal.
        self.progress.until(|| self.loading.has_replayed_all()).await;
        loop {
            self.write_back_due.until(|| self.is_write_back_due()).await;
            let checkpoint = self.applied.get();
            let mut chunks = self.image.borrow_mut().take_dirty_chunks();
            chunks.sort_unstable();
            let chunks = RefCell::new(chunks.into_iter());
            let writers = buffers.iter_mut().enumerate();
            try_join_all(writers.map(|(writer, buffer)| self.write_pieces(disk, writer, &chunks, buffer)))
                .await?;
            let update = self.block_map.borrow_mut().take_update()?;
            update.store(disk, 0).await?;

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
        writer: usize,
        chunks: &RefCell<vec::IntoIter<usize>>,
        buffer: &mut Arc<Pages>,
    ) -> Result<(), Error> {
        let is_done = || chunks.borrow().len() == 0;
        let is_needed = || writer == 0 || self.journal_in_use() >= self.journal_bytes / 2;
        loop {
            self.write_back_due.until(|| is_needed() || is_done()).await;
            if is_done() {
                self.write_back_due.notify();
                return Ok(());
            }
            let piece = Arc::get_mut(buffer).expect("the disk has finished with the last piece");
            let mut piece = Piece { buffer: piece, filled: 0, extents: Vec::new() };
            while !is_done() && piece.filled + CHUNK_BYTES <= PIECE_BYTES {
                self.gather(&mut chunks.borrow_mut(), &mut piece);
                tenure_host::next_turn().await;
            }
            let extents = piece.extents;
            if !extents.is_empty() {
                disk.write(Area::Image, &extents, buffer).await.map_err(Error::Disk)?;
            }
        }
    }

    /// Cleans a slice's worth of dirty blocks. Those with content are copied into `piece`.
    fn gather(&self, chunks: &mut vec::IntoIter<usize>, piece: &mut Piece<'_>) {
        let (mut image, mut block_map) = (self.image.borrow_mut(), self.block_map.borrow_mut());
        let mut work_bytes = 0;
        while work_bytes < self.slice_bytes()
            && piece.filled + CHUNK_BYTES <= PIECE_BYTES
            && let Some(chunk) = chunks.next()
        {
            let mut stored = block_map.get(chunk);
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
        }
    }
}

/// Blocks on their way to the image file.
struct Piece<'a> {
    buffer: &'a mut [u8],
    filled: usize,
    extents: Vec<Extent>,
}
