//! One client's connection.

use std::cell::{Cell, RefCell};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::task::{Context, Waker};

use bytes::Bytes;
use tenure_commands::Call;
use tenure_host::{Ends, Instant, Signal, Stream, now};
use tenure_orders::gauge::Size;
use tenure_resp::{Limits, ParseError, Request};

use super::arena::Arena;
use super::backlog::{BACKLOG_BYTES, Backlog, READ_AHEAD_BYTES};
use super::burst::Burst;
use super::input::Input;
use super::lateness::Lateness;
use super::life::{Intake, Life, Timers};
use super::output::{Output, Ticket};
use super::overtaking::Overtaking;
use super::pacing::Pacing;
use super::quirks::Quirk;
use super::refusals::Refusals;
use super::rotation::Visited;
use super::session::{Role, Session};
use crate::fate::Fate;
use crate::flight::Flight;
use crate::latency::Timing;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Port {
    Cluster,
    AnyKey,
    /// As the any-key port, but with a map of one node, and no refusal closes a connection.
    Gateway,
}

#[derive(Clone, Copy)]
pub enum Reading {
    Freely,
    AtMost(usize),
    /// Bytes that are not to be parsed yet.
    Ahead,
}

/// See `news::publishing`.
#[derive(Default)]
pub struct Publishing {
    /// How many requests wait for their turn to send messages.
    pub waiting: Cell<usize>,
    /// The ticket after the last request that has sent all its messages.
    pub sent_below: Cell<Ticket>,
    pub progressed: Signal,
}

/// See `serving::admitting`.
#[derive(Default)]
pub struct Admission {
    pub uses_keys: Cell<bool>,
    pub is_waiting: Cell<bool>,
    /// What is left of its turn, which outlasts a search for its hang-up.
    pub credit: Cell<usize>,
    /// An answer has come after its hang-up.
    pub has_wasted: Cell<bool>,
}

pub struct Connection {
    /// Unique within the process.
    pub id: u64,
    /// Orders this connection's operations in whichever store runs them.
    pub session_id: u64,
    pub address: IpAddr,
    pub ends: Ends,
    pub port: Port,
    pub opened: Instant,
    pub(super) life: Cell<Life>,
    pub intake: Cell<Intake>,
    pub timers: Timers,
    /// Of the request that was taken last.
    pub latest: Cell<Timing>,
    written_at: Cell<Instant>,
    pub(super) anonymous_since: Cell<Option<Instant>>,
    pub session: RefCell<Session>,
    /// Has sent a key to the cluster port, so its client's slot map names this node.
    pub follows_map: Cell<bool>,
    /// When `SCAN` last gave it keys.
    pub listed_at: Cell<Option<Instant>>,
    pub(super) stream: RefCell<Option<Stream>>,
    pub input: RefCell<Input>,
    pub output: RefCell<Output>,
    pub refusals: RefCell<Refusals>,
    pub overtaking: RefCell<Overtaking>,
    /// When a request was last refused for having been held too long.
    pub timed_out_at: Cell<Option<Instant>>,
    pub lateness: Lateness,
    pub burst: Burst,
    pub backlog: Backlog,
    pub pacing: Pacing,
    pub publishing: Publishing,
    /// How many bytes had come when a read of the catalog was asked for, and how that went. It serves no request behind a
    /// barrier.
    pub catalog_read: RefCell<Option<(u64, Result<(), Bytes>)>>,
    pub closed: Signal,
    /// Its front's.
    flight: Rc<Flight>,
    /// The request that waits for the intake to open.
    pub parked: Cell<Option<Box<Call>>>,
    /// Wants a visit when writing has made room.
    pub paused: Cell<bool>,
    effort: Cell<u64>,
    pub admission: Admission,
    pub awaits_visit: Cell<bool>,
    pub awaits_write: Cell<bool>,
    /// When the replies that are ready stop waiting for the rest of their burst.
    pub lingers_until: Cell<Option<Instant>>,
    pub charged: Cell<usize>,
    /// Of the task that passes on this socket's events, and runs its timers.
    pub waker: RefCell<Waker>,
}

impl Visited for Connection {
    fn effort(&self) -> &Cell<u64> {
        &self.effort
    }
}

