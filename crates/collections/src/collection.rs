//! One command's view of a collection.

use std::ops::Range;

use bytes::Bytes;

use crate::block::{Builder, Entry, Key};
use crate::changes::{Change, Changes, borrowed, owned};
use crate::head::{self, Head};
use crate::{Cursor, Direction, Error, KeyBuffer, MAPS, Map, PageId, Pages, Pair, Result};

/// Keys are ordered as bytes. A key's *rank* is the number of smaller keys in its map.
pub struct Collection<'a> {
    pages: &'a dyn Pages,
    head: Head<'a>,
    counts: [u64; MAPS],
    meta: Option<KeyBuffer>,
    changes: Changes,
}

/// What to store, all at once or not at all.
pub struct Update {
    pub head: Bytes,
    /// `None` deletes the page.
    pub pages: Vec<(PageId, Option<Bytes>)>,
}

impl<'a> Collection<'a> {
    /// An empty one.
    pub fn new(pages: &'a dyn Pages) -> Collection<'a> {
        Collection::with(Head::default(), pages)
    }

    /// Takes constant time, and neither allocates nor reads a page.
    #[inline]
    pub fn open(head: &'a [u8], pages: &'a dyn Pages) -> Result<Collection<'a>> {
        Ok(Collection::with(Head::decode(head)?, pages))
    }

