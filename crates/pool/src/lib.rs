//! The memory nodes as one pool.
//!
//! [`init()`] lays the pool out ([`Layout`]). A [`Pool`] is one thread's handle on it: it finds the members,
//! keeps links to them, and refuses any whose disk has lost what the cluster saw there (S15). [`Leases`]
//! are the authority that roots name (S12, S13). [`Pool::swap`] settles a CAS of unknown outcome (S3).
//!
//! S15 takes five modules. `admission` decides whether a member is used. It goes by what this worker has seen,
//! by the `notes` that any worker has left on other members, and by an `objection` on the disk itself.
//! `testimony` carries that knowledge from one owner of a partition to the next, and `loss` is the way out.

mod admission;
mod directory;
mod disk;
mod error;
mod init;
mod layout;
mod lease;
mod line;
mod loss;
mod member;
mod membership;
mod notes;
mod objection;
mod open;
mod options;
mod pool;
mod records;
mod swap;
mod testimony;

pub use error::{AdminError, PoolError, Refusal};
pub use init::init;
pub use layout::{CELL_BYTES, Layout, RESERVE_BYTES, ROOT_BYTES, SLOTS, STAMP_BYTES};
pub use lease::{CLOCK_RATE_TOLERANCE_PPM, Lease, LeaseId, Leases};
pub use loss::accept_loss;
pub use membership::{add_member, set_address};
pub use options::Options;
pub use pool::{Lane, Pool};
pub use records::{checksum, checksum_of, fresh_stamp};
pub use swap::Swapped;

/// Names a memory node for the life of the pool, whatever its address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MemberId(pub u16);

impl std::fmt::Display for MemberId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

pub type PartitionId = u16;

/// A partition's seats, or a segment's copies.
pub type Members = smallvec::SmallVec<[MemberId; 3]>;