impl Connection {
    pub fn new(
        id: u64,
        stream: Stream,
        address: IpAddr,
        port: Port,
        lateness: Lateness,
        flight: Rc<Flight>,
    ) -> Connection {
        let unknown = Ends { local: ([0; 4], 0).into(), remote: SocketAddr::new(address, 0) };
        Connection {
            id,
            // S23: it is never taken for `Order::NO_WRITER`.
            session_id: tenure_host::random() as u64 | 1,
            address,
            ends: stream.ends().unwrap_or(unknown),
            port,
            opened: now(),
            life: Cell::new(Life::Serving),
            intake: Cell::new(Intake::Open),
            timers: Timers::default(),
            latest: Cell::default(),
            written_at: Cell::default(),
            anonymous_since: Cell::new(None),
            session: RefCell::default(),
            follows_map: Cell::new(false),
            listed_at: Cell::new(None),
            stream: RefCell::new(Some(stream)),
            input: RefCell::default(),
            output: RefCell::default(),
            refusals: RefCell::default(),
            overtaking: RefCell::default(),
            timed_out_at: Cell::new(None),
            lateness,
            burst: Burst::default(),
            backlog: Backlog::default(),
            pacing: Pacing::default(),
            publishing: Publishing::default(),
            catalog_read: RefCell::default(),
            closed: Signal::default(),
            flight,
            parked: Cell::new(None),
            paused: Cell::new(false),
            effort: Cell::new(0),
            admission: Admission::default(),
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
    pub fn has(&self, quirk: Quirk) -> bool {
        self.session.borrow().quirks.has(quirk)
    }

    /// Whether its user has `unguarded-watch`, the mark of software that was written for Valkey and cannot be changed.
    pub fn is_unchangeable(&self) -> bool {
        self.session.borrow().user.as_ref().is_some_and(|user| user.watches_unguarded)
    }

    /// S114: whether it outlives an outage only if that looks like a restart of Valkey, as Celery does.
    pub fn expects_restarts(&self) -> bool {
        self.port != Port::Cluster && self.has(Quirk::KnowsOnlyLoading) && self.is_unchangeable()
    }

    /// The client has given up, unless it closed only its sending half.
    pub fn has_hung_up(&self) -> bool {
        self.stream.borrow().as_ref().is_none_or(Stream::has_hung_up)
    }

    pub(super) fn look_for_hang_up(&self) {
        self.stream.borrow().iter().for_each(Stream::look_for_hang_up);
    }

    /// On a gateway, a refusal covers only what the client had sent for that slot when it got the refusal.
    pub fn lift_refusals(&self) {
        if self.port == Port::Gateway
            && !self.refusals.borrow().is_empty()
            && !self.has_untaken_input()
            && !self.is_readable()
        {
            self.refusals.borrow_mut().lift(self.output.borrow().next_ticket());
        }
    }

    /// False while the socket has yet to take some of what was written. The connection's task is woken when it may.
    pub fn finish_sending(&self) -> bool {
        let has_finished = self.stream.borrow().as_ref().is_none_or(Stream::finish_sending);
        if !has_finished {
            self.is_writable();
        }
        has_finished
    }

    /// When it last took a request or sent a reply.
    pub(super) fn used_at(&self) -> Instant {
        self.written_at.get().max(self.latest.get().began())
    }

    pub fn acknowledge(&self) {
        self.stream.borrow().iter().for_each(Stream::acknowledge);
    }

    /// Whether a library may have sent the latest burst in pieces, and have more to come.
    pub fn has_long_burst(&self) -> bool {
        self.burst.is_long(self.input.borrow().received_bytes())
    }

    /// Reserves the place of the reply to the request that has just been read. `is_unsized`: it could be large.
    #[inline]
    pub fn reserve(&self, request_bytes: usize, is_unsized: bool) -> Ticket {
        self.output.borrow_mut().reserve(request_bytes, is_unsized)
    }

    #[inline]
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

    /// Runs `call` again when every earlier request has been answered.
    pub fn park(&self, call: Call) {
        self.parked.set(Some(Box::new(call)));
        self.raise_barrier();
    }

    pub fn note_refusal(&self, slot: u16, ticket: Ticket, reply: &Bytes, is_write: bool) {
        if self.refusals.borrow_mut().note(slot, ticket, reply, is_write) {
            // Clients follow `MOVED` at once, and so would overtake a request that waits to be tried again.
            self.output.borrow_mut().replace_after(ticket, format!("-MOVED {slot} ").as_bytes(), reply);
        }
        // It would lie in a pool, and refuse the slot long after the outage.
        if Fate::of(reply) == Fate::Refused && self.has(Quirk::HasFewTries) {
            self.retire();
        }
    }

    /// Whether some request has come, in whole or in part, and has not been taken.
    pub fn has_untaken_input(&self) -> bool {
        self.parked_bytes() > 0
            || self.input.borrow().bytes() > 0
            || self.backlog.dropped.get() > Some(0)
            || !self.takes_requests() && self.is_readable()
    }

    pub fn has_unread_bytes(&self) -> bool {
        self.unread_bytes() > 0
    }

    pub fn has_backlog_in_socket(&self) -> bool {
        self.unread_bytes() >= BACKLOG_BYTES as u64
    }

    pub fn unread_bytes(&self) -> u64 {
        self.stream.borrow().as_ref().map_or(0, Stream::unread_bytes)
    }

    /// A burst may end here.
    pub fn is_between_requests(&self) -> bool {
        !self.has_untaken_input() && !self.session.borrow().is_in_transaction()
    }

    #[inline]
    pub fn next_request(&self) -> Result<Option<Request>, ParseError> {
        self.input.borrow_mut().next_request()
    }

    pub fn input_and_output_bytes(&self) -> (usize, usize) {
        (self.input.borrow().bytes(), self.output.borrow().bytes())
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        let buffers = self.input.borrow().bytes() + self.output.borrow().bytes();
        buffers + self.session.borrow().bytes() + self.refusals.borrow().bytes()
    }

    /// What closing it would free. Requests that have been taken are charged to their operations.
    pub fn buffered_bytes(&self) -> usize {
        let output = self.output.borrow();
        self.bytes() - output.bytes() + output.reply_bytes() + self.parked_bytes()
    }

    #[inline]
    pub fn parked_bytes(&self) -> usize {
        let parked = self.parked.take();
        let bytes = parked.as_ref().map_or(0, |call| call.request().frame().len());
        self.parked.set(parked);
        bytes
    }

    #[inline]
    pub fn takes_requests(&self) -> bool {
        let output = self.output.borrow();
        if output.is_empty() && matches!(self.intake.get(), Intake::Barrier) {
            self.intake.set(Intake::Open);
            if self.parked_bytes() > 0 || self.input.borrow().bytes() > 0 || self.is_readable() {
                self.lateness.note_kept_waiting();
            }
        }
        let is_held = self.is_ending() || !matches!(self.intake.get(), Intake::Open);
        !is_held && output.has_room() && (!self.is_crowded() || !output.awaits_answers())
    }

    /// When the front has too many requests, or expects too much of them, each connection gets one at a time.
    #[inline]
    fn is_crowded(&self) -> bool {
        let requests = &self.flight.requests;
        requests.is_full(Size::Tiny)
            || requests.is_full(Size::Middling)
            || self.flight.expects_many() && self.output.borrow().expected_bytes() > 0
    }

    /// How many may be taken in a row, once it [takes requests](Self::takes_requests).
    #[inline]
    pub fn room_for_reads(&self) -> usize {
        if self.is_crowded() || self.flight.expects_many() {
            1
        } else {
            self.output.borrow().room_for_reads()
        }
    }

    /// `is_waking`: the client may have hung up behind what it sent.
    pub fn should_read_ahead(&self, is_waking: impl Fn() -> bool) -> bool {
        let input = self.input.borrow();
        (self.output.borrow().socket_is_full() || input.is_dropping() || is_waking())
            && !input.has_ended()
            && input.bytes() < self.backlog.read_ahead_bytes()
    }

    /// Neither end may be able to send.
    #[inline]
    pub fn is_backed_up(&self) -> bool {
        let input = self.input.borrow();
        input.bytes() >= READ_AHEAD_BYTES && !input.has_ended() && self.output.borrow().socket_is_full()
    }

    #[inline]
    pub fn is_finished(&self) -> bool {
        // Closing a socket that has unread bytes would reset it, and lose the replies that it still holds.
        self.is_ending()
            && !self.owes_replies()
            && (self.lingers() || !(self.input.borrow().is_dropping() && self.is_readable()))
    }

    /// Whether its socket is kept after the close. A caller that has not logged in must not be able to keep one.
    pub(super) fn lingers(&self) -> bool {
        self.session.borrow().role != Role::Anonymous && !self.input.borrow().has_ended()
    }

    /// If not, it is visited when it is.
    #[inline]
    pub fn is_readable(&self) -> bool {
        self.stream.borrow().as_ref().is_some_and(Stream::is_readable)
    }

    pub fn on_readable(&self, call: impl Fn() + 'static) {
        self.stream.borrow().as_ref().inspect(|stream| stream.on_readable(Some(Box::new(call))));
    }

    /// If not, the connection's task is woken when it is.
    pub fn is_writable(&self) -> bool {
        let poll = |stream: &Stream| stream.poll_writable(&Context::from_waker(&self.waker.borrow()));
        self.stream.borrow().as_ref().is_some_and(|stream| poll(stream).is_ready())
    }

    pub fn read(&self, arena: &mut Arena, reading: Reading) -> io::Result<()> {
        let received = || self.input.borrow().received_bytes();
        let is_whole = self.input.borrow().bytes() == 0 && !self.awaits_hang_up();
        let (before, is_alone) = (received(), is_whole && !self.owes_replies());
        if is_alone {
            // What comes now is another pipeline.
            self.refusals.borrow_mut().take_failed_watch();
        }
        self.with_stream(|stream| match reading {
            Reading::Freely => self.input.borrow_mut().read_from(stream, arena),
            Reading::AtMost(most_bytes) => self.input.borrow_mut().read_some_from(stream, most_bytes),
            Reading::Ahead => self.input.borrow_mut().read_ahead_from(stream),
        })?;
        if received() > before {
            if is_alone && self.parked_bytes() == 0 {
                self.burst.begin(self.output.borrow().next_ticket(), before);
            }
            self.burst.note_read(before, is_alone, is_whole, !self.is_readable());
        }
        if self.ends_withholding() { self.write() } else { Ok(()) }
    }

    pub fn write(&self) -> io::Result<()> {
        self.write_at_most(usize::MAX)
    }

    /// Sends the first of the replies that are withheld, unless it is the only one.
    pub fn write_one_of_several(&self) -> io::Result<bool> {
        let bytes = self.output.borrow().first_of_several_bytes();
        bytes.map(|bytes| self.write_at_most(bytes)).transpose().map(|sent| sent.is_some())
    }

    fn write_at_most(&self, bytes: usize) -> io::Result<()> {
        if self.output.borrow().has_ready_bytes() {
            self.written_at.set(tenure_host::latest_reading());
        }
        self.with_stream(|stream| self.output.borrow_mut().write_to(stream, bytes))?;
        if !self.refusals.borrow().is_empty() {
            let orders_redirects = || !self.has(Quirk::ScattersRedirects);
            self.refusals.borrow_mut().note_sent(self.output.borrow().first_ticket(), orders_redirects);
            self.lift_refusals();
        }
        Ok(())
    }

    fn with_stream(&self, action: impl FnOnce(&Stream) -> io::Result<()>) -> io::Result<()> {
        action(self.stream.borrow().as_ref().ok_or(io::ErrorKind::NotConnected)?)
    }

    /// Frees the buffers now, because operations in flight may keep the connection itself for a while.
    pub(super) fn shut(&self) -> Option<Stream> {
        self.go_to(Life::Closed);
        self.input.take();
        self.output.take();
        self.session.take();
        self.parked.take();
        self.pacing.pass.take();
        self.refusals.take();
        self.overtaking.take();
        self.publishing.progressed.notify();
        self.closed.notify();
        self.waker.borrow().wake_by_ref();
        self.stream.take().inspect(|stream| stream.on_readable(None))
    }
}
