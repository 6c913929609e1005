//! One end of an ordered, two-way stream of orders and answers between two workers.

pub mod fence;
pub mod message;
pub mod questions;
pub mod silence;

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
use crate::flight::{Replies, ReplyCharge};
use crate::work::Answer;

/// What waits for one answer.
pub enum Pending<O> {
    One(O),
    /// With the reads that share it.
    Question(Asked, Vec<O>),
}

/// `O` is an operation, which a channel keeps until its answer comes.
pub struct Channel<O> {
    outgoing: RefCell<Vec<Message>>,
    /// The size of the replies in `outgoing`.
    outgoing_bytes: Cell<usize>,
    /// For the longer replies that have not been written to another node, each with its order's id, oldest first.
    unwritten: RefCell<VecDeque<(u32, ReplyCharge)>>,
    /// Notified when `outgoing` gains its first message, and when it is taken.
    pub activity: Signal,
    pub pending: RefCell<Slab<Pending<O>>>,
    pub questions: RefCell<Questions>,
    /// For each partition, the last generation of the other end's lane that had work not applied.
    shut_out: RefCell<FxHashMap<PartitionId, u32>>,
    /// Of the worker that dialled this node.
    pub caller: RefCell<Option<Caller>>,
    /// The dialled node's count of arrivals, as it last told it here.
    pub arrivals: Cell<u64>,
    pub silence: Silence,
    answers_received: Cell<u64>,
    /// This end has stopped reading, so the other's silence means nothing.
    pub is_held_up: Cell<bool>,
    /// Since when the other end has owed answers and given none, as of the last check.
    pub quiet_since: Cell<Option<Instant>>,
    closed: Cell<bool>,
    to_sibling: bool,
    /// Asks whoever dialled it to close it.
    pub given_up: Cell<bool>,
}

/// The other end of a channel, waiting for the answer to one order.
pub struct Requester<O> {
    channel: Weak<Channel<O>>,
    id: u32,
    generation: u32,
    pub is_sibling: bool,
}

impl<O> Requester<O> {
    #[inline]
    pub fn new(channel: &Rc<Channel<O>>, id: u32, generation: u32) -> Requester<O> {
        Requester { channel: Rc::downgrade(channel), id, generation, is_sibling: channel.to_sibling }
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
    pub fn answer(&self, partition: PartitionId, answer: Answer, replies: &Rc<Replies>) {
        let Some(channel) = self.channel.upgrade().filter(|channel| channel.is_open()) else { return };
        match &answer {
            Answer::Reply(reply) => {
                channel.outgoing_bytes.update(|bytes| bytes + reply.len());
                if !self.is_sibling
                    && let Some(charge) = replies.charge(reply.len())
                {
                    channel.unwritten.borrow_mut().push_back((self.id, charge));
                }
            }
            _ => drop(channel.shut_out.borrow_mut().insert(partition, self.generation)),
        }
        channel.push(Message::Answer { id: self.id, answer });
    }
}

impl<O> Channel<O> {
    pub fn to_sibling() -> Channel<O> {
        Channel { to_sibling: true, ..Channel::to_peer() }
    }

    pub fn to_peer() -> Channel<O> {
        Channel {
            outgoing: RefCell::default(),
            outgoing_bytes: Cell::new(0),
            unwritten: RefCell::default(),
            activity: Signal::default(),
            pending: RefCell::default(),
            questions: RefCell::default(),
            shut_out: RefCell::default(),
            caller: RefCell::default(),
            arrivals: Cell::new(0),
            silence: Silence::default(),
            answers_received: Cell::new(0),
            is_held_up: Cell::new(false),
            quiet_since: Cell::new(None),
            closed: Cell::new(false),
            to_sibling: false,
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

    pub fn tell_arrivals(&self, arrivals: u64) {
        if !self.to_sibling && self.is_open() && self.arrivals.replace(arrivals) != arrivals {
            self.push(Message::Arrivals(arrivals));
        }
    }

    /// For an order that is sent here. `held` is the permit that its work came with.
    #[inline]
    pub fn permit_to_send(&self, held: &Option<Permit>) -> Option<Permit> {
        if self.to_sibling {
            held.clone()
        } else {
            Some(Permit { caller: None, arrivals: self.arrivals.get() })
        }
    }

    /// Completes the permit of an order that came here.
    #[inline]
    pub fn endorse(&self, permit: Permit) -> Permit {
        if self.to_sibling { permit } else { Permit { caller: self.caller.borrow().clone(), ..permit } }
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
        self.pending.borrow_mut().try_remove(id as usize)
    }

    /// Returns what still waited.
    pub fn close(&self) -> Slab<Pending<O>> {
        self.closed.set(true);
        self.outgoing.take();
        self.unwritten.take();
        self.questions.take();
        self.pending.take()
    }
}
