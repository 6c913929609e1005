//! Who listens to one partition during one stay, and to what. `tenure_orders::news` has the rule.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use tenure_commands::{Events, Message, Pattern};
use tenure_host::{Signal, hooks};
use tenure_orders::PartitionId;
use tenure_orders::news::{Item, Kind, MOST_PATTERNS, MOST_TOPIC_BYTES, News, Topic};
use tenure_store::Observer;

use crate::caller::Caller;

/// These three are for all of an owner's boards together.
const BACKLOG_BYTES: usize = 32 << 20;
const ALL_TOPIC_BYTES: usize = 16 * MOST_TOPIC_BYTES;
const ALL_PATTERNS: usize = 8 * MOST_PATTERNS;

/// What an owner's boards share.
#[derive(Default)]
pub struct Hall {
    pub events: Cell<Events>,
    pub for_neighbour: RefCell<Vec<News>>,
    /// Notified when the neighbour has news, or answers.
    pub has_output: Signal,
    backlog_bytes: Cell<usize>,
    topic_bytes: Cell<usize>,
    /// One takes 8 KiB, and is on every board.
    patterns: RefCell<BTreeMap<Bytes, Weak<Pattern>>>,
}

impl Hall {
    fn compile(&self, text: &Bytes) -> Option<Rc<Pattern>> {
        let patterns = &mut *self.patterns.borrow_mut();
        patterns.get(text).and_then(Weak::upgrade).or_else(|| {
            patterns.retain(|_, pattern| pattern.strong_count() > 0);
            let pattern = Rc::new(Pattern::new(text).ok().filter(|_| patterns.len() < ALL_PATTERNS)?);
            patterns.insert(text.clone(), Rc::downgrade(&pattern));
            Some(pattern)
        })
    }
}

struct Feed {
    /// `None` for the neighbour.
    caller: Option<Rc<Caller>>,
    /// It goes on from a feed of the former owner.
    is_carried_over: bool,
}

#[derive(Default)]
struct Audience {
    pattern: Option<Rc<Pattern>>,
    /// Each feed that has the topic, and for how many clients.
    feeds: Vec<(u64, u32)>,
}

impl Audience {
    fn clients(&self) -> usize {
        self.feeds.iter().map(|&(_, clients)| clients as usize).sum()
    }
}

pub struct Board {
    hall: Rc<Hall>,
    partition: PartitionId,
    pub epoch: u32,
    /// The store's count of lost partitions, when this one was last seen serving.
    pub losses: Cell<u64>,
    feeds: RefCell<BTreeMap<u64, Feed>>,
    /// By kind.
    topics: RefCell<[BTreeMap<Bytes, Audience>; Kind::ALL.len()]>,
    /// Every message since the partition arrived, until they are too many or too old.
    backlog: RefCell<Option<Vec<Message>>>,
    events_on_arrival: Events,
}

impl Board {
    pub fn new(hall: Rc<Hall>, partition: PartitionId, epoch: u32, losses: u64) -> Board {
        let (feeds, topics) = Default::default();
        let (backlog, events_on_arrival) = (RefCell::new(Some(Vec::new())), hall.events.get());
        Board { hall, partition, epoch, losses: losses.into(), feeds, topics, backlog, events_on_arrival }
    }

    pub fn has_key_topics(&self) -> bool {
        !self.topics.borrow()[Kind::Key as usize].is_empty()
    }

    pub fn is_open(&self, feed: u64, caller: Option<&Rc<Caller>>) -> bool {
        self.feeds.borrow().get(&feed).is_some_and(|feed| is_same(feed.caller.as_ref(), caller))
    }

