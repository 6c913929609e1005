//! Entries in the order of their keys, searched where they lie.
//!
//! ```text
//! each entry: tag 1, key length (varint), key, value | where each ends | count
//! ```
//!
//! Ends and the count take two bytes each in a block of less than 64 KiB, and otherwise four.

use std::cmp::Ordering;
use std::ops::Range;

use smallvec::SmallVec;

use crate::{Error, Map, Result, varint};

const NARROW_BYTES: usize = u16::MAX as usize;
const MAP_BITS: u8 = 0b111;
/// These are quicker to pass one by one than to halve, since the processor then guesses wrong only once.
const FEW_ENTRIES: usize = 10;

/// A tag, a short key's length, and an end.
const ENTRY_OVERHEAD_BYTES: usize = 4;

/// A key among those of all the maps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Key<'a> {
    pub map: Map,
    pub bytes: &'a [u8],
}

impl Key<'_> {
    /// Its map and its first eleven bytes, in the highest bits. A smaller start is that of a smaller key.
    #[inline]
    pub fn start(self) -> u128 {
        let rest = self.bytes.get(8..).map_or(0, word_of) >> 40;
        u128::from(self.map) << 120 | u128::from(word_of(self.bytes)) << 56 | u128::from(rest) << 32
    }
}

/// The first eight bytes, with zeros for any that are lacking.
#[inline(always)]
fn word_of(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(&word) => u64::from_be_bytes(word),
        None => bytes.iter().rfold(0, |word, &byte| word >> 8 | u64::from(byte) << 56),
    }
}

impl Ord for Key<'_> {
    /// Most keys differ in their first eight bytes, which then need no call of `memcmp`.
    #[inline(always)]
    fn cmp(&self, other: &Self) -> Ordering {
        self.map.cmp(&other.map).then_with(|| match (self.bytes.first_chunk(), other.bytes.first_chunk()) {
            (Some(one), Some(two)) if one != two => u64::from_be_bytes(*one).cmp(&u64::from_be_bytes(*two)),
            _ => self.bytes.cmp(other.bytes),
        })
    }
}

impl PartialOrd for Key<'_> {
    #[inline(always)]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// What an entry does to its key (T2). The default adds it, which is all that a leaf's entries do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Effect(u8);

impl Effect {
    const WAS_PRESENT: u8 = 1 << 3;
    const REMOVES: u8 = 1 << 4;
    const NAMES_PAGE: u8 = 1 << 5;

    pub fn new(was_present: bool, is_present: bool) -> Effect {
        Effect(
            if was_present { Effect::WAS_PRESENT } else { 0 } | if is_present { 0 } else { Effect::REMOVES },
        )
    }

    /// The entry's value is the number of the page that holds the real one.
    pub fn naming_page(self) -> Effect {
        Effect(self.0 | Effect::NAMES_PAGE)
    }

    pub fn was_present(self) -> bool {
        self.0 & Effect::WAS_PRESENT != 0
    }

    pub fn is_present(self) -> bool {
        self.0 & Effect::REMOVES == 0
    }

    /// To the count of keys.
    pub fn added(self) -> i64 {
        i64::from(self.is_present()) - i64::from(self.was_present())
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    pub key: Key<'a>,
    pub effect: Effect,
    pub value: &'a [u8],
}

impl<'a> Entry<'a> {
    /// About what it takes in a block.
    pub fn bytes(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.key.bytes.len() + self.value.len()
    }

    /// Where its value is, if that is long.
    #[inline]
    pub fn page(&self) -> Result<Option<u32>> {
        (self.effect.0 & Effect::NAMES_PAGE != 0).then(|| varint::take(&mut { self.value })).transpose()
    }

    /// One entry that does what `older` and then this do, or none if they cancel out.
    pub fn after(self, older: Entry<'_>) -> Result<Option<Entry<'a>>> {
        if older.effect.is_present() != self.effect.was_present() {
            return Err(Error::Damaged);
        }
        let effect = Effect(self.effect.0 & !Effect::WAS_PRESENT | older.effect.0 & Effect::WAS_PRESENT);
        Ok((effect.was_present() || effect.is_present()).then_some(Entry { effect, ..self }))
    }
}

pub fn bytes_of(entries: &[Entry<'_>]) -> usize {
    entries.iter().map(Entry::bytes).sum()
}

pub fn name_no_page(entries: &[Entry<'_>]) -> bool {
    entries.iter().all(|entry| entry.effect.0 & Effect::NAMES_PAGE == 0)
}

pub fn encode(entries: &[Entry<'_>]) -> Vec<u8> {
    let mut builder = Builder::after(Vec::with_capacity(bytes_of(entries) + 2));
    entries.iter().for_each(|&entry| builder.push(entry));
    builder.finish()
}

#[derive(Clone, Copy, Default)]
pub struct Block<'a> {
    entries: &'a [u8],
    ends: &'a [u8],
    is_wide: bool,
}

impl<'a> Block<'a> {
    #[inline]
    pub fn open(bytes: &'a [u8]) -> Result<Block<'a>> {
        let is_wide = bytes.len() > NARROW_BYTES;
        let width = if is_wide { 4 } else { 2 };
        let (rest, count) = bytes.split_at(bytes.len().checked_sub(width).ok_or(Error::Damaged)?);
        let count = Block { entries: &[], ends: count, is_wide }.end(0);
        let (entries, ends) = rest.split_at(rest.len().checked_sub(count * width).ok_or(Error::Damaged)?);
        Ok(Block { entries, ends, is_wide })
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.ends.len() >> if self.is_wide { 2 } else { 1 }
    }

    pub fn bytes(&self) -> usize {
        self.entries.len() + self.ends.len()
    }

    #[inline]
    fn end(&self, index: usize) -> usize {
        if self.is_wide {
            u32::from_le_bytes(self.ends.as_chunks().0[index]) as usize
        } else {
            u16::from_le_bytes(self.ends.as_chunks().0[index]).into()
        }
    }

    #[inline]
    fn start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |before| self.end(before))
    }

    #[inline(always)]
    pub fn entry(&self, index: usize) -> Result<Entry<'a>> {
        let Some([tag, rest @ ..]) = self.entries.get(self.start(index)..self.end(index)) else {
            return Err(Error::Damaged);
        };
        let mut value = rest;
        let bytes = varint::take_slice(&mut value)?;
        Ok(Entry { key: Key { map: tag & MAP_BITS, bytes }, effect: Effect(tag & !MAP_BITS), value })
    }

    pub fn entries(self, indices: Range<usize>) -> impl Iterator<Item = Result<Entry<'a>>> {
        indices.map(move |index| self.entry(index))
    }

