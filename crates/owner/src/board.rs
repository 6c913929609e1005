//! Who listens to one partition during one stay, and to what. `tenure_orders::news` has the rules.
//!
//! S94: whatever grows with a board's topics or messages is a chore, which waits for its turn and may take several.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use tenure_collections::Expiry;
use tenure_commands::{Events, Message, Pattern};
use tenure_host::{Chores, Instant, Signal, TimeSlice, hooks, now, sleep_until, spawn};
use tenure_orders::PartitionId;
use tenure_orders::news::{Bequest, Item, Kind, MOST_PATTERNS, MOST_TOPIC_BYTES, News, Post, Topic};
use tenure_store::Observer;

use crate::caller::Caller;

/// These three are for all of an owner's boards together.
const BACKLOG_BYTES: usize = 32 << 20;
const ALL_TOPIC_BYTES: usize = 16 * MOST_TOPIC_BYTES;
const ALL_PATTERNS: usize = 8 * MOST_PATTERNS;
/// They come within milliseconds, unless the giver has died or is cut off.
const BEQUESTS_PATIENCE: Duration = Duration::from_secs(2);

/// What an owner's boards share.
#[derive(Default)]
pub struct Hall {
    pub events: Cell<Events>,
    pub for_neighbour: RefCell<Vec<News>>,
    /// Notified when the neighbour has news, or answers.
    pub has_output: Signal,
    time_slice: Rc<TimeSlice>,
    backlog_bytes: Cell<usize>,
    topic_bytes: Cell<usize>,
    /// One takes 8 KiB, and is on every board.
    patterns: RefCell<BTreeMap<Bytes, Weak<Pattern>>>,
}

impl Hall {
    fn compile(&self, text: &Bytes) -> Option<Rc<Pattern>> {
        let patterns = &mut *self.patterns.borrow_mut();
        patterns.get(text).and_then(Weak::upgrade).or_else(|| {
            let pattern = Rc::new(Pattern::new(text).ok().filter(|_| patterns.len() < ALL_PATTERNS)?);
            patterns.insert(text.clone(), Rc::downgrade(&pattern));
            Some(pattern)
        })
    }
}

#[derive(Clone)]
pub enum Reader {
    Neighbour,
    Caller(Rc<Caller>),
    /// S93: a front that has yet to open its feed again. The backlog keeps its messages.
    Expected,
}

impl Reader {
    fn is(&self, other: &Reader) -> bool {
        match (self, other) {
            (Reader::Caller(one), Reader::Caller(other)) => Rc::ptr_eq(one, other),
            both => matches!(both, (Reader::Neighbour, Reader::Neighbour)),
        }
    }
}

struct Feed {
    reader: Reader,
    front: u128,
    /// It goes on from a feed of the former owner.
    is_carried_over: bool,
}

#[derive(Default)]
struct Audience {
    pattern: Option<Rc<Pattern>>,
    /// Each feed that has the topic, and for how many clients. One that has ended stays until the next sweep.
    feeds: Vec<(u64, u32)>,
}

pub struct Board {
    me: Weak<Board>,
    hall: Rc<Hall>,
    chores: Rc<Chores>,
    partition: PartitionId,
    pub epoch: u32,
    /// The store's count of lost partitions, when this one was last seen serving.
    pub losses: Cell<u64>,
    /// Counts its news.
    pub heard_by_neighbour: Cell<u64>,
    feeds: RefCell<BTreeMap<u64, Feed>>,
    /// By kind.
    topics: [RefCell<BTreeMap<Bytes, Audience>>; Kind::ALL.len()],
    needs_sweep: Cell<bool>,
    /// S93: `None` unless the last bequest has yet to come.
    bequests_due_by: Cell<Option<Instant>>,
    /// Those that wait for it.
    counts: RefCell<Vec<LocalBoxFuture<'static, ()>>>,
    /// Fronts that have closed their feeds since the handover, which outdates their bequests.
    gone: RefCell<BTreeSet<u128>>,
    /// Every message since the partition arrived, until they are too many or too old.
    backlog: RefCell<Option<Vec<Post>>>,
    events_on_arrival: Events,
}

impl Board {
    pub fn new(
        hall: Rc<Hall>,
        partition: PartitionId,
        epoch: u32,
        losses: u64,
        was_given: bool,
    ) -> Rc<Board> {
        let (heard_by_neighbour, feeds, topics, needs_sweep, counts, gone) = Default::default();
        Rc::new_cyclic(|me| Board {
            me: me.clone(),
            chores: Chores::new(hall.time_slice.clone()),
            losses: losses.into(),
            bequests_due_by: (was_given && !hooks::sabotaged("S93"))
                .then(|| now() + BEQUESTS_PATIENCE)
                .into(),
            backlog: Some(Vec::new()).into(),
            events_on_arrival: hall.events.get(),
            hall,
            partition,
            epoch,
            heard_by_neighbour,
            feeds,
            topics,
            needs_sweep,
            counts,
            gone,
        })
    }

