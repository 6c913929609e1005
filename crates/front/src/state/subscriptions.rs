//! Which clients have subscribed to what.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tenure_commands::Pattern;
use tenure_host::{Signal, TimeSlice};
use tenure_orders::news::{Kind, Topic};

use crate::client::{Connection, Ticket};

pub struct Subscription {
    pub connection: Rc<Connection>,
    /// It gets the messages that are heard after this [moment](Subscriptions::moment).
    pub made_at: u64,
    /// Its client has been answered, and counts on getting every message from then on.
    pub confirmed_at: OnceCell<u64>,
    /// S77: an owner had no room for it. Its requests need to know that even if it has ended.
    pub is_refused: Rc<Cell<bool>>,
    pub has_heard: Cell<bool>,
}

pub struct Audience {
    pub pattern: Option<Pattern>,
    /// By connection.
    pub subscriptions: RefCell<BTreeMap<u64, Subscription>>,
}

/// One connection's.
#[derive(Default)]
pub struct Topics {
    pub all: BTreeSet<Topic>,
    pub sharded: usize,
    /// Every request before this one has been answered, or changes subscriptions.
    pub in_order_below: Ticket,
}

impl Topics {
    /// As replies count them.
    pub fn count(&self, kind: Kind) -> usize {
        if kind == Kind::Shard { self.sharded } else { self.all.len() - self.sharded }
    }
}

#[derive(Default)]
pub struct Subscriptions {
    pub by_topic: RefCell<BTreeMap<Topic, Rc<Audience>>>,
    /// A connection stays here until it closes.
    pub by_connection: RefCell<BTreeMap<u64, Topics>>,
    /// How many topics every partition's feed has...
    pub everywhere: Cell<usize>,
    /// ...and how many may get events.
    pub for_events: Cell<usize>,
    /// S94: for all work that grows with the subscriptions.
    pub time_slice: Rc<TimeSlice>,
    /// Of messages that have been heard, and have yet to be given to their subscribers.
    pub undelivered_bytes: Cell<usize>,
    pub has_delivered: Signal,
    moments: Cell<u64>,
}

impl Subscriptions {
    /// Each is later than the last. News may wait for its turn, and concerns only the subscriptions that came before it.
    pub fn moment(&self) -> u64 {
        self.moments.replace(self.moments.get() + 1)
    }
}
