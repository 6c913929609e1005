//! What one worker knows of one memory node.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::rc::Rc;
use std::sync::Arc;

use tenure_host::Instant;
use tenure_verbs::{Link, Point};

use crate::fork::Moves;
use crate::line::Line;
use crate::pool::LANES;
use crate::records::{Entry, Stage};
use crate::slowest::Slowest;
use crate::witness::Witness;
use crate::{MemberId, PoolError, Refusal, STAMP_BYTES};

pub(crate) struct Member {
    pub id: MemberId,
    pub entry: RefCell<Entry>,
    /// The address that this worker was given for it, until the directory reports a move.
    pub address: RefCell<Arc<str>>,
    pub moves: RefCell<Moves>,
    /// C26: an address for it that has never been seen to lead to the same process as the directory's.
    pub unproven_alias: RefCell<Option<Arc<str>>>,
    /// Where it was looked for when this worker started.
    pub first_address: RefCell<Option<Arc<str>>>,
    /// That was not among the given addresses.
    pub was_unnamed: Cell<bool>,
    /// C43: the operator of this command has said where its disk is.
    pub is_declared: Cell<bool>,
    /// The links to the right disk.
    pub admitted: Rc<Line>,
    /// A link for notes and the directory only. It needs no admission, which itself depends on them.
    pub side: Rc<Line>,
    /// The boot that was admitted last, until it is doubted.
    pub boot: Cell<Option<u128>>,
    /// C50: the kernel that it ran on when it was last admitted.
    pub machine: Cell<Option<u128>>,
    pub superblock_stamp: Cell<[u8; STAMP_BYTES as usize]>,
    pub seat_pages: RefCell<Vec<u32>>,
    /// When it was last tried.
    pub is_port_closed: Cell<bool>,
    /// C25: it is in another zone than this worker.
    pub is_far: Cell<bool>,
    pub is_lagging: Cell<bool>,
    pub is_slow: Cell<bool>,
    /// When it was last found to have kept its request link waiting.
    pub overdue_at: Cell<Instant>,
    pub is_being_tested: Cell<bool>,
    /// In those tests.
    pub slowest_sync: Cell<Slowest>,
    /// While it lags: since when it has owed a sync.
    pub syncing_since: Cell<Option<Instant>>,
    pub witness: Witness,
    /// C40: how far it had come when this worker last lost it.
    pub tallied: Cell<Point>,
    /// Set only inside `accept_loss`, which must reach the disk that everybody else refuses.
    pub excused: Cell<bool>,
    /// Set only inside a migration, which checks the history of one boot and so may use no other.
    pub only_boot: Cell<Option<u128>>,
    /// Set only inside a migration that does without this member, whose disk is empty.
    pub is_given_up: Cell<bool>,
}

impl Member {
    pub fn new(id: MemberId, entry: Entry) -> Member {
        Member {
            id,
            address: RefCell::new(entry.address.as_str().into()),
            entry: RefCell::new(entry),
            moves: RefCell::default(),
            unproven_alias: RefCell::default(),
            first_address: RefCell::default(),
            was_unnamed: Cell::default(),
            is_declared: Cell::default(),
            admitted: Rc::default(),
            side: Rc::default(),
            boot: Cell::default(),
            machine: Cell::default(),
            superblock_stamp: Cell::default(),
            seat_pages: RefCell::default(),
            is_port_closed: Cell::default(),
            is_far: Cell::default(),
            is_lagging: Cell::default(),
            is_slow: Cell::default(),
            overdue_at: Cell::default(),
            is_being_tested: Cell::default(),
            slowest_sync: Cell::default(),
            syncing_since: Cell::default(),
            witness: Witness::default(),
            tallied: Cell::default(),
            excused: Cell::default(),
            only_boot: Cell::default(),
            is_given_up: Cell::default(),
        }
    }

    pub fn address(&self) -> Arc<str> {
        self.address.borrow().clone()
    }

    /// Looks for it at `address` from now on. A copy of its disk may still answer at the earlier one.
    pub fn relocate(&self, address: &str) {
        if *self.address.replace(address.into()) != *address {
            self.doubt();
            self.side.for_each(Link::close);
        }
    }

    /// For a link that took time to make.
    pub fn insist_on_address(&self, address: &str) -> Result<(), PoolError> {
        if *self.address() == *address { Ok(()) } else { Err(self.unreachable("it has just moved")) }
    }

    #[inline]
    pub fn is_lost(&self) -> bool {
        self.entry.borrow().stage == Stage::Lost
    }

    /// When it last answered on an admitted link that is still open.
    pub fn last_answer(&self) -> Option<Instant> {
        (0..LANES).filter_map(|lane| Some(self.admitted.live(lane)?.answered_at())).max()
    }

    /// Stops all use of the member until it has been admitted afresh.
    pub fn doubt(&self) {
        self.boot.set(None);
        self.admitted.for_each(Link::close);
    }

    pub fn unreachable(&self, cause: impl Display) -> PoolError {
        PoolError::Unreachable { member: self.id, address: self.address(), cause: cause.to_string().into() }
    }

    pub fn refused(&self, refusal: Refusal) -> PoolError {
        PoolError::Refused { member: self.id, address: self.address(), refusal }
    }
}
