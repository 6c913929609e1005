//! Packing a cycle's records into segments before those are claimed, so that it can ask for exactly as
//! many as it needs.

use bytes::BytesMut;
use tenure_pool::PartitionId;

use crate::format::header::HEADER_BYTES;
use crate::format::place::Place;
use crate::format::record::{self, MARKER_BYTES, Marker};
use crate::segments::{Cursor, Piece};

/// What goes into one segment.
struct Run {
    offset: usize,
    bytes: BytesMut,
    /// Where each record starts in `bytes`.
    starts: Vec<usize>,
}

pub(super) struct Spool {
    segment_bytes: usize,
    /// A segment that an earlier cycle left room in. The first run goes there.
    open: Option<Cursor>,
    runs: Vec<Run>,
}

impl Spool {
    pub fn new(segment_bytes: usize, open: Option<Cursor>) -> Spool {
        Spool { segment_bytes, open, runs: Vec::new() }
    }

    /// Makes room for a record of `length`, which the caller then appends to the returned buffer, valid at
    /// [`Place::NOWHERE`]. Also returns the number of its run and its offset.
    pub fn place(&mut self, length: usize) -> (usize, usize, &mut BytesMut) {
        let fits = |offset: usize| offset + length + MARKER_BYTES <= self.segment_bytes;
        assert!(fits(HEADER_BYTES), "a record fits an empty segment");
        if !self.runs.last().is_some_and(|run| fits(run.offset + run.bytes.len())) {
            if self.runs.is_empty() {
                self.open = self.open.filter(|open| fits(open.offset));
            }
            let offset = self.open.filter(|_| self.runs.is_empty()).map_or(HEADER_BYTES, |open| open.offset);
            let bytes = BytesMut::with_capacity(self.segment_bytes - offset);
            self.runs.push(Run { offset, bytes, starts: Vec::new() });
        }
        let number = self.runs.len() - 1;
        let run = &mut self.runs[number];
        run.starts.push(run.bytes.len());
        (number, run.offset + run.bytes.len(), &mut run.bytes)
    }

    /// The bytes of a record that was placed earlier, to be overwritten by one of the same length.
    pub fn rewrite(&mut self, run: usize, offset: usize, record: &[u8]) {
        let run = &mut self.runs[run];
        run.bytes[offset - run.offset..][..record.len()].copy_from_slice(record);
    }

    /// The earlier cycle's segment, if the first run goes there or there is no run.
    pub fn open(&self) -> Option<Cursor> {
        self.open
    }

    pub fn new_segments(&self) -> usize {
        self.runs.len().saturating_sub(self.open.is_some().into())
    }

    /// Where each run goes, given the claims for [`Spool::new_segments`].
    pub fn destinations(&self, claimed: impl Iterator<Item = Cursor>) -> Vec<Cursor> {
        self.open.into_iter().chain(claimed).take(self.runs.len()).collect()
    }

    /// Appends the writes to `pieces`, and returns where the next cycle can go on.
    pub fn finish(
        self,
        partition: PartitionId,
        epoch: u32,
        destinations: &[Cursor],
        pieces: &mut Vec<Piece>,
    ) -> Option<Cursor> {
        let mut end = self.open;
        for (mut run, &at) in self.runs.into_iter().zip(destinations) {
            for start in run.starts {
                let place = Place::new(partition, at.segment, at.offset + start);
                record::relocate(&mut run.bytes[start..], Place::NOWHERE, place);
            }
            end = Some(at.advance(partition, Marker::fresh(epoch, 0), &mut run.bytes));
            pieces.push(Piece { at, bytes: run.bytes.freeze() });
        }
        end
    }
}
