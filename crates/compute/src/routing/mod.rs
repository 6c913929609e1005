//! Where work goes, and in what order.

mod lanes;
mod placement;
mod servers;

use std::pin::pin;
use std::rc::Rc;

use futures_util::future::select;

pub use lanes::{Lanes, settle, submit, tend_stalled_lanes};
pub use placement::{Placement, relay_for};
pub use servers::Servers;

use crate::forward;
use crate::worker::Worker;

/// Keeps routing up to date with the plan and with the worker's own store.
pub async fn follow_changes(worker: Rc<Worker>) {
    let mut served = Vec::new();
    loop {
        let changes = (worker.control.changed().notified(), worker.store.changed().notified());
        worker.node.servers.publish(&worker, &mut served);
        if worker.placement.follow(&worker) {
            worker.maps.forget();
            worker.exiled_until.take();
            forward::keep_watch(&worker);
        }
        worker.lanes.retry_now();
        select(pin!(changes.0), pin!(changes.1)).await;
    }
}
