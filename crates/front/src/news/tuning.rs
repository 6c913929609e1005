//! Keeping a feed open from each partition that has wanted topics, wherever that goes.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Chores, hooks, now, sleep, spawn, timeout};
use tenure_orders::news::{Kind, Listening, Topic};
use tenure_orders::{Layout, PartitionId, Work};
use tenure_resp::{Value, key_slot};

use super::checking::prove_ownership;
use super::events::wanted_events;
use super::hearing::{break_off, note_refusal};
use crate::routing::ask;
use crate::state::Front;
use crate::state::feeds::{Feed, State};

/// A partition's new owner can answer before the last news of its former one has come.
const END_PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const TOPICS_PER_TUNING: usize = 1024;

/// Any partition may have messages for it.
pub fn is_everywhere(topic: &Topic) -> bool {
    topic.kind == Kind::Pattern || topic.kind == Kind::Channel && topic.name.starts_with(b"__keyevent@")
}

/// A message comes from its channel's partition, and an event from its key's.
pub fn partitions_of(layout: Layout, topic: &Topic) -> Vec<PartitionId> {
    // A pattern with no wildcard, such as Celery's, has one channel. So most failures need not disconnect its subscribers.
    let kind = if topic.kind == Kind::Pattern && topic.first_wildcard().is_none() {
        Kind::Channel
    } else {
        topic.kind
    };
    if is_everywhere(&Topic { kind, name: topic.name.clone() }) {
        return (0..layout.partitions).collect();
    }
    let key = tenure_commands::key_of_events(&topic.name).filter(|_| kind == Kind::Channel);
    let slots = [key_slot(&topic.name)].into_iter().chain(key.map(|key| key_slot(&key)));
    slots.map(|slot| layout.partition_of(slot)).collect()
}

/// What some feeds have yet to confirm.
#[derive(Default)]
pub struct Confirmations(BTreeMap<PartitionId, (Rc<Feed>, u64)>);

impl Confirmations {
    pub fn of_feeds_with(front: &Front, is_wanted: fn(&Topic) -> bool) -> Confirmations {
        let feeds = front.feeds.borrow();
        let wanted = feeds.values().filter(|feed| feed.topics.borrow().keys().any(is_wanted));
        Confirmations(wanted.map(|feed| (feed.partition, (feed.clone(), feed.check()))).collect())
    }

    /// S155: an owner that has been replaced unawares would say that it has sent everything.
    pub fn ask_about(&mut self, front: &Front, topic: &Topic) {
        let feeds = front.feeds.borrow();
        for feed in partitions_of(front.layout, topic).iter().filter_map(|partition| feeds.get(partition)) {
            let wanted = if hooks::sabotaged("S155") { feed.check() } else { feed.doubt() };
            self.0.insert(feed.partition, (feed.clone(), wanted));
        }
    }

    /// S135: until subscribers have what the owners had sent when they were asked. `None` if one is out of reach.
    pub async fn drain(&self, patience: Duration) -> Option<()> {
        if !hooks::sabotaged("S135") {
            timeout(patience, self.try_wait()).await??;
            for (feed, _) in self.0.values() {
                feed.chores.catch_up().await;
            }
        }
        Some(())
    }

    pub fn ask_again(&mut self) {
        self.0.values_mut().for_each(|(feed, wanted)| *wanted = feed.check());
    }

    /// Until all have at the same moment.
    pub async fn wait(&self) {
        while self.try_wait().await.is_none() {}
    }

    /// The same, but it gives up if one of them finds its partition out of reach.
    pub async fn try_wait(&self) -> Option<()> {
        let began = now();
        while let Some((feed, _)) = self.0.values().find(|(feed, wanted)| feed.confirmed.get() < *wanted) {
            if feed.out_of_reach_at.get() > began {
                return None;
            }
            feed.has_confirmed.notified().await;
        }
        Some(())
    }
}

/// From now on, this many clients want the topic.
pub fn set_topic(front: &Rc<Front>, topic: &Topic, clients: u32, confirmations: &mut Confirmations) {
    for partition in partitions_of(front.layout, topic) {
        let open = || {
            let chores = Chores::new(front.subscriptions.time_slice.clone());
            let feed = Rc::new(Feed { front: Rc::downgrade(front), partition, chores, ..Feed::default() });
            spawn(keep_tuned(front.clone(), feed.clone()));
            feed
        };
        let feed = front.feeds.borrow_mut().entry(partition).or_insert_with(open).clone();
        let wanted = feed.set(topic, clients);
        confirmations.0.insert(partition, (feed, wanted));
    }
    front.topics_changed.notify();
}

