//! How a stream stores its consumer groups.
//!
//! ```text
//! GROUPS     name                        last delivered id | entries read: i64, or -1
//! CONSUMERS  group | name                seen: u64 | active: i64, or -1
//! PENDING    group | id                  delivered: u64 | deliveries: u64 | consumer's name
//! OWNED      group | consumer | id
//! ```
//!
//! A group or consumer in the middle of a key is its name's length as a `u32`, and then the name. Times are Unix
//! milliseconds.

use std::ops::RangeInclusive;

use bytes::Buf;
use tenure_collections::{Direction, Error, KeyBuffer, Map, Pair};

use super::{EVERYTHING, Id, Stream, joined};
use crate::collection::exactly;
use crate::events::Event;
use crate::failure::Outcome;

pub(super) const GROUPS: Map = 1;
pub(super) const CONSUMERS: Map = 2;
pub(super) const PENDING: Map = 3;
pub(super) const OWNED: Map = 4;
/// A consumer that only asks is noted as seen at most this often, since that is a write.
const SEEN_PRECISION_MS: u64 = 1000;
/// A pending entry of such a consumer is short enough to be removed unread.
const SHORT_NAME_BYTES: usize = 48;

#[derive(Clone, Copy)]
pub struct Group {
    pub last_id: Id,
    pub entries_read: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Consumer {
    pub seen_ms: u64,
    pub active_ms: Option<u64>,
}

#[derive(Clone)]
pub struct Pending {
    pub consumer: KeyBuffer,
    pub delivered_ms: u64,
    pub deliveries: u64,
}

fn prefix(names: &[&[u8]]) -> KeyBuffer {
    names.iter().flat_map(|name| joined(&[&(name.len() as u32).to_be_bytes(), name])).collect()
}

/// The least key above all that start with `prefix`.
fn beyond(prefix: &[u8]) -> KeyBuffer {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("no name is that long");
    joined(&[&prefix[..last], &[prefix[last] + 1]])
}

/// From an entry of [`PENDING`].
fn owned_key((key, stored): Pair<'_>) -> Result<KeyBuffer, Error> {
    let (group, id) = key.split_last_chunk::<{ size_of::<Id>() }>().ok_or(Error::Damaged)?;
    let consumer = Pending::decode(stored)?.consumer;
    Ok(joined(&[group, &(consumer.len() as u32).to_be_bytes(), &consumer, id]))
}

fn optional(number: Option<u64>) -> [u8; 8] {
    number.unwrap_or(u64::MAX).to_be_bytes()
}

fn take_optional(stored: &mut &[u8]) -> Option<u64> {
    Some(stored.get_u64()).filter(|&number| number != u64::MAX)
}

impl Group {
    pub(super) fn decode(stored: &[u8]) -> Result<Group, Error> {
        let mut stored = &exactly::<24>(stored)?[..];
        Ok(Group { last_id: Id(stored.get_u128()), entries_read: take_optional(&mut stored) })
    }
}

impl Consumer {
    fn decode(stored: &[u8]) -> Result<Consumer, Error> {
        let mut stored = &exactly::<16>(stored)?[..];
        Ok(Consumer { seen_ms: stored.get_u64(), active_ms: take_optional(&mut stored) })
    }
}

impl Pending {
    pub(super) fn decode(stored: &[u8]) -> Result<Pending, Error> {
        let (mut numbers, consumer) = stored.split_at_checked(16).ok_or(Error::Damaged)?;
        Ok(Pending {
            consumer: consumer.into(),
            delivered_ms: numbers.get_u64(),
            deliveries: numbers.get_u64(),
        })
    }

    pub(super) fn idle_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_sub(self.delivered_ms)
    }
}