    pub fn open(
        &self,
        feed: u64,
        caller: Option<&Rc<Caller>>,
        after: Option<u32>,
        events: Events,
        topics: &[(Topic, u32)],
    ) {
        self.remove(|_, other| is_same(other.caller.as_ref(), caller));
        let is_whole = after.is_some_and(|epoch| epoch.wrapping_add(1) == self.epoch)
            && self.backlog.borrow().is_some()
            && self.events_on_arrival.include(events);
        self.feeds.borrow_mut().insert(feed, Feed { caller: caller.cloned(), is_carried_over: is_whole });
        self.send(feed, Item::Opened { epoch: self.epoch, is_whole });
        self.tune(feed, topics);
        for message in
            self.backlog.borrow().iter().flatten().filter(|_| is_whole && !hooks::sabotaged("S35.backlog"))
        {
            if self.feeds_for(message).contains(&feed) {
                hooks::probe("owner: a feed caught up after a handover");
                self.send(feed, Item::Message(message.clone()));
            }
        }
    }

    /// A feed that asks for more than there is room for is ended.
    pub fn tune(&self, feed: u64, topics: &[(Topic, u32)]) {
        if topics.iter().try_for_each(|(topic, clients)| self.set(feed, topic, *clients)).is_none() {
            self.end(false, |id, _| id == feed);
        }
    }

    fn set(&self, feed: u64, topic: &Topic, clients: u32) -> Option<()> {
        let (topics, all_bytes) =
            (&mut self.topics.borrow_mut()[topic.kind as usize], &self.hall.topic_bytes);
        let pattern = if topic.kind == Kind::Pattern { Some(self.hall.compile(&topic.name)?) } else { None };
        if clients > 0 && all_bytes.get() > ALL_TOPIC_BYTES || !self.feeds.borrow().contains_key(&feed) {
            return None;
        }
        let audience = topics.entry(topic.name.clone()).or_insert(Audience { pattern, feeds: Vec::new() });
        let before = audience.feeds.len();
        audience.feeds.retain(|&(other, _)| other != feed);
        audience.feeds.extend((clients > 0).then_some((feed, clients)));
        all_bytes.update(|all| all + audience.feeds.len() * topic.bytes() - before * topic.bytes());
        if audience.feeds.is_empty() {
            topics.remove(&topic.name);
        }
        Some(())
    }

    pub fn count(&self, kind: Kind, name: Option<&Bytes>) -> Vec<(Bytes, usize)> {
        let topics = &self.topics.borrow()[kind as usize];
        let chosen =
            name.map_or_else(|| topics.range::<Bytes, _>(..), |name| topics.range::<Bytes, _>(name..=name));
        chosen.map(|(name, audience)| (name.clone(), audience.clients())).collect()
    }

    pub fn clients_for(&self, message: &Message) -> usize {
        let mut clients = 0;
        self.each_audience(message, |audience| clients += audience.clients());
        clients
    }

    fn feeds_for(&self, message: &Message) -> BTreeSet<u64> {
        let mut feeds = BTreeSet::new();
        self.each_audience(message, |audience| feeds.extend(audience.feeds.iter().map(|&(feed, _)| feed)));
        feeds
    }

    fn each_audience(&self, message: &Message, visit: impl FnMut(&Audience)) {
        let topics = self.topics.borrow();
        let matches =
            |it: &&Audience| it.pattern.as_ref().is_some_and(|pattern| pattern.matches(&message.channel));
        let by_pattern =
            topics[Kind::Pattern as usize].values().take_while(|_| !message.is_sharded).filter(matches);
        topics[Kind::of(message) as usize]
            .get(&message.channel)
            .into_iter()
            .chain(by_pattern)
            .for_each(visit);
    }

    pub fn post(&self, message: Message) {
        self.feeds_for(&message).into_iter().for_each(|feed| self.send(feed, Item::Message(message.clone())));
        if self.hall.backlog_bytes.get() > BACKLOG_BYTES {
            self.drop_backlog();
        } else if let Some(backlog) = &mut *self.backlog.borrow_mut() {
            self.hall.backlog_bytes.update(|bytes| bytes + message.bytes());
            backlog.push(message);
        }
    }

