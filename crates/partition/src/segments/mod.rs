//! Reading and writing inside segments. This is the one place that deals with a segment's two copies.

mod bad_copies;
mod folded;
mod read;
mod write;

use std::cell::Cell;
use std::time::Duration;

use tenure_pool::Pool;

use self::bad_copies::BadCopies;
pub(crate) use self::read::Checked;
pub(crate) use self::write::{Cursor, Piece, Writing, Written};
use crate::background::Background;
use crate::format::place::SegmentCopy;
use crate::geometry::Geometry;

pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Cumulative counts for one worker. A byte counts once, however many copies it has.
#[derive(Default)]
pub struct Counters {
    /// Records, footers and checkpoints; not the zeros of a free.
    pub bytes_written: Cell<u64>,
    pub survivor_bytes: Cell<u64>,
    /// Of the survivors, those that went to other memory nodes than they came from.
    pub relocated_bytes: Cell<u64>,
    /// Of the writes that were in flight when their owner and one of their copies failed together (C8).
    pub reappended_bytes: Cell<u64>,
    pub checkpoints: Cell<u64>,
    pub time_in_cycles: Cell<Duration>,
    /// Of batches, for their segments.
    pub time_awaiting_room: Cell<Duration>,
    pub segments_freed: Cell<u64>,
    pub cuts: Cell<u64>,
    /// Those that were acknowledged from side logs (C61).
    pub bridged_batches: Cell<u64>,
}

pub(crate) struct Segments {
    pub pool: Pool,
    pub geometry: Geometry,
    pub counters: Counters,
    /// Set by a check that reads everything twice. Then only a copy's health overrules the choice.
    pub prefers_second_copies: Cell<Option<bool>>,
    pub bad_copies: BadCopies,
    pub background: Background,
}

impl Segments {
    pub fn new(pool: Pool) -> Segments {
        let (counters, prefers_second_copies, bad_copies, background) = Default::default();
        Segments {
            geometry: Geometry::new(pool.layout()),
            pool,
            counters,
            prefers_second_copies,
            bad_copies,
            background,
        }
    }

    pub fn address(&self, copy: SegmentCopy, offset: usize) -> u64 {
        assert!(
            !copy.is_folded(),
            "C21: a folded copy is found only through its binder, and is never written to"
        );
        self.pool.segment_address(copy.member, copy.index) + offset as u64
    }
}
