//! `TENURE.APPLY` and `TENURE.MERGE`: whole states of many keys of one slot, all at once or not at all, for a standby.
//!
//! ```text
//! TENURE.APPLY count fence key... read edits version
//! ```
//!
//! H20: it applies only if the key `fence` has that [version](super::dump), and deletes that key, which ends the version.
//! `TENURE.MERGE` also takes edits that need a value, which only the `read` keys after the fence may have.

use std::collections::HashSet;

use bytes::{Buf, BufMut, Bytes};
use tenure_collections::{Collection, MAPS, Map, Update};
use tenure_resp::{Reply, Request, parse_integer};

use super::dump::{RESTORE, check_version};
use super::{check_size, put_unless_past};
use crate::events::Event;
use crate::failure::{Failure, Outcome};
use crate::key_positions::declared_keys;
use crate::{STRING, Scope, is_collection, stored, type_of};

/// What becomes of one key.
#[derive(Clone, Copy)]
pub struct Edit<'a> {
    /// The fence's is 0.
    pub key: u32,
    pub kind: u8,
    /// 0 for none.
    pub deadline_ms: u64,
    pub action: Action<'a>,
}

#[derive(Clone, Copy)]
pub enum Action<'a> {
    Delete,
    /// As for `TENURE.LOAD`.
    Put(&'a [u8]),
    /// What [`Patch`] has made.
    Patch(&'a [u8]),
    /// From the key with this number, which is deleted.
    Move(u32),
    /// As `Put`, with so many bytes from that offset in the string with this number. That is deleted, and may serve many edits.
    Unpack {
        from: u32,
        offset: u32,
        length: u32,
    },
}

impl Action<'_> {
    pub const UNPACK_BYTES: usize = 12;
}

fn put_slice(out: &mut Vec<u8>, bytes: &[u8]) {
    out.put_u32_le(bytes.len() as u32);
    out.put_slice(bytes);
}

fn take_slice<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = rest.try_get_u32_le().ok()?;
    rest.split_off(..length as usize)
}

impl<'a> Edit<'a> {
    /// Besides its value.
    pub const MOST_BYTES: usize = 22;

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_u32_le(self.key);
        out.put_u8(self.kind);
        out.put_u64_le(self.deadline_ms);
        let (tag, bytes) = match &self.action {
            Action::Delete => (0, &[][..]),
            Action::Put(value) => (1, *value),
            Action::Patch(patch) => (2, *patch),
            Action::Move(from) => (3, &from.to_le_bytes()[..]),
            Action::Unpack { from, offset, length } => {
                (4, &[from, offset, length].map(|it| it.to_le_bytes()).concat()[..])
            }
        };
        out.put_u8(tag);
        put_slice(out, bytes);
    }

    fn take(rest: &mut &'a [u8]) -> Option<Edit<'a>> {
        let (key, kind) = (rest.try_get_u32_le().ok()?, rest.try_get_u8().ok()?);
        let deadline_ms = rest.try_get_u64_le().ok().filter(|&ms| i64::try_from(ms).is_ok())?;
        let action = match (rest.try_get_u8().ok()?, take_slice(rest)?) {
            (0, []) => Action::Delete,
            (1, value) => Action::Put(value),
            (2, patch) => Action::Patch(patch),
            (3, from) => Action::Move(u32::from_le_bytes(from.try_into().ok()?)),
            (4, mut numbers) if numbers.len() == Action::UNPACK_BYTES => Action::Unpack {
                from: numbers.get_u32_le(),
                offset: numbers.get_u32_le(),
                length: numbers.get_u32_le(),
            },
            _ => return None,
        };
        Some(Edit { key, kind, deadline_ms, action })
    }
}

/// Some entries of a collection. It fits only one with so many entries, which has those that it replaces and lacks the others.
pub struct Patch(pub Vec<u8>);

impl Patch {
    /// `meta`: the type's own bytes, afterwards.
    pub fn new(entries_before: u64, meta: &[u8]) -> Patch {
        let mut bytes = entries_before.to_le_bytes().to_vec();
        put_slice(&mut bytes, meta);
        Patch(bytes)
    }

    /// `None` removes.
    pub fn add(&mut self, map: Map, key: &[u8], was_present: bool, value: Option<&[u8]>) {
        self.0.extend([map, was_present.into(), value.is_some().into()]);
        put_slice(&mut self.0, key);
        put_slice(&mut self.0, value.unwrap_or_default());
    }

