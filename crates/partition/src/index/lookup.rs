//! Finding one key's committed value, with as many reads as that takes.

use std::ops::Range;
use std::rc::Rc;

use smallvec::SmallVec;
use tenure_cache::Served;
use tenure_host::{Instant, hooks, now};
use tenure_pool::Lane;

use super::verdict::{Order, Verdict, judge};
use super::{Checkpoint, Nomination};
use crate::format::place::{Location, Pointer};
use crate::format::record::{Kind, Record};
use crate::{Error, KeyHash, Partition, Value};

type Locations = SmallVec<[Location; 1]>;

pub struct Found<V = Value> {
    /// It may have passed its deadline.
    pub value: Option<V>,
    /// Where the pointer came from.
    pub served: Served,
    pub verbs: usize,
    /// If not zero, the value is this long, and `value` has only its kind and deadline.
    pub left_out_bytes: usize,
}

impl<V> Found<V> {
    #[inline]
    pub fn map<'a, Other>(&'a self, convert: impl FnOnce(&'a V) -> Other) -> Found<Other> {
        let Found { ref value, served, verbs, left_out_bytes } = *self;
        Found { value: value.as_ref().map(convert), served, verbs, left_out_bytes }
    }
}

struct Lookup<'a> {
    partition: &'a Partition,
    key: &'a [u8],
    hash: u32,
    began: Instant,
    verbs: usize,
    most_bytes: usize,
    left_out_bytes: usize,
}

impl Partition {
    /// The key's committed value as of some moment during the call.
    pub async fn get(&self, key: &[u8], hash: KeyHash) -> Result<Found, Error> {
        self.get_within(key, hash, usize::MAX).await
    }

    /// As [`Self::get`], but a value longer than `most_bytes` is left out, unless another key has the same hash.
    pub async fn get_within(&self, key: &[u8], hash: KeyHash, most_bytes: usize) -> Result<Found, Error> {
        let (began, hash) = (now(), hash.filed);
        self.despite_cleaning(async || {
            let mut lookup =
                Lookup { partition: self, key, hash, began, verbs: 0, most_bytes, left_out_bytes: 0 };
            let (verdict, served) = lookup.run().await?;
            let value = match verdict {
                Verdict::Present(value) => Some(value),
                Verdict::Deleted | Verdict::Silent => None,
                Verdict::Unreadable(_) if hooks::sabotaged("S5.absent") => None,
                Verdict::Unreadable(location) => {
                    return Err(Error::damaged_at(self.id, location, "its record"));
                }
            };
            Ok(Found { value, served, verbs: lookup.verbs, left_out_bytes: lookup.left_out_bytes })
        })
        .await
    }

    /// False only if the value at `location` is surely not part of the key's present one. Reads nothing.
    pub(crate) fn may_be_current(&self, key: &[u8], location: Location) -> bool {
        let (index, log) = (self.index.borrow(), self.log.borrow());
        let hash = self.site.hash(key).filed;
        let is_it = |other: Location| (other.segment, other.offset) == (location.segment, location.offset);
        let in_page = |page| {
            let pointers = index.checkpoint.find_resident(page, hash);
            pointers.is_none_or(|pointers| {
                pointers.iter().any(|&pointer| is_it(index.checkpoint.locate(pointer)))
            })
        };
        match index.nominate(hash, key) {
            Nomination::Deleted => false,
            Nomination::Tail(pointers) => pointers.iter().any(|&pointer| is_it(log.chain.locate(pointer))),
            Nomination::Bridged(_) | Nomination::Inherited(_) => true,
            Nomination::Checkpoint => index.checkpoint.pages_of(hash).any(in_page),
        }
    }
}

