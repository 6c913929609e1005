//! S54: a reply that has no room on a sheet is saved in the **annex**, in the same batch, and its receipt says where.
//!
//! The annex is a row of hidden keys, its *parts*. One more key has the range of those that may exist. So an heir deletes every
//! part that no receipt names, even if an owner that knew of no annex has rewritten the sheets in between.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64;

use super::Receipt;
use super::sheet::{Id, Key, Writes};

pub const RANGE_KEY: Key = *b"an";
const PARTS: usize = 1 << 15;
const DELETED_PER_BATCH: usize = 256;

pub fn key(part: usize) -> Key {
    (part as u16 | PARTS as u16).to_be_bytes()
}

/// Where a reply is.
#[derive(Clone, Copy, PartialEq)]
pub struct Place {
    first: u16,
    count: u16,
    /// A sheet may still have a receipt that was acknowledged, and whose parts have been used again.
    check: u64,
}

impl Place {
    pub const BYTES: usize = 12;

    pub fn parts(self) -> Range<usize> {
        usize::from(self.first)..usize::from(self.first) + usize::from(self.count)
    }

    pub fn encode(self, bytes: &mut Vec<u8>) {
        bytes.put_u16_le(self.first);
        bytes.put_u16_le(self.count);
        bytes.put_u64_le(self.check);
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Place> {
        let (first, count) = (bytes.try_get_u16_le().ok()?, bytes.try_get_u16_le().ok()?);
        Some(Place { first, count, check: bytes.try_get_u64_le().ok()? }).filter(|it| it.parts().end <= PARTS)
    }

    /// For what was read from its parts.
    pub fn receipt(self, reply: Vec<u8>) -> Receipt {
        if xxh3_64(&reply) == self.check { Receipt::Reply(reply.into()) } else { Receipt::Forgotten }
    }
}

struct Entry {
    place: Place,
    /// In memory until it is saved, and from when it has been read back until a repeat takes it.
    at_hand: Option<Receipt>,
    has_left: bool,
}

/// What a batch in flight does here.
struct Launch {
    writes: usize,
    added: Vec<Id>,
    deleted: Vec<usize>,
}

pub struct Annex {
    part_bytes: usize,
    entries: BTreeMap<Id, Entry>,
    /// No entry has a part from here on.
    end: usize,
    /// The parts that may exist once the batches in flight are saved.
    stored: BTreeSet<usize>,
    is_range_unsaved: bool,
    flight: VecDeque<Launch>,
}

impl Annex {
    /// `range` is an error if that key is damaged.
    pub fn new<E>(range: Result<Option<Bytes>, E>, part_bytes: usize) -> Annex {
        let decode = |mut bytes: Bytes| {
            Some(usize::from(bytes.try_get_u16_le().ok()?)..PARTS.min(bytes.try_get_u16_le().ok()?.into()))
        };
        let stored = range.transpose().map_or(0..0, |read| read.ok().and_then(decode).unwrap_or(0..PARTS));
        let (entries, flight) = Default::default();
        Annex { part_bytes, entries, end: 0, stored: stored.collect(), is_range_unsaved: false, flight }
    }

    pub fn replies(&self) -> usize {
        self.entries.len()
    }

    pub fn is_crowded(&self) -> bool {
        self.entries.len() > PARTS / 8
    }

    /// For a receipt that an earlier owner saved.
    pub fn inherit(&mut self, id: Id, place: Place) {
        self.insert(id, Entry { place, at_hand: None, has_left: true });
    }

    fn insert(&mut self, id: Id, entry: Entry) {
        self.end = self.end.max(entry.place.parts().end);
        self.entries.insert(id, entry);
    }

    /// The free parts that a reply of this length would get.
    pub fn room_for(&self, bytes: usize) -> Option<Range<usize>> {
        let count = bytes.div_ceil(self.part_bytes);
        if self.end + count <= PARTS {
            return Some(self.end..self.end + count);
        }
        let mut first = 0;
        for used in self.used().into_iter().chain([PARTS]) {
            if used - first >= count {
                return Some(first..first + count);
            }
            first = used + 1;
        }
        None
    }

    pub fn add(&mut self, id: Id, reply: Bytes) -> Option<Place> {
        let parts = self.room_for(reply.len())?;
        let place = Place { first: parts.start as u16, count: parts.len() as u16, check: xxh3_64(&reply) };
        self.insert(id, Entry { place, at_hand: Some(Receipt::Reply(reply)), has_left: false });
        Some(place)
    }

    /// `None` if it must be read first.
    pub fn take(&mut self, id: Id, is_saved: bool) -> Option<Receipt> {
        let at_hand = &mut self.entries.get_mut(&id).expect("each place has its entry").at_hand;
        if is_saved { at_hand.take() } else { at_hand.clone() }
    }

    pub fn note_read(&mut self, id: Id, place: Place, receipt: Receipt) {
        if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.place == place) {
            entry.at_hand.get_or_insert(receipt);
        }
    }

    pub fn retain(&mut self, is_kept: impl Fn(Id) -> bool) {
        self.entries.retain(|&id, _| is_kept(id));
        self.end = self.entries.values().map(|entry| entry.place.parts().end).max().unwrap_or(0);
    }

    fn used(&self) -> BTreeSet<usize> {
        self.entries.values().flat_map(|entry| entry.place.parts()).collect()
    }

    pub fn is_untidy(&self) -> bool {
        !self.stored.is_subset(&self.used())
    }

    /// Adds what the next batch must write, or delete.
    pub fn launch(&mut self, writes: &mut Writes) {
        let (before, mut added) = (writes.len(), Vec::new());
        let deleted = Vec::from_iter(self.stored.difference(&self.used()).copied().take(DELETED_PER_BATCH));
        for part in &deleted {
            self.stored.remove(part);
            writes.push((key(*part), None));
        }
        for (&id, entry) in self.entries.iter_mut().filter(|(_, entry)| !entry.has_left) {
            let Some(Receipt::Reply(reply)) = &entry.at_hand else { unreachable!("it is not yet saved") };
            let parts = entry.place.parts().zip(reply.chunks(self.part_bytes));
            writes.extend(parts.map(|(part, bytes)| (key(part), Some(reply.slice_ref(bytes)))));
            self.stored.extend(entry.place.parts());
            entry.has_left = true;
            added.push(id);
        }
        if std::mem::take(&mut self.is_range_unsaved) || writes.len() > before {
            let ends = self.stored.first().zip(self.stored.last());
            let range = ends.map(|(&first, &last)| [first as u16, last as u16 + 1].map(u16::to_le_bytes));
            writes.push((RANGE_KEY, range.map(|range| range.concat().into())));
        }
        self.flight.push_back(Launch { writes: writes.len() - before, added, deleted });
    }

    /// For the oldest launch. Returns how many writes it had added.
    pub fn commit(&mut self) -> usize {
        let Launch { writes, added, .. } = self.flight.pop_front().expect("it was launched");
        for id in added {
            if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.has_left) {
                entry.at_hand = None;
            }
        }
        writes
    }

    /// The receipts of what those batches added are undone too.
    pub fn undo_flight(&mut self) {
        for Launch { writes, deleted, .. } in self.flight.drain(..) {
            self.is_range_unsaved |= writes > 0;
            self.stored.extend(deleted);
        }
    }
}
