//! One command's view of a collection.

use std::collections::btree_map;

use crate::block::{Entry, Key};
use crate::changes::{Change, Changes, entry_of, owned};
use crate::head::{Counts, Head};
use crate::pages::{Misses, gather};
use crate::tree::Tree;
use crate::trim::Trim;
use crate::{Cursor, Direction, Error, KeyBuffer, MAPS, Map, Pages, Result};

const PROBED_ONE_IN: usize = 8;

/// Keys are ordered as bytes. A key's *rank* is the number of smaller keys in its map.
pub struct Collection<'a> {
    pub(crate) pages: &'a dyn Pages,
    pub(crate) head: Head<'a>,
    pub(crate) counts: Counts,
    meta: Option<KeyBuffer>,
    pub(crate) changes: Changes,
    pub(crate) trim: Trim,
    pub(crate) has_removed: bool,
    pub(crate) has_put: bool,
}

/// A key's state before a change.
#[derive(Clone, Copy)]
pub(crate) struct Before {
    is_present: bool,
    page: Option<u32>,
}

impl Before {
    pub fn of(entry: Option<Entry<'_>>) -> Result<Before> {
        Ok(Before { is_present: entry.is_some(), page: entry.map_or(Ok(None), |entry| entry.page())? })
    }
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

    /// The same collection, which is unchanged, to be read through other pages.
    pub fn through<'b>(&'b self, pages: &'b dyn Pages) -> Collection<'b> {
        assert!(!self.is_changed());
        Collection::with(self.head, pages)
    }

