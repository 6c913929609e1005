//! A process and its threads.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tenure_control::PlannerThread;
use tenure_host::{Mailbox, next_tick, spawn};
use tenure_pool::Pool;
use tenure_verbs::Secrets;

use crate::common::{Common, Handle, traffic_counts};
use crate::config::Config;

use crate::lifecycle::{Error, NodeTask};

/// A compute process that has not started. Each of its tasks must be run, on a runtime of its own.
pub struct Process {
    pub nodes: Vec<NodeTask>,
    pub planner: PlannerTask,
    pub handle: Handle,
}

impl Process {
    pub fn new(config: Config) -> Result<Process, Error> {
        assert!(config.threads > 0, "a process has a node");
        let configs = config.of_nodes().ok_or(Error::Ports(config.threads))?;
        let (questions, leaves): (Vec<Mailbox<_>>, Vec<Mailbox<_>>) =
            configs.iter().map(|_| Default::default()).unzip();
        let (planner, monitored) =
            (PlannerThread::default(), Vec::from_iter(questions.iter().map(Mailbox::postbox)));
        let process = Arc::new(Common::new(planner.handle(), leaves.iter().map(Mailbox::postbox).collect()));
        let node = |((thread, config), (questions, leave))| NodeTask {
            config,
            thread,
            process: process.clone(),
            questions,
            monitored: monitored.clone(),
            leave,
        };
        Ok(Process {
            nodes: (0..).zip(configs).zip(questions.into_iter().zip(leaves)).map(node).collect(),
            handle: process.handle.clone(),
            planner: PlannerTask { process, secrets: config.secrets, thread: planner },
        })
    }
}

/// The thread that plans if one of the process's nodes is elected, so that planning delays no request.
pub struct PlannerTask {
    process: Arc<Common>,
    secrets: Secrets,
    thread: PlannerThread,
}

impl PlannerTask {
    /// Returns once the nodes have left.
    pub async fn run(self) {
        let opened = |pool: Pool| {
            pool.share_forks(&self.process.fork);
            spawn(count_traffic(self.process.clone(), pool))
        };
        self.thread.run(&self.secrets, opened).await;
    }
}

async fn count_traffic(process: Arc<Common>, pool: Pool) {
    const PERIOD: Duration = Duration::from_millis(500);
    loop {
        next_tick(PERIOD).await;
        let counts = process.planner_traffic.iter().zip(traffic_counts(&pool));
        counts.for_each(|(shared, count)| shared.store(count, Ordering::Relaxed));
    }
}
