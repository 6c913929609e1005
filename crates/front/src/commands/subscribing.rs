//! `SUBSCRIBE`, `UNSUBSCRIBE` and their kin, and `PUBSUB`. Any node serves any channel, but see `news::following`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::{Either, select};
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_commands::{Call, Pattern, Rejection};
use tenure_host::{now, spawn, timeout};
use tenure_orders::Work;
use tenure_orders::news::{Kind, Listening, MOST_PATTERNS, MOST_TOPIC_BYTES, Topic};
use tenure_resp::{Reply, Request, key_slot};

use super::common::{Replied, encode, subcommand, unknown_subcommand};
use crate::client::{Connection, Port};
use crate::news::{self, Confirmations};
use crate::replies;
use crate::routing::{MALFORMED_REPLY, ask};
use crate::state::Front;
use crate::state::subscriptions::{Audience, Subscription};

const MOST_NAME_BYTES: usize = 4 << 10;
/// A topic is in this many of a front's tables.
const TABLES: usize = 4;
/// The answer to an `UNSUBSCRIBE` waits only so that counts of subscribers are right from then on.
const UNSUBSCRIBING_PATIENCE: Duration = Duration::from_millis(200);
/// S94: a request that changes more topics than this, in all feeds together, is run in pieces.
const CHANGES_AT_ONCE: usize = 4096;
const QUESTIONS_AT_ONCE: usize = 8;
/// Longer than a takeover, and within the 5 s in which every request is answered.
const SETTING_PATIENCE: Duration = Duration::from_secs(4);
const NO_ROOM: &str = "ERR the cluster's clients have reached a node's limit of 8192 different patterns, or of 256 MiB of subscriptions";

fn kind_of(call: &Call) -> Kind {
    match call.command().name {
        "psubscribe" | "punsubscribe" => Kind::Pattern,
        "ssubscribe" | "sunsubscribe" => Kind::Shard,
        _ => Kind::Channel,
    }
}

fn named_topics(call: &Call) -> impl Iterator<Item = Topic> {
    call.request()
        .arguments_from(1)
        .map(|name| Topic { kind: kind_of(call), name: Bytes::copy_from_slice(name) })
}

/// S98: an unanswered request may yet make a message, which a change of subscriptions must not overtake.
fn would_overtake(front: &Front, connection: &Connection) -> bool {
    let first =
        front.subscriptions.by_connection.borrow().get(&connection.id).map_or(0, |it| it.in_order_below);
    let output = connection.output.borrow();
    !output.has_answered(first..output.next_ticket())
}

/// The first few, and whether there are more.
fn first_piece(front: &Front, mut topics: impl Iterator<Item = Topic>) -> (Vec<Topic>, bool) {
    let (mut piece, mut changes) = (Vec::new(), 0);
    while changes < CHANGES_AT_ONCE
        && let Some(topic) = topics.next()
    {
        changes += news::partitions_of(front.layout, &topic).len();
        piece.push(topic);
    }
    (piece, topics.next().is_some())
}

/// Each topic has a reply of its own, so the rest of a request can be run as another.
fn end_piece(front: &Front, connection: &Connection, call: &Call, topics_done: usize, has_more: bool) {
    if let Some(own) = front.subscriptions.by_connection.borrow_mut().get_mut(&connection.id) {
        own.in_order_below = connection.output.borrow().next_ticket();
    }
    if has_more {
        let rest = call.request().arguments_from(1).skip(topics_done);
        let words = Vec::from_iter([call.request().argument(0)].into_iter().chain(rest));
        connection.park(Call::new(Request::from_arguments(&words)).expect("it is the same command"));
    }
    // So that the time slice for reading requests sees what this one took.
    now();
}

fn count_of(front: &Front, connection: &Connection, kind: Kind) -> usize {
    front.subscriptions.by_connection.borrow().get(&connection.id).map_or(0, |it| it.count(kind))
}

fn acknowledge(command: &str, name: Option<&[u8]>, count: usize, reply: &mut Reply<'_>) {
    reply.push(3);
    reply.bulk(command);
    reply.bulk_or_null(name);
    reply.count(count);
}

