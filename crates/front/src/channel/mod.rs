//! The front's end of a channel to another node's owner.

mod escorting;
pub mod numbers;
mod questions;
mod readings;
mod reads;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use slab::Slab;
use tenure_host::{Instant, Signal, end_of_turn, timeout};
use tenure_orders::link::WINDOW_BYTES;
use tenure_orders::wire::{self, Notice};
use tenure_orders::{Answer, Client, OPERATION_BYTES, PartitionId, Work};
use tenure_verbs::Pace;

use self::escorting::Detention;
use self::numbers::Numbers;
pub use self::questions::can_share;
use self::questions::{Asked, Questions, topic};
pub use self::readings::Reading;
use self::readings::Readings;
use self::reads::Reads;
use crate::client::Connection;
use crate::operation::{BriefRead, Operation, Operations, Origin};

/// A question has room for this many reads from the start.
const FIRST_READERS: usize = 4;
/// A packet costs little once this many orders share it.
const FULL_BATCH: usize = 64;
const LONGEST_GAP: Duration = Duration::from_millis(1);

/// What waits for one answer.
enum Waiter {
    /// S28: it is spelt out if a write must carry it, or if it gets anything but a short reply.
    Brief(BriefRead),
    One(Box<Operation>),
    /// With the reads that share it.
    Question(Box<Asked>, Operations),
}

struct Pending {
    waiter: Waiter,
    has_left: bool,
}

impl Waiter {
    fn operations(&self) -> &[Box<Operation>] {
        match self {
            Waiter::Brief(_) => &[],
            Waiter::One(operation) => std::slice::from_ref(operation),
            Waiter::Question(_, readers) => readers,
        }
    }

    fn operations_mut(&mut self) -> &mut [Box<Operation>] {
        match self {
            Waiter::Brief(_) => &mut [],
            Waiter::One(operation) => std::slice::from_mut(operation),
            Waiter::Question(_, readers) => readers,
        }
    }
}

pub struct Channel {
    /// By id.
    pending: RefCell<Slab<Pending>>,
    unsent: RefCell<Vec<u32>>,
    /// They go ahead of any order that has not left.
    pub notices: RefCell<Vec<Notice>>,
    questions: RefCell<Questions>,
    reads: RefCell<Reads>,
    detention: RefCell<Detention>,
    pub numbers: Rc<Numbers>,
    /// The `answered_below` that the owner has been told.
    acknowledged: Cell<u64>,
    /// The id and serial of each write that the owner has doubted, and has had no word of.
    pub doubted: RefCell<Vec<(u32, Option<u64>)>>,
    /// One of those doubts is not quick.
    pub must_check_clock: Cell<bool>,
    /// Of the long answers that have come, and that the owner still counts against its window.
    pub untaken_bytes: Cell<usize>,
    pub pace: Pace,
    has_more: Signal,
    pub has_begun_to_wait: Signal,
    /// Notified at the owner's first word, and when there is something new to take or to vouch for.
    pub activity: Signal,
    pub readings: RefCell<Readings>,
    pub heard_at: Cell<Instant>,
    pub answers_received: Cell<u64>,
    /// This end has stopped reading, so the other's silence means nothing.
    pub is_held_up: Cell<bool>,
    /// Since when the owner has owed answers and given none, as of the last check.
    pub quiet_since: Cell<Option<Instant>>,
    /// Asks whoever carries it to close it.
    pub given_up: Cell<bool>,
    is_closed: Cell<bool>,
}

impl Channel {
    /// It is this `number` among those of its `front`.
    pub fn new(front: u128, number: u64) -> Channel {
        let sender = tenure_host::random() as u64;
        Channel {
            pending: RefCell::default(),
            unsent: RefCell::default(),
            notices: RefCell::new(vec![Notice::Opening { front, number, sender }]),
            questions: RefCell::default(),
            reads: RefCell::default(),
            detention: RefCell::default(),
            numbers: Numbers::new(sender),
            acknowledged: Cell::new(0),
            doubted: RefCell::default(),
            must_check_clock: Cell::default(),
            untaken_bytes: Cell::new(0),
            pace: Pace::new(LONGEST_GAP),
            has_more: Signal::default(),
            has_begun_to_wait: Signal::default(),
            activity: Signal::default(),
            readings: RefCell::default(),
            heard_at: Cell::default(),
            answers_received: Cell::new(0),
            is_held_up: Cell::new(false),
            quiet_since: Cell::new(None),
            given_up: Cell::new(false),
            is_closed: Cell::new(false),
        }
    }

