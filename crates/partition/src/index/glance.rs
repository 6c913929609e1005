//! The usual lookup, in which the index nominates one record or none. It needs no task of its own.
//!
//! It settles only what the first step of [`Partition::get`] would, and leaves all else to that.

use bytes::Bytes;
use tenure_cache::Served;
use tenure_pool::{Lane, MemberId, Members};
use tenure_verbs::{Link, Read};

use super::verdict::{Order, Verdict};
use super::{Found, Nomination};
use crate::format::place::Location;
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

impl Partition {
    pub fn glance(&self, key: &[u8], hash: KeyHash) -> Glance {
        let (index, hash) = (self.index.borrow(), hash.filed);
        let absent = |served| Glance::Absent(Found { value: None, served, verbs: 0, left_out_bytes: 0 });
        let logged = |pointer| (self.log.borrow().chain.locate(pointer), Served::Tail);
        let (location, served) = match index.nominate(hash, key) {
            Nomination::Deleted => return absent(Served::Tail),
            Nomination::Tail(&[pointer]) => logged(pointer),
            Nomination::Inherited(&[(slot, listing), ..]) => logged(listing.pointer(slot)),
            Nomination::Tail(_) | Nomination::Inherited(_) => return Glance::Unsure,
            Nomination::Checkpoint => {
                let Some(page) = index.checkpoint.page_of(hash) else { return absent(Served::Page) };
                let first_two = index.checkpoint.with_resident(page, |page| {
                    let mut pointers = page.find(hash);
                    (pointers.next(), pointers.next())
                });
                match first_two {
                    Some((None, _)) => return absent(Served::Page),
                    Some((Some(pointer), None)) => (index.checkpoint.locate(pointer), Served::Page),
                    _ => return Glance::Unsure,
                }
            }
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
