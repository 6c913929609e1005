//! The memory that entries live in: segments that they share end to end, so that none is rounded up, and
//! a segment to itself for each large one.
//!
//! Invariants: a segment is tiled exactly by entries and holes; `spare` is the start of a hole in a shared
//! segment; `hand` is the start of an entry or hole, or the end of its segment, or offset 0 of any id.

use slab::Slab;

use super::entry::{ALIGNMENT, Entry, write_hole};
use super::table::Name;
use crate::footprint::allocated;
use crate::prefetch;

pub(super) const LARGEST_SHARED_SEGMENT: usize = 64 << 10;
const PREFETCHED_ENTRIES: usize = 8;
const OFFSET_BITS: u32 = (LARGEST_SHARED_SEGMENT / ALIGNMENT).ilog2();
/// One short of what a location can name, so that no table slot is all ones.
const MOST_SEGMENTS: usize = (1 << (Location::BITS - OFFSET_BITS)) - 1;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Location {
    pub segment: usize,
    pub offset: usize,
}

impl Location {
    pub const BITS: u32 = 36;

    pub fn pack(self) -> u64 {
        (self.segment as u64) << OFFSET_BITS | (self.offset / ALIGNMENT) as u64
    }

    /// Ignores the bits above [`Self::BITS`].
    pub fn unpack(bits: u64) -> Self {
        let segment = (bits >> OFFSET_BITS) as usize & MOST_SEGMENTS;
        Self { segment, offset: bits as usize % (1 << OFFSET_BITS) * ALIGNMENT }
    }
}

struct Segment {
    bytes: Box<[u8]>,
    free: u32,
    /// Whether new entries may go in its holes.
    shared: bool,
}

#[derive(Default)]
pub(super) struct Arena {
    segments: Slab<Segment>,
    segment_bytes: usize,
    slab_bytes: usize,
    /// The hole that is being filled.
    spare: Option<Location>,
    /// Goes round all segments, for eviction.
    hand: Location,
    /// A segment, shared until now, that is being emptied.
    draining: Option<usize>,
}

