//! The one framing for everything inside a segment.
//!
//! ```text
//! | check 6 | kind 1 | flags 1 | key length 13 bits, value length 19 bits | value CRC-32C 4 |
//! | deadline 8, if flagged | fragment 16, if flagged | key | value | zeros to a multiple of 16 |
//! ```
//!
//! The check covers the *head* (all up to the end of the key) and the record's place. So a key can be
//! verified without reading its value, and a record moves without being summed again.

use bytes::{BufMut, BytesMut};
use crc_fast::CrcAlgorithm;
use xxhash_rust::xxh3::xxh3_64;

use super::manifest::Tally;
use super::place::{Place, UNIT};

pub const HEADER_BYTES: usize = 16;
pub const MARKER_BYTES: usize = 32;
pub const CHECK_BYTES: usize = 6;
const CHECK_MASK: u64 = (1 << (8 * CHECK_BYTES)) - 1;
const KEY_LENGTH_BITS: u32 = 13;
const DEADLINE_BYTES: usize = 8;
const FRAGMENT_BYTES: usize = 16;

pub const LONGEST_HEAD_BYTES: usize = HEADER_BYTES + DEADLINE_BYTES + FRAGMENT_BYTES + (1 << KEY_LENGTH_BITS);

/// In the byte of the kind.
const IS_HIDDEN: u8 = 0x80;

const VALUE_KIND_MASK: u8 = 0x0f;
const HAS_DEADLINE: u8 = 0x10;
const IS_FRAGMENT: u8 = 0x20;
const STARTS_BATCH: u8 = 0x40;
const ENDS_BATCH: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Value = 1,
    Tombstone,
    Marker,
    Footer,
    Page,
    Manifest,
    Opening,
    Contents,
    Entry,
}

const KINDS: [Kind; 9] = [
    Kind::Value,
    Kind::Tombstone,
    Kind::Marker,
    Kind::Footer,
    Kind::Page,
    Kind::Manifest,
    Kind::Opening,
    Kind::Contents,
    Kind::Entry,
];

/// Which part of a value a record holds, when the value takes several. Each repeats the key, so the index
/// and the cleaner treat fragments like any other record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment {
    /// Random, and shared by the fragments of one value.
    pub version: u64,
    pub total: u32,
    pub offset: u32,
}

/// All of a record but its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head<'a> {
    pub kind: Kind,
    /// The data type of a value, which is the commands' business.
    pub value_kind: u8,
    pub deadline_ms: Option<u64>,
    pub fragment: Option<Fragment>,
    pub starts_batch: bool,
    pub ends_batch: bool,
    /// S17: the namespace of a value's or a tombstone's key.
    pub is_hidden: bool,
    pub key: &'a [u8],
}

impl<'a> Head<'a> {
    pub fn new(kind: Kind, key: &'a [u8]) -> Head<'a> {
        Head {
            kind,
            value_kind: 0,
            deadline_ms: None,
            fragment: None,
            starts_batch: false,
            ends_batch: false,
            is_hidden: false,
            key,
        }
    }

    pub fn length(&self) -> usize {
        HEADER_BYTES + extra_bytes(self.flags()) + self.key.len()
    }

    pub fn record_length(&self, value_length: usize) -> usize {
        (self.length() + value_length).next_multiple_of(UNIT)
    }

    pub fn tally(&self) -> Tally {
        Tally::of(self.key, self.is_hidden)
    }

    /// Exactly one record of each stored value does.
    pub fn starts_value(&self) -> bool {
        self.kind == Kind::Value && self.fragment.is_none_or(|fragment| fragment.offset == 0)
    }

    fn flags(&self) -> u8 {
        let flag = |set: bool, bit: u8| if set { bit } else { 0 };
        self.value_kind & VALUE_KIND_MASK
            | flag(self.deadline_ms.is_some(), HAS_DEADLINE)
            | flag(self.fragment.is_some(), IS_FRAGMENT)
            | flag(self.starts_batch, STARTS_BATCH)
            | flag(self.ends_batch, ENDS_BATCH)
    }

    pub fn encode(&self, value: &[u8], place: Place, output: &mut BytesMut) {
        let start = output.len();
        output.extend_from_slice(&self.header(value.len(), crc(value)));
        if let Some(deadline_ms) = self.deadline_ms {
            output.put_u64_le(deadline_ms);
        }
        if let Some(fragment) = self.fragment {
            output.put_u64_le(fragment.version);
            output.put_u32_le(fragment.total);
            output.put_u32_le(fragment.offset);
        }
        output.extend_from_slice(self.key);
        seal(&mut output[start..], place);
        output.extend_from_slice(value);
        output.resize(start + self.record_length(value.len()), 0);
    }

    /// With zeros for its check.
    #[inline]
    fn header(&self, value_length: usize, value_check: u32) -> [u8; HEADER_BYTES] {
        assert!(self.key.len() < 1 << KEY_LENGTH_BITS && value_length < 1 << (32 - KEY_LENGTH_BITS));
        let kind = self.kind as u8 | (u8::from(self.is_hidden) * IS_HIDDEN);
        let first = u64::from(self.flags()) << 56 | u64::from(kind) << 48;
        let second = u64::from(value_check) << 32 | (value_length << KEY_LENGTH_BITS | self.key.len()) as u64;
        (u128::from(second) << 64 | u128::from(first)).to_le_bytes()
    }
}

/// Fills in the check of a whole head.
#[inline]
fn seal(head: &mut [u8], place: Place) {
    relocate(head, Place(xxh3_64(&head[CHECK_BYTES..])), place);
}

/// A record whose head is valid.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a> {
    pub head: Head<'a>,
    value_length: usize,
    value_check: u32,
    bytes: &'a [u8],
}

