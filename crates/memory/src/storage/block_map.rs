//! Which blocks of the image file hold content. The others stand for zeros, whatever the file has there.
//!
//! So zeroing a block costs write-back one bit, and loading skips empty chunks. A bit is stored only after its
//! block is synced, and the checkpoint moves only after its bits are. In between, the old bit and the new are
//! both right, because the journal covers the difference.
//!
//! ```text
//! map:  page ... | the same pages again
//! page: checksum u64, of the rest | page index u64 | 2,040 x u16, a chunk's blocks
//! ```

use std::collections::BTreeSet;
use std::sync::Arc;

use tenure_host::hooks;
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use super::journal::own_checksum;
use super::{BlockSet, chunk_offset};
use crate::{Area, BLOCK_BYTES, Disk, Error, Extent, Pages};

const CHUNKS_PER_PAGE: usize = 2040;

#[derive(Clone, PartialEq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Page {
    checksum: U64,
    index: U64,
    chunks: [U16; CHUNKS_PER_PAGE],
}

const _: () = assert!(size_of::<Page>() == BLOCK_BYTES);

pub struct BlockMap {
    /// Where the map lies in the image area: after the array.
    offset: u64,
    pages: Vec<Page>,
    changed: BTreeSet<usize>,
}

/// Pages on their way to the disk.
pub struct Update {
    buffer: Arc<Pages>,
    copies: [Vec<Extent>; 2],
}

impl BlockMap {
    pub fn area_bytes(chunk_count: usize) -> usize {
        2 * chunk_count.div_ceil(CHUNKS_PER_PAGE) * BLOCK_BYTES
    }

    /// The map of a disk that is being formatted.
    pub async fn create(disk: &impl Disk, chunk_count: usize) -> Result<BlockMap, Error> {
        let page_count = chunk_count.div_ceil(CHUNKS_PER_PAGE);
        let pages = vec![Page::new_zeroed(); page_count];
        let mut map =
            BlockMap { offset: chunk_offset(chunk_count), pages, changed: (0..page_count).collect() };
        map.take_update()?.store(disk, 0).await?;
        Ok(map)
    }

    /// Reads the map, and makes its copies equal again where a crash or rot has parted them.
    pub async fn fetch(disk: &impl Disk, chunk_count: usize) -> Result<BlockMap, Error> {
        let (offset, length) = (chunk_offset(chunk_count), BlockMap::area_bytes(chunk_count));
        let extent = offset..offset + length as u64;
        let buffer = disk.read(Area::Image, &[extent], Pages::zeroed(length)?).await.map_err(Error::Disk)?;
        let both = <[Page]>::ref_from_bytes(&buffer).expect("whole pages were read");
        let mut map = BlockMap { offset, pages: Vec::new(), changed: BTreeSet::new() };
        let mut stale_in_copy = [BTreeSet::new(), BTreeSet::new()];
        for index in 0..both.len() / 2 {
            let copies = [&both[index], &both[both.len() / 2 + index]];
            let is_valid = |page: &&Page| page.index == index as u64 && page.checksum == own_checksum(*page);
            let Some(chosen) = copies.iter().position(is_valid) else {
                return Err(Error::Damaged(format!(
                    "both copies of page {index} of the block map are invalid"
                )));
            };
            if copies[0] != copies[1] {
                hooks::probe("memory: the block map's copies differed");
                stale_in_copy[1 - chosen].insert(index);
            }
            map.pages.push(copies[chosen].clone());
        }
        for (copy, stale) in stale_in_copy.into_iter().enumerate() {
            map.changed = stale;
            map.take_update()?.store(disk, copy).await?;
        }
        Ok(map)
    }

    pub fn get(&self, chunk: usize) -> BlockSet {
        self.pages[chunk / CHUNKS_PER_PAGE].chunks[chunk % CHUNKS_PER_PAGE].get()
    }

    pub fn set(&mut self, chunk: usize, blocks: BlockSet) {
        if self.get(chunk) != blocks {
            self.pages[chunk / CHUNKS_PER_PAGE].chunks[chunk % CHUNKS_PER_PAGE].set(blocks);
            self.changed.insert(chunk / CHUNKS_PER_PAGE);
        }
    }

    pub fn add(&mut self, chunk: usize, blocks: BlockSet) {
        self.set(chunk, self.get(chunk) | blocks);
    }

    pub fn take_update(&mut self) -> Result<Update, Error> {
        let changed = std::mem::take(&mut self.changed);
        let mut buffer = Pages::zeroed(changed.len().max(1) * BLOCK_BYTES)?;
        let mut copies = [Vec::new(), Vec::new()];
        for (index, encoded) in changed.into_iter().zip(buffer.chunks_mut(BLOCK_BYTES)) {
            let page = &mut self.pages[index];
            page.index.set(index as u64);
            page.checksum.set(own_checksum(page));
            encoded.copy_from_slice(page.as_bytes());
            for (copy, extents) in copies.iter_mut().enumerate() {
                super::add_block(
                    extents,
                    self.offset + ((copy * self.pages.len() + index) * BLOCK_BYTES) as u64,
                );
            }
        }
        Ok(Update { buffer: Arc::new(buffer), copies })
    }
}

impl Update {
    /// One copy after the other, so that a crash leaves one whole.
    pub async fn store(self, disk: &impl Disk, first_copy: usize) -> Result<(), Error> {
        for extents in [&self.copies[first_copy], &self.copies[1 - first_copy]] {
            if !extents.is_empty() {
                disk.write(Area::Image, extents, &self.buffer).await.map_err(Error::Disk)?;
            }
        }
        Ok(())
    }
}
