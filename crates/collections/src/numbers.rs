//! Giving out page numbers, and collecting what one command writes.
//!
//! Numbers are used again, so that their bound stays near the most pages that the collection ever had (T6). The
//! head lists a few free ones, and names a chain of pages that list the rest.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::head::{Extent, Paging};
use crate::tree::Tree;
use crate::{Error, PageId, Result, varint};

const MOST_IN_HEAD: usize = 32;
const MOST_IN_PAGE: usize = 512;
/// What storing a page takes besides its bytes, about.
const RECORD_BYTES: usize = 48;
/// Pages that are written again grow by up to this part, as they split.
const SPLITTING_ONE_IN: usize = 32;

#[derive(Default)]
pub struct FreeList {
    pub next: Option<u32>,
    pub numbers: Vec<u32>,
}

impl FreeList {
    pub fn decode(mut bytes: &[u8]) -> Result<FreeList> {
        let mut list = FreeList {
            next: varint::take(&mut bytes)?.checked_sub(1),
            numbers: Vec::with_capacity(bytes.len()),
        };
        let mut number = 0_u32;
        while !bytes.is_empty() {
            number = number.checked_add(varint::take(&mut bytes)?).ok_or(Error::Damaged)?;
            list.numbers.push(number);
        }
        Ok(list)
    }

    fn encode(mut self) -> Vec<u8> {
        let (mut out, mut last) = (Vec::with_capacity(4 + 2 * self.numbers.len()), 0);
        varint::put(&mut out, self.next.map_or(0, |next| next.wrapping_add(1)));
        self.numbers.sort_unstable();
        for number in self.numbers {
            varint::put(&mut out, number - std::mem::replace(&mut last, number));
        }
        out
    }
}

/// Reads go to the pages as they were before the command, so a number may be used again as soon as it is freed.
pub struct Writer<'a> {
    pub tree: Tree<'a>,
    bound: u32,
    free: FreeList,
    written: BTreeMap<u32, Option<Bytes>>,
    stored_bytes: usize,
    /// Of the pages that it has freed or replaced, as far as is known.
    pub dead_bytes: usize,
}

/// What is left of a [`Writer`].
pub struct Written {
    pub extent: Extent,
    pub free: Vec<u8>,
    pub pages: Vec<(PageId, Option<Bytes>)>,
    /// The bytes stored, less those that are known to be freed, and what splitting those may add.
    pub growth: usize,
}

impl<'a> Writer<'a> {
    pub fn new(tree: Tree<'a>, paging: Option<Paging<'_>>) -> Result<Writer<'a>> {
        let free = paging.map_or(Ok(FreeList::default()), |paging| FreeList::decode(paging.free))?;
        Ok(Writer {
            tree,
            bound: paging.map_or(0, |paging| paging.extent.bound),
            free,
            written: BTreeMap::new(),
            stored_bytes: 0,
            dead_bytes: 0,
        })
    }

    pub fn add(&mut self, page: Vec<u8>) -> Result<u32> {
        if self.free.numbers.is_empty() {
            self.take_next_list()?;
        }
        let number = self.free.numbers.pop().unwrap_or(self.bound);
        self.bound = self.bound.max(number.checked_add(1).ok_or(Error::Damaged)?);
        self.replace(number, page)?;
        Ok(number)
    }

    pub fn replace(&mut self, number: u32, page: Vec<u8>) -> Result<()> {
        let limit = self.tree.pages.max_record_bytes();
        if page.len() > limit {
            return Err(Error::TooLarge { what: "a value", limit });
        }
        self.tree.pages.work(page.len())?;
        self.stored_bytes += RECORD_BYTES + page.len();
        self.written.insert(number, Some(page.into()));
        Ok(())
    }

    pub fn free(&mut self, number: u32) {
        self.free.numbers.push(number);
        self.written.insert(number, None);
    }

    /// For a page that is freed or replaced, and was at least this long.
    pub fn note_dead(&mut self, bytes: usize) {
        self.dead_bytes = self.dead_bytes.saturating_add(bytes).saturating_add(RECORD_BYTES);
    }

    fn take_next_list(&mut self) -> Result<()> {
        if let Some(page) = self.free.next {
            let list = FreeList::decode(self.tree.page(page)?)?;
            self.free.next = list.next;
            self.free.numbers.extend(list.numbers);
            self.free(page);
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Written> {
        if self.free.numbers.len() > MOST_IN_HEAD {
            // So every page of the chain but the first is full, and a large change reads few of them.
            self.take_next_list()?;
            while self.free.numbers.len() > MOST_IN_HEAD / 2 {
                let page = self.free.numbers.pop().expect("there are many");
                let kept = self.free.numbers.len().saturating_sub(MOST_IN_PAGE).max(MOST_IN_HEAD / 2);
                let list = FreeList { next: self.free.next, numbers: self.free.numbers.split_off(kept) };
                self.replace(page, list.encode())?;
                self.free.next = Some(page);
            }
        }
        let collection = self.tree.collection;
        let pages = self.written.into_iter().map(|(number, page)| (PageId { collection, number }, page));
        Ok(Written {
            extent: Extent { collection, bound: self.bound },
            free: self.free.encode(),
            pages: pages.collect(),
            growth: self
                .stored_bytes
                .saturating_sub(self.dead_bytes)
                .saturating_sub(self.dead_bytes / SPLITTING_ONE_IN),
        })
    }
}
