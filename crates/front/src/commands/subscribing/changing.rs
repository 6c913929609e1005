//! The course of a request that starts or ends subscriptions: it takes its topics, waits for their owners, and is settled.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::select;
use tenure_commands::{Call, ServerCommand};
use tenure_host::{hooks, now, sleep_until, spawn, timeout};
use tenure_orders::news::{Kind, Topic};
use tenure_resp::Reply;

use super::{add, forget_when_closed, own, remove, set_wanted, topics_from, topics_of};
use crate::client::Connection;
use crate::news::{self, Confirmations};
use crate::replies;
use crate::state::Front;
use crate::state::subscriptions::{Change, Subscription};

/// Once subscriptions have gone, the answer waits only so that counts of subscribers are right from then on.
const UNSUBSCRIBING_PATIENCE: Duration = Duration::from_millis(200);
/// Longer than a takeover, and within the 5 s in which every request is answered.
const OWNERS_PATIENCE: Duration = Duration::from_secs(4);
/// S94: a request that changes more topics than this, in all feeds together, takes the rest in later turns.
const CHANGES_AT_ONCE: usize = 4096;
const GAP: &[u8] = b"-ERR earlier messages may have been missed, so this connection is closing\r\n";

fn kind_of(call: &Call) -> Kind {
    match call.command().name {
        "psubscribe" | "punsubscribe" => Kind::Pattern,
        "ssubscribe" | "sunsubscribe" => Kind::Shard,
        _ => Kind::Channel,
    }
}

/// S98: an unanswered request may yet make a message, which a change of subscriptions must not overtake.
fn would_overtake(front: &Front, connection: &Connection) -> bool {
    let first =
        front.subscriptions.by_connection.borrow().get(&connection.id).map_or(0, |it| it.in_order_below);
    let output = connection.output.borrow();
    !output.has_answered(first..output.next_ticket())
}

fn acknowledge(command: &str, name: Option<&[u8]>, count: usize, reply: &mut Reply<'_>) {
    reply.push(3);
    reply.bulk(command);
    reply.bulk_or_null(name);
    reply.count(count);
}

/// It is answered once the owners know of it. Any message that comes sooner waits behind that answer.
pub fn subscribe(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) {
    begin_change(front, connection, call, true);
}

/// S135: it is answered behind every message that was published before it came.
pub fn unsubscribe(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) {
    begin_change(front, connection, call, false);
}

/// Runs `reset` again once the connection has no subscriptions, and has been sent their last messages.
pub fn end_all_before(front: &Rc<Front>, connection: &Rc<Connection>, reset: Call) {
    begin_change(front, connection, &reset, false);
    connection.park(reset);
}

fn is_reset(call: &Call) -> bool {
    call.server_command() == Some(ServerCommand::Reset)
}

fn begin_change(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call, is_start: bool) {
    if would_overtake(front, connection) {
        return connection.park(call.clone());
    }
    front.subscriptions.by_connection.borrow_mut().entry(connection.id).or_insert_with(|| {
        spawn(forget_when_closed(front.clone(), connection.clone()));
        Default::default()
    });
    let (protocol, restrictions) =
        (connection.session.borrow().protocol, connection.session.borrow().restrictions());
    let change = Rc::new(Change { is_start, protocol, restrictions, ..Change::default() });
    let ticket = connection.reserve(call.request().frame().len(), false);
    connection.output.borrow_mut().keep_all_replies();
    let earlier = own(front, connection).latest_change.replace(change.clone());
    own(front, connection).in_order_below = ticket + 1;
    let (topics, confirmations, is_cut_off) = Default::default();
    let mut request = Changing {
        front: front.clone(),
        connection: connection.clone(),
        change,
        topics,
        confirmations,
        is_cut_off,
    };
    let unsettled_until = move |front: &Front, connection: &Connection, call: &Call| {
        news::unsettled_until(
            front,
            connection,
            topics_to_change(front, connection, call, 0).take_while(|_| is_start),
        )
    };
    let has_more = unsettled_until(front, connection, call).is_some()
        || request.take_some(&mut topics_to_change(front, connection, call, 0));
    if has_more {
        connection.raise_barrier();
    }
    let (front, connection, call) = (front.clone(), connection.clone(), call.clone());
    spawn(async move {
        if has_more {
            while let Some(settled_at) = unsettled_until(&front, &connection, &call) {
                sleep_until(settled_at).await;
            }
            let mut rest = topics_to_change(&front, &connection, &call, request.topics.len());
            while !connection.is_closed() && request.take_some(&mut rest) {
                front.subscriptions.time_slice.pace().await;
            }
        }
        select(pin!(connection.closed.until(|| connection.is_closed())), pin!(request.await_owners())).await;
        if let Some(earlier) = earlier {
            earlier.settled().await;
        }
        let reply = request.settle(&call).await;
        // The reply takes the room of the subscriptions that have gone.
        replies::charge(&front, &connection, connection.buffered_bytes());
        replies::answer(&front, &connection, ticket, reply);
    });
}

/// Those after the first `taken`.
fn topics_to_change<'a>(
    front: &'a Front,
    connection: &'a Connection,
    call: &'a Call,
    taken: usize,
) -> Box<dyn Iterator<Item = Topic> + 'a> {
    let kind = kind_of(call);
    // Those that were taken are no longer the connection's.
    if is_reset(call) {
        return Box::new(topics_of(front, connection));
    } else if call.request().argument_count() == 1 {
        return Box::new(topics_from(front, connection, kind).take_while(move |topic| topic.kind == kind));
    }
    let names = call.request().arguments_from(1).skip(taken);
    Box::new(names.map(move |name| Topic { kind, name: Bytes::copy_from_slice(name) }))
}

