//! Transactions and scripts that have been saved, and are answered once their messages have been published.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Message;
use tenure_host::Signal;

use crate::client::{Connection, Ticket};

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
}

impl Outbox {
    pub fn new() -> Outbox {
        let blank = format!("+{:x}\r\n", tenure_host::random()).into();
        Outbox { committed: RefCell::default(), filled: Signal::default(), blank }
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
