//! Walking a map in either direction, a leaf at a time.

use std::cmp::Ordering;
use std::collections::btree_map;
use std::iter;
use std::ops::Range;

use smallvec::SmallVec;

use crate::block::{Block, Entry, Key};
use crate::changes::{Change, OwnedKey, borrowed, entry_of, owned};
use crate::tree::{Span, Tree};
use crate::{Collection, Error, Result};

/// After a miss, it asks for this many times what it has given, so a long walk is run again only a few times.
const READ_AHEAD_FACTOR: u64 = 4;
/// How much of a [`Cursor::limit`] it asks for at first.
const MOST_EXPECTED: u64 = 4096;
/// After this many removed keys in a row, it tries to leap over the rest.
const REMOVED_BEFORE_LEAP: usize = 4;

/// A key and its value.
pub type Pair<'a> = (&'a [u8], &'a [u8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Up,
    Down,
}

impl Direction {
    #[inline]
    pub(crate) fn next<I: DoubleEndedIterator>(self, items: &mut I) -> Option<I::Item> {
        match self {
            Direction::Up => items.next(),
            Direction::Down => items.next_back(),
        }
    }

    #[inline(always)]
    fn order(self, one: Key<'_>, other: Key<'_>) -> Ordering {
        match self {
            Direction::Up => one.cmp(&other),
            Direction::Down => other.cmp(&one),
        }
    }
}

/// How much of an entry its taker may keep. A command is charged only for that.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    None,
    Key,
    Value,
}

/// A block that has had entries for the present leaf.
#[derive(Clone)]
struct Source<'a> {
    next: Entry<'a>,
    block: Block<'a>,
    /// That entry, and those that follow it.
    rest: Range<usize>,
}

/// It borrows the collection. To go on after a change, start another from the last key.
#[derive(Clone)]
pub struct Cursor<'a> {
    head: Block<'a>,
    tree: Tree<'a>,
    direction: Direction,
    /// The keys of the leaves that it has not entered.
    start: OwnedKey,
    end: OwnedKey,
    has_more_leaves: bool,
    /// The newest first.
    sources: SmallVec<[Source<'a>; 1]>,
    /// For each source that has entries left, the [start](Key::start) of its next key, inverted if going down, and then its
    /// index. The last has the next key, and of those that have it, is the newest.
    queue: SmallVec<[u128; 2]>,
    changes: btree_map::Range<'a, OwnedKey, Change>,
    next_change: Option<Entry<'a>>,
    left: u64,
    /// The counts promise that there are as many as are `left`.
    is_counted: bool,
    given: u64,
    expected: u64,
}

