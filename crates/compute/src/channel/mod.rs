//! One end of an ordered, two-way stream of orders and answers between two workers.

pub mod fence;
pub mod message;
pub mod questions;
pub mod silence;
pub mod window;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};

use rustc_hash::FxHashMap;
use slab::Slab;
use tenure_host::{Instant, Signal, end_of_turn, hooks};
use tenure_pool::PartitionId;

use self::fence::{Caller, Permit};
use self::message::Message;
use self::questions::{Asked, Questions};
use self::silence::Silence;
use self::window::{Unsent, Window};
use crate::flight::{Replies, ReplyCharge};
use crate::work::Answer;

/// What waits for one answer.
pub enum Pending<O> {
    One(O),
    /// With the reads that share it.
    Question(Asked, Vec<O>),
}

impl<O> Pending<O> {
    fn into_operations(self) -> Vec<O> {
        match self {
            Pending::One(operation) => vec![operation],
            Pending::Question(_, readers) => readers,
        }
    }
}

/// `O` is an operation, which a channel keeps until its answer comes.
pub struct Channel<O> {
    outgoing: RefCell<Vec<Message>>,
    /// The size of the replies in `outgoing` that are too short to be charged.
    outgoing_bytes: Cell<usize>,
    /// For the longer replies that have not been written to another node, each with its order's id, oldest first.
    unwritten: RefCell<VecDeque<(u32, ReplyCharge)>>,
    pub window: RefCell<Window>,
    /// Of the long answers that have come, and that the other end still counts against its window.
    pub untaken_bytes: Cell<usize>,
    /// Notified when `outgoing` gains its first message, when it is taken, and when a long answer is held or comes.
    pub activity: Signal,
    /// By id, each with its place in the order of sending.
    pub pending: RefCell<Slab<(u64, Pending<O>)>>,
    pub orders_sent: Cell<u64>,
    /// How often orders have been taken back.
    pub restarts: Cell<u64>,
    pub questions: RefCell<Questions>,
    /// For each partition, the last generation of the other end's lane that had work not applied.
    shut_out: RefCell<FxHashMap<PartitionId, u32>>,
    /// Of the worker that dialled this node.
    pub caller: RefCell<Option<Caller>>,
    /// The dialled node's count of arrivals, as it last told it here.
    pub arrivals: Cell<u64>,
    /// The dialled node's clock, as it last told it here.
    pub clock: Cell<Instant>,
    pub silence: Silence,
    /// When this end last said that it is working.
    pub reassured_at: Cell<Instant>,
    answers_received: Cell<u64>,
    /// This end has stopped reading, so the other's silence means nothing.
    pub is_held_up: Cell<bool>,
    /// Since when the other end has owed answers and given none, as of the last check.
    pub quiet_since: Cell<Option<Instant>>,
    closed: Cell<bool>,
    /// Asks whoever dialled it to close it.
    pub given_up: Cell<bool>,
}

/// The other end of a channel, waiting for the answer to one order.
pub struct Requester<O> {
    channel: Weak<Channel<O>>,
    id: u32,
    generation: u32,
}

impl<O> Requester<O> {
    #[inline]
    pub fn new(channel: &Rc<Channel<O>>, id: u32, generation: u32) -> Requester<O> {
        Requester { channel: Rc::downgrade(channel), id, generation }
    }

    /// S16: whether running this order could overtake an earlier one that will be sent again.
    #[inline]
    pub fn is_shut_out(&self, partition: PartitionId) -> bool {
        self.channel.upgrade().is_none_or(|channel| {
            channel.shut_out.borrow().get(&partition) == Some(&self.generation)
                && !hooks::sabotaged("S16.order")
        })
    }

    pub fn is_gone(&self) -> bool {
        self.channel.upgrade().is_none_or(|channel| !channel.is_open())
    }

    pub fn tell_arrivals(&self, arrivals: u64) {
        self.channel.upgrade().inspect(|channel| channel.tell_arrivals(arrivals));
    }

    #[inline]
    pub fn answer(&self, partition: PartitionId, session: u64, answer: Answer, replies: &Rc<Replies>) {
        let Some(channel) = self.channel.upgrade().filter(|channel| channel.is_open()) else { return };
        let charge = match &answer {
            Answer::Reply(reply) => replies.charge(reply.len()),
            _ => {
                channel.shut_out.borrow_mut().insert(partition, self.generation);
                None
            }
        };
        let passed = channel.window.borrow_mut().hold(Unsent { id: self.id, session, answer, charge });
        match passed {
            Some(unsent) => channel.send_answer(unsent),
            None => {
                channel.move_window(|_| ());
                channel.activity.notify();
            }
        }
    }
}