impl Stream<'_> {
    pub(super) fn group(&self, name: &[u8]) -> Outcome<Option<Group>> {
        Ok(self.open.get(GROUPS, name)?.map(Group::decode).transpose()?)
    }

    pub(super) fn groups(&self) -> Outcome<Vec<(&[u8], Group)>> {
        self.open.iter(GROUPS)?.map(|pair| Ok((pair?.0, Group::decode(pair?.1)?))).collect()
    }

    pub fn put_group(&mut self, name: &[u8], group: Group) -> Outcome {
        self.open.put(GROUPS, name, &joined(&[&group.last_id.bytes(), &optional(group.entries_read)]))?;
        Ok(())
    }

    /// Returns whether it existed. The stream can then only be finished.
    pub(super) fn remove_group(&mut self, name: &[u8]) -> Outcome<bool> {
        let (prefix, existed) = (prefix(&[name]), self.open.remove(GROUPS, name)?);
        self.open
            .trim_ranges(&[CONSUMERS, PENDING, OWNED].map(|map| (map, prefix.clone()..beyond(&prefix))))?;
        Ok(existed)
    }

    pub(super) fn consumer(&self, group: &[u8], name: &[u8]) -> Outcome<Option<Consumer>> {
        Ok(self
            .open
            .get(CONSUMERS, &joined(&[&prefix(&[group]), name]))?
            .map(Consumer::decode)
            .transpose()?)
    }

    pub(super) fn consumers(&self, group: &[u8]) -> Outcome<Vec<(&[u8], Consumer)>> {
        let prefix = prefix(&[group]);
        let pairs = self.open.range(CONSUMERS, &prefix, Some(&beyond(&prefix)), Direction::Up)?;
        pairs
            .map(|pair| Ok((pair?.0.get(prefix.len()..).ok_or(Error::Damaged)?, Consumer::decode(pair?.1)?)))
            .collect()
    }

    pub fn put_consumer(&mut self, group: &[u8], name: &[u8], consumer: Consumer) -> Outcome {
        let stored = joined(&[&consumer.seen_ms.to_be_bytes(), &optional(consumer.active_ms)]);
        self.open.put(CONSUMERS, &joined(&[&prefix(&[group]), name]), &stored)?;
        Ok(())
    }

    /// Notes that the consumer, which may be new, has asked for entries, and whether it got any.
    pub(super) fn note_consumer(
        &mut self,
        group: &[u8],
        name: &[u8],
        now_ms: u64,
        was_active: bool,
    ) -> Outcome {
        let old = self.consumer(group, name)?;
        self.has_new_consumer |= old.is_none();
        if !was_active && old.is_some_and(|old| now_ms.abs_diff(old.seen_ms) < SEEN_PRECISION_MS) {
            return Ok(());
        }
        let active_ms = if was_active { Some(now_ms) } else { old.and_then(|old| old.active_ms) };
        self.put_consumer(group, name, Consumer { seen_ms: now_ms, active_ms })
    }

    /// For a command that has [noted](Self::note_consumer) one.
    pub(super) fn consumer_event(&self) -> Option<Event> {
        self.has_new_consumer.then_some(Event::stream("xgroup-createconsumer"))
    }

    /// Returns how many entries it had pending. The stream can then only be finished.
    pub(super) fn remove_consumer(&mut self, group: &[u8], name: &[u8]) -> Outcome<usize> {
        let (all, own, count) =
            (prefix(&[group]), prefix(&[group, name]), self.pending_count(group, Some(name))?);
        self.open.remove(CONSUMERS, &joined(&[&all, name]))?;
        let [first, last] =
            [Direction::Up, Direction::Down].map(|direction| self.end_in(OWNED, &own, direction));
        let Some((first, last)) = first?.zip(last?) else { return Ok(0) };
        let owned = (OWNED, own.clone()..beyond(&own));
        let among = (PENDING, joined(&[&all, &first.bytes()])..joined(&[&all, &last.bytes(), &[0]]));
        if self.open.trim_mirrored(&owned, &among, owned_key)? {
            return Ok(count);
        }
        let keys = self.walk(OWNED, &own, EVERYTHING, Direction::Up)?.limit(count as u64).keys();
        let keys =
            keys.map(|key| Ok(joined(&[&all, &Id::ending(key?)?.bytes()]))).collect::<Outcome<Vec<_>>>()?;
        if name.len() <= SHORT_NAME_BYTES {
            keys.iter().try_for_each(|key| self.open.remove_present(PENDING, key))?;
        } else {
            self.open.prefetch_keys(PENDING, keys.iter())?;
            keys.iter().try_for_each(|key| self.open.remove(PENDING, key).map(drop))?;
        }
        self.open.trim_ranges(&[owned])?;
        Ok(count)
    }

    pub(super) fn pending(&self, group: &[u8], id: Id) -> Outcome<Option<Pending>> {
        Ok(self
            .open
            .get(PENDING, &joined(&[&prefix(&[group]), &id.bytes()]))?
            .map(Pending::decode)
            .transpose()?)
    }

    /// The group's, or one consumer's.
    pub(super) fn pending_in(
        &self,
        group: &[u8],
        consumer: Option<&[u8]>,
        ids: RangeInclusive<Id>,
        limit: u64,
    ) -> Outcome<impl Iterator<Item = Outcome<(Id, Pending)>>> {
        let (map, prefix) = pending_place(group, consumer);
        Ok(self.walk(map, &prefix, ids, Direction::Up)?.limit(limit).map(move |pair| {
            let id = Id::ending(pair?.0)?;
            let pending =
                if map == PENDING { Some(Pending::decode(pair?.1)?) } else { self.pending(group, id)? };
            Ok((id, pending.ok_or(Error::Damaged)?))
        }))
    }

    pub(super) fn pending_end(&self, group: &[u8], direction: Direction) -> Outcome<Option<Id>> {
        self.end_in(PENDING, &prefix(&[group]), direction)
    }

    pub(super) fn pending_count(&self, group: &[u8], consumer: Option<&[u8]>) -> Outcome<usize> {
        let (map, prefix) = pending_place(group, consumer);
        Ok((self.open.rank(map, &beyond(&prefix))? - self.open.rank(map, &prefix)?) as usize)
    }

    /// In place of whoever had it.
    pub fn put_pending(&mut self, group: &[u8], id: Id, pending: &Pending) -> Outcome {
        self.acknowledge(group, id)?;
        let stored = joined(&[
            &pending.delivered_ms.to_be_bytes(),
            &pending.deliveries.to_be_bytes(),
            &pending.consumer,
        ]);
        self.open.put_new(PENDING, &joined(&[&prefix(&[group]), &id.bytes()]), &stored)?;
        Ok(self.open.put_new(OWNED, &joined(&[&prefix(&[group, &pending.consumer]), &id.bytes()]), &[])?)
    }

    /// Returns whether it was pending.
    pub(super) fn acknowledge(&mut self, group: &[u8], id: Id) -> Outcome<bool> {
        let Some(pending) = self.pending(group, id)? else { return Ok(false) };
        self.open.remove(PENDING, &joined(&[&prefix(&[group]), &id.bytes()]))?;
        self.open.remove_present(OWNED, &joined(&[&prefix(&[group, &pending.consumer]), &id.bytes()]))?;
        Ok(true)
    }

    /// Moves the group past an entry. `first_id`: that of the stream's first.
    pub(super) fn advance(&self, group: &mut Group, id: Id, first_id: Id) {
        let counted =
            group.entries_read.filter(|_| group.last_id >= first_id && !self.has_gaps_from(group.last_id));
        *group = Group {
            last_id: id,
            entries_read: counted.map(|read| read + 1).or_else(|| self.added_until(id, first_id)),
        };
    }

    /// How many entries the group has yet to be given, if deletions leave that known.
    pub(super) fn lag(&self, group: Group) -> Outcome<Option<i64>> {
        let first_id = self.end(Direction::Up)?.unwrap_or_default();
        let is_counted = self.history.entries_added > 0 && !self.has_gaps_from(group.last_id);
        let read =
            group.entries_read.filter(|_| is_counted).or_else(|| self.added_until(group.last_id, first_id));
        Ok(read.map(|read| self.history.entries_added.wrapping_sub(read) as i64))
    }

    fn has_gaps_from(&self, id: Id) -> bool {
        let deleted = self.history.max_deleted_id;
        self.count() > 0 && deleted != Id::ZERO && deleted >= id
    }

    /// How many entries have ever been added with ids up to this one, if that can be told.
    fn added_until(&self, id: Id, first_id: Id) -> Option<u64> {
        let (history, removed) = (self.history, self.history.entries_added.saturating_sub(self.count()));
        if history.entries_added == 0 || id == history.last_id || self.count() == 0 && id < history.last_id {
            return Some(history.entries_added);
        }
        let is_known = id < history.last_id
            && id <= first_id
            && !self.has_gaps_from(first_id)
            && (id == Id::ZERO || id >= history.max_deleted_id);
        is_known.then(|| removed + u64::from(id == first_id))
    }
}

fn pending_place(group: &[u8], consumer: Option<&[u8]>) -> (Map, KeyBuffer) {
    consumer.map_or_else(|| (PENDING, prefix(&[group])), |consumer| (OWNED, prefix(&[group, consumer])))
}
