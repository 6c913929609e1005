//! S97: a library that follows its sharded channels from owner to owner has each only at the node that its map names. Any
//! other redirects it, or disconnects it if it has subscribed already. Else it would get each message once from each.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_commands::Message;
use tenure_host::{sleep, timeout};
use tenure_orders::news::{Kind, Topic};
use tenure_resp::key_slot;

use crate::client::{Connection, Port};
use crate::routing;
use crate::state::Front;
use crate::state::placement::SETTLING;

/// A partition may leave some time after the routes have changed.
const LOOK: Duration = Duration::from_secs(1);

/// ioredis's cluster client names such connections so. Its plain client follows nothing.
fn follows_channels(connection: &Connection) -> bool {
    connection.port == Port::Cluster && connection.session.borrow().name.contains("-cluster(ssubscriber)")
}

/// `None` if the connection may have the topic here.
pub fn redirect_for(front: &Front, connection: &Connection, topic: &Topic) -> Option<Bytes> {
    let slot = (topic.kind == Kind::Shard && follows_channels(connection)).then(|| key_slot(&topic.name))?;
    Some(routing::moved(front, slot, &routing::redirect(front, slot, connection.address)?))
}

/// For a message that another node has posted. That node may have given it to the same client, however new the move is.
/// Only the map of a relayed slot names others than its owner.
pub(super) fn is_left_behind(front: &Front, connection: &Connection, message: &Message) -> bool {
    message.is_sharded
        && follows_channels(connection)
        && front.placement.routes().relays(key_slot(&message.channel)).is_empty()
}

/// Never returns.
pub async fn end_when_left_behind(front: &Front, connection: &Rc<Connection>) {
    while follows_channels(connection) && !connection.is_ending() {
        let changed = pin!(front.routes_changed().notified());
        sleep(SETTLING).await;
        front.subscriptions.time_slice.pace().await;
        let has_moved = |topic: &Topic| redirect_for(front, connection, topic).is_some();
        if front.subscriptions.by_connection.borrow()[&connection.id].all.iter().any(has_moved) {
            front.clients.end(connection);
        }
        timeout(LOOK, changed).await;
    }
    std::future::pending().await
}
