//! Finding one key's committed value. Hashes only nominate records; the full key decides (S5).

use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;
use tenure_cache::Served;
use tenure_host::{Instant, hooks, now};
use tenure_pool::Lane;

use super::Checkpoint;
use crate::format::place::{Location, Pointer};
use crate::format::record::{Fragment, Kind, Record};
use crate::{Error, KeyHash, Partition, Value};

type Locations = SmallVec<[Location; 1]>;

pub struct Found {
    /// It may have passed its deadline.
    pub value: Option<Value>,
    /// Where the pointer came from.
    pub served: Served,
    pub verbs: usize,
}

/// What some candidate records say about a key.
pub(super) enum Verdict {
    Present(Value),
    Deleted,
    /// They belong to other keys.
    Silent,
    /// This one is invalid, or some of its value's fragments were not among them.
    Unreadable(Location),
}

/// Whether the candidates may hold several versions of a key.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Order {
    NewestFirst,
    OneVersionEach,
}

struct Lookup<'a> {
    partition: &'a Partition,
    key: &'a [u8],
    hash: u32,
    began: Instant,
    verbs: usize,
}

impl Partition {
    /// The key's committed value as of some moment during the call.
    pub async fn get(&self, key: &[u8], hash: KeyHash) -> Result<Found, Error> {
        let began = now();
        self.despite_cleaning(async || {
            let mut lookup = Lookup { partition: self, key, hash: hash.filed, began, verbs: 0 };
            let (verdict, served) = lookup.run().await?;
            let value = match verdict {
                Verdict::Present(value) => Some(value),
                Verdict::Deleted | Verdict::Silent => None,
                Verdict::Unreadable(_) if hooks::sabotaged("S5.absent") => None,
                Verdict::Unreadable(location) => {
                    return Err(Error::damaged(self.id, format_args!("its record at {location} is invalid")));
                }
            };
            Ok(Found { value, served, verbs: lookup.verbs })
        })
        .await
    }

    /// False only if the record at `location` is surely not part of the key's value. Reads nothing.
    pub(crate) fn may_be_current(&self, key: &[u8], location: Location) -> bool {
        let (index, log) = (self.index.borrow(), self.log.borrow());
        let hash = self.site.hash(key).filed;
        let is_it = |other: Location| (other.segment, other.offset) == (location.segment, location.offset);
        if let Some(newest) = index.tail.find(hash, key) {
            return newest.pointers.iter().any(|&pointer| is_it(log.chain.locate(pointer)));
        }
        let in_page = |page| {
            let pointers = index.checkpoint.find_resident(page, hash);
            pointers.is_none_or(|pointers| {
                pointers.iter().any(|&pointer| is_it(index.checkpoint.locate(pointer)))
            })
        };
        !index.inherited.find(hash).is_empty() || index.checkpoint.page_of(hash).is_some_and(in_page)
    }
}

