//! An owner's [boards](crate::board): when they begin and end, fronts' orders to them, and executions' messages for them.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_commands::{Events, Message, Messenger};
use tenure_host::{Instant, now, sleep, sleep_until, spawn};
use tenure_orders::news::{Listening, WantedEvents};
use tenure_orders::{Answer, Layout, Messages, PartitionId, Work};
use tenure_resp::{Protocol, key_slot};
use tenure_store::{Observer, Standing};

use crate::board::{Board, Hall, Reader};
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
    /// S119: the partitions whose subscribers a script could not count in time.
    pub overdue: RefCell<BTreeSet<PartitionId>>,
    /// Of the execution in progress, if it has any.
    pub messages: RefCell<Option<Box<Messages>>>,
}

impl Boards {
    pub fn new(layout: Layout) -> Boards {
        let (hall, boards, events_asked, overdue, messages) = Default::default();
        Boards { hall, layout, boards, events_asked, overdue, messages }
    }

    pub fn of(&self, partition: PartitionId) -> Option<Rc<Board>> {
        self.boards.borrow().get(&partition).cloned()
    }

    fn own_messages(&self) -> RefMut<'_, Box<Messages>> {
        RefMut::map(self.messages.borrow_mut(), Option::get_or_insert_default)
    }

    pub fn forget(&self, caller: &Rc<Caller>) {
        for board in self.boards.borrow().values() {
            let reader = Reader::Caller(caller.clone());
            board.in_turn(async move |board| board.forget(&reader));
        }
    }
}

impl Messenger for Boards {
    /// Only by name, for the receipt. The whole count is made as the message is posted.
    fn count_listeners(&self, message: &Message) -> usize {
        self.of(self.layout.partition_of(key_slot(&message.channel)))
            .map_or(0, |board| board.count_by_name(message))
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
    pub(crate) fn put_up_board(&self, partition: PartitionId, was_given: bool) {
        self.take_down_boards();
        let Some(epoch) = self.store.epoch(partition) else { return };
        let board = Board::new(self.boards.hall.clone(), partition, epoch, self.store.losses(), was_given);
        self.observe(partition, &board);
        let fresh = Rc::downgrade(&board);
        self.boards.boards.borrow_mut().insert(partition, board);
        spawn(async move {
            sleep(BACKLOG_LIFE).await;
            fresh.upgrade().inspect(|board| board.in_turn(async |board| board.drop_backlog()));
        });
    }

    fn take_down_boards(&self) {
        self.boards.boards.borrow_mut().retain(|&partition, board| {
            let stays = self.store.epoch(partition) == Some(board.epoch);
            if !stays {
                let was_handed_over = board.losses.get() == self.store.losses();
                board.in_turn(async move |board| board.end_stay(was_handed_over).await);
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
        if self.store.epoch(partition) == Some(board.epoch) {
            self.store.observe(partition, is_needed.then(|| board.clone() as Rc<dyn Observer>));
        }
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
                for board in owner.boards.boards.borrow().values() {
                    board.in_turn(async |board| board.end_feeds_of_events().await);
                }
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
        let Some(board) = self.boards.of(source.order().partition) else {
            return self.answer(source, Answer::Returned);
        };
        let (owner, counts) =
            (self.clone(), matches!(listening_of(&source), Listening::Count { .. } | Listening::Audience(_)));
        let serve = async move |board: Rc<Board>| {
            let answer = owner.serve_listening(&board, &source).await.map_or(Answer::Returned, Answer::Reply);
            owner.answer(source, answer);
        };
        board.in_turn(
            async move |board| if counts { board.when_known(serve).await } else { serve(board).await },
        );
    }

    fn encode_counts(&self, counts: Vec<(Bytes, usize)>) -> Bytes {
        self.scratch.encode(Protocol::Resp2, |reply| {
            reply.map(counts.len());
            for (name, clients) in counts {
                reply.bulk(name);
                reply.count(clients);
            }
        })
    }

    /// `None` if its channel has closed.
    async fn serve_listening(self: &Rc<Self>, board: &Rc<Board>, source: &Source<N>) -> Option<Bytes> {
        let (reader, front) = match source {
            Source::Neighbour(_) => (Reader::Neighbour, self.neighbour.name()),
            Source::Caller(remote) => {
                let caller = Some(&remote.caller).filter(|caller| caller.is_open())?;
                (Reader::Caller(caller.clone()), caller.rank.get().map_or(0, |rank| rank.front))
            }
        };
        let (feed, refused) = match *listening_of(source) {
            Listening::Open { feed, after, events, ref topics } => {
                self.want_events(events);
                (feed, board.open(feed, (reader.clone(), front), after, events.events, topics).await)
            }
            Listening::Tune { feed, events, ref topics } => {
                self.want_events(events);
                (feed, board.tune(feed, topics).await)
            }
            Listening::Close { feed } => {
                board.close(feed, front);
                (feed, Vec::new())
            }
            Listening::Bequest(ref bequest) => {
                board.inherit(bequest).await;
                (bequest.feed, Vec::new())
            }
            Listening::Totals => {
                let ([misses, hits], store) = (self.lookups.each_ref().map(Cell::get), self.store.stats());
                let share = store.pool_capacity_bytes / u64::from(self.layout.partitions) * store.partitions;
                let totals = [hits, misses, store.expired_keys, store.live_bytes, share, store.keys];
                return Some(self.scratch.encode(Protocol::Resp2, |reply| {
                    reply.array(totals.len());
                    totals.into_iter().for_each(|total| reply.integer(total as i64));
                }));
            }
            Listening::Count { kind, ref name } => {
                return Some(self.encode_counts(board.census(kind, name.as_ref()).await));
            }
            Listening::Audience(ref message) => {
                return Some(self.encode_counts(vec![(Bytes::new(), board.count(message).await)]));
            }
        };
        self.observe(source.order().partition, board);
        let is_open = board.is_open(feed, &reader);
        Some(self.scratch.encode(Protocol::Resp2, |reply| {
            if is_open && !refused.is_empty() {
                reply.array(refused.len());
                refused.into_iter().for_each(|place| reply.count(place));
            } else {
                reply.count(is_open.into());
            }
        }))
    }
}

fn listening_of<N: Neighbour>(source: &Source<N>) -> &Listening {
    let Work::Listening(listening) = &source.order().work else { unreachable!("only such work comes here") };
    listening
}