impl<'a> Cursor<'a> {
    #[inline]
    pub(crate) fn new(
        of: &'a Collection<'_>,
        start: Key<'_>,
        end: Key<'_>,
        direction: Direction,
    ) -> Cursor<'a> {
        let (start, end) = (owned(start), owned(end.max(start)));
        let mut changes = of.changes.range::<OwnedKey, _>(&start..&end);
        Cursor {
            head: of.head.block,
            tree: of.tree().impatient(),
            direction,
            has_more_leaves: start != end,
            start,
            end,
            sources: SmallVec::new(),
            queue: SmallVec::new(),
            next_change: direction.next(&mut changes).map(entry_of),
            changes,
            left: u64::MAX,
            is_counted: false,
            given: 0,
            expected: 1,
        }
    }

    /// Unlike `take`, this tells it how far to read ahead.
    pub fn limit(mut self, count: u64) -> Cursor<'a> {
        self.left = self.left.min(count);
        self.expecting(count)
    }

    /// It gives exactly this many, or an error.
    pub(crate) fn exactly(self, count: u64) -> Cursor<'a> {
        Cursor { is_counted: true, ..self.limit(count) }
    }

    pub(crate) fn expecting(mut self, count: u64) -> Cursor<'a> {
        self.expected = count.min(MOST_EXPECTED);
        self
    }

    /// Long values are then not loaded.
    pub fn keys(self) -> impl Iterator<Item = Result<&'a [u8]>> {
        self.entries().map(|entry| Ok(entry?.key.bytes))
    }

    pub(crate) fn entries(mut self) -> impl Iterator<Item = Result<Entry<'a>>> {
        iter::from_fn(move || self.give(Use::Key, |_, entry| Ok(entry)))
    }

    /// For entries of which nothing is kept.
    pub(crate) fn glances(mut self) -> impl Iterator<Item = Result<Entry<'a>>> {
        iter::from_fn(move || self.give(Use::None, |_, entry| Ok(entry)))
    }

    /// Returns the last of these keys, which the counts have promised.
    pub(crate) fn pass_over(&mut self, count: u64) -> Result<Option<Key<'a>>> {
        (0..count).try_fold(None, |_, _| {
            self.give(Use::None, |_, entry| Ok(entry.key)).ok_or(Error::Damaged)?.map(Some)
        })
    }

    #[inline]
    fn give<T>(
        &mut self,
        used: Use,
        convert: impl Fn(&Tree<'a>, Entry<'a>) -> Result<T>,
    ) -> Option<Result<T>> {
        self.left = self.left.checked_sub(1)?;
        let outcome = self.try_to_give(used, convert);
        self.given += 1;
        outcome.inspect_err(|_| self.left = 0).transpose()
    }

    #[inline]
    fn try_to_give<T>(
        &mut self,
        used: Use,
        convert: impl Fn(&Tree<'a>, Entry<'a>) -> Result<T>,
    ) -> Result<Option<T>> {
        let with_values = used == Use::Value;
        let entry = loop {
            match self.step() {
                Err(Error::Missing) => self.wait(with_values)?,
                entry => break entry?,
            }
        };
        let Some(entry) = entry else { return if self.is_counted { Err(Error::Damaged) } else { Ok(None) } };
        match used {
            Use::None => self.tree.pages.search(1)?,
            Use::Key | Use::Value => self.tree.pages.work(entry.bytes())?,
        }
        loop {
            match convert(&self.tree, entry) {
                Err(Error::Missing) => self.wait(with_values)?,
                given => return given.map(Some),
            }
        }
    }

    #[cold]
    fn wait(&self, with_values: bool) -> Result<()> {
        self.clone().read_ahead(with_values)?;
        self.tree.pages.wait()
    }

    fn read_ahead(mut self, with_values: bool) -> Result<()> {
        let mut count = self.left.min(self.expected.max(READ_AHEAD_FACTOR * self.given));
        while count > 0 {
            match self.step() {
                Ok(None) => break,
                Ok(Some(entry)) if with_values => {
                    entry.page()?.into_iter().for_each(|page| _ = self.tree.page(page))
                }
                Ok(Some(_)) => {}
                Err(_) => {
                    return self.tree.read_ahead(
                        borrowed(&self.start),
                        borrowed(&self.end),
                        self.direction,
                        count,
                    );
                }
            }
            count -= 1;
        }
        Ok(())
    }

    /// The newest entry of the next key that is present.
    #[inline]
    fn step(&mut self) -> Result<Option<Entry<'a>>> {
        let mut removed = 0;
        loop {
            while self.queue.is_empty() && self.has_more_leaves {
                self.enter_leaf()?;
                removed = 0;
            }
            let stored = self.queue.last().map(|&last| self.source(last).next);
            let entry = match (self.next_change, stored) {
                (None, None) => return Ok(None),
                (None, Some(stored)) => stored,
                (Some(change), Some(stored)) if self.direction.order(stored.key, change.key).is_lt() => {
                    stored
                }
                (Some(change), _) => {
                    self.next_change = self.direction.next(&mut self.changes).map(entry_of);
                    self.pass(change.key)?;
                    if change.effect.is_present() {
                        return Ok(Some(change));
                    }
                    continue;
                }
            };
            self.advance()?;
            self.pass(entry.key)?;
            if entry.effect.is_present() {
                return Ok(Some(entry));
            }
            removed += 1;
            if removed == REMOVED_BEFORE_LEAP {
                self.leap()?;
            }
        }
    }

    #[inline(always)]
    fn source(&self, queued: u128) -> &Source<'a> {
        &self.sources[queued as u32 as usize]
    }

    #[inline]
    fn pass(&mut self, key: Key<'_>) -> Result<()> {
        while self.queue.last().is_some_and(|&last| self.source(last).next.key.cmp(&key).is_eq()) {
            self.advance()?;
        }
        Ok(())
    }

    /// Moves on the source that has the next key.
    #[inline]
    fn advance(&mut self) -> Result<()> {
        let index = self.queue.pop().expect("it has just given an entry") as u32 as usize;
        self.direction.next(&mut self.sources[index].rest);
        self.enqueue(index)
    }

    #[inline]
    fn enqueue(&mut self, index: usize) -> Result<()> {
        let (direction, sources) = (self.direction, &mut self.sources[..]);
        let Some(next) = direction.next(&mut sources[index].rest.clone()) else { return Ok(()) };
        let next = sources[index].block.entry(next)?;
        sources[index].next = next;
        let inversion = if direction == Direction::Up { 0 } else { u128::MAX << u32::BITS };
        let queued = next.key.start() ^ inversion | index as u128;
        self.queue.push(queued);
        let queue = &mut self.queue[..];
        for place in (1..queue.len()).rev() {
            let other = queue[place - 1];
            let keys = match (queued ^ other) >> u32::BITS {
                0 => direction.order(next.key, sources[other as u32 as usize].next.key),
                _ => Ordering::Equal,
            };
            if keys.then(queued.cmp(&other)).is_lt() {
                break;
            }
            (queue[place - 1], queue[place]) = (queued, other);
        }
        Ok(())
    }

    /// A queue's end has hundreds of removed keys. This passes all up to the newest removal that is next in its source, if
    /// their effects add up to nothing (T2).
    #[inline(never)]
    fn leap(&mut self) -> Result<()> {
        let is_removing = |source: &&Source<'a>| !source.rest.is_empty() && !source.next.effect.is_present();
        let Some(target) = self.sources.iter().find(is_removing).map(|source| source.next.key) else {
            return Ok(());
        };
        let (mut rests, mut present) = (SmallVec::<[Range<usize>; 32]>::new(), 0);
        for Source { block, rest, .. } in &self.sources {
            let rank = block.rank_within(rest.clone(), target)?;
            let (below, above) = (rest.start..rank, rank..rest.end);
            let (passed, rest) =
                if self.direction == Direction::Up { (below, above) } else { (above, below) };
            present += block.added(passed)?;
            rests.push(rest);
        }
        if present == 0 {
            self.queue.clear();
            for (index, rest) in rests.into_iter().enumerate() {
                self.sources[index].rest = rest;
                self.enqueue(index)?;
            }
        }
        Ok(())
    }

    /// If it fails for a missing page, it has changed nothing.
    fn enter_leaf(&mut self) -> Result<()> {
        let (start, end) = (self.start.clone(), self.end.clone());
        let (start, end) = (borrowed(&start), borrowed(&end));
        let from = if self.direction == Direction::Up { start } else { end };
        let mut blocks = SmallVec::<[Block<'a>; 64]>::new();
        blocks.push(self.head);
        let Span { start: leaf_start, end: leaf_end } = self.tree.path(from, self.direction, |block| {
            blocks.push(block);
            Ok(())
        })?;
        let (leaf_start, leaf_end) =
            (leaf_start.filter(|&key| key > start), leaf_end.filter(|&key| key < end));
        let (start, end) = (leaf_start.unwrap_or(start), leaf_end.unwrap_or(end));
        self.sources.clear();
        self.sources.reserve(blocks.len());
        self.queue.reserve(blocks.len());
        for &block in &blocks {
            let first = block.rank(start)?;
            // Most runs have nothing for a given leaf.
            if first < block.len()
                && let next = block.entry(first)?
                && next.key < end
            {
                let rest = first..block.rank_within(first + 1..block.len(), end)?;
                self.sources.push(Source { next, block, rest });
                self.enqueue(self.sources.len() - 1)?;
            }
        }
        match (self.direction, leaf_start, leaf_end) {
            (Direction::Up, _, Some(key)) => self.start = owned(key),
            (Direction::Down, Some(key), _) => self.end = owned(key),
            _ => self.has_more_leaves = false,
        }
        Ok(())
    }
}

impl<'a> Iterator for Cursor<'a> {
    type Item = Result<Pair<'a>>;

    #[inline]
    fn next(&mut self) -> Option<Result<Pair<'a>>> {
        self.give(Use::Value, |tree, entry| Ok((entry.key.bytes, tree.value_of(entry)?)))
    }
}