/// It is answered once the owners know of it. Any message that comes sooner waits behind that answer.
pub fn subscribe(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) {
    if would_overtake(front, connection) {
        return connection.park(call.clone());
    }
    let (mut confirmations, mut topics) = (Confirmations::default(), Vec::new());
    let (piece, has_more) = first_piece(front, named_topics(call));
    let added: Result<(), Bytes> = piece.into_iter().try_for_each(|topic| {
        let is_refused = add(front, connection, &topic, &mut confirmations)?;
        topics.push((topic, count_of(front, connection, kind_of(call)), is_refused));
        Ok(())
    });
    let ticket = connection.reserve(topics.iter().map(|(topic, ..)| topic.bytes()).sum(), false);
    end_piece(front, connection, call, topics.len(), has_more && added.is_ok());
    let (command, protocol) = (call.command().name, connection.session.borrow().protocol);
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        let confirm = async {
            if topics.iter().any(|(topic, ..)| topic.may_get_events()) {
                timeout(SETTING_PATIENCE, news::await_setting(&front)).await?;
                confirmations.ask_again();
            }
            confirmations.try_wait().await
        };
        let closed = pin!(connection.closed.until(|| connection.is_closed()));
        let Either::Left((confirmed, _)) = select(pin!(confirm), closed).await else { return };
        if confirmed.is_none() {
            // S96: ioredis may renew only what was confirmed. The close tells that nothing can be counted on.
            front.clients.end(&connection);
        }
        let (mut output, mut refused) = (BytesMut::new(), 0);
        let reply = &mut Reply::new(&mut output, protocol);
        for (topic, count, is_refused) in &topics {
            if settle(&front, &connection, topic, is_refused.get()) {
                acknowledge(command, Some(&topic.name), count.saturating_sub(refused), reply);
            } else {
                refused += 1;
                reply.error(NO_ROOM);
            }
        }
        output.extend(added.err());
        replies::answer(&front, &connection, ticket, output.freeze());
    });
}

/// Confirms a subscription that its owners have answered for. Removes it, and returns false, if one had no room.
fn settle(front: &Rc<Front>, connection: &Rc<Connection>, topic: &Topic, was_refused: bool) -> bool {
    let audience = front.subscriptions.by_topic.borrow().get(topic).cloned();
    let subscriptions = audience.as_ref().map(|it| it.subscriptions.borrow());
    let Some(own) = subscriptions.as_ref().and_then(|it| it.get(&connection.id)) else {
        // A later request has ended it, or an earlier one for the same topic was refused.
        return !was_refused;
    };
    if !own.is_refused.get() {
        own.confirmed_at.get_or_init(|| front.subscriptions.moment());
        return true;
    } else if own.has_heard.get() {
        // Another owner's message follows the error, and would be taken for a reply.
        front.clients.end(connection);
    }
    drop(subscriptions);
    remove(front, connection, topic, &mut Confirmations::default());
    false
}

pub fn unsubscribe(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) {
    if would_overtake(front, connection) {
        return connection.park(call.clone());
    }
    let (mut output, mut confirmations) = (BytesMut::new(), Confirmations::default());
    let (topics, has_more) = match front.subscriptions.by_connection.borrow().get(&connection.id) {
        Some(own) if call.request().argument_count() == 1 => {
            let onwards = own.all.range(Topic { kind: kind_of(call), name: Bytes::new() }..);
            first_piece(front, onwards.take_while(|topic| topic.kind == kind_of(call)).cloned())
        }
        _ => first_piece(front, named_topics(call)),
    };
    let reply = &mut Reply::new(&mut output, connection.session.borrow().protocol);
    let (command, count) = (call.command().name, || count_of(front, connection, kind_of(call)));
    for topic in &topics {
        remove(front, connection, topic, &mut confirmations);
        acknowledge(command, Some(&topic.name), count(), reply);
    }
    if topics.is_empty() {
        acknowledge(command, None, count(), reply);
    }
    let ticket = connection.reserve(output.len(), false);
    end_piece(front, connection, call, topics.len(), has_more);
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        timeout(UNSUBSCRIBING_PATIENCE, confirmations.wait()).await;
        replies::answer(&front, &connection, ticket, output.freeze());
    });
}

pub async fn remove_all(front: &Rc<Front>, connection: &Connection) {
    let first = || front.subscriptions.by_connection.borrow().get(&connection.id)?.all.first().cloned();
    while let Some(topic) = first() {
        front.subscriptions.time_slice.pace().await;
        remove(front, connection, &topic, &mut Confirmations::default());
    }
}

