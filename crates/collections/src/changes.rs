//! What one command has changed so far.

use std::collections::BTreeMap;

use crate::block::{Effect, Entry, Key};
use crate::{KeyBuffer, Map};

pub type OwnedKey = (Map, KeyBuffer);

pub struct Change {
    pub was_present: bool,
    /// The page of the stored value, if that is long.
    pub old_page: Option<u32>,
    pub value: Option<KeyBuffer>,
}

pub type Changes = BTreeMap<OwnedKey, Change>;

#[inline]
pub fn owned(key: Key<'_>) -> OwnedKey {
    (key.map, KeyBuffer::from_slice(key.bytes))
}

#[inline]
pub fn borrowed((map, bytes): &OwnedKey) -> Key<'_> {
    Key { map: *map, bytes }
}

#[inline]
pub fn entry_of<'a>((key, change): (&'a OwnedKey, &'a Change)) -> Entry<'a> {
    let effect = Effect::new(change.was_present, change.value.is_some());
    Entry { key: borrowed(key), effect, value: change.value.as_deref().unwrap_or_default() }
}
