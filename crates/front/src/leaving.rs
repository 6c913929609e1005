//! What a leaving node does for its clients, between handing its partitions over and closing its ports.
//!
//! Their slot maps still name it. Most learn better from a redirect, or when their connection closes. These do not:
//! - go-redis fetches a map only after a redirect, or once its own is old. So the node outlives that map.
//! - node-redis fails the requests that it has for a node when a new map omits that node, and it fetches one only 5 s
//!   after a connection closes. But it moves them if the node announces where its slots went.
//! - Clients of the any-key port have no map. Their load balancer needs time to notice that the node is not ready.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use tenure_host::{Instant, now, sleep, timeout};

use crate::client::{Connection, LONGEST_MAP_LIFE, Port, Quirk};
use crate::commands::{announcement, is_in_map};
use crate::replies;
use crate::routing::ask;
use crate::state::Front;
use tenure_orders::{Listing, Work};

/// The node stays until cluster clients have sent it no key for this long...
const QUIET: Duration = Duration::from_millis(300);
/// ...or this long, while any that have sent it keys are still connected...
const QUIET_WHILE_CONNECTED: Duration = Duration::from_millis(2100);
/// ...but waits no longer than this for that. GLIDE fetches a map at most every 15 to 30 s, and until then learns one
/// slot from each redirect. It does not resend what a closed connection left unanswered.
const LONGEST_WAIT_FOR_QUIET: Duration = Duration::from_secs(35);
/// Other nodes give out the old map until they have read the plan.
const MAP_SPREAD: Duration = Duration::from_secs(1);
pub const LONGEST_LINGER: Duration =
    LONGEST_MAP_LIFE.saturating_add(MAP_SPREAD).saturating_add(QUIET.saturating_mul(2));
/// node-redis drops an announcement that comes while it connects to a node that another one named.
const ANNOUNCEMENTS: usize = 2;
const ANNOUNCEMENT_PAUSE: Duration = Duration::from_secs(1);
/// For the plan that omits this node.
const PLAN_PATIENCE: Duration = Duration::from_secs(6);
const OTHERS_PATIENCE: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns when the ports may close. The leave started at `began`. With a successor, another node has this one's address.
pub async fn linger(front: &Rc<Front>, began: Instant, has_successor: impl Fn() -> bool) {
    join(announce(front, &has_successor), wait_for_clients(front, began, &has_successor)).await;
}

async fn announce(front: &Front, has_successor: impl Fn() -> bool) {
    let awaiting = || front.clients.all().into_iter().filter(|each| front.owes_announcement(each));
    let deadline = now() + PLAN_PATIENCE;
    while is_in_map(front) && now() < deadline && !has_successor() && awaiting().next().is_some() {
        sleep(POLL_INTERVAL).await;
    }
    for _ in 0..ANNOUNCEMENTS {
        if is_in_map(front) || awaiting().next().is_none() {
            break;
        }
        for connection in awaiting().filter(|connection| !is_watching(connection)) {
            replies::answer_now(front, &connection, announcement(front, &connection));
        }
        sleep(ANNOUNCEMENT_PAUSE).await;
    }
    awaiting().for_each(|connection| connection.session.borrow_mut().awaits_announcement = false);
}

async fn wait_for_clients(front: &Rc<Front>, began: Instant, has_successor: impl Fn() -> bool) {
    let deadline = now() + LONGEST_WAIT_FOR_QUIET;
    let mut silence = Duration::ZERO;
    let (mut left_map_at, mut map_life) = (None, Duration::ZERO);
    let mut has_asked_others = false;
    // No redirect can lead clients to a node that has this one's address, and they need none.
    while !has_successor() {
        let before = front.counters.cluster_requests.get();
        sleep(QUIET).await;
        let clients = front.clients.all();
        let is_silent = front.counters.cluster_requests.get() == before
            && !clients.iter().any(|connection| is_kept_waiting(connection));
        silence = if is_silent { silence + QUIET } else { Duration::ZERO };
        left_map_at = left_map_at.or_else(|| (!is_in_map(front)).then(now));
        let is_connected = clients.iter().any(|connection| connection.follows_map.get());
        let is_quiet = silence >= if is_connected { QUIET_WHILE_CONNECTED } else { QUIET }
            && !clients.iter().any(|connection| is_watching(connection))
            && !(left_map_at.is_some() && clients.iter().any(|connection| has_yet_to_learn(connection)));

        map_life = map_life.max(front.clients.longest_map_life());
        let may_go = now() >= began + front.config.balancer_notice && (is_quiet || now() >= deadline);
        if may_go && left_map_at.is_some() && !std::mem::replace(&mut has_asked_others, true) {
            map_life = map_life.max(longest_map_life_elsewhere(front).await);
        }
        let maps_expire_at = left_map_at.filter(|_| !map_life.is_zero()).map(|at| at + map_life + MAP_SPREAD);
        if may_go && maps_expire_at.is_none_or(|at| now() >= at) {
            break;
        }
    }
}

/// A client can have this node in its map and no connection to it.
async fn longest_map_life_elsewhere(front: &Rc<Front>) -> Duration {
    let routes = front.placement.routes().clone();
    let live = routes.all().filter(|(_, route)| !route.failed);
    let one_each = BTreeMap::from_iter(live.map(|(partition, route)| (route.owner.id, partition)));
    let slots = one_each.into_values().map(|partition| front.layout.slots_of(partition).start);
    let questions =
        slots.map(|slot| timeout(OTHERS_PATIENCE, ask(front, slot, Work::Listing(Listing::MapLife))));
    let seconds = join_all(questions).await.into_iter().filter_map(|answer| answer?.ok()?.as_integer());
    Duration::from_secs(seconds.max().unwrap_or(0) as u64).min(LONGEST_MAP_LIFE)
}

/// Its silence does not show that it has moved on: it may send its next key here as soon as it has its answer.
fn is_kept_waiting(connection: &Connection) -> bool {
    connection.follows_map.get()
        && connection.output.borrow().awaits_answers()
        && connection.latest.get().began().elapsed() >= QUIET
}

/// A client that lost its connection might send its transaction elsewhere, unwatched.
fn is_watching(connection: &Connection) -> bool {
    connection.session.borrow().watched_slot().is_some()
}

/// node-redis disconnects once it knows. It cannot be told in RESP2, nor of an IPv6 address, which it splits at the
/// first colon. Then only a redirect will do.
fn has_yet_to_learn(connection: &Connection) -> bool {
    connection.port == Port::Cluster && connection.has(Quirk::FailsLeaversRequests)
}
