//! The value of a collection's key.

use crate::block::Block;
use crate::{Error, MAPS, Result, varint};

/// A head's first byte. Hashes of earlier releases, which are not heads, begin with 1.
pub const VERSION: u8 = 2;

#[derive(Clone, Copy, Default)]
pub struct Head<'a> {
    pub meta: &'a [u8],
    pub counts: [u64; MAPS],
    pub block: Block<'a>,
}

impl<'a> Head<'a> {
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Result<Head<'a>> {
        let [VERSION, maps, rest @ ..] = bytes else { return Err(Error::Damaged) };
        let (mut rest, mut counts) = (rest, [0; MAPS]);
        for count in counts.get_mut(..usize::from(*maps)).ok_or(Error::Damaged)? {
            *count = varint::take(&mut rest)?;
        }
        let meta = varint::take_slice(&mut rest)?;
        let block = Block::open(rest)?;
        if counts.iter().sum::<u64>() != block.len() as u64 {
            return Err(Error::Damaged);
        }
        Ok(Head { meta, counts, block })
    }
}

/// All but the block.
pub fn begin(out: &mut Vec<u8>, meta: &[u8], counts: &[u64; MAPS]) {
    let maps = counts.iter().rposition(|&count| count > 0).map_or(0, |last| last + 1);
    out.extend([VERSION, maps as u8]);
    counts[..maps].iter().for_each(|&count| varint::put(out, count));
    varint::put_slice(out, meta);
}
