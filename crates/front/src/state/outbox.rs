//! Transactions and scripts that have been saved, and are answered once their messages have been published.
//!
//! S118: a script's reply cannot be had again, and has no place for a message's error. So where a `PUBLISH` would be
//! refused, the script is answered and its message is **owed**: it waits in its lane, which keeps it in order.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Message;
use tenure_host::{Signal, hooks};
use tenure_orders::{OPERATION_BYTES, Order};

use crate::client::{Connection, Ticket};
use crate::operation::{Awaited, Operation, Origin};

/// They are not counted among the requests in flight, or a long outage would stop those of healthy keys.
const MOST_OWED_BYTES: usize = 32 << 20;

/// An owed message's share of [`MOST_OWED_BYTES`].
pub struct Debt {
    bytes: usize,
    total: Rc<Cell<usize>>,
}

impl Drop for Debt {
    fn drop(&mut self) {
        self.total.update(|total| total - self.bytes);
    }
}

pub struct Committed {
    pub connection: Rc<Connection>,
    pub ticket: Ticket,
    pub reply: Bytes,
    /// In the order in which they were made.
    pub messages: Vec<Outgoing>,
}

pub struct Outgoing {
    pub message: Message,
    /// Of its transaction.
    pub step: u32,
    /// It is no script's, so its answer belongs in the reply.
    pub is_queued: bool,
}

pub struct Outbox {
    pub committed: RefCell<Vec<Committed>>,
    pub filled: Signal,
    /// Stands in a transaction's reply for that of each `PUBLISH`. It is random and no client sees it, so no value has it.
    pub blank: Bytes,
    pub owed_bytes: Rc<Cell<usize>>,
}

impl Outbox {
    pub fn new() -> Outbox {
        let blank = format!("+{:x}\r\n", tenure_host::random()).into();
        Outbox { committed: RefCell::default(), filled: Signal::default(), blank, owed_bytes: Rc::default() }
    }

    /// For an operation that is about to be refused: whether it is owed instead.
    pub fn keeps(&self, operation: &Operation) -> bool {
        matches!(&operation.origin, Origin::Task(awaited) if self.owe(awaited, &operation.order))
    }

    /// False if it is no script's message, or there is no room for it.
    pub fn owe(&self, awaited: &Awaited, order: &Order) -> bool {
        if awaited.may_be_owed && !awaited.is_owed() && self.owed_bytes.get() < MOST_OWED_BYTES {
            hooks::probe("front: a script's message was owed");
            let bytes = OPERATION_BYTES + order.work.request().map_or(0, |it| it.frame().len());
            self.owed_bytes.update(|total| total + bytes);
            awaited.debt.get_or_init(|| Debt { bytes, total: self.owed_bytes.clone() });
            awaited.answered.notify();
        }
        awaited.is_owed()
    }

    pub fn add(&self, committed: Committed) {
        self.committed.borrow_mut().push(committed);
        self.filled.notify();
    }

    pub fn fill_in<'a>(&self, reply: &[u8], answers: impl Iterator<Item = &'a Bytes>) -> Bytes {
        let (mut whole, mut copied) = (Vec::with_capacity(reply.len()), 0);
        for (answer, at) in answers.zip(memchr::memmem::find_iter(reply, &self.blank)) {
            whole.extend_from_slice(&reply[copied..at]);
            whole.extend_from_slice(answer);
            copied = at + self.blank.len();
        }
        whole.extend_from_slice(&reply[copied..]);
        whole.into()
    }
}
