//! A node that clients can reach but that cannot reach the pool never reads the plan that replaces it. It would
//! hold their requests and give them its old slot map for as long as the cut lasts.
//!
//! So the nodes that have channels to it tell it, and it turns its clients away, who then go elsewhere as after
//! a crash. This is only for their sake: it can confirm no answer. While the pool itself is down nobody
//! is replaced, and clients stay.

use std::rc::Rc;
use std::time::Duration;

use tenure_control::NodeId;
use tenure_host::{hooks, now, sleep, timeout};

use crate::channel::message::Message;
use crate::operation::Channel;
use crate::worker::Worker;

/// A node that was only slow reads a new plan within this time.
const CATCH_UP: Duration = Duration::from_millis(200);
const REPEAT: Duration = Duration::from_secs(1);
/// Turning clients away ends with a new plan, with a beat that lands, or when the news is not repeated.
const NEWS_LIFETIME: Duration = Duration::from_secs(3);

/// Tells `node`, at the other end of `channel`, whenever the plan does not have it alive.
pub async fn announce(worker: &Worker, channel: &Channel, node: NodeId) -> ! {
    let control = &worker.control;
    let is_listed_dead = || !control.view().node(node).is_some_and(|node| node.alive);
    loop {
        control.changed().until(is_listed_dead).await;
        channel.push(Message::Replaced { plan_version: control.view().version() });
        sleep(REPEAT).await;
    }
}

pub async fn turn_clients_away_if_cut_off(worker: Rc<Worker>, plan_version: u64) {
    let has_caught_up = || worker.control.view().version() >= plan_version;
    if worker.leaving.get()
        || timeout(CATCH_UP, worker.control.changed().until(has_caught_up)).await.is_some()
    {
        return;
    }
    // Its plan is late, but it is still joining, or the pool hears it and so the planner will too.
    if !worker.control.has_fallen_silent() {
        return;
    }
    if !worker.is_cut_off() {
        hooks::probe("compute: a node that was cut off turned its clients away");
        tracing::warn!(
            address = worker.node.config.advertise,
            "cut off from the pool and replaced: turning clients away"
        );
    }
    worker.cut_off_until.set(now() + NEWS_LIFETIME);
    for connection in worker.clients.all() {
        worker.clients.close(&connection);
    }
}
