//! An owner's state, and its dealings with the front of its own node.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tenure_commands::Message;
use tenure_host::{Instant, TimeSlice, now, spawn};
use tenure_orders::gauge::Gauge;
use tenure_orders::news::{Listening, News};
use tenure_orders::{
    Answer, Answered, Attribution, Item, Layout, Order, Ordered, PartitionId, RecentWrites, Roll, Scratch,
    Served, StandIns,
};
use tenure_resp::Value;
use tenure_store::{Length, Store};

use crate::caller::ShutOut;
use crate::fence::Fences;
use crate::gateways::Trust;
use crate::get::{GetOf, Job};
use crate::job::Source;
use crate::listening::Boards;
use crate::overtaking::Waiting;
use crate::replies::Replies;

/// For each size of request.
const ORDER_BYTES: [usize; 3] = [16 << 20, 8 << 20, 32 << 20];
const BEGUN_ORDER_BYTES: [usize; 3] = [1 << 20, 3 << 20, 24 << 20];
const PAGE_BYTES: [usize; 3] = [4 << 20, 12 << 20, 32 << 20];

/// The front of an owner's own node.
pub trait Neighbour: 'static {
    type Ordered: Ordered;
    /// Empties the batch.
    fn settle(&self, batch: &mut Vec<Answered<Self::Ordered>>);
    fn settle_gets(&self, batch: &mut Vec<GetOf<Self>>);
    /// S28: the order that a brief read would have been.
    fn spell_out(&self, get: GetOf<Self>) -> Box<Self::Ordered>;
    fn hear(&self, news: News);
    fn stand_ins(&self, slot: u16) -> StandIns;
    /// Until it has delivered most of what it has heard.
    fn room_for_news(&self) -> impl Future<Output = ()>;
    /// What other owners know it by.
    fn name(&self) -> u128;
    /// The reply of whoever serves the partition now.
    fn tell_owner(&self, partition: PartitionId, listening: Listening)
    -> impl Future<Output = Option<Value>>;
    /// See [`tenure_orders::Listing::MapLife`].
    fn map_life(&self) -> Duration;
    /// A caller's routes, which are of this plan, count the node dead.
    fn note_replaced(&self, plan_version: u64);
    /// A gateway's order counts as a client's request.
    fn note_request(&self, slot: u16, key: Option<&[u8]>, is_read: bool);
    /// S220, for a caller's order.
    fn note_served(
        &self,
        served: Served<'_>,
        taken_at: Instant,
        trust: Trust,
        whose: impl FnOnce() -> Attribution,
    );
    /// Whether executions are to be timed.
    fn wants_costs(&self) -> bool;
    /// Asks the owner of a hot key, as for a client of this relay.
    fn relay(&self, order: &Order) -> impl Future<Output = Answer>;
}

pub struct Owner<N: Neighbour> {
    pub store: Store<Job<N>>,
    pub neighbour: N,
    /// Of the keys that reads have named: how many were absent, and how many present.
    pub lookups: [Cell<u64>; 2],
    pub(crate) layout: Layout,
    pub(crate) max_value_bytes: usize,
    pub(crate) scratch: Scratch,
    pub(crate) roll: Roll,
    pub(crate) boards: Boards,
    pub(crate) fences: Fences,
    pub(crate) recent_writes: RecentWrites,
    /// Of any partition (S290).
    pub(crate) last_arrival: Cell<Instant>,
    pub(crate) waiting: Waiting<N>,
    /// Callers' orders have their own gauge, since two nodes' clients may each wait for the other node.
    pub(crate) orders: Rc<Gauge>,
    /// S107: what has come of the orders that have given their room up.
    pub(crate) begun_orders: Rc<Gauge>,
    /// The replies of listings, while they are being made.
    pub(crate) pages: Rc<Gauge>,
    /// For writing long pages of changes.
    pub(crate) encoding: TimeSlice,
    pub(crate) replies: Rc<Replies>,
    /// Of the answers that wait to be sent to callers, and that nothing else counts.
    pub(crate) outgoing_bytes: Rc<Cell<usize>>,
    /// One for all callers, so that a turn does not grow with the fleet.
    pub(crate) receiving: TimeSlice,
    /// The rest is for the neighbour.
    pub(crate) shut_out: ShutOut,
    answers: RefCell<Vec<Answered<N::Ordered>>>,
    answered_gets: RefCell<Vec<GetOf<N>>>,
    /// What is counted for those, for each [`Length`].
    answered_bytes: [Cell<usize>; 2],
    owes_answers: Cell<bool>,
}

