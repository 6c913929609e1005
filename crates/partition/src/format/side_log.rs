//! A seat's side log: entries that follow one another from the segment's header, and then a marker.
//!
//! An entry is a record of kind [`Kind::Entry`], whose key is its [`Label`], and a whole record for each of its writes.

use bytes::{Buf, Bytes, BytesMut};

use super::header::HEADER_BYTES;
use super::place::{Place, UNIT};
use super::record::{self, Head, Kind, MARKER_BYTES};
use crate::geometry::Geometry;
use crate::{Key, Value, Write};

/// What an entry takes besides its writes' records.
pub const OVERHEAD_BYTES: usize = 2 * UNIT + MARKER_BYTES;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Label {
    /// The number of its bridge.
    pub bridge: u32,
    /// With that bridge's earlier entries here, it has the outcome of this many of the bridge's batches.
    pub batches: u32,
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
    let (key, mut bytes) =
        ((u64::from(label.batches) << 32 | u64::from(label.bridge)).to_le_bytes(), BytesMut::new());
    Head::new(Kind::Entry, &key).encode(&[], place(0), &mut bytes);
    for write in writes {
        write.head().encode(write.bytes(), place(bytes.len()), &mut bytes);
    }
    bytes
}

/// What one side log has of one bridge.
#[derive(Debug, Default)]
pub struct Entries {
    pub batches: u32,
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
        let Head { kind, value_kind, deadline_ms, is_hidden, mut key, .. } = record.head;
        match (kind, label) {
            (Kind::Entry, _) => {
                let next = Label { bridge: key.try_get_u32_le().ok()?, batches: key.try_get_u32_le().ok()? };
                entries.batches = if next.bridge == bridge { next.batches } else { entries.batches };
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
