//! The usual lookup, in which the index nominates one record or none. It needs no task of its own.
//!
//! It reads at most a page and a record, each from one copy, and leaves all else to [`Partition::get`].

use bytes::Bytes;
use tenure_cache::{Served, prefetch};
use tenure_pool::{Lane, MemberId, Members};
use tenure_verbs::{Link, Read};

use super::verdict::{Order, Verdict, judge};
use super::{Found, Nomination};
use crate::format::page::Page;
use crate::format::place::{Location, Pointer};
use crate::{KeyHash, Partition, Value};

pub enum QuickLookup {
    Settled(Found),
    /// For [`Partition::verify`], with what the read brings.
    Reading(Nominee, Read),
    /// Only [`Partition::get`] can tell.
    Unsure,
}

#[derive(Clone, Copy)]
pub struct Nominee {
    location: Location,
    /// Whose copy is being read.
    member: MemberId,
    served: Served,
    /// It is the page that has the key's pointer, and not yet a record.
    is_page: bool,
}

impl Nominee {
    pub fn member(&self) -> MemberId {
        self.member
    }

    /// The memory nodes that have a copy.
    pub fn holders(&self) -> Members {
        self.location.segment.members()
    }
}

/// What the index says of a key. It holds only until another task runs.
#[derive(Clone, Copy)]
pub struct Clue(Said);

#[derive(Clone, Copy)]
enum Said {
    Absent(Served),
    Logged(Pointer),
    Paged(Pointer),
    /// The page for this hash is not in memory.
    PageMissing(usize, u32),
    Unsure,
}

impl Partition {
    /// The steps to take before [`Self::clue`], in order. See [`tenure_cache::prefetch`].
    #[inline]
    pub fn prefetch_index(&self) {
        prefetch(&self.index);
    }

    #[inline]
    pub fn prefetch_tail(&self, hash: KeyHash) {
        let index = self.index.borrow();
        prefetch(&*index.checkpoint);
        index.tail.prefetch(hash.filed);
    }

    #[inline]
    pub fn prefetch_directory(&self, hash: KeyHash) {
        self.index.borrow().checkpoint.prefetch_directory(hash.filed);
    }

    #[inline]
    pub fn prefetch_page(&self, hash: KeyHash) {
        self.index.borrow().checkpoint.prefetch_page(hash.filed);
    }

    pub fn clue(&self, key: &[u8], hash: KeyHash) -> Clue {
        let (index, hash) = (self.index.borrow(), hash.filed);
        let in_page = |page: &Page<'_>| {
            let mut pointers = page.find(hash);
            match pointers.next() {
                None => Said::Absent(Served::Page),
                Some(only) if pointers.next().is_none() => {
                    prefetch(&index.checkpoint.manifest.table[only.slot as usize].segment);
                    Said::Paged(only)
                }
                Some(_) => Said::Unsure,
            }
        };
        Clue(match index.nominate(hash, key) {
            Nomination::Deleted => Said::Absent(Served::Tail),
            Nomination::Tail(&[pointer]) => Said::Logged(pointer),
            Nomination::Inherited(&[(slot, listing), ..]) => Said::Logged(listing.pointer(slot)),
            Nomination::Tail(_) | Nomination::Inherited(_) => Said::Unsure,
            Nomination::Checkpoint => match index.checkpoint.pages_of(hash) {
                pages if pages.len() == 1 => {
                    let page = pages.start;
                    index.checkpoint.with_resident(page, in_page).unwrap_or(Said::PageMissing(page, hash))
                }
                pages if pages.is_empty() => Said::Absent(Served::Page),
                _ => Said::Unsure,
            },
        })
    }

    pub fn quick_lookup(&self, clue: Clue) -> QuickLookup {
        let index = &mut *self.index.borrow_mut();
        let (location, served, is_page) = match clue.0 {
            Said::Absent(served) => return settled(None, served, 0),
            Said::Logged(pointer) => (self.log.borrow().chain.locate(pointer), Served::Tail, false),
            Said::Paged(pointer) => (index.checkpoint.locate(pointer), Served::Page, false),
            Said::PageMissing(page, hash) => match index.shortcuts.get(hash) {
                Some(packed) => (index.checkpoint.locate(Pointer::unpack(packed)), Served::Shortcut, false),
                None => (index.checkpoint.locate_page(page), Served::Missed, true),
            },
            Said::Unsure => return QuickLookup::Unsure,
        };
        self.ask_for(location, served, is_page)
    }

    #[inline]
    fn ask_for(&self, location: Location, served: Served, is_page: bool) -> QuickLookup {
        let segments = self.segments();
        let (copy, _) = segments.by_preference(self.id, location.segment);
        let link = segments.pool.live_link(copy.member, Lane::Request);
        link.filter(Link::has_room_to_read).map_or(QuickLookup::Unsure, |link| {
            let nominee = Nominee { location, member: copy.member, served, is_page };
            QuickLookup::Reading(nominee, segments.read_on(&link, copy, location))
        })
    }

    /// S5: a record settles nothing unless it is valid, and has this very key.
    pub fn verify(&self, key: &[u8], hash: KeyHash, nominee: Nominee, record: Bytes) -> QuickLookup {
        if nominee.is_page {
            return self
                .follow_page(key, hash.filed, nominee.location, &record)
                .unwrap_or(QuickLookup::Unsure);
        }
        let value = match judge(self.id, key, &[nominee.location], &[record], Order::NewestFirst) {
            Verdict::Present(value) => Some(value),
            Verdict::Deleted => None,
            Verdict::Silent | Verdict::Unreadable(_) => return QuickLookup::Unsure,
        };
        settled(value, nominee.served, 1 + usize::from(nominee.served == Served::Missed))
    }

    /// S6: the page counts only if the index still leads this key to it.
    fn follow_page(&self, key: &[u8], hash: u32, location: Location, record: &[u8]) -> Option<QuickLookup> {
        let index = &mut *self.index.borrow_mut();
        let pages = index.checkpoint.pages_of(hash);
        let page = (pages.len() == 1).then_some(pages.start);
        let page = page.filter(|&page| index.checkpoint.locate_page(page) == location);
        let page = page.filter(|_| matches!(index.nominate(hash, key), Nomination::Checkpoint))?;
        match index.checkpoint.find_in_record(page, hash, record).ok()?[..] {
            [] => Some(settled(None, Served::Missed, 1)),
            [pointer] => {
                pointer.pack().inspect(|&packed| index.shortcuts.insert(hash, packed));
                Some(self.ask_for(index.checkpoint.locate(pointer), Served::Missed, false))
            }
            _ => None,
        }
    }
}

#[inline]
fn settled(value: Option<Value>, served: Served, verbs: usize) -> QuickLookup {
    QuickLookup::Settled(Found { value, served, verbs, left_out_bytes: 0 })
}
