//! Client connections.
//!
//! Two tasks do the work for all of a worker's connections: one visits those that have something to read, in
//! rotation, and one writes at the end of each turn. A connection's own task only passes on its socket's
//! events. So a turn's length is bounded however many clients are busy, and none of them can starve another.

mod backlog;
mod connection;
mod gaps;
mod input;
mod output;
mod overflow;
mod pauses;
mod refusals;
mod strangers;
mod writing;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::io::IoSlice;
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Listener, Signal, Stint, Stream, hooks, next_turn, sleep, spawn};

pub use connection::{Connection, Port};
use output::Encoded;
pub use output::Ticket;
pub use refusals::EVERY_SLOT;
use tenure_resp::Reply;

use self::pauses::Pauses;
use self::strangers::Strangers;
use crate::arena::Arena;
use crate::commands;
use crate::worker::Worker;

const READ_ARENA_BYTES: usize = 1 << 20;
const REQUESTS_PER_VISIT: usize = 128;
/// About a millisecond's work, after which pool replies and lease renewals get their chance.
const REQUESTS_PER_TURN: usize = 512;
/// Moving this many bytes costs about as much as a request does.
const BYTES_PER_REQUEST: usize = 4 << 10;
const ACCEPTS_PER_TURN: usize = 64;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub struct Clients {
    connections: RefCell<BTreeMap<u64, Rc<Connection>>>,
    to_visit: RefCell<VecDeque<Rc<Connection>>>,
    visit_wanted: Signal,
    to_write: RefCell<VecDeque<Rc<Connection>>>,
    write_wanted: Signal,
    arena: RefCell<Arena>,
    /// The sum of what each connection was last charged.
    bytes: Cell<usize>,
    most_bytes: usize,
    pauses: Pauses,
    pub strangers: Strangers,
}

impl Clients {
    pub fn new(most_bytes: usize) -> Clients {
        Clients {
            connections: RefCell::default(),
            to_visit: RefCell::default(),
            visit_wanted: Signal::default(),
            to_write: RefCell::default(),
            write_wanted: Signal::default(),
            arena: RefCell::new(Arena::new(READ_ARENA_BYTES)),
            bytes: Cell::new(0),
            most_bytes,
            strangers: Strangers::default(),
            pauses: Pauses::default(),
        }
    }

    pub fn count(&self) -> usize {
        self.connections.borrow().len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    pub fn all(&self) -> Vec<Rc<Connection>> {
        self.connections.borrow().values().cloned().collect()
    }

    /// Takes no more requests, and closes each connection once it has had its replies.
    pub fn end_all(&self) {
        self.all().iter().for_each(|connection| self.end(connection));
    }

    pub fn end(&self, connection: &Rc<Connection>) {
        connection.ending.set(true);
        self.want_write(connection);
    }

    /// Closes at once. Returns the socket, for a caller that has another use for it.
    pub fn close(&self, connection: &Connection) -> Option<Stream> {
        self.connections.borrow_mut().remove(&connection.id);
        self.strangers.remove(connection);
        self.bytes.set(self.bytes.get() - connection.charged.take());
        connection.shut()
    }

    fn want_visit(&self, connection: &Rc<Connection>) {
        if !connection.awaits_visit.replace(true) {
            self.to_visit.borrow_mut().push_back(connection.clone());
            self.visit_wanted.notify();
        }
    }

    #[inline]
    fn want_write(&self, connection: &Rc<Connection>) {
        if !connection.awaits_write.replace(true) {
            self.to_write.borrow_mut().push_back(connection.clone());
            self.write_wanted.notify();
        }
    }
}

/// Gives the reply that `ticket` reserved a place for.
#[inline]
pub fn answer(worker: &Worker, connection: &Rc<Connection>, ticket: Ticket, reply: Bytes) {
    give(worker, connection, ticket, Encoded::Whole(reply));
}

/// As [`answer`], for a bulk string whose content is sent from where it is.
pub fn answer_in_parts(
    worker: &Worker,
    connection: &Rc<Connection>,
    ticket: Ticket,
    header: Bytes,
    content: Bytes,
) {
    give(
        worker,
        connection,
        ticket,
        Encoded::Parts(Box::new([header, content, Bytes::from_static(Reply::BULK_END)])),
    );
}

#[inline]
fn give(worker: &Worker, connection: &Rc<Connection>, ticket: Ticket, reply: Encoded) {
    if connection.is_closed() {
        return;
    }
    let charged = connection.charged.get() + reply.len();
    if connection.output.borrow_mut().fill(ticket, reply) {
        worker.clients.want_write(connection);
    }
    charge(worker, connection, charged);
}

/// Answers the request that has just been read.
pub fn answer_now(worker: &Worker, connection: &Rc<Connection>, reply: Bytes) {
    answer(worker, connection, connection.reserve(0, false), reply);
}

/// S3, S16: a client is never told that a write failed when it may have happened. It loses its connection.
#[cold]
pub fn abandon(worker: &Worker, connection: &Connection) {
    hooks::probe("compute: closed a connection over an unknown outcome");
    worker.counters.unknown_outcomes.add();
    // The replies that are ready come before the unknown one, and are still true.
    drop(connection.write());
    worker.clients.close(connection);
}

#[inline]
fn charge(worker: &Worker, connection: &Connection, bytes: usize) {
    let clients = &worker.clients;
    clients.bytes.set(clients.bytes.get() + bytes - connection.charged.replace(bytes));
    if clients.bytes.get() > clients.most_bytes {
        shed(worker);
    }
}

#[cold]
fn shed(worker: &Worker) {
    let clients = &worker.clients;
    let mut connections = clients.all();
    connections.sort_by_key(|connection| connection.charged.get());
    // Going well below the limit makes the sort rare.
    while clients.bytes.get() > clients.most_bytes / 8 * 7
        && let Some(largest) = connections.pop()
    {
        let bytes = largest.charged.get();
        tracing::warn!(client = %largest.address, bytes, "closing a connection: client buffers are full");
        worker.counters.shed_connections.add();
        clients.close(&largest);
    }
}

pub async fn next_connection(listener: &Listener) -> (Stream, IpAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_RETRY).await;
    }
}