    fn apply(mut rest: &[u8], collection: &mut Collection<'_>) -> Outcome {
        let (before, meta) = rest.try_get_u64_le().ok().zip(take_slice(&mut rest)).ok_or(Failure::Syntax)?;
        if before != collection.entries() {
            return Err(Failure::Differs);
        }
        let mut entries = Vec::new();
        while let Some(&[map, was_present, is_present]) = rest.split_off(..3) {
            let (key, value) = take_slice(&mut rest).zip(take_slice(&mut rest)).ok_or(Failure::Syntax)?;
            entries.push((map, key, was_present == 1, (is_present == 1).then_some(value)));
        }
        if !rest.is_empty() || entries.iter().any(|&(map, ..)| usize::from(map) >= MAPS) {
            return Err(Failure::Syntax);
        }
        for same in entries.chunk_by(|one, next| one.0 == next.0) {
            collection.prefetch_keys(same[0].0, same.iter().map(|&(_, key, ..)| key))?;
        }
        for (map, key, was_present, value) in entries {
            let is_present = match value {
                Some(value) => !collection.put(map, key, value)?,
                None => collection.remove(map, key)?,
            };
            if is_present != was_present {
                return Err(Failure::Differs);
            }
        }
        collection.set_meta(meta);
        Ok(())
    }
}

enum Ready {
    Absent,
    Value(Bytes),
    Collection(Update),
}

/// The number of the last key whose value it needs.
pub(crate) fn last_read(request: &Request) -> Option<usize> {
    parse_integer(request.argument(request.argument_count() - 3))?.try_into().ok()
}

pub(crate) fn apply(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    if last_read(request) != Some(0) {
        return Err(Failure::Syntax);
    }
    keys.stop_counting();
    merge(request, keys, reply)
}

pub(crate) fn merge(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let count = declared_keys(request, 1).filter(|count| count + 5 == request.argument_count());
    let (count, last_read) = count.zip(last_read(request)).ok_or(Failure::Syntax)?;
    check_version(request.argument(count + 4), keys)?;
    // Two edits of one collection would both take the same free pages.
    let mut named = HashSet::from([request.argument(2)]);
    let mut take = |key: u32, is_read: bool| {
        let is_allowed = |&key: &usize| key < count && (!is_read || key <= last_read);
        Some(key as usize)
            .filter(is_allowed)
            .filter(|key| named.insert(request.argument(2 + key)))
            .ok_or(Failure::Syntax)
    };
    let (mut rest, mut changes, mut packs) = (request.argument(count + 3), Vec::new(), HashSet::new());
    while !rest.is_empty() {
        let Edit { key, kind, deadline_ms, action } = Edit::take(&mut rest).ok_or(Failure::Syntax)?;
        let key = take(key, matches!(action, Action::Patch(_)))?;
        let ready = match action {
            Action::Delete => Ready::Absent,
            Action::Put(value) => whole(keys, kind, value)?,
            Action::Patch(patch) => edited(keys, key, kind, |collection| Patch::apply(patch, collection))?,
            Action::Unpack { from, offset, length } => {
                if packs.insert(from) {
                    changes.push((take(from, true)?, STRING, None, Ready::Absent));
                }
                let pack =
                    keys.get(from as usize).filter(|entry| entry.kind == STRING).ok_or(Failure::Differs)?;
                let value = pack.value.get(offset as usize..).and_then(|rest| rest.get(..length as usize));
                whole(keys, kind, value.ok_or(Failure::Syntax)?)?
            }
            Action::Move(from) => {
                let from = take(from, true)?;
                changes.push((from, kind, None, Ready::Absent));
                match keys.get(from) {
                    Some(entry) if entry.kind == kind && !is_collection(kind) => {
                        Ready::Value(keys.bytes(from))
                    }
                    _ => edited(keys, from, kind, |_| Ok(()))?,
                }
            }
        };
        changes.push((key, kind, Some(deadline_ms).filter(|&ms| ms != 0), ready));
    }
    reply.ok();
    keys.delete(0);
    for (key, kind, deadline_ms, ready) in changes {
        match ready {
            Ready::Absent => keys.delete_telling(key, Event::DEL),
            Ready::Value(value) => {
                if put_unless_past(keys, key, kind, deadline_ms, value) {
                    keys.tell(key, RESTORE);
                }
            }
            Ready::Collection(update) => super::parts::put(keys, key, kind, deadline_ms, update),
        }
    }
    Ok(())
}

fn whole(keys: &Scope<'_>, kind: u8, value: &[u8]) -> Outcome<Ready> {
    stored::check(kind, value)?;
    if !is_collection(kind) {
        // A slice would keep the whole request in the cache.
        return check_size(keys, value.len()).map(|()| Ready::Value(Bytes::copy_from_slice(value)));
    }
    let mut collection = Collection::new(keys);
    collection.absorb(value)?;
    Ok(Ready::Collection(collection.finish()?))
}

fn edited(
    keys: &Scope<'_>,
    key: usize,
    kind: u8,
    edit: impl FnOnce(&mut Collection<'_>) -> Outcome,
) -> Outcome<Ready> {
    let is_alike = |found| is_collection(kind) && is_collection(found) && type_of(found) == type_of(kind);
    let entry = keys.get(key).filter(|entry| is_alike(entry.kind)).ok_or(Failure::Differs)?;
    let mut collection = Collection::open(entry.value, keys)?;
    edit(&mut collection)?;
    Ok(Ready::Collection(collection.finish()?))
}
