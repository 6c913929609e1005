//! Scans whose cursor is a number, and survives any change.
//!
//! A map that is to be scanned has [`scattered`] keys. The cursor is then the next hash to visit.

use crate::block::Entry;
use crate::{Collection, Direction, Error, KeyBuffer, Map, Pair, Result};

const HASH_BYTES: usize = 4;
/// A page of this size fits a script's heap too.
const PAGE_BYTES: usize = 8 << 20;
/// If all the values turn out to be of the greatest length.
const LOADED_AHEAD_BYTES: usize = 64 << 20;
const BYTES_LIKE_A_SEARCH: usize = 64;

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
    /// About `count` members with their values, or fewer if those are long (T19), and the next cursor. A scan starts and
    /// ends with zero, and gives once each member that is there throughout.
    pub fn scan(&self, map: Map, cursor: u64, count: usize) -> Result<(Vec<Pair<'_>>, u64)> {
        let Ok(hash) = u32::try_from(cursor) else { return Ok((Vec::new(), 0)) };
        let entries =
            self.range(map, &hash.to_be_bytes(), None, Direction::Up)?.expecting(count as u64).entries();
        let (entries, next) = page_of(entries, count, |entry| (entry.key.bytes, entry.value))?;
        let (pairs, sooner) = page_of(self.pairs_of(&entries), usize::MAX, |&pair| pair)?;
        let members = pairs.into_iter().map(|(key, value)| (member_of(key), value));
        Ok((members.collect(), sooner.or(next).map_or(0, u64::from)))
    }

    /// The values of these keys, which are present. `None` if they take more than `most_bytes`.
    pub fn values_within(
        &self,
        map: Map,
        keys: impl Iterator<Item = impl AsRef<[u8]>>,
        most_bytes: usize,
    ) -> Result<Option<Vec<&[u8]>>> {
        let entries = keys.map(|key| self.find(map, key.as_ref())?.ok_or(Error::Damaged));
        let (entries, mut bytes) = (entries.collect::<Result<Vec<_>>>()?, 0);
        let mut admit = |value: &[u8]| {
            bytes += value.len();
            bytes <= most_bytes
        };
        self.pairs_of(&entries).map(|pair| pair.map(|(_, value)| admit(value).then_some(value))).collect()
    }

    /// For a taker that may soon have had enough. Nothing says how long a long value is, so few are loaded at a time.
    fn pairs_of<'s>(&'s self, entries: &[Entry<'s>]) -> impl Iterator<Item = Result<Pair<'s>>> {
        let tree = self.tree();
        entries.iter().enumerate().map(move |(index, entry)| {
            let Some(number) = entry.page()? else { return Ok((entry.key.bytes, entry.value)) };
            if tree.impatient().page(number).is_err() {
                let ahead = entries[index..].iter().filter_map(|entry| entry.page().ok()?);
                let count = LOADED_AHEAD_BYTES / self.pages.max_record_bytes();
                ahead.take(count).for_each(|number| _ = tree.impatient().page(number));
            }
            let value = tree.page(number)?;
            self.pages.search(value.len() / BYTES_LIKE_A_SEARCH)?;
            Ok((entry.key.bytes, value))
        })
    }
}

/// The first items, and the hash of the next if there is one. Those of one hash stay together.
fn page_of<'a, T>(
    items: impl Iterator<Item = Result<T>>,
    count: usize,
    pair_of: impl Fn(&T) -> Pair<'a>,
) -> Result<(Vec<T>, Option<u32>)> {
    let (mut page, mut bytes, mut last_hash) = (Vec::new(), 0, 0);
    for item in items {
        let item = item?;
        let (key, value) = pair_of(&item);
        let hash = key.first_chunk().map_or(0, |&hash| u32::from_be_bytes(hash));
        if (page.len() >= count.max(1) || bytes >= PAGE_BYTES) && hash != last_hash {
            return Ok((page, Some(hash)));
        }
        (bytes, last_hash) = (bytes + key.len() + value.len(), hash);
        page.push(item);
    }
    Ok((page, None))
}