    pub fn is_open(&self) -> bool {
        !self.is_closed.get()
    }

    pub fn is_waiting(&self) -> bool {
        !self.pending.borrow().is_empty()
    }

    /// Whether the owner may have answers that it cannot send until this end makes room.
    pub fn holds_up_answers(&self) -> bool {
        self.is_held_up.get() || self.untaken_bytes.get() >= WINDOW_BYTES
    }

    pub fn notify(&self, notice: Notice) {
        self.notices.borrow_mut().push(notice);
        self.has_more.notify();
    }

    pub fn has_more_to_acknowledge(&self) -> bool {
        self.acknowledged.get() != self.numbers.answered_below()
    }

    pub fn tell_taken(&self, bytes: usize) {
        self.acknowledged.set(self.numbers.answered_below());
        self.notify(Notice::Taken { bytes: bytes as u64, answered_below: self.acknowledged.get() });
    }

    /// Keeps the operation until its answer comes. Returns whether it joined another's question.
    pub fn send(&self, operation: Box<Operation>) -> bool {
        let (mut pending, mut questions) = (self.pending.borrow_mut(), self.questions.borrow_mut());
        let (id, order) = (pending.vacant_key(), &operation.order);
        let waiter = match &order.work {
            Work::Call(read) if operation.may_share => {
                // Any request may use any key of its slot, so a read may join only its connection's last one there.
                let is_ordered = operation.client().is_some_and(|client| client.session_id == order.session);
                let topic =
                    topic(order.session, order.slot, if is_ordered { &[] } else { read.request().frame() });
                if let Some(Pending { waiter: Waiter::Question(asked, readers), .. }) =
                    questions.unsent(topic).and_then(|id| pending.get_mut(id))
                    && asked.is_for(order, read)
                {
                    if let Origin::Client(connection, ticket) = &operation.origin {
                        connection.output.borrow_mut().note_shared(*ticket);
                    }
                    readers.push(operation);
                    return true;
                }
                let asked = questions.ask(id, topic, order, read);
                let mut readers = Vec::with_capacity(FIRST_READERS);
                readers.push(operation);
                Waiter::Question(asked.into(), readers)
            }
            _ => {
                questions.close(order.session, order.slot);
                Waiter::One(operation)
            }
        };
        self.enqueue(&mut pending, waiter);
        false
    }

    #[inline]
    pub fn send_get(&self, get: BriefRead) {
        self.questions.borrow_mut().close(get.session, get.slot);
        self.enqueue(&mut self.pending.borrow_mut(), Waiter::Brief(get));
    }

    #[inline(always)]
    fn enqueue(&self, pending: &mut Slab<Pending>, waiter: Waiter) {
        let mut unsent = self.unsent.borrow_mut();
        unsent.push(pending.insert(Pending { waiter, has_left: false }) as u32);
        if matches!(unsent.len(), 1 | FULL_BATCH) {
            self.has_more.notify();
        }
        if pending.len() == 1 {
            self.has_begun_to_wait.notify();
        }
    }

    /// Waits for something to send, for its [`Pace`], and then for the end of the turn, so that all travels together.
    /// Gives the ids of orders.
    pub async fn next_batch(&self, batch: &mut Vec<u32>) {
        let has = |orders| {
            self.unsent.borrow().len() >= orders
                || !self.notices.borrow().is_empty()
                || self.detention.borrow().is_due
        };
        self.has_more.until(|| has(1)).await;
        let wait = self.pace.wait();
        if !wait.is_zero() && self.pending.borrow().len() > self.unsent.borrow().len() {
            timeout(wait, self.has_more.until(|| has(FULL_BATCH))).await;
        }
        end_of_turn().await;
        self.pace.note_batch();
        self.questions.borrow_mut().mark_sent();
        std::mem::swap(batch, &mut self.unsent.borrow_mut());
        self.detention.borrow_mut().release_into(batch);
    }

    /// Encodes or detains one of a batch, if it is a brief read.
    #[inline]
    pub fn leave_if_brief(&self, id: u32, output: &mut BytesMut) -> bool {
        let pending = &mut self.pending.borrow_mut()[id as usize];
        let Waiter::Brief(get) = &pending.waiter else { return false };
        if !self.detention.borrow_mut().keeps_read(id, get.session, get.slot) {
            wire::put_get(output, id, get);
            self.reads.borrow_mut().add(id, (get.session, get.slot));
            pending.has_left = true;
        }
        true
    }

