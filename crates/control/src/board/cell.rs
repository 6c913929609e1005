//! The stored form of a board cell. Heirs read only its head.
//!
//! ```text
//! stamp 16 | checksum 4 | generation 8 | count 4 | grace 2 | upper 1 | marks 12 | report's length 1, checksum 4 | report
//! ```

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tenure_pool::{CELL_BYTES, Level, PartitionId, checksum, fresh_stamp};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::report::Report;

const CHECKSUM: Range<usize> = 16..20;
pub const HEAD_BYTES: usize = size_of::<Head>();
pub const REPORT_BYTES: usize = CELL_BYTES as usize - HEAD_BYTES;
const MARKED_RUNS: usize = 3;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    stamp: [u8; 16],
    /// Of the rest of the head.
    checksum: U32,
    generation: U64,
    count: U32,
    grace_ms: U16,
    /// Whether it is busy in the lowest bit, and above that the count's bits 32 to 38.
    upper: u8,
    marks: [[U16; 2]; MARKED_RUNS],
    /// Zero in a free cell.
    report_length: u8,
    report_checksum: U32,
}

/// Orders the copies of one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Serial {
    /// A count of occupants, then 32 bits that tell rival claimants apart.
    pub generation: u64,
    /// Of the occupant's ticks. The 39 bits that are stored last for 87 years at the quickest rate, 200 a second.
    pub count: u64,
}

impl Serial {
    /// The first of the next occupant.
    pub fn successor(self) -> Serial {
        let occupants = (self.generation >> 32).wrapping_add(1);
        Serial { generation: occupants << 32 | tenure_host::random_below(1 << 31), count: 0 }
    }

    /// Later than all of that occupant's, and earlier than any of the next.
    pub fn vacated(generation: u64) -> Serial {
        Serial { generation: generation.wrapping_add(1), count: 0 }
    }
}

/// The partitions that a worker is named for and cannot serve, as runs from a first to an end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks([[PartitionId; 2]; MARKED_RUNS]);

impl Marks {
    /// `partitions` are in order. If they make too many runs, the last covers the rest, and all between them.
    pub fn of(partitions: impl IntoIterator<Item = PartitionId>) -> Marks {
        let (mut runs, mut used) = ([[0; 2]; MARKED_RUNS], 0);
        for partition in partitions {
            if used == 0 || used < MARKED_RUNS && runs[used - 1][1] < partition {
                runs[used][0] = partition;
                used += 1;
            }
            runs[used - 1][1] = partition + 1;
        }
        Marks(runs)
    }

    /// M15: covers none of `held` but those among `partitions`. If that takes too many runs, each `turn` has others.
    /// Both lists are in order.
    pub fn sparing(partitions: &[PartitionId], held: &[PartitionId], turn: usize) -> Marks {
        if tenure_host::hooks::sabotaged("steering: M15") {
            return Marks::of(partitions.iter().copied());
        }
        let held_up_to = |end: PartitionId| held.partition_point(|&at| at < end);
        let runs =
            Vec::from_iter(partitions.chunk_by(|&last, &next| held_up_to(next) <= held_up_to(last + 1)));
        // One run stays from each turn to the next, or heirs would begin their wait again.
        let first = turn * (MARKED_RUNS - 1) % runs.len().max(1);
        let mut marks = Marks::default();
        for (mark, run) in marks.0.iter_mut().zip(runs[first..].iter().chain(&runs[..first])) {
            *mark = [run[0], run[run.len() - 1] + 1];
        }
        marks
    }

    pub fn is_empty(self) -> bool {
        self == Marks::default()
    }

    pub fn overlap(self, other: Marks) -> bool {
        other.0.iter().any(|&[first, end]| self.touch(first..end))
    }