pub async fn tell_owner(
    front: &Rc<Front>,
    partition: PartitionId,
    listening: Listening,
) -> Result<Value, Bytes> {
    ask(front, front.layout.slots_of(partition).start, Work::Listening(Box::new(listening))).await
}

async fn keep_tuned(front: Rc<Front>, feed: Rc<Feed>) {
    let slot = front.layout.slots_of(feed.partition).start;
    let send = |listening| tell_owner(&front, feed.partition, listening);
    let mut id = 0;
    while !feed.topics.borrow().is_empty() {
        let proven = feed.wanted.get();
        if feed.doubted.get().is_some() || feed.state.get() == State::Closed {
            let proof = prove_ownership(&front, slot).await;
            // A read settles no doubt that arose after it began.
            feed.doubted.update(|doubted| doubted.filter(|&reason| reason > proven));
            if proof.is_err() {
                break_off(&feed);
                feed.note_outage();
                continue;
            }
        }
        if front.subscriptions.time_slice.is_over() {
            front.subscriptions.time_slice.next().await;
        }
        let wanted = if feed.doubted.get().is_some() { proven } else { feed.wanted.get() };
        let before = feed.state.get();
        let topics = topics_to_send(&feed);
        let sent = Vec::from_iter(topics.iter().map(|(topic, _)| topic.clone()));
        let dropped = topics.iter().filter(|(_, clients)| *clients == 0).map(|(topic, _)| topic.clone());
        feed.dropping.replace(Rc::new(dropped.collect()));
        let listening = if let State::Open { .. } = before {
            Listening::Tune { feed: id, events: wanted_events(&front), topics }
        } else {
            id = tenure_host::random() as u64;
            feed.id.set(Some(id));
            let after = if let State::HandedOver(epoch) = before { Some(epoch) } else { None };
            Listening::Open { feed: id, after, events: wanted_events(&front), topics }
        };
        let is_all = feed.unsent.borrow().is_empty();
        let answer = send(listening).await;
        feed.dropping.take();
        let has_ended = || feed.id.get().is_none();
        if let Ok(open @ (Value::Integer(1) | Value::Array(_))) = &answer {
            let refused = open.as_array().into_iter().flatten().filter_map(Value::as_integer);
            refused
                .filter_map(|at| sent.get(at as usize))
                .for_each(|topic| note_refusal(&front, &feed, topic));
            // S34: the keys may have changed while no feed had them.
            sent.iter()
                .filter(|topic| topic.kind == Kind::Key && !hooks::sabotaged("S34.gap"))
                .for_each(|key| front.waiters.note_change(&key.name));
            if is_all && !has_ended() {
                feed.confirmed.set(wanted);
                feed.has_confirmed.notify();
            }
        } else {
            let has_subscribers =
                feed.topics.borrow().keys().next().is_some_and(|topic| topic.kind != Kind::Key);
            if answer.is_ok() && has_subscribers {
                timeout(END_PATIENCE, feed.changed.until(has_ended)).await;
            }
            if !has_ended() {
                break_off(&feed);
            }
            if answer.is_err() {
                feed.note_outage();
            }
            if before == State::Closed {
                sleep(RETRY_PAUSE).await;
            }
        }
        feed.changed.until(|| feed.confirmed.get() < feed.wanted.get()).await;
    }
    front.feeds.borrow_mut().remove(&feed.partition);
    _ = send(Listening::Close { feed: id }).await;
    feed.confirmed.set(u64::MAX);
    feed.has_confirmed.notify();
}

fn topics_to_send(feed: &Feed) -> Vec<(Topic, u32)> {
    let (topics, unsent) = (feed.topics.borrow(), &mut *feed.unsent.borrow_mut());
    let counted = |topic: Topic| {
        let clients = topics.get(&topic).copied().unwrap_or(0);
        (topic, clients)
    };
    if let State::Open { .. } = feed.state.get() {
        return std::iter::from_fn(|| unsent.pop_first()).take(TOPICS_PER_TUNING).map(counted).collect();
    }
    unsent.clear();
    topics.keys().cloned().map(counted).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_with_no_wildcard_needs_only_its_channels_partitions() {
        let layout = Layout { pool_id: 1, partitions: 64, copies: 2 };
        let of = |kind, name: &'static str| partitions_of(layout, &Topic { kind, name: name.into() });
        for (name, count) in [("/1.celery.pidbox", 1), ("__keyspace@0__:trip", 2), ("__keyevent@0__:set", 64)]
        {
            assert_eq!(
                (of(Kind::Pattern, name), of(Kind::Pattern, name).len()),
                (of(Kind::Channel, name), count)
            );
        }
        assert!(["a*", "a?", "[a]", "\\a"].into_iter().all(|name| of(Kind::Pattern, name).len() == 64));
    }
}
