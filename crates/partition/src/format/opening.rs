//! The first record of a run, which ends the run before it (C7).

use bytes::BytesMut;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::header;
use super::place::{Place, Segment, StoredSegment, UNIT};
use super::record::{HEADER_BYTES, Head, Kind, Record};
use super::root::LogPosition;

pub const OPENING_BYTES: usize = (HEADER_BYTES + size_of::<Stored>()).next_multiple_of(UNIT);
/// Where a run's first batch starts.
pub const FIRST_BATCH_AT: usize = header::HEADER_BYTES + OPENING_BYTES;

#[derive(Clone, Copy)]
pub struct Opening {
    /// The first segment of the run that holds the last saved position.
    pub previous_start: Segment,
    pub previous_end: LogPosition,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Stored {
    start: StoredSegment,
    end_segment: StoredSegment,
    end_offset: U32,
}

impl Opening {
    pub fn encode(self, place: Place, output: &mut BytesMut) {
        let LogPosition { run, segment, offset } = self.previous_end;
        assert_eq!(run, self.previous_start.generation, "a run ends within itself");
        let stored = Stored {
            start: self.previous_start.into(),
            end_segment: segment.into(),
            end_offset: offset.into(),
        };
        Head::new(Kind::Opening, stored.as_bytes()).encode(&[], place, output);
    }

    pub fn decode(bytes: &[u8], place: Place) -> Option<Opening> {
        let stored = Stored::ref_from_bytes(Record::decode_as(Kind::Opening, bytes, place)?.0).ok()?;
        let previous_start = Segment::from(stored.start);
        let (run, segment) = (previous_start.generation, stored.end_segment.into());
        Some(Opening {
            previous_start,
            previous_end: LogPosition { run, segment, offset: stored.end_offset.get() },
        })
    }
}