/// A request's work on its [`Change`].
struct Changing {
    front: Rc<Front>,
    connection: Rc<Connection>,
    change: Rc<Change>,
    topics: Vec<Topic>,
    confirmations: Confirmations,
    /// It could not hear from every owner.
    is_cut_off: bool,
}

impl Changing {
    /// Returns whether there may be more to take.
    fn take_some(&mut self, rest: &mut impl Iterator<Item = Topic>) -> bool {
        let (Changing { front, connection, change, topics, confirmations, .. }, mut changes) = (self, 0);
        while changes < CHANGES_AT_ONCE
            && change.outcome.get().is_none()
            && let Some(topic) = rest.next()
        {
            changes += news::partitions_of(front.layout, &topic).len();
            if change.is_start
                && let Err(error) = add(front, connection, &topic, confirmations)
            {
                _ = change.outcome.set(Err(error));
                break;
            }
            with_subscription(front, connection, &topic, |it| {
                if !it.changes.back().is_some_and(|last| Rc::ptr_eq(last, change)) {
                    it.changes.push_back(change.clone());
                }
                if !change.is_start {
                    confirmations.ask_about(front, &topic);
                }
            });
            set_wanted(front, connection, &topic, change.is_start);
            topics.push(topic);
        }
        // So that time slices see what this took.
        now();
        changes >= CHANGES_AT_ONCE
    }

    async fn await_owners(&mut self) {
        let Changing { front, connection, change, topics, confirmations, is_cut_off } = self;
        if change.outcome.get().is_some() {
            return;
        }
        let confirm = async {
            if !change.is_start {
                return confirmations.drain(OWNERS_PATIENCE).await;
            } else if topics.iter().any(Topic::may_get_events) {
                timeout(OWNERS_PATIENCE, news::await_setting(front)).await?;
                confirmations.ask_again();
            }
            confirmations.try_wait().await
        };
        *is_cut_off = confirm.await.is_none();
        if *is_cut_off {
            // S96: ioredis may renew only what was confirmed. The close tells that nothing can be counted on.
            front.clients.end(connection);
        }
        if change.is_start {
            change.outcome.get_or_init(|| Ok(front.subscriptions.moment()));
        }
    }

    /// S136: a library takes an error for a request's whole reply, so one that gets an error changes nothing.
    async fn settle(self, call: &Call) -> Bytes {
        let (front, connection, change) = (&self.front, &self.connection, &self.change);
        let (outcome, names_topics) =
            (change.outcome.get().cloned().transpose(), call.request().argument_count() > 1);
        let (mut output, mut removals) = (BytesMut::new(), Confirmations::default());
        let (command, count) = (call.command().name, || *own(front, connection).count(kind_of(call)));
        let mut has_gap = false;
        for topic in self.topics {
            front.subscriptions.time_slice.pace().await;
            with_subscription(front, connection, &topic, |it| {
                it.has_gap.update(|has| has || self.is_cut_off);
                has_gap |= it.has_gap.get();
            });
            let before = count();
            settle_topic(front, connection, &topic, change, &mut removals);
            if names_topics || count() != before {
                acknowledge(
                    command,
                    Some(&topic.name),
                    count(),
                    &mut Reply::new(&mut output, change.protocol),
                );
            }
        }
        if has_gap && !change.is_start && !hooks::sabotaged("S135.gap") {
            assert!(connection.is_ending(), "S35: a gap ends its connection");
            output = GAP.into();
        } else if is_reset(call) {
            output.clear();
        } else if output.is_empty() {
            acknowledge(command, None, count(), &mut Reply::new(&mut output, change.protocol));
        }
        change.is_settled.set(true);
        change.has_settled.notify();
        timeout(UNSUBSCRIBING_PATIENCE, removals.wait()).await;
        let messages = change.messages.take();
        let (mut first, second) = if change.is_start { (output, messages) } else { (messages, output) };
        first.unsplit(second);
        outcome.err().unwrap_or(first.freeze())
    }
}

fn settle_topic(
    front: &Rc<Front>,
    connection: &Connection,
    topic: &Topic,
    change: &Rc<Change>,
    removals: &mut Confirmations,
) {
    let is_over = with_subscription(front, connection, topic, |it| {
        if it.changes.front().is_some_and(|first| Rc::ptr_eq(first, change)) {
            it.changes.pop_front();
            let was_on = it.on_since.is_some();
            it.on_since = change.outcome.get().and_then(|start| it.on_since.or(start.clone().ok()));
            let mut own = own(front, connection);
            let count = own.count(topic.kind);
            *count = *count + usize::from(it.on_since.is_some()) - usize::from(was_on);
        }
        it.on_since.is_none() && it.changes.is_empty()
    });
    if is_over == Some(true) {
        remove(front, connection, topic, removals);
    }
}

fn with_subscription<T>(
    front: &Front,
    connection: &Connection,
    topic: &Topic,
    work: impl FnOnce(&mut Subscription) -> T,
) -> Option<T> {
    front
        .subscriptions
        .by_topic
        .borrow()
        .get(topic)?
        .subscriptions
        .borrow_mut()
        .get_mut(&connection.id)
        .map(work)
}
