//! What a compute node answers on its port for monitoring.

use std::cell::OnceCell;
use std::rc::Rc;

use tenure_host::Listener;
use tenure_host::monitoring::{self, Monitored};

use crate::metrics;
use crate::worker::Worker;

const NO_POOL: &str = "waiting for the pool";
const SILENT_THREAD: &str = "a thread is not answering";

/// `worker` is empty while the node waits for its pool.
pub async fn serve(listener: Listener, worker: Rc<OnceCell<Rc<Worker>>>) {
    monitoring::serve(listener, Subject(worker)).await;
}

#[derive(Clone)]
struct Subject(Rc<OnceCell<Rc<Worker>>>);

impl Monitored for Subject {
    async fn metrics(&self) -> Result<String, &'static str> {
        metrics::exposition(self.0.get().ok_or(NO_POOL)?).await.ok_or(SILENT_THREAD)
    }

    /// Waiting for the pool is healthy.
    async fn health(&self) -> Result<(), &'static str> {
        let Some(worker) = self.0.get() else { return Ok(()) };
        worker.gather(|_| ()).await.map(drop).ok_or(SILENT_THREAD)
    }

    fn readiness(&self) -> Result<(), &'static str> {
        let worker = self.0.get().ok_or(NO_POOL)?;
        let view = worker.placement.view();
        if worker.leaving.get() {
            Err("leaving")
        } else if worker.is_cut_off() {
            Err("cut off from the pool")
        } else if !view.node(worker.node.id()).is_some_and(|node| node.alive) {
            Err("not yet in the plan")
        } else {
            view.is_complete().then_some(()).ok_or("some slots have no owner")
        }
    }
}
