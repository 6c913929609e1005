//! The usual lookup, in which the index nominates one record or none. It needs no task of its own.
//!
//! It settles only what the first step of [`Partition::get`] would, and leaves all else to that.

use bytes::Bytes;
use tenure_cache::Served;
use tenure_pool::{Lane, MemberId};
use tenure_verbs::{Link, Read};

use super::Found;
use super::lookup::{Order, Verdict};
use crate::format::place::Location;
use crate::{KeyHash, Partition};

pub enum Glance {
    Absent(Found),
    /// For [`Partition::confirm`], with what the read brings.
    Reading(Nominee, Read),
    /// Only [`Partition::get`] can tell.
    Unsure,
}

#[derive(Clone, Copy)]
pub struct Nominee {
    location: Location,
    served: Served,
}

impl Nominee {
    pub fn member(&self) -> MemberId {
        self.location.segment.member
    }
}

impl Partition {
    pub fn glance(&self, key: &[u8], hash: KeyHash) -> Glance {
        let (index, hash) = (self.index.borrow(), hash.filed);
        let absent = |served| Glance::Absent(Found { value: None, served, verbs: 0 });
        let logged = |pointer| (self.log.borrow().chain.locate(pointer), Served::Tail);
        let (location, served) = if let Some(newest) = index.tail.find(hash, key) {
            match newest.pointers {
                _ if newest.deleted => return absent(Served::Tail),
                &[pointer] => logged(pointer),
                _ => return Glance::Unsure,
            }
        } else if let Some(&(slot, listing)) = index.inherited.find(hash).first() {
            logged(listing.pointer(slot))
        } else {
            let Some(page) = index.checkpoint.page_of(hash) else { return absent(Served::Page) };
            let Some(page) = index.checkpoint.with_resident(page, |page| {
                let mut pointers = page.find(hash);
                (pointers.next(), pointers.next())
            }) else {
                return Glance::Unsure;
            };
            match page {
                (None, _) => return absent(Served::Page),
                (Some(pointer), None) => (index.checkpoint.locate(pointer), Served::Page),
                _ => return Glance::Unsure,
            }
        };
        let segments = self.segments();
        let link = segments.pool.live_link(location.segment.member, Lane::Request);
        link.filter(Link::has_room_to_read).map_or(Glance::Unsure, |link| {
            Glance::Reading(Nominee { location, served }, segments.read_on(&link, location))
        })
    }

    /// S5: `None` unless `record` is valid, and has this very key.
    pub fn confirm(&self, key: &[u8], nominee: Nominee, record: Bytes) -> Option<Found> {
        let value = match self.judge(key, &[nominee.location], &[record], Order::NewestFirst) {
            Verdict::Present(value) => Some(value),
            Verdict::Deleted => None,
            Verdict::Silent | Verdict::Unreadable(_) => return None,
        };
        Some(Found { value, served: nominee.served, verbs: 1 })
    }
}