pub async fn accept(worker: &Rc<Worker>, listener: Listener, port: Port) {
    let lobby = overflow::lobby();
    loop {
        for _ in 0..ACCEPTS_PER_TURN {
            lobby.make_room().await;
            let (stream, address) = next_connection(&listener).await;
            if worker.is_exiled() {
                worker.counters.rejected_connections.add();
                turn_away(&stream, "-CLUSTERDOWN this node is cut off from the pool; use another\r\n");
                continue;
            } else if overflow::is_full(worker) && !strangers::make_room(worker) {
                overflow::admit_if_peer(worker, &lobby, stream);
                continue;
            }
            worker.node.clients.fetch_add(1, Ordering::Relaxed);
            worker.counters.connections.add();
            let id = worker.counters.connections.get() * worker.node.config.threads as u64;
            let connection = Connection::new(id + u64::from(worker.thread), stream, address, port);
            spawn(attend(worker.clone(), Rc::new(connection)));
        }
        next_turn().await;
    }
}

pub fn turn_away(stream: &Stream, notice: &str) {
    drop(stream.try_write(&[IoSlice::new(notice.as_bytes())]));
}

async fn attend(worker: Rc<Worker>, connection: Rc<Connection>) {
    worker.clients.connections.borrow_mut().insert(connection.id, connection.clone());
    commands::log_out(&worker, &connection);
    // By then it is known whether the client has already hung up.
    next_turn().await;
    poll_fn(|context| {
        if connection.is_closed() {
            return Poll::Ready(());
        }
        connection.waker.borrow_mut().clone_from(context.waker());
        if connection.output.borrow().socket_is_full() {
            worker.clients.want_write(&connection);
        }
        worker.clients.want_visit(&connection);
        Poll::Pending
    })
    .await;
    worker.node.clients.fetch_sub(1, Ordering::Relaxed);
}

pub fn start(worker: &Rc<Worker>) {
    spawn(read_requests(worker.clone()));
    spawn(writing::write_replies(worker.clone()));
    if !worker.node.config.passwords.is_empty() {
        spawn(strangers::close_overdue(worker.clone()));
    }
}

async fn read_requests(worker: Rc<Worker>) {
    let clients = &worker.clients;
    let (mut effort, stint) = (0, Stint::default());
    loop {
        let next = clients.to_visit.borrow_mut().pop_front();
        let Some(connection) = next else {
            clients.visit_wanted.notified().await;
            continue;
        };
        if stint.is_over() {
            stint.next().await;
        }
        clients.pauses.refresh_events().await;
        connection.awaits_visit.set(false);
        let before = connection.charged.get();
        let requests = worker.store.together(|| visit(&worker, &connection, &stint));
        if requests > 0 {
            connection.output.borrow_mut().end_burst();
        }
        backlog::tend(&worker, &connection);
        charge(&worker, &connection, connection.bytes());
        effort += requests.max(1) + connection.charged.get().saturating_sub(before) / BYTES_PER_REQUEST;
        if effort >= REQUESTS_PER_TURN {
            effort = 0;
            next_turn().await;
        }
    }
}

/// Takes a fair share of one connection's requests, with at most one read, and sees that it is visited again
/// when there is a reason. Returns how many it took.
fn visit(worker: &Rc<Worker>, connection: &Rc<Connection>, stint: &Stint) -> usize {
    let clients = &worker.clients;
    if connection.has_hung_up() && clients.pauses.has_just_woken(&worker.control) {
        hooks::probe("compute: dropped the requests of a client that gave up during a pause");
        clients.close(connection);
        return 0;
    }
    connection.extend_gap();
    let (mut taken, mut has_read) = (0, false);
    while taken < REQUESTS_PER_VISIT {
        if connection.takes_requests() {
            if let Some(call) = connection.parked.take() {
                commands::run(worker, connection, *call);
                continue;
            }
            if let Some(request) = connection.next_request().transpose() {
                commands::dispatch(worker, connection, request);
                taken += 1;
                if stint.seems_over() {
                    break;
                }
                continue;
            }
            if connection.input.borrow_mut().catch_up() {
                break;
            }
            if connection.input.borrow().has_ended() {
                clients.end(connection);
                return taken;
            }
        } else {
            connection.paused.set(true);
            if !connection.should_read_ahead() {
                return taken;
            }
        }
        if !connection.is_readable() {
            connection.input.borrow_mut().let_go_of_arena();
            return taken;
        }
        if std::mem::replace(&mut has_read, true) {
            break;
        }
        if connection.read(&mut clients.arena.borrow_mut()).is_err() {
            clients.close(connection);
            return taken;
        }
        if clients.pauses.events_are_stale(&worker.control) {
            break;
        }
    }
    clients.want_visit(connection);
    taken
}
