//! The front's end of its feeds. `tenure_orders::news` has the rule, and `news::tuning` keeps owners informed.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use tenure_host::{Chores, Instant, Signal, now};
use tenure_orders::news::Topic;
use tenure_orders::{NodeId, PartitionId};

use super::Front;

pub type Feeds = RefCell<BTreeMap<PartitionId, Rc<Feed>>>;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum State {
    #[default]
    Closed,
    /// The owner of this epoch has told all that it had.
    HandedOver(u32),
    /// `node` is `None` for this node's own owner.
    Open { node: Option<NodeId>, epoch: u32 },
}

#[derive(Default)]
pub struct Feed {
    pub front: Weak<Front>,
    pub partition: PartitionId,
    /// Of its latest opening, until that ends. News under another is stale.
    pub id: Cell<Option<u64>>,
    pub state: Cell<State>,
    /// With how many clients want each.
    pub topics: RefCell<BTreeMap<Topic, u32>>,
    pub topic_bytes: Cell<usize>,
    /// Those whose counts the owner has not been sent.
    pub unsent: RefCell<BTreeSet<Topic>>,
    /// Those that the owner is being told to drop. A gap follows their last messages, so a new subscriber must get none.
    pub dropping: RefCell<Rc<BTreeSet<Topic>>>,
    /// Counts the reasons to speak to the owner...
    pub wanted: Cell<u64>,
    /// ...and it has answered for this many, with no gap since.
    pub confirmed: Cell<u64>,
    /// S75: the latest reason that needs its partition to answer a read first, until it has.
    pub doubted: Cell<Option<u64>>,
    /// When its partition was last found out of reach.
    pub out_of_reach_at: Cell<Instant>,
    /// S77: awaited keys that the owner had no room for, and is to be offered again.
    pub refused_keys: RefCell<BTreeSet<Topic>>,
    /// S94: its messages and gaps that subscribers have yet to be told of.
    pub chores: Rc<Chores>,
    /// For the task that tunes it.
    pub changed: Signal,
    /// Also notified of an outage.
    pub has_confirmed: Signal,
}

impl Feed {
    pub fn front(&self) -> Rc<Front> {
        self.front.upgrade().expect("the front's own tasks keep it")
    }

    /// Has the owner asked whether the feed is still open.
    pub fn check(&self) -> u64 {
        self.wanted.update(|wanted| wanted + 1);
        self.changed.notify();
        self.wanted.get()
    }

    /// The same, once it has shown that it is still the owner.
    pub fn doubt(&self) -> u64 {
        self.doubted.set(Some(self.check()));
        self.wanted.get()
    }

    pub fn note_outage(&self) {
        self.out_of_reach_at.set(now());
        self.has_confirmed.notify();
    }

    pub fn set(&self, topic: &Topic, clients: u32) -> u64 {
        let topics = &mut *self.topics.borrow_mut();
        let before = if clients == 0 { topics.remove(topic) } else { topics.insert(topic.clone(), clients) };
        let [had, has] = [before.is_some(), clients > 0].map(|is| usize::from(is) * topic.bytes());
        self.topic_bytes.update(|bytes| bytes + has - had);
        self.unsent.borrow_mut().insert(topic.clone());
        self.check()
    }
}