    /// All that changes or counts its topics, or posts to it, must be called from such a chore.
    pub fn in_turn(&self, chore: impl AsyncFnOnce(Rc<Board>) + 'static) {
        let me = self.me.upgrade().expect("it is in use");
        self.chores.add(async move { chore(me).await });
    }

    pub fn has_key_topics(&self) -> bool {
        !self.topics[Kind::Key as usize].borrow().is_empty()
    }

    pub fn is_open(&self, feed: u64, reader: &Reader) -> bool {
        self.feeds.borrow().get(&feed).is_some_and(|feed| feed.reader.is(reader))
    }

    pub async fn open(
        &self,
        feed: u64,
        (reader, front): (Reader, u128),
        after: Option<u32>,
        events: Events,
        topics: &[(Topic, u32)],
    ) -> Vec<usize> {
        self.remove(|_, other| other.reader.is(&reader));
        self.stop_expecting(front);
        self.sweep().await;
        let is_whole = after.is_some_and(|epoch| self.follows(epoch))
            && self.backlog.borrow().is_some()
            && self.events_on_arrival.include(events);
        self.feeds.borrow_mut().insert(feed, Feed { reader, front, is_carried_over: is_whole });
        self.send(feed, Item::Opened { epoch: self.epoch, is_whole });
        let refused = self.tune(feed, topics).await;
        let backlog = (0..).map_while(|at| self.backlog.borrow().as_ref()?.get(at).cloned());
        for post in backlog.take_while(|_| is_whole && !hooks::sabotaged("S35.backlog")) {
            if self.listeners(&post.message).await.contains_key(&feed) {
                hooks::probe("owner: a feed caught up after a handover");
                self.send(feed, Item::Message(post));
            }
        }
        refused
    }

    fn follows(&self, epoch: u32) -> bool {
        epoch.wrapping_add(1) == self.epoch
    }

    /// S77: returns the places of the topics that there is no room for. They cost the feed nothing else.
    pub async fn tune(&self, feed: u64, topics: &[(Topic, u32)]) -> Vec<usize> {
        let mut refused = Vec::new();
        if !self.feeds.borrow().contains_key(&feed) {
            return refused;
        } else if topics.iter().any(|(topic, _)| topic.kind == Kind::Pattern) {
            self.hall.patterns.borrow_mut().retain(|_, pattern| pattern.strong_count() > 0);
        }
        for (place, (topic, clients)) in topics.iter().enumerate() {
            self.hall.time_slice.pace().await;
            refused.extend(self.set(feed, topic, *clients).is_none().then_some(place));
        }
        refused
    }

