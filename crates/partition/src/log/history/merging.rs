//! H21: batches that were acknowledged one by one may be saved as one, as a bridge's are. No reader loses a state unaware.

use rustc_hash::FxHashMap;
use tenure_host::hooks;

use crate::geometry::Geometry;
use crate::log::newest_of_each_key;
use crate::{Key, Partition, Write};

/// A batch that deletes this hidden key lacks a state that a client may have seen. It is never stored.
pub(super) const OMISSION: &[u8] = b"x";

/// Whether the writes give some client's key two states.
fn has_two_states<'a>(writes: impl Iterator<Item = &'a Write>) -> bool {
    let mut states = FxHashMap::default();
    let mut of_clients = writes.filter(|write| !write.hash.is_hidden);
    of_clients.any(|write| {
        states.insert(&write.key[..], &write.value).is_some_and(|earlier| *earlier != write.value)
    })
}

/// One batch with the outcome of these writes, which are in order.
pub(crate) fn merge<'a>(
    geometry: &Geometry,
    writes: impl DoubleEndedIterator<Item = &'a Write> + Clone,
) -> Vec<Write> {
    let mut merged = Vec::from_iter(newest_of_each_key(writes.clone()).into_iter().cloned());
    let is_told = merged.iter().any(|write| write.hash.is_hidden && write.key[..] == *OMISSION);
    if !is_told && has_two_states(writes) && !hooks::sabotaged("H21") {
        merged.push(Write {
            key: Key::from_slice(OMISSION),
            hash: geometry.hash(OMISSION, true),
            value: None,
        });
    }
    merged
}

impl Partition {
    /// Whether these writes may come to be one batch.
    pub(in crate::log) fn may_merge<'a>(&self, writes: impl Iterator<Item = &'a Write>) -> bool {
        !self.history.readership.has_readers() || !has_two_states(writes) || hooks::sabotaged("H21")
    }
}
