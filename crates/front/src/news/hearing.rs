//! What a front does with news.
//!
//! S35: a subscriber that may have missed a message is disconnected, which is how it would tell with any Redis server.

use bytes::Bytes;
use tenure_commands::Message;
use tenure_host::hooks;
use tenure_orders::NodeId;
use tenure_orders::news::{Item, Kind, News, Topic};

use crate::replies;
use crate::state::Front;
use crate::state::feeds::{Feed, State};

/// A subscriber that has this much unread is disconnected.
const MOST_UNREAD_BYTES: usize = 32 << 20;

/// `from` is `None` for this node's own owner.
pub fn hear(front: &Front, from: Option<NodeId>, News { partition, feed: id, item }: News) {
    let feed = front.feeds.borrow().get(&partition).cloned();
    let Some(feed) = feed.filter(|feed| feed.id.get() == Some(id)) else { return };
    match (item, feed.state.get()) {
        (Item::Opened { epoch, is_whole }, before) => {
            if before != State::Closed && !is_whole {
                tell_of_gap(front, &feed);
            }
            feed.state.set(State::Open { node: from, epoch });
        }
        (Item::Message(message), _) => deliver(front, &message),
        (Item::Changed(key), _) => front.waiters.note_change(&key),
        (Item::Ended { is_whole: true }, State::Open { epoch, .. }) => end(&feed, State::HandedOver(epoch)),
        (Item::Ended { .. }, _) => break_off(front, &feed),
    }
}

/// The channel to the node has failed.
pub fn note_break(front: &Front, node: NodeId) {
    for feed in front.feeds.borrow().values() {
        if matches!(feed.state.get(), State::Open { node: source, .. } if source == Some(node)) {
            break_off(front, feed);
        }
    }
}

pub(super) fn break_off(front: &Front, feed: &Feed) {
    tell_of_gap(front, feed);
    end(feed, State::Closed);
}

fn end(feed: &Feed, state: State) {
    feed.state.set(state);
    feed.id.take();
    feed.check();
}

fn tell_of_gap(front: &Front, feed: &Feed) {
    feed.confirmed.set(0);
    disconnect(front, feed.topics.borrow().keys());
}

/// Tells the topics' subscribers that they may have missed something.
pub(super) fn disconnect<'a>(front: &Front, topics: impl Iterator<Item = &'a Topic>) {
    let audiences = front.subscriptions.by_topic.borrow();
    for subscription in
        topics.filter_map(|topic| audiences.get(topic)).flat_map(|it| it.subscriptions.values())
    {
        if subscription.is_confirmed && !subscription.connection.is_ending() && !hooks::sabotaged("S35.gap") {
            hooks::probe("front: a subscriber was told of a gap");
            front.counters.subscriber_gaps.add();
            front.clients.end(&subscription.connection);
        }
    }
}

fn deliver(front: &Front, message: &Message) {
    let (audiences, Message { channel, payload, .. }) = (front.subscriptions.by_topic.borrow(), message);
    let patterns = audiences
        .range(Topic { kind: Kind::Pattern, name: Bytes::new() }..)
        .take_while(|_| !message.is_sharded);
    let subject = message.subject();
    let by_name = audiences.get_key_value(&Topic { kind: Kind::of(message), name: channel.clone() });
    for (topic, audience) in by_name.into_iter().chain(patterns) {
        let words: &[&[u8]] = match &audience.pattern {
            Some(pattern) if pattern.matches(channel) => &[b"pmessage", &topic.name, channel, payload],
            Some(_) => continue,
            None => &[if message.is_sharded { b"smessage" } else { b"message" }, channel, payload],
        };
        let mut by_protocol = [None, None];
        for connection in
            audience.subscriptions.values().map(|it| &it.connection).filter(|it| !it.is_ending())
        {
            if let Some((database, key)) = subject
                && connection.session.borrow().restrictions().is_some_and(|it| !it.show_key(database, key))
            {
                continue;
            }
            if connection.output.borrow().reply_bytes() > MOST_UNREAD_BYTES {
                tracing::warn!(client = %connection.address, "closing a connection: it does not read its messages");
                front.counters.shed_connections.add();
                front.clients.close(connection);
                continue;
            }
            let protocol = connection.session.borrow().protocol;
            let encoded = by_protocol[protocol as usize].get_or_insert_with(|| {
                front.encode(protocol, |reply| {
                    reply.push(words.len());
                    words.iter().for_each(|word| reply.bulk(word));
                })
            });
            replies::answer_now(front, connection, encoded.clone());
        }
    }
}
