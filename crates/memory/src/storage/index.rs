//! Lists the mutations in the journal before its tail, so that a start need not read them.
//!
//! It is a ring of pages at the end of the image area, and the superblock says which of them count. Those hold an entry
//! for every mutation from the checkpoint's oldest position to the tail. A *mark* only spares work: it says that the
//! image file has all that was done to a chunk before some position.
//!
//! ```text
//! page:  checksum u64, of the rest | page number u64 | entries u64 | zero u64 | 127 entries
//! entry: position u64 | address u64 | length u32 | stored u32 | checksum of the stored bytes u64
//! mark:  position u64 | the chunk's address u64 | zeros
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use tenure_host::hooks;
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::journal::{MUTATION_HEADER_BYTES, MutationHeader, Ring, checksum, own_checksum};
use super::{CHUNK_BYTES, Mutation};
use crate::{Area, BLOCK_BYTES, Disk, Error, Extent, Pages};

const ENTRIES_PER_PAGE: usize = 127;
/// A page for this many chunks, which is an entry for every 2 KiB of the array.
const CHUNKS_PER_PAGE: usize = 4;
/// The most is what a start reads and sorts in a fraction of a second.
const PAGES: Range<usize> = 32..16_384;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Entry {
    position: U64,
    header: MutationHeader,
    checksum: U64,
}

impl Entry {
    pub fn position(&self) -> u64 {
        self.position.get()
    }

    /// The mutation, without its bytes.
    pub fn outline(&self) -> Mutation<'static> {
        self.header.with(&[])
    }

    /// The positions of the mutation's stored bytes.
    pub fn stored(&self) -> Range<u64> {
        let start = self.position() + MUTATION_HEADER_BYTES as u64;
        start..start + self.header.stored_bytes() as u64
    }

    /// The mutation, if these are its stored bytes.
    pub fn with<'a>(&self, bytes: &'a [u8]) -> Option<Mutation<'a>> {
        (self.checksum == checksum(bytes)).then(|| self.header.with(bytes))
    }

    /// The chunk, if this is a mark.
    pub fn marked_chunk(&self) -> Option<usize> {
        let range = self.outline().range;
        range.is_empty().then_some(range.start / CHUNK_BYTES)
    }

    /// Once the oldest position has reached this, the entry says nothing.
    fn expiry(&self) -> u64 {
        self.position() + u64::from(self.marked_chunk().is_none())
    }
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Page {
    checksum: U64,
    number: U64,
    count: U64,
    zero: U64,
    entries: [Entry; ENTRIES_PER_PAGE],
}

const _: () = assert!(size_of::<Page>() == BLOCK_BYTES);

pub struct Index {
    /// Where the ring lies in the image area.
    offset: u64,
    capacity: usize,
    first_page: u64,
    /// For each page that counts, the latest expiry in it or before it.
    expiries: VecDeque<u64>,
    /// The tail's mutations, in order.
    unlisted: VecDeque<Entry>,
    /// By chunk, those that are in no page yet.
    marks: BTreeMap<usize, u64>,
}

/// Pages on their way to the disk.
pub struct Update {
    buffer: Arc<Pages>,
    extents: Vec<Extent>,
}

impl Index {
    pub fn area_bytes(chunk_count: usize) -> usize {
        (chunk_count / CHUNKS_PER_PAGE).clamp(PAGES.start, PAGES.end) * BLOCK_BYTES
    }

    /// Reads the pages that count. Returns their entries too, with the mutations in order.
    pub async fn fetch(
        disk: &impl Disk,
        area: Extent,
        pages: Range<u64>,
    ) -> Result<(Index, Vec<Entry>), Error> {
        let mut index = Index {
            offset: area.start,
            capacity: (area.end - area.start) as usize / BLOCK_BYTES,
            first_page: pages.start,
            expiries: VecDeque::new(),
            unlisted: VecDeque::new(),
            marks: BTreeMap::new(),
        };
        let mut entries = Vec::new();
        if !pages.is_empty() {
            let buffer = Pages::zeroed((pages.end - pages.start) as usize * BLOCK_BYTES)?;
            let buffer = disk.read(Area::Image, &index.extents(&pages), buffer).await.map_err(Error::Disk)?;
            for (number, page) in pages.zip(<[Page]>::ref_from_bytes(&buffer).expect("whole pages were read"))
            {
                let listed = page.entries.get(..page.count.get() as usize);
                let listed = listed.filter(|_| page.number == number && page.checksum == own_checksum(page));
                let invalid = || Error::Damaged(format!("page {number} of the journal's index is invalid"));
                entries.extend_from_slice(index.count_in(listed.ok_or_else(invalid)?));
            }
        }
        Ok((index, entries))
    }

