//! A small hash, stored as one plain value. Earlier releases stored every hash so.
//!
//! ```text
//! version: u8 = 1 | for each field, oldest first: name length: u32 | value length: u32 | name | value
//! ```
//!
//! Lengths are little-endian, names are distinct, and there is at least one field.

use std::iter;

use bytes::{BufMut, Bytes};
use smallvec::SmallVec;
use tenure_collections::Pair;

const VERSION: u8 = 1;
const LENGTHS_BYTES: usize = 8;
/// Writing this much costs no more than changing a collection does.
const SMALL_BYTES: usize = 768;
/// A record of a few fields is mostly read whole, which would take several round trips if it had pages.
const RECORD_FIELDS: usize = 32;
const RECORD_BYTES: usize = 4 << 10;
pub(crate) const MOST_FIELDS: usize = SMALL_BYTES / LENGTHS_BYTES;

#[derive(Debug, thiserror::Error)]
#[error("ERR the hash is damaged, or in a format newer than this release")]
pub(crate) struct UnreadableHash;

pub(crate) type Pairs<'a> = SmallVec<[Pair<'a>; 16]>;

pub(crate) fn decode(value: &[u8]) -> Result<Pairs<'_>, UnreadableHash> {
    let mut rest = value.strip_prefix(&[VERSION]).ok_or(UnreadableHash)?;
    let pairs: Pairs<'_> = iter::from_fn(|| take_pair(&mut rest)).collect();
    if rest.is_empty() && !pairs.is_empty() { Ok(pairs) } else { Err(UnreadableHash) }
}

/// Leaves `encoded` alone unless a whole pair is there.
fn take_pair<'a>(encoded: &mut &'a [u8]) -> Option<Pair<'a>> {
    let (name_length, rest) = encoded.split_first_chunk()?;
    let (value_length, rest) = rest.split_first_chunk()?;
    let (name, rest) = rest.split_at_checked(u32::from_le_bytes(*name_length) as usize)?;
    let (value, rest) = rest.split_at_checked(u32::from_le_bytes(*value_length) as usize)?;
    *encoded = rest;
    Some((name, value))
}

/// The names are distinct.
pub(crate) fn encode(pairs: &[Pair<'_>]) -> Bytes {
    let mut encoded = Vec::with_capacity(length(pairs));
    encoded.push(VERSION);
    for (name, value) in pairs {
        encoded.put_u32_le(name.len() as u32);
        encoded.put_u32_le(value.len() as u32);
        encoded.put_slice(name);
        encoded.put_slice(value);
    }
    encoded.into()
}

fn length(pairs: &[Pair<'_>]) -> usize {
    size_of_val(&VERSION)
        + pairs.iter().map(|(name, value)| LENGTHS_BYTES + name.len() + value.len()).sum::<usize>()
}

/// Whether a hash with these fields is stored so.
pub(crate) fn suits(pairs: &[Pair<'_>]) -> bool {
    let most_bytes = if pairs.len() <= RECORD_FIELDS { RECORD_BYTES } else { SMALL_BYTES };
    pairs.len() <= MOST_FIELDS && length(pairs) <= most_bytes
}
