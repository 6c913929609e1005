//! What a node's threads have in common.

mod glide_names;
mod servers;
pub mod slow_log;
mod sweepers;

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use tenure_control::{NodeId, PlannerHandle};
use tenure_host::Postbox;
use tenure_pool::Pool;
use tenure_scripts::Library;
use tenure_verbs::LoginDelays;

use self::glide_names::GlideNames;
use self::servers::Servers;
use self::slow_log::SlowLog;
use self::sweepers::Sweepers;
use crate::channel::fence::Fences;
use crate::config::Config;

pub(crate) struct Shared {
    pub config: Config,
    /// Drawn by the first thread to start, because randomness comes from a runtime.
    id: OnceLock<NodeId>,
    /// Of the pool that the first thread found. Addresses can change hands before the next one looks.
    pub pool_id: OnceLock<u128>,
    pub servers: Servers,
    /// As `servers`, but from when a partition begins to arrive.
    pub holders: Servers,
    pub fences: Fences,
    /// Partitions that its threads have lost without handing them over. See `worker::waking`.
    pub losses: AtomicU64,
    pub planner: PlannerHandle,
    /// The planning thread's frames, verbs, bytes in and bytes out.
    pub planner_traffic: [AtomicU64; 4],
    pub clients: AtomicUsize,
    pub scripts: Library,
    pub login_delays: LoginDelays,
    pub slow_log: SlowLog,
    pub glide_names: GlideNames,
    pub sweepers: Sweepers,
    pub handle: Handle,
    has_successor: AtomicBool,
    /// Threads that have not yet reached each stage of leaving.
    pub still_handing_over: AtomicUsize,
    pub still_needed: AtomicUsize,
    pub still_draining: AtomicUsize,
}

impl Shared {
    /// `leaves` has one postbox for each thread.
    pub fn new(config: Config, planner: PlannerHandle, leaves: Vec<Postbox<()>>) -> Shared {
        Shared {
            handle: Handle(leaves),
            has_successor: AtomicBool::new(false),
            id: OnceLock::new(),
            pool_id: OnceLock::new(),
            servers: Servers::default(),
            holders: Servers::default(),
            fences: Fences::default(),
            losses: AtomicU64::new(0),
            planner,
            scripts: Library::default(),
            planner_traffic: Default::default(),
            clients: AtomicUsize::new(0),
            login_delays: LoginDelays::default(),
            slow_log: SlowLog::default(),
            glide_names: GlideNames::default(),
            sweepers: Sweepers::default(),
            still_handing_over: AtomicUsize::new(config.threads),
            still_needed: AtomicUsize::new(config.threads),
            still_draining: AtomicUsize::new(config.threads),
            config,
        }
    }

    pub fn id(&self) -> NodeId {
        self.id.get().copied().unwrap_or_else(|| {
            let drawn = NodeId(tenure_host::random());
            *self.id.get_or_init(|| drawn)
        })
    }

    /// See `node::address_conflicts`.
    pub fn leave_to_successor(&self) {
        self.has_successor.store(true, Ordering::SeqCst);
        self.handle.leave();
    }

    pub fn has_successor(&self) -> bool {
        self.has_successor.load(Ordering::SeqCst)
    }
}

/// Asks a node to leave, from any thread.
#[derive(Clone)]
pub struct Handle(Vec<Postbox<()>>);

impl Handle {
    /// The node hands its partitions over, lets its clients move on, and then every thread's `run` returns.
    pub fn leave(&self) {
        self.0.iter().for_each(|postbox| postbox.send([()]));
    }
}

pub(crate) fn traffic_counts(pool: &Pool) -> [u64; 4] {
    let traffic = pool.traffic();
    [&traffic.round_trips, &traffic.verbs, &traffic.bytes_in, &traffic.bytes_out].map(|count| count.get())
}
