//! What a node's threads have in common, and how they are handed out.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tenure_control::{NodeId, PlannerHandle, PlannerThread};
use tenure_host::{Mailbox, Postbox, next_tick, spawn};
use tenure_pool::Pool;
use tenure_scripts::Library;

use crate::guesses::Guesses;
use crate::routing::Servers;
use crate::slow_log::SlowLog;
use crate::worker::Letter;
use crate::{Config, Error, lifecycle};

pub(crate) struct Shared {
    pub config: Config,
    /// Drawn by the first thread to start, because randomness comes from a runtime.
    id: OnceLock<NodeId>,
    /// Of the pool that the first thread found. Addresses can change hands before the next one looks.
    pub pool_id: OnceLock<u128>,
    pub postboxes: Vec<Postbox<Letter>>,
    pub servers: Servers,
    pub planner: PlannerHandle,
    /// The planning thread's frames, verbs, bytes in and bytes out.
    pub planner_traffic: [AtomicU64; 4],
    pub clients: AtomicUsize,
    pub scripts: Library,
    pub guesses: Guesses,
    pub slow_log: SlowLog,
    handle: Handle,
    has_successor: AtomicBool,
    /// Threads that have not yet reached each stage of leaving.
    pub still_needed: AtomicUsize,
    pub still_draining: AtomicUsize,
}

impl Shared {
    pub fn id(&self) -> NodeId {
        self.id.get().copied().unwrap_or_else(|| {
            let drawn = NodeId(tenure_host::random());
            *self.id.get_or_init(|| drawn)
        })
    }

    /// See [`crate::namesakes`].
    pub fn leave_to_successor(&self) {
        self.has_successor.store(true, Ordering::SeqCst);
        self.handle.leave();
    }

    pub fn has_successor(&self) -> bool {
        self.has_successor.load(Ordering::SeqCst)
    }
}

/// A compute node that has not started.
pub struct Node {
    seeds: Vec<Seed>,
    planner: PlannerThread,
}

/// One worker, ready to be sent to its thread.
pub struct Seed {
    pub(crate) node: Arc<Shared>,
    pub(crate) thread: u16,
    pub(crate) letters: Mailbox<Letter>,
    pub(crate) leave: Mailbox<()>,
}

/// Asks a node to leave, from any thread.
#[derive(Clone)]
pub struct Handle(Vec<Postbox<()>>);

impl Node {
    /// `config.threads` must be from 1 to 1024.
    pub fn new(config: Config) -> Node {
        assert!((1..=1024).contains(&config.threads), "a node has from 1 to 1024 threads");
        let mailboxes: Vec<Mailbox<Letter>> = (0..config.threads).map(|_| Mailbox::default()).collect();
        let leaves: Vec<Mailbox<()>> = (0..config.threads).map(|_| Mailbox::default()).collect();
        let planner = PlannerThread::default();
        let node = Arc::new(Shared {
            handle: Handle(leaves.iter().map(Mailbox::postbox).collect()),
            has_successor: AtomicBool::new(false),
            id: OnceLock::new(),
            pool_id: OnceLock::new(),
            postboxes: mailboxes.iter().map(Mailbox::postbox).collect(),
            servers: Servers::default(),
            planner: planner.handle(),
            scripts: Library::default(),
            planner_traffic: Default::default(),
            clients: AtomicUsize::new(0),
            guesses: Guesses::default(),
            slow_log: SlowLog::default(),
            still_needed: AtomicUsize::new(config.threads),
            still_draining: AtomicUsize::new(config.threads),
            config,
        });
        let seed = |(thread, (letters, leave))| Seed { node: node.clone(), thread, letters, leave };
        Node { seeds: (0..).zip(mailboxes.into_iter().zip(leaves)).map(seed).collect(), planner }
    }

    pub fn handle(&self) -> Handle {
        self.seeds[0].node.handle.clone()
    }

    /// Every seed must be run, each on a runtime of its own.
    pub fn into_seeds(self) -> (Vec<Seed>, PlannerSeed) {
        let planner = PlannerSeed { node: self.seeds[0].node.clone(), thread: self.planner };
        (self.seeds, planner)
    }
}

/// The thread that plans if one of the node's workers is elected, so that planning delays no request.
pub struct PlannerSeed {
    node: Arc<Shared>,
    thread: PlannerThread,
}

impl PlannerSeed {
    /// Returns once the node has left.
    pub async fn run(self) {
        let config = &self.node.config;
        let open_pool = async || {
            let pool = Pool::open(&config.pool, &config.secrets).await?;
            spawn(count_traffic(self.node.clone(), pool.clone()));
            Ok(pool)
        };
        self.thread.run(open_pool).await;
    }
}

async fn count_traffic(node: Arc<Shared>, pool: Pool) {
    const PERIOD: Duration = Duration::from_millis(500);
    loop {
        next_tick(PERIOD).await;
        let counts = node.planner_traffic.iter().zip(traffic_counts(&pool));
        counts.for_each(|(shared, count)| shared.store(count, Ordering::Relaxed));
    }
}

pub(crate) fn traffic_counts(pool: &Pool) -> [u64; 4] {
    let traffic = pool.traffic();
    [&traffic.round_trips, &traffic.verbs, &traffic.bytes_in, &traffic.bytes_out].map(|count| count.get())
}

impl Seed {
    /// Serves until the node has left. After an error, end the whole node.
    pub async fn run(self) -> Result<(), Error> {
        lifecycle::run(self).await
    }
}

impl Handle {
    /// The node hands its partitions over, lets its clients move on, and then every [`Seed::run`] returns.
    pub fn leave(&self) {
        self.0.iter().for_each(|postbox| postbox.send([()]));
    }
}