impl<'a> Record<'a> {
    /// `bytes` must hold at least the head. `None` if it is not what was written at `place`.
    pub fn decode(bytes: &'a [u8], place: Place) -> Option<Record<'a>> {
        let head_bytes = bytes.get(..head_length(bytes)?)?;
        let word = |at: usize| u32::from_le_bytes(head_bytes[at..at + 4].try_into().expect("four bytes"));
        let long = |at: usize| u64::from_le_bytes(head_bytes[at..at + 8].try_into().expect("eight bytes"));
        if (long(0) ^ xxh3_64(&head_bytes[CHECK_BYTES..]) ^ place.0) & CHECK_MASK != 0 {
            return None;
        }
        let flags = bytes[7];
        let key_at = HEADER_BYTES + extra_bytes(flags);
        let head = Head {
            kind: *KINDS.get(usize::from(bytes[6] & !IS_HIDDEN).checked_sub(1)?)?,
            value_kind: flags & VALUE_KIND_MASK,
            deadline_ms: (flags & HAS_DEADLINE != 0).then(|| long(HEADER_BYTES)),
            fragment: (flags & IS_FRAGMENT != 0).then(|| Fragment {
                version: long(key_at - FRAGMENT_BYTES),
                total: word(key_at - 8),
                offset: word(key_at - 4),
            }),
            starts_batch: flags & STARTS_BATCH != 0,
            ends_batch: flags & ENDS_BATCH != 0,
            is_hidden: bytes[6] & IS_HIDDEN != 0,
            key: &head_bytes[key_at..],
        };
        Some(Record {
            head,
            value_length: (word(8) >> KEY_LENGTH_BITS) as usize,
            value_check: word(12),
            bytes,
        })
    }

    /// What an index entry points at: a value or a tombstone. S5: an old copy of a disk may show the marker
    /// that the record replaced, which is valid there and must not pass for another key's record.
    #[inline]
    pub fn decode_indexed(bytes: &'a [u8], place: Place) -> Option<Record<'a>> {
        Record::decode(bytes, place)
            .filter(|record| matches!(record.head.kind, Kind::Value | Kind::Tombstone))
    }

    /// A whole, valid record of this kind, as its key and value.
    pub fn decode_as(kind: Kind, bytes: &'a [u8], place: Place) -> Option<(&'a [u8], &'a [u8])> {
        let record = Record::decode(bytes, place).filter(|record| record.head.kind == kind)?;
        Some((record.head.key, record.value()?))
    }

    pub fn length(&self) -> usize {
        self.head.record_length(self.value_length)
    }

    /// `None` if the value is damaged or was not read.
    pub fn value(&self) -> Option<&'a [u8]> {
        let value = self.bytes[self.head.length()..].get(..self.value_length)?;
        (crc(value) == self.value_check).then_some(value)
    }

    pub fn bytes(&self) -> Option<&'a [u8]> {
        self.bytes.get(..self.length())
    }

    pub fn as_marker(&self) -> Option<Marker> {
        let stamp = self.head.key.try_into().ok().filter(|_| self.head.kind == Kind::Marker)?;
        Some(Marker {
            epoch: self.value_check,
            stamp: u128::from_le_bytes(stamp),
            unsaved_batches: self.head.value_kind,
        })
    }
}

/// The valid records that follow one another from `start`, with their offsets. `bytes` begins at `start`.
pub fn walk<'a>(
    bytes: &'a [u8],
    start: usize,
    place: impl Fn(usize) -> Place,
) -> impl Iterator<Item = (usize, Record<'a>)> {
    let mut offset = start;
    std::iter::from_fn(move || {
        let record = Record::decode(bytes.get(offset - start..)?, place(offset))?;
        offset += record.length();
        Some((offset - record.length(), record))
    })
}

