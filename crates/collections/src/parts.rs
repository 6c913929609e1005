//! A collection of any size as a series of *parts*, which is how it enters and leaves a cluster.
//!
//! A part is a head without pages that holds the next entries, in order, and the type's own bytes. So parts do not
//! depend on the shape of any tree.

use std::iter;

use itertools::Itertools;

use crate::block::{Builder, Effect, Entry, Key};
use crate::head::{self, Counts, total};
use crate::{Collection, Cursor, Direction, Error, MAPS, Map, Result};

impl Collection<'_> {
    /// In all its maps.
    pub fn entries(&self) -> u64 {
        total(&self.counts)
    }

    /// At least one. Each ends with the entry that takes it to `bytes`.
    pub fn parts(&self, bytes: usize) -> impl Iterator<Item = Result<Vec<u8>>> {
        self.parts_with(&[], bytes)
    }

    /// The same, as if it had the others' entries too. No two have the same key.
    pub fn parts_with<'s>(
        &'s self,
        others: &'s [Collection<'s>],
        bytes: usize,
    ) -> impl Iterator<Item = Result<Vec<u8>>> {
        let key_of = |entry: &Result<Entry<'s>>| entry.ok().map(|entry| entry.key);
        let all = others.iter().chain([self]).map(Collection::all_entries);
        let mut entries = all.kmerge_by(move |one, other| key_of(one) < key_of(other)).peekable();
        let mut is_first = true;
        iter::from_fn(move || {
            (std::mem::take(&mut is_first) || entries.peek().is_some()).then(|| {
                let (mut taken, mut counts, mut length) = (Vec::new(), Counts::default(), 0);
                while let Some(entry) = entries.next_if(|_| length < bytes).transpose()? {
                    counts[usize::from(entry.key.map)] += 1;
                    length += entry.bytes();
                    taken.push(entry);
                }
                let mut part = Builder::after(head::begin(None, &counts, self.meta(), length));
                taken.into_iter().for_each(|entry| part.push(entry));
                Ok(part.finish())
            })
        })
    }

    fn all_entries(&self) -> impl Iterator<Item = Result<Entry<'_>>> {
        let entries_of = move |map: Map| {
            let (start, end) = (Key { map, bytes: &[] }, Key { map: map + 1, bytes: &[] });
            Cursor::new(self, start, end, Direction::Up).exactly(self.len(map)).map(move |pair| {
                pair.map(|(bytes, value)| Entry { key: Key { map, bytes }, effect: Effect::default(), value })
            })
        };
        // A cursor is large, and merging moves it about.
        Box::new((0..MAPS as Map).flat_map(entries_of))
    }

    /// All of it as one part.
    pub fn flat(&self) -> Result<Vec<u8>> {
        self.parts(usize::MAX).next().expect("there is at least one")
    }

    /// Adds the next part, which may come from outside. It is [`Error::Damaged`] unless its keys follow these.
    pub fn absorb(&mut self, part: &[u8]) -> Result<()> {
        let part = Collection::open(part, self.pages)?.head;
        let (mut last, mut counts) = (None, Counts::default());
        for entry in part.block.all() {
            let Entry { key, effect, value } = entry?;
            let count = &mut counts[usize::from(key.map)];
            let is_overtaken = *count == 0
                && self.range(key.map, key.bytes, None, Direction::Up)?.keys().next().transpose()?.is_some();
            if is_overtaken || last.replace(key) >= Some(key) || effect != Effect::default() {
                return Err(Error::Damaged);
            }
            *count += 1;
            self.put_new(key.map, key.bytes, value)?;
        }
        self.set_meta(part.meta);
        if counts == part.counts && part.paging.is_none() { Ok(()) } else { Err(Error::Damaged) }
    }
}
