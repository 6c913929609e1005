//! A small hash, stored as one plain value. Earlier releases stored every hash so, and T17 leaves theirs as they are.
//!
//! ```text
//! version: u8 = 1 | for each field, oldest first: name length: u32 | value length: u32 | name | value
//! ```
//!
//! Lengths are little-endian, names are distinct, and there is at least one field.

use std::collections::HashMap;
use std::iter;
use std::ops::Range;

use bytes::{BufMut, Bytes};
use smallvec::SmallVec;
use tenure_collections::Pair;

const VERSION: u8 = 1;
const LENGTHS_BYTES: usize = 8;
/// Writing this much costs no more than changing a collection does.
const SMALL_BYTES: usize = 768;
/// A record of a few fields is mostly read whole, which would take several round trips if it had pages.
const RECORD_FIELDS: usize = 32;
pub(crate) const RECORD_BYTES: usize = 4 << 10;
pub(crate) const MOST_FIELDS: usize = SMALL_BYTES / LENGTHS_BYTES;

#[derive(Debug, thiserror::Error)]
#[error("ERR the hash is damaged, or in a format newer than this release")]
pub(crate) struct UnreadableHash;

pub(crate) type Pairs<'a> = SmallVec<[Pair<'a>; 16]>;

pub(crate) fn decode(value: &[u8]) -> Result<Pairs<'_>, UnreadableHash> {
    Flat::open(value)?.stored_pairs()
}

/// Leaves `encoded` alone unless a whole pair is there.
#[inline]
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
    pairs.iter().for_each(|&pair| put_pair(&mut encoded, pair));
    encoded.into()
}

fn put_pair(encoded: &mut Vec<u8>, (name, value): Pair<'_>) {
    encoded.put_u32_le(name.len() as u32);
    encoded.put_u32_le(value.len() as u32);
    encoded.put_slice(name);
    encoded.put_slice(value);
}

