//! The log as a history, which readers follow from a [`cursor`]. `docs/internals/history.md` has the rules.
//!
//! - [`stamps`] puts the time in the log (H2).
//! - [`trail`] remembers the segments that readers have yet to pass, and [`holds`] keeps those from being freed (H3).
//! - [`trace`] finds the way from a cursor that lies before the trail, as it does for a new owner.
//! - [`read`] hands out the batches (H1).
//! - [`merging`] keeps a bridge from hiding a state (H21).

mod cursor;
mod holds;
mod merging;
mod read;
mod stamps;
mod trace;
mod trail;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, now};

pub use self::cursor::BadCursor;
pub(crate) use self::cursor::LogCursor;
pub(super) use self::merging::merge;
pub use self::read::{Change, Changed, Changes, ChangesPage, Reading, SavedBatch};
use self::stamps::Stamps;
pub(super) use self::stamps::is_stamp;
use self::trail::Trail;
use crate::space::Withheld;
use crate::{Partition, Site};

/// A reader that has not asked for this long has gone.
const LONGEST_SILENCE: Duration = Duration::from_secs(300);
/// A reader that is at work asks within this time, also of a new owner.
const GRACE: Duration = Duration::from_secs(5);

/// What one worker knows of its readers.
#[derive(Default)]
pub(crate) struct Readership {
    asked_at: Cell<Option<Instant>>,
    /// H12: a partition has come with a stamp, so its readers are on their way.
    expected_until: Cell<Option<Instant>>,
    partitions: Cell<usize>,
    /// The dead segments that holds keep.
    withheld: Cell<usize>,
}

impl Readership {
    #[inline]
    fn has_readers(&self) -> bool {
        self.asked_at.get().is_some_and(|at| at.elapsed() < LONGEST_SILENCE)
            || self.expected_until.get().is_some_and(|until| now() < until)
    }
}

/// Of one partition, for one stay.
pub(crate) struct History {
    readership: Rc<Readership>,
    stamps: Stamps,
    trail: RefCell<Trail>,
    /// Until then, readers are expected whose cursors may be anywhere.
    grace_until: Cell<Option<Instant>>,
    /// H23: one of them has come, and has a hold of its own.
    has_been_read: Cell<bool>,
    /// Its part of [`Readership::withheld`].
    withheld: Cell<usize>,
    /// The same, by member.
    withheld_on: RefCell<Vec<Withheld>>,
}

impl History {
    /// `last_epoch` is that of the root which the owner has adopted.
    pub fn new(site: &Site, last_epoch: u32) -> History {
        let readership = site.readership.clone();
        readership.partitions.update(|partitions| partitions + 1);
        History {
            readership,
            stamps: Stamps::after(last_epoch),
            trail: RefCell::default(),
            grace_until: Cell::new(None),
            has_been_read: Cell::new(false),
            withheld: Cell::new(0),
            withheld_on: RefCell::default(),
        }
    }

    #[inline]
    fn is_in_grace(&self) -> bool {
        self.grace_until.get().is_some_and(|until| now() < until)
    }
}

impl Partition {
    /// For a new owner, once it has settled the log, and before it frees anything.
    pub(crate) fn expect_readers(&self) {
        let (readership, until) = (&self.history.readership, Some(now() + GRACE));
        if self.has_stamp_since_checkpoint() {
            readership.expected_until.set(until);
        }
        if readership.has_readers() {
            self.history.grace_until.set(until);
        }
    }
}

impl Drop for History {
    fn drop(&mut self) {
        self.readership.partitions.update(|partitions| partitions - 1);
        self.readership.withheld.update(|withheld| withheld - self.withheld.get());
    }
}