    pub fn all(self) -> impl Iterator<Item = Result<Entry<'a>>> {
        self.entries(0..self.len())
    }

    /// How many keys these entries add.
    #[inline]
    pub fn added(&self, indices: Range<usize>) -> Result<i64> {
        let tags = indices.map(|index| self.entries.get(self.start(index)).ok_or(Error::Damaged));
        tags.map(|tag| Ok(Effect(*tag?).added())).sum()
    }

    /// How many entries have smaller keys.
    #[inline]
    pub fn rank(&self, key: Key<'_>) -> Result<usize> {
        self.rank_within(0..self.len(), key)
    }

    /// The first of these indices whose key is not smaller, or else their end.
    pub fn rank_within(&self, indices: Range<usize>, key: Key<'_>) -> Result<usize> {
        let word = word_of(key.bytes);
        let Range { start: mut low, end: mut high } = indices;
        while low + FEW_ENTRIES < high {
            let middle = (low + high) / 2;
            if self.is_before(middle, key, word)? { low = middle + 1 } else { high = middle }
        }
        while low < high && self.is_before(low, key, word)? {
            low += 1;
        }
        Ok(low)
    }

    /// `word` is the key's. It usually decides, and the entry need not be parsed.
    #[inline(always)]
    fn is_before(&self, index: usize, key: Key<'_>, word: u64) -> Result<bool> {
        let start = self.start(index);
        if let Some(&[tag, 8..0x80, ref own @ ..]) = self.entries.get(start..start + 10) {
            let (own, wanted) = (
                u128::from(tag & MAP_BITS) << 64 | u128::from(word_of(own)),
                u128::from(key.map) << 64 | u128::from(word),
            );
            if own != wanted {
                return Ok(own < wanted);
            }
        }
        self.is_wholly_before(index, key)
    }

    #[inline(never)]
    fn is_wholly_before(&self, index: usize, key: Key<'_>) -> Result<bool> {
        Ok(self.entry(index)?.key < key)
    }

    /// The key's rank, and its entry if it has one.
    #[inline]
    pub fn find(&self, key: Key<'_>) -> Result<(usize, Option<Entry<'a>>)> {
        let rank = self.rank(key)?;
        let entry = (rank < self.len()).then(|| self.entry(rank)).transpose()?;
        Ok((rank, entry.filter(|entry| entry.key == key)))
    }
}

/// Appends a block to some bytes.
pub struct Builder {
    out: Vec<u8>,
    start: usize,
    ends: SmallVec<[u32; 64]>,
}

impl Builder {
    pub fn after(out: Vec<u8>) -> Builder {
        Builder { start: out.len(), out, ends: SmallVec::new() }
    }

    pub fn push(&mut self, entry: Entry<'_>) {
        self.out.push(entry.key.map | entry.effect.0);
        varint::put_slice(&mut self.out, entry.key.bytes);
        self.out.extend_from_slice(entry.value);
        self.ends.push((self.out.len() - self.start) as u32);
    }

    pub fn copy(&mut self, block: &Block<'_>, indices: Range<usize>) -> Result<()> {
        if indices.is_empty() {
            return Ok(());
        }
        let from = block.start(indices.start);
        let shift = (self.out.len() - self.start).wrapping_sub(from);
        self.out.extend_from_slice(block.entries.get(from..block.start(indices.end)).ok_or(Error::Damaged)?);
        self.ends.extend(indices.map(|index| block.end(index).wrapping_add(shift) as u32));
        Ok(())
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.ends.push(self.ends.len() as u32);
        if self.out.len() - self.start + 2 * self.ends.len() > NARROW_BYTES {
            self.out.extend(self.ends.iter().flat_map(|end| end.to_le_bytes()));
        } else {
            self.out.extend(self.ends.iter().flat_map(|&end| (end as u16).to_le_bytes()));
        }
        self.out
    }
}
