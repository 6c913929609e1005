//! A front's channels to other nodes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use tenure_host::{Signal, TimeSlice};
use tenure_orders::NodeId;

use super::Front;
use super::placement::Placement;
use crate::channel::Channel;

pub struct Channels {
    /// Those that this front dialled. One that has failed stays for a while, to pace redialling.
    peers: RefCell<BTreeMap<NodeId, Rc<Channel>>>,
    to_dial: RefCell<VecDeque<Dial>>,
    dial_wanted: Signal,
    /// What other nodes know this front by, and how many channels it has opened to them.
    name: u128,
    opened: Cell<u64>,
    /// The store session of reads that are asked for several connections.
    pub shared_session: u64,
    /// One for all peers, so that a turn does not grow with the fleet.
    pub receiving: TimeSlice,
}

impl Channels {
    pub fn new() -> Channels {
        Channels {
            peers: RefCell::default(),
            to_dial: RefCell::default(),
            dial_wanted: Signal::default(),
            name: tenure_host::random(),
            opened: Cell::new(0),
            shared_session: tenure_host::random() as u64,
            receiving: TimeSlice::default(),
        }
    }

    pub fn peers(&self) -> Vec<Rc<Channel>> {
        self.peers.borrow().values().cloned().collect()
    }

    pub fn count(&self) -> usize {
        self.peers.borrow().len()
    }

    pub fn has_failed(&self, node: NodeId) -> bool {
        self.peers.borrow().get(&node).is_some_and(|channel| !channel.is_open())
    }

    /// The channel to a node, dialled if need be. `None` just after one has failed.
    pub fn peer(&self, node: NodeId, placement: &Placement) -> Option<Rc<Channel>> {
        if let Some(channel) = self.peers.borrow().get(&node) {
            return channel.is_open().then(|| channel.clone());
        }
        let address = placement.routes().node(node)?.address.clone();
        self.opened.update(|opened| opened + 1);
        let channel = Rc::new(Channel::new(self.name, self.opened.get()));
        self.peers.borrow_mut().insert(node, channel.clone());
        self.to_dial.borrow_mut().push_back(Dial { node, address, channel: channel.clone() });
        self.dial_wanted.notify();
        Some(channel)
    }

    pub async fn next_to_dial(&self) -> Dial {
        loop {
            if let Some(dial) = self.to_dial.borrow_mut().pop_front() {
                return dial;
            }
            self.dial_wanted.notified().await;
        }
    }

    /// Lets the node be dialled again.
    pub fn forget(&self, node: NodeId) {
        self.peers.borrow_mut().remove(&node);
    }
}

impl Front {
    /// What owners know it by.
    pub fn name(&self) -> u128 {
        self.channels.name
    }
}

/// A channel that has no connection yet.
pub struct Dial {
    pub node: NodeId,
    pub address: String,
    pub channel: Rc<Channel>,
}
