//! S19: the pages of large collections. Each is a hidden key, which is guarded by the line of the key that holds its head.
//!
//! An operation names only its own keys, and asks for pages as it goes. It gets them from its own changes, the pending
//! batches, or the cache. If one is in none of those, the job becomes [costly](crate::costly), loads it, and holds it until
//! the job is staged. So each round makes progress, however small the cache is.
//!
//! Every change of a page changes its head in the same batch (T4). So a read that precedes the pending writes of its keys
//! must skip their pending pages too, and then sees one committed state. It gives that up if it has to load.

mod marks;
mod reaper;
mod settlement;
mod warming;

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tenure_cache::Values;
use tenure_collections::{Error, PageId, Pages};
use tenure_host::{hooks, prefetch};
use tenure_partition::{Key, KeyHash};

pub(crate) use self::marks::{Replaced, extent_in};
pub(crate) use self::reaper::{Paging, reap_some};
pub(crate) use self::settlement::Settlement;
use crate::batch::Batch;
use crate::budget::Cache;
use crate::flight::Flight;
use crate::ownership::Ownership;
use crate::stats::count;
use crate::{Keys, Operation};

/// A search begins at a page's end. This is all of a run, or the ends of a leaf's entries.
const PREFETCHED_BYTES: usize = 640;

/// The hidden keys that a costly job has loaded.
pub(crate) type Pinned = FxHashMap<Key, Option<Bytes>>;

#[inline]
fn page_key(id: PageId) -> Key {
    Key::from_slice(&id.key())
}

pub(crate) fn is_page(key: &[u8], hash: KeyHash) -> bool {
    hash.is_hidden && PageId::of_key(key).is_some()
}

pub(crate) enum Page<'a> {
    Absent,
    Shared(&'a Bytes),
    Cached(&'a [u8]),
}

impl<'a> From<Option<&'a Bytes>> for Page<'a> {
    fn from(bytes: Option<&'a Bytes>) -> Page<'a> {
        bytes.map_or(Page::Absent, Page::Shared)
    }
}

pub(crate) trait FindPage {
    /// `None` if it must be loaded.
    fn find(&self, id: PageId) -> Option<Page<'_>>;
    fn is_short_of_room(&self) -> bool;
    fn max_value_bytes(&self) -> usize;
    /// The job's random number of this ordinal.
    fn draw(&self, ordinal: u64) -> u64;
}

/// Where one execution, or one slice of it, finds pages.
pub(crate) struct Shelf<'a, O> {
    pub ownership: &'a Ownership<O>,
    /// The newer first. `None` for a read that precedes them.
    pub pending: Option<(&'a Batch<O>, &'a Flight<O>)>,
    pub pinned: Option<&'a Pinned>,
    pub values: &'a Values,
    /// The job's.
    pub serial: u64,
}

impl<O: Operation> FindPage for Shelf<'_, O> {
    fn is_short_of_room(&self) -> bool {
        let site = &self.ownership.shared.site;
        site.is_full() || site.is_tight()
    }

    fn max_value_bytes(&self) -> usize {
        self.ownership.shared.site.limits().value_bytes
    }

    fn draw(&self, ordinal: u64) -> u64 {
        let serial = if hooks::sabotaged("T11") { tenure_host::random() as u64 } else { self.serial };
        let salt = self.ownership.paging().salt();
        self.ownership.shared.site.hash([salt, serial, ordinal].map(u64::to_le_bytes).as_flattened()).full
    }

    fn find(&self, id: PageId) -> Option<Page<'_>> {
        let (shared, key) = (&*self.ownership.shared, id.key());
        let hash = shared.site.hash_in(&key, true);
        let pending = self.pending.filter(|_| !hooks::sabotaged("S19.committed"));
        if let Some(write) =
            pending.and_then(|(staged, flying)| staged.find(hash, &key).or_else(|| flying.find(hash, &key)))
        {
            return Some(write.value.as_ref().map(|value| &value.bytes).into());
        } else if let Some(pinned) = self.pinned.and_then(|pinned| pinned.get(&key[..])) {
            return Some(pinned.as_ref().into());
        }
        let cached = self.values.peek(self.ownership.number, hash.full, &key);
        let cached = cached.filter(|_| !hooks::provoke("store: miss a cached page"))?;
        prefetch(&cached.value[cached.value.len().saturating_sub(PREFETCHED_BYTES)..]);
        shared.page_hits.borrow_mut().push((hash, page_key(id)));
        Some(Page::Cached(cached.value))
    }
}

