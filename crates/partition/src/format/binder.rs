//! A **binder**: a segment of one copy, which holds what is live of other segments' copies on its member (C21).
//!
//! ```text
//! | header | contents | the extents, end to end | marker |
//! ```
//!
//! The records in it are not changed, so each still validates only for its place in its own segment (S5). Wrong contents
//! can therefore make a copy unreadable, but cannot give a wrong value.

use std::ops::Range;

use bytes::BytesMut;
use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::header::{HEADER_BYTES, Header, State};
use super::place::{Location, Place, Segment, SegmentCopy, UNIT};
use super::record::{Head, Kind, MARKER_BYTES, Record};

/// Followed by that many extents, each an offset and a length in units.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredGuest {
    generation: U64,
    extents: U16,
}

type StoredExtent = [U16; 2];

/// Records that are neighbours in their own segment.
#[derive(Debug, PartialEq)]
struct Extent {
    generation: u64,
    offsets: Range<usize>,
}

/// Where a binder's extents come from, in order.
#[derive(Debug, Default, PartialEq)]
pub struct Contents {
    /// Of the first extent, in the binder.
    start: usize,
    extents: Vec<Extent>,
}

impl Contents {
    /// How much of the start of a binder [`Self::decode`] needs. `None` if `bytes` do not start like one.
    pub fn end(bytes: &[u8], binder: SegmentCopy) -> Option<usize> {
        Some(HEADER_BYTES + first_record(bytes, binder)?.length())
    }

    pub fn decode(bytes: &[u8], binder: SegmentCopy) -> Option<Contents> {
        let record = first_record(bytes, binder)?;
        let (mut rest, mut extents) = (record.value()?, Vec::new());
        while !rest.is_empty() {
            let (guest, stored);
            (guest, rest) = StoredGuest::ref_from_prefix(rest).ok()?;
            (stored, rest) = <[StoredExtent]>::ref_from_prefix_with_elems(rest, guest.extents.into()).ok()?;
            extents.extend(stored.iter().map(|units| {
                let [offset, length] = units.map(|units| usize::from(units) * UNIT);
                Extent { generation: guest.generation.get(), offsets: offset..offset + length }
            }));
        }
        Some(Contents { start: HEADER_BYTES + record.length(), extents })
    }

    /// The parts of `location` that the binder has: their offsets in their own segment, and where each starts in the binder.
    pub fn find(&self, location: Location) -> impl Iterator<Item = (Range<usize>, usize)> {
        let (first, end) = (location.offset as usize, location.offset as usize + location.length as usize);
        let mut next = self.start;
        self.extents.iter().filter_map(move |Extent { generation, offsets }| {
            let (start, part) = (next, first.max(offsets.start)..end.min(offsets.end));
            next += offsets.len();
            let is_wanted = *generation == location.segment.generation && !part.is_empty();
            is_wanted.then(|| (part.clone(), start + part.start - offsets.start))
        })
    }

    /// Where the record that `location` starts with is, in the binder.
    pub fn offset_of(&self, location: Location) -> Option<usize> {
        self.find(location.prefix(1)).next().map(|(_, offset)| offset)
    }
}

/// It is valid only under the header that it was written under, so a binder that has been freed has no contents.
fn first_record(bytes: &[u8], binder: SegmentCopy) -> Option<Record<'_>> {
    let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
    let header = Header::decode(header, binder.member, binder.index)?;
    let State::Claimed { partition, .. } = header.state else { return None };
    let place = Place::new(partition, Segment::new(header.generation(), [binder]), HEADER_BYTES);
    Record::decode(rest, place).filter(|record| record.head.kind == Kind::Contents)
}

/// A binder that is being filled.
#[derive(Default)]
pub struct Binder {
    extents: Vec<Extent>,
    contents_bytes: usize,
    records: Vec<u8>,
}

impl Binder {
    /// What a record adds to the contents if it has no neighbour.
    pub const BYTES_PER_EXTENT: usize = size_of::<StoredExtent>();

