//! `SUBSCRIBE`, `UNSUBSCRIBE` and their kin, and `PUBSUB`. Any node serves any channel, so nobody is redirected.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::select;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_commands::{Call, Pattern, Rejection};
use tenure_host::{spawn, timeout};
use tenure_orders::Work;
use tenure_orders::news::{Kind, Listening, MOST_PATTERNS, MOST_TOPIC_BYTES, Topic};
use tenure_resp::{Reply, key_slot};

use super::common::{Replied, encode, subcommand, unknown_subcommand};
use crate::client::Connection;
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
const QUESTIONS_AT_ONCE: usize = 8;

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

fn acknowledge(
    front: &Front,
    connection: &Connection,
    call: &Call,
    name: Option<&[u8]>,
    output: &mut BytesMut,
) {
    let reply = &mut Reply::new(output, connection.session.borrow().protocol);
    reply.push(3);
    reply.bulk(call.command().name);
    reply.bulk_or_null(name);
    reply.count(
        front
            .subscriptions
            .by_connection
            .borrow()
            .get(&connection.id)
            .map_or(0, |it| it.count(kind_of(call))),
    );
}

/// It is answered once the owners know of it. Any message that comes sooner waits behind that answer.
pub fn subscribe(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) {
    let (mut output, mut confirmations, mut topics) = (BytesMut::new(), Confirmations::default(), Vec::new());
    for topic in named_topics(call) {
        if let Err(error) = add(front, connection, &topic, &mut confirmations) {
            output.extend_from_slice(&error);
            break;
        }
        acknowledge(front, connection, call, Some(&topic.name), &mut output);
        topics.push(topic);
    }
    let ticket = connection.reserve(output.len(), false);
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        let confirm = async {
            if topics.iter().any(Topic::may_get_events) {
                news::await_setting(&front).await;
                confirmations.ask_again();
            }
            confirmations.wait().await;
        };
        select(pin!(confirm), pin!(connection.closed.until(|| connection.is_closed()))).await;
        for topic in &topics {
            let audiences = &mut *front.subscriptions.by_topic.borrow_mut();
            let own =
                audiences.get_mut(topic).and_then(|audience| audience.subscriptions.get_mut(&connection.id));
            own.into_iter().for_each(|subscription| subscription.is_confirmed = true);
        }
        replies::answer(&front, &connection, ticket, output.freeze());
    });
}

pub fn unsubscribe(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) {
    let (mut output, mut confirmations) = (BytesMut::new(), Confirmations::default());
    let mut topics = Vec::from_iter(named_topics(call));
    if topics.is_empty() {
        topics = topics_of(front, connection);
        topics.retain(|topic| topic.kind == kind_of(call));
    }
    for topic in &topics {
        remove(front, connection, topic, &mut confirmations);
        acknowledge(front, connection, call, Some(&topic.name), &mut output);
    }
    if topics.is_empty() {
        acknowledge(front, connection, call, None, &mut output);
    }
    let ticket = connection.reserve(output.len(), false);
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        timeout(UNSUBSCRIBING_PATIENCE, confirmations.wait()).await;
        replies::answer(&front, &connection, ticket, output.freeze());
    });
}

pub fn remove_all(front: &Rc<Front>, connection: &Connection) {
    for topic in topics_of(front, connection) {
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

fn add(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    topic: &Topic,
    confirmations: &mut Confirmations,
) -> Result<(), Bytes> {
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
            place.insert(Audience { pattern, subscriptions: BTreeMap::new() })
        }
    };
    let Entry::Vacant(place) = audience.subscriptions.entry(connection.id) else { return Ok(()) };
    place.insert(Subscription { connection: connection.clone(), is_confirmed: false });
    news::set_topic(front, topic, audience.subscriptions.len() as u32, confirmations);
    let by_connection = &mut *all.by_connection.borrow_mut();
    let own = by_connection.entry(connection.id).or_insert_with(|| {
        spawn(forget_when_closed(front.clone(), connection.clone()));
        Default::default()
    });
    own.all.insert(topic.clone());
    own.sharded += usize::from(topic.kind == Kind::Shard);
    connection.session.borrow_mut().subscribed_bytes += TABLES * topic.bytes();
    Ok(())
}

fn remove(front: &Rc<Front>, connection: &Connection, topic: &Topic, confirmations: &mut Confirmations) {
    let all = &front.subscriptions;
    let (audiences, by_connection) = (&mut *all.by_topic.borrow_mut(), &mut *all.by_connection.borrow_mut());
    let Some((audience, own)) = audiences.get_mut(topic).zip(by_connection.get_mut(&connection.id)) else {
        return;
    };
    if audience.subscriptions.remove(&connection.id).is_none() {
        return;
    }
    news::set_topic(front, topic, audience.subscriptions.len() as u32, confirmations);
    if audience.subscriptions.is_empty() {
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
    connection.closed.until(|| connection.is_closed()).await;
    remove_all(&front, &connection);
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
            let mut counts = census(front, connection, kind, slots).await?;
            counts.retain(|name, _| pattern.as_ref().is_none_or(|pattern| pattern.matches(name)));
            Ok(encode(front, connection, |reply| {
                reply.array(counts.len());
                counts.keys().for_each(|name| reply.bulk(name));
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
    if connection.port == crate::client::Port::Cluster {
        let audiences = front.subscriptions.by_topic.borrow();
        let own = audiences.iter().filter(|(topic, _)| topic.kind == kind);
        return Ok(own.map(|(topic, audience)| (topic.name.clone(), audience.subscriptions.len())).collect());
    }
    let put = |(slot, name): (u16, Option<&[u8]>)| {
        ask(
            front,
            slot,
            Work::Listening(Box::new(Listening::Count { kind, name: name.map(Bytes::copy_from_slice) })),
        )
    };
    let (mut answers, mut counts) =
        (stream::iter(questions).map(put).buffered(QUESTIONS_AT_ONCE), BTreeMap::new());
    while let Some(answer) = answers.try_next().await? {
        for pair in answer.as_array().ok_or(MALFORMED_REPLY)?.chunks_exact(2) {
            let (name, count) = pair[0].as_bytes().zip(pair[1].as_integer()).ok_or(MALFORMED_REPLY)?;
            counts.insert(name.clone(), count as usize);
        }
    }
    Ok(counts)
}