    fn count_in<'a>(&mut self, page: &'a [Entry]) -> &'a [Entry] {
        let expiries = page.iter().map(Entry::expiry).chain(self.expiries.back().copied());
        self.expiries.push_back(expiries.max().unwrap_or(0));
        page
    }

    fn extents(&self, pages: &Range<u64>) -> Vec<Extent> {
        let [capacity, start, end] =
            [self.capacity as u64, pages.start, pages.end].map(|pages| pages * BLOCK_BYTES as u64);
        let extents = Ring { bytes: capacity }.extents(start..end);
        extents.map(|extent| self.offset + extent.start..self.offset + extent.end).collect()
    }

    pub fn pages(&self) -> Range<u64> {
        self.first_page..self.first_page + self.expiries.len() as u64
    }

    pub fn note(&mut self, position: u64, mutation: &Mutation<'_>) {
        if !mutation.range.is_empty() {
            self.unlisted.push_back(Entry {
                position: position.into(),
                header: mutation.header(),
                checksum: checksum(mutation.bytes).into(),
            });
        }
    }

    pub fn unlisted(&self) -> &VecDeque<Entry> {
        &self.unlisted
    }

    /// The chunk and its bits in the block map must be synced before a superblock counts the next update.
    pub fn mark(&mut self, chunk: usize, position: u64) {
        if self.marks.len() < self.capacity / 4 * ENTRIES_PER_PAGE {
            self.marks.insert(chunk, position);
        }
    }

    pub fn is_update_due(&self) -> bool {
        self.unlisted.len() >= self.capacity * ENTRIES_PER_PAGE / 8
    }

    /// The position that write-back must reach, for the entries after it to fill at most three quarters of the ring.
    /// The rest is for marks, and for what comes meanwhile.
    pub fn horizon(&self) -> u64 {
        let allowed = self.capacity * 3 / 4;
        match self.unlisted.len().checked_sub(allowed * ENTRIES_PER_PAGE + 1) {
            Some(excess) => self.unlisted[excess].expiry(),
            None => {
                let wanted = self.expiries.len() + self.unlisted.len().div_ceil(ENTRIES_PER_PAGE);
                wanted.checked_sub(allowed + 1).map_or(0, |excess| self.expiries[excess])
            }
        }
    }

    /// Which of the unlisted mutations lie in `positions`, and how many pages they take with the marks.
    fn measure(&self, positions: &Range<u64>) -> (Range<usize>, usize) {
        let [start, end] = [positions.start, positions.end]
            .map(|position| self.unlisted.partition_point(|entry| entry.position() < position));
        (start..end, (end - start + self.marks.len()).div_ceil(ENTRIES_PER_PAGE))
    }

    pub fn has_room_for(&self, positions: &Range<u64>) -> bool {
        self.expiries.len() + self.measure(positions).1 <= self.capacity
    }

    /// Adds pages for the mutations in `positions`, and forgets earlier ones. `None`, with nothing changed, if they do
    /// not fit beside the pages that count.
    pub fn take_update(&mut self, positions: Range<u64>) -> Result<Option<Update>, Error> {
        if !self.has_room_for(&positions) || hooks::provoke("memory: a full index") {
            return Ok(None);
        }
        let (Range { start, end }, page_count) = self.measure(&positions);
        let marks = self.marks.iter().filter(|(_, position)| **position > positions.start);
        let marks = marks.map(|(&chunk, &position)| Entry {
            position: position.into(),
            header: Mutation::new(chunk * CHUNK_BYTES..chunk * CHUNK_BYTES, &[]).header(),
            ..Entry::default()
        });
        let entries: Vec<Entry> = self.unlisted.drain(..end).skip(start).chain(marks).collect();
        self.marks.clear();

        let (first, mut buffer) = (self.pages().end, Pages::zeroed(page_count.max(1) * BLOCK_BYTES)?);
        let pages = <[Page]>::mut_from_bytes(&mut buffer).expect("it is whole pages");
        for (page, listed) in pages.iter_mut().zip(entries.chunks(ENTRIES_PER_PAGE)) {
            (page.number, page.count) = (self.pages().end.into(), (listed.len() as u64).into());
            page.entries[..listed.len()].copy_from_slice(self.count_in(listed));
            page.checksum = own_checksum(page).into();
        }
        Ok(Some(Update { buffer: Arc::new(buffer), extents: self.extents(&(first..self.pages().end)) }))
    }

    pub fn has_expired(&self, oldest: u64) -> bool {
        self.expiries.front().is_some_and(|&expiry| expiry <= oldest)
    }

    /// No update may be taken until a superblock does without these pages.
    pub fn expire(&mut self, oldest: u64) {
        while self.has_expired(oldest) {
            self.expiries.pop_front();
            self.first_page += 1;
        }
    }
}

impl Update {
    pub async fn store(self, disk: &impl Disk) -> Result<(), Error> {
        if !self.extents.is_empty() {
            disk.write(Area::Image, &self.extents, &self.buffer).await.map_err(Error::Disk)?;
        }
        Ok(())
    }
}
