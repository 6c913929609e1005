//! A node that clients can reach but that cannot reach the pool never reads the plan that replaces it. It would
//! hold their requests and give them its old slot map for as long as the cut lasts.
//!
//! So the nodes that have channels to it tell it, and it turns its clients away, who then go elsewhere as after
//! a crash. This is only for their sake: it can confirm no answer. While the pool itself is down nobody
//! is replaced, and clients stay.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{hooks, now, sleep, timeout};
use tenure_orders::wire::Notice;
use tenure_orders::{Failure, NodeId};

use crate::channel::Channel;
use crate::state::Front;

/// A node that was only slow reads a new plan within this time.
const CATCH_UP: Duration = Duration::from_millis(200);
const REPEAT: Duration = Duration::from_secs(1);
/// Turning clients away ends with a new plan, with a beat that lands, or when the news is not repeated.
const NEWS_LIFETIME: Duration = Duration::from_secs(3);

/// Tells `node`, at the other end of `channel`, whenever the routes do not have it alive. A gateway would not be believed.
pub async fn announce(front: &Front, channel: &Channel, node: NodeId) -> Result<Infallible, Failure> {
    let placement = &front.placement;
    loop {
        placement.changed.until(|| !front.config.is_gateway() && !placement.routes().is_alive(node)).await;
        channel.notify(Notice::Replaced { plan_version: placement.routes().version });
        sleep(REPEAT).await;
    }
}

/// Acts on such news from another node.
pub async fn note_replaced(front: Rc<Front>, plan_version: u64) {
    let has_caught_up = || front.placement.routes().version >= plan_version;
    if front.leaving.get() || timeout(CATCH_UP, front.placement.changed.until(has_caught_up)).await.is_some()
    {
        return;
    }
    // Its plan is late, but it is still joining, or the pool hears it and so the planner will too.
    if !front.backend.has_fallen_silent() {
        return;
    }
    if !front.is_cut_off() {
        hooks::probe("front: a node that was cut off turned its clients away");
        tracing::warn!(
            address = front.config.advertise,
            "cut off from the pool and replaced: turning clients away"
        );
    }
    front.cut_off_until.set(now() + NEWS_LIFETIME);
    for connection in front.clients.all() {
        // What awaits the pool gets no answer, as after a crash.
        _ = connection.write();
        connection.finish_sending();
        front.clients.release(&connection);
    }
}
