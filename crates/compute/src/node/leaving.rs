//! What a leaving node does for its clients, between handing its partitions over and closing its ports.
//!
//! Their slot maps still name it. Most learn better from a redirect, or when their connection closes. These do not:
//! - go-redis fetches a map only after a redirect, or once its own is old. So the node outlives that map.
//! - node-redis fails the requests that it has for a node when a new map omits that node, and it fetches one only 5 s
//!   after a connection closes. But it moves them if the node announces where its slots went.
//! - Clients of the any-key port have no map. Their load balancer needs time to notice that the node is not ready.

use std::time::Duration;

use futures_util::future::join;
use tenure_host::{Instant, now, sleep};

use crate::client::{Connection, Session};
use crate::commands::{announcement, is_in_map};
use crate::replies;
use crate::worker::Worker;

/// The node stays until cluster clients have sent it no key for this long...
const QUIET: Duration = Duration::from_millis(300);
/// ...or this long, while any that have sent it keys are still connected...
const QUIET_WHILE_CONNECTED: Duration = Duration::from_millis(2100);
/// ...but waits no longer than this for that. GLIDE fetches a map at most every 15 to 30 s, and until then learns one
/// slot from each redirect. It does not resend what a closed connection left unanswered.
const LONGEST_WAIT_FOR_QUIET: Duration = Duration::from_secs(35);
/// Other nodes give out the old map until they have read the plan.
const MAP_SPREAD: Duration = Duration::from_secs(1);
/// go-redis keeps a map this long, from 9.18 on.
const LONGEST_MAP_LIFE: Duration = Duration::from_secs(60);
pub const LONGEST_LINGER: Duration =
    LONGEST_MAP_LIFE.saturating_add(MAP_SPREAD).saturating_add(QUIET.saturating_mul(2));
/// node-redis drops an announcement that comes while it connects to a node that another one named.
const ANNOUNCEMENTS: usize = 2;
const ANNOUNCEMENT_PAUSE: Duration = Duration::from_secs(1);
/// For other threads that are still handing over.
const SIBLING_PATIENCE: Duration = Duration::from_secs(6);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns when the ports may close. The leave started at `began`.
pub async fn linger(worker: &Worker, began: Instant) {
    join(announce(worker), wait_for_clients(worker, began)).await;
}

async fn announce(worker: &Worker) {
    let awaiting = || worker.clients.all().into_iter().filter(|each| worker.owes_announcement(each));
    let deadline = now() + SIBLING_PATIENCE;
    while is_in_map(worker) && now() < deadline && !worker.node.has_successor() && awaiting().next().is_some()
    {
        sleep(POLL_INTERVAL).await;
    }
    for _ in 0..ANNOUNCEMENTS {
        if is_in_map(worker) || awaiting().next().is_none() {
            break;
        }
        for connection in awaiting().filter(|connection| !is_watching(connection)) {
            replies::answer_now(worker, &connection, announcement(worker, &connection));
        }
        sleep(ANNOUNCEMENT_PAUSE).await;
    }
    awaiting().for_each(|connection| connection.session.borrow_mut().awaits_announcement = false);
}

async fn wait_for_clients(worker: &Worker, began: Instant) {
    let config = &worker.node.config;
    let notice = if config.any_key_listen.is_some() { config.balancer_notice } else { Duration::ZERO };
    let deadline = now() + LONGEST_WAIT_FOR_QUIET;
    let mut silence = Duration::ZERO;
    let (mut left_map_at, mut longest_map_life) = (None, None);
    // No redirect can lead clients to a node that has this one's address, and they need none.
    while !worker.node.has_successor() {
        let before = worker.counters.cluster_requests.get();
        sleep(QUIET).await;
        silence =
            if worker.counters.cluster_requests.get() == before { silence + QUIET } else { Duration::ZERO };
        let clients = worker.clients.all();
        let is_connected = clients.iter().any(|connection| connection.follows_map.get());
        let is_quiet = silence >= if is_connected { QUIET_WHILE_CONNECTED } else { QUIET }
            && !clients.iter().any(|connection| is_watching(connection));

        // One such client stands for its fellows that have this node in their maps but no connection to it.
        let lives = clients.iter().filter(|connection| connection.follows_map.get());
        let lives = lives.filter_map(|connection| map_life(&connection.session.borrow()));
        longest_map_life = longest_map_life.max(lives.max());
        left_map_at = left_map_at.or_else(|| (!is_in_map(worker)).then(now));
        let maps_expire_at = left_map_at.zip(longest_map_life).map(|(at, life)| at + life + MAP_SPREAD);

        let has_given_notice = now() >= began + notice && maps_expire_at.is_none_or(|at| now() >= at);
        if has_given_notice && (is_quiet || now() >= deadline) {
            break;
        }
    }
}

/// A client that lost its connection might send its transaction elsewhere, unwatched.
fn is_watching(connection: &Connection) -> bool {
    connection.session.borrow().watched_slot().is_some()
}

/// How long this client goes on with its map by default, if a refused connection does not make it fetch another.
fn map_life(session: &Session) -> Option<Duration> {
    session.library.starts_with("go-redis").then(|| go_redis_map_life(&session.library_version))
}

fn go_redis_map_life(version: &str) -> Duration {
    let numbers: Option<Vec<u32>> = version.split('.').take(2).map(|number| number.parse().ok()).collect();
    if matches!(numbers.as_deref(), Some([9, ..=17])) { Duration::from_secs(10) } else { LONGEST_MAP_LIFE }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_go_redis_that_is_known_to_be_older_gets_the_shorter_wait() {
        let lives = ["9.7.3", "9.17.2", "9.18.0-beta.1", "10.0.0", "", "x.y"].map(go_redis_map_life);
        assert_eq!(lives.map(|life| life.as_secs()), [10, 10, 60, 60, 60, 60]);
    }
}
