//! The memory nodes as one pool.
//!
//! [`init()`] lays the pool out ([`Layout`]). A [`Pool`] is one thread's handle on it: it finds the members,
//! keeps links to them, and knows which to avoid ([`Health`]). [`Leases`] are the authority that seats name (C12).
//! [`Pool::swap`] settles a CAS of unknown outcome (S3).

mod admission;
mod alias;
mod by_member;
mod dealing;
mod departure;
mod directory;
mod disk;
mod domains;
mod error;
mod fork;
mod generation;
mod gossip;
mod health;
mod init;
mod layout;
mod lease;
mod level;
mod line;
mod loss;
mod member;
mod membership;
mod migration;
mod name;
mod nearness;
mod notice;
mod open;
mod options;
mod order;
mod orders;
mod placement;
mod pool;
mod ranking;
mod records;
mod rejoining;
mod seat_table;
mod sides;
mod slowest;
mod spelling;
mod swap;
mod waits;
mod witness;

pub use dealing::deal_seats;
pub use departure::{
    begin_leaving, cancel_leaving, declare_absent, declare_lost, finish_leaving, mend_records,
    spread_directory,
};
pub use domains::Sharing;
pub use error::{AdminError, PoolError, Refusal};
pub use fork::ForkNews;
pub use health::{Choice, Health, SECOND_CHOICE_AFTER};
pub use init::init;
pub use layout::{CELL_BYTES, Layout, RESERVE_BYTES, SLOTS, STAMP_BYTES};
pub use lease::{Lease, LeaseId, Leases, Moment};
pub use level::{Level, OLDEST_LEVEL, newest_level};
pub use loss::{MOST_LOSSES, accept_loss};
pub use membership::{add_member, set_address};
pub use migration::{Migration, MigrationOptions, Phase, lift};
pub use name::{PoolName, Wanted};
pub use options::Options;
pub use orders::Orders;
pub use pool::{Lane, Pool};
pub use ranking::Drawbacks;
pub use records::{checksum, checksum_of, fresh_stamp};
pub use rejoining::{Returner, Summoned};
pub use seat_table::SEAT_BYTES;
pub use swap::Swapped;
pub use waits::Waits;

/// Names a memory node for as long as it is in the pool, whatever its address.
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
