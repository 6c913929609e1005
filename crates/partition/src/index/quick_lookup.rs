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
#[derive(Clone, Copy, Default)]
pub struct Clue(Said);

#[derive(Clone, Copy, Default)]
enum Said {
    Absent(Served),
    Logged(Pointer),
    /// The page for this hash has yet to be searched.
    InPage(usize, u32),
    Paged(Pointer),
    /// The page for this hash is not in memory.
    PageMissing(usize, u32),
    #[default]
    Unsure,
}

impl Partition {
    /// The first step of a lookup. Each fetches what the next needs: see [`tenure_cache::prefetch`].
    #[inline]
    pub fn prefetch_index(&self, hash: KeyHash) {
        let index = self.index.borrow();
        index.tail.prefetch(hash.filed);
        index.checkpoint.prefetch_directory(hash.filed);
    }

    #[inline]
    pub fn clue(&self, key: &[u8], hash: KeyHash) -> Clue {
        let (index, hash) = (self.index.borrow(), hash.filed);
        Clue(match index.nominate(hash, key) {
            Nomination::Deleted => Said::Absent(Served::Tail),
            Nomination::Tail(&[pointer]) => Said::Logged(pointer),
            Nomination::Inherited(&[(slot, listing), ..]) => Said::Logged(listing.pointer(slot)),
            Nomination::Tail(_) | Nomination::Inherited(_) => Said::Unsure,
            Nomination::Checkpoint => match index.checkpoint.pages_of(hash) {
                pages if pages.len() == 1 => {
                    index.checkpoint.prefetch_page(pages.start, hash);
                    Said::InPage(pages.start, hash)
                }
                pages if pages.is_empty() => Said::Absent(Served::Page),
                _ => Said::Unsure,
            },
        })
    }

    /// Searches the page that the clue leads to, if that is in memory.
    #[inline]
    pub fn follow(&self, clue: &mut Clue) {
        let Said::InPage(page, hash) = clue.0 else { return };
        let checkpoint = &self.index.borrow().checkpoint;
        let search = |page: &Page<'_>| {
            page.find(hash).fold(Said::Absent(Served::Page), |said, pointer| {
                prefetch(&checkpoint.manifest.table[pointer.slot as usize].segment);
                if let Said::Absent(_) = said { Said::Paged(pointer) } else { Said::Unsure }
            })
        };
        clue.0 = checkpoint.with_resident(page, search).unwrap_or(Said::PageMissing(page, hash));
    }

    #[inline]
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
            Said::InPage(..) | Said::Unsure => return QuickLookup::Unsure,
        };
        self.ask_for(location, served, is_page)
    }

    #[inline(always)]
    fn ask_for(&self, location: Location, served: Served, is_page: bool) -> QuickLookup {
        let segments = self.segments();
        let (copy, _) = segments.by_preference(self.id, location.segment);
        let link = segments.pool.live_link(copy.member, Lane::Request).filter(|_| !copy.is_folded());
        link.filter(Link::has_room_to_read).map_or(QuickLookup::Unsure, |link| {
            let nominee = Nominee { location, member: copy.member, served, is_page };
            QuickLookup::Reading(nominee, segments.read_on(&link, copy, location))
        })
    }

    /// S5: a record settles nothing unless it is valid, and has this very key.
    #[inline]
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
