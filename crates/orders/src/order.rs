//! One order, and its answer.

use std::time::Duration;

use bytes::Bytes;
use tenure_commands::{Access, Message};
use tenure_host::Instant;
use tenure_resp::Protocol;

use crate::{Asked, PartitionId, Served, Work};

pub struct Order {
    pub work: Work,
    pub protocol: Protocol,
    pub slot: u16,
    pub partition: PartitionId,
    /// A read sees the earlier writes of its session, even those that are not yet saved.
    pub session: u64,
    pub generation: u32,
    /// Of a write that has been on a channel.
    pub sending: Option<Sending>,
}

impl Order {
    /// S26: the session of a gateway's questions to a relay. They are ordered against nothing.
    pub const RELAYED: u64 = 0;

    /// The [writer](Order::writer) of a scan that is no part of a flush.
    pub const NO_WRITER: u32 = 0;

    /// S23: its connection, among recent writes.
    #[inline]
    pub fn writer(&self) -> u32 {
        self.session as u32
    }

    #[inline]
    pub fn writes(&self) -> bool {
        self.work.access() != Access::Read
    }

    /// Whether an earlier sending may have been applied.
    pub fn is_repeat(&self) -> bool {
        self.sending.is_some_and(|sending| sending.is_repeat)
    }
}

/// S21: what a store knows a write by, so that it runs at most once (S18).
#[derive(Clone, Copy)]
pub struct Sending {
    /// The channel that it was first sent on.
    pub sender: u64,
    pub number: u64,
    pub first_sent_ms: u64,
    pub is_repeat: bool,
}

/// How an attempt at an order ended.
#[derive(Clone)]
pub enum Answer {
    /// It ran, or failed for a reason that another try would not cure.
    Reply(Bytes),
    /// Not applied, in any sending. The client should be told to try again with this error.
    Refused(Bytes),
    /// Not run, because it went to the wrong place or would have overtaken work that did.
    Returned,
    /// Not run, because its key was written while it was on its way, and its client has hung up or was not vouched for in time (S22).
    Overtaken,
    /// It may or may not have been applied.
    Unknown,
}

/// What an order's latest execution has made. It is the owner's, and lies beside the order because a store moves its jobs
/// about, which is slow if they are large.
#[derive(Default)]
pub struct Made {
    /// `None` if the execution was skipped.
    pub reply: Option<Bytes>,
    /// The reply is known to be no error. By the time that it is handed on, looking would be a miss in the processor's cache.
    pub has_succeeded: bool,
    /// The content of the bulk string that the reply only begins.
    pub long_value: Option<Box<Bytes>>,
    /// What the owner counts for it.
    pub counted_bytes: u32,
    pub messages: Option<Box<Messages>>,
    /// By all of its executions so far. See [`Served::spent`](crate::Served::spent).
    pub spent_ns: u32,
}

impl Made {
    pub fn add_time(&mut self, time: Duration) {
        self.spent_ns = self.spent_ns.saturating_add(time.as_nanos().try_into().unwrap_or(u32::MAX));
    }

    #[inline]
    pub fn served<'a>(&self, order: &'a Order, reply: &[u8]) -> Served<'a> {
        Served {
            asked: Asked::Work(&order.work),
            reply_bytes: reply.len() + self.long_value.as_ref().map_or(0, |value| value.len()),
            is_error: !self.has_succeeded && reply.starts_with(b"-"),
            spent: Duration::from_nanos(self.spent_ns.into()),
        }
    }
}

/// Those of one execution.
#[derive(Default)]
pub struct Messages {
    /// For the partition's listeners, once the execution is saved.
    pub to_post: Vec<Message>,
    /// For the end of the reply.
    pub to_pass_back: Vec<Message>,
    /// In a transaction, the step that made each of those.
    pub steps: Vec<u32>,
    pub bytes: usize,
}

/// An order of the owner's own node, which carries what its front needs to know when it is handed back.
pub trait Ordered: 'static {
    /// The same, for a [`Get`](crate::Get).
    type Reader;

    fn order(&self) -> &Order;
    fn made(&self) -> &Made;
    fn made_mut(&mut self) -> &mut Made;
    /// Whether its client's connection has closed.
    fn is_abandoned(&self) -> bool;
    /// S23, for a write that has just been noted: whether its client may have given it up before another's write of its keys.
    /// It is given the [glance](crate::RecentWrites::note), and the exact answer for any moment.
    fn is_too_late(&self, glance: Instant, has_other_since: impl FnOnce(Instant) -> bool) -> bool;
}

pub struct Answered<O> {
    pub ordered: Box<O>,
    pub answer: Answer,
}

impl<O> Answered<O> {
    #[inline]
    pub fn new(ordered: Box<O>, answer: Answer) -> Answered<O> {
        Answered { ordered, answer }
    }
}
