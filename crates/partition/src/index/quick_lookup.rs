//! The usual lookup, in which the index nominates one record or none. It needs no task of its own.
//!
//! It reads at most a page and a record, each from one copy, and leaves all else to [`Partition::get`].

use smallvec::SmallVec;
use tenure_cache::{Cached, Served, prefetch};
use tenure_pool::{Drawbacks, Lane, MemberId, Members, Pool};
use tenure_verbs::{Link, Read};

use super::verdict::judge_alone;
use super::{Found, Nomination};
use crate::format::page::Page;
use crate::format::place::{Location, Pointer};
use crate::{KeyHash, Partition};

pub enum QuickLookup<'a> {
    Settled(Found<Cached<'a>>),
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

/// How the members stand that some lookups have considered. It holds only until another task runs.
#[derive(Default)]
pub struct Holders(SmallVec<[(MemberId, Drawbacks, Option<Link>); 4]>);

impl Holders {
    #[inline(always)]
    fn of(&mut self, pool: &Pool, member: MemberId) -> &mut (MemberId, Drawbacks, Option<Link>) {
        let place =
            self.0.iter().position(|known| known.0 == member).unwrap_or_else(|| self.add(pool, member));
        &mut self.0[place]
    }

    #[inline(never)]
    fn add(&mut self, pool: &Pool, member: MemberId) -> usize {
        self.0.push((member, pool.drawbacks(member), pool.live_link(member, Lane::Request)));
        self.0.len() - 1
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
    pub fn clue<'a>(&self, key: impl Fn() -> &'a [u8], hash: KeyHash) -> Clue {
        let (index, hash) = (self.index.borrow(), hash.filed);
        Clue(match index.nominate_by(hash, key) {
            Nomination::Deleted => Said::Absent(Served::Tail),
            Nomination::Tail(&[pointer]) => Said::Logged(pointer),
            Nomination::Inherited(&[(slot, listing), ..]) => Said::Logged(listing.pointer(slot)),
            Nomination::Bridged(_) | Nomination::Tail(_) | Nomination::Inherited(_) => Said::Unsure,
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

    #[inline(always)]
    pub fn quick_lookup(&self, clue: Clue, holders: &mut Holders) -> QuickLookup<'static> {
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
        self.ask_for(location, served, is_page, holders)
    }

    #[inline(always)]
    fn ask_for(
        &self,
        location: Location,
        served: Served,
        is_page: bool,
        holders: &mut Holders,
    ) -> QuickLookup<'static> {
        let (segments, pool) = (self.segments(), &self.segments().pool);
        let (copy, _) = segments.by_drawbacks(self.id, location.segment, |member| holders.of(pool, member).1);
        match holders.of(pool, copy.member) {
            (_, drawbacks, Some(link)) if !copy.is_folded() && link.has_room_to_read() => {
                let read = segments.read_on(link, copy, location);
                if link.is_filling_frame() {
                    *drawbacks = drawbacks.once_asked();
                }
                QuickLookup::Reading(Nominee { location, member: copy.member, served, is_page }, read)
            }
            _ => QuickLookup::Unsure,
        }
    }

    /// S5: a record settles nothing unless it is valid, and has this very key.
    #[inline(always)]
    pub fn verify<'a>(
        &self,
        key: &[u8],
        hash: KeyHash,
        nominee: &Nominee,
        record: &'a [u8],
    ) -> QuickLookup<'a> {
        let Nominee { location, served, is_page, .. } = *nominee;
        let next = if is_page {
            self.follow_page(key, hash.filed, location, record)
        } else {
            let verbs = 1 + usize::from(served == Served::Missed);
            judge_alone(key, location.place(self.id), record).map(|value| settled(value, served, verbs))
        };
        next.unwrap_or(QuickLookup::Unsure)
    }

    /// S6: the page counts only if the index still leads this key to it.
    fn follow_page(
        &self,
        key: &[u8],
        hash: u32,
        location: Location,
        record: &[u8],
    ) -> Option<QuickLookup<'static>> {
        let index = &mut *self.index.borrow_mut();
        let pages = index.checkpoint.pages_of(hash);
        let page = (pages.len() == 1).then_some(pages.start);
        let page = page.filter(|&page| index.checkpoint.locate_page(page) == location);
        let page = page.filter(|_| matches!(index.nominate(hash, key), Nomination::Checkpoint))?;
        match index.checkpoint.find_in_record(page, hash, record).ok()?[..] {
            [] => Some(settled(None, Served::Missed, 1)),
            [pointer] => {
                let packed = pointer.pack().filter(|_| !index.checkpoint.is_resident(page));
                packed.inspect(|&packed| index.shortcuts.insert(hash, packed));
                Some(self.ask_for(
                    index.checkpoint.locate(pointer),
                    Served::Missed,
                    false,
                    &mut Holders::default(),
                ))
            }
            _ => None,
        }
    }
}

#[inline]
fn settled(value: Option<Cached<'_>>, served: Served, verbs: usize) -> QuickLookup<'_> {
    QuickLookup::Settled(Found { value, served, verbs, left_out_bytes: 0 })
}