impl Arena {
    pub fn entry(&self, location: Location) -> Entry<'_> {
        Entry(&self.segments[location.segment].bytes[location.offset..])
    }

    pub fn bytes_at(&mut self, location: Location) -> &mut [u8] {
        &mut self.segments[location.segment].bytes[location.offset..]
    }

    pub fn is_shared(&self, segment: usize) -> bool {
        self.segments[segment].shared
    }

    pub fn bytes(&self) -> usize {
        self.segment_bytes + self.slab_bytes
    }

    /// Adds a segment that is one hole, and returns that.
    pub fn grow(&mut self, size: usize, shared: bool) -> Option<Location> {
        if self.segments.len() == MOST_SEGMENTS {
            return None;
        }
        let mut bytes: Box<[u8]> = vec![0; size].into();
        write_hole(&mut bytes);
        self.segment_bytes += size;
        let segment = self.segments.insert(Segment { bytes, free: size as u32, shared });
        self.slab_bytes = allocated(self.segments.capacity() * size_of::<Segment>());
        Some(Location { segment, offset: 0 })
    }

    /// Closes a segment to new entries.
    pub fn start_draining(&mut self, segment: usize) {
        self.segments[segment].shared = false;
        self.spare.take_if(|spare| spare.segment == segment);
        self.draining = Some(segment);
    }

    /// The first entry left in the segment that is being emptied.
    pub fn next_to_drain(&mut self) -> Option<Location> {
        let start = Location { segment: self.draining?, offset: 0 };
        if !self.entry(start).is_hole() {
            return Some(start);
        }
        self.merge_holes(start);
        Some(Location { offset: self.entry(start).span(), ..start })
    }

    pub fn spare_for(&self, span: usize) -> Option<Location> {
        self.spare.filter(|&spare| self.entry(spare).span() >= span)
    }

    /// Takes the first `span` bytes of a hole for an entry, which the caller writes at once.
    pub fn fill(&mut self, hole: Location, span: usize) -> &mut [u8] {
        let hole_span = self.entry(hole).span();
        let segment = &mut self.segments[hole.segment];
        segment.free -= span as u32;
        if segment.shared {
            self.spare = (span < hole_span).then_some(Location { offset: hole.offset + span, ..hole });
        }
        let (entry, rest) = segment.bytes[hole.offset..][..hole_span].split_at_mut(span);
        write_hole(rest);
        entry
    }

    /// Cuts an entry's place down to `span` bytes, which the caller rewrites at once.
    pub fn truncate(&mut self, location: Location, span: usize) -> &mut [u8] {
        let old_span = self.entry(location).span();
        let segment = &mut self.segments[location.segment];
        segment.free += (old_span - span) as u32;
        let (entry, rest) = segment.bytes[location.offset..][..old_span].split_at_mut(span);
        write_hole(rest);
        entry
    }

    /// Turns an entry into a hole, and gives its segment back if that leaves it empty.
    pub fn free(&mut self, location: Location) {
        self.truncate(location, 0);
        let segment = &self.segments[location.segment];
        if segment.free as usize == segment.bytes.len() {
            self.remove_segment(location.segment);
        } else {
            self.merge_holes(location);
        }
    }

    /// Moves the hand over one entry or run of holes, and returns where that starts.
    pub fn advance(&mut self) -> Option<Location> {
        if self.segments.is_empty() {
            return None;
        }
        while self
            .segments
            .get(self.hand.segment)
            .is_none_or(|segment| self.hand.offset == segment.bytes.len())
        {
            self.hand = Location { segment: (self.hand.segment + 1) % self.segments.capacity(), offset: 0 };
        }
        let location = self.hand;
        if self.entry(location).is_hole() {
            self.merge_holes(location);
        }
        let span = self.entry(location).span();
        self.hand.offset += span;
        // Neighbours are often of one length.
        self.segments[location.segment]
            .bytes
            .get(location.offset + PREFETCHED_ENTRIES * span)
            .inspect(|&it| prefetch(it));
        Some(location)
    }

    /// Whether a segment's holes add up to `span`, and to enough to pay for copying the rest.
    pub fn is_worth_compacting(&self, segment: usize, span: usize) -> bool {
        let worth =
            |segment: &Segment| segment.shared && segment.free as usize >= span.max(segment.bytes.len() / 8);
        self.segments.get(segment).is_some_and(worth)
    }

    /// Slides a segment's entries to its start, and makes the rest the spare hole.
    pub fn compact(&mut self, segment: usize, mut moved: impl FnMut(Name, Location, Location)) {
        let bytes = &mut self.segments[segment].bytes;
        let (mut from, mut to) = (0, 0);
        while from < bytes.len() {
            let entry = Entry(&bytes[from..]);
            let span = entry.span();
            if !entry.is_hole() {
                moved(entry.name(), Location { segment, offset: from }, Location { segment, offset: to });
                bytes.copy_within(from..from + span, to);
                to += span;
            }
            from += span;
        }
        write_hole(&mut bytes[to..]);
        self.spare = Some(Location { segment, offset: to });
        if self.hand.segment == segment {
            self.hand.offset = bytes.len();
        }
    }

    fn remove_segment(&mut self, segment: usize) {
        self.segment_bytes -= self.segments.remove(segment).bytes.len();
        self.spare.take_if(|spare| spare.segment == segment);
        self.draining.take_if(|draining| *draining == segment);
        if self.segments.is_empty() {
            *self = Self::default();
        } else if self.hand.segment == segment {
            self.hand = Location { segment: segment + 1, offset: 0 };
        }
    }

    /// Joins a hole with those that follow it, and makes it the spare one unless that is larger.
    fn merge_holes(&mut self, hole: Location) {
        let spare_span = self.spare.map_or(0, |spare| self.entry(spare).span());
        let Segment { bytes, shared, .. } = &mut self.segments[hole.segment];
        let mut end = hole.offset;
        while end < bytes.len() && Entry(&bytes[end..]).is_hole() {
            end += Entry(&bytes[end..]).span();
        }
        write_hole(&mut bytes[hole.offset..end]);
        // A spare hole that was just swallowed is smaller than the result, so it is always replaced.
        if *shared && end - hole.offset > spare_span {
            self.spare = Some(hole);
        }
        if self.hand.segment == hole.segment && (hole.offset + 1..end).contains(&self.hand.offset) {
            self.hand.offset = end;
        }
    }
}
