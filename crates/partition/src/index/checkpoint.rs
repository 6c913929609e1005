//! A committed checkpoint: its manifest, and as many of its pages as the cache's budget allows.

use std::cell::RefCell;
use std::ops::Range;

use smallvec::SmallVec;
use tenure_cache::prefetch;
use tenure_host::{Instant, hooks, next_turn};
use tenure_pool::{Lane, PartitionId};

use super::resident::Resident;
use crate::error::if_readable;
use crate::format::manifest::{Manifest, PageRef};
use crate::format::page::{Entry, PAGE_ENTRIES, Page};
use crate::format::place::{Location, Pointer, Segment, StoredLocation, UNIT};
use crate::format::record::{HEADER_BYTES, Kind, Record};
use crate::format::root::Root;
use crate::segments::Segments;
use crate::{Error, Pacer};

/// Bounds both the size of a read and the time between two turns.
pub(crate) const PAGES_AT_ONCE: usize = 128;
const LOADED_PER_SLICE: usize = 64;

/// Hashes are uniform, so a page is nearly always within this many of where its hash would put it.
const USUAL_DRIFT: usize = 3;

pub(crate) type Pointers = SmallVec<[Pointer; 2]>;

pub(crate) struct Checkpoint {
    partition: PartitionId,
    pub manifest: Manifest,
    /// Where the manifest itself is.
    pub manifest_parts: Vec<Location>,
    page_bytes: usize,
    resident: RefCell<Resident>,
}

impl Checkpoint {
    /// `pages` are all of them, laid end to end, or none.
    pub fn new(
        partition: PartitionId,
        manifest: Manifest,
        manifest_parts: Vec<Location>,
        pages: Vec<u8>,
    ) -> Checkpoint {
        let page_bytes = manifest.pages.iter().map(|page| usize::from(page.length)).sum();
        let present = if pages.is_empty() { 0 } else { manifest.pages.len() };
        let resident = Resident::new(&manifest.pages, 0..present, pages).into();
        Checkpoint { partition, manifest, manifest_parts, page_bytes, resident }
    }

    /// With what [`Self::copy_resident`] gave. `None` if that does not fit the manifest.
    pub fn with_pages(
        self,
        numbers: impl Iterator<Item = usize> + Clone,
        bytes: &[u8],
    ) -> Option<Checkpoint> {
        let (pages, mut rest) = (&self.manifest.pages, bytes);
        for number in numbers.clone() {
            let page = pages.get(number)?;
            Page::new(rest.split_off(..usize::from(page.length))?, page.first_hash)?;
        }
        self.resident.replace(rest.is_empty().then(|| Resident::new(pages, numbers, bytes.to_vec()))?);
        Some(self)
    }

    /// The numbers and bytes of those pages in memory that fit in `room`.
    pub fn copy_resident(&self, room: usize) -> (Vec<usize>, Vec<u8>) {
        let resident = self.resident.borrow();
        let (mut numbers, mut bytes) = (Vec::new(), Vec::with_capacity(room.min(resident.len())));
        for (number, page) in self.manifest.pages.iter().enumerate() {
            if let Some(page) = resident.page(number, page.length).filter(|it| bytes.len() + it.len() <= room)
            {
                numbers.push(number);
                bytes.extend_from_slice(page);
            }
        }
        (numbers, bytes)
    }

    pub fn is_named_by(&self, root: &Root) -> bool {
        root.manifest.map_or(self.manifest_parts.is_empty(), |first| self.manifest_parts.contains(&first))
    }

