//! The owner's end of a channel.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_host::{Instant, Recycled, Signal, end_of_turn, hooks, now};
use tenure_orders::gauge::Charge;
use tenure_orders::news::News;
use tenure_orders::wire::{Permit, ToFront};
use tenure_orders::{Answer, Get, Made, Order, PartitionId, Strip};

use crate::fence::Rank;
use crate::origins::Origins;
use crate::overtaking::Credit;
use crate::replies::{CallersReplies, ReplyCharge};
use crate::window::{Unsent, Window};

const BACKLOG_BYTES: usize = 4 << 20;
/// A feed ends if its caller is this far behind.
const NEWS_BYTES: usize = 32 << 20;
const ALL_BACKLOGS_BYTES: usize = 64 << 20;

/// S16: for each partition, the last generation of one front that had an order not answered with a reply.
#[derive(Default)]
pub struct ShutOut(RefCell<FxHashMap<PartitionId, u32>>);

impl ShutOut {
    #[inline]
    pub fn includes(&self, order: &Order) -> bool {
        self.has(order.partition, order.generation) && order.session != Order::RELAYED
    }

    #[inline]
    pub fn has(&self, partition: PartitionId, generation: u32) -> bool {
        self.0.borrow().get(&partition) == Some(&generation) && !hooks::sabotaged("S16.order")
    }

    pub fn add(&self, order: &Order) {
        // A relayed read is of no generation.
        if order.session != Order::RELAYED {
            self.0.borrow_mut().insert(order.partition, order.generation);
        }
    }
}

/// A caller's order.
pub struct Remote {
    pub order: Order,
    pub made: Made,
    pub id: u32,
    pub permit: Option<Permit>,
    pub taken_at: Instant,
    pub caller: Rc<Caller>,
    pub _charge: Charge,
}

impl Remote {
    #[inline(never)]
    pub fn answer(&self, answer: Answer, charge: Option<ReplyCharge>) {
        let caller = &self.caller;
        if !caller.is_open() {
            return;
        }
        let passed = caller.window.borrow_mut().hold(Unsent {
            id: self.id,
            session: self.order.session,
            answer,
            charge,
        });
        match passed {
            Some(unsent) => caller.send_answer(unsent),
            None => {
                caller.move_window(|_| ());
                caller.activity.notify();
            }
        }
    }
}

pub type CallersGet = Recycled<Get<Asker>>;

/// Who waits for a caller's brief read.
pub struct Asker {
    pub caller: Rc<Caller>,
    pub id: u32,
    pub taken_at: Instant,
    pub charge: Charge,
}

pub struct Caller {
    pub origins: Origins,
    /// Known from its first message, as is the sender of its writes.
    pub rank: OnceCell<Rank>,
    pub sender: Cell<u64>,
    pub shut_out: ShutOut,
    pub credit: Credit,
    pub replies: CallersReplies,
    pub window: RefCell<Window>,
    outgoing: RefCell<Vec<ToFront>>,
    /// A batch is to be sent even if it has nothing but the owner's state.
    is_state_due: Cell<bool>,
    /// Of `outgoing`, without the replies that are long enough to be charged.
    outgoing_bytes: Cell<usize>,
    /// That, for all callers.
    all_outgoing_bytes: Rc<Cell<usize>>,
    /// For the longer replies that have not been written, each with its order's id, oldest first.
    unwritten: RefCell<VecDeque<(u32, ReplyCharge)>>,
    /// Notified when a batch falls due, when it is taken, and when a long answer is held.
    pub activity: Signal,
    is_closed: Cell<bool>,
}

impl Caller {
    pub fn new(origins: Origins, replies: CallersReplies, all_outgoing_bytes: Rc<Cell<usize>>) -> Caller {
        Caller {
            origins,
            rank: OnceCell::new(),
            sender: Cell::new(0),
            shut_out: ShutOut::default(),
            credit: Credit::of_new_channel(now()),
            replies,
            window: RefCell::default(),
            outgoing: RefCell::default(),
            is_state_due: Cell::new(false),
            outgoing_bytes: Cell::new(0),
            all_outgoing_bytes,
            unwritten: RefCell::default(),
            activity: Signal::default(),
            is_closed: Cell::new(false),
        }
    }

