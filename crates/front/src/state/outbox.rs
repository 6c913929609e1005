//! Transactions and scripts that have been saved, and are answered once their messages have been published.
//!
//! S141: a script's reply cannot be had again, and has no place for a message's error. So its messages are never refused.
//! They wait in their lanes, and the reply waits for them. Where a `PUBLISH` would be refused, the script is **overdue**.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tenure_commands::{Access, Message};
use tenure_host::{Signal, hooks};
use tenure_orders::Work;
use tenure_orders::gauge::{Charge, Gauge};

use crate::client::{Connection, Ticket};
use crate::operation::Operation;

/// S142: while overdue scripts hold this much, no slot's scripts are taken on.
const MOST_OVERDUE_BYTES: usize = 16 << 20;

/// Saved work, while it waits for its messages.
pub struct Unanswered {
    /// `None` if it has no key.
    slot: Option<u16>,
    bytes: usize,
    /// Among the requests in flight, until it is overdue. Or else a long outage would stop those of healthy keys.
    charge: RefCell<Option<Charge>>,
}

impl Unanswered {
    pub fn new(slot: Option<u16>, bytes: usize, in_flight: &Rc<Gauge>) -> Rc<Unanswered> {
        Rc::new(Unanswered { slot, bytes, charge: Some(in_flight.take(bytes)).into() })
    }

    pub fn is_overdue(&self) -> bool {
        self.charge.borrow().is_none()
    }
}

pub struct Committed {
    pub connection: Rc<Connection>,
    pub ticket: Ticket,
    /// `None` if it has no key.
    pub slot: Option<u16>,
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
    /// How many scripts are overdue in each slot that has any.
    overdue: RefCell<FxHashMap<Option<u16>, usize>>,
    overdue_bytes: Cell<usize>,
}

impl Outbox {
    pub fn new() -> Outbox {
        let blank = format!("+{:x}\r\n", tenure_host::random()).into();
        let (committed, filled, overdue, overdue_bytes) = Default::default();
        Outbox { committed, filled, blank, overdue, overdue_bytes }
    }

    /// For an operation that is about to be refused: whether it waits on instead.
    pub fn keeps(&self, operation: &Operation) -> bool {
        operation.script().inspect(|script| self.note_overdue(script)).is_some()
    }

    pub fn note_overdue(&self, script: &Unanswered) {
        if script.charge.take().is_some() {
            hooks::probe("front: a script was overdue");
            *self.overdue.borrow_mut().entry(script.slot).or_default() += 1;
            self.overdue_bytes.update(|all| all + script.bytes);
        }
    }

    /// Its messages have all had their answers.
    pub fn release(&self, work: &Unanswered) {
        if !work.is_overdue() {
            return;
        }
        let overdue = &mut self.overdue.borrow_mut();
        let count = overdue.remove(&work.slot).expect("S142: it was counted");
        overdue.extend((count > 1).then_some((work.slot, count - 1)));
        self.overdue_bytes.update(|all| all - work.bytes);
    }

    /// S142: whether `work` has a script that might be saved only to wait likewise, until its client has timed out.
    pub fn bars(&self, slot: u16, work: &Work) -> bool {
        let bytes = self.overdue_bytes.get();
        bytes > 0
            && work.has_script()
            && work.access() != Access::Read
            && (bytes >= MOST_OVERDUE_BYTES
                || !work.is_keyless() && self.overdue.borrow().contains_key(&Some(slot)))
            && !hooks::sabotaged("S142")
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
