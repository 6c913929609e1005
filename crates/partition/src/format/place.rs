//! Names for places in the pool.

use std::fmt;

use tenure_host::hooks;
use tenure_pool::{MemberId, Members, PartitionId};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

/// Records start and end on multiples of this.
pub const UNIT: usize = 16;

pub const NO_MEMBER: MemberId = MemberId(u16::MAX);

/// Where one copy of a segment lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct SegmentCopy {
    pub member: MemberId,
    pub index: u32,
}

/// Set in the index of a copy that lies in a [binder](super::binder). No member has so many segments.
const FOLDED: u32 = 1 << 31;

impl SegmentCopy {
    /// Stands for one that has yet to be claimed.
    pub fn unclaimed(member: MemberId) -> SegmentCopy {
        SegmentCopy { member, index: !FOLDED }
    }

    #[inline]
    pub fn is_folded(self) -> bool {
        self.index & FOLDED != 0
    }

    /// A copy that lies in this binder.
    pub fn as_folded(self) -> SegmentCopy {
        SegmentCopy { index: self.index | FOLDED, ..self }
    }

    /// Its binder, or else itself.
    pub fn holder(self) -> SegmentCopy {
        SegmentCopy { index: self.index & !FOLDED, ..self }
    }
}

const NO_COPY: SegmentCopy = SegmentCopy { member: NO_MEMBER, index: 0 };

/// One use of a segment, from its claim until it is freed. Its copies have the same generation and the same records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Segment {
    copies: [SegmentCopy; 2],
    /// The low half of the claims' stamps.
    pub generation: u64,
}

impl Segment {
    /// Holds nothing, and is nowhere. A log starts with it.
    pub const NONE: Segment = Segment { copies: [NO_COPY; 2], generation: 0 };

    pub fn new(generation: u64, copies: impl IntoIterator<Item = SegmentCopy>) -> Segment {
        let mut copies = copies.into_iter();
        Segment { copies: std::array::from_fn(|_| copies.next().unwrap_or(NO_COPY)), generation }
    }

    #[inline]
    pub fn copies(&self) -> &[SegmentCopy] {
        &self.copies[..self.copies.iter().filter(|copy| copy.member != NO_MEMBER).count()]
    }

    #[inline]
    pub fn members(self) -> Members {
        self.copies().iter().map(|copy| copy.member).collect()
    }

    pub fn copy_on(self, member: MemberId) -> Option<SegmentCopy> {
        self.copies.into_iter().find(|copy| copy.member == member)
    }

    /// Whether its copies are on exactly these, in either order.
    pub fn is_on(self, members: &[MemberId]) -> bool {
        self.copies().len() == members.len() && members.iter().all(|&member| self.copy_on(member).is_some())
    }

    /// C21: whether either copy is.
    #[inline]
    pub fn is_folded(self) -> bool {
        self.copies.into_iter().any(SegmentCopy::is_folded)
    }

    pub fn folded_into(self, binder: SegmentCopy) -> Segment {
        let copies =
            self.copies.map(|copy| if copy.member == binder.member { binder.as_folded() } else { copy });
        Segment { copies, ..self }
    }

    pub fn at(self, offset: usize, length: usize) -> Location {
        Location { segment: self, offset: offset as u32, length: length as u32 }
    }
}

/// A range that starts with a record and is at least as long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location {
    pub segment: Segment,
    pub offset: u32,
    pub length: u32,
}

impl Location {
    pub fn prefix(self, length: u32) -> Location {
        Location { length: self.length.min(length), ..self }
    }

    pub fn place(self, partition: PartitionId) -> Place {
        Place::new(partition, self.segment, self.offset as usize)
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "offset {}", self.offset)?;
        for (copy, joint) in self.segment.copies().iter().zip(["of", "and of"]) {
            let SegmentCopy { member, index } = copy.holder();
            let within = if copy.is_folded() { " a copy that is folded into" } else { "" };
            write!(formatter, " {joint}{within} segment {index} on memory node {member}")?;
        }
        Ok(())
    }
}

/// Mixed into a record's check, so that it validates only in the partition, segment generation and offset
/// that it was written to (S5).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place(pub(super) u64);

impl Place {
    /// For a record that is encoded before its segment is known.
    pub const NOWHERE: Place = Place(0);

