//! One partition in the pool: a small, self-contained, log-structured store that only its owner changes.
//!
//! ```text
//! seats ──> root ──> manifest ──> pages ──> records in older segments
//!             ├────> replay point ──> log segment ──> log segment ... end of an earlier run
//!             └────> first record of the last run ──> log segment ... tail marker
//! ```
//!
//! - `log` appends batches by CAS on the tail marker, and replays them for a new owner or a reader.
//! - `index` finds a key: the owner's tail first, then what it inherited, then the checkpoint's pages.
//! - `cycle` cleans segments and writes the next checkpoint.
//! - `space` claims and frees segments, and sweeps up orphans.
//! - `segments` reads and writes a segment's two copies.
//! - `copies` checks and repairs those.
//! - `authority` holds the seats, and changes owners.
//! - `salvage` gives up what no copy holds any more.
//! - `migrate` brings earlier formats to the present one.
//!
//! This crate does not order requests or cache values; `tenure-store` does. Its caller runs at most one
//! append at a time on a partition, and at most one cycle or handover.

mod authority;
mod background;
mod check;
mod copies;
mod cycle;
mod error;
mod expiry;
mod format;
mod geometry;
mod index;
mod log;
mod migrate;
mod paged;
mod partition;
mod prepare;
mod room;
mod salvage;
mod segments;
mod space;

pub use authority::{Intent, Offer, Offering, SeatState, read_seats};
pub use background::{Pacer, Timing};
pub use check::{Report, SpaceReport, check};
pub use copies::{
    Need, Progress, RepairError, Wholeness, cancel_repair, capacity_without_a_zone, declare_lost, drain,
    drain_together, exposed_bytes, give_up_last_writes, insist_on_room_after_moves, insist_on_room_at,
    is_dispensable, keep_orders, repair, replace_empty_disks, survey, zone_warning,
};
pub use cycle::Urgency;
pub use error::Error;
pub use expiry::{Overdue, Review};
pub use geometry::{KeyHash, Limits};
pub use index::{Clue, Footprint, Found, Holders, Listed, MOST_KEYS, Nominee, PinnedPage, QuickLookup};
pub use log::{BadCursor, Change, Changed, Changes, ChangesPage, Key, Reading, SavedBatch, Write};
pub use migrate::{Migrated, copy_indices, migrate, migrate_laggard};
pub use partition::{Partition, Site, Value};
pub use prepare::{format_member, found_member};
pub use salvage::{accept_loss, lacks_data, mend_values};
pub use segments::Counters;
pub use space::used_segments;
