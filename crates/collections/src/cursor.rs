//! Walking a map in either direction.

use std::collections::btree_map;
use std::ops::Range;

use crate::block::{Block, Key};
use crate::changes::{Change, borrowed};
use crate::{KeyBuffer, Map, Result};

/// A key and its value.
pub type Pair<'a> = (&'a [u8], &'a [u8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Up,
    Down,
}

impl Direction {
    fn next<I: DoubleEndedIterator>(self, items: &mut I) -> Option<I::Item> {
        match self {
            Direction::Up => items.next(),
            Direction::Down => items.next_back(),
        }
    }

    fn precedes(self, one: Key<'_>, other: Key<'_>) -> bool {
        match self {
            Direction::Up => one < other,
            Direction::Down => one > other,
        }
    }
}

/// It borrows the collection. To go on after a change, start another from the last key.
pub struct Cursor<'a> {
    pub(crate) block: Block<'a>,
    pub(crate) indices: Range<usize>,
    pub(crate) changes: btree_map::Range<'a, (Map, KeyBuffer), Change>,
    pub(crate) direction: Direction,
    pub(crate) left: u64,
}

impl<'a> Cursor<'a> {
    /// Unlike `take`, this tells it how far to read ahead.
    pub fn limit(mut self, count: u64) -> Cursor<'a> {
        self.left = self.left.min(count);
        self
    }

    /// Long values are then not loaded.
    pub fn keys(self) -> impl Iterator<Item = Result<&'a [u8]>> {
        self.map(|pair| Ok(pair?.0))
    }

    fn step(&mut self) -> Result<Option<Pair<'a>>> {
        let direction = self.direction;
        loop {
            let stored = direction.next(&mut self.indices.clone()).map(|index| self.block.entry(index));
            let stored = stored.transpose()?;
            let changed = direction.next(&mut self.changes.clone());
            let is_due = |key| stored.is_none_or(|stored| !direction.precedes(stored.key, key));
            let Some((key, change)) = changed.filter(|(key, _)| is_due(borrowed(key))) else {
                direction.next(&mut self.indices);
                return Ok(stored.map(|entry| (entry.key.bytes, entry.value)));
            };
            direction.next(&mut self.changes);
            if stored.is_some_and(|stored| stored.key == borrowed(key)) {
                direction.next(&mut self.indices);
            }
            if let Some(value) = &change.value {
                return Ok(Some((&key.1, value)));
            }
        }
    }
}

impl<'a> Iterator for Cursor<'a> {
    type Item = Result<Pair<'a>>;

    fn next(&mut self) -> Option<Result<Pair<'a>>> {
        self.left = self.left.checked_sub(1)?;
        self.step().inspect_err(|_| self.left = 0).transpose()
    }
}
