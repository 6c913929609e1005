//! Which clients have subscribed to what.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tenure_commands::Pattern;
use tenure_orders::news::{Kind, Topic};

use crate::client::Connection;

pub struct Subscription {
    pub connection: Rc<Connection>,
    /// Its client has been answered, and counts on getting every message from then on.
    pub is_confirmed: bool,
}

pub struct Audience {
    pub pattern: Option<Pattern>,
    /// By connection.
    pub subscriptions: BTreeMap<u64, Subscription>,
}

/// One connection's.
#[derive(Default)]
pub struct Topics {
    pub all: BTreeSet<Topic>,
    pub sharded: usize,
}

impl Topics {
    /// As replies count them.
    pub fn count(&self, kind: Kind) -> usize {
        if kind == Kind::Shard { self.sharded } else { self.all.len() - self.sharded }
    }
}

#[derive(Default)]
pub struct Subscriptions {
    pub by_topic: RefCell<BTreeMap<Topic, Audience>>,
    /// A connection stays here until it closes.
    pub by_connection: RefCell<BTreeMap<u64, Topics>>,
    /// How many topics every partition's feed has...
    pub everywhere: Cell<usize>,
    /// ...and how many may get events.
    pub for_events: Cell<usize>,
}
