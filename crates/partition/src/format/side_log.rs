//! A seat's side log: entries that follow one another from the segment's header, and then a marker.
//!
//! An entry is a record of kind [`Kind::Entry`], whose key is its [`Label`], and a whole record for each of its writes.

use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::header::HEADER_BYTES;
use super::place::{Place, UNIT};
use super::record::{self, Head, Kind, MARKER_BYTES};
use crate::geometry::Geometry;
use crate::{Key, Value, Write};

/// What an entry takes besides its writes' records.
pub const OVERHEAD_BYTES: usize = 2 * UNIT + MARKER_BYTES;

/// How far a log has come in its whole life, whatever runs and checkpoints it has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Milestone {
    /// Of the segment, in the log's chain. It wraps.
    pub slot: u32,
    pub offset: u32,
}

impl Milestone {
    pub fn reaches(self, other: Milestone) -> bool {
        (self.slot.wrapping_sub(other.slot).cast_signed(), self.offset) >= (0, other.offset)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// The number of its bridge.
    pub bridge: u32,
    /// With that bridge's earlier entries here, it has the outcome of this many of the bridge's batches.
    pub batches: u32,
    /// C82: where the log stood when the bridge opened. Release 0.5.0 neither writes nor reads it.
    pub footing: Option<Milestone>,
}

impl Label {
    fn encode(self) -> BytesMut {
        let footing = self.footing.into_iter().flat_map(|footing| [footing.slot, footing.offset]);
        let mut key = BytesMut::new();
        [self.bridge, self.batches].into_iter().chain(footing).for_each(|word| key.put_u32_le(word));
        key
    }

    fn decode(mut key: &[u8]) -> Option<Label> {
        let mut next = || key.try_get_u32_le().ok();
        let (bridge, batches) = (next()?, next()?);
        let footing = next().zip(next()).map(|(slot, offset)| Milestone { slot, offset });
        Some(Label { bridge, batches, footing })
    }
}

pub fn record_length(write: &Write) -> usize {
    write.head().record_length(write.bytes().len())
}

/// `place` is given each record's distance from the entry's start.
pub fn encode<'a>(
    label: Label,
    writes: impl IntoIterator<Item = &'a Write>,
    place: impl Fn(usize) -> Place,
) -> BytesMut {
    let mut bytes = BytesMut::new();
    Head::new(Kind::Entry, &label.encode()).encode(&[], place(0), &mut bytes);
    for write in writes {
        write.head().encode(write.bytes(), place(bytes.len()), &mut bytes);
    }
    bytes
}

/// What one side log has of one bridge.
#[derive(Debug, Default)]
pub struct Entries {
    pub batches: u32,
    pub footing: Option<Milestone>,
    /// The oldest first.
    pub writes: Vec<Write>,
}

/// `bytes` begins the segment. `None` if that breaks off before its marker. A segment that is in another use has no entries.
pub fn decode(
    geometry: &Geometry,
    bytes: &[u8],
    bridge: u32,
    place: impl Fn(usize) -> Place,
) -> Option<Entries> {
    let (mut entries, mut label) = (Entries::default(), None);
    for (_, record) in record::walk(bytes.get(HEADER_BYTES..)?, HEADER_BYTES, place) {
        let Head { kind, value_kind, deadline_ms, is_hidden, key, .. } = record.head;
        match (kind, label) {
            (Kind::Entry, _) => {
                let next = Label::decode(key)?;
                if next.bridge == bridge {
                    (entries.batches, entries.footing) = (next.batches, next.footing);
                }
                label = Some(next);
            }
            (Kind::Marker, _) | (_, None) => return Some(entries),
            (_, Some(label)) if label.bridge != bridge => {}
            _ => {
                let value =
                    Value { kind: value_kind, deadline_ms, bytes: Bytes::copy_from_slice(record.value()?) };
                let (hash, value) = (geometry.hash(key, is_hidden), (kind == Kind::Value).then_some(value));
                entries.writes.push(Write { key: Key::from_slice(key), hash, value });
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_begins_as_one_of_release_0_5_0_and_takes_no_more_room() {
        let label = Label { bridge: 7, batches: 2, footing: Some(Milestone { slot: 9, offset: 96 }) };
        let released = (2u64 << 32 | 7).to_le_bytes();
        assert!(label.encode().starts_with(&released));
        assert_eq!(Label::decode(&label.encode()), Some(label));
        assert_eq!(Label::decode(&released), Some(Label { footing: None, ..label }));
        assert_eq!(encode(label, [], |_| Place(1)).len() + MARKER_BYTES, OVERHEAD_BYTES);
    }

    #[test]
    fn milestones_keep_their_order_where_slots_wrap() {
        let ordered =
            [(u32::MAX, 96), (u32::MAX, 112), (0, 48)].map(|(slot, offset)| Milestone { slot, offset });
        for (one, other) in (0..3).flat_map(|one| (0..3).map(move |other| (one, other))) {
            assert_eq!(ordered[one].reaches(ordered[other]), one >= other);
        }
    }
}
