//! Entries in the order of their keys, searched where they lie.
//!
//! ```text
//! each entry: tag 1, key length (varint), key, value | where each ends | count
//! ```
//!
//! Ends and the count take two bytes each in a block of less than 64 KiB, and otherwise four.

use std::ops::Range;

use smallvec::SmallVec;

use crate::{Error, Map, Result, varint};

const NARROW_BYTES: usize = u16::MAX as usize;
const MAP_BITS: u8 = 0b111;

/// A key among those of all the maps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key<'a> {
    pub map: Map,
    pub bytes: &'a [u8],
}

#[derive(Clone, Copy, Debug)]
pub struct Entry<'a> {
    pub key: Key<'a>,
    pub value: &'a [u8],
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

    #[inline]
    pub fn entry(&self, index: usize) -> Result<Entry<'a>> {
        let Some([tag, rest @ ..]) = self.entries.get(self.start(index)..self.end(index)) else {
            return Err(Error::Damaged);
        };
        let mut value = rest;
        let bytes = varint::take_slice(&mut value)?;
        Ok(Entry { key: Key { map: tag & MAP_BITS, bytes }, value })
    }

    /// How many entries have smaller keys.
    #[inline]
    pub fn rank(&self, key: Key<'_>) -> Result<usize> {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = (low + high) / 2;
            if self.entry(middle)?.key < key { low = middle + 1 } else { high = middle }
        }
        Ok(low)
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
        self.out.push(entry.key.map);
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
