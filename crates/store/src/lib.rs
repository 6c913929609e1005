//! The partitions that one worker owns, as a linearizable store. It knows nothing of any client protocol.
//!
//! An [`Operation`] goes through these steps, of which a cached read needs only the second. The first and the
//! last reach the pool through `tenure_partition`.
//!
//! 1. It waits in line behind earlier operations on its keys, and for their values to load (`lines`, `loads`).
//! 2. It is executed against the newest state of those keys, pending writes included (`view`, `execute`).
//! 3. If it wrote, or saw a pending write, it joins the partition's next batch, and finishes when that is in
//!    the log (`staging`, `commit`). Several may be in flight (`flight`, `lateness`); writes to one key within a batch become one.
//!    Otherwise it finishes when the partition's seats have confirmed its owner (`confirmation`).
//!
//! Every operation has one budget of bytes and time (`meter`). One that uses more than a little of it takes the first two
//! steps in slices, between other work (`costly`, `attempt`, `gather`, `room`). So does one that must wait for earlier replies to leave
//! (`outlet`, `share`).
//!
//! Until its batch is sent an operation has had no effect, so it can be taken back and run again, held, or
//! refused (`holding`). While puts wait for room in the pool, deletes get batches of their own (`shortage`).
//!
//! Commits, cycles and handovers take turns by one state machine (`activity`).
//!
//! A write that names its sender leaves its reply in the same batch, and gets that if it is sent again (`receipts`).
//! An operation may also use the pages of the collections under its keys (`pages`).
//! An [`Observer`] hears of each key that is saved.

mod activity;
mod attempt;
mod batch;
mod budget;
mod clock;
mod commit;
mod confirmation;
mod costly;
mod execute;
mod expiry;
mod feed;
mod flight;
mod gather;
mod history;
mod holding;
mod intake;
mod job;
mod keys;
mod lateness;
mod later_times;
mod lines;
mod listing;
mod loads;
mod meter;
mod moves;
mod observer;
mod operation;
mod outlet;
mod ownership;
mod pages;
mod receipts;
mod room;
mod share;
mod shortage;
mod staging;
mod stats;
mod store;
mod tidying;
mod told_time;
mod upkeep;
mod versions;
mod view;

pub use clock::{Clock, Time};
pub use feed::FeedPage;
pub use keys::{Entry, Keys};
pub use meter::{BUDGET_BYTES, BUDGET_TIME};
pub use moves::{Giver, MoveError, PageRoom};
pub use observer::Observer;
pub use operation::{Access, Operation, Outcome, Refusal, ScanError};
pub use outlet::{FREE_REPLY_BYTES, Length, Outlet};
pub use receipts::{RECEIPT_LIFE, Receipt, Sending};
pub use share::{Share, Shares};
pub use stats::Stats;
pub use store::{Options, Standing, Store};
pub use tenure_cache::{Policy, prefetch};
pub use tenure_partition::{
    BadCursor, Change, Changed, Changes, ChangesPage, Limits, MOST_KEYS, Reading, SavedBatch, Value,
};
