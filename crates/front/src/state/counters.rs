//! One front's counts of events, which `metrics` reads.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use tenure_host::{Instant, Signal};
use tenure_orders::NodeId;

#[derive(Default)]
pub struct Counter(Cell<u64>);

impl Counter {
    #[inline]
    pub fn add(&self) {
        self.0.set(self.0.get() + 1);
    }

    #[inline]
    pub fn add_bytes(&self, bytes: usize) {
        self.0.set(self.0.get() + bytes as u64);
    }

    pub fn get(&self) -> u64 {
        self.0.get()
    }
}

/// One front's. What each counts is said where it is read.
#[derive(Default)]
pub struct Counters {
    pub connections: Counter,
    pub rejected_connections: Counter,
    pub abandoned_connections: Counter,
    pub shed_connections: Counter,
    pub subscriber_gaps: Counter,
    pub failed_logins: Counter,
    pub login_timeouts: Counter,
    pub denied_commands: Counter,
    pub cluster: Totals,
    pub commands: Counter,
    pub request_bytes: Counter,
    pub reply_bytes: Counter,
    pub cluster_requests: Counter,
    pub redirects: Counter,
    pub refusals: Counter,
    pub unknown_outcomes: Counter,
    pub forwarded: Counter,
    pub channel_failures: Counter,
    pub returned: Counter,
    pub doubted_writes: Counter,
    pub shared_reads: Counter,
}

/// See `commands::totals`.
#[derive(Default)]
pub struct Totals {
    pub asked_at: Cell<Option<Instant>>,
    pub is_asking: Cell<bool>,
    pub answered: Signal,
    /// Each one's latest answer.
    pub by_node: RefCell<BTreeMap<NodeId, [u64; 6]>>,
    /// Sums of what the answers' counters have gained, so that they do not fall when a node leaves.
    pub counts: Cell<[u64; 3]>,
}
