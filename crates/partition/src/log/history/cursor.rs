//! A reader's place in a log, and the text that stands for it.
//!
//! The text names places in the pool, which an owner will read. So it is signed with the pool's hash key, and only what some
//! owner gave out is ever followed.

use data_encoding::HEXLOWER;
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::stamps::Stamp;
use crate::Partition;
use crate::format::place::StoredSegment;
use crate::format::root::LogPosition;

const VERSION: u8 = 1;
const CHECK_BYTES: usize = size_of::<U64>();

#[derive(Clone, Copy, Debug)]
pub(crate) struct LogCursor {
    pub position: LogPosition,
    /// The last one before it, if that is known and has not been deleted.
    pub(super) stamp: Option<Stamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadCursor {
    /// No owner in this pool gave it out.
    Invalid,
    OfAnotherPartition,
    /// S83: batches before it may have been given up.
    OfAnEarlierGeneration,
    /// This worker has yet to hear of that.
    OfALaterGeneration,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Stored {
    version: u8,
    partition: U16,
    pool_generation: U32,
    run: U64,
    segment: StoredSegment,
    offset: U32,
    /// Zeros for none.
    stamp: [u8; Stamp::BYTES],
    check: U64,
}

impl Partition {
    /// After all that is saved.
    pub(crate) fn cursor_at_end(&self) -> LogCursor {
        LogCursor { position: self.log.borrow().end, stamp: self.history.stamps.saved() }
    }

    pub(crate) fn cursor_text(&self, cursor: LogCursor) -> String {
        let LogPosition { run, segment, offset } = cursor.position;
        let mut stored = Stored {
            version: VERSION,
            partition: self.id.into(),
            pool_generation: self.segments().pool.generation().into(),
            run: run.into(),
            segment: segment.into(),
            offset: offset.into(),
            stamp: cursor.stamp.map(Stamp::encode).unwrap_or_default(),
            check: U64::ZERO,
        };
        stored.check = self.signature(&stored).into();
        HEXLOWER.encode(stored.as_bytes())
    }

    pub(super) fn parse_cursor(&self, text: &[u8]) -> Result<LogCursor, BadCursor> {
        let bytes = HEXLOWER.decode(text).map_err(|_| BadCursor::Invalid)?;
        let stored = Stored::read_from_bytes(&bytes).map_err(|_| BadCursor::Invalid)?;
        let generation = self.segments().pool.generation();
        if stored.version != VERSION || stored.check != self.signature(&stored) {
            Err(BadCursor::Invalid)
        } else if stored.partition != self.id {
            Err(BadCursor::OfAnotherPartition)
        } else if stored.pool_generation < generation {
            Err(BadCursor::OfAnEarlierGeneration)
        } else if stored.pool_generation > generation {
            Err(BadCursor::OfALaterGeneration)
        } else {
            let (run, segment, offset) = (stored.run.get(), stored.segment.into(), stored.offset.get());
            Ok(LogCursor {
                position: LogPosition { run, segment, offset },
                stamp: Stamp::decode(&stored.stamp),
            })
        }
    }

    fn signature(&self, stored: &Stored) -> u64 {
        self.site.hash(&stored.as_bytes()[..size_of::<Stored>() - CHECK_BYTES]).full
    }
}