impl Lookup<'_> {
    async fn run(&mut self) -> Result<(Verdict, Served), Error> {
        // Every layer is taken at one moment, before anything is read.
        let (in_tail, logged, checkpoint) = {
            let (index, log) = (self.partition.index.borrow(), self.partition.log.borrow());
            let locate = |pointer: Pointer| log.chain.locate(pointer);
            let nomination = index.nominate(self.hash, self.key);
            let logged: Locations = match nomination {
                Nomination::Bridged(write) => {
                    return Ok((
                        write.value.clone().map_or(Verdict::Deleted, Verdict::Present),
                        Served::Tail,
                    ));
                }
                Nomination::Deleted => return Ok((Verdict::Deleted, Served::Tail)),
                Nomination::Tail(pointers) => pointers.iter().copied().map(locate).collect(),
                Nomination::Inherited(records) => {
                    records.iter().map(|&(slot, listing)| locate(listing.pointer(slot))).collect()
                }
                Nomination::Checkpoint => Locations::new(),
            };
            (matches!(nomination, Nomination::Tail(_)), logged, index.checkpoint.clone())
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
        let page = match checkpoint.pages_of(self.hash) {
            pages if pages.is_empty() => return Ok((Verdict::Silent, Served::Page)),
            pages if pages.len() == 1 => pages.start,
            pages => return Box::pin(self.run_through_pages(&checkpoint, pages)).await,
        };
        match checkpoint.find_resident(page, self.hash) {
            Some(pointers) => Ok((self.examine_entries(&checkpoint, &pointers).await?, Served::Page)),
            None => Box::pin(self.run_without_page(&checkpoint, page)).await,
        }
    }

    /// So many keys have this hash that their heads are read first, and then only this key's records.
    async fn run_through_pages(
        &mut self,
        checkpoint: &Checkpoint,
        pages: Range<usize>,
    ) -> Result<(Verdict, Served), Error> {
        let (segments, id) = (self.partition.segments(), self.partition.id);
        let mut candidates = Locations::new();
        for page in pages {
            let entries = checkpoint.entries(segments, page..page + 1).await?;
            let entries = entries.iter().filter(|entry| entry.hash == self.hash);
            let locations: Vec<_> = entries.map(|entry| checkpoint.locate(entry.pointer)).collect();
            let heads = segments.read_heads(id, &locations).await?;
            self.verbs += locations.len();
            candidates.extend(locations.into_iter().zip(heads).filter_map(|(location, head)| {
                let record = Record::decode_indexed(&head, location.place(id));
                record.is_none_or(|record| record.head.key == self.key).then_some(location)
            }));
        }
        Ok((self.examine(&candidates, Order::OneVersionEach).await?, Served::Page))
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
            && let Some(packed) = pointer.pack().filter(|_| is_current() && !checkpoint.is_resident(page))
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

    /// The first candidate decides if it has the key, whatever the order of the others.
    async fn head_if_too_long(&mut self, first: Location) -> Result<Option<Value>, Error> {
        self.verbs += 1;
        let bytes = self.partition.segments().read_head(self.partition.id, first).await?;
        let Some(record) = Record::decode_indexed(&bytes, first.place(self.partition.id)) else {
            return Ok(None);
        };
        let head = record.head;
        let length =
            head.fragment.map_or(record.length() - head.length(), |fragment| fragment.total as usize);
        if head.key != self.key || head.kind != Kind::Value || length <= self.most_bytes {
            return Ok(None);
        }
        self.left_out_bytes = length;
        Ok(Some(Value { kind: head.value_kind, deadline_ms: head.deadline_ms, bytes: Default::default() }))
    }

    async fn examine(&mut self, locations: &[Location], order: Order) -> Result<Verdict, Error> {
        let segments = self.partition.segments();
        let Some(first) = locations.first() else { return Ok(Verdict::Silent) };
        let id = self.partition.id;
        let bytes: usize = locations.iter().map(|location| location.length as usize).sum();
        if bytes > self.most_bytes
            && let Some(value) = Box::pin(self.head_if_too_long(*first)).await?
        {
            return Ok(Verdict::Present(value));
        }
        match locations {
            &[location] => {
                self.verbs += 1;
                let record = segments.read_in_turn(id, location, self.began).await?;
                Ok(judge(self.partition.id, self.key, locations, &[record], order))
            }
            _ => {
                Box::pin(segments.turn_to_read(id, first.segment, self.began)).await?;
                let (records, verbs) = Box::pin(segments.read_many(id, locations, Lane::Request)).await?;
                self.verbs += verbs;
                Ok(judge(self.partition.id, self.key, locations, &records, order))
            }
        }
    }
}