pub fn topics_of(front: &Front, connection: &Connection) -> Vec<Topic> {
    front
        .subscriptions
        .by_connection
        .borrow()
        .get(&connection.id)
        .iter()
        .flat_map(|it| &it.all)
        .cloned()
        .collect()
}

/// Whether its feeds could take it as a new topic.
pub fn check_room(front: &Front, topic: &Topic) -> Result<(), Bytes> {
    let is_full = |partition| {
        front
            .feeds
            .borrow()
            .get(partition)
            .is_some_and(|feed| feed.topic_bytes.get() + topic.bytes() > MOST_TOPIC_BYTES)
    };
    let error = if topic.name.len() > MOST_NAME_BYTES {
        format!("the name is larger than the limit of {MOST_NAME_BYTES} bytes")
    } else if news::is_everywhere(topic) && front.subscriptions.everywhere.get() == MOST_PATTERNS {
        format!("this node's clients have reached the limit of {MOST_PATTERNS} different patterns")
    } else if news::partitions_of(front.layout, topic).iter().any(is_full) {
        format!(
            "this node's clients have reached the limit of {} MiB of channels and awaited keys in one partition",
            MOST_TOPIC_BYTES >> 20
        )
    } else {
        return Ok(());
    };
    Err(front.encode_error(format_args!("ERR {error}")))
}

/// Returns the subscription's [`Subscription::is_refused`].
fn add(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    topic: &Topic,
    confirmations: &mut Confirmations,
) -> Result<Rc<Cell<bool>>, Bytes> {
    news::redirect_for(front, connection, topic).map_or(Ok(()), Err)?;
    let all = &front.subscriptions;
    let audiences = &mut *all.by_topic.borrow_mut();
    let audience = match audiences.entry(topic.clone()) {
        Entry::Occupied(known) => known.into_mut(),
        Entry::Vacant(place) => {
            check_room(front, topic)?;
            let pattern = (topic.kind == Kind::Pattern).then(|| Pattern::new(&topic.name));
            let pattern = pattern.transpose().map_err(|error| front.encode_error(error))?;
            all.everywhere.update(|count| count + usize::from(news::is_everywhere(topic)));
            all.for_events.update(|count| count + usize::from(topic.may_get_events()));
            place.insert(Rc::new(Audience { pattern, subscriptions: Default::default() }))
        }
    };
    let subscriptions = &mut *audience.subscriptions.borrow_mut();
    let is_new = !subscriptions.contains_key(&connection.id);
    // A repeat waits for the owners too, since they may yet refuse the first.
    news::set_topic(front, topic, subscriptions.len() as u32 + u32::from(is_new), confirmations);
    if let Some(known) = subscriptions.get(&connection.id) {
        return Ok(known.is_refused.clone());
    }
    let (confirmed_at, is_refused, has_heard) = Default::default();
    subscriptions.insert(
        connection.id,
        Subscription {
            connection: connection.clone(),
            made_at: all.moment(),
            confirmed_at,
            is_refused,
            has_heard,
        },
    );
    let by_connection = &mut *all.by_connection.borrow_mut();
    let own = by_connection.entry(connection.id).or_insert_with(|| {
        spawn(forget_when_closed(front.clone(), connection.clone()));
        Default::default()
    });
    own.all.insert(topic.clone());
    own.sharded += usize::from(topic.kind == Kind::Shard);
    connection.session.borrow_mut().subscribed_bytes += TABLES * topic.bytes();
    Ok(subscriptions[&connection.id].is_refused.clone())
}

fn remove(front: &Rc<Front>, connection: &Connection, topic: &Topic, confirmations: &mut Confirmations) {
    let all = &front.subscriptions;
    let (audiences, by_connection) = (&mut *all.by_topic.borrow_mut(), &mut *all.by_connection.borrow_mut());
    let Some((audience, own)) = audiences.get_mut(topic).zip(by_connection.get_mut(&connection.id)) else {
        return;
    };
    if audience.subscriptions.borrow_mut().remove(&connection.id).is_none() {
        return;
    }
    let left = audience.subscriptions.borrow().len();
    news::set_topic(front, topic, left as u32, confirmations);
    if left == 0 {
        audiences.remove(topic);
        all.everywhere.update(|count| count - usize::from(news::is_everywhere(topic)));
        all.for_events.update(|count| count - usize::from(topic.may_get_events()));
    }
    own.all.remove(topic);
    own.sharded -= usize::from(topic.kind == Kind::Shard);
    if !connection.is_closed() {
        connection.session.borrow_mut().subscribed_bytes -= TABLES * topic.bytes();
    }
}