fn length(pairs: &[Pair<'_>]) -> usize {
    size_of_val(&VERSION)
        + pairs.iter().map(|(name, value)| LENGTHS_BYTES + name.len() + value.len()).sum::<usize>()
}

/// Whether a hash with these fields is stored so.
pub(crate) fn suits(pairs: &[Pair<'_>]) -> bool {
    is_small(pairs.len(), length(pairs))
}

fn is_small(fields: usize, bytes: usize) -> bool {
    bytes <= if fields <= RECORD_FIELDS { RECORD_BYTES } else { SMALL_BYTES }
}

/// One command's view of such a hash. It is searched where it lies, since it may have 4 MiB.
#[derive(Default)]
pub(super) struct Flat<'a> {
    /// After the version.
    stored: &'a [u8],
    /// The fields that have been changed or [looked for](Self::look_for).
    known: SmallVec<[Known<'a>; 4]>,
    /// Their positions there. Empty unless they were looked for, and then the command names no others.
    by_name: HashMap<&'a [u8], usize>,
    pub added: usize,
}

struct Known<'a> {
    name: &'a [u8],
    /// Of its stored pair. Empty, and at the end, if it has none.
    place: Range<usize>,
    value: Option<&'a [u8]>,
}

impl<'a> Flat<'a> {
    pub fn open(value: &'a [u8]) -> Result<Flat<'a>, UnreadableHash> {
        let stored =
            value.strip_prefix(&[VERSION]).filter(|stored| !stored.is_empty()).ok_or(UnreadableHash)?;
        Ok(Flat { stored, ..Flat::default() })
    }

    pub fn stored_bytes(&self) -> usize {
        size_of_val(&VERSION) + self.stored.len()
    }

    /// The first stored field that `is_it`.
    #[inline]
    fn search(
        stored: &'a [u8],
        mut is_it: impl FnMut(&Known<'a>) -> bool,
    ) -> Result<Option<Known<'a>>, UnreadableHash> {
        let mut rest = stored;
        while !rest.is_empty() {
            let start = stored.len() - rest.len();
            let (name, value) = take_pair(&mut rest).ok_or(UnreadableHash)?;
            let field = Known { name, place: start..stored.len() - rest.len(), value: Some(value) };
            if is_it(&field) {
                return Ok(Some(field));
            }
        }
        Ok(None)
    }

    fn find(&self, name: &[u8]) -> Result<Option<Known<'a>>, UnreadableHash> {
        // Names mostly differ at their ends.
        Flat::search(self.stored, |field| field.name.last() == name.last() && field.name == name)
    }

    pub fn stored_count(&self) -> Result<usize, UnreadableHash> {
        let mut count = 0;
        Flat::search(self.stored, |_| {
            count += 1;
            false
        })?;
        Ok(count)
    }

    /// Whether a new hash with the stored fields would be flat.
    pub fn is_small(&self) -> Result<bool, UnreadableHash> {
        let bytes = self.stored_bytes();
        Ok(bytes <= SMALL_BYTES || bytes <= RECORD_BYTES && is_small(self.stored_count()?, bytes))
    }

    /// Finds all of a command's names in one pass.
    pub fn look_for(&mut self, names: impl Iterator<Item = &'a [u8]>) -> Result<(), UnreadableHash> {
        let end = self.stored.len();
        for name in names {
            if *self.by_name.entry(name).or_insert(self.known.len()) == self.known.len() {
                self.known.push(Known { name, place: end..end, value: None });
            }
        }
        let note = |field: &Known<'a>| {
            self.by_name
                .get(field.name)
                .inspect(|&&at| self.known[at] = Known { place: field.place.clone(), ..*field });
            false
        };
        Flat::search(self.stored, note).map(drop)
    }

    /// About how many fields it passes to find one.
    pub fn search_length(&self) -> usize {
        if self.by_name.is_empty() { self.stored.len() / (2 * LENGTHS_BYTES) + self.known.len() } else { 1 }
    }

    fn position(&self, name: &[u8]) -> Option<usize> {
        if self.by_name.is_empty() {
            return self.known.iter().position(|field| field.name == name);
        }
        Some(*self.by_name.get(name).expect("the command has looked for all its names"))
    }

    pub fn get(&self, name: &[u8]) -> Result<Option<&'a [u8]>, UnreadableHash> {
        match self.position(name) {
            Some(at) => Ok(self.known[at].value),
            None => Ok(self.find(name)?.and_then(|field| field.value)),
        }
    }

    /// Of a field that is known or stored. Returns whether it had a value, or `None` for any other.
    fn replace(&mut self, name: &[u8], value: Option<&'a [u8]>) -> Result<Option<bool>, UnreadableHash> {
        if let Some(at) = self.position(name) {
            return Ok(Some(std::mem::replace(&mut self.known[at].value, value).is_some()));
        }
        Ok(self.find(name)?.map(|field| self.known.push(Known { value, ..field })).map(|()| true))
    }

    /// Returns whether the field was there.
    pub fn put(&mut self, name: &'a [u8], value: &'a [u8]) -> Result<bool, UnreadableHash> {
        let (replaced, end) = (self.replace(name, Some(value))?, self.stored.len());
        self.known.extend(replaced.is_none().then_some(Known { name, place: end..end, value: Some(value) }));
        self.added += usize::from(replaced != Some(true));
        Ok(replaced == Some(true))
    }

    /// Likewise.
    pub fn remove(&mut self, name: &[u8]) -> Result<bool, UnreadableHash> {
        Ok(self.replace(name, None)? == Some(true))
    }

    /// With its changes. `None` if it has no field left.
    pub fn encode(&self) -> Option<Bytes> {
        let mut known = SmallVec::<[&Known<'_>; 4]>::from_iter(&self.known);
        known.sort_by_key(|field| field.place.start);
        let bytes = |field: &&Known<'_>| {
            field.value.map_or(0, |value| LENGTHS_BYTES + field.name.len() + value.len())
        };
        let replaced: usize = known.iter().map(|field| field.place.len()).sum();
        let mut encoded =
            Vec::with_capacity(self.stored_bytes() - replaced + known.iter().map(bytes).sum::<usize>());
        encoded.push(VERSION);
        let mut copied = 0;
        for field in known {
            encoded.put_slice(&self.stored[copied..field.place.start]);
            field.value.inspect(|value| put_pair(&mut encoded, (field.name, value)));
            copied = field.place.end;
        }
        encoded.put_slice(&self.stored[copied..]);
        (encoded.len() > size_of_val(&VERSION)).then(|| encoded.into())
    }

    /// For a command that has changed none.
    pub fn stored_pairs<'b>(&self) -> Result<Pairs<'b>, UnreadableHash>
    where
        'a: 'b,
    {
        let mut rest = self.stored;
        let pairs = iter::from_fn(|| take_pair(&mut rest)).collect();
        if rest.is_empty() { Ok(pairs) } else { Err(UnreadableHash) }
    }
}
