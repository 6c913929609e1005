//! A hash, stored as one value, so that it is read, written and moved like a string.
//!
//! ```text
//! version: u8 = 1 | for each field, oldest first: name length: u32 | value length: u32 | name | value
//! ```
//!
//! Lengths are little-endian, names are distinct, and there is at least one field. The record that holds the
//! value carries its checksum. Every operation is one pass over the hash, however many fields it names.

use std::collections::{HashMap, HashSet};
use std::iter;

use bytes::{BufMut, Bytes};
use smallvec::SmallVec;

use crate::open_hash::OpenHash;

pub(crate) const VERSION: u8 = 1;
const LENGTHS_BYTES: usize = 8;
/// Up to this many names are compared one by one.
const FEW: usize = 8;

#[derive(Debug, thiserror::Error)]
#[error("ERR the hash is damaged, or in a format newer than this release")]
pub struct UnreadableHash;

pub(crate) type Pair<'a> = (&'a [u8], &'a [u8]);
/// A name and its new value, or `None` to remove it.
pub(crate) type Change<'a> = (&'a [u8], Option<&'a [u8]>);
type Few<T> = SmallVec<[T; FEW]>;

/// A view of a hash's fields; by default, of none.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fields<'a> {
    encoded: &'a [u8],
    /// In place of `encoded`.
    open: Option<&'a OpenHash>,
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
        if rest.is_empty() && count > 0 {
            Ok(Fields { encoded, open: None, count })
        } else {
            Err(UnreadableHash)
        }
    }

    pub fn of_open(open: &'a OpenHash) -> Fields<'a> {
        Fields { encoded: &[], open: Some(open), count: open.count() }
    }

    pub fn encoded(self) -> &'a [u8] {
        self.encoded
    }

    pub fn count(self) -> usize {
        self.count
    }

    pub fn pairs(self) -> impl Iterator<Item = Pair<'a>> + Clone {
        let mut rest = self.encoded;
        iter::from_fn(move || take_pair(&mut rest)).chain(self.open.into_iter().flat_map(OpenHash::pairs))
    }

    pub fn has_distinct_names(self) -> bool {
        let mut names = HashSet::with_capacity(self.count);
        self.pairs().all(|(name, _)| names.insert(name))
    }

    pub fn get(self, name: &[u8]) -> Option<&'a [u8]> {
        match self.open {
            Some(open) => open.get(name),
            None => self.pairs().find(|pair| pair.0 == name).map(|(_, value)| value),
        }
    }

    /// The value of each name, in the order given. With `first_only`, a repeated name finds nothing.
    pub fn get_many<'n>(
        self,
        names: impl Iterator<Item = &'n [u8]>,
        first_only: bool,
    ) -> Vec<Option<&'a [u8]>> {
        if let Some(open) = self.open.filter(|_| !first_only) {
            return names.map(|name| open.get(name)).collect();
        }
        let mut distinct = Names::with_capacity(names.size_hint().0);
        let numbers: Few<_> = names.map(|name| distinct.number(name)).collect();
        let mut values = Few::from_elem(None, distinct.names.len());
        if let Some(open) = self.open {
            values.iter_mut().zip(&distinct.names).for_each(|(value, name)| *value = open.get(name));
        } else {
            let named = self.pairs().filter_map(|(name, value)| Some((distinct.find(name)?, value)));
            named.for_each(|(number, value)| values[number] = Some(value));
        }
        numbers
            .iter()
            .map(|&number| if first_only { values[number].take() } else { values[number] })
            .collect()
    }

    pub fn change(self, changes: &Changes<'_>) -> Changed {
        let mut encoded = begin(self.encoded.len() + growth(changes.last_of_each()));
        let (mut count, mut applied) = (0, Few::from_elem(false, changes.values.len()));
        let mut put = |name: &[u8], value: Option<&[u8]>| {
            if let Some(value) = value {
                put_pair(&mut encoded, (name, value));
                count += 1;
            }
        };
        self.pairs().for_each(|(name, old)| match changes.names.find(name) {
            None => put(name, Some(old)),
            Some(number) => {
                applied[number] = true;
                put(name, changes.values[number]);
            }
        });
        let new = changes.last_of_each().zip(applied).filter(|(_, applied)| !applied);
        new.for_each(|((name, value), _)| put(name, value));
        Changed { value: encoded.into(), count }
    }
}

