//! Removing a range of keys, in [one](ways) of three ways: one by one, by copying the rest (T7), or by a *trim*.
//!
//! T14: a trim is no entry, and waits in no buffer. The command that makes it merges every node that it concerns, and
//! leaves its keys out of the leaves.

mod ways;

use std::ops::Range;

use self::ways::Way;
use crate::block::{Entry, Key};
use crate::changes::{OwnedKey, borrowed, owned};
use crate::collection::Before;
use crate::tree::{Span, Tree};
use crate::{Collection, Direction, Error, KeyBuffer, MAPS, Map, Pair, Result};

/// Of a range of a mirror. For a smaller share, writing all of it again costs more than a removal for each.
const MIRRORED_ONE_IN: u64 = 3;

type Original = fn(Pair<'_>) -> Result<KeyBuffer>;
/// Some keys of a map.
type Keys = (Map, Range<KeyBuffer>);

/// A second map that has one entry, with a value of at most 64 bytes, for each key of the first, which has no values.
#[derive(Clone, Copy)]
pub struct Mirror {
    pub map: Map,
    /// The first map's key for one of these entries.
    pub original: Original,
    /// The inverse.
    pub image: fn(&[u8]) -> Result<(KeyBuffer, KeyBuffer)>,
}

#[derive(Default)]
pub(crate) struct Trim {
    ranges: Vec<Range<OwnedKey>>,
    /// Each of these entries goes if its original does.
    mirror: Option<Box<(Range<OwnedKey>, Original)>>,
}

impl Trim {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    fn ranges(&self) -> impl Iterator<Item = Range<Key<'_>>> {
        self.ranges.iter().map(borrow)
    }

    /// Whether it may remove a key of this span.
    #[inline]
    pub fn concerns(&self, span: Span<'_>) -> bool {
        let mirrored = self.mirror.as_deref().map(|(keys, _)| borrow(keys));
        let mut ranges = self.ranges().chain(mirrored);
        ranges.any(|range| span.start < Some(range.end) && span.end.is_none_or(|end| range.start < end))
    }

    /// Whether it removes them all.
    #[inline]
    pub fn covers(&self, span: Span<'_>) -> bool {
        let start = span.start.unwrap_or_default();
        self.ranges().any(|range| range.start <= start && span.end.is_some_and(|end| end <= range.end))
    }

    pub fn removes<'a>(&self, entry: Entry<'a>, tree: &Tree<'a>) -> Result<bool> {
        let Some((_, original)) =
            self.mirror.as_deref().filter(|(keys, _)| borrow(keys).contains(&entry.key))
        else {
            return Ok(self.ranges().any(|range| range.contains(&entry.key)));
        };
        let bytes = &original((entry.key.bytes, tree.value_of(entry)?))?;
        Ok(self.ranges().any(|range| range.contains(&Key { map: range.start.map, bytes })))
    }
}

fn borrow(keys: &Range<OwnedKey>) -> Range<Key<'_>> {
    borrowed(&keys.start)..borrowed(&keys.end)
}

fn own((map, keys): &Keys) -> Range<OwnedKey> {
    (*map, keys.start.clone())..(*map, keys.end.clone())
}

fn start_of(map: Map) -> Key<'static> {
    Key { map, bytes: &[] }
}

/// All the ranks of a map.
struct Division {
    map: Map,
    mirror: Option<Mirror>,
    kept: [Range<u64>; 2],
    removed: [Range<u64>; 2],
}

impl Division {
    fn removed_count(&self) -> u64 {
        self.removed.iter().map(|ranks| ranks.end - ranks.start).sum()
    }

    fn maps(&self) -> impl Iterator<Item = Map> {
        [self.map].into_iter().chain(self.mirror.map(|mirror| mirror.map))
    }

    /// In every map but the mirror.
    fn all_kept(&self) -> impl Iterator<Item = (Map, Range<u64>)> {
        let others = (0..MAPS as Map).filter(|&other| self.maps().all(|map| map != other));
        self.kept.iter().map(|ranks| (self.map, ranks.clone())).chain(others.map(|map| (map, 0..u64::MAX)))
    }
}

