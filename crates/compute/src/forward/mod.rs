//! Forwarding: having another worker run an operation.
//!
//! It is one mechanism, the [`Channel`], with two transports: a mailbox to a sibling thread, and an
//! authenticated connection to another node. It serves a node's threads, the any-key port, the moments around
//! a move, and relays.

mod channel;
mod handshake;
mod message;
mod peer;
mod questions;
mod wire;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tenure_control::NodeId;
use tenure_host::{Stint, spawn};

pub use channel::{Channel, Requester};
pub use handshake::{examine as examine_peer, is_hello, leads_to_another_node};
pub use message::Message;
pub use peer::{admit as admit_peer, serve as serve_peer};

use crate::worker::{Letter, Worker};

pub struct Channels {
    /// By thread.
    siblings: Vec<Rc<Channel>>,
    /// Those that this worker dialled. One that has failed stays for a while, to pace redialling.
    peers: RefCell<BTreeMap<NodeId, Rc<Channel>>>,
    /// The store session of reads that are asked for several connections.
    pub shared_session: u64,
    /// One for all peers, so that a turn does not grow with the fleet.
    receiving: Stint,
}

impl Channels {
    pub fn new(threads: u16) -> Channels {
        Channels {
            siblings: (0..threads).map(|_| Rc::new(Channel::to_sibling())).collect(),
            peers: RefCell::default(),
            shared_session: tenure_host::random() as u64,
            receiving: Stint::default(),
        }
    }

    #[inline]
    pub fn sibling(&self, thread: u16) -> &Rc<Channel> {
        &self.siblings[usize::from(thread)]
    }

    pub fn has_failed(&self, node: NodeId) -> bool {
        self.peers.borrow().get(&node).is_some_and(|channel| !channel.is_open())
    }

    /// The channel to a node, dialled if need be. `None` just after one has failed.
    pub fn peer(&self, worker: &Rc<Worker>, node: NodeId) -> Option<Rc<Channel>> {
        if let Some(channel) = self.peers.borrow().get(&node) {
            return channel.is_open().then(|| channel.clone());
        }
        let address = worker.placement.view().node(node)?.address.clone();
        let channel = Rc::new(Channel::default());
        self.peers.borrow_mut().insert(node, channel.clone());
        let (worker, dialled) = (worker.clone(), channel.clone());
        spawn(async move {
            peer::dial(&worker, &dialled, node, &address).await;
            worker.channels.peers.borrow_mut().remove(&node);
            keep_watch(&worker);
        });
        Some(channel)
    }
}

pub fn start_sibling_channels(worker: &Rc<Worker>) {
    let from = worker.thread;
    for thread in (0..worker.channels.siblings.len() as u16).filter(|&thread| thread != from) {
        let channel = worker.channels.sibling(thread).clone();
        let postbox = worker.node.postboxes[usize::from(thread)].clone();
        spawn(async move {
            let mut batch = Vec::new();
            loop {
                channel.next_batch(&mut batch).await;
                postbox.send(batch.drain(..).map(|message| Letter::Forwarded { from, message }));
            }
        });
    }
}

/// Keeps channels open to a few nodes, because a connection that breaks is the quickest sign of a death.
pub fn keep_watch(worker: &Rc<Worker>) {
    if !worker.leaving.get() {
        for node in worker.control.watched() {
            worker.channels.peer(worker, node);
        }
    }
}