    fn set(&self, feed: u64, topic: &Topic, clients: u32) -> Option<()> {
        let (topics, all_bytes) =
            (&mut *self.topics[topic.kind as usize].borrow_mut(), &self.hall.topic_bytes);
        let is_new = clients > 0
            && topics.get(&topic.name).is_none_or(|it| it.feeds.iter().all(|&(other, _)| other != feed));
        if is_new && all_bytes.get() > ALL_TOPIC_BYTES {
            return None;
        }
        let pattern =
            if is_new && topic.kind == Kind::Pattern { Some(self.hall.compile(&topic.name)?) } else { None };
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

    /// Each feed that has not ended, with its count of clients.
    fn shares(&self, audience: &Audience) -> impl Iterator<Item = (u64, usize)> {
        let open = audience.feeds.iter().filter(|(feed, _)| self.feeds.borrow().contains_key(feed));
        open.map(|&(feed, clients)| (feed, clients as usize))
    }

    fn clients(&self, audience: &Audience) -> usize {
        self.shares(audience).map(|(_, clients)| clients).sum()
    }

    /// How many of each feed's subscriptions the message is for.
    async fn listeners(&self, message: &Message) -> BTreeMap<u64, usize> {
        self.hall.time_slice.pace().await;
        let mut listeners = BTreeMap::new();
        let mut add = |audience: &Audience| {
            self.shares(audience).for_each(|(feed, clients)| *listeners.entry(feed).or_default() += clients)
        };
        self.topics[Kind::of(message) as usize].borrow().get(&message.channel).into_iter().for_each(&mut add);
        let add_if_matching = |_: &Bytes, audience: &Audience| {
            if audience.pattern.as_ref().is_some_and(|pattern| pattern.matches(&message.channel)) {
                add(audience);
            }
        };
        if !message.is_sharded {
            self.hall.time_slice.visit(&self.topics[Kind::Pattern as usize], .., add_if_matching).await;
        }
        listeners
    }

    /// Those of each chosen feed, with their counts of clients.
    async fn topics_of(
        &self,
        kinds: &[Kind],
        is_chosen: impl Fn(u64) -> bool,
    ) -> BTreeMap<u64, Vec<(Topic, u32)>> {
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for &kind in kinds {
            let note = |name: &Bytes, audience: &Audience| {
                for &(feed, clients) in audience.feeds.iter().filter(|&&(feed, _)| is_chosen(feed)) {
                    found.entry(feed).or_default().push((Topic { kind, name: name.clone() }, clients));
                }
            };
            self.hall.time_slice.visit(&self.topics[kind as usize], .., note).await;
        }
        found
    }

    /// Returns its count of subscriptions.
    pub async fn post(&self, post: Post) -> usize {
        let listeners = self.listeners(&post.message).await;
        listeners.keys().for_each(|&feed| self.send(feed, Item::Message(post.clone())));
        if self.hall.backlog_bytes.get() > BACKLOG_BYTES {
            self.drop_backlog();
        } else if let Some(backlog) = &mut *self.backlog.borrow_mut() {
            self.hall.backlog_bytes.update(|bytes| bytes + post.bytes());
            backlog.push(post);
        }
        listeners.values().sum()
    }

    /// No feed of the former owner can go on from here, so none is expected any more.
    pub fn drop_backlog(&self) {
        let Some(backlog) = self.backlog.take() else { return };
        self.hall.backlog_bytes.update(|bytes| bytes - backlog.iter().map(Post::bytes).sum::<usize>());
        self.remove(|_, feed| matches!(feed.reader, Reader::Expected));
        self.bequests_due_by.take();
    }

    pub async fn bequests(&self) -> Vec<Bequest> {
        let bequest = |(feed, topics)| {
            let front =
                self.feeds.borrow().get(&feed).filter(|it| !matches!(it.reader, Reader::Expected))?.front;
            Some(Bequest { epoch: self.epoch, front, feed, topics })
        };
        let topics = self.topics_of(&[Kind::Channel, Kind::Shard, Kind::Pattern], |_| true).await;
        topics.into_iter().filter_map(bequest).collect()
    }

    pub async fn inherit(&self, &Bequest { epoch, front, feed, ref topics }: &Bequest) {
        if self.knows_its_listeners() || !self.follows(epoch) {
            return;
        }
        let is_outdated =
            self.gone.borrow().contains(&front) || self.feeds.borrow().values().any(|it| it.front == front);
        if topics.is_empty() {
            self.end_bequests().await;
        } else if !is_outdated {
            self.feeds
                .borrow_mut()
                .insert(feed, Feed { reader: Reader::Expected, front, is_carried_over: false });
            self.tune(feed, topics).await;
        }
    }

    async fn end_bequests(&self) {
        self.bequests_due_by.take();
        for count in self.counts.take() {
            count.await;
        }
    }

    fn stop_expecting(&self, front: u128) {
        self.remove(|_, feed| feed.front == front && matches!(feed.reader, Reader::Expected));
    }

    pub fn knows_its_listeners(&self) -> bool {
        self.bequests_due_by.get().is_none()
    }

    /// S93: runs `count` now, or in a later chore. If the bequests do not come, a feed that it misses cannot go on either.
    pub async fn when_known(&self, count: impl AsyncFnOnce(Rc<Board>) + 'static) {
        let me = self.me.upgrade().expect("it is in use");
        let Some(due_by) = self.bequests_due_by.get() else { return count(me).await };
        if self.counts.borrow().is_empty() {
            spawn(me.clone().give_up_on_bequests(due_by));
        }
        self.counts.borrow_mut().push(Box::pin(async move { count(me).await }));
    }

    async fn give_up_on_bequests(self: Rc<Self>, due_by: Instant) {
        sleep_until(due_by).await;
        self.in_turn(async |board| {
            if !board.knows_its_listeners() {
                board.drop_backlog();
            }
            board.end_bequests().await;
        });
    }

    pub fn count_by_name(&self, message: &Message) -> usize {
        let topics = self.topics[Kind::of(message) as usize].borrow();
        topics.get(&message.channel).map_or(0, |audience| self.clients(audience))
    }

    pub async fn count(&self, message: &Message) -> usize {
        self.listeners(message).await.values().sum()
    }

    pub async fn census(&self, kind: Kind, name: Option<&Bytes>) -> Vec<(Bytes, usize)> {
        let (mut counts, bound) = (Vec::new(), name.map_or(Bound::Unbounded, Bound::Included));
        let count = |name: &Bytes, audience: &Audience| {
            let clients = self.clients(audience);
            counts.extend((clients > 0).then(|| (name.clone(), clients)));
        };
        self.hall.time_slice.visit(&self.topics[kind as usize], (bound, bound), count).await;
        counts
    }

    fn send(&self, feed: u64, item: Item) {
        let Some(reader) = self.feeds.borrow().get(&feed).map(|feed| feed.reader.clone()) else { return };
        if matches!(&reader, Reader::Caller(caller) if !caller.has_room_for_news()) {
            self.end(false, |id, _| id == feed);
        } else {
            self.push(feed, &reader, item);
        }
    }

    fn push(&self, feed: u64, reader: &Reader, item: Item) {
        let news = News { partition: self.partition, feed, item };
        match reader {
            Reader::Caller(caller) if caller.is_open() => caller.send_news(news),
            Reader::Neighbour => {
                self.heard_by_neighbour.update(|count| count + 1);
                self.hall.for_neighbour.borrow_mut().push(news);
                self.hall.has_output.notify();
            }
            Reader::Caller(_) | Reader::Expected => {}
        }
    }

    pub fn close(&self, feed: u64, front: u128) {
        self.remove(|id, _| id == feed);
        self.stop_expecting(front);
        self.gone.borrow_mut().extend((!self.knows_its_listeners()).then_some(front));
    }

    pub fn forget(&self, reader: &Reader) {
        self.remove(|_, feed| feed.reader.is(reader));
    }

    /// S36: the former owner may have given them a message that is about to be repeated, and kept no receipt.
    pub fn end_feeds_carried_over(&self) {
        self.drop_backlog();
        self.end(false, |_, feed| feed.is_carried_over);
    }

    /// A front that has been silent for long may still count on them.
    pub async fn end_feeds_of_events(&self) {
        let topics = self.topics_of(&[Kind::Channel, Kind::Pattern], |_| true).await;
        self.end(false, |id, _| {
            topics.get(&id).is_some_and(|it| it.iter().any(|(topic, _)| topic.may_get_events()))
        });
    }

    pub async fn end_stay(&self, was_handed_over: bool) {
        self.end_bequests().await;
        self.drop_backlog();
        self.end(was_handed_over, |_, _| true);
    }

    fn end(&self, is_whole: bool, is_chosen: impl Fn(u64, &Feed) -> bool) {
        for (id, feed) in self.remove(is_chosen) {
            self.push(id, &feed.reader, Item::Ended { is_whole });
        }
    }

    fn remove(&self, is_chosen: impl Fn(u64, &Feed) -> bool) -> Vec<(u64, Feed)> {
        let removed = Vec::from_iter(self.feeds.borrow_mut().extract_if(.., |&id, feed| is_chosen(id, feed)));
        if !removed.is_empty() && !self.needs_sweep.replace(true) {
            self.in_turn(async |board| board.sweep().await);
        }
        removed
    }

    /// Takes the feeds that have ended out of their audiences.
    async fn sweep(&self) {
        if !self.needs_sweep.take() {
            return;
        }
        for (feed, topics) in
            self.topics_of(&Kind::ALL, |feed| !self.feeds.borrow().contains_key(&feed)).await
        {
            for (topic, _) in topics {
                self.hall.time_slice.pace().await;
                self.set(feed, &topic, 0);
            }
        }
    }
}

impl Observer for Board {
    fn note_saved(&self, key: &[u8]) {
        let topics = self.topics[Kind::Key as usize].borrow();
        let awaited = topics.get_key_value(key).map(|(key, it)| (key.clone(), it.feeds.clone()));
        drop(topics);
        if let Some((key, feeds)) = awaited {
            feeds.into_iter().for_each(|(feed, _)| self.send(feed, Item::Changed(key.clone())));
        }
    }

    fn note_expired(&self, key: &[u8], expiry: Expiry) {
        for message in self.hall.events.get().of_expiry(expiry, key) {
            self.in_turn(async |board| _ = board.post(Post { message, stand_ins: None }).await);
        }
    }

    fn awaits_expiries(&self) -> bool {
        self.hall.events.get().include_expiry()
    }

    fn wants_old_values(&self) -> bool {
        self.hall.events.get().need_old_values()
    }
}
