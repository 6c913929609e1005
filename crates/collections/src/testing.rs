//! Pages in memory, for tests and measurements.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::{Error, PageId, Pages, Result, Shape};

pub struct MemoryPages {
    pub shape: Shape,
    pub is_short_of_room: bool,
    pub max_record_bytes: usize,
    /// With whether each is loaded.
    pub stored: FxHashMap<PageId, (Bytes, Cell<bool>)>,
    /// Whether a command may wait for its pages, and need not be run again.
    pub can_wait: bool,
    /// How often one has.
    pub waits: Cell<usize>,
    /// How many times a page has been asked for.
    pub asked: Cell<u64>,
    /// The bytes of the pages that have been loaded, and of the [work](Pages::work) that has been told of.
    pub charged_bytes: Cell<usize>,
    missed: RefCell<BTreeSet<PageId>>,
    recent: RefCell<Option<Vec<PageId>>>,
    collections: Cell<u64>,
}

impl MemoryPages {
    pub fn new(shape: Shape) -> MemoryPages {
        MemoryPages {
            shape,
            is_short_of_room: false,
            max_record_bytes: 4 << 20,
            stored: FxHashMap::default(),
            can_wait: false,
            waits: Cell::new(0),
            asked: Cell::new(0),
            charged_bytes: Cell::new(0),
            missed: RefCell::default(),
            recent: RefCell::default(),
            collections: Cell::new(0),
        }
    }

    pub fn store(&mut self, pages: impl IntoIterator<Item = (PageId, Option<Bytes>)>) {
        for (id, page) in pages {
            match page {
                Some(page) => self.stored.insert(id, (page, true.into())),
                None => self.stored.remove(&id),
            };
        }
    }

    pub fn evict(&self, mut is_chosen: impl FnMut(PageId) -> bool) {
        self.stored
            .iter()
            .filter(|&(&id, _)| is_chosen(id))
            .for_each(|(_, (_, is_loaded))| is_loaded.set(false));
    }

    /// Chooses only among those that have been read since the last call, so it takes no longer than reading them did.
    pub fn evict_recent(&self, mut is_chosen: impl FnMut() -> bool) {
        let recent = self.recent.replace(Some(Vec::new())).into_iter().flatten().filter(|_| is_chosen());
        recent.filter_map(|id| self.stored.get(&id)).for_each(|(_, is_loaded)| is_loaded.set(false));
    }

    pub fn has_missed(&self) -> bool {
        !self.missed.borrow().is_empty()
    }

    /// One round trip. Returns how many it loaded.
    pub fn load_missed(&self) -> usize {
        let missed = self.missed.take();
        missed.iter().for_each(|id| self.stored[id].1.set(true));
        self.charged_bytes
            .update(|bytes| bytes + missed.iter().map(|id| self.stored[id].0.len()).sum::<usize>());
        missed.len()
    }
}

impl Pages for MemoryPages {
    fn page(&self, id: PageId) -> Result<&[u8]> {
        self.asked.set(self.asked.get() + 1);
        self.recent.borrow_mut().iter_mut().for_each(|recent| recent.push(id));
        match self.stored.get(&id).ok_or(Error::Damaged)? {
            (page, is_loaded) if is_loaded.get() => Ok(page),
            _ => {
                self.missed.borrow_mut().insert(id);
                Err(Error::Missing)
            }
        }
    }

    fn wait(&self) -> Result<()> {
        if !self.can_wait {
            return Err(Error::Missing);
        }
        assert!(self.load_missed() > 0, "it waits for nothing");
        self.waits.update(|waits| waits + 1);
        Ok(())
    }

    fn max_record_bytes(&self) -> usize {
        self.max_record_bytes
    }

    fn new_collection(&self) -> Option<u64> {
        Some(self.collections.replace(self.collections.get() + 1))
    }

    fn work(&self, bytes: usize) -> Result<()> {
        self.charged_bytes.update(|charged| charged + bytes);
        Ok(())
    }

    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn is_short_of_room(&self) -> bool {
        self.is_short_of_room
    }
}