impl<O> Channel<O> {
    pub fn to_peer() -> Channel<O> {
        Channel {
            outgoing: RefCell::default(),
            outgoing_bytes: Cell::new(0),
            unwritten: RefCell::default(),
            window: RefCell::default(),
            untaken_bytes: Cell::new(0),
            activity: Signal::default(),
            pending: RefCell::default(),
            orders_sent: Cell::new(0),
            restarts: Cell::new(0),
            questions: RefCell::default(),
            shut_out: RefCell::default(),
            caller: RefCell::default(),
            arrivals: Cell::new(0),
            clock: Cell::default(),
            silence: Silence::default(),
            reassured_at: Cell::default(),
            answers_received: Cell::new(0),
            is_held_up: Cell::new(false),
            quiet_since: Cell::new(None),
            closed: Cell::new(false),
            given_up: Cell::new(false),
        }
    }

    pub fn is_open(&self) -> bool {
        !self.closed.get()
    }

    pub fn is_waiting(&self) -> bool {
        !self.pending.borrow().is_empty()
    }

    pub fn answers_received(&self) -> u64 {
        self.answers_received.get()
    }

    pub fn outgoing_bytes(&self) -> usize {
        self.outgoing_bytes.get()
    }

    pub fn push(&self, message: Message) {
        let mut outgoing = self.outgoing.borrow_mut();
        outgoing.push(message);
        if outgoing.len() == 1 {
            self.activity.notify();
        }
    }

    #[inline]
    fn send_answer(&self, Unsent { id, answer, charge, .. }: Unsent) {
        match (charge, &answer) {
            (Some(charge), _) => self.unwritten.borrow_mut().push_back((id, charge)),
            (None, Answer::Reply(reply)) => self.outgoing_bytes.update(|bytes| bytes + reply.len()),
            (None, _) => {}
        }
        self.push(Message::Answer { id, answer });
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

    /// Whether the other end may have answers that it cannot send until this one makes room.
    pub fn holds_up_answers(&self) -> bool {
        self.is_held_up.get() || self.untaken_bytes.get() >= window::WINDOW_BYTES
    }

    pub fn tell_arrivals(&self, arrivals: u64) {
        if self.is_open() && self.arrivals.replace(arrivals) != arrivals {
            self.push(Message::Arrivals(arrivals));
        }
    }

    /// For an order that is sent here.
    #[inline]
    pub fn permit_to_send(&self) -> Permit {
        Permit { caller: None, arrivals: self.arrivals.get(), witness: None }
    }

    /// Completes the permit of an order that came here.
    #[inline]
    pub fn endorse(&self, permit: Permit) -> Permit {
        Permit { caller: self.caller.borrow().clone(), ..permit }
    }

    /// Waits for messages, and then for the end of the turn, so that they travel together.
    pub async fn next_batch(&self, batch: &mut Vec<Message>) {
        self.activity.until(|| !self.outgoing.borrow().is_empty()).await;
        end_of_turn().await;
        self.questions.borrow_mut().mark_sent();
        std::mem::swap(batch, &mut self.outgoing.borrow_mut());
        self.outgoing_bytes.set(0);
        self.activity.notify();
    }

    /// An id is not used again before its answer has been written.
    #[inline]
    pub fn note_written(&self, message: Message) {
        if let Message::Answer { id, .. } = message {
            self.unwritten.borrow_mut().pop_front_if(|(first, _)| *first == id);
        }
    }

    /// What waited for the answer that has come.
    #[inline]
    pub fn take_answered(&self, id: u32) -> Option<Pending<O>> {
        self.answers_received.set(self.answers_received.get() + 1);
        self.pending.borrow_mut().try_remove(id as usize).map(|(_, pending)| pending)
    }

    /// What waited for this order and for all later ones, which the other end drops. `None` if there is no such order.
    pub fn take_back(&self, first_id: u32) -> Option<Vec<O>> {
        let mut pending = self.pending.borrow_mut();
        let first = pending.get(first_id as usize)?.0;
        let ids = Vec::from_iter(pending.iter().filter(|(_, (place, _))| *place >= first).map(|(id, _)| id));
        self.outgoing.borrow_mut().retain(|message| !matches!(message, Message::Order(_)));
        self.questions.borrow_mut().mark_sent();
        self.restarts.update(|restarts| restarts + 1);
        Some(ids.into_iter().flat_map(|id| pending.remove(id).1.into_operations()).collect())
    }

    /// Returns what still waited.
    pub fn close(&self) -> Vec<O> {
        self.closed.set(true);
        self.outgoing.take();
        self.unwritten.take();
        self.window.take();
        self.questions.take();
        self.pending.take().into_iter().flat_map(|(_, (_, pending))| pending.into_operations()).collect()
    }
}
