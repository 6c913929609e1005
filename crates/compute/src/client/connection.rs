//! One client's connection.

use std::cell::{Cell, RefCell};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use tenure_commands::Call;
use tenure_host::{Ends, Instant, Stream, now};
use tenure_resp::{Limits, ParseError, Request};

use super::arena::Arena;
use super::backlog::{Backlog, READ_AHEAD_BYTES, Search};
use super::input::Input;
use super::output::{Output, Ticket};
use super::refusals::{EVERY_SLOT, Refusals};
use super::session::{Role, Session};
use crate::latency::Timing;
use crate::work::Work;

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
    pub ends: Ends,
    pub port: Port,
    pub opened: Instant,
    /// Of the request that was taken last.
    pub latest: Cell<Timing>,
    pub(super) anonymous_since: Cell<Option<Instant>>,
    pub session: RefCell<Session>,
    /// Has sent a key to the cluster port, so its client's slot map names this node.
    pub follows_map: Cell<bool>,
    stream: RefCell<Option<Stream>>,
    pub input: RefCell<Input>,
    pub output: RefCell<Output>,
    pub refusals: RefCell<Refusals>,
    /// The socket was dry when last looked at, and its next bytes will bring a visit.
    is_in_gap: Cell<bool>,
    pub backlog: Backlog,
    /// No request is taken until every earlier one has been answered.
    barrier: Cell<bool>,
    /// The request that waits at the barrier.
    pub parked: Cell<Option<Box<Call>>>,
    pub ending: Cell<bool>,
    /// Wants a visit when writing has made room.
    pub paused: Cell<bool>,
    pub awaits_visit: Cell<bool>,
    pub awaits_write: Cell<bool>,
    /// When the replies that are ready stop waiting for the rest of their burst.
    pub lingers_until: Cell<Option<Instant>>,
    pub charged: Cell<usize>,
    /// Of the task that passes on this socket's events.
    pub waker: RefCell<Waker>,
}

impl Connection {
    pub fn new(id: u64, stream: Stream, address: IpAddr, port: Port) -> Connection {
        let unknown = Ends { local: ([0; 4], 0).into(), remote: SocketAddr::new(address, 0) };
        Connection {
            id,
            session_id: tenure_host::random() as u64,
            address,
            ends: stream.ends().unwrap_or(unknown),
            port,
            opened: now(),
            latest: Cell::default(),
            anonymous_since: Cell::new(None),
            session: RefCell::default(),
            follows_map: Cell::new(false),
            stream: RefCell::new(Some(stream)),
            input: RefCell::default(),
            output: RefCell::default(),
            refusals: RefCell::default(),
            is_in_gap: Cell::new(false),
            backlog: Backlog::default(),
            barrier: Cell::new(false),
            parked: Cell::new(None),
            ending: Cell::new(false),
            paused: Cell::new(false),
            awaits_visit: Cell::new(false),
            awaits_write: Cell::new(false),
            lingers_until: Cell::new(None),
            charged: Cell::new(0),
            waker: RefCell::new(Waker::noop().clone()),
        }
    }

    pub fn set_role(&self, role: Role) {
        self.session.borrow_mut().role = role;
        let limits = if role == Role::Anonymous { Limits::UNAUTHENTICATED } else { Limits::DEFAULT };
        self.input.borrow_mut().set_limits(limits);
    }