impl<O: Operation> Ownership<O> {
    /// The cache is only peeked at during an execution, so it learns of the hits afterwards.
    #[inline]
    pub fn note_page_hits(&self, cache: &mut Cache) {
        let hits = &mut *self.shared.page_hits.borrow_mut();
        if !hits.is_empty() {
            count(&self.shared.counters.reads, hits.len());
            hits.drain(..).for_each(|(hash, key)| _ = cache.read(self.number, hash, &key));
        }
    }
}

/// What an execution has done with pages.
#[derive(Default)]
pub(crate) struct PageWork {
    written: BTreeMap<PageId, Option<Bytes>>,
    /// Boxed, so that an operation without pages pays for one word.
    notes: OnceCell<Box<RefCell<Notes>>>,
}

#[derive(Default)]
struct Notes {
    missed: Vec<Key>,
    new_collections: Vec<u64>,
    draws: u64,
}

impl PageWork {
    fn notes(&self) -> std::cell::RefMut<'_, Notes> {
        self.notes.get_or_init(Box::default).borrow_mut()
    }

    #[inline]
    pub fn has_missed(&self) -> bool {
        self.notes.get().is_some_and(|notes| !notes.borrow().missed.is_empty())
    }

    pub fn take_missed(&mut self) -> Vec<Key> {
        self.notes.get_mut().map(|notes| std::mem::take(&mut notes.get_mut().missed)).unwrap_or_default()
    }

    /// The misses stand, since whatever the operation did next may have followed from them.
    pub fn undo(&mut self) {
        self.written.clear();
    }
}

impl Keys<'_> {
    /// A page of a collection whose head is under one of the operation's keys. [`Error::Damaged`] if there is none.
    ///
    /// After [`Error::Missing`], an operation that returns is executed anew once the page is loaded. One that
    /// [suspends](Self::suspend) may be resumed instead, and must then repeat whatever asked for the page.
    pub fn page(&self, id: PageId) -> Result<&[u8], Error> {
        match self.find_page(id)? {
            Page::Absent => Err(Error::Damaged),
            Page::Shared(bytes) => Ok(bytes),
            Page::Cached(bytes) => Ok(bytes),
        }
    }

    /// As [`Self::page`], to keep beyond the end of a slice.
    pub fn page_bytes(&self, id: PageId) -> Result<Bytes, Error> {
        match self.find_page(id)? {
            Page::Absent => Err(Error::Damaged),
            Page::Shared(bytes) => Ok(bytes.clone()),
            Page::Cached(bytes) => Ok(Bytes::copy_from_slice(bytes)),
        }
    }

    fn find_page(&self, id: PageId) -> Result<Page<'_>, Error> {
        let own = self.pages.written.get(&id).map(|bytes| bytes.as_ref().into());
        own.or_else(|| self.shelf.find(id)).ok_or_else(|| {
            self.pages.notes().missed.push(page_key(id));
            Error::Missing
        })
    }

    /// `None` deletes it. The operation must also put the head.
    pub fn put_page(&mut self, id: PageId, bytes: Option<Bytes>) {
        self.meter.put_bytes += bytes.as_ref().map_or(0, Bytes::len);
        self.meter.put_bytes -= self.pages.written.insert(id, bytes).flatten().map_or(0, |old| old.len());
    }

    /// Whether the pool is full, or nearly so.
    pub fn is_short_of_room(&self) -> bool {
        self.shelf.is_short_of_room()
    }

    /// T11: every execution of one operation gets the same series. One that chose afresh after it had missed a page would
    /// favour the members that are cached.
    pub fn random(&self) -> u64 {
        let draws = &mut self.pages.notes().draws;
        *draws += 1;
        self.shelf.draw(*draws)
    }

    /// An id for a collection that is to get pages.
    pub fn new_collection(&self) -> u64 {
        let collection = tenure_host::random() as u64;
        self.pages.notes().new_collections.push(collection);
        collection
    }
}

impl Pages for Keys<'_> {
    #[inline]
    fn page(&self, id: PageId) -> Result<&[u8], Error> {
        self.page(id)
    }

    fn share(&self, id: PageId) -> Result<Bytes, Error> {
        self.page_bytes(id)
    }

    fn max_record_bytes(&self) -> usize {
        self.shelf.max_value_bytes()
    }

    fn new_collection(&self) -> Option<u64> {
        Some(self.new_collection())
    }

    fn is_short_of_room(&self) -> bool {
        self.is_short_of_room()
    }
}