    pub fn drop_backlog(&self) {
        let own = self.backlog.take().iter().flatten().map(Message::bytes).sum::<usize>();
        self.hall.backlog_bytes.update(|bytes| bytes - own);
    }

    fn send(&self, feed: u64, item: Item) {
        let Some(caller) = self.feeds.borrow().get(&feed).map(|feed| feed.caller.clone()) else { return };
        if caller.as_ref().is_none_or(|caller| caller.has_room_for_news()) {
            self.push(feed, caller.as_ref(), item);
        } else {
            self.end(false, |id, _| id == feed);
        }
    }

    fn push(&self, feed: u64, caller: Option<&Rc<Caller>>, item: Item) {
        let news = News { partition: self.partition, feed, item };
        match caller {
            Some(caller) => caller.send_news(news),
            None => {
                self.hall.for_neighbour.borrow_mut().push(news);
                self.hall.has_output.notify();
            }
        }
    }

    pub fn close(&self, feed: u64) {
        self.remove(|id, _| id == feed);
    }

    pub fn forget(&self, caller: &Rc<Caller>) {
        self.remove(|_, feed| is_same(feed.caller.as_ref(), Some(caller)));
    }

    /// S36: the former owner may have given them a message that is about to be repeated, and kept no receipt.
    pub fn end_feeds_carried_over(&self) {
        self.drop_backlog();
        self.end(false, |_, feed| feed.is_carried_over);
    }

    /// A front that has been silent for long may still count on them.
    pub fn end_feeds_of_events(&self) {
        let mut feeds = BTreeSet::new();
        for kind in [Kind::Channel, Kind::Pattern].into_iter().filter(|_| !self.hall.events.get().are_none())
        {
            for (name, audience) in &self.topics.borrow()[kind as usize] {
                let is_for_events = Topic { kind, name: name.clone() }.may_get_events();
                feeds.extend(audience.feeds.iter().filter(|_| is_for_events).map(|&(feed, _)| feed));
            }
        }
        self.end(false, |id, _| feeds.contains(&id));
    }

    pub fn end_stay(&self, was_handed_over: bool) {
        self.drop_backlog();
        self.end(was_handed_over, |_, _| true);
    }

    fn end(&self, is_whole: bool, is_chosen: impl Fn(u64, &Feed) -> bool) {
        for (id, feed) in self.remove(is_chosen) {
            self.push(id, feed.caller.as_ref(), Item::Ended { is_whole });
        }
    }

    fn remove(&self, is_chosen: impl Fn(u64, &Feed) -> bool) -> BTreeMap<u64, Feed> {
        let removed =
            BTreeMap::from_iter(self.feeds.borrow_mut().extract_if(.., |&id, feed| is_chosen(id, feed)));
        for (kind, topics) in
            Kind::ALL.into_iter().zip(&mut *self.topics.borrow_mut()).filter(|_| !removed.is_empty())
        {
            topics.retain(|name, audience| {
                let gone = audience.feeds.extract_if(.., |(feed, _)| removed.contains_key(feed)).count();
                self.hall.topic_bytes.update(|all| all - gone * Topic { kind, name: name.clone() }.bytes());
                !audience.feeds.is_empty()
            });
        }
        removed
    }
}

fn is_same(one: Option<&Rc<Caller>>, other: Option<&Rc<Caller>>) -> bool {
    one.map(Rc::as_ptr) == other.map(Rc::as_ptr)
}

impl Observer for Board {
    fn note_saved(&self, key: &[u8], has_expired: bool) {
        let topics = self.topics.borrow();
        let awaited =
            topics[Kind::Key as usize].get_key_value(key).map(|(key, it)| (key.clone(), it.feeds.clone()));
        drop(topics);
        if let Some((key, feeds)) = awaited {
            feeds.into_iter().for_each(|(feed, _)| self.send(feed, Item::Changed(key.clone())));
        }
        if has_expired {
            self.hall.events.get().of_expiry(key).for_each(|message| self.post(message));
        }
    }
}
