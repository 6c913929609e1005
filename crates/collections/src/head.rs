//! The value of a collection's key.

use crate::block::Block;
use crate::{Error, MAPS, Result, varint};

/// The first byte of a head without pages. Hashes of earlier releases, which are not heads, begin with 1.
pub const VERSION: u8 = 2;
const PAGED_VERSION: u8 = 3;

/// Which pages a head may have (T6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub collection: u64,
    /// Every page's number is less. It never falls.
    pub bound: u32,
}

/// `None` unless this is the start of a head with pages.
#[inline]
pub fn extent_of(head: &[u8]) -> Option<Extent> {
    take_extent(&mut { head })
}

#[inline]
fn take_extent(bytes: &mut &[u8]) -> Option<Extent> {
    let (collection, rest) = bytes.strip_prefix(&[PAGED_VERSION])?.split_first_chunk()?;
    let (bound, rest) = rest.split_first_chunk()?;
    *bytes = rest;
    Some(Extent { collection: u64::from_le_bytes(*collection), bound: u32::from_le_bytes(*bound) })
}

/// The parts that most changes copy without decoding them.
#[derive(Clone, Copy)]
pub struct Paging<'a> {
    pub extent: Extent,
    pub root: &'a [u8],
    pub free: &'a [u8],
}

pub type Counts = [u32; MAPS];

#[derive(Clone, Copy, Default)]
pub struct Head<'a> {
    pub paging: Option<Paging<'a>>,
    pub counts: Counts,
    pub meta: &'a [u8],
    /// Without pages, all the entries. With them, the newest changes.
    pub block: Block<'a>,
}

impl<'a> Head<'a> {
    #[inline]
    pub fn decode(mut bytes: &'a [u8]) -> Result<Head<'a>> {
        let head = Head::take_start(&mut bytes)?;
        let block = Block::open(bytes)?;
        if head.paging.is_none() && total(&head.counts) != block.len() as u64 {
            return Err(Error::Damaged);
        }
        Ok(Head { block, ..head })
    }

    /// All but its block.
    #[inline(always)]
    pub fn take_start(rest: &mut &'a [u8]) -> Result<Head<'a>> {
        let paging = match take_extent(rest) {
            Some(extent) => {
                Some(Paging { extent, root: varint::take_slice(rest)?, free: varint::take_slice(rest)? })
            }
            None if rest.split_off_first() == Some(&VERSION) => None,
            None => return Err(Error::Damaged),
        };
        let mut counts = Counts::default();
        for count in counts.get_mut(..varint::take(rest)? as usize).ok_or(Error::Damaged)? {
            *count = varint::take(rest)?;
        }
        Ok(Head { paging, counts, meta: varint::take_slice(rest)?, block: Block::default() })
    }
}

#[inline]
pub fn total(counts: &[u32]) -> u64 {
    counts.iter().copied().map(u64::from).sum()
}

/// All of a head but its block, with room for that.
pub fn begin(paging: Option<Paging<'_>>, counts: &Counts, meta: &[u8], block_bytes: usize) -> Vec<u8> {
    let paging_bytes = paging.map_or(0, |paging| 16 + paging.root.len() + paging.free.len());
    let maps = counts.iter().rposition(|&count| count > 0).map_or(0, |last| last + 1);
    let mut out = Vec::with_capacity(6 + paging_bytes + 4 * maps + meta.len() + block_bytes);
    if let Some(Paging { extent, root, free }) = paging {
        out.push(PAGED_VERSION);
        out.extend(extent.collection.to_le_bytes());
        out.extend(extent.bound.to_le_bytes());
        varint::put_slice(&mut out, root);
        varint::put_slice(&mut out, free);
    } else {
        out.push(VERSION);
    }
    out.push(maps as u8);
    counts[..maps].iter().for_each(|&count| varint::put(&mut out, count));
    varint::put_slice(&mut out, meta);
    out
}
