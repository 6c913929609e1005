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
    /// This many from scripts, and then those that were queued.
    pub messages: Vec<Message>,
    pub from_scripts: usize,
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

    pub fn fill_in(&self, reply: &[u8], answers: &[Bytes]) -> Bytes {
        let (mut whole, mut copied) = (Vec::with_capacity(reply.len()), 0);
        for (answer, at) in answers.iter().zip(memchr::memmem::find_iter(reply, &self.blank)) {
            whole.extend_from_slice(&reply[copied..at]);
            whole.extend_from_slice(answer);
            copied = at + self.blank.len();
        }
        whole.extend_from_slice(&reply[copied..]);
        whole.into()
    }
}
