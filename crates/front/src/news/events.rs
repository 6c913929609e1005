//! Having owners make the keyspace events that the cluster's setting asks for.
//!
//! S46: a change of the setting is saved, and some time later marked as in force, and only then answered. A front that has
//! subscribers tells their owners of a change, and then reads the catalog again. If the mark is there already, it may have
//! been too late, and disconnects them. So the pauses here decide only how often that happens.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_commands::Events;
use tenure_host::{hooks, sleep, timeout};
use tenure_orders::news::{Topic, WantedEvents};
use tenure_orders::wire::Notice;

use super::Confirmations;
use super::hearing::disconnect;
use crate::client::Connection;
use crate::routing::catalog;
use crate::state::Front;
use crate::state::catalog::{EVENTS, EVENTS_IN_FORCE, EVENTS_VERSION};

const READING_INTERVAL: Duration = Duration::from_millis(100);
const TIME_TO_FOLLOW: Duration = Duration::from_millis(500);
/// S3: this step's own error would say that nothing was changed.
const NOT_IN_FORCE: Bytes = Bytes::from_static(
    b"-UNKNOWN the setting is saved, but may not be in force on every node; set it again\r\n",
);

/// `CONFIG SET notify-keyspace-events`.
pub async fn set_events(
    front: &Rc<Front>,
    client: &Rc<Connection>,
    deadline_ms: Option<u64>,
    events: Events,
) -> Result<(), Bytes> {
    let field = |name: &'static str, value: String| (Bytes::from(name), Some(value.into()));
    let (mut version, mut is_in_force) = (0, false);
    catalog::change(front, Some(client), deadline_ms, |now| {
        let is_new = now.events != events;
        version = if is_new { catalog::next_version(front, now) } else { now.events_version };
        is_in_force = now.events_in_force >= version;
        let fields = [field(EVENTS, events.to_string()), field(EVENTS_VERSION, version.to_string())];
        Ok(if is_new { fields.into() } else { Vec::new() })
    })
    .await?;
    if is_in_force {
        return Ok(());
    }
    sleep(TIME_TO_FOLLOW).await;
    let mark = || field(EVENTS_IN_FORCE, version.to_string());
    let marked = catalog::change(front, None, None, |now| {
        Ok(Vec::from_iter((now.events_in_force < version).then(mark)))
    });
    marked.await.or(Err(NOT_IN_FORCE))
}

/// For a new subscriber: until the front follows the present setting.
pub async fn await_setting(front: &Rc<Front>) {
    while catalog::current(front).await.is_err() {
        sleep(READING_INTERVAL).await;
    }
    let copy = &front.catalog;
    copy.has_followed.until(|| copy.followed_events.get() == copy.latest.borrow().events_version).await;
    ask_for_events(front);
}

pub(super) async fn follow_setting(front: Rc<Front>) {
    let (copy, mut told) = (&front.catalog, 0);
    loop {
        front.topics_changed.until(|| front.subscriptions.for_events.get() > 0).await;
        let Ok(catalog) = catalog::current(&front).await else {
            sleep(READING_INTERVAL).await;
            continue;
        };
        if catalog.events_in_force > copy.followed_events.replace(told) && !hooks::sabotaged("S46") {
            let (all, gap_at) = (&front.subscriptions, front.subscriptions.moment());
            let tell = |topic: &Topic, audience: &Rc<_>| {
                if topic.may_get_events() {
                    disconnect(&front, audience, gap_at);
                }
            };
            all.time_slice.visit(&all.by_topic, .., tell).await;
        }
        copy.has_followed.notify();
        if catalog.events_version == told {
            let has_changed = || copy.latest.borrow().events_version != told;
            timeout(READING_INTERVAL, copy.was_read.until(has_changed)).await;
        } else {
            ask_for_events(&front);
            Confirmations::of_feeds_with(&front, Topic::may_get_events).wait().await;
            told = catalog.events_version;
        }
    }
}

pub(super) fn wanted_events(front: &Front) -> WantedEvents {
    let catalog = front.catalog.latest.borrow();
    let wanted = WantedEvents { version: catalog.events_version, events: catalog.events.in_effect() };
    if front.subscriptions.for_events.get() > 0 { wanted } else { WantedEvents::default() }
}

/// S38: every node is asked, since one must make a partition's events from the moment that it arrives.
pub(super) fn ask_for_events(front: &Front) {
    let wanted = wanted_events(front);
    if wanted == WantedEvents::default() {
        return;
    }
    front.backend.want_events(wanted);
    for node in front.routes().nodes.iter().filter(|node| node.alive && node.id != front.config.id) {
        if let Some(channel) = front.channels.peer(node.id, &front.placement) {
            channel.notices.borrow_mut().retain(|notice| !matches!(notice, Notice::Events(_)));
            channel.notify(Notice::Events(wanted));
        }
    }
}
