//! What a node is given, and what it has in common with the others of its process.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use tenure_control::{NodeId, PlannerHandle};
use tenure_host::{Postbox, Stream};
use tenure_orders::Failure;
use tenure_orders::handshake::{self, Callee};
use tenure_pool::{ForkNews, Pool};
use tenure_scripts::Library;
use tenure_verbs::LoginDelays;

use crate::config::Config;

pub(crate) struct Setup {
    pub config: Config,
    pub id: NodeId,
    /// Its number in its process.
    pub thread: u16,
    pub process: Arc<Common>,
}

impl Setup {
    /// Connects to the node with this id, as a peer.
    pub async fn dial(&self, pool: &Pool, node: NodeId, address: &str) -> Result<Stream, Failure> {
        handshake::dial(address, self.config.peer_secrets(), callee(pool, node)).await
    }
}

pub(crate) fn callee(pool: &Pool, node: NodeId) -> Callee {
    Callee { pool: pool.layout().pool_id, node: tenure_orders::NodeId(node.0) }
}

/// To the nodes of a process.
pub(crate) struct Common {
    /// Drawn by the first node to start, because randomness comes from a runtime.
    id: OnceLock<u128>,
    /// Of the pool that the first node found. Addresses can change hands before the next one looks.
    pub pool_id: OnceLock<u128>,
    pub fork: ForkNews,
    pub planner: PlannerHandle,
    /// The planning thread's frames, verbs, bytes in and bytes out.
    pub planner_traffic: [AtomicU64; 4],
    pub scripts: Arc<Library>,
    pub login_delays: Arc<LoginDelays>,
    pub handle: Handle,
    has_successor: AtomicBool,
    running_nodes: AtomicUsize,
}

impl Common {
    /// `leaves` has one postbox for each node.
    pub fn new(planner: PlannerHandle, leaves: Vec<Postbox<()>>) -> Common {
        let (id, pool_id, planner_traffic, scripts, login_delays, has_successor) = Default::default();
        let (running_nodes, handle) = (AtomicUsize::new(leaves.len()), Handle(leaves));
        Common {
            id,
            pool_id,
            fork: ForkNews::default(),
            planner,
            planner_traffic,
            scripts,
            login_delays,
            handle,
            has_successor,
            running_nodes,
        }
    }

    pub fn id(&self) -> u128 {
        // The simulator may switch threads at a draw, so none is made within the lock.
        self.id.get().copied().unwrap_or_else(|| {
            let drawn = tenure_host::random();
            *self.id.get_or_init(|| drawn)
        })
    }

    /// See `address_conflicts`.
    pub fn leave_to_successor(&self) {
        self.has_successor.store(true, Ordering::SeqCst);
        self.handle.leave();
    }

    pub fn has_successor(&self) -> bool {
        self.has_successor.load(Ordering::SeqCst)
    }

    pub fn have_all_left(&self) -> bool {
        self.running_nodes.load(Ordering::SeqCst) == 0
    }

    pub fn note_node_left(&self) {
        if self.running_nodes.fetch_sub(1, Ordering::SeqCst) == 1 {
            self.planner.stop();
        }
    }
}

/// Asks the nodes of a process to leave, from any thread.
#[derive(Clone)]
pub struct Handle(Vec<Postbox<()>>);

impl Handle {
    /// Each hands its partitions over, lets its clients move on, and then its `run` returns.
    pub fn leave(&self) {
        self.0.iter().for_each(|postbox| postbox.send([()]));
    }
}

pub(crate) fn traffic_counts(pool: &Pool) -> [u64; 4] {
    let traffic = pool.traffic();
    [&traffic.round_trips, &traffic.verbs, &traffic.bytes_in, &traffic.bytes_out].map(|count| count.get())
}
