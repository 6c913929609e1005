//! A node and its threads: how they start, and how they leave.

mod address_conflicts;
mod holder;
mod http;
mod leaving;
mod lifecycle;
mod start;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tenure_control::PlannerThread;
use tenure_host::{Mailbox, next_tick, spawn};
use tenure_pool::Pool;

use crate::config::Config;
use crate::shared::{Handle, Shared, traffic_counts};
use crate::worker::{Postboxes, ThreadMessage};

pub use lifecycle::{Error, LONGEST_LEAVE, WorkerTask};

/// A compute node that has not started.
pub struct Node {
    workers: Vec<WorkerTask>,
    planner: PlannerThread,
}

impl Node {
    /// `config.threads` must be from 1 to 1024.
    pub fn new(config: Config) -> Node {
        assert!((1..=1024).contains(&config.threads), "a node has from 1 to 1024 threads");
        let mailboxes: Vec<Mailbox<ThreadMessage>> =
            (0..config.threads).map(|_| Mailbox::default()).collect();
        let leaves: Vec<Mailbox<()>> = (0..config.threads).map(|_| Mailbox::default()).collect();
        let planner = PlannerThread::default();
        let node =
            Arc::new(Shared::new(config, planner.handle(), leaves.iter().map(Mailbox::postbox).collect()));
        let postboxes: Postboxes = mailboxes.iter().map(Mailbox::postbox).collect();
        let worker = |(thread, (inbox, leave))| WorkerTask {
            node: node.clone(),
            thread,
            postboxes: postboxes.clone(),
            inbox,
            leave,
        };
        Node { workers: (0..).zip(mailboxes.into_iter().zip(leaves)).map(worker).collect(), planner }
    }

    pub fn handle(&self) -> Handle {
        self.workers[0].node.handle.clone()
    }

    /// Every worker must be run, each on a runtime of its own.
    pub fn into_tasks(self) -> (Vec<WorkerTask>, PlannerTask) {
        let planner = PlannerTask { node: self.workers[0].node.clone(), thread: self.planner };
        (self.workers, planner)
    }
}

/// The thread that plans if one of the node's workers is elected, so that planning delays no request.
pub struct PlannerTask {
    node: Arc<Shared>,
    thread: PlannerThread,
}

impl PlannerTask {
    /// Returns once the node has left.
    pub async fn run(self) {
        let opened = |pool| spawn(count_traffic(self.node.clone(), pool));
        self.thread.run(&self.node.config.secrets, opened).await;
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
