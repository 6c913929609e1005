//! What one worker knows of one memory node.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::rc::Rc;
use std::sync::Arc;

use tenure_host::{Instant, now};
use tenure_verbs::{Greeting, Link};

use crate::line::Line;
use crate::notes::PROBATION;
use crate::pool::{KEEPERS, LANES};
use crate::records::{Entry, Point};
use crate::{MemberId, PoolError, Refusal};

pub(crate) struct Member {
    pub id: MemberId,
    pub entry: RefCell<Entry>,
    /// The address that this worker was given for it, until the directory reports a move.
    pub address: RefCell<Arc<str>>,
    /// The links that have passed S15.
    pub admitted: Rc<Line>,
    /// A link for notes and the directory only. It needs no admission, which itself depends on them.
    pub side: Rc<Line>,
    pub greeted_at: Cell<Option<Instant>>,
    pub restarted_at: Cell<Option<Instant>>,
    history: RefCell<Option<History>>,
    /// Whether `history` was checked against every note seen so far.
    pub vouched: Cell<bool>,
    /// The note about this member that each keeper last showed.
    pub notes: [Cell<Option<Point>>; KEEPERS],
    /// A note from elsewhere that this worker has set against the member, as if it had seen that itself.
    pub hearsay: Cell<Option<Point>>,
    /// When this worker admitted the member's present run, if the notes did not know of that run.
    pub probation_began: Cell<Option<Instant>>,
    /// Set only inside `accept_loss`, which must reach the disk that everybody else refuses.
    pub excused: Cell<bool>,
}

/// A disk's history, up to the latest count that it has reported.
#[derive(Clone)]
pub(crate) struct History {
    pub incarnation: u32,
    pub greeting: Greeting,
}

impl History {
    pub fn of(link: &Link, incarnation: u32) -> History {
        History {
            incarnation,
            greeting: Greeting { synced_count: link.synced_count(), ..link.greeting().clone() },
        }
    }

    pub fn end(&self) -> Point {
        Point { incarnation: self.incarnation, boot: self.greeting.boot, count: self.greeting.synced_count }
    }

    /// Whether the disk owes nothing to a witness of `point`. An accepted loss cancels all earlier debts.
    pub fn covers(&self, point: Point) -> bool {
        let Point { incarnation, boot, count } = point;
        incarnation < self.incarnation
            || incarnation == self.incarnation && self.greeting.includes(tenure_verbs::Point { boot, count })
    }
}

impl Member {
    pub fn new(id: MemberId, entry: Entry) -> Member {
        Member {
            id,
            address: RefCell::new(entry.address.as_str().into()),
            entry: RefCell::new(entry),
            admitted: Rc::default(),
            side: Rc::default(),
            greeted_at: Cell::default(),
            restarted_at: Cell::default(),
            history: RefCell::default(),
            vouched: Cell::default(),
            notes: Default::default(),
            hearsay: Cell::default(),
            probation_began: Cell::default(),
            excused: Cell::default(),
        }
    }

    pub fn address(&self) -> Arc<str> {
        self.address.borrow().clone()
    }

    /// All that this worker has seen of the member's history.
    pub fn witnessed(&self) -> Option<History> {
        let mut history = self.history.borrow_mut();
        let greeting = &mut history.as_mut()?.greeting;
        self.admitted.for_each(|link| {
            if link.greeting().boot == greeting.boot {
                greeting.synced_count = greeting.synced_count.max(link.synced_count());
            }
        });
        history.clone()
    }

    /// A note of a run that this worker never met means that the member has restarted since, or that it is
    /// an old copy that was admitted for want of a witness. A fresh admission tells which.
    pub fn is_contradicted_by(&self, note: Point) -> bool {
        self.witnessed().is_some_and(|history| note.boot != history.greeting.boot && !history.covers(note))
    }

    /// When it last answered on an admitted link that is still open.
    pub fn last_answer(&self) -> Option<Instant> {
        (0..LANES).filter_map(|lane| Some(self.admitted.live(lane)?.answered_at())).max()
    }

    /// When its probation began, if that was lately and a keeper last showed a note of another run.
    pub fn unnoted_start(&self) -> Option<Instant> {
        let boot = self.witnessed()?.greeting.boot;
        let is_unnoted = self.notes.iter().filter_map(Cell::get).any(|note| note.boot != boot);
        self.probation_began.get().filter(|&since| is_unnoted && now() < since + PROBATION * 2)
    }

    pub fn vouch(&self, history: History) {
        self.history.replace(Some(history));
        self.vouched.set(true);
    }

    /// Stops all use of the member until it has been admitted afresh.
    pub fn doubt(&self) {
        self.vouched.set(false);
        self.admitted.for_each(Link::close);
    }

    pub fn unreachable(&self, cause: impl Display) -> PoolError {
        PoolError::Unreachable { member: self.id, address: self.address(), cause: cause.to_string().into() }
    }

    pub fn refused(&self, refusal: Refusal) -> PoolError {
        PoolError::Refused { member: self.id, address: self.address(), refusal }
    }
}