/// How long the head claims to be, before anything is validated.
pub fn head_length(bytes: &[u8]) -> Option<usize> {
    let header = bytes.first_chunk::<HEADER_BYTES>()?;
    let key_length = usize::from(u16::from_le_bytes([header[8], header[9]])) % (1 << KEY_LENGTH_BITS);
    Some(HEADER_BYTES + extra_bytes(header[7]) + key_length)
}

/// Makes a record that validates at `from` validate at `to` instead.
pub fn relocate(record: &mut [u8], from: Place, to: Place) {
    let first = record.first_chunk_mut::<8>().expect("a record has a header");
    *first = (u64::from_le_bytes(*first) ^ (from.0 ^ to.0) & CHECK_MASK).to_le_bytes();
}

/// What follows the last record of a segment that is still being written. The next write must expect it,
/// so whoever replaces it fences every other writer (S2). Its stamp is its key, and its epoch stands where
/// a value's CRC would.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marker {
    pub epoch: u32,
    pub stamp: u128,
    /// C6: how many of the batches just before it were not known to be on both copies when it was sent. It stands
    /// where a value's data type would.
    pub unsaved_batches: u8,
}

impl Marker {
    pub fn fresh(epoch: u32, unsaved_batches: u8) -> Marker {
        Marker { epoch, stamp: tenure_host::random(), unsaved_batches }
    }

    #[inline]
    pub fn to_bytes(self, place: Place) -> [u8; MARKER_BYTES] {
        let (stamp, mut bytes) = (self.stamp.to_le_bytes(), [0; MARKER_BYTES]);
        let head = Head { value_kind: self.unsaved_batches, ..Head::new(Kind::Marker, &stamp) };
        bytes[..HEADER_BYTES].copy_from_slice(&head.header(0, self.epoch));
        bytes[HEADER_BYTES..].copy_from_slice(&stamp);
        seal(&mut bytes, place);
        bytes
    }

    pub fn encode(self, place: Place, output: &mut BytesMut) {
        output.extend_from_slice(&self.to_bytes(place));
    }
}

fn extra_bytes(flags: u8) -> usize {
    usize::from(flags & HAS_DEADLINE != 0) * DEADLINE_BYTES
        + usize::from(flags & IS_FRAGMENT != 0) * FRAGMENT_BYTES
}

fn crc(value: &[u8]) -> u32 {
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, value) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample() -> (Head<'static>, BytesMut) {
        let head = Head {
            value_kind: 3,
            deadline_ms: Some(99),
            fragment: Some(Fragment { version: 7, total: 50, offset: 10 }),
            ends_batch: true,
            is_hidden: true,
            ..Head::new(Kind::Value, b"trip:1")
        };
        let mut bytes = BytesMut::new();
        head.encode(b"en route!!", Place(41), &mut bytes);
        (head, bytes)
    }

    #[test]
    fn a_record_validates_only_at_its_place() {
        let (head, mut bytes) = sample();
        let record = Record::decode(&bytes, Place(41)).unwrap();
        assert_eq!(
            (record.head, record.value(), record.length()),
            (head, Some(&b"en route!!"[..]), bytes.len())
        );
        assert!(Record::decode(&bytes, Place(42)).is_none());
        relocate(&mut bytes, Place(41), Place(42));
        assert_eq!(Record::decode(&bytes, Place(42)).unwrap().head, head);
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_noticed() {
        let (head, bytes) = sample();
        let used = head.length() + 10;
        for bit in 0..used * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Record::decode_as(Kind::Value, &damaged, Place(41)).is_none(), "bit {bit}");
        }
        assert!((0..used).all(|cut| Record::decode_as(Kind::Value, &bytes[..cut], Place(41)).is_none()));
    }

    #[test]
    fn the_marker_that_a_record_replaced_does_not_pass_for_it() {
        let mut marker = BytesMut::new();
        Marker { epoch: 1, stamp: 2, unsaved_batches: 1 }.encode(Place(41), &mut marker);
        assert!(Record::decode_indexed(&marker, Place(41)).is_none());
        assert!(Record::decode_indexed(&sample().1, Place(41)).is_some());
    }

    #[test]
    fn a_marker_keeps_its_size_and_fields() {
        let (marker, mut bytes) =
            (Marker { epoch: 5, stamp: u128::MAX - 3, unsaved_batches: 1 }, BytesMut::new());
        marker.encode(Place(1), &mut bytes);
        assert_eq!(bytes.len(), MARKER_BYTES);
        assert_eq!(Record::decode(&bytes, Place(1)).unwrap().as_marker(), Some(marker));
    }
}