impl<N: Neighbour> Owner<N> {
    pub fn start(store: Store<Job<N>>, layout: Layout, neighbour: N) -> Rc<Owner<N>> {
        let limits = store.limits();
        assert_eq!(
            Message::max_channel_bytes(limits.value_bytes),
            limits.key_bytes,
            "S140: a checked message is taken"
        );
        let owner = Rc::new(Owner {
            max_value_bytes: limits.value_bytes,
            scratch: Scratch::default(),
            roll: Roll::default(),
            lookups: Default::default(),
            boards: Boards::new(layout),
            fences: Fences::new(layout.partitions),
            recent_writes: RecentWrites::new(layout.partitions),
            last_arrival: Cell::default(),
            waiting: Waiting::default(),
            orders: Gauge::new(ORDER_BYTES),
            begun_orders: Gauge::new(BEGUN_ORDER_BYTES),
            pages: Gauge::new(PAGE_BYTES),
            encoding: TimeSlice::default(),
            replies: Replies::new(store.outlet()),
            outgoing_bytes: Rc::default(),
            receiving: TimeSlice::default(),
            shut_out: ShutOut::default(),
            answers: RefCell::default(),
            answered_gets: RefCell::default(),
            answered_bytes: Default::default(),
            owes_answers: Cell::new(false),
            store,
            neighbour,
            layout,
        });
        spawn(owner.clone().hand_back_answers());
        spawn(owner.clone().follow_departures());
        spawn(owner.clone().release_waiting());
        owner
    }

    /// Takes a batch of the neighbour's orders.
    #[inline]
    pub fn run(self: &Rc<Self>, batch: &mut Vec<Item<N::Ordered>>) {
        self.store.together(|| {
            for item in batch.drain(..) {
                match item {
                    Item::Get(get) => self.admit_get(get),
                    Item::Order(ordered) => self.admit(Source::Neighbour(ordered)),
                }
            }
        });
    }

    #[inline]
    pub(crate) fn count_lookup(&self, is_present: bool) {
        self.lookups[usize::from(is_present)].update(|count| count + 1);
    }

    /// As soon as the store has begun to serve the partition.
    pub fn note_arrival(&self, partition: PartitionId, was_given: bool) {
        self.fences.note_arrival(partition);
        self.last_arrival.set(now());
        self.put_up_board(partition, was_given);
    }

    /// Of callers' orders, and of replies that have not been handed on.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.orders.taken_bytes() + self.replies.made_bytes()
    }

    /// The bytes of replies that the neighbour's clients are reading.
    pub fn note_draining(&self, bytes: usize) {
        self.replies.note_draining(bytes);
    }

    #[inline(always)]
    pub(crate) fn answer_neighbour(&self, answered: Answered<N::Ordered>, counted_bytes: u32) {
        self.answers.borrow_mut().push(answered);
        self.note_answered(counted_bytes as usize);
    }

    #[inline(always)]
    pub(crate) fn answer_get(&self, get: GetOf<N>) {
        self.note_answered(get.reply.as_deref().map_or(0, <[u8]>::len));
        self.answered_gets.borrow_mut().push(get);
    }

    #[inline(always)]
    fn note_answered(&self, reply_bytes: usize) {
        if let Some(length) = Length::of(reply_bytes) {
            self.answered_bytes[length as usize].update(|bytes| bytes + reply_bytes);
        }
        if !self.owes_answers.replace(true) {
            self.boards.hall.has_output.notify();
        }
    }

    async fn hand_back_answers(self: Rc<Self>) {
        let (mut batch, mut gets, hall) = (Vec::new(), Vec::new(), &self.boards.hall);
        loop {
            hall.has_output
                .until(|| self.owes_answers.take() || !hall.for_neighbour.borrow().is_empty())
                .await;
            hall.for_neighbour.take().into_iter().for_each(|news| self.neighbour.hear(news));
            std::mem::swap(&mut batch, &mut self.answers.borrow_mut());
            std::mem::swap(&mut gets, &mut self.answered_gets.borrow_mut());
            // The neighbour counts them from here on.
            self.replies.release(self.answered_bytes.each_ref().map(Cell::take));
            self.neighbour.settle_gets(&mut gets);
            self.neighbour.settle(&mut batch);
        }
    }
}
