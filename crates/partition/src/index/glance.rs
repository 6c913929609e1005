//! The usual lookup, in which the index nominates one record or none. It needs no task of its own.
//!
//! It settles only what the first step of [`Partition::get`] would, and leaves all else to that.

use bytes::Bytes;
use tenure_cache::{Served, prefetch};
use tenure_pool::{Lane, MemberId, Members};
use tenure_verbs::{Link, Read};

use super::verdict::{Order, Verdict};
use super::{Found, Nomination};
use crate::format::page::Page;
use crate::format::place::{Location, Pointer};
use crate::{KeyHash, Partition};

pub enum Glance {
    Absent(Found),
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
    Unsure,
}

impl Partition {
    /// The steps to take before [`Self::clue`], in order. See [`tenure_cache::prefetch`].
    #[inline]
    pub fn foresee_index(&self) {
        prefetch(&self.index);
    }

    #[inline]
    pub fn foresee_tail(&self, hash: KeyHash) {
        let index = self.index.borrow();
        prefetch(&*index.checkpoint);
        index.tail.foresee(hash.filed);
    }

    #[inline]
    pub fn foresee_directory(&self, hash: KeyHash) {
        self.index.borrow().checkpoint.foresee_directory(hash.filed);
    }

    #[inline]
    pub fn foresee_page(&self, hash: KeyHash) {
        self.index.borrow().checkpoint.foresee_page(hash.filed);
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
            Nomination::Checkpoint => match index.checkpoint.page_of(hash) {
                None => Said::Absent(Served::Page),
                Some(page) => index.checkpoint.with_resident(page, in_page).unwrap_or(Said::Unsure),
            },
        })
    }

    pub fn glance(&self, clue: Clue) -> Glance {
        let (location, served) = match clue.0 {
            Said::Absent(served) => {
                return Glance::Absent(Found { value: None, served, verbs: 0, left_out_bytes: 0 });
            }
            Said::Logged(pointer) => (self.log.borrow().chain.locate(pointer), Served::Tail),
            Said::Paged(pointer) => (self.index.borrow().checkpoint.locate(pointer), Served::Page),
            Said::Unsure => return Glance::Unsure,
        };
        let segments = self.segments();
        let (copy, _) = segments.by_preference(self.id, location.segment);
        let link = segments.pool.live_link(copy.member, Lane::Request);
        link.filter(Link::has_room_to_read).map_or(Glance::Unsure, |link| {
            Glance::Reading(
                Nominee { location, member: copy.member, served },
                segments.read_on(&link, copy, location),
            )
        })
    }

    /// S5: `None` unless `record` is valid, and has this very key.
    pub fn verify(&self, key: &[u8], nominee: Nominee, record: Bytes) -> Option<Found> {
        let value = match self.judge(key, &[nominee.location], &[record], Order::NewestFirst) {
            Verdict::Present(value) => Some(value),
            Verdict::Deleted => None,
            Verdict::Silent | Verdict::Unreadable(_) => return None,
        };
        Some(Found { value, served: nominee.served, verbs: 1, left_out_bytes: 0 })
    }
}