async fn forget_when_closed(front: Rc<Front>, connection: Rc<Connection>) {
    let closed = pin!(connection.closed.until(|| connection.is_closed()));
    select(closed, pin!(news::end_when_left_behind(&front, &connection))).await;
    remove_all(&front, &connection).await;
    front.subscriptions.by_connection.borrow_mut().remove(&connection.id);
}

/// `PUBSUB`.
pub async fn report(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    let (name, arguments) = subcommand(call.request());
    let (kind, name) =
        name.strip_prefix(b"shard").map_or((Kind::Channel, &name[..]), |name| (Kind::Shard, name));
    let slots = (0..front.layout.partitions).map(|partition| (front.layout.slots_of(partition).start, None));
    match (name, &arguments[..]) {
        (b"channels", [] | [_]) => {
            let pattern = arguments.first().map(|text| Pattern::new(text));
            let pattern = pattern.transpose().map_err(|error| front.encode_error(error))?;
            let mut names = Vec::new();
            for name in census(front, connection, kind, slots).await?.into_keys() {
                front.subscriptions.time_slice.pace().await;
                names.extend(pattern.as_ref().is_none_or(|pattern| pattern.matches(&name)).then_some(name));
            }
            Ok(encode(front, connection, |reply| {
                reply.array(names.len());
                names.iter().for_each(|name| reply.bulk(name));
            }))
        }
        (b"numsub", names) => {
            let counts =
                census(front, connection, kind, names.iter().map(|&name| (key_slot(name), Some(name))))
                    .await?;
            Ok(encode(front, connection, |reply| {
                reply.array(2 * names.len());
                for &name in names {
                    reply.bulk(name);
                    reply.count(counts.get(name).copied().unwrap_or(0));
                }
            }))
        }
        (b"numpat", []) if kind == Kind::Channel => {
            let counts = census(front, connection, Kind::Pattern, slots).await?;
            Ok(encode(front, connection, |reply| reply.count(counts.len())))
        }
        (b"numpat", _) if kind == Kind::Channel => {
            Err(front.encode_error(Rejection::WrongArity("pubsub|numpat")))
        }
        _ => Err(unknown_subcommand(front, call.request())),
    }
}

/// Asks each slot's owner for one topic, or for all. A cluster client adds up the nodes' own clients, so it gets only those.
async fn census<'a>(
    front: &Rc<Front>,
    connection: &Connection,
    kind: Kind,
    questions: impl Iterator<Item = (u16, Option<&'a [u8]>)>,
) -> Result<BTreeMap<Bytes, usize>, Bytes> {
    let (all, mut counts) = (&front.subscriptions, BTreeMap::new());
    if connection.port == Port::Cluster {
        let count = |topic: &Topic, audience: &Rc<Audience>| {
            counts.extend(
                (topic.kind == kind).then(|| (topic.name.clone(), audience.subscriptions.borrow().len())),
            );
        };
        all.time_slice.visit(&all.by_topic, .., count).await;
        return Ok(counts);
    }
    let put = |(slot, name): (u16, Option<&[u8]>)| {
        ask(
            front,
            slot,
            Work::Listening(Box::new(Listening::Count { kind, name: name.map(Bytes::copy_from_slice) })),
        )
    };
    let mut answers = stream::iter(questions).map(put).buffered(QUESTIONS_AT_ONCE);
    while let Some(answer) = answers.try_next().await? {
        for pair in answer.as_array().ok_or(MALFORMED_REPLY)?.chunks_exact(2) {
            let (name, count) = pair[0].as_bytes().zip(pair[1].as_integer()).ok_or(MALFORMED_REPLY)?;
            counts.insert(name.clone(), count as usize);
            all.time_slice.pace().await;
        }
    }
    Ok(counts)
}
