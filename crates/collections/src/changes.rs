//! What one command has changed so far.

use std::collections::BTreeMap;

use crate::block::Key;
use crate::{KeyBuffer, Map};

pub struct Change {
    pub was_present: bool,
    pub value: Option<KeyBuffer>,
}

/// By map and key.
pub type Changes = BTreeMap<(Map, KeyBuffer), Change>;

pub fn owned(key: Key<'_>) -> (Map, KeyBuffer) {
    (key.map, KeyBuffer::from_slice(key.bytes))
}

pub fn borrowed((map, bytes): &(Map, KeyBuffer)) -> Key<'_> {
    Key { map: *map, bytes }
}