    pub async fn load(segments: &Segments, partition: PartitionId, root: &Root) -> Result<Checkpoint, Error> {
        let (mut next, mut encoded, mut manifest_parts) = (root.manifest, Vec::new(), Vec::new());
        let mut segment_bytes = 0;
        while let Some(location) = next {
            let bytes = segments.read(partition, location, Lane::Bulk).await?;
            let ((link, width), part) = Record::decode_as(Kind::Manifest, &bytes, location.place(partition))
                .and_then(|(link, part)| Some((StoredLocation::read(link)?, part)))
                .ok_or_else(|| Error::damaged_at(partition, location, "its manifest"))?;
            segment_bytes = width;
            encoded.extend_from_slice(part);
            manifest_parts.push(location);
            next = link.get();
        }
        let manifest = if root.manifest.is_some() {
            Manifest::decode(&encoded, segment_bytes)
        } else {
            Some(Manifest { clock: hooks::first_count("log segments"), ..Manifest::default() })
        };
        let manifest = manifest.ok_or_else(|| Error::damaged(partition, "its manifest is malformed"))?;
        Ok(Checkpoint::new(partition, manifest, manifest_parts, Vec::new()))
    }

    pub async fn without_unreadable_pages(mut self, segments: &Segments) -> Result<Checkpoint, Error> {
        let mut readable = Vec::new();
        for (number, &page) in self.manifest.pages.iter().enumerate() {
            readable
                .extend(if_readable(self.visit(segments, number..number + 1, |_| ()).await)?.map(|()| page));
        }
        self.manifest.pages = readable;
        Ok(Checkpoint::new(self.partition, self.manifest, self.manifest_parts, Vec::new()))
    }

    /// Every segment that this checkpoint needs, apart from the log. One may come twice.
    pub fn segments(&self) -> impl Iterator<Item = Segment> {
        self.manifest
            .table
            .iter()
            .map(|holding| holding.segment)
            .chain(self.manifest_parts.iter().map(|part| part.segment))
    }

    /// Those, and the binders that their folded copies lie in. Nothing of these may be freed.
    pub fn segments_and_binders(&self) -> impl Iterator<Item = Segment> {
        self.segments()
            .chain(self.manifest.binders.iter().copied().filter(|_| !hooks::sabotaged("C21.swept")))
    }

    /// Its pages, and the parts of its manifest.
    pub fn own_records(&self) -> impl Iterator<Item = Location> {
        self.manifest
            .pages
            .iter()
            .map(|&page| self.page_location(page))
            .chain(self.manifest_parts.iter().copied())
    }

    /// S5: a packed pointer takes its generation from its own checkpoint's table.
    pub fn locate(&self, pointer: Pointer) -> Location {
        pointer.within(self.manifest.table[pointer.slot as usize].segment)
    }

    pub fn directory_bytes(&self) -> usize {
        size_of_val(&*self.manifest.table)
            + size_of_val(&*self.manifest.binders)
            + size_of_val(&*self.manifest.pages)
    }

    pub fn overhead_bytes(&self) -> usize {
        self.directory_bytes() + self.resident.borrow().overhead_bytes()
    }

    pub fn page_bytes(&self) -> usize {
        self.page_bytes
    }

    pub fn resident_bytes(&self) -> usize {
        self.resident.borrow().len()
    }

    /// The most that the pages in memory may take.
    pub fn room(&self) -> usize {
        self.resident.borrow().room()
    }

    /// The pages that can hold `hash`. There are several only if its entries outgrew one.
    #[inline(always)]
    pub fn pages_of(&self, hash: u32) -> Range<usize> {
        let first = self.expected_page(hash).saturating_sub(1);
        match self.manifest.pages[first..].first_chunk().map(|near| near.map(|page| page.first_hash)) {
            Some([a, b, c, d]) if a < hash && hash < d && hash != b && hash != c => {
                let page = first + usize::from(b < hash) + usize::from(c < hash);
                page..page + 1
            }
            _ => self.search_pages(hash),
        }
    }

    #[inline(never)]
    fn search_pages(&self, hash: u32) -> Range<usize> {
        let Some(last) = self.last_page_of(hash) else { return 0..0 };
        let pages = &self.manifest.pages[..=last];
        let own = pages.iter().rev().take_while(|page| page.first_hash == hash).count();
        last + 1 - own.max(1)..last + 1
    }