/// The stored form of a hash with these fields, for `TENURE.LOAD`. The last value of a repeated name wins.
pub fn encode_hash<'a>(pairs: impl Iterator<Item = Pair<'a>>) -> Bytes {
    Fields::default().change(&Changes::new(pairs.map(|(name, value)| (name, Some(value))))).value
}

/// The stored form of distinct pairs that take `bytes`.
pub(crate) fn encode<'a>(pairs: impl Iterator<Item = Pair<'a>>, bytes: usize) -> Bytes {
    let mut encoded = begin(bytes);
    pairs.for_each(|pair| put_pair(&mut encoded, pair));
    encoded.into()
}

fn begin(pairs_bytes: usize) -> Vec<u8> {
    let mut encoded = Vec::with_capacity(size_of_val(&VERSION) + pairs_bytes);
    encoded.push(VERSION);
    encoded
}

/// The changes in one request. The last to a name wins, in the place of the first.
pub(crate) struct Changes<'a> {
    names: Names<'a>,
    values: Few<Option<&'a [u8]>>,
}

impl<'a> Changes<'a> {
    pub fn new(changes: impl Iterator<Item = Change<'a>>) -> Changes<'a> {
        let (mut names, mut values) = (Names::with_capacity(changes.size_hint().0), Few::new());
        for (name, value) in changes {
            match values.get_mut(names.number(name)) {
                Some(earlier) => *earlier = value,
                None => values.push(value),
            }
        }
        Changes { names, values }
    }

    fn last_of_each(&self) -> impl Iterator<Item = Change<'a>> {
        self.names.names.iter().copied().zip(self.values.iter().copied())
    }

    /// Of the stored form.
    pub fn length_after(&self, hash: &OpenHash) -> usize {
        let replaced = self.names.names.iter().filter_map(|name| Some(pair_bytes((name, hash.get(name)?))));
        hash.length() + growth(self.last_of_each()) - replaced.sum::<usize>()
    }
}

/// The most that they can add to a hash.
pub(crate) fn growth<'a>(changes: impl Iterator<Item = Change<'a>>) -> usize {
    changes.filter_map(|(name, value)| Some(pair_bytes((name, value?)))).sum()
}

/// The distinct names in a request, numbered in the order of their first occurrence.
struct Names<'a> {
    names: Few<&'a [u8]>,
    /// Empty while there are [`FEW`].
    numbers: HashMap<&'a [u8], usize>,
}

impl<'a> Names<'a> {
    fn with_capacity(count: usize) -> Names<'a> {
        Names { names: Few::new(), numbers: HashMap::with_capacity(if count > FEW { count } else { 0 }) }
    }

    #[inline]
    fn find(&self, name: &[u8]) -> Option<usize> {
        match self.names.len() {
            ..=FEW => self.names.iter().position(|other| *other == name),
            _ => self.numbers.get(name).copied(),
        }
    }

    /// Adds the name if it is new.
    fn number(&mut self, name: &'a [u8]) -> usize {
        self.find(name).unwrap_or_else(|| {
            self.names.push(name);
            if self.names.len() > FEW {
                let known = self.numbers.len();
                self.numbers.extend(self.names[known..].iter().copied().zip(known..));
            }
            self.names.len() - 1
        })
    }
}

pub(crate) fn pair_bytes((name, value): Pair<'_>) -> usize {
    LENGTHS_BYTES + name.len() + value.len()
}

pub(crate) fn put_pair(encoded: &mut Vec<u8>, (name, value): Pair<'_>) {
    encoded.put_u32_le(name.len() as u32);
    encoded.put_u32_le(value.len() as u32);
    encoded.put_slice(name);
    encoded.put_slice(value);
}

/// Leaves `encoded` alone unless a whole pair is there.
pub(crate) fn take_pair<'a>(encoded: &mut &'a [u8]) -> Option<Pair<'a>> {
    let (name_length, rest) = encoded.split_first_chunk()?;
    let (value_length, rest) = rest.split_first_chunk()?;
    let (name, rest) = rest.split_at_checked(u32::from_le_bytes(*name_length) as usize)?;
    let (value, rest) = rest.split_at_checked(u32::from_le_bytes(*value_length) as usize)?;
    *encoded = rest;
    Some((name, value))
}