    pub fn touch(self, partitions: Range<PartitionId>) -> bool {
        self.0.iter().any(|&[first, end]| first.max(partitions.start) < end.min(partitions.end))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Beat {
    pub serial: Serial,
    /// How much longer than usual the worker asks to be waited for, because it is idle or short of CPU.
    pub grace: Duration,
    /// It has requests, so its heirs should watch it closely.
    pub is_busy: bool,
    pub marks: Marks,
}

/// A cell that is blank or damaged counts as free, with the least serial.
#[derive(Clone)]
pub struct BoardCell {
    bytes: Bytes,
    beat: Beat,
    is_occupied: bool,
}

impl BoardCell {
    pub fn new(bytes: Bytes) -> BoardCell {
        let head = Head::ref_from_prefix(&bytes).ok().map(|(head, _)| head);
        let head = head.filter(|head| head.checksum == checksum(&head.as_bytes()[CHECKSUM.end..]) as u32);
        let beat = head.map_or_else(Beat::default, |head| Beat {
            serial: Serial {
                generation: head.generation.get(),
                count: u64::from(head.upper >> 1) << 32 | u64::from(head.count.get()),
            },
            grace: Duration::from_millis(head.grace_ms.get().into()),
            is_busy: head.upper & 1 != 0,
            marks: Marks(head.marks.map(|run| run.map(U16::get))),
        });
        BoardCell { is_occupied: head.is_some_and(|head| head.report_length > 0), beat, bytes }
    }

    pub fn occupied(beat: Beat, report: &Report) -> BoardCell {
        BoardCell::encode(beat, &report.encode(REPORT_BYTES))
    }

    pub fn vacated(generation: u64) -> BoardCell {
        BoardCell::encode(Beat { serial: Serial::vacated(generation), ..Beat::default() }, &[])
    }

    fn encode(beat: Beat, report: &[u8]) -> BoardCell {
        let mut head = Head {
            stamp: fresh_stamp(),
            checksum: U32::ZERO,
            generation: beat.serial.generation.into(),
            count: (beat.serial.count as u32).into(),
            grace_ms: u16::try_from(beat.grace.as_millis()).unwrap_or(u16::MAX).into(),
            upper: ((beat.serial.count >> 32) as u8) << 1 | u8::from(beat.is_busy),
            marks: beat.marks.0.map(|run| run.map(U16::new)),
            report_length: report.len() as u8,
            report_checksum: (checksum(report) as u32).into(),
        };
        head.checksum = (checksum(&head.as_bytes()[CHECKSUM.end..]) as u32).into();
        BoardCell { bytes: [head.as_bytes(), report].concat().into(), beat, is_occupied: !report.is_empty() }
    }

    /// May leave out trailing zeros.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn beat(&self) -> Beat {
        self.beat
    }

    pub fn serial(&self) -> Serial {
        self.beat.serial
    }

    pub fn is_free(&self) -> bool {
        !self.is_occupied
    }

    /// `None` if the cell is free, or the report damaged.
    pub fn report(&self) -> Option<Report> {
        Report::decode(self.report_bytes()?)
    }

    /// That of its report, which may be too new to decode.
    pub fn level(&self) -> Option<Level> {
        self.report_bytes()?.first().copied()
    }

    fn report_bytes(&self) -> Option<&[u8]> {
        let (head, rest) = Head::ref_from_prefix(&self.bytes).ok().filter(|_| self.is_occupied)?;
        rest.get(..head.report_length.into()).filter(|report| head.report_checksum == checksum(report) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::board::report::tests::largest_report;

    #[test]
    fn the_largest_report_is_cut_to_fit() {
        assert!(largest_report().encode(REPORT_BYTES).len() <= REPORT_BYTES);
    }

    #[test]
    fn a_cell_reads_back_and_no_flipped_bit_is_believed() {
        tenure_host::os::block_on(async {
            let report = Report::new(largest_report().identity);
            let serial = Serial { generation: 9 << 32, count: 4 };
            let beat =
                Beat { serial, grace: Duration::from_millis(70), is_busy: true, marks: Marks::of([3]) };
            let bytes = BoardCell::occupied(beat, &report).bytes().clone();
            assert_eq!(BoardCell::new(bytes.clone()).report(), Some(report));
            assert_eq!(BoardCell::new(bytes.slice(..HEAD_BYTES)).beat(), beat);
            for bit in CHECKSUM.start * 8..bytes.len() * 8 {
                let mut damaged = bytes.to_vec();
                damaged[bit / 8] ^= 1 << (bit % 8);
                let cell = BoardCell::new(damaged.into());
                assert!(cell.report().is_none());
                assert!(bit >= HEAD_BYTES * 8 || cell.is_free() && cell.beat() == Beat::default());
            }
        })
        .unwrap();
    }

    #[test]
    fn stored_beats_stay_in_order_past_32_bits() {
        tenure_host::os::block_on(async {
            let report = Report::new(largest_report().identity);
            let stored = |count| {
                let beat = Beat { serial: Serial { generation: 1, count }, ..Beat::default() };
                BoardCell::new(BoardCell::occupied(beat, &report).bytes().clone()).beat()
            };
            let beats = [(1 << 32) - 1, 1 << 32, (1 << 39) - 1].map(stored);
            assert!(beats.is_sorted_by(|one, next| one.serial < next.serial && !next.is_busy));
        })
        .unwrap();
    }

    #[test]
    fn marks_cover_every_partition_and_others_only_when_the_runs_are_too_many() {
        let covered = |marks: Marks| Vec::from_iter((0..12).filter(|&at| marks.touch(at..at + 1)));
        assert_eq!(covered(Marks::of([0, 1, 4, 9])), [0, 1, 4, 9]);
        assert_eq!(covered(Marks::of([0, 2, 4, 7])), [0, 2, 4, 5, 6, 7]);
        assert!(Marks::of([]).is_empty() && !Marks::of([0]).is_empty());
    }

    #[test]
    fn sparing_marks_take_turns_and_cover_nothing_that_is_served() {
        let covered = |turn| {
            let marks = Marks::sparing(&[0, 2, 4, 7, 8, 10], &[3, 4, 5, 9, 11], turn);
            Vec::from_iter((0..12).filter(|&at| marks.touch(at..at + 1)))
        };
        assert_eq!(covered(0), [0, 1, 2, 4, 7, 8]);
        assert_eq!(covered(1), [0, 1, 2, 7, 8, 10]);
        assert!(Marks::sparing(&[], &[1], 5).is_empty());
    }

    #[test]
    fn marks_that_cover_what_is_served_are_noticed() {
        crate::testing::assert_noticed("M15", sparing_marks_take_turns_and_cover_nothing_that_is_served);
    }

    #[test]
    fn vacating_falls_between_occupants() {
        tenure_host::os::block_on(async {
            let first = Serial::default().successor();
            let vacated = Serial::vacated(first.generation);
            assert!(Serial { count: u64::MAX, ..first } < vacated && vacated < vacated.successor());
        })
        .unwrap();
    }
}