    /// If so, no more of its orders are read.
    #[inline]
    pub fn is_backed_up(&self) -> bool {
        let own = self.outgoing_bytes.get();
        own >= BACKLOG_BYTES || own > 0 && self.all_outgoing_bytes.get() >= ALL_BACKLOGS_BYTES
    }

    fn forget_outgoing(&self) {
        self.all_outgoing_bytes.update(|all| all - self.outgoing_bytes.take());
    }

    pub fn is_open(&self) -> bool {
        !self.is_closed.get()
    }

    /// Of its front, among recent writes.
    #[inline]
    pub fn name(&self) -> u32 {
        self.rank.get().map_or(0, |rank| rank.front as u32) | 1
    }

    #[inline]
    pub fn tell_state(&self) {
        if !self.is_state_due.replace(true) {
            self.activity.notify();
        }
    }

    #[inline]
    pub fn push(&self, message: ToFront) {
        self.outgoing.borrow_mut().push(message);
        self.tell_state();
    }

    #[inline]
    /// S57, for an order that was not taken.
    pub fn reject(&self, id: u32) {
        let answer =
            Answer::Reply("-ERR the key's owner cannot run this request; nothing was changed\r\n".into());
        self.send_answer(Unsent { id, session: Order::RELAYED, answer, charge: None });
    }

    fn send_answer(&self, Unsent { id, answer, charge, .. }: Unsent) {
        let bytes = if let Answer::Reply(reply) | Answer::Refused(reply) = &answer { reply.len() } else { 0 };
        self.count_answer(id, bytes, charge);
        self.push(ToFront::Answer { id, answer });
    }

    /// Whether a brief read's reply can be sent as it is. Otherwise it might overtake a long one.
    #[inline]
    pub fn takes_replies(&self) -> bool {
        self.is_open() && !self.window.borrow().holds_any()
    }

    #[inline]
    pub fn send_reply(&self, id: u32, reply: Strip, charge: Option<ReplyCharge>) {
        self.count_answer(id, reply.len(), charge);
        self.push(ToFront::Reply { id, reply });
    }

    #[inline]
    fn count_answer(&self, id: u32, reply_bytes: usize, charge: Option<ReplyCharge>) {
        let mut bytes = size_of::<ToFront>();
        match charge {
            Some(charge) => self.unwritten.borrow_mut().push_back((id, charge)),
            None => bytes += reply_bytes,
        }
        self.outgoing_bytes.update(|own| own + bytes);
        self.all_outgoing_bytes.update(|all| all + bytes);
    }

    pub fn has_room_for_news(&self) -> bool {
        let own = self.outgoing_bytes.get();
        own < NEWS_BYTES && (own < BACKLOG_BYTES || self.all_outgoing_bytes.get() < ALL_BACKLOGS_BYTES)
    }

    pub fn send_news(&self, news: News) {
        self.outgoing_bytes.update(|own| own + news.bytes());
        self.all_outgoing_bytes.update(|all| all + news.bytes());
        self.push(ToFront::News(Box::new(news)));
    }

    /// Sends the answers that the window lets go after `change`.
    pub fn move_window(&self, change: impl FnOnce(&mut Window)) {
        let mut window = self.window.borrow_mut();
        change(&mut window);
        while let Some(unsent) = window.release() {
            self.send_answer(unsent);
        }
    }

    /// Whether any that are charged have not been written.
    pub fn holds_replies(&self) -> bool {
        !self.unwritten.borrow().is_empty() || self.window.borrow().holds_any()
    }

    /// Waits for messages, and then for the end of the turn, so that they travel together.
    pub async fn next_batch(&self, batch: &mut Vec<ToFront>) {
        self.activity.until(|| self.is_state_due.get()).await;
        end_of_turn().await;
        std::mem::swap(batch, &mut self.outgoing.borrow_mut());
        self.is_state_due.set(false);
        self.forget_outgoing();
        self.activity.notify();
    }

    /// An id is not used again before its answer has been written.
    #[inline]
    pub fn note_written(&self, message: &ToFront) {
        if let ToFront::Answer { id, .. } | ToFront::Reply { id, .. } = message {
            self.unwritten.borrow_mut().pop_front_if(|(first, _)| first == id);
        }
    }

    /// Frees its replies now, because its orders may keep the rest for a while.
    pub fn close(&self) {
        self.is_closed.set(true);
        self.outgoing.take();
        self.forget_outgoing();
        self.unwritten.take();
        self.window.take();
    }
}
