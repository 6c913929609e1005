//! Scans whose cursor is a number, and survives any change.
//!
//! A map that is to be scanned has [`scattered`] keys. The cursor is then the next hash to visit.

use crate::{Collection, Direction, KeyBuffer, Map, Pair, Result};

const HASH_BYTES: usize = 4;

/// The member, after a hash of it. The hash is stored, so it never changes.
#[inline]
pub fn scattered(member: &[u8]) -> KeyBuffer {
    let mut key = KeyBuffer::with_capacity(HASH_BYTES + member.len());
    key.extend_from_slice(&(xxhash_rust::xxh3::xxh3_64(member) as u32).to_be_bytes());
    key.extend_from_slice(member);
    key
}

/// The inverse of [`scattered`].
#[inline]
pub fn member_of(key: &[u8]) -> &[u8] {
    key.get(HASH_BYTES..).unwrap_or_default()
}

impl Collection<'_> {
    /// About `count` members with their values, and the next cursor. A scan starts and ends with zero, and gives
    /// once each member that is there throughout.
    pub fn scan(&self, map: Map, cursor: u64, count: usize) -> Result<(Vec<Pair<'_>>, u64)> {
        let hash_of = |key: &[u8]| key.first_chunk().map_or(0, |&hash| u32::from_be_bytes(hash));
        let Ok(mut hash) = u32::try_from(cursor) else { return Ok((Vec::new(), 0)) };
        let mut pairs = Vec::new();
        for pair in self.range(map, &hash.to_be_bytes(), None, Direction::Up)?.expecting(count as u64) {
            let (key, value) = pair?;
            if pairs.len() >= count.max(1) && hash_of(key) != hash {
                return Ok((pairs, hash_of(key).into()));
            }
            hash = hash_of(key);
            pairs.push((member_of(key), value));
        }
        Ok((pairs, 0))
    }
}
