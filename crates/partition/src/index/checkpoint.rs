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
    manifest_parts: Vec<Location>,
    /// Where each page would start if all were laid end to end, and where the last would end.
    starts: Vec<u32>,
    /// The first pages, so laid. Keys are spread evenly over pages, so any are as good as any others.
    resident: RefCell<Resident>,
}

impl Checkpoint {
    pub fn new(
        partition: PartitionId,
        manifest: Manifest,
        manifest_parts: Vec<Location>,
        resident: Vec<u8>,
    ) -> Checkpoint {
        let ends = manifest.pages.iter().scan(0, |end, page| {
            *end += u32::from(page.length);
            Some(*end)
        });
        let starts: Vec<_> = [0].into_iter().chain(ends).collect();
        let resident = Resident::new(resident, &starts);
        Checkpoint { partition, manifest, manifest_parts, starts, resident: resident.into() }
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
            readable.extend(if_readable(self.page_run(segments, number..number + 1).await)?.map(|_| page));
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
            + size_of_val(&*self.starts)
    }

    pub fn overhead_bytes(&self) -> usize {
        self.directory_bytes() + self.resident.borrow().rounding_bytes()
    }

    pub fn page_bytes(&self) -> usize {
        self.starts[self.manifest.pages.len()] as usize
    }

    pub fn resident_bytes(&self) -> usize {
        self.resident.borrow().len()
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
        prefetch(&self.starts[expected]);
        self.manifest.pages.get(expected).inspect(|&page| prefetch(page));
    }

    #[inline]
    pub fn prefetch_page(&self, page: usize, hash: u32) -> Option<()> {
        let (pages, resident) = (&self.manifest.pages, self.resident.borrow());
        let hashes = pages[page].first_hash..pages.get(page + 1).map_or(u32::MAX, |next| next.first_hash);
        Page::prefetch(resident.page(self.span(page..page + 1))?, hashes, hash);
        Some(())
    }

    /// `None` if the page is not in memory.
    pub fn find_resident(&self, page: usize, hash: u32) -> Option<Pointers> {
        self.with_resident(page, |page| page.find(hash).collect())
    }

    #[inline]
    pub fn with_resident<T>(&self, page: usize, action: impl FnOnce(&Page<'_>) -> T) -> Option<T> {
        let resident = self.resident.borrow();
        let bytes = resident.page(self.span(page..page + 1))?;
        Some(action(&Page::new(bytes, self.manifest.pages[page].first_hash)?))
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

    /// `record` is what was read where the page lies.
    pub fn find_in_record(&self, page: usize, hash: u32, record: &[u8]) -> Result<Pointers, Error> {
        Ok(self.validate(self.manifest.pages[page], record)?.1.find(hash).collect())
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
        let (bytes, start) = (self.page_run(segments, pages.clone()).await?, self.span(pages.clone()).start);
        for page in pages {
            let span = self.span(page..page + 1);
            let bytes = &bytes[span.start - start..][..span.len()];
            let page = Page::new(bytes, self.manifest.pages[page].first_hash).expect("it was validated");
            page.decode_into(entries);
        }
        Ok(())
    }

    pub fn drop_pages_beyond(&self, bytes: usize) {
        let kept = self.starts[self.pages_within(bytes)] as usize;
        if kept < self.resident_bytes() {
            self.replace_resident(kept, &[]);
        }
    }

    pub async fn load_pages_up_to(
        &self,
        segments: &Segments,
        bytes: usize,
        pacer: &Pacer<'_>,
    ) -> Result<(), Error> {
        let (had, wanted) = (self.resident_bytes(), self.pages_within(bytes));
        let (mut loaded, mut first) = (Vec::new(), self.pages_within(had));
        while first < wanted {
            let end = first + pacer.take(PAGES_AT_ONCE.min(wanted - first), LOADED_PER_SLICE).await?;
            loaded.extend(self.page_run(segments, first..end).await?);
            first = end;
        }
        if self.resident_bytes() == had && !loaded.is_empty() {
            self.replace_resident(had, &loaded);
        }
        Ok(())
    }

    fn replace_resident(&self, kept: usize, added: &[u8]) {
        let mut bytes = self.resident.take().into_start(kept, added.len());
        bytes.extend_from_slice(added);
        self.resident.replace(Resident::new(bytes, &self.starts));
    }

    /// The pages laid end to end, from memory as far as they are there.
    async fn page_run(&self, segments: &Segments, pages: Range<usize>) -> Result<Vec<u8>, Error> {
        let first_missing = self.pages_within(self.resident_bytes()).clamp(pages.start, pages.end);
        let mut bytes = Vec::with_capacity(self.span(pages.clone()).len());
        self.resident.borrow().copy_into(self.span(pages.start..first_missing), &mut bytes);
        let missing = &self.manifest.pages[first_missing..pages.end];
        let locations: Vec<_> = missing.iter().map(|&page| self.page_location(page)).collect();
        for (&page, record) in
            missing.iter().zip(segments.read_many(self.partition, &locations, Lane::Bulk).await?.0)
        {
            bytes.extend_from_slice(self.validate(page, &record)?.0);
        }
        Ok(bytes)
    }

    fn validate<'a>(&self, page: PageRef, record: &'a [u8]) -> Result<(&'a [u8], Page<'a>), Error> {
        let location = self.page_location(page);
        Record::decode_as(Kind::Page, record, location.place(self.partition))
            .and_then(|(_, bytes)| Some((bytes, Page::new(bytes, page.first_hash)?)))
            .ok_or_else(|| Error::damaged_at(self.partition, location, "its index page"))
    }

    fn page_location(&self, page: PageRef) -> Location {
        let segment = self.manifest.table[page.slot as usize].segment;
        segment.at(usize::from(page.unit) * UNIT, HEADER_BYTES + usize::from(page.length))
    }

    fn span(&self, pages: Range<usize>) -> Range<usize> {
        self.starts[pages.start] as usize..self.starts[pages.end] as usize
    }

    fn pages_within(&self, bytes: usize) -> usize {
        self.starts.partition_point(|&start| start as usize <= bytes) - 1
    }
}