    #[inline]
    fn with(head: Head<'a>, pages: &'a dyn Pages) -> Collection<'a> {
        Collection { pages, head, counts: head.counts, meta: None, changes: Changes::new() }
    }

    /// The type's own bytes, at first none. They are written with every change, so they should be few.
    pub fn meta(&self) -> &[u8] {
        self.meta.as_deref().unwrap_or(self.head.meta)
    }

    pub fn set_meta(&mut self, meta: &[u8]) {
        self.meta = Some(KeyBuffer::from_slice(meta));
    }

    /// Reads no page.
    pub fn len(&self, map: Map) -> u64 {
        self.counts[usize::from(map)]
    }

    pub fn is_changed(&self) -> bool {
        !self.changes.is_empty() || self.meta() != self.head.meta
    }

    #[inline]
    pub fn get(&self, map: Map, key: &[u8]) -> Result<Option<&[u8]>> {
        let key = Key { map, bytes: key };
        if !self.changes.is_empty()
            && let Some(change) = self.changes.get(&owned(key))
        {
            return Ok(change.value.as_deref());
        }
        Ok(self.head.block.find(key)?.1.map(|entry| entry.value))
    }

    /// Does not load a long value.
    pub fn contains(&self, map: Map, key: &[u8]) -> Result<bool> {
        Ok(self.get(map, key)?.is_some())
    }

    /// Asks for the pages of all these keys at once. Otherwise a command that names many would be run again
    /// for each. It costs nothing if the collection has no pages.
    pub fn prefetch(&self, _map: Map, _keys: impl Iterator<Item = impl AsRef<[u8]>>) -> Result<()> {
        Ok(())
    }

    /// The key need not be present.
    pub fn rank(&self, map: Map, key: &[u8]) -> Result<u64> {
        let (first, key) = (Key { map, bytes: &[] }, Key { map, bytes: key });
        let stored = self.head.block.rank(key)? as i64 - self.head.block.rank(first)? as i64;
        let changes = self.changes.range(owned(first)..owned(key));
        let added =
            changes.map(|(_, change)| i64::from(change.value.is_some()) - i64::from(change.was_present));
        u64::try_from(stored + added.sum::<i64>()).map_err(|_| Error::Damaged)
    }

    /// The keys from `start`, up to but without `end`. Going down, it begins with the last of them.
    ///
    /// The least key after `k` is `k` and a zero byte, which gives the other kinds of bound.
    pub fn range(
        &self,
        map: Map,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
    ) -> Result<Cursor<'_>> {
        let start = Key { map, bytes: start };
        let end = end.map_or(Key { map: map + 1, bytes: &[] }, |bytes| Key { map, bytes }).max(start);
        let block = self.head.block;
        let (indices, changes) = (block.rank(start)?..block.rank(end)?, owned(start)..owned(end));
        Ok(Cursor { block, indices, changes: self.changes.range(changes), direction, left: self.len(map) })
    }

    /// The keys of these ranks, as far as there are any. Going down, it begins with the last of them.
    pub fn ranks(&self, map: Map, ranks: Range<u64>, direction: Direction) -> Result<Cursor<'_>> {
        let ranks = ranks.start..ranks.end.min(self.len(map));
        let mut cursor = self.range(map, &[], None, direction)?;
        if ranks.is_empty() {
            return Ok(cursor.limit(0));
        }
        let skipped = if direction == Direction::Up { ranks.start } else { self.len(map) - ranks.end };
        match direction {
            _ if !self.changes.is_empty() => {
                cursor.by_ref().take(skipped as usize).try_for_each(|pair| pair.map(drop))?
            }
            Direction::Up => cursor.indices.start += skipped as usize,
            Direction::Down => cursor.indices.end = cursor.indices.end.saturating_sub(skipped as usize),
        }
        Ok(cursor.limit(ranks.end - ranks.start))
    }

    /// The whole map, upwards.
    pub fn iter(&self, map: Map) -> Result<Cursor<'_>> {
        self.range(map, &[], None, Direction::Up)
    }

    pub fn at(&self, map: Map, rank: u64) -> Result<Option<Pair<'_>>> {
        self.ranks(map, rank..rank.saturating_add(1), Direction::Up)?.next().transpose()
    }

    /// Returns whether the key is new.
    pub fn put(&mut self, map: Map, key: &[u8], value: &[u8]) -> Result<bool> {
        let is_present = self.contains(map, key)?;
        self.change(map, key, is_present, Some(value))?;
        Ok(!is_present)
    }

    /// Returns whether the key was present.
    pub fn remove(&mut self, map: Map, key: &[u8]) -> Result<bool> {
        let is_present = self.contains(map, key)?;
        if is_present {
            self.change(map, key, true, None)?;
        }
        Ok(is_present)
    }

    /// For a key that is known to be absent. It reads no page.
    pub fn put_new(&mut self, map: Map, key: &[u8], value: &[u8]) -> Result<()> {
        self.change(map, key, false, Some(value))
    }

    /// For a key that is known to be present, with a value of at most 64 bytes. It reads no page.
    pub fn remove_present(&mut self, map: Map, key: &[u8]) -> Result<()> {
        self.change(map, key, true, None)
    }

    /// Returns how many there were.
    pub fn remove_ranks(&mut self, map: Map, ranks: Range<u64>) -> Result<u64> {
        let keys = self.ranks(map, ranks, Direction::Up)?.keys().map(|key| key.map(KeyBuffer::from_slice));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        keys.iter().try_for_each(|key| self.change(map, key, true, None))?;
        Ok(keys.len() as u64)
    }

    /// The bounds are those of [`Self::range`]. Returns how many there were.
    pub fn remove_range(&mut self, map: Map, start: &[u8], end: Option<&[u8]>) -> Result<u64> {
        let end = end.map_or(Ok(self.len(map)), |end| self.rank(map, end))?;
        self.remove_ranks(map, self.rank(map, start)?..end)
    }

    fn change(&mut self, map: Map, key: &[u8], is_present: bool, value: Option<&[u8]>) -> Result<()> {
        let count = &mut self.counts[usize::from(map)];
        *count =
            (*count + u64::from(value.is_some())).checked_sub(is_present.into()).ok_or(Error::Damaged)?;
        let change = self.changes.entry(owned(Key { map, bytes: key }));
        change.or_insert(Change { was_present: is_present, value: None }).value =
            value.map(KeyBuffer::from_slice);
        Ok(())
    }

    /// Checks all of a head that comes from outside. It must have no pages.
    pub fn validate(head: &[u8]) -> Result<()> {
        let (head, mut counts, mut last) = (Head::decode(head)?, [0; MAPS], None);
        for index in 0..head.block.len() {
            let key = head.block.entry(index)?.key;
            if last.replace(key) >= Some(key) {
                return Err(Error::Damaged);
            }
            counts[usize::from(key.map)] += 1;
        }
        if counts == head.counts { Ok(()) } else { Err(Error::Damaged) }
    }

    /// A command on several collections finishes them all before it stores any.
    pub fn finish(self) -> Result<Update> {
        let (old, limit) = (self.head.block, self.pages.max_record_bytes());
        let sizes = self
            .changes
            .iter()
            .map(|(key, change)| change.value.as_ref().map_or(0, |value| key.1.len() + value.len() + 6));
        let mut out = Vec::with_capacity(16 + self.meta().len() + old.bytes() + sizes.sum::<usize>());
        head::begin(&mut out, self.meta(), &self.counts);
        let (mut builder, mut copied) = (Builder::after(out), 0);
        for (key, change) in &self.changes {
            let key = borrowed(key);
            let (rank, stored) = old.find(key)?;
            if stored.is_some() != change.was_present {
                return Err(Error::Damaged);
            }
            builder.copy(&old, copied..rank)?;
            copied = rank + usize::from(change.was_present);
            change.value.as_deref().inspect(|value| builder.push(Entry { key, value }));
        }
        builder.copy(&old, copied..old.len())?;
        let head = builder.finish();
        if head.len() > limit {
            return Err(Error::TooLarge { what: "the collection", limit });
        }
        Ok(Update { head: head.into(), pages: Vec::new() })
    }
}
