//! An owner's [boards](crate::board): when they begin and end, fronts' orders to them, and executions' messages for them.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tenure_commands::{Events, Message, Messenger};
use tenure_host::{Instant, now, sleep, sleep_until, spawn};
use tenure_orders::news::{Listening, WantedEvents};
use tenure_orders::{Answer, Layout, Messages, Order, PartitionId, Work};
use tenure_resp::{Protocol, key_slot};
use tenure_store::{Observer, Standing};

use crate::board::{Board, Hall};
use crate::caller::Caller;
use crate::job::Source;
use crate::owner::{Neighbour, Owner};

/// A front follows a move within milliseconds, unless it is starved.
const BACKLOG_LIFE: Duration = Duration::from_secs(5);
/// A front that has subscribers asks for events every second.
const EVENTS_LIFE: Duration = Duration::from_secs(60);

pub struct Boards {
    pub hall: Rc<Hall>,
    layout: Layout,
    boards: RefCell<BTreeMap<PartitionId, Rc<Board>>>,
    /// The version of the setting, and when a front last asked for it.
    events_asked: Cell<Option<(u64, Instant)>>,
    /// Of the execution in progress, if it has any.
    pub messages: RefCell<Option<Box<Messages>>>,
}

impl Boards {
    pub fn new(layout: Layout) -> Boards {
        let (hall, boards, events_asked, messages) = Default::default();
        Boards { hall, layout, boards, events_asked, messages }
    }

    fn of(&self, partition: PartitionId) -> Option<Rc<Board>> {
        self.boards.borrow().get(&partition).cloned()
    }

    fn own_messages(&self) -> RefMut<'_, Box<Messages>> {
        RefMut::map(self.messages.borrow_mut(), Option::get_or_insert_default)
    }

    /// For an order that has been saved.
    #[cold]
    #[expect(clippy::boxed_local, reason = "the caller is on the path of every request")]
    pub fn post(&self, order: &Order, messages: Box<Messages>) {
        let Some(board) = self.of(order.partition) else { return };
        if order.is_repeat() {
            board.end_feeds_carried_over();
        }
        messages.to_post.into_iter().for_each(|message| board.post(message));
    }

    pub fn forget(&self, caller: &Rc<Caller>) {
        self.boards.borrow().values().for_each(|board| board.forget(caller));
    }
}

impl Messenger for Boards {
    fn count_listeners(&self, message: &Message) -> usize {
        self.of(self.layout.partition_of(key_slot(&message.channel)))
            .map_or(0, |board| board.clients_for(message))
    }

    fn deliver(&self, message: Message) {
        let mut messages = self.own_messages();
        messages.bytes += message.bytes();
        messages.to_post.push(message);
    }

    fn pass_back(&self, message: Message) {
        let mut messages = self.own_messages();
        // It is copied into the reply.
        messages.bytes += 2 * message.bytes();
        messages.to_pass_back.push(message);
    }

    #[inline]
    fn events(&self) -> Events {
        self.hall.events.get()
    }
}

impl<N: Neighbour> Owner<N> {
    pub(crate) fn put_up_board(&self, partition: PartitionId) {
        self.take_down_boards();
        let Some(epoch) = self.store.epoch(partition) else { return };
        let board = Rc::new(Board::new(self.boards.hall.clone(), partition, epoch, self.store.losses()));
        self.observe(partition, &board);
        let fresh = Rc::downgrade(&board);
        self.boards.boards.borrow_mut().insert(partition, board);
        spawn(async move {
            sleep(BACKLOG_LIFE).await;
            fresh.upgrade().inspect(|board| board.drop_backlog());
        });
    }

    fn take_down_boards(&self) {
        self.boards.boards.borrow_mut().retain(|&partition, board| {
            let stays = self.store.epoch(partition) == Some(board.epoch);
            if !stays {
                board.end_stay(board.losses.get() == self.store.losses());
            } else if self.store.standing(partition) == Standing::Serving {
                board.losses.set(self.store.losses());
            }
            stays
        });
    }

    pub(crate) async fn follow_departures(self: Rc<Self>) {
        loop {
            self.store.changed().notified().await;
            self.take_down_boards();
        }
    }

    fn observe(&self, partition: PartitionId, board: &Rc<Board>) {
        let is_needed = board.has_key_topics() || !self.boards.events().are_none();
        self.store.observe(partition, is_needed.then(|| board.clone() as Rc<dyn Observer>));
    }

    /// S38: events are made only while some front has subscribers that they may be for.
    pub fn want_events(self: &Rc<Self>, WantedEvents { version, events }: WantedEvents) {
        let before = self.boards.events_asked.get();
        if before.map_or(events.are_none(), |(known, _)| version < known) {
            return;
        }
        self.boards.events_asked.set(Some((version, now())));
        self.set_events(events);
        if before.is_none() {
            let owner = self.clone();
            spawn(async move {
                let end = || owner.boards.events_asked.get().map(|(_, at)| at + EVENTS_LIFE);
                while let Some(end) = end().filter(|&end| now() < end) {
                    sleep_until(end).await;
                }
                owner.boards.events_asked.take();
                owner.boards.boards.borrow().values().for_each(|board| board.end_feeds_of_events());
                owner.set_events(Events::default());
            });
        }
    }

    fn set_events(&self, events: Events) {
        if self.boards.hall.events.replace(events) != events {
            self.boards.boards.borrow().iter().for_each(|(&partition, board)| self.observe(partition, board));
        }
    }

    #[cold]
    pub(crate) fn listen(self: &Rc<Self>, source: Source<N>) {
        let Work::Listening(listening) = &source.order().work else {
            unreachable!("only such work comes here")
        };
        let answer = self.change_feed(&source, listening);
        self.answer(source, answer);
    }

    fn change_feed(self: &Rc<Self>, source: &Source<N>, listening: &Listening) -> Answer {
        let partition = source.order().partition;
        let caller = if let Source::Caller(remote) = source { Some(&remote.caller) } else { None };
        let Some(board) = self.boards.of(partition).filter(|_| caller.is_none_or(|caller| caller.is_open()))
        else {
            return Answer::Returned;
        };
        let feed = match *listening {
            Listening::Open { feed, after, events, ref topics } => {
                self.want_events(events);
                board.open(feed, caller, after, events.events, topics);
                feed
            }
            Listening::Tune { feed, events, ref topics } => {
                self.want_events(events);
                board.tune(feed, topics);
                feed
            }
            Listening::Close { feed } => {
                board.close(feed);
                feed
            }
            Listening::Totals => {
                let ([misses, hits], store) = (self.lookups.each_ref().map(Cell::get), self.store.stats());
                let share = store.pool_capacity_bytes / u64::from(self.layout.partitions) * store.partitions;
                let totals = [hits, misses, store.expired_keys, store.live_bytes, share, store.keys];
                return Answer::Reply(self.scratch.encode(Protocol::Resp2, |reply| {
                    reply.array(totals.len());
                    totals.into_iter().for_each(|total| reply.integer(total as i64));
                }));
            }
            Listening::Count { kind, ref name } => {
                let counts = board.count(kind, name.as_ref());
                return Answer::Reply(self.scratch.encode(Protocol::Resp2, |reply| {
                    reply.map(counts.len());
                    for (name, clients) in counts {
                        reply.bulk(name);
                        reply.count(clients);
                    }
                }));
            }
        };
        self.observe(partition, &board);
        Answer::Reply(
            self.scratch.encode(Protocol::Resp2, |reply| reply.count(board.is_open(feed, caller).into())),
        )
    }
}
