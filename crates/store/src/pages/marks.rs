//! S19: whatever replaces a head knows which pages that had.
//!
//! An overwrite does not load the old value. So a key whose value has pages also has a *mark*: a hidden key that holds their
//! extent. The index can nearly always tell from memory that a key has no mark.

use bytes::{Buf, BufMut, Bytes};
use smallvec::SmallVec;
use tenure_cache::Values;
use tenure_collections::{Extent, extent_of};
use tenure_host::hooks;
use tenure_partition::{Key, KeyHash};

use super::Pinned;
use crate::keys::entry_of;
use crate::ownership::{Ownership, Queues};
use crate::{Entry, Operation};

/// For a client's key, and for a hidden one.
const MARKS: [u8; 2] = [b'm', b'h'];

pub(super) fn mark_key(key: &[u8], hash: KeyHash) -> Key {
    let mut mark = Key::from_slice(&[MARKS[usize::from(hash.is_hidden)]]);
    mark.extend_from_slice(key);
    mark
}

pub(super) fn encode_extent(Extent { collection, bound }: Extent) -> Bytes {
    let mut bytes = Vec::from(collection.to_le_bytes());
    bytes.put_u32_le(bound);
    bytes.into()
}

pub(super) fn decode_extent(mut bytes: &[u8]) -> Option<Extent> {
    Some(Extent { collection: bytes.try_get_u64_le().ok()?, bound: bytes.try_get_u32_le().ok()? })
}

/// A string may be any bytes, and is never a head.
#[inline]
pub(crate) fn extent_in(entry: Entry<'_>) -> Option<Extent> {
    if entry.kind == 0 { None } else { extent_of(entry.value) }
}

/// The heads that a job's changes replace.
#[derive(Default)]
pub(crate) struct Replaced {
    /// By the numbers of their keys, in order.
    pub extents: SmallVec<[(u32, Extent); 1]>,
    /// Until these are loaded, some are not known.
    pub missing_marks: Vec<Key>,
}

impl Replaced {
    pub fn note(&mut self, number: usize, found: Result<Option<Extent>, Key>) {
        match found {
            Ok(extent) => self.extents.extend(extent.map(|extent| (number as u32, extent))),
            Err(mark) => self.missing_marks.push(mark),
        }
    }
}

impl<O: Operation> Ownership<O> {
    /// Of the key's newest value. Otherwise the mark that must be loaded first.
    pub fn newest_extent(
        &self,
        queues: &Queues<O>,
        (values, pinned): (&Values, Option<&Pinned>),
        key: &[u8],
        hash: KeyHash,
    ) -> Result<Option<Extent>, Key> {
        if let Some((write, _)) = queues.pending(hash, key) {
            return Ok(write.value.as_ref().map(entry_of).and_then(extent_in));
        } else if let Some(Ok(loaded)) = queues.lines.loaded(hash, key) {
            return Ok(loaded.as_ref().map(entry_of).and_then(extent_in));
        } else if let Some(cached) = values.peek(self.number, hash.full, key) {
            return Ok(extent_in(cached));
        }
        // A mark is written only with its key, so none is pending either.
        let mark = mark_key(key, hash);
        let partition = self.fenced().expect("only a partition that has served has jobs");
        if let Some(pinned) = pinned.and_then(|pinned| pinned.get(&mark)) {
            Ok(pinned.as_deref().and_then(decode_extent))
        } else if partition.surely_lacks(&mark, self.shared.site.hash_in(&mark, true))
            || hooks::sabotaged("S19.mark")
        {
            Ok(None)
        } else {
            Err(mark)
        }
    }
}