impl Lookup<'_> {
    async fn run(&mut self) -> Result<(Verdict, Served), Error> {
        // Every layer is taken at one moment, before anything is read.
        let (in_tail, logged, checkpoint) = {
            let (index, log) = (self.partition.index.borrow(), self.partition.log.borrow());
            let locate = |pointer: Pointer| log.chain.locate(pointer);
            let newest = index.tail.find(self.hash, self.key);
            let logged: Locations = match newest {
                Some(newest) if newest.deleted => return Ok((Verdict::Deleted, Served::Tail)),
                Some(newest) => newest.pointers.iter().copied().map(locate).collect(),
                None => {
                    let inherited = index.inherited.find(self.hash).iter();
                    inherited.map(|&(slot, listing)| locate(listing.pointer(slot))).collect()
                }
            };
            (newest.is_some(), logged, index.checkpoint.clone())
        };
        if !logged.is_empty() {
            // Of a key's inherited versions, the newest usually settles the matter.
            let first = if in_tail { &logged[..] } else { &logged[..1] };
            let mut verdict = self.examine(first, Order::NewestFirst).await?;
            if matches!(verdict, Verdict::Silent | Verdict::Unreadable(_)) && first.len() < logged.len() {
                verdict = Box::pin(self.examine(&logged, Order::NewestFirst)).await?;
            }
            if !matches!(verdict, Verdict::Silent) {
                return Ok((verdict, Served::Tail));
            }
            hooks::probe("index: an inherited record with the same hash had another key");
        }
        let Some(page) = checkpoint.page_of(self.hash) else { return Ok((Verdict::Silent, Served::Page)) };
        match checkpoint.find_resident(page, self.hash) {
            Some(pointers) => Ok((self.examine_entries(&checkpoint, &pointers).await?, Served::Page)),
            None => Box::pin(self.run_without_page(&checkpoint, page)).await,
        }
    }

    async fn run_without_page(
        &mut self,
        checkpoint: &Rc<Checkpoint>,
        page: usize,
    ) -> Result<(Verdict, Served), Error> {
        let index = &self.partition.index;
        let is_current = || Rc::ptr_eq(&index.borrow().checkpoint, checkpoint);
        let shortcut = if is_current() { index.borrow_mut().shortcuts.get(self.hash) } else { None };
        if let Some(packed) = shortcut
            && let verdict @ Verdict::Present(_) =
                self.examine_entries(checkpoint, &[Pointer::unpack(packed)]).await?
        {
            return Ok((verdict, Served::Shortcut));
        }
        self.verbs += 1;
        let pointers =
            checkpoint.find_in_pool(self.partition.segments(), page, self.hash, self.began).await?;
        if let [pointer] = pointers[..]
            && let Some(packed) = pointer.pack().filter(|_| is_current())
        {
            index.borrow_mut().shortcuts.insert(self.hash, packed);
        }
        Ok((self.examine_entries(checkpoint, &pointers).await?, Served::Missed))
    }

    async fn examine_entries(
        &mut self,
        checkpoint: &Checkpoint,
        pointers: &[Pointer],
    ) -> Result<Verdict, Error> {
        let locations: Locations = pointers.iter().map(|&pointer| checkpoint.locate(pointer)).collect();
        self.examine(&locations, Order::OneVersionEach).await
    }

    async fn examine(&mut self, locations: &[Location], order: Order) -> Result<Verdict, Error> {
        let segments = self.partition.segments();
        let Some(first) = locations.first() else { return Ok(Verdict::Silent) };
        segments.pool.turn_to_read(first.segment.member, self.began).await?;
        match locations {
            &[location] => {
                self.verbs += 1;
                let record = segments.read(location, Lane::Request).await?;
                Ok(self.partition.judge(self.key, locations, &[record], order))
            }
            _ => {
                let (records, verbs) = Box::pin(segments.read_many(locations, Lane::Request)).await?;
                self.verbs += verbs;
                Ok(self.partition.judge(self.key, locations, &records, order))
            }
        }
    }
}

impl Partition {
    #[inline]
    pub(super) fn judge(
        &self,
        key: &[u8],
        locations: &[Location],
        records: &[Bytes],
        order: Order,
    ) -> Verdict {
        let decode = |which: usize| Record::decode_indexed(&records[which], locations[which].place(self.id));
        let mut verdict = Verdict::Silent;
        for (which, &location) in locations.iter().enumerate() {
            let Some(record) = decode(which) else {
                verdict = Verdict::Unreadable(location);
                // It may have been this key's newest version, so no older one can stand in.
                if order == Order::NewestFirst {
                    break;
                }
                continue;
            };
            if record.head.key != key && !hooks::sabotaged("S5.key") {
                hooks::probe("index: a candidate had another key");
                continue;
            }
            if record.head.kind == Kind::Tombstone {
                return Verdict::Deleted;
            }
            let bytes = match record.head.fragment {
                None => record.value().map(|value| records[which].slice_ref(value)),
                Some(fragment) => assemble(fragment, (which..records.len()).filter_map(decode)),
            };
            let (kind, deadline_ms) = (record.head.value_kind, record.head.deadline_ms);
            return bytes.map_or(Verdict::Unreadable(location), |bytes| {
                Verdict::Present(Value { kind, deadline_ms, bytes })
            });
        }
        verdict
    }
}

/// Joins the value that `one` is a fragment of. `None` if a part is missing or damaged.
fn assemble<'a>(one: Fragment, records: impl Iterator<Item = Record<'a>>) -> Option<Bytes> {
    let mut parts: Vec<_> = records
        .filter_map(|record| {
            Some((record.head.fragment.filter(|other| other.version == one.version)?.offset, record))
        })
        .collect();
    parts.sort_unstable_by_key(|&(offset, _)| offset);
    let mut value = BytesMut::with_capacity(one.total as usize);
    for (_, record) in parts {
        value.extend_from_slice(record.value()?);
    }
    (value.len() == one.total as usize).then(|| value.freeze())
}
