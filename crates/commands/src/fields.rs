//! A hash, stored as one value, so that it is read, written and moved like a string.
//!
//! ```text
//! version: u8 = 1 | for each field, oldest first: name length: u32 | value length: u32 | name | value
//! ```
//!
//! Lengths are little-endian, names are distinct, and there is at least one field. The record that holds the
//! value carries its checksum. Every operation is one pass over the hash, however many fields it names.

use std::iter;

use bytes::{BufMut, Bytes};
use smallvec::SmallVec;

const VERSION: u8 = 1;
const LENGTHS_BYTES: usize = 8;

#[derive(Debug, thiserror::Error)]
#[error("ERR the hash is damaged, or in a format newer than this release")]
pub struct UnreadableHash;

type Pair<'a> = (&'a [u8], &'a [u8]);
type Few<T> = SmallVec<[T; 16]>;

/// A view of a hash's fields; by default, of none.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fields<'a> {
    encoded: &'a [u8],
    count: usize,
}

/// A hash after [`Fields::change`].
pub(crate) struct Changed {
    pub value: Bytes,
    pub count: usize,
}

impl<'a> Fields<'a> {
    pub fn decode(value: &'a [u8]) -> Result<Fields<'a>, UnreadableHash> {
        let [VERSION, encoded @ ..] = value else { return Err(UnreadableHash) };
        let mut rest = encoded;
        let count = iter::from_fn(|| take_pair(&mut rest)).count();
        if rest.is_empty() && count > 0 { Ok(Fields { encoded, count }) } else { Err(UnreadableHash) }
    }

    pub fn count(self) -> usize {
        self.count
    }

    pub fn pairs(self) -> impl Iterator<Item = Pair<'a>> + Clone {
        let mut rest = self.encoded;
        iter::from_fn(move || take_pair(&mut rest))
    }

    pub fn has_distinct_names(self) -> bool {
        let names = Names::new(self.pairs().map(|(name, _)| name));
        names.sorted.windows(2).all(|pair| pair[0].0 != pair[1].0)
    }

    pub fn get(self, name: &[u8]) -> Option<&'a [u8]> {
        self.pairs().find(|pair| pair.0 == name).map(|(_, value)| value)
    }

    /// The value of each name, in the order given. With `first_only`, a repeated name finds nothing.
    pub fn get_many<'n>(
        self,
        names: impl Iterator<Item = &'n [u8]>,
        first_only: bool,
    ) -> Few<Option<&'a [u8]>> {
        let names = Names::new(names);
        let mut values = Few::from_elem(None, names.sorted.len());
        for (name, value) in self.pairs() {
            let positions = names.positions(name).take(if first_only { 1 } else { usize::MAX });
            positions.for_each(|position| values[position] = Some(value));
        }
        values
    }

    /// Sets each name to its value, or removes it for `None`. The last change to a name wins.
    pub fn change<'c>(self, changes: impl Iterator<Item = (&'c [u8], Option<&'c [u8]>)>) -> Changed {
        let changes: Few<_> = changes.collect();
        let names = Names::new(changes.iter().map(|(name, _)| *name));
        let growth: usize =
            changes.iter().filter_map(|(name, value)| Some(pair_bytes((name, (*value)?)))).sum();
        let mut encoded = Vec::with_capacity(1 + self.encoded.len() + growth);
        encoded.push(VERSION);

        let (mut count, mut applied) = (0, Few::from_elem(false, changes.len()));
        let old = self.pairs().map(|(name, value)| (name, Some(value)));
        for (name, old_value) in old.chain(changes.iter().map(|(name, _)| (*name, None))) {
            let value = match names.positions(name).next_back() {
                None => old_value,
                Some(last) if std::mem::replace(&mut applied[last], true) => None,
                Some(last) => changes[last].1,
            };
            if let Some(value) = value {
                put_pair(&mut encoded, (name, value));
                count += 1;
            }
        }
        Changed { value: encoded.into(), count }
    }
}

/// The stored form of a hash with these fields, for `TENURE.LOAD`. The last value of a repeated name wins.
pub fn encode_hash<'a>(pairs: impl Iterator<Item = Pair<'a>>) -> Bytes {
    Fields::default().change(pairs.map(|(name, value)| (name, Some(value)))).value
}

/// The names in a request, sorted, each with its position there.
struct Names<'a> {
    sorted: Few<(&'a [u8], usize)>,
}

impl<'a> Names<'a> {
    fn new(names: impl Iterator<Item = &'a [u8]>) -> Names<'a> {
        let mut sorted: Few<_> = names.zip(0..).collect();
        sorted.sort_unstable();
        Names { sorted }
    }

    fn positions(&self, name: &[u8]) -> impl DoubleEndedIterator<Item = usize> + use<'_, 'a> {
        let start = self.sorted.partition_point(|entry| entry.0 < name);
        let length = self.sorted[start..].partition_point(|entry| entry.0 == name);
        self.sorted[start..start + length].iter().map(|entry| entry.1)
    }
}

fn pair_bytes((name, value): Pair<'_>) -> usize {
    LENGTHS_BYTES + name.len() + value.len()
}

fn put_pair(encoded: &mut Vec<u8>, (name, value): Pair<'_>) {
    encoded.put_u32_le(name.len() as u32);
    encoded.put_u32_le(value.len() as u32);
    encoded.put_slice(name);
    encoded.put_slice(value);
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
