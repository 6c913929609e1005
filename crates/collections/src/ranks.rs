//! From keys to ranks and back (T3).

use std::ops::Range;

use smallvec::SmallVec;

use crate::block::{Block, Entry, Key};
use crate::changes::{entry_of, owned};
use crate::head::total;
use crate::link::{Link, Root};
use crate::tree::{Span, child_for, link_of};
use crate::{Collection, Cursor, Direction, Error, MAPS, Map, Pair, Result};

const AFTER_ALL: Key<'_> = Key { map: MAPS as Map, bytes: &[] };

impl Collection<'_> {
    /// The key need not be present.
    pub fn rank(&self, map: Map, key: &[u8]) -> Result<u64> {
        self.pages.work(key.len())?;
        let (key, tree) = (Key { map, bytes: key }, self.tree());
        let added_by = |block: Block<'_>| block.added(block.rank(key)?);
        let changes = self.changes.range(..owned(key));
        let mut rank: i64 = changes.map(|change| entry_of(change).effect.added()).sum();
        rank += match self.head.paging {
            None => self.head.block.rank(key)? as i64,
            Some(_) => added_by(self.head.block)?,
        };
        if let Some(Root { height, mut link }) = tree.root()? {
            for height in (0..=height).rev() {
                let node = tree.open(&link, |run| added_by(run).map(|added| rank += added))?;
                if height == 0 {
                    rank += node.rank(key)? as i64;
                } else {
                    let child = child_for(&node, key, Direction::Up)?;
                    rank += node
                        .entries(0..child)
                        .map(|entry| Link::count_in(entry?.value))
                        .sum::<Result<i64>>()?;
                    link = link_of(&node, child)?;
                }
            }
        }
        let rank = u64::try_from(rank - self.count_before(map) as i64).ok();
        rank.filter(|&rank| rank <= self.len(map)).ok_or(Error::Damaged)
    }

    /// The keys of these ranks, as far as there are any. Going down, it begins with the last of them.
    pub fn ranks(&self, map: Map, ranks: Range<u64>, direction: Direction) -> Result<Cursor<'_>> {
        let ranks = ranks.start..ranks.end.min(self.len(map));
        let cursor = match direction {
            _ if ranks.is_empty() => self.range(map, &[], Some(&[]), direction),
            Direction::Up if ranks.start > 0 => {
                self.range(map, self.key_at(map, ranks.start)?, None, direction)
            }
            Direction::Down if ranks.end < self.len(map) => {
                self.range(map, &[], Some(self.key_at(map, ranks.end)?), direction)
            }
            _ => self.range(map, &[], None, direction),
        };
        Ok(cursor?.exactly(ranks.end.saturating_sub(ranks.start)))
    }

    pub fn at(&self, map: Map, rank: u64) -> Result<Option<Pair<'_>>> {
        let direction = if rank < self.len(map) / 2 { Direction::Up } else { Direction::Down };
        self.ranks(map, rank..rank.saturating_add(1), direction)?.next().transpose()
    }

    fn count_before(&self, map: Map) -> u64 {
        total(&self.counts[..usize::from(map)])
    }

    fn key_at(&self, map: Map, rank: u64) -> Result<&[u8]> {
        let rank = self.count_before(map) + rank;
        if self.head.paging.is_none() && self.changes.is_empty() {
            return Ok(self.head.block.entry(rank as usize)?.key.bytes);
        }
        let (span, rank) = self.leaf_at(rank as i64)?;
        let (start, end) = (span.start.unwrap_or_default(), span.end.unwrap_or(AFTER_ALL));
        let mut entries = Cursor::new(self, start, end, Direction::Up).entries();
        entries.by_ref().take(rank as usize).try_for_each(|entry| entry.map(drop))?;
        Ok(entries.next().ok_or(Error::Damaged)??.key.bytes)
    }

    /// The leaf in whose span the key of this rank lies, and its rank there.
    fn leaf_at(&self, mut rank: i64) -> Result<(Span<'_>, i64)> {
        let (tree, mut span) = (self.tree(), Span::default());
        let Some(Root { height, mut link }) = tree.root()? else { return Ok((span, rank)) };
        let mut buffers = vec![self.head.block];
        for _ in 0..height {
            let branch = tree.open(&link, |run| {
                buffers.push(run);
                Ok(())
            })?;
            let mut children = Children::of(&branch)?;
            let (start, end) = (span.start.unwrap_or_default(), span.end.unwrap_or(AFTER_ALL));
            children.add(self.changes.range(owned(start)..owned(end.max(start))).map(entry_of).map(Ok))?;
            for buffer in &buffers {
                children.add(buffer.entries(buffer.rank(start)?..buffer.rank(end)?))?;
            }
            let mut child = 0;
            while rank >= children.0.get(child).ok_or(Error::Damaged)?.1 {
                rank -= children.0[child].1;
                child += 1;
            }
            span.narrow(&branch, child)?;
            link = link_of(&branch, child)?;
        }
        Ok((span, rank))
    }
}

/// Where each child of a branch starts, and how many keys it has.
struct Children<'a>(SmallVec<[(Key<'a>, i64); 32]>);

impl<'a> Children<'a> {
    fn of(branch: &Block<'a>) -> Result<Children<'a>> {
        let children =
            branch.all().map(|entry| entry.and_then(|entry| Ok((entry.key, Link::count_in(entry.value)?))));
        children.collect::<Result<_>>().map(Children)
    }

    /// Counts in changes that are on their way to them, which come in order.
    fn add<'e>(&mut self, changes: impl Iterator<Item = Result<Entry<'e>>>) -> Result<()> {
        let (children, mut child) = (&mut self.0[..], 0);
        for change in changes {
            let change = change?;
            while children.get(child + 1).is_some_and(|next| next.0 <= change.key) {
                child += 1;
            }
            children[child].1 += change.effect.added();
        }
        Ok(())
    }
}