    /// Has an order of a batch encoded. `encode` is also given the question, if one stands for its work.
    #[inline]
    pub fn leave(&self, id: u32, encode: impl FnOnce(&mut Operation, Option<&Work>)) {
        let pending = &mut self.pending.borrow_mut()[id as usize];
        pending.has_left = true;
        match &mut pending.waiter {
            Waiter::Brief(_) => unreachable!("it has left by itself"),
            Waiter::One(operation) => encode(operation, None),
            Waiter::Question(asked, readers) => encode(&mut readers[0], Some(&asked.work)),
        }
    }

    pub fn with_write<T>(&self, id: u32, look: impl FnOnce(&Operation) -> T) -> Option<T> {
        match &self.pending.borrow().get(id as usize)?.waiter {
            Waiter::One(write) if write.order.writes() => Some(look(write)),
            _ => None,
        }
    }

    pub fn client_of(&self, id: u32) -> Option<Client> {
        Some(match &self.pending.borrow().get(id as usize)?.waiter {
            Waiter::Brief(get) => get.reader.connection.client(),
            waiter => waiter.operations()[0].client()?.client(),
        })
    }

    /// Of each order that awaits its answer: its partition, and the bytes of its request.
    pub fn awaited(&self) -> Vec<(PartitionId, usize)> {
        let of = |waiter: &Waiter| match (waiter, waiter.operations()) {
            (Waiter::Brief(get), _) => (get.partition, get.key.len()),
            (_, all) => (
                all[0].order.partition,
                all[0].charge.as_ref().map_or(0, |it| it.bytes().saturating_sub(OPERATION_BYTES)),
            ),
        };
        self.pending.borrow().iter().map(|(_, it)| of(&it.waiter)).collect()
    }

    /// The clients that have a write on it.
    pub fn writers(&self) -> Vec<Rc<Connection>> {
        let pending = self.pending.borrow();
        pending
            .iter()
            .filter_map(|(id, _)| self.with_write(id as u32, |write| write.client().cloned())?)
            .collect()
    }

    /// For a reply that has come. `None` if no brief read waits for it.
    #[inline]
    pub fn take_get(&self, id: u32) -> Option<BriefRead> {
        let mut pending = self.pending.borrow_mut();
        pending.get(id as usize).filter(|it| it.has_left && matches!(it.waiter, Waiter::Brief(_)))?;
        let Waiter::Brief(get) = pending.remove(id as usize).waiter else { unreachable!("it was just seen") };
        self.reads.borrow_mut().remove(id);
        self.answers_received.update(|count| count + 1);
        Some(get)
    }

    /// Gives the answer that has come to each operation that waited for it.
    #[inline]
    pub fn take_answered(
        &self,
        id: u32,
        answer: Answer,
        spell_out: impl Fn(BriefRead) -> Box<Operation>,
        settle: impl Fn(Box<Operation>, Answer),
    ) {
        self.answers_received.update(|count| count + 1);
        if !self.pending.borrow().get(id as usize).is_some_and(|pending| pending.has_left) {
            return;
        }
        self.reads.borrow_mut().remove(id);
        if self.detention.borrow_mut().note_answer(id) {
            self.has_more.notify();
        }
        let Pending { waiter, .. } = self.pending.borrow_mut().remove(id as usize);
        match waiter {
            Waiter::Brief(get) => settle(spell_out(get), answer),
            Waiter::One(operation) => settle(operation, answer),
            Waiter::Question(asked, readers) => {
                let answer = self.questions.borrow_mut().interpret(&asked, answer);
                readers.into_iter().for_each(|read| settle(read, answer.clone()));
            }
        }
    }

    /// Returns what still waited, and whether each may have reached the owner.
    pub fn close(
        &self,
        spell_out: impl Fn(BriefRead) -> Box<Operation>,
    ) -> impl Iterator<Item = (Box<Operation>, bool)> {
        self.is_closed.set(true);
        self.questions.take();
        self.pending.take().into_iter().flat_map(move |(_, Pending { waiter, has_left, .. })| {
            let operations = match waiter {
                Waiter::Brief(get) => vec![spell_out(get)],
                Waiter::One(operation) => vec![operation],
                Waiter::Question(_, readers) => readers,
            };
            operations.into_iter().map(move |operation| (operation, has_left))
        })
    }
}
