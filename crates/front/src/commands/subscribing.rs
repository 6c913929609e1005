//! `SUBSCRIBE`, `UNSUBSCRIBE` and their kin, and `PUBSUB`. Any node serves any channel, but see `news::following`.

mod changing;

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures_util::future::select;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_commands::{Call, Pattern, Rejection};
use tenure_orders::Work;
use tenure_orders::news::{Kind, Listening, MOST_PATTERNS, MOST_TOPIC_BYTES, Topic};
use tenure_resp::{Value, key_slot};

pub use self::changing::{end_all_before, subscribe, unsubscribe};
use super::common::{Replied, encode, subcommand, unknown_subcommand};
use super::gathering::{ITEM_BYTES, Room, gather};
use crate::client::{Connection, Port};
use crate::news::{self, Confirmations};
use crate::routing::{MALFORMED_REPLY, ask};
use crate::state::Front;
use crate::state::subscriptions::{Audience, Subscription, Topics};

const MOST_NAME_BYTES: usize = 4 << 10;
/// A topic is in this many of a front's tables.
const TABLES: usize = 4;
const QUESTIONS_AT_ONCE: usize = 8;

/// Only for a connection that has asked for a change, and has not been forgotten.
fn own<'a>(front: &'a Front, connection: &Connection) -> RefMut<'a, Topics> {
    RefMut::map(front.subscriptions.by_connection.borrow_mut(), |all| {
        all.get_mut(&connection.id).expect("it is kept until its last change is settled")
    })
}

/// The connection's later requests go by this, and so need not wait for the owners.
fn set_wanted(front: &Front, connection: &Connection, topic: &Topic, is_wanted: bool) {
    let all = &mut own(front, connection).all;
    let was_wanted = if is_wanted { !all.insert(topic.clone()) } else { all.remove(topic) };
    if !connection.is_closed() {
        let [had, has] = [was_wanted, is_wanted].map(|is| usize::from(is) * TABLES * topic.bytes());
        let bytes = &mut connection.session.borrow_mut().subscribed_bytes;
        *bytes = *bytes + has - had;
    }
}

/// Until the changes that the connection has asked for by now are settled.
pub async fn await_changes(front: &Front, connection: &Connection) {
    let latest = front
        .subscriptions
        .by_connection
        .borrow()
        .get(&connection.id)
        .and_then(|it| it.latest_change.clone());
    if let Some(latest) = latest {
        latest.settled().await;
    }
}

/// They may change between any two. One that stays throughout comes once.
pub fn topics_of(front: &Front, connection: &Connection) -> impl Iterator<Item = Topic> {
    topics_from(front, connection, Kind::Channel)
}

fn topics_from(front: &Front, connection: &Connection, kind: Kind) -> impl Iterator<Item = Topic> {
    let mut start = Included(Topic { kind, name: Bytes::new() });
    std::iter::from_fn(move || {
        let by_connection = front.subscriptions.by_connection.borrow();
        let topic = by_connection.get(&connection.id)?.all.range((start.as_ref(), Unbounded)).next()?;
        start = Excluded(topic.clone());
        Some(topic.clone())
    })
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
    subscriptions.entry(connection.id).or_insert_with(|| {
        let (on_since, changes, heard_early, has_gap) = Default::default();
        let (connection, made_at) = (connection.clone(), all.moment());
        Subscription { connection, made_at, on_since, changes, heard_early, has_gap }
    });
    // A repeat waits for the owners too, since they may yet refuse the first.
    news::set_topic(front, topic, subscriptions.len() as u32, confirmations);
    Ok(())
}

fn remove(front: &Rc<Front>, connection: &Connection, topic: &Topic, confirmations: &mut Confirmations) {
    let all = &front.subscriptions;
    let audiences = &mut *all.by_topic.borrow_mut();
    let Some(audience) = audiences.get(topic) else { return };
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
    set_wanted(front, connection, topic, false);
}

async fn forget_when_closed(front: Rc<Front>, connection: Rc<Connection>) {
    let closed = pin!(connection.closed.until(|| connection.is_closed()));
    select(closed, pin!(news::end_when_left_behind(&front, &connection))).await;
    await_changes(&front, &connection).await;
    for topic in topics_of(&front, &connection) {
        remove(&front, &connection, &topic, &mut Confirmations::default());
        front.subscriptions.time_slice.pace().await;
    }
    front.subscriptions.by_connection.borrow_mut().remove(&connection.id);
}

/// `PUBSUB`.
pub async fn report(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    gather(front, async |room| report_in(room, front, connection, call).await).await
}

async fn report_in(room: &Room<'_>, front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    let (name, arguments) = subcommand(call.request());
    let (kind, name) =
        name.strip_prefix(b"shard").map_or((Kind::Channel, &name[..]), |name| (Kind::Shard, name));
    let slots = (0..front.layout.partitions).map(|partition| (front.layout.slots_of(partition).start, None));
    match (name, &arguments[..]) {
        (b"channels", [] | [_]) => {
            let pattern = arguments.first().map(|text| Pattern::new(text));
            let pattern = pattern.transpose().map_err(|error| front.encode_error(error))?;
            let mut names = Vec::new();
            for name in census(room, front, connection, kind, slots).await?.into_keys() {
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
                census(room, front, connection, kind, names.iter().map(|&name| (key_slot(name), Some(name))))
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
            let counts = census(room, front, connection, Kind::Pattern, slots).await?;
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
    room: &Room<'_>,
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
    let counts = RefCell::new(counts);
    let put = async |(slot, name): (u16, Option<&[u8]>)| {
        let question = Listening::Count { kind, name: name.map(Bytes::copy_from_slice) };
        let answer = ask(front, slot, Work::Listening(Box::new(question))).await?;
        let pairs = answer.as_array().ok_or(MALFORMED_REPLY)?;
        let bytes_of = |name: &Bytes| ITEM_BYTES + name.len();
        room.add(pairs.iter().filter_map(Value::as_bytes).map(bytes_of).sum())?;
        let mut repeated_bytes = 0;
        for pair in pairs.chunks_exact(2) {
            let (name, count) = pair[0].as_bytes().zip(pair[1].as_integer()).ok_or(MALFORMED_REPLY)?;
            // A copy, or it would keep its whole answer.
            if counts.borrow_mut().insert(Bytes::copy_from_slice(name), count as usize).is_some() {
                repeated_bytes += bytes_of(name);
            }
            all.time_slice.pace().await;
        }
        room.give_back(repeated_bytes)
    };
    stream::iter(questions).map(Ok).try_for_each_concurrent(QUESTIONS_AT_ONCE, put).await?;
    Ok(counts.take())
}
