//! S5: hashes only nominate records. The full key decides, and a record that is invalid never means "absent".

use bytes::{Bytes, BytesMut};
use tenure_cache::Cached;
use tenure_host::hooks;
use tenure_pool::PartitionId;

use crate::Value;
use crate::format::place::{Location, Place};
use crate::format::record::{Fragment, Head, Kind, Record};

/// What some candidate records say about a key.
pub(crate) enum Verdict {
    Present(Value),
    Deleted,
    /// They belong to other keys.
    Silent,
    /// This one is invalid, or some of its value's fragments were not among them.
    Unreadable(Location),
}

/// Whether the candidates may hold several versions of a key.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Order {
    NewestFirst,
    OneVersionEach,
}

/// For the only candidate. `None` unless it is valid, and is this key's tombstone or whole value.
#[inline(always)]
pub(crate) fn judge_alone<'a>(key: &[u8], place: Place, record: &'a [u8]) -> Option<Option<Cached<'a>>> {
    let record = Record::decode_indexed(record, place).filter(|record| is_of(record, key))?;
    let Head { kind, value_kind, deadline_ms, fragment: None, .. } = record.head else { return None };
    Some(if kind == Kind::Tombstone {
        None
    } else {
        Some(Cached { kind: value_kind, deadline_ms, value: record.value()? })
    })
}

#[inline]
fn is_of(record: &Record<'_>, key: &[u8]) -> bool {
    let is_its = record.head.key == key || hooks::sabotaged("S5.key");
    if !is_its {
        hooks::probe("index: a candidate had another key");
    }
    is_its
}

pub(crate) fn judge(
    id: PartitionId,
    key: &[u8],
    locations: &[Location],
    records: &[Bytes],
    order: Order,
) -> Verdict {
    let decode = |which: usize| Record::decode_indexed(&records[which], locations[which].place(id));
    let mut verdict = Verdict::Silent;
    for (which, &location) in locations.iter().enumerate() {
        let Some(record) = decode(which) else {
            verdict = Verdict::Unreadable(location);
            // It may have been this key's newest version, so no older one can stand in.
            if order == Order::NewestFirst {
                break;
            }
            continue;
        };
        if !is_of(&record, key) {
            continue;
        }
        if record.head.kind == Kind::Tombstone {
            return Verdict::Deleted;
        }
        let bytes = match record.head.fragment {
            None => record.value().map(|value| records[which].slice_ref(value)),
            Some(fragment) => assemble(fragment, (which..records.len()).filter_map(decode)),
        };
        let (kind, deadline_ms) = (record.head.value_kind, record.head.deadline_ms);
        return bytes.map_or(Verdict::Unreadable(location), |bytes| {
            Verdict::Present(Value { kind, deadline_ms, bytes })
        });
    }
    verdict
}

/// Joins the value that `one` is a fragment of. `None` if a part is missing or damaged.
fn assemble<'a>(one: Fragment, records: impl Iterator<Item = Record<'a>>) -> Option<Bytes> {
    let mut parts: Vec<_> = records
        .filter_map(|record| {
            Some((record.head.fragment.filter(|other| other.version == one.version)?.offset, record))
        })
        .collect();
    parts.sort_unstable_by_key(|&(offset, _)| offset);
    let mut value = BytesMut::with_capacity(one.total as usize);
    for (_, record) in parts {
        value.extend_from_slice(record.value()?);
    }
    (value.len() == one.total as usize).then(|| value.freeze())
}