    /// False if the record, which lies at `location`, does not fit.
    pub fn add(&mut self, location: Location, record: &[u8], segment_bytes: usize) -> bool {
        let (generation, offset) = (location.segment.generation, location.offset as usize);
        let added = match self.extents.last().filter(|last| last.generation == generation) {
            Some(last) if last.offsets.end == offset => 0,
            Some(_) => Self::BYTES_PER_EXTENT,
            None => Self::BYTES_PER_EXTENT + size_of::<StoredGuest>(),
        };
        let contents = Head::new(Kind::Contents, &[]).record_length(self.contents_bytes + added);
        if HEADER_BYTES + contents + self.records.len() + record.len() + MARKER_BYTES > segment_bytes {
            return false;
        }
        match self.extents.last_mut().filter(|_| added == 0) {
            Some(last) => last.offsets.end += record.len(),
            None => self.extents.push(Extent { generation, offsets: offset..offset + record.len() }),
        }
        self.contents_bytes += added;
        self.records.extend_from_slice(record);
        true
    }

    /// Between its header and its marker.
    pub fn length(&self) -> usize {
        Head::new(Kind::Contents, &[]).record_length(self.contents_bytes) + self.records.len()
    }

    /// Those bytes. The contents are valid at [`Place::NOWHERE`].
    pub fn encode(&self, output: &mut BytesMut) {
        let mut contents = Vec::with_capacity(self.contents_bytes);
        for extents in self.extents.chunk_by(|left, right| left.generation == right.generation) {
            let guest = StoredGuest {
                generation: extents[0].generation.into(),
                extents: (extents.len() as u16).into(),
            };
            contents.extend(guest.as_bytes());
            for Extent { offsets, .. } in extents {
                let stored: StoredExtent =
                    [offsets.start, offsets.len()].map(|bytes| ((bytes / UNIT) as u16).into());
                contents.extend(stored.as_bytes());
            }
        }
        Head::new(Kind::Contents, &[]).encode(&contents, Place::NOWHERE, output);
        output.extend_from_slice(&self.records);
    }
}

#[cfg(test)]
mod tests {
    use tenure_pool::MemberId;

    use super::*;
    use crate::format::record;

    const COPY: SegmentCopy = SegmentCopy { member: MemberId(1), index: 9 };
    const SIZE: usize = 4096;

    fn at(generation: u64, offset: usize, length: usize) -> Location {
        Segment::new(generation, [COPY.as_folded()]).at(offset, length)
    }

    fn stored(binder: &Binder, generation: u64) -> BytesMut {
        let header = Header { stamp: generation.into(), state: State::Claimed { partition: 3, epoch: 1 } };
        let mut bytes = BytesMut::from(&header.encode(COPY.member, COPY.index)[..]);
        binder.encode(&mut bytes);
        let place = Place::new(3, Segment::new(77, [COPY]), HEADER_BYTES);
        record::relocate(&mut bytes[HEADER_BYTES..], Place::NOWHERE, place);
        bytes
    }

    #[test]
    fn each_record_of_a_full_binder_is_found_by_its_own_place_and_nothing_else_is() {
        let place = |n: usize| at(n as u64 / 20, 48 + 32 * (n % 20 + n % 20 / 3), 32);
        let mut binder = Binder::default();
        let count = (0..).take_while(|&n| binder.add(place(n), &[n as u8; 32], SIZE)).count();
        let bytes = stored(&binder, 77);
        assert_eq!(bytes.len(), HEADER_BYTES + binder.length());
        assert!((SIZE - 48..=SIZE).contains(&(bytes.len() + MARKER_BYTES)));

        let contents = Contents::decode(&bytes[..Contents::end(&bytes[..64], COPY).unwrap()], COPY).unwrap();
        for n in 0..count {
            assert_eq!(bytes[contents.offset_of(place(n)).unwrap()..][..32], [n as u8; 32]);
        }
        assert_eq!(contents.offset_of(at(0, 48 + 3 * 32, 64)), None);
        assert_eq!(contents.offset_of(at(99, 48, 32)), None);
        assert_eq!(contents.find(at(1, 0, SIZE)).map(|(part, _)| part.len()).sum::<usize>(), 20 * 32);
    }

    #[test]
    fn a_binder_that_has_been_claimed_again_has_no_contents() {
        let mut binder = Binder::default();
        assert!(binder.add(at(5, 48, 32), &[1; 32], SIZE));
        assert_eq!(Contents::decode(&stored(&binder, 78), COPY), None);
    }
}
