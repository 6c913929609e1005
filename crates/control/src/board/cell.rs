//! The stored form of a board cell.
//!
//! ```text
//! stamp 16 | checksum 4 | format 1 | report length 1 | generation 8 | beat 4 | report | zeros
//! ```

use bytes::Bytes;
use tenure_pool::{CELL_BYTES, checksum, fresh_stamp};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::Report;

const FORMAT: u8 = 1;
const CHECKSUM: std::ops::Range<usize> = 16..20;
pub const REPORT_BYTES: usize = CELL_BYTES as usize - size_of::<Header>();

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    stamp: [u8; 16],
    /// Of all that follows, to the end of the report.
    checksum: U32,
    format: u8,
    /// Zero in a free cell.
    report_length: u8,
    generation: U64,
    beat: U32,
}

/// Orders the copies of one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    /// A count of occupants, then 32 bits that tell rival claimants apart.
    pub generation: u64,
    pub beat: u32,
}

impl Mark {
    /// The first mark of the next occupant.
    pub fn successor(self) -> Mark {
        let count = (self.generation >> 32).wrapping_add(1);
        Mark { generation: count << 32 | tenure_host::random_below(1 << 31), beat: 0 }
    }

    /// Later than every mark of that occupant, and earlier than any of the next.
    pub fn vacated(generation: u64) -> Mark {
        Mark { generation: generation.wrapping_add(1), beat: 0 }
    }
}

/// A cell that is blank, damaged or of an unknown format counts as free, with the least mark.
#[derive(Clone)]
pub struct BoardCell {
    bytes: Bytes,
    mark: Mark,
    report_length: usize,
}

impl BoardCell {
    pub fn new(bytes: Bytes) -> BoardCell {
        let valid = Header::ref_from_prefix(&bytes).ok().and_then(|(header, _)| {
            let length = usize::from(header.report_length);
            let covered = bytes.get(CHECKSUM.end..size_of::<Header>() + length)?;
            let mark = Mark { generation: header.generation.get(), beat: header.beat.get() };
            (header.format == FORMAT && header.checksum == checksum(covered) as u32).then_some((mark, length))
        });
        let (mark, report_length) = valid.unwrap_or_default();
        BoardCell { bytes, mark, report_length }
    }

    pub fn encode(mark: Mark, report: Option<&Report>) -> BoardCell {
        let report = report.map(Report::encode).unwrap_or_default();
        let header = Header {
            stamp: fresh_stamp(),
            checksum: U32::ZERO,
            format: FORMAT,
            report_length: report.len() as u8,
            generation: mark.generation.into(),
            beat: mark.beat.into(),
        };
        let mut bytes = [header.as_bytes(), &report].concat();
        let sum = checksum(&bytes[CHECKSUM.end..]) as u32;
        bytes[CHECKSUM].copy_from_slice(&sum.to_le_bytes());
        BoardCell { bytes: bytes.into(), mark, report_length: report.len() }
    }

    /// May leave out trailing zeros.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn mark(&self) -> Mark {
        self.mark
    }

    pub fn is_free(&self) -> bool {
        self.report_length == 0
    }

    pub fn report(&self) -> Option<Report> {
        Report::decode(self.bytes.get(size_of::<Header>()..)?.get(..self.report_length)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::board::report::tests::largest_report;

    #[test]
    fn a_cell_reads_back_and_any_flipped_bit_frees_it() {
        tenure_host::os::block_on(async {
            let mut report = largest_report();
            report.busiest.clear();
            let mark = Mark { generation: 9 << 32, beat: 4 };
            let bytes = BoardCell::encode(mark, Some(&report)).bytes().clone();
            let cell = BoardCell::new(bytes.clone());
            assert_eq!((cell.mark(), cell.report()), (mark, Some(report)));
            for bit in CHECKSUM.start * 8..bytes.len() * 8 {
                let mut damaged = bytes.to_vec();
                damaged[bit / 8] ^= 1 << (bit % 8);
                let cell = BoardCell::new(damaged.into());
                assert!(cell.is_free() && cell.mark() == Mark::default() && cell.report().is_none());
            }
        })
        .unwrap();
    }

    #[test]
    fn vacating_falls_between_occupants() {
        tenure_host::os::block_on(async {
            let first = Mark::default().successor();
            let vacated = Mark::vacated(first.generation);
            assert!(Mark { beat: u32::MAX, ..first } < vacated && vacated < vacated.successor());
        })
        .unwrap();
    }
}