    #[inline]
    pub fn prefetch_place(&self, ticket: Ticket) {
        self.output.borrow().prefetch_place(ticket);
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

    /// Of the latest request. A closed connection has none, and takes no answers.
    pub fn last_ticket(&self) -> Ticket {
        self.output.borrow().next_ticket().saturating_sub(1)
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

    /// The reply for the request that has just been read, if it would overtake a refused one.
    #[inline]
    pub fn inherited_refusal(&self, slot: u16, ticket: Ticket, work: &Work) -> Option<Bytes> {
        let mut refusals = self.refusals.borrow_mut();
        if refusals.is_empty() {
            return None;
        }
        let (slot, refusal) = [slot, EVERY_SLOT]
            .into_iter()
            .find_map(|slot| Some((slot, refusals.inherited_by_new(slot, ticket, work)?)))?;
        if refusals.is_overdue(slot, now()) {
            self.backlog.wants_pause.set(true);
        }
        Some(refusal)
    }

    /// Marks a gap if the socket is dry. A client whose own socket is full has not seen its replies.
    #[inline]
    pub fn look_for_gap(&self) {
        if !self.refusals.borrow().is_empty() && !self.is_readable() {
            self.is_in_gap.set(self.mark_gap());
        }
    }

    /// At the start of a visit: a gap that was open has lasted until now.
    #[inline]
    pub fn extend_gap(&self) {
        if self.is_in_gap.take() {
            self.is_in_gap.set(self.mark_gap() && !self.is_readable());
        }
    }

    fn mark_gap(&self) -> bool {
        let output = self.output.borrow();
        let counts = !output.socket_is_full() && self.backlog.search.get() != Some(Search::Draining);
        if counts {
            self.input.borrow_mut().mark_gap(now(), output.first_ticket());
        }
        counts
    }

    #[inline]
    pub fn next_request(&self) -> Result<Option<Request>, ParseError> {
        let mut input = self.input.borrow_mut();
        if let Some(gap) = input.take_gap() {
            self.refusals.borrow_mut().pass(gap, self.output.borrow().next_ticket());
        }
        input.next_request()
    }

    pub fn input_and_output_bytes(&self) -> (usize, usize) {
        (self.input.borrow().bytes(), self.output.borrow().bytes())
    }

    pub fn bytes(&self) -> usize {
        self.input.borrow().bytes() + self.output.borrow().bytes() + self.session.borrow().bytes()
    }

    #[inline]
    pub fn takes_requests(&self) -> bool {
        let output = self.output.borrow();
        if output.is_empty() {
            self.barrier.set(false);
        }
        !self.ending.get() && !self.barrier.get() && !self.backlog.is_searched() && output.has_room()
    }

    pub fn should_read_ahead(&self) -> bool {
        let input = self.input.borrow();
        (self.output.borrow().socket_is_full() || self.backlog.is_searched() || input.is_dropping())
            && !input.has_ended()
            && input.bytes() < self.backlog.read_ahead_bytes()
    }

    /// Neither end may be able to send.
    #[inline]
    pub fn is_backed_up(&self) -> bool {
        let input = self.input.borrow();
        input.bytes() >= READ_AHEAD_BYTES && !input.has_ended() && self.output.borrow().socket_is_full()
    }

    pub fn is_finished(&self) -> bool {
        // Closing a socket that has unread bytes would reset it, and lose the replies that it still holds.
        self.ending.get()
            && !self.owes_replies()
            && !(self.input.borrow().is_dropping() && self.is_readable())
    }

    /// If not, the connection's task is woken when it is.
    pub fn is_readable(&self) -> bool {
        self.poll(Stream::poll_readable)
    }

    /// If not, the connection's task is woken when it is.
    pub fn is_writable(&self) -> bool {
        self.poll(Stream::poll_writable)
    }

    fn poll(&self, poll: fn(&Stream, &Context<'_>) -> Poll<()>) -> bool {
        let waker = self.waker.borrow();
        self.stream
            .borrow()
            .as_ref()
            .is_some_and(|stream| poll(stream, &Context::from_waker(&waker)).is_ready())
    }

    pub fn read(&self, arena: &mut Arena) -> io::Result<()> {
        self.with_stream(|stream| match self.takes_requests() {
            true => self.input.borrow_mut().read_from(stream, arena),
            false => self.input.borrow_mut().read_ahead_from(stream),
        })?;
        self.is_in_gap.set(false);
        self.look_for_gap();
        Ok(())
    }

    pub fn write(&self) -> io::Result<()> {
        self.with_stream(|stream| self.output.borrow_mut().write_to(stream))?;
        if !self.refusals.borrow().is_empty() {
            self.refusals.borrow_mut().note_sent(self.output.borrow().first_ticket(), now());
            self.look_for_gap();
        }
        Ok(())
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
