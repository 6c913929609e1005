//! From keys to ranks and back (T3).

use std::ops::Range;

use crate::block::{Block, Key};
use crate::changes::{entry_of, owned};
use crate::head::total;
use crate::link::{Link, Root};
use crate::tree::{child_for, link_of};
use crate::{Collection, Cursor, Direction, Error, Map, Pair, Result};

/// Passing this many keys takes about as long as finding one's rank.
const SHORT_WALK: u64 = 32;
/// And this many bytes of entries, as finding the key of a rank.
const SHARED_WALK_BYTES: u64 = 4 << 10;
/// It takes about two milliseconds.
const SORTED_AT_ONCE: usize = 128 << 10;
const MOST_GUESSES: usize = 3;
const MOST_MEAN_BYTES: u32 = 4 << 20;

impl Collection<'_> {
    /// The key need not be present.
    pub fn rank(&self, map: Map, key: &[u8]) -> Result<u64> {
        let rank = self.rank_among_all(Key { map, bytes: key })? - self.count_before(map) as i64;
        u64::try_from(rank).ok().filter(|&rank| rank <= self.len(map)).ok_or(Error::Damaged)
    }

    fn rank_among_all(&self, key: Key<'_>) -> Result<i64> {
        self.pages.work(key.bytes.len())?;
        let tree = self.tree();
        let added_by = |block: Block<'_>| block.added(0..block.rank(key)?);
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
                    rank += count_in_first(&node, child)?;
                    link = link_of(&node, child)?;
                }
            }
        }
        Ok(rank)
    }

    /// About how many keys there are from `start` to `end`. It reads no buffer.
    pub fn estimate(&self, map: Map, start: &[u8], end: &[u8]) -> Result<u64> {
        let (tree, keys) = (self.tree(), [start, end].map(|bytes| Key { map, bytes }));
        let Some(Root { mut height, mut link }) = tree.root()? else {
            return Ok(self.head.block.rank(keys[1])?.saturating_sub(self.head.block.rank(keys[0])?) as u64);
        };
        while height > 0 {
            let branch = tree.node(&link)?;
            let child = child_for(&branch, keys[0], Direction::Up)?;
            if child + 1 < branch.len() && branch.entry(child + 1)?.key < keys[1] {
                break;
            }
            (height, link) = (height - 1, link_of(&branch, child)?);
        }
        let [start, end] = keys.map(|key| self.rough_rank(&link, height, key));
        Ok((end? - start?).max(0) as u64)
    }

    /// About how much the entries of these ranks take, without their long values. It reads only branches.
    pub(crate) fn rough_bytes(&self, map: Map, ranks: Range<u64>) -> Result<u64> {
        let [start, end] =
            [ranks.start, ranks.end].map(|rank| self.count_before(map) + rank.min(self.len(map)));
        if start >= end {
            return Ok(0);
        }
        Ok(self.rough_bytes_below(end)?.saturating_sub(self.rough_bytes_below(start)?))
    }

    /// Among all the keys.
    fn rough_bytes_below(&self, mut rank: u64) -> Result<u64> {
        let (tree, mut bytes) = (self.tree(), 0);
        let Some(Root { height, mut link }) = tree.root()? else { return Ok(0) };
        // T8: a damaged link must not make a sum overflow.
        let mean_of = |link: &Link| u64::from(link.entry_bytes.min(MOST_MEAN_BYTES));
        for _ in 0..height {
            let branch = tree.node(&link)?;
            for child in 0..branch.len() {
                link = link_of(&branch, child)?;
                let count = u64::from(link.count);
                if rank < count || child + 1 == branch.len() {
                    break;
                }
                (rank, bytes) = (rank - count, bytes + count * mean_of(&link));
            }
        }
        Ok(bytes + rank * mean_of(&link))
    }

    /// The keys of these ranks, as far as there are any. Going down, it begins with the last of them.
    pub fn ranks(&self, map: Map, ranks: Range<u64>, direction: Direction) -> Result<Cursor<'_>> {
        let ranks = ranks.start..ranks.end.min(self.len(map));
        let cursor = match direction {
            _ if ranks.is_empty() => self.range(map, &[], Some(&[]), direction),
            Direction::Up => self.cursor_at(map, ranks.start, direction),
            Direction::Down => self.cursor_at(map, ranks.end, direction),
        };
        Ok(cursor?.exactly(ranks.end.saturating_sub(ranks.start)))
    }

    pub fn at(&self, map: Map, rank: u64) -> Result<Option<Pair<'_>>> {
        let direction = if rank < self.len(map) / 2 { Direction::Up } else { Direction::Down };
        self.ranks(map, rank..rank.saturating_add(1), direction)?.next().transpose()
    }

    /// The keys of these ranks, in their order, with their values if those are wanted. Ranks that are near share a walk.
    pub fn at_each(&self, map: Map, ranks: &[u64], with_values: bool) -> Result<Vec<Pair<'_>>> {
        let (tree, mut pairs) = (self.tree(), vec![Pair::default(); ranks.len()]);
        let mean_bytes = tree.root()?.map_or(0, |root| root.link.entry_bytes);
        let most_steps = SHARED_WALK_BYTES / u64::from(mean_bytes.max(1));
        for (ranks, pairs) in ranks.chunks(SORTED_AT_ONCE).zip(pairs.chunks_mut(SORTED_AT_ONCE)) {
            let mut order = Vec::from_iter(ranks.iter().copied().zip(0_usize..));
            order.sort_unstable_by_key(|&(rank, _)| rank);
            for near in order.chunk_by(|one, next| next.0 - one.0 <= most_steps) {
                let (first, last) = (near[0].0, near[near.len() - 1].0);
                if last >= self.len(map) {
                    return Err(Error::Damaged);
                }
                let mut wanted = near.iter().peekable();
                for (entry, rank) in self.ranks(map, first..last + 1, Direction::Up)?.glances().zip(first..) {
                    let entry = entry?;
                    while let Some(&(_, place)) = wanted.next_if(|wanted| wanted.0 == rank) {
                        self.pages.work(entry.bytes())?;
                        pairs[place] =
                            (entry.key.bytes, if with_values { tree.value_of(entry)? } else { &[] });
                    }
                }
            }
        }
        Ok(pairs)
    }

    fn count_before(&self, map: Map) -> u64 {
        total(&self.counts[..usize::from(map)])
    }

    /// It starts in the gap that has `rank` keys below it.
    fn cursor_at(&self, map: Map, rank: u64, direction: Direction) -> Result<Cursor<'_>> {
        let from = |key: Key<'_>, direction| match direction {
            Direction::Up => Cursor::new(self, key, Key { map: map + 1, bytes: &[] }, direction),
            Direction::Down => Cursor::new(self, Key { map, bytes: &[] }, key, direction),
        };
        let (known_rank, known) = self.landmark(map, rank)?;
        let towards = if known_rank < rank { Direction::Up } else { Direction::Down };
        let mut cursor = from(known, if known_rank == rank { direction } else { towards });
        // To turn back, it needs the key above the gap.
        let is_turning = known_rank != rank && towards != direction;
        let steps = known_rank.abs_diff(rank) + u64::from(is_turning && towards == Direction::Up);
        Ok(cursor.pass_over(steps)?.filter(|_| is_turning).map_or(cursor, |above| from(above, direction)))
    }

    /// A key, which need not be present, whose rank is near this one.
    ///
    /// Counting every buffered change into its child would take far longer than to guess from the nodes alone, and correct that.
    fn landmark(&self, map: Map, rank: u64) -> Result<(u64, Key<'_>)> {
        let ends = [(0, Key { map, bytes: &[] }), (self.len(map), Key { map: map + 1, bytes: &[] })];
        let mut nearest = ends[usize::from(rank > self.len(map) / 2)];
        let mut aim = (self.count_before(map) + rank) as i64;
        for _ in 0..MOST_GUESSES {
            if nearest.0.abs_diff(rank) <= SHORT_WALK {
                break;
            }
            let Some(guess) = self.rough_key_at(aim)? else { break };
            let found = self.rank_among_all(guess)? - self.count_before(map) as i64;
            if guess.map == map && found.abs_diff(rank as i64) < nearest.0.abs_diff(rank) {
                nearest = (u64::try_from(found).map_err(|_| Error::Damaged)?, guess);
            }
            aim += rank as i64 - found;
        }
        Ok(nearest)
    }

    /// Among all the keys under a node, as if each leaf's buffer were spread evenly over it, and there were no others.
    fn rough_rank(&self, link: &Link, height: u8, key: Key<'_>) -> Result<i64> {
        let node = self.tree().node(link)?;
        if height == 0 {
            return Ok(node.rank(key)? as i64 * i64::from(link.count) / node.len() as i64);
        }
        let child = child_for(&node, key, Direction::Up)?;
        Ok(count_in_first(&node, child)? + self.rough_rank(&link_of(&node, child)?, height - 1, key)?)
    }

    /// The inverse, from the root.
    fn rough_key_at(&self, mut rank: i64) -> Result<Option<Key<'_>>> {
        let tree = self.tree();
        let (mut block, mut count) = (self.head.block, self.head.block.len() as i64);
        if let Some(Root { height, mut link }) = tree.root()? {
            for _ in 0..height {
                let (branch, mut child) = (tree.node(&link)?, 0);
                while let count = Link::count_in(branch.entry(child)?.value)?
                    && rank >= count
                    && child + 1 < branch.len()
                {
                    (rank, child) = (rank - count, child + 1);
                }
                link = link_of(&branch, child)?;
            }
            (block, count) = (tree.node(&link)?, link.count.into());
        }
        let index = (count > 0).then(|| rank.clamp(0, count - 1) * block.len() as i64 / count);
        index.map(|index| Ok(block.entry(index as usize)?.key)).transpose()
    }
}

fn count_in_first(branch: &Block<'_>, children: usize) -> Result<i64> {
    branch.entries(0..children).map(|entry| Link::count_in(entry?.value)).sum()
}