    #[inline]
    fn with(head: Head<'a>, pages: &'a dyn Pages) -> Collection<'a> {
        Collection {
            pages,
            head,
            counts: head.counts,
            meta: None,
            changes: Changes::new(),
            trim: Trim::default(),
            has_removed: false,
            has_put: false,
        }
    }

    #[inline]
    pub(crate) fn tree(&self) -> Tree<'a> {
        assert!(self.trim.is_empty(), "T14: a trim is the last use of the keys");
        let (collection, root) =
            self.head.paging.map_or((0, &[][..]), |paging| (paging.extent.collection, paging.root));
        Tree { pages: self.pages, collection, root, is_patient: true }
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
        self.counts[usize::from(map)].into()
    }

    pub fn is_changed(&self) -> bool {
        self.has_removed || self.has_put || self.meta() != self.head.meta
    }

    /// T9: whether each removal may write a whole leaf again.
    pub fn are_removals_dear(&self) -> bool {
        self.head.paging.is_some() && self.pages.is_short_of_room()
    }

    pub(crate) fn only_removes(&self) -> bool {
        self.has_removed && !self.has_put
    }

    #[inline]
    pub(crate) fn find(&self, map: Map, key: &[u8]) -> Result<Option<Entry<'_>>> {
        self.find_in(self.tree(), map, key)
    }

    #[inline]
    fn find_in(&self, tree: Tree<'a>, map: Map, key: &[u8]) -> Result<Option<Entry<'_>>> {
        self.pages.work(key.len())?;
        let key = Key { map, bytes: key };
        let changed = (!self.changes.is_empty()).then(|| self.changes.get_key_value(&owned(key)));
        let mut newest = changed.flatten().map(entry_of);
        if newest.is_none() {
            newest = self.head.block.find(key)?.1;
        }
        if newest.is_none() && self.head.paging.is_some() {
            newest = tree.find(key)?;
        }
        Ok(newest.filter(|entry| entry.effect.is_present()))
    }

    #[inline]
    pub fn get(&self, map: Map, key: &[u8]) -> Result<Option<&[u8]>> {
        self.find(map, key)?.map(|entry| self.tree().value_of(entry)).transpose()
    }

    /// Does not load a long value.
    pub fn contains(&self, map: Map, key: &[u8]) -> Result<bool> {
        Ok(self.find(map, key)?.is_some())
    }

    /// Asks for the pages of all these keys at once. Otherwise a command that names many would be run again
    /// for each. It costs nothing if the collection has no pages, or if there is one key.
    pub fn prefetch(&self, map: Map, keys: impl Iterator<Item = impl AsRef<[u8]>>) -> Result<()> {
        self.prefetch_with(map, keys, true)
    }

    /// The same, without their long values.
    pub fn prefetch_keys(&self, map: Map, keys: impl Iterator<Item = impl AsRef<[u8]>>) -> Result<()> {
        self.prefetch_with(map, keys, false)
    }

    fn prefetch_with(
        &self,
        map: Map,
        keys: impl Iterator<Item = impl AsRef<[u8]>>,
        values: bool,
    ) -> Result<()> {
        if self.head.paging.is_none() || keys.size_hint().1 == Some(1) {
            return Ok(());
        }
        let (tree, mut keys) = (self.tree().impatient(), Vec::from_iter(keys));
        let get = |key: &[u8]| {
            self.find_in(tree, map, key)?.filter(|_| values).map(|entry| tree.value_of(entry)).transpose()
        };
        // Looking up all of them twice is a waste if their pages are loaded, which a few are enough to show.
        let mut misses = Misses::default();
        keys.iter().step_by(PROBED_ONE_IN).try_for_each(|key| misses.note(get(key.as_ref())).map(drop))?;
        if misses.end().is_ok() {
            return Ok(());
        }
        gather(self.pages, |misses| {
            let mut lacking = Vec::new();
            for key in keys.drain(..) {
                lacking.extend(misses.note(get(key.as_ref()))?.is_none().then_some(key));
            }
            keys = lacking;
            Ok(())
        })
    }

    /// The keys from `start`, up to but without `end`. Going down, it begins with the last of them.
    ///
    /// The least key after `k` is `k` and a zero byte, which gives the other kinds of bound.
    #[inline]
    pub fn range(
        &self,
        map: Map,
        start: &[u8],
        end: Option<&[u8]>,
        direction: Direction,
    ) -> Result<Cursor<'_>> {
        let end = end.map_or(Key { map: map + 1, bytes: &[] }, |bytes| Key { map, bytes });
        Ok(Cursor::new(self, Key { map, bytes: start }, end, direction))
    }

    /// The whole map, upwards.
    pub fn iter(&self, map: Map) -> Result<Cursor<'_>> {
        Ok(self.range(map, &[], None, Direction::Up)?.exactly(self.len(map)))
    }

    /// Returns whether the key is new.
    pub fn put(&mut self, map: Map, key: &[u8], value: &[u8]) -> Result<bool> {
        let before = Before::of(self.find(map, key)?)?;
        self.change(Key { map, bytes: key }, before, Some(value))?;
        Ok(!before.is_present)
    }

    /// Returns whether the key was present.
    pub fn remove(&mut self, map: Map, key: &[u8]) -> Result<bool> {
        let before = Before::of(self.find(map, key)?)?;
        if before.is_present {
            self.change(Key { map, bytes: key }, before, None)?;
        }
        Ok(before.is_present)
    }

    /// For a key that is known to be absent. It reads no page.
    pub fn put_new(&mut self, map: Map, key: &[u8], value: &[u8]) -> Result<()> {
        self.change(Key { map, bytes: key }, Before { is_present: false, page: None }, Some(value))
    }

    /// For a key that is known to be present, with a value of at most 64 bytes. It reads no page.
    pub fn remove_present(&mut self, map: Map, key: &[u8]) -> Result<()> {
        self.change(Key { map, bytes: key }, Before { is_present: true, page: None }, None)
    }

    /// Likewise.
    pub fn replace_present(&mut self, map: Map, key: &[u8], value: &[u8]) -> Result<()> {
        self.change(Key { map, bytes: key }, Before { is_present: true, page: None }, Some(value))
    }

    pub(crate) fn change(&mut self, key: Key<'_>, before: Before, value: Option<&[u8]>) -> Result<()> {
        assert!(self.trim.is_empty(), "T14: a trim is the last use of the keys");
        self.pages.work(key.bytes.len() + value.map_or(0, <[u8]>::len))?;
        let count = &mut self.counts[usize::from(key.map)];
        let added = i32::from(value.is_some()) - i32::from(before.is_present);
        *count = count.checked_add_signed(added).ok_or(Error::Damaged)?;
        self.has_put |= value.is_some();
        self.has_removed |= value.is_none();
        let value = value.map(KeyBuffer::from_slice);
        match self.changes.entry(owned(key)) {
            btree_map::Entry::Vacant(place) => {
                place.insert(Change { was_present: before.is_present, old_page: before.page, value });
            }
            btree_map::Entry::Occupied(earlier) if earlier.get().value.is_some() != before.is_present => {
                return Err(Error::Damaged);
            }
            btree_map::Entry::Occupied(earlier) if value.is_none() && !earlier.get().was_present => {
                earlier.remove();
            }
            btree_map::Entry::Occupied(earlier) => earlier.into_mut().value = value,
        }
        Ok(())
    }

    /// About how many bytes its keys and values take, going by the first few of each map.
    pub fn estimate_bytes(&self) -> Result<u64> {
        const SAMPLES: u64 = 8;
        let estimate = |map| {
            let lengths =
                self.iter(map)?.limit(SAMPLES).map(|pair| pair.map(|(key, value)| key.len() + value.len()));
            let mean = lengths.sum::<Result<usize>>()? as u64 / self.len(map).clamp(1, SAMPLES);
            Ok(mean * self.len(map))
        };
        (0..MAPS as Map).map(estimate).sum()
    }
}
