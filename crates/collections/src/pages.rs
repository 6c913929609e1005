//! What a collection asks of whoever stores it.

use std::cell::Cell;

use bytes::Bytes;

use crate::{Error, Result, Shape};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageId {
    pub collection: u64,
    pub number: u32,
}

impl PageId {
    /// The hidden key under which it is stored.
    #[inline]
    pub fn key(&self) -> [u8; 13] {
        // Made in one piece, since reading a word that was written in several stalls the processor.
        let key = u128::from(b'p') | u128::from(self.collection) << 8 | u128::from(self.number) << 72;
        *key.to_le_bytes().first_chunk().expect("it has sixteen")
    }

    /// `None` for a hidden key that is no page's.
    pub fn of_key(key: &[u8]) -> Option<PageId> {
        let (collection, number) = key.strip_prefix(b"p")?.split_first_chunk()?;
        Some(PageId {
            collection: u64::from_le_bytes(*collection),
            number: u32::from_le_bytes(number.try_into().ok()?),
        })
    }
}

pub trait Pages {
    /// [`Error::Missing`] if it must be loaded first, and [`Error::Damaged`] if there is no such page. Several may
    /// be asked for before the command gives up, and should then be loaded together.
    fn page(&self, id: PageId) -> Result<&[u8]>;
    /// As [`Self::page`], to keep.
    fn share(&self, id: PageId) -> Result<Bytes> {
        self.page(id).map(Bytes::copy_from_slice)
    }
    /// Returns once the pages that were missing are loaded, if the command can pause. If not, it must give up.
    fn wait(&self) -> Result<()> {
        Err(Error::Missing)
    }
    /// Of a head or a page.
    fn max_record_bytes(&self) -> usize;
    /// A number that no other collection has had, for one that outgrows its head. `None` keeps it there.
    fn new_collection(&self) -> Option<u64> {
        None
    }
    /// Told of each lookup, step, change and written page, with its size. It may pause, or end the command.
    fn work(&self, _bytes: usize) -> Result<()> {
        Ok(())
    }
    /// As [`Self::work`], for searching this many pages, of which nothing is kept.
    fn search(&self, _pages: usize) -> Result<()> {
        Ok(())
    }
    fn shape(&self) -> &Shape {
        &Shape::STANDARD
    }
    fn is_short_of_room(&self) -> bool {
        false
    }
}

/// A store without pages, in which a collection is only ever a head.
#[derive(Clone, Copy)]
pub struct Inline {
    pub max_record_bytes: usize,
}

impl Pages for Inline {
    fn page(&self, _: PageId) -> Result<&[u8]> {
        Err(Error::Damaged)
    }

    fn max_record_bytes(&self) -> usize {
        self.max_record_bytes
    }
}

/// Remembers where pages are, for a command that comes back to the same ones many times.
pub struct Memo<'a> {
    pages: &'a dyn Pages,
    seen: [Cell<Option<Seen<'a>>>; 128],
}

type Seen<'a> = (PageId, &'a [u8]);

impl<'a> Memo<'a> {
    pub fn of(pages: &'a dyn Pages) -> Memo<'a> {
        Memo { pages, seen: [const { Cell::new(None) }; _] }
    }
}

impl Pages for Memo<'_> {
    fn page(&self, id: PageId) -> Result<&[u8]> {
        let place = &self.seen[id.number as usize % self.seen.len()];
        match place.get() {
            Some((seen, page)) if seen == id => Ok(page),
            _ => self.pages.page(id).inspect(|page| place.set(Some((id, page)))),
        }
    }

    fn wait(&self) -> Result<()> {
        self.pages.wait()
    }

    fn max_record_bytes(&self) -> usize {
        self.pages.max_record_bytes()
    }

    fn work(&self, bytes: usize) -> Result<()> {
        self.pages.work(bytes)
    }

    fn search(&self, pages: usize) -> Result<()> {
        self.pages.search(pages)
    }
}

/// Lets work go on past a missing page, so that all that it needs is asked for in one round.
#[derive(Default)]
pub struct Misses {
    any: bool,
}

impl Misses {
    /// `None` if a page was missing.
    #[inline]
    pub fn note<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        match outcome {
            Err(Error::Missing) => {
                self.any = true;
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    #[inline]
    pub fn end(self) -> Result<()> {
        if self.any { Err(Error::Missing) } else { Ok(()) }
    }
}

/// Asks for many pages at a time, until all that `ask` needs are loaded.
pub(crate) fn gather(pages: &dyn Pages, mut ask: impl FnMut(&mut Misses) -> Result<()>) -> Result<()> {
    loop {
        let mut misses = Misses::default();
        ask(&mut misses)?;
        if misses.end().is_ok() {
            return Ok(());
        }
        pages.wait()?;
    }
}
