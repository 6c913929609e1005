//! One client's connection.

use std::cell::{Cell, RefCell};
use std::io;
use std::net::IpAddr;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use tenure_commands::Call;
use tenure_host::{Instant, Stream};
use tenure_resp::Limits;

use super::input::Input;
use super::output::{Output, Ticket};
use super::refusals::Refusals;
use crate::arena::Arena;
use crate::commands::Session;

/// Many clients send a whole pipeline before they read a reply. They would deadlock against a server that
/// stopped reading, so this much is read from a client that is not taking its replies.
const READ_AHEAD_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Port {
    Cluster,
    AnyKey,
}

pub struct Connection {
    /// Unique within the node.
    pub id: u64,
    /// Orders this connection's operations in whichever store runs them.
    pub session_id: u64,
    pub address: IpAddr,
    pub port: Port,
    pub session: RefCell<Session>,
    /// Has sent a key to the cluster port, so its client's slot map names this node.
    pub follows_map: Cell<bool>,
    stream: RefCell<Option<Stream>>,
    pub(super) input: RefCell<Input>,
    pub(super) output: RefCell<Output>,
    refusals: RefCell<Refusals>,
    /// No request is taken until every earlier one has been answered.
    barrier: Cell<bool>,
    /// The request that waits at the barrier.
    pub(super) parked: Cell<Option<Box<Call>>>,
    pub(super) ending: Cell<bool>,
    /// Wants a visit when writing has made room.
    pub(super) paused: Cell<bool>,
    pub(super) awaits_visit: Cell<bool>,
    pub(super) awaits_write: Cell<bool>,
    /// When the replies that are ready stop waiting for the rest of their burst.
    pub(super) lingers_until: Cell<Option<Instant>>,
    pub(super) charged: Cell<usize>,
    /// Of the task that passes on this socket's events.
    pub(super) waker: RefCell<Waker>,
}

impl Connection {
    pub(super) fn new(
        id: u64,
        stream: Stream,
        address: IpAddr,
        port: Port,
        needs_password: bool,
    ) -> Connection {
        let connection = Connection {
            id,
            session_id: tenure_host::random() as u64,
            address,
            port,
            session: RefCell::default(),
            follows_map: Cell::new(false),
            stream: RefCell::new(Some(stream)),
            input: RefCell::default(),
            output: RefCell::default(),
            refusals: RefCell::default(),
            barrier: Cell::new(false),
            parked: Cell::new(None),
            ending: Cell::new(false),
            paused: Cell::new(false),
            awaits_visit: Cell::new(false),
            awaits_write: Cell::new(false),
            lingers_until: Cell::new(None),
            charged: Cell::new(0),
            waker: RefCell::new(Waker::noop().clone()),
        };
        connection.set_logged_in(!needs_password);
        connection
    }

    pub fn set_logged_in(&self, logged_in: bool) {
        self.session.borrow_mut().logged_in = logged_in;
        let limits = if logged_in { Limits::DEFAULT } else { Limits::UNAUTHENTICATED };
        self.input.borrow_mut().set_limits(limits);
    }

    #[inline]
    pub fn is_closed(&self) -> bool {
        self.stream.borrow().is_none()
    }

    /// The client has given up, unless it closed only its sending half.
    pub fn has_hung_up(&self) -> bool {
        self.stream.borrow().as_ref().is_none_or(Stream::has_hung_up)
    }

    /// Reserves the place of the reply to the request that has just been read. `is_unsized`: it could be large.
    #[inline]
    pub fn reserve(&self, request_bytes: usize, is_unsized: bool) -> Ticket {
        self.output.borrow_mut().reserve(request_bytes, is_unsized)
    }

    pub fn owes_replies(&self) -> bool {
        !self.output.borrow().is_empty()
    }

    /// Whether the request that has just been read is the only one here.
    pub fn is_alone(&self) -> bool {
        !self.owes_replies() && self.input.borrow().bytes() == 0
    }

    pub fn has_requests_after(&self, ticket: Ticket) -> bool {
        self.output.borrow().next_ticket() > ticket + 1
    }

    pub fn raise_barrier(&self) {
        self.barrier.set(true);
    }

    /// Runs `call` again when every earlier request has been answered.
    pub fn park(&self, call: Call) {
        self.parked.set(Some(Box::new(call)));
        self.raise_barrier();
    }

    /// Notes that the client is told to send a request again.
    pub fn note_refusal(&self, slot: u16, ticket: Ticket, reply: &Bytes) {
        self.refusals.borrow_mut().note(slot, ticket, reply);
    }

    /// The reply for a request that must not overtake a refused one.
    #[inline]
    pub fn inherited_refusal(&self, slot: u16, ticket: Ticket) -> Option<Bytes> {
        self.refusals.borrow().inherited_by(slot, ticket)
    }

    pub fn bytes(&self) -> usize {
        self.input.borrow().bytes() + self.output.borrow().bytes() + self.session.borrow().bytes()
    }

    #[inline]
    pub(super) fn takes_requests(&self) -> bool {
        let output = self.output.borrow();
        if output.is_empty() {
            self.barrier.set(false);
        }
        !self.ending.get() && !self.barrier.get() && output.has_room()
    }

    pub(super) fn should_read_ahead(&self) -> bool {
        let input = self.input.borrow();
        self.output.borrow().socket_is_full() && !input.has_ended() && input.bytes() < READ_AHEAD_BYTES
    }

    pub(super) fn is_finished(&self) -> bool {
        self.ending.get() && !self.owes_replies()
    }

    /// If not, the connection's task is woken when it is.
    pub(super) fn is_readable(&self) -> bool {
        self.poll(Stream::poll_readable)
    }

    /// If not, the connection's task is woken when it is.
    pub(super) fn is_writable(&self) -> bool {
        self.poll(Stream::poll_writable)
    }

    fn poll(&self, poll: fn(&Stream, &Context<'_>) -> Poll<()>) -> bool {
        let waker = self.waker.borrow();
        self.stream
            .borrow()
            .as_ref()
            .is_some_and(|stream| poll(stream, &Context::from_waker(&waker)).is_ready())
    }

    pub(super) fn read(&self, arena: &mut Arena) -> io::Result<()> {
        // When reading ahead, requests that were received earlier have no tickets yet.
        if !self.takes_requests() {
            return self.with_stream(|stream| self.input.borrow_mut().read_ahead_from(stream));
        }
        let output = self.output.borrow();
        self.refusals.borrow_mut().before_reading(output.first_ticket(), output.next_ticket());
        self.with_stream(|stream| self.input.borrow_mut().read_from(stream, arena))
    }

    pub(super) fn write(&self) -> io::Result<()> {
        self.with_stream(|stream| self.output.borrow_mut().write_to(stream))
    }

    fn with_stream(&self, action: impl FnOnce(&Stream) -> io::Result<()>) -> io::Result<()> {
        action(self.stream.borrow().as_ref().ok_or(io::ErrorKind::NotConnected)?)
    }

    /// Frees the buffers now, because operations in flight may keep the connection itself for a while.
    pub(super) fn shut(&self) -> Option<Stream> {
        self.ending.set(true);
        self.input.take();
        self.output.take();
        self.session.take();
        self.waker.borrow().wake_by_ref();
        self.stream.take()
    }
}
