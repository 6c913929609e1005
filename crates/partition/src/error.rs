//! Why work on a partition stopped.

use std::fmt::Display;
use std::sync::Arc;

use tenure_pool::{MemberId, Members, PartitionId, PoolError};

use crate::format::place::Location;

/// Every error but [`Error::InDoubt`] means that the work had no effect on any key.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Pool(#[from] PoolError),
    /// Bytes failed validation. For the rightful owner that means damage; anyone else may simply be
    /// following pointers into space that has been reused (S5).
    #[error("partition {partition} is damaged: {what}")]
    Damaged {
        partition: PartitionId,
        what: Arc<str>,
        /// Where the missing or invalid bytes should be, if a pointer led to them.
        members: Members,
    },
    #[error("the pool is full")]
    Full,
    #[error("the partition has another owner")]
    Deposed,
    #[error("timed out waiting for {0}")]
    TimedOut(&'static str),
    #[error("ownership was lost while a write's outcome was unknown")]
    InDoubt,
}

impl Error {
    pub const NO_ROOM: Error =
        Error::TimedOut("the cleaner to make room; if this lasts, add two memory nodes");
    pub(crate) const SLOW_POOL: Error =
        Error::TimedOut("memory nodes, which have room but answer slowly; look at their links and disks");
    pub const ABANDONED: Error = Error::TimedOut("the partition to move");
    pub(crate) const LONG_TAIL: Error = Error::TimedOut("a checkpoint");

    /// S10: whether tombstones may go where a batch of puts has failed with this.
    pub fn is_lack_of_room(&self) -> bool {
        [Error::Full, Error::NO_ROOM, Error::LONG_TAIL].contains(self)
    }

    pub(crate) fn damaged(partition: PartitionId, what: impl Display) -> Error {
        Error::Damaged { partition, what: what.to_string().into(), members: Members::new() }
    }

    pub(crate) fn damaged_on(member: MemberId, partition: PartitionId, what: impl Display) -> Error {
        Error::Damaged { partition, what: what.to_string().into(), members: Members::from_slice(&[member]) }
    }

    pub(crate) fn damaged_at(partition: PartitionId, location: Location, what: &str) -> Error {
        let what = format!("{what} at {location} is invalid").into();
        Error::Damaged { partition, what, members: location.segment.members() }
    }
}

/// `Ok(None)` for damage, or for what lay only on memory nodes that have been declared lost.
pub(crate) fn if_readable<T>(outcome: Result<T, Error>) -> Result<Option<T>, Error> {
    match outcome {
        Err(Error::Damaged { .. }) => Ok(None),
        Err(Error::Pool(error)) if error.is_final() => Ok(None),
        outcome => outcome.map(Some),
    }
}
