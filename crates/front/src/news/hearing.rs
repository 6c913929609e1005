//! What a front does with news.
//!
//! S35: a subscriber that may have missed a message is disconnected, which is how it would tell with any Redis server.
//!
//! S94: telling subscribers is a chore of the feed, and takes as many turns as it needs. Publishers wait for it.

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Message;
use tenure_host::hooks;
use tenure_orders::news::{Item, Kind, News, Post, Topic};
use tenure_orders::{NodeId, PartitionId};
use tenure_resp::key_slot;

use super::following::{dismiss, is_left_behind};
use crate::client::Connection;
use crate::replies;
use crate::state::Front;
use crate::state::feeds::{Feed, State};
use crate::state::subscriptions::{Audience, Subscription};

/// A subscriber that has this much unread is disconnected.
const MOST_UNREAD_BYTES: usize = 32 << 20;
/// With this much to deliver, a front holds back the publishers at its own node's partitions...
const AMPLE_UNDELIVERED_BYTES: usize = 1 << 20;
/// ...and with this much, a further message ends its feed.
const MOST_UNDELIVERED_BYTES: usize = 128 << 20;
const NO_ROOM: &str = "ERR the cluster's clients have reached a node's limit of 8192 different patterns, or of 256 MiB of subscriptions";

/// How things stood when a message was heard.
struct Heard {
    at: u64,
    from: Option<NodeId>,
    partition: PartitionId,
    dropping: Rc<BTreeSet<Topic>>,
}

/// `from` is `None` for this node's own owner.
pub fn hear(front: &Front, from: Option<NodeId>, News { partition, feed: id, item }: News) {
    let feed = front.feeds.borrow().get(&partition).cloned();
    let Some(feed) = feed.filter(|feed| feed.id.get() == Some(id)) else { return };
    match (item, feed.state.get()) {
        (Item::Opened { epoch, is_whole }, before) => {
            if before != State::Closed && !is_whole {
                tell_of_gap(&feed);
            }
            feed.state.set(State::Open { node: from, epoch });
        }
        (Item::Message(_), _) if front.subscriptions.undelivered_bytes.get() > MOST_UNDELIVERED_BYTES => {
            break_off(&feed)
        }
        (Item::Message(post), _) => {
            front.subscriptions.undelivered_bytes.update(|bytes| bytes + chore_bytes(&post));
            let heard = Heard {
                at: front.subscriptions.moment(),
                from,
                partition,
                dropping: feed.dropping.borrow().clone(),
            };
            feed.chores.add(deliver(feed.front(), post, heard));
        }
        (Item::Changed(key), _) => front.waiters.note_change(&key),
        (Item::Ended { is_whole: true }, State::Open { epoch, .. }) => end(&feed, State::HandedOver(epoch)),
        (Item::Ended { .. }, _) => break_off(&feed),
    }
}

/// Until the front has little left to deliver.
pub async fn room_for_news(front: &Front) {
    let all = &front.subscriptions;
    all.has_delivered.until(|| all.undelivered_bytes.get() < AMPLE_UNDELIVERED_BYTES).await;
}

/// Until this front's subscribers have what it has heard by now from the channel's partition.
pub(super) async fn await_delivery(front: &Front, channel: &[u8]) {
    let feed = front.feeds.borrow().get(&front.layout.partition_of(key_slot(channel))).cloned();
    if let Some(feed) = feed {
        feed.chores.catch_up().await;
    }
}

/// The channel to the node has failed.
pub fn note_break(front: &Front, node: NodeId) {
    for feed in front.feeds.borrow().values() {
        if matches!(feed.state.get(), State::Open { node: source, .. } if source == Some(node)) {
            break_off(feed);
        }
    }
}

pub(super) fn break_off(feed: &Rc<Feed>) {
    tell_of_gap(feed);
    end(feed, State::Closed);
}

fn end(feed: &Feed, state: State) {
    feed.state.set(state);
    feed.id.take();
    feed.check();
}

fn tell_of_gap(feed: &Rc<Feed>) {
    feed.confirmed.set(0);
    let (front, broken) = (feed.front(), feed.clone());
    let gap_at = front.subscriptions.moment();
    feed.chores.add(async move {
        let tell = |topic: &Topic, _: &u32| {
            if let Some(audience) = front.subscriptions.by_topic.borrow().get(topic) {
                disconnect_if(&front, audience, |it| {
                    it.was_confirmed_before(gap_at) || it.heard_early.borrow().contains(&broken.partition)
                });
            }
        };
        front.subscriptions.time_slice.visit(&broken.topics, .., tell).await;
    });
}

/// Tells those who counted on messages at that moment that they may have missed some.
pub(super) fn disconnect(front: &Front, audience: &Audience, gap_at: u64) {
    disconnect_if(front, audience, |it| it.was_confirmed_before(gap_at));
}

