//! One end of an ordered, two-way stream of orders and answers between two workers.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use rustc_hash::FxHashMap;
use slab::Slab;
use tenure_commands::Access;
use tenure_host::{Instant, Signal, end_of_turn, hooks};
use tenure_pool::PartitionId;

use super::message::{Message, Order};
use super::questions::{Asked, Questions};
use crate::operation::{Answer, Operation, Origin};
use crate::work::Work;
use crate::worker::Worker;
use crate::{exile, routing};

/// What waits for one answer.
enum Pending {
    One(Box<Operation>),
    Question(Asked),
}

#[derive(Default)]
pub struct Channel {
    outgoing: RefCell<Vec<Message>>,
    /// The size of the replies in `outgoing`.
    outgoing_bytes: Cell<usize>,
    /// Notified when `outgoing` gains its first message, and when it is taken.
    pub(super) activity: Signal,
    pending: RefCell<Slab<Pending>>,
    questions: RefCell<Questions>,
    /// For each partition, the last generation of the other end's lane that had work not applied.
    shut_out: RefCell<FxHashMap<PartitionId, u32>>,
    answers_received: Cell<u64>,
    /// Since when the other end has owed answers and given none, as of the last check.
    pub quiet_since: Cell<Option<Instant>>,
    closed: Cell<bool>,
    to_sibling: bool,
    /// Asks whoever dialled it to close it.
    pub given_up: Cell<bool>,
}

/// The other end of a channel, waiting for the answer to one order.
pub struct Requester {
    channel: Weak<Channel>,
    id: u32,
    generation: u32,
    pub is_sibling: bool,
}

impl Requester {
    /// S16: whether running this order could overtake an earlier one that will be sent again.
    #[inline]
    pub fn is_shut_out(&self, partition: PartitionId) -> bool {
        self.channel.upgrade().is_none_or(|channel| {
            channel.shut_out.borrow().get(&partition) == Some(&self.generation)
                && !hooks::sabotaged("S16.order")
        })
    }

    #[inline]
    pub fn answer(&self, partition: PartitionId, answer: Answer) {
        let Some(channel) = self.channel.upgrade().filter(|channel| channel.is_open()) else { return };
        match &answer {
            Answer::Reply(reply) => channel.outgoing_bytes.set(channel.outgoing_bytes.get() + reply.len()),
            _ => drop(channel.shut_out.borrow_mut().insert(partition, self.generation)),
        }
        channel.push(Message::Answer { id: self.id, answer });
    }
}

impl Channel {
    pub(super) fn to_sibling() -> Channel {
        Channel { to_sibling: true, ..Channel::default() }
    }

    pub fn is_open(&self) -> bool {
        !self.closed.get()
    }

    pub(super) fn is_waiting(&self) -> bool {
        !self.pending.borrow().is_empty()
    }

    pub(super) fn answers_received(&self) -> u64 {
        self.answers_received.get()
    }

    pub(super) fn outgoing_bytes(&self) -> usize {
        self.outgoing_bytes.get()
    }

    /// Has the other end run `operation`, and settles it when the answer comes.
    pub fn send(&self, worker: &Worker, operation: Box<Operation>, generation: u32) {
        worker.counters.forwarded.add();
        let (mut pending, mut questions) = (self.pending.borrow_mut(), self.questions.borrow_mut());
        let id = pending.vacant_key();
        let Operation { slot, session, protocol, .. } = *operation;
        let (work, waiting) = match &operation.work {
            Work::Call(get) if operation.may_share => {
                if let Some(Pending::Question(asked)) =
                    questions.unsent(&operation).and_then(|id| pending.get_mut(id))
                    && asked.is_for(&operation)
                {
                    worker.counters.shared_reads.add();
                    return asked.readers.push(operation);
                }
                let (work, mut asked) = questions.ask(id, get, &operation);
                asked.readers.push(operation);
                (work, Pending::Question(asked))
            }
            work => {
                questions.close_before(&operation);
                (work.clone(), Pending::One(operation))
            }
        };
        pending.insert(waiting);
        self.push(Message::Order(Order { id: id as u32, generation, slot, session, protocol, work }));
    }

    pub fn push(&self, message: Message) {
        let mut outgoing = self.outgoing.borrow_mut();
        outgoing.push(message);
        if outgoing.len() == 1 {
            self.activity.notify();
        }
    }

    /// Waits for messages, and then for the end of the turn, so that they travel together.
    pub(super) async fn next_batch(&self, batch: &mut Vec<Message>) {
        self.activity.until(|| !self.outgoing.borrow().is_empty()).await;
        end_of_turn().await;
        self.questions.borrow_mut().mark_sent();
        std::mem::swap(batch, &mut self.outgoing.borrow_mut());
        self.outgoing_bytes.set(0);
        self.activity.notify();
    }

    pub fn receive(self: &Rc<Channel>, worker: &Rc<Worker>, message: Message) {
        match message {
            Message::Order(Order { id, generation, slot, session, protocol, work }) => {
                let (channel, is_sibling) = (Rc::downgrade(self), self.to_sibling);
                let origin = Origin::Remote(Requester { channel, id, generation, is_sibling });
                routing::submit(worker, Operation::new(worker, origin, work, protocol, slot, session));
            }
            Message::Replaced { plan_version } => exile::hear(worker, plan_version),
            Message::Answer { id, answer } => {
                self.answers_received.set(self.answers_received.get() + 1);
                let pending = self.pending.borrow_mut().try_remove(id as usize);
                match pending {
                    Some(Pending::One(operation)) => routing::settle(worker, operation, answer),
                    Some(Pending::Question(asked)) => {
                        let answer = self.questions.borrow_mut().interpret(&asked, answer);
                        asked
                            .readers
                            .into_iter()
                            .for_each(|read| routing::settle(worker, read, answer.clone()));
                    }
                    None => {}
                }
            }
        }
    }

    /// Gives up on the other end. `reached` is whether it can have received anything.
    pub(super) fn close(&self, worker: &Worker, reached: bool) {
        self.closed.set(true);
        self.outgoing.take();
        self.questions.take();
        for (_, pending) in self.pending.take() {
            let operations = match pending {
                Pending::One(operation) => vec![operation],
                Pending::Question(asked) => asked.readers,
            };
            for mut operation in operations {
                // Else each try at a node beyond a split would add seconds to the time for which work is held.
                operation.held_since = operation.held_since.or(self.quiet_since.get());
                // S16: a write that may have arrived is neither sent again nor refused. Its connection is
                // closed here, before any of that connection's reads is sent again.
                let is_harmless = !reached || operation.work.access() == Access::Read;
                let resend = is_harmless || hooks::sabotaged("S16.resend");
                routing::settle(worker, operation, if resend { Answer::Returned } else { Answer::Unknown });
            }
        }
    }
}