    /// Up to `count` pages from `first`, and any more that go on with the hash of the last.
    pub fn pages_from(&self, first: usize, count: usize) -> Range<usize> {
        let pages = &self.manifest.pages;
        let last = pages[..pages.len().min(first + count)].last();
        first..last.map_or(0, |last| self.pages_of(last.first_hash).end)
    }

    #[inline(always)]
    fn last_page_of(&self, hash: u32) -> Option<usize> {
        let (pages, near) = (&self.manifest.pages, self.pages_near(hash));
        let has_begun = |page: &PageRef| page.first_hash <= hash;
        let is_near =
            pages.get(near.start).is_some_and(has_begun) && !pages.get(near.end).is_some_and(has_begun);
        let searched = if is_near { near } else { 0..pages.len() };
        (searched.start + pages[searched].partition_point(has_begun)).checked_sub(1)
    }

    #[inline]
    fn pages_near(&self, hash: u32) -> Range<usize> {
        let (count, expected) = (self.manifest.pages.len(), self.expected_page(hash));
        expected.saturating_sub(USUAL_DRIFT)..count.min(expected + USUAL_DRIFT + 1)
    }

    #[inline]
    fn expected_page(&self, hash: u32) -> usize {
        (hash as usize * self.manifest.pages.len()) >> u32::BITS
    }

    #[inline]
    pub fn prefetch_directory(&self, hash: u32) {
        let expected = self.expected_page(hash);
        self.resident.borrow().prefetch_place(expected);
        self.manifest.pages.get(expected).inspect(|&page| prefetch(page));
    }

    #[inline]
    pub fn prefetch_page(&self, page: usize, hash: u32) -> Option<()> {
        let (pages, resident) = (&self.manifest.pages, self.resident.borrow());
        let hashes = pages[page].first_hash..pages.get(page + 1).map_or(u32::MAX, |next| next.first_hash);
        Page::prefetch(resident.page(page, pages[page].length)?, hashes, hash);
        Some(())
    }

    /// `None` if the page is not in memory.
    pub fn find_resident(&self, page: usize, hash: u32) -> Option<Pointers> {
        self.with_resident(page, |page| page.find(hash).collect())
    }

