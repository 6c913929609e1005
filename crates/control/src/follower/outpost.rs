//! Whether a worker's outpost can stand in for the keepers.
//!
//! Both sides of a split may reach an outpost. So it is not enough that the planner beats there: it must beat on a
//! keeper that this worker reaches too, or this side needs a planner of its own.

use std::cell::Cell;
use std::time::Duration;

use tenure_host::{Instant, now};

use crate::Seat;
use crate::board::cell::Mark;

/// Once the planner's beat has not shown at its outpost for this long, a worker beats and listens on the keepers.
const DOUBTED: Duration = Duration::from_millis(300);
/// The same if it has not shown on any keeper for this long...
const UNCONFIRMED: Duration = Duration::from_millis(700);
/// ...where it is looked for again after this long.
const CONFIRMATION: Duration = Duration::from_millis(300);
/// After this long a doubt it reads the plan there too. That costs them far more, and an election is over sooner.
const ABANDONED: Duration = Duration::from_millis(700);

/// The planner's latest beat in one place, and when one was last seen to follow another.
#[derive(Default)]
pub struct Pulse {
    mark: Cell<Mark>,
    heard_at: Cell<Option<Instant>>,
}

impl Pulse {
    /// True if the planner has beaten since the last look.
    pub fn observe(&self, planner: Seat, mark: Mark) -> bool {
        let last = self.mark.get();
        let is_first = last.generation != planner.generation;
        if mark.generation != planner.generation || !is_first && mark <= last {
            return false;
        }
        self.mark.set(mark);
        self.heard_at.set((!is_first).then(now));
        !is_first
    }

    fn was_heard_within(&self, span: Duration) -> bool {
        self.heard_at.get().is_some_and(|then| then.elapsed() < span)
    }
}

#[derive(Default)]
pub struct Trust {
    pub at_outpost: Pulse,
    pub on_keepers: Pulse,
    trusted_at: Cell<Instant>,
}

impl Trust {
    /// For a new seat, and so perhaps a new outpost.
    pub fn begin(&self) {
        self.at_outpost.heard_at.set(None);
        self.trusted_at.set(now() + DOUBTED);
    }

    /// Whether the outpost will do for now.
    pub fn review(&self) -> bool {
        let holds =
            self.at_outpost.was_heard_within(DOUBTED) && self.on_keepers.was_heard_within(UNCONFIRMED);
        if holds {
            self.trusted_at.set(now());
        }
        holds
    }

    pub fn needs_confirming(&self) -> bool {
        !self.on_keepers.was_heard_within(CONFIRMATION)
    }

    pub fn is_abandoned(&self) -> bool {
        now() >= self.trusted_at.get() + ABANDONED
    }
}
