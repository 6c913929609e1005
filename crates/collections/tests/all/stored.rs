//! One collection, run as the store runs it.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use tenure_collections::testing::MemoryPages;
use tenure_collections::{Census, Collection, Difference, Error, MAPS, PageId, Result, Shape, extent_of};

/// What the log adds to a record, with its key.
const FRAMING_BYTES: usize = 56;

type StoredPages = rustc_hash::FxHashMap<PageId, (Bytes, Cell<bool>)>;

pub struct Stored {
    pub head: Bytes,
    pub pages: MemoryPages,
    /// Of the last command.
    pub cost: Cost,
    /// After each change. It reads both states whole.
    pub checks_differences: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub written_bytes: usize,
    pub loaded_pages: usize,
    pub round_trips: usize,
    pub may_borrow: bool,
}

impl Stored {
    pub fn new(shape: Shape) -> Stored {
        let pages = MemoryPages::new(shape);
        Stored {
            head: Collection::new(&pages).finish().unwrap().head,
            pages,
            cost: Cost::default(),
            checks_differences: false,
        }
    }

    pub fn try_run<T>(&mut self, mut command: impl FnMut(&mut Collection<'_>) -> Result<T>) -> Result<T> {
        self.cost = Cost::default();
        let (answer, update) = loop {
            let outcome = Collection::open(&self.head, &self.pages).and_then(|mut collection| {
                let answer = command(&mut collection)?;
                Ok((answer, collection.is_changed().then(|| collection.finish()).transpose()?))
            });
            let loaded = self.pages.load_missed();
            match outcome {
                Err(Error::Missing) => assert!(loaded > 0 && !self.pages.can_wait),
                Ok(_) if loaded > 0 => panic!("it went on without a page"),
                outcome => break outcome?,
            }
            self.cost.loaded_pages += loaded;
            self.cost.round_trips += 1;
        };
        self.cost.round_trips += self.pages.waits.take();
        if let Some(update) = update {
            self.cost.may_borrow = update.only_removes;
            let lengths = update.pages.iter().map(|(_, page)| page.as_ref().map_or(0, Bytes::len));
            self.cost.written_bytes =
                lengths.chain([update.head.len()]).map(|bytes| bytes + FRAMING_BYTES).sum();
            let old_head = std::mem::replace(&mut self.head, update.head);
            let old = extent_of(&old_head);
            let old_pages = self.checks_differences.then(|| self.pages.stored.clone());
            let written =
                BTreeMap::from_iter(update.pages.iter().map(|(id, page)| (id.number, page.is_some())));
            self.pages.store(update.pages);
            old_pages.inspect(|pages| self.check_differences(&old_head, pages, &written));
            if let Some(old) =
                old.filter(|old| extent_of(&self.head).is_none_or(|new| new.collection != old.collection))
            {
                self.pages.stored.retain(|id, _| id.collection != old.collection || id.number >= old.bound);
            }
        }
        Ok(answer)
    }

    fn check_differences(&self, old_head: &[u8], old_pages: &StoredPages, written: &BTreeMap<u32, bool>) {
        let id_of = |head| extent_of(head).map(|extent| extent.collection);
        if id_of(old_head).is_none() || id_of(old_head) != id_of(&self.head) {
            return;
        }
        let [old_pages, new_pages] = [old_pages, &self.pages.stored].map(|stored| {
            let mut pages = MemoryPages::new(self.pages.shape);
            pages.store(stored.iter().map(|(&id, (page, _))| (id, Some(page.clone()))));
            pages
        });
        let (old, new) = (Collection::open(old_head, &old_pages), Collection::open(&self.head, &new_pages));
        let (old, new) = (old.unwrap(), new.unwrap());
        let mut both = BTreeMap::<_, [_; 2]>::new();
        for (side, collection) in [&old, &new].into_iter().enumerate() {
            for map in 0..MAPS as u8 {
                for (key, value) in collection.iter(map).unwrap().map(Result::unwrap) {
                    both.entry((map, key)).or_default()[side] = Some(value);
                }
            }
        }
        let differing = both.into_iter().filter(|(_, [old, new])| old != new);
        let expected = differing.map(|((map, key), [old, new])| Difference { map, key, old, new });
        assert!(new.differences_from(&old, written) == Ok(expected.collect()));
    }

    pub fn run<T>(&mut self, command: impl FnMut(&mut Collection<'_>) -> Result<T>) -> T {
        self.try_run(command).unwrap()
    }

    /// What it takes in a pool.
    pub fn room(&self) -> usize {
        let records = self.pages.stored.values().map(|(page, _)| page).chain([&self.head]);
        records.map(|record| record.len() + FRAMING_BYTES).sum()
    }

    /// Also checks that the store has no page that the collection does not use.
    pub fn verify(&mut self) -> Census {
        let census = loop {
            match Collection::verify(&self.head, &self.pages) {
                Err(Error::Missing) => assert!(self.pages.load_missed() > 0),
                census => break census.unwrap(),
            }
        };
        assert_eq!(census.pages.len(), self.pages.stored.len());
        census
    }
}
