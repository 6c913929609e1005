//! The front's end of its feeds. `tenure_orders::news` has the rule, and `news::tuning` keeps owners informed.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tenure_host::Signal;
use tenure_orders::news::Topic;
use tenure_orders::{NodeId, PartitionId};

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
    pub partition: PartitionId,
    /// Of its latest opening, until that ends. News under another is stale.
    pub id: Cell<Option<u64>>,
    pub state: Cell<State>,
    /// With how many clients want each.
    pub topics: RefCell<BTreeMap<Topic, u32>>,
    pub topic_bytes: Cell<usize>,
    /// Those whose counts the owner has not been sent.
    pub unsent: RefCell<BTreeSet<Topic>>,
    /// Counts the reasons to speak to the owner...
    pub wanted: Cell<u64>,
    /// ...and it has answered for this many, with no gap since.
    pub confirmed: Cell<u64>,
    /// For the task that tunes it.
    pub changed: Signal,
    pub has_confirmed: Signal,
}

impl Feed {
    /// Has the owner asked whether the feed is still open.
    pub fn check(&self) -> u64 {
        self.wanted.update(|wanted| wanted + 1);
        self.changed.notify();
        self.wanted.get()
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