fn disconnect_if(front: &Front, audience: &Audience, has_gap: impl Fn(&Subscription) -> bool) {
    for subscription @ Subscription { connection, .. } in audience.subscriptions.borrow().values() {
        if !has_gap(subscription) || hooks::sabotaged("S35.gap") {
            continue;
        }
        subscription.has_gap.set(true);
        if !connection.is_ending() {
            hooks::probe("front: a subscriber was told of a gap");
            front.counters.subscriber_gaps.add();
            front.clients.end(connection);
        }
    }
}

/// S77: the owner has no room for this topic, and keeps the rest of the feed.
pub(super) fn note_refusal(front: &Front, feed: &Feed, topic: &Topic) {
    if topic.kind == Kind::Key {
        feed.refused_keys.borrow_mut().insert(topic.clone());
    } else if let Some(audience) = front.subscriptions.by_topic.borrow().get(topic) {
        for change in
            audience.subscriptions.borrow().values().flat_map(|it| &it.changes).filter(|it| it.is_start)
        {
            change.outcome.get_or_init(|| Err(front.encode_error(NO_ROOM)));
        }
        disconnect(front, audience, front.subscriptions.moment());
    }
}

/// Sends what answers no request. It passes a blocked command, which is the last that its connection has taken.
pub(super) fn push(front: &Front, connection: &Rc<Connection>, encoded: Bytes) {
    let ticket = match front.waiters.places.borrow_mut().get_mut(&connection.id) {
        Some(place) => {
            std::mem::replace(place, connection.reserve(connection.session.borrow().waiting_bytes, true))
        }
        None => connection.reserve(0, false),
    };
    replies::answer(front, connection, ticket, encoded);
}

fn chore_bytes(post: &Post) -> usize {
    512 + post.bytes()
}

async fn deliver(front: Rc<Front>, post: Post, heard: Heard) {
    let (all, message @ Message { channel, payload, is_sharded }) = (&front.subscriptions, &post.message);
    let named = Topic { kind: Kind::of(message), name: channel.clone() };
    let by_name = all.by_topic.borrow().get(&named).filter(|_| !heard.dropping.contains(&named)).cloned();
    let mut audiences = Vec::from_iter(by_name.map(|audience| (None, audience)));
    if !is_sharded {
        let [patterns, keys] = [Kind::Pattern, Kind::Key].map(|kind| Topic { kind, name: Bytes::new() });
        let add_if_matching = |topic: &Topic, audience: &Rc<Audience>| {
            if audience.pattern.as_ref().is_some_and(|pattern| pattern.matches(channel))
                && !heard.dropping.contains(topic)
            {
                audiences.push((Some(topic.name.clone()), audience.clone()));
            }
        };
        all.time_slice.visit(&all.by_topic, patterns..keys, add_if_matching).await;
    }
    let subject = message.subject();
    for (pattern, audience) in &audiences {
        let words: &[&[u8]] = match pattern {
            Some(pattern) => &[b"pmessage", pattern, channel, payload],
            None => &[if *is_sharded { b"smessage" } else { b"message" }, channel, payload],
        };
        let mut by_protocol = [None, None];
        let give = |_: &u64, subscription: &Subscription| {
            let (Subscription { connection, made_at, on_since, .. }, change) =
                (subscription, subscription.next_change());
            let held_bytes = change.map_or(0, |it| it.messages.borrow().len());
            let is_hidden = |(database, key)| {
                let restrictions =
                    change.map_or(connection.session.borrow().restrictions(), |it| it.restrictions.clone());
                restrictions.is_some_and(|it| !it.show_key(database, key))
            };
            // A request that ends it is still answered when its connection ends, as with a `QUIT` behind it.
            let awaits_last_messages = change.is_some_and(|it| !it.is_start) && !connection.is_closed();
            if *made_at > heard.at || subscription.has_gap.get() || subject.is_some_and(is_hidden) {
                return;
            } else if connection.is_ending() && !awaits_last_messages {
                return subscription.has_gap.set(true);
            } else if is_left_behind(&front, connection, &post, heard.from.is_none()) {
                subscription.has_gap.set(true);
                return dismiss(&front, connection, Some(key_slot(channel)));
            } else if connection.output.borrow().reply_bytes() + held_bytes > MOST_UNREAD_BYTES {
                tracing::warn!(client = %connection.address, "closing a connection: it does not read its messages");
                front.counters.shed_connections.add();
                front.clients.close(connection);
                return;
            }
            let protocol = change.map_or(connection.session.borrow().protocol, |it| it.protocol);
            let encoded = by_protocol[protocol as usize].get_or_insert_with(|| {
                front.encode(protocol, |reply| {
                    reply.push(words.len());
                    words.iter().for_each(|word| reply.bulk(word));
                })
            });
            if !subscription.was_confirmed_before(heard.at) {
                subscription.heard_early.borrow_mut().insert(heard.partition);
            }
            if let Some(change) = change {
                change.messages.borrow_mut().extend_from_slice(encoded);
            } else if on_since.is_some() {
                push(&front, connection, encoded.clone());
            }
        };
        all.time_slice.visit(&audience.subscriptions, .., give).await;
    }
    all.undelivered_bytes.update(|bytes| bytes - chore_bytes(&post));
    all.has_delivered.notify();
}