    #[inline]
    pub fn with_resident<T>(&self, page: usize, action: impl FnOnce(&Page<'_>) -> T) -> Option<T> {
        let (resident, PageRef { first_hash, length, .. }) =
            (self.resident.borrow(), self.manifest.pages[page]);
        Some(action(&Page::new(resident.page(page, length)?, first_hash)?))
    }

    /// For a lookup that `began` then.
    pub async fn find_in_pool(
        &self,
        segments: &Segments,
        page: usize,
        hash: u32,
        began: Instant,
    ) -> Result<Pointers, Error> {
        self.find_in_record(
            page,
            hash,
            &segments.read_in_turn(self.partition, self.locate_page(page), began).await?,
        )
    }

    pub fn locate_page(&self, page: usize) -> Location {
        self.page_location(self.manifest.pages[page])
    }

    /// `record` is what was read where the page lies. S260: the page is kept if there is room.
    pub fn find_in_record(&self, page: usize, hash: u32, record: &[u8]) -> Result<Pointers, Error> {
        let (bytes, found) = self.validate(self.manifest.pages[page], record)?;
        self.resident.borrow_mut().keep(page, bytes);
        Ok(found.find(hash).collect())
    }

    pub fn is_resident(&self, page: usize) -> bool {
        self.resident.borrow().has(page)
    }

    /// The entries of these pages, in order.
    pub async fn entries(&self, segments: &Segments, pages: Range<usize>) -> Result<Vec<Entry>, Error> {
        let mut entries = Vec::with_capacity(pages.len() * (PAGE_ENTRIES + 1));
        for first in pages.clone().step_by(PAGES_AT_ONCE) {
            self.decode_into(segments, first..pages.end.min(first + PAGES_AT_ONCE), &mut entries).await?;
            next_turn().await;
        }
        Ok(entries)
    }

    /// Appends the entries of a few pages.
    pub async fn decode_into(
        &self,
        segments: &Segments,
        pages: Range<usize>,
        entries: &mut Vec<Entry>,
    ) -> Result<(), Error> {
        let decode = |page: Page<'_>| page.decode_into(entries);
        self.visit(segments, pages, decode).await
    }

    /// Pages that do not fit are dropped.
    pub fn drop_pages_beyond(&self, bytes: usize) {
        self.set_room(bytes.min(self.room()));
    }

    pub fn set_room(&self, bytes: usize) {
        self.resident.borrow_mut().set_room(&self.manifest.pages, bytes.min(self.page_bytes));
    }

    /// Fills the room with pages.
    pub async fn load_pages(&self, segments: &Segments, pacer: &Pacer<'_>) -> Result<(), Error> {
        let (pages, mut next) = (&self.manifest.pages, 0);
        loop {
            let mut free = self.room() - self.resident_bytes();
            let fits = |&page: &usize| {
                free.checked_sub(pages[page].length.into()).inspect(|&left| free = left).is_some()
            };
            let missing = (next..pages.len()).filter(|&page| !self.is_resident(page));
            let missing = Vec::from_iter(missing.take(PAGES_AT_ONCE).take_while(fits));
            let Some(&first) = missing.first() else { return Ok(()) };
            next = missing[pacer.take(missing.len(), LOADED_PER_SLICE).await? - 1] + 1;
            self.visit(segments, first..next, |_| ()).await?;
        }
    }

    /// In order, and from memory as far as they are there. Those that are read are kept if there is room.
    async fn visit(
        &self,
        segments: &Segments,
        numbers: Range<usize>,
        mut action: impl FnMut(Page<'_>),
    ) -> Result<(), Error> {
        let pages = &self.manifest.pages;
        // Those in memory may have been dropped by the time that the others have come.
        let (mut held, mut missing) = (Vec::new(), Vec::new());
        for number in numbers.clone() {
            match self.resident.borrow().page(number, pages[number].length) {
                Some(bytes) => held.extend_from_slice(bytes),
                None => missing.push(number),
            }
        }
        let locations = Vec::from_iter(missing.iter().map(|&page| self.locate_page(page)));
        let records = segments.read_many(self.partition, &locations, Lane::Bulk).await?.0;
        let (mut held, mut read) = (&held[..], missing.into_iter().zip(&records).peekable());
        for (number, &page) in numbers.clone().zip(&pages[numbers]) {
            if let Some((_, record)) = read.next_if(|&(missing, _)| missing == number) {
                let (bytes, page) = self.validate(page, record)?;
                self.resident.borrow_mut().keep(number, bytes);
                action(page);
            } else {
                let bytes = held.split_off(..usize::from(page.length)).expect("it was copied");
                action(Page::new(bytes, page.first_hash).expect("it was validated"));
            }
        }
        Ok(())
    }

    fn validate<'a>(&self, page: PageRef, record: &'a [u8]) -> Result<(&'a [u8], Page<'a>), Error> {
        let location = self.page_location(page);
        Record::decode_as(Kind::Page, record, location.place(self.partition))
            .filter(|(_, bytes)| bytes.len() == usize::from(page.length))
            .and_then(|(_, bytes)| Some((bytes, Page::new(bytes, page.first_hash)?)))
            .ok_or_else(|| Error::damaged_at(self.partition, location, "its index page"))
    }

    fn page_location(&self, page: PageRef) -> Location {
        let segment = self.manifest.table[page.slot as usize].segment;
        segment.at(usize::from(page.unit) * UNIT, HEADER_BYTES + usize::from(page.length))
    }
}