impl Collection<'_> {
    /// Returns how many there were. It takes time for each of them, or for each of the rest.
    pub fn remove_ranks(&mut self, map: Map, ranks: Range<u64>) -> Result<u64> {
        self.divide(self.division(map, None, ranks), false)
    }

    /// The bounds are those of [`Self::range`]. Returns how many there were.
    pub fn remove_range(&mut self, map: Map, start: &[u8], end: Option<&[u8]>) -> Result<u64> {
        let end = end.map_or(Ok(self.len(map)), |end| self.rank(map, end))?;
        self.remove_ranks(map, self.rank(map, start)?..end)
    }

    /// As [`Self::remove_ranks`], and quicker for many. No key may be read or changed afterwards.
    pub fn trim_off(&mut self, map: Map, mirror: Option<Mirror>, ranks: Range<u64>) -> Result<u64> {
        self.divide(self.division(map, mirror, ranks), true)
    }

    /// The same for all the other ranks.
    pub fn trim_to(&mut self, map: Map, ranks: Range<u64>) -> Result<u64> {
        let Division { kept, removed, .. } = self.division(map, None, ranks);
        self.divide(Division { map, mirror: None, kept: removed, removed: kept }, true)
    }

    /// As [`Self::trim_off`], for keys of several maps. The ranges must not overlap.
    pub fn trim_ranges(&mut self, ranges: &[Keys]) -> Result<()> {
        let counts = ranges.iter().map(|keys| self.count_of(keys)).collect::<Result<Vec<_>>>()?;
        if !self.is_worth_a_trim(counts.iter().sum()) {
            return ranges
                .iter()
                .try_for_each(|(map, keys)| self.remove_range(*map, &keys.start, Some(&keys.end)).map(drop));
        }
        self.trim = Trim { ranges: ranges.iter().map(own).collect(), mirror: None };
        ranges.iter().zip(counts).try_for_each(|((map, _), count)| self.note_trimmed(*map, count))
    }

    /// The same for keys that each have one entry among those of a `mirror`, which go too. If they are too few to
    /// be worth a look at all of those, it does nothing, and returns false.
    pub fn trim_mirrored(&mut self, keys: &Keys, mirror: &Keys, original: Original) -> Result<bool> {
        let (count, among) = (self.count_of(keys)?, self.count_of(mirror)?);
        if !self.is_worth_a_trim(count) || count < among / MIRRORED_ONE_IN {
            return Ok(false);
        }
        self.trim = match count == among {
            true => Trim { ranges: vec![own(keys), own(mirror)], mirror: None },
            false => Trim { ranges: vec![own(keys)], mirror: Some(Box::new((own(mirror), original))) },
        };
        [keys.0, mirror.0].into_iter().try_for_each(|map| self.note_trimmed(map, count)).map(|()| true)
    }

    fn count_of(&self, (map, keys): &Keys) -> Result<u64> {
        Ok(self.rank(*map, &keys.end)?.saturating_sub(self.rank(*map, &keys.start)?))
    }

    fn note_trimmed(&mut self, map: Map, count: u64) -> Result<()> {
        self.counts[usize::from(map)] = self.len(map).checked_sub(count).ok_or(Error::Damaged)? as u32;
        self.has_removed = true;
        Ok(())
    }

    fn division(&self, map: Map, mirror: Option<Mirror>, removed: Range<u64>) -> Division {
        let [start, end] =
            [removed.start, removed.end.max(removed.start)].map(|rank| rank.min(self.len(map)));
        Division { map, mirror, kept: [0..start, end..self.len(map)], removed: [start..end, 0..0] }
    }

    fn divide(&mut self, division: Division, may_trim: bool) -> Result<u64> {
        match self.way_for(&division, may_trim)? {
            Way::OneByOne => self.remove_each(&division)?,
            Way::Copy => self.copy_kept(&division)?,
            Way::Trim => self.trim(&division)?,
        }
        Ok(division.removed_count())
    }

    fn trim(&mut self, division: &Division) -> Result<()> {
        let (map, count) = (division.map, division.removed_count());
        let ranges = division.removed.iter().filter(|ranks| !ranks.is_empty());
        let ranges = ranges.map(|ranks| Ok(self.gap(map, ranks.start)?..self.gap(map, ranks.end)?));
        let mirror =
            division.mirror.map(|it| (owned(start_of(it.map))..owned(start_of(it.map + 1)), it.original));
        self.trim = Trim { ranges: ranges.collect::<Result<_>>()?, mirror: mirror.map(Box::new) };
        division.maps().try_for_each(|map| self.note_trimmed(map, count))
    }

    /// A key that has this many of the map's below it.
    fn gap(&self, map: Map, rank: u64) -> Result<OwnedKey> {
        if rank == 0 {
            return Ok(owned(start_of(map)));
        }
        let above = self.ranks(map, rank..rank + 1, Direction::Up)?.entries().next().transpose()?;
        Ok(owned(above.map_or(start_of(map + 1), |entry| entry.key)))
    }

    fn remove_each(&mut self, division: &Division) -> Result<()> {
        let mut doomed = Vec::new();
        for ranks in division.removed.clone() {
            for entry in self.ranks(division.map, ranks, Direction::Up)?.entries() {
                doomed.push((owned(entry?.key), Before::of(Some(entry?))?));
            }
        }
        for (key, before) in doomed {
            if let Some(mirror) = division.mirror {
                self.remove_present(mirror.map, &(mirror.image)(&key.1)?.0)?;
            }
            self.change(borrowed(&key), before, None)?;
        }
        Ok(())
    }

    /// Leaves all its pages to be reaped (T7).
    fn copy_kept(&mut self, division: &Division) -> Result<()> {
        let mut copy = Collection::new(self.pages);
        copy.set_meta(self.meta());
        for (map, ranks) in division.all_kept() {
            for pair in self.ranks(map, ranks, Direction::Up)? {
                let (key, value) = pair?;
                copy.put_new(map, key, value)?;
                if let Some(mirror) = division.mirror.filter(|_| map == division.map) {
                    let (key, value) = (mirror.image)(key)?;
                    copy.put_new(mirror.map, &key, &value)?;
                }
            }
        }
        (copy.has_removed, copy.has_put) = (true, self.has_put);
        *self = copy;
        Ok(())
    }
}
