//! Which clients have subscribed to what.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use tenure_commands::Pattern;
use tenure_host::{Signal, TimeSlice};
use tenure_orders::PartitionId;
use tenure_orders::news::{Kind, Topic};
use tenure_resp::Protocol;
use tenure_users::Rights;

use crate::client::{Connection, Ticket};

/// A request that starts or ends subscriptions. S136: those of a connection are **settled** in order, each as a whole.
#[derive(Default)]
pub struct Change {
    pub is_start: bool,
    /// These two are for its messages, since later requests may change the connection's.
    pub protocol: Protocol,
    pub restrictions: Option<Arc<Rights>>,
    /// For a start, its error or the moment from which its client counts on every message.
    pub outcome: OnceCell<Result<u64, Bytes>>,
    /// They leave with its reply: behind a start's, and ahead of an end's.
    pub messages: RefCell<BytesMut>,
    pub is_settled: Cell<bool>,
    pub has_settled: Signal,
}

impl Change {
    pub async fn settled(&self) {
        self.has_settled.until(|| self.is_settled.get()).await;
    }
}

/// It lasts while it is on or has changes.
pub struct Subscription {
    pub connection: Rc<Connection>,
    /// It gets the messages that are heard after this [moment](Subscriptions::moment).
    pub made_at: u64,
    /// While it is on, the [outcome](Change::outcome) of its start.
    pub on_since: Option<u64>,
    /// Those that have yet to be settled.
    pub changes: VecDeque<Rc<Change>>,
    /// Where its messages from before its confirmation came from.
    pub heard_early: RefCell<BTreeSet<PartitionId>>,
    /// S135: it may have missed a message. So it gets no more, its end is not confirmed, and its connection is ending.
    pub has_gap: Cell<bool>,
}

impl Subscription {
    pub fn was_confirmed_before(&self, moment: u64) -> bool {
        let unsettled = self.changes.iter().filter_map(|change| change.outcome.get()?.as_ref().ok());
        self.on_since.iter().chain(unsettled).any(|&at| at < moment)
    }

    /// The one that is to turn it on or off.
    pub fn next_change(&self) -> Option<&Rc<Change>> {
        self.changes.iter().find(|change| change.is_start != self.on_since.is_some())
    }
}

pub struct Audience {
    pub pattern: Option<Pattern>,
    /// By connection.
    pub subscriptions: RefCell<BTreeMap<u64, Subscription>>,
}

/// One connection's.
#[derive(Default)]
pub struct Topics {
    /// As they will be if none of its changes is refused.
    pub all: BTreeSet<Topic>,
    pub latest_change: Option<Rc<Change>>,
    counts: [usize; 2],
    /// Every request before this one has been answered, or changes subscriptions.
    pub in_order_below: Ticket,
}

impl Topics {
    /// Of those that are on. Replies count sharded channels apart.
    pub fn count(&mut self, kind: Kind) -> &mut usize {
        &mut self.counts[usize::from(kind == Kind::Shard)]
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
