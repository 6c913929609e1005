//! Work on its way to a store, and its answer on the way back.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Access;
use tenure_host::{Instant, Signal};
use tenure_pool::PartitionId;
use tenure_resp::Protocol;

use crate::channel;
use crate::channel::Requester;
use crate::channel::fence::Permit;
use crate::client::{Connection, Ticket};
use crate::flight::{Charge, ReplyCharge};
use crate::latency::Timing;
use crate::work::{Answer, Work};

/// Who waits for the answer.
pub enum Origin {
    Client(Rc<Connection>, Ticket),
    /// A sibling thread or another node.
    Remote(Requester<Box<Operation>>),
    /// A command that is made of several operations.
    Task(Rc<Awaited>),
}

#[derive(Default)]
pub struct Awaited {
    pub answer: Cell<Option<Answer>>,
    pub answered: Signal,
    /// Whether the command's client has given up on it. Its work is then not sent again.
    pub is_given_up: Option<Rc<dyn Fn() -> bool>>,
}

pub type Operations = Vec<Box<Operation>>;
pub type Channel = channel::Channel<Box<Operation>>;

/// Always boxed, because it changes hands about ten times.
pub struct Operation {
    pub origin: Origin,
    pub work: Work,
    pub protocol: Protocol,
    pub slot: u16,
    pub partition: PartitionId,
    pub session: u64,
    /// A `GET` of a hot key, which may share one question with others of its session.
    pub may_share: bool,
    /// The order in which this worker took its operations on.
    pub serial: u64,
    pub held_since: Option<Instant>,
    /// A read whose answer was lost, so that those behind it may have run.
    pub is_in_doubt: bool,
    /// Its slot has had a write sent back for another client's. See `worker::recent_writes`.
    pub is_contended: bool,
    /// When its client was last seen there, by the clock of the node that it is on its way to.
    pub seen_at: Option<Instant>,
    /// Of a write from another node.
    pub permit: Option<Permit>,
    /// Of a client's request.
    pub timing: Timing,
    /// From the latest execution. `None` if that was skipped.
    pub reply: Option<Bytes>,
    /// `reply` is no error. By the time that it is confirmed, looking would be a miss in the processor's cache.
    pub has_succeeded: bool,
    /// The content of the bulk string that `reply` only begins.
    pub long_value: Option<Box<Bytes>>,
    /// For its request, on the worker that read that from a socket. It outlasts the connection.
    pub charge: Option<Charge>,
    pub reply_charge: Option<ReplyCharge>,
}

impl Operation {
    #[inline]
    pub fn new(
        origin: Origin,
        work: Work,
        protocol: Protocol,
        slot: u16,
        partition: PartitionId,
        session: u64,
        serial: u64,
    ) -> Box<Operation> {
        Box::new(Operation {
            origin,
            work,
            protocol,
            slot,
            partition,
            session,
            may_share: false,
            serial,
            held_since: None,
            is_in_doubt: false,
            is_contended: false,
            seen_at: None,
            permit: None,
            timing: Timing::default(),
            reply: None,
            has_succeeded: false,
            long_value: None,
            charge: None,
            reply_charge: None,
        })
    }

    #[inline]
    pub fn writes(&self) -> bool {
        self.work.access() != Access::Read
    }
}
