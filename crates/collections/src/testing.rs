//! Pages in memory, for tests and measurements.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::{Error, PageId, Pages, Result, Shape};

pub struct MemoryPages {
    pub shape: Shape,
    pub max_record_bytes: usize,
    /// With whether each is loaded.
    pub stored: FxHashMap<PageId, (Bytes, bool)>,
    /// How many times a page has been asked for.
    pub asked: Cell<u64>,
    missed: RefCell<BTreeSet<PageId>>,
    collections: Cell<u64>,
}

impl MemoryPages {
    pub fn new(shape: Shape) -> MemoryPages {
        MemoryPages {
            shape,
            max_record_bytes: 4 << 20,
            stored: FxHashMap::default(),
            asked: Cell::new(0),
            missed: RefCell::default(),
            collections: Cell::new(0),
        }
    }

    pub fn store(&mut self, pages: impl IntoIterator<Item = (PageId, Option<Bytes>)>) {
        for (id, page) in pages {
            match page {
                Some(page) => self.stored.insert(id, (page, true)),
                None => self.stored.remove(&id),
            };
        }
    }

    pub fn evict(&mut self, mut is_chosen: impl FnMut(PageId) -> bool) {
        self.stored.iter_mut().for_each(|(&id, (_, is_loaded))| *is_loaded &= !is_chosen(id));
    }

    /// One round trip. Returns what it loaded.
    pub fn load_missed(&mut self) -> BTreeSet<PageId> {
        let missed = self.missed.take();
        missed.iter().for_each(|id| self.stored.get_mut(id).expect("only stored pages are missed").1 = true);
        missed
    }
}

impl Pages for MemoryPages {
    fn page(&self, id: PageId) -> Result<&[u8]> {
        self.asked.set(self.asked.get() + 1);
        match self.stored.get(&id).ok_or(Error::Damaged)? {
            (page, true) => Ok(page),
            _ => {
                self.missed.borrow_mut().insert(id);
                Err(Error::Missing)
            }
        }
    }

    fn max_record_bytes(&self) -> usize {
        self.max_record_bytes
    }

    fn new_collection(&self) -> Option<u64> {
        Some(self.collections.replace(self.collections.get() + 1))
    }

    fn shape(&self) -> &Shape {
        &self.shape
    }
}