    pub fn new(partition: PartitionId, segment: Segment, offset: usize) -> Place {
        if hooks::sabotaged("S5.place") {
            return Place::NOWHERE;
        }
        let position = u64::from(partition) << 32 | offset as u64;
        Place(xxhash_rust::xxh3::xxh3_64_with_seed(&position.to_le_bytes(), segment.generation))
    }
}

/// A short form of a location. The slot means something only with its own segment table (S5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Pointer {
    pub slot: u32,
    pub unit: u16,
    /// The length, rounded up: exact to 1 KiB, then within 1/32.
    pub class: u8,
}

impl Pointer {
    pub fn new(slot: u32, offset: usize, length: usize) -> Pointer {
        let units = length.div_ceil(UNIT) as u32;
        let shift = (u32::BITS - units.leading_zeros()).saturating_sub(6);
        let class = u8::try_from(32 * shift + units.div_ceil(1 << shift)).expect("records are under 63 KiB");
        Pointer { slot, unit: (offset / UNIT) as u16, class }
    }

    pub fn offset(self) -> usize {
        usize::from(self.unit) * UNIT
    }

    pub fn length(self) -> usize {
        let class = usize::from(self.class);
        let shift = (class / 32).saturating_sub(1);
        ((class - 32 * shift) << shift) * UNIT
    }

    pub fn within(self, segment: Segment) -> Location {
        segment.at(self.offset(), self.length())
    }

    /// The form that a shortcut holds, if the slot is small enough.
    pub fn pack(self) -> Option<u64> {
        let slot = u16::try_from(self.slot).ok()?;
        Some(u64::from(slot) << 24 | u64::from(self.unit) << 8 | u64::from(self.class))
    }

    pub fn unpack(packed: u64) -> Pointer {
        Pointer { slot: (packed >> 24) as u32, unit: (packed >> 8) as u16, class: packed as u8 }
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct StoredCopy {
    member: U16,
    index: U32,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct StoredSegment {
    first: StoredCopy,
    generation: U64,
    second: StoredCopy,
}

impl StoredSegment {
    /// Footers and manifests from before a migration end after the generation.
    pub const SHORT_BYTES: usize = size_of::<StoredSegment>() - size_of::<StoredCopy>();

    /// Of either length.
    pub fn read(bytes: &[u8]) -> Option<Segment> {
        let mut stored = StoredSegment::from(Segment::NONE);
        let is_whole = [StoredSegment::SHORT_BYTES, size_of::<StoredSegment>()].contains(&bytes.len());
        stored.as_mut_bytes().get_mut(..bytes.len()).filter(|_| is_whole)?.copy_from_slice(bytes);
        Some(stored.into())
    }
}

impl From<Segment> for StoredSegment {
    fn from(segment: Segment) -> Self {
        let [first, second] =
            segment.copies.map(|copy| StoredCopy { member: copy.member.0.into(), index: copy.index.into() });
        StoredSegment { first, generation: segment.generation.into(), second }
    }
}

impl From<StoredSegment> for Segment {
    fn from(StoredSegment { first, generation, second }: StoredSegment) -> Self {
        let copy =
            |copy: StoredCopy| SegmentCopy { member: MemberId(copy.member.get()), index: copy.index.get() };
        Segment { copies: [first, second].map(copy), generation: generation.get() }
    }
}

/// A length of zero stands for none.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct StoredLocation {
    segment: StoredSegment,
    offset: U32,
    length: U32,
}

impl StoredLocation {
    pub fn new(location: Option<Location>) -> Self {
        location.map_or_else(zerocopy::FromZeros::new_zeroed, |location| StoredLocation {
            segment: location.segment.into(),
            offset: location.offset.into(),
            length: location.length.into(),
        })
    }

    /// With a segment of either length, which is returned too.
    pub fn read(bytes: &[u8]) -> Option<(StoredLocation, usize)> {
        let (segment, [offset, length]) = <[U32; 2]>::read_from_suffix(bytes).ok()?;
        Some((
            StoredLocation { segment: StoredSegment::read(segment)?.into(), offset, length },
            segment.len(),
        ))
    }

    pub fn get(self) -> Option<Location> {
        let location =
            Location { segment: self.segment.into(), offset: self.offset.get(), length: self.length.get() };
        (location.length > 0).then_some(location)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_length_class_covers_its_length_closely() {
        for length in (UNIT..=60 * 1024).step_by(UNIT) {
            let covered = Pointer::new(0, 0, length).length();
            assert!(covered >= length && covered - length <= length / 32, "{length} became {covered}");
        }
    }
}
