//! S97: on the cluster port, a sharded subscription lives only at the node that its client's map names, as on Valkey. A
//! library subscribes and unsubscribes there, so one that stayed at a former owner would bring each message a second time.
//!
//! S156: nodes learn of a change of relays at different times. So each message says which relays its owner knew, and only the
//! one that those give a client hands it that message.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Instant, hooks, now, sleep, timeout};
use tenure_orders::news::{Kind, Post, Topic};
use tenure_orders::{NodeId, StandIns};
use tenure_resp::key_slot;

use super::hearing::push;
use crate::client::{Connection, Port, Quirk};
use crate::routing;
use crate::state::Front;
use crate::state::placement::{Presence, SETTLING};

/// A partition may leave some time after the routes have changed.
const LOOK: Duration = Duration::from_secs(1);

fn follows_channels(connection: &Connection) -> bool {
    connection.port == Port::Cluster && !connection.has(Quirk::KeepsItsChannels) && !hooks::sabotaged("S97")
}

/// The node that the client's map names in place of the slot's owner.
fn stand_in(StandIns { lister, relays }: &StandIns, connection: &Connection, slot: u16) -> Option<NodeId> {
    let lister = lister.filter(|_| connection.has(Quirk::ScansFromFirstSlot));
    lister.or_else(|| Some(relays[routing::relay_for(relays, slot, connection.address)?]))
}

/// Until when a subscription waits after a change, since it would probably be sent away with its first message.
pub fn unsettled_until(
    front: &Front,
    connection: &Connection,
    topics: impl Iterator<Item = Topic>,
) -> Option<Instant> {
    let followed = topics.take_while(|topic| topic.kind == Kind::Shard && follows_channels(connection));
    let partitions = followed.map(|topic| front.layout.partition_of(key_slot(&topic.name)));
    partitions.map(|partition| front.placement.changes(partition).settled_at).max().filter(|&at| at > now())
}

/// `None` if the connection may have the topic here.
pub fn redirect_for(front: &Front, connection: &Connection, topic: &Topic) -> Option<Bytes> {
    let slot = (topic.kind == Kind::Shard && follows_channels(connection)).then(|| key_slot(&topic.name))?;
    Some(routing::moved(front, slot, &elsewhere(front, connection, slot)?))
}

/// Unlike a request (S41), a subscription may not stay at another relay than the map's.
fn elsewhere(front: &Front, connection: &Connection, slot: u16) -> Option<String> {
    let address = match stand_in(&front.routes().stand_ins(slot), connection, slot) {
        Some(node) => front.placement.routes().node(node)?.address.clone(),
        None => routing::redirect(front, slot, connection.address)?.to_owned(),
    };
    (address != front.config.advertise).then_some(address)
}

/// Whether another node may give the same client this message, however new the change is.
pub(super) fn is_left_behind(
    front: &Front,
    connection: &Connection,
    post: &Post,
    was_posted_here: bool,
) -> bool {
    if !post.message.is_sharded || !follows_channels(connection) {
        return false;
    }
    let slot = key_slot(&post.message.channel);
    let node = match post.stand_ins.as_ref().filter(|_| !hooks::sabotaged("S156")) {
        Some(owners) => stand_in(owners, connection, slot),
        None => stand_in(&front.routes().stand_ins(slot), connection, slot),
    };
    !is_here(front, node, was_posted_here)
}

fn is_here(front: &Front, stand_in: Option<NodeId>, is_owner: bool) -> bool {
    stand_in.map_or(is_owner, |node| node == front.config.id)
}

fn sharded_channels(front: &Front, connection: &Connection) -> Vec<Bytes> {
    let [first, end] = [Kind::Shard, Kind::Pattern].map(|kind| Topic { kind, name: Bytes::new() });
    let by_connection = front.subscriptions.by_connection.borrow();
    by_connection[&connection.id].all.range(first..end).map(|topic| topic.name.clone()).collect()
}

/// Some libraries act only on Valkey's `sunsubscribe`, and others only on a close, which also tells of the gap (S35).
/// `left_slot` is one that its owner has given to another node, whatever the routes here say.
pub(super) fn dismiss(front: &Front, connection: &Rc<Connection>, left_slot: Option<u16>) {
    if connection.is_ending() {
        return;
    }
    hooks::probe("front: a subscriber was sent after its channel");
    let (channels, protocol) = (sharded_channels(front, connection), connection.session.borrow().protocol);
    let gone = channels.iter().filter(|channel| {
        let slot = key_slot(channel);
        let presence = front.placement.presence(front.layout.partition_of(slot));
        left_slot == Some(slot)
            || !is_here(
                front,
                stand_in(&front.routes().stand_ins(slot), connection, slot),
                presence != Presence::Absent,
            )
    });
    let farewells = front.encode(protocol, |reply| {
        for (channel, left) in gone.zip((0..channels.len()).rev()) {
            reply.push(3);
            reply.bulk("sunsubscribe");
            reply.bulk(channel);
            reply.count(left);
        }
    });
    push(front, connection, farewells);
    front.clients.end(connection);
}

/// Never returns.
pub async fn end_when_left_behind(front: &Front, connection: &Rc<Connection>) {
    while follows_channels(connection) && !connection.is_ending() {
        let changed = pin!(front.routes_changed().notified());
        sleep(SETTLING).await;
        front.subscriptions.time_slice.pace().await;
        let has_moved = |channel: &Bytes| elsewhere(front, connection, key_slot(channel)).is_some();
        if sharded_channels(front, connection).iter().any(has_moved) {
            dismiss(front, connection, None);
        }
        timeout(LOOK, changed).await;
    }
    std::future::pending().await
}
