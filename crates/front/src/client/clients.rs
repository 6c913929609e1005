//! All of a front's connections, and which of them have something to read or to write.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Signal, Stream};

use super::anonymous::AnonymousClients;
use super::arena::Arena;
use super::connection::{Connection, Port};
use super::lingering::Lingering;
use super::output::Encoded;
use super::pauses::Pauses;
use super::quirks::{Quirk, map_life};
use super::rotation::Rotation;
use super::search_turn::SearchTurn;
use super::sharing::{LEAST_SHARED_BYTES, Sharing};
use crate::flight::Flight;

const READ_ARENA_BYTES: usize = 1 << 20;
/// Any socket takes this much at once.
const SOCKET_BYTES: usize = 16 << 10;

pub struct Clients {
    pub connections: RefCell<BTreeMap<u64, Rc<Connection>>>,
    /// Those that have sent something, and those that have not. A visit to the latter may be a TLS handshake, which
    /// costs as much as hundreds of requests.
    pub rotations: [Rotation<Connection>; 2],
    pub to_write: RefCell<VecDeque<Rc<Connection>>>,
    pub write_wanted: Signal,
    pub arena: RefCell<Arena>,
    /// The sum of what each connection was last charged for its buffers.
    pub charged_bytes: Cell<usize>,
    sharing: Rc<Sharing>,
    pub flight: Rc<Flight>,
    pub most_bytes: usize,
    pub pauses: Pauses,
    pub search_turn: SearchTurn,
    pub anonymous: AnonymousClients,
    pub lingering: Lingering,
}

impl Clients {
    pub fn new(most_bytes: usize, flight: Flight) -> Clients {
        Clients {
            connections: RefCell::default(),
            rotations: [false, true].map(Rotation::new),
            to_write: RefCell::default(),
            write_wanted: Signal::default(),
            arena: RefCell::new(Arena::new(READ_ARENA_BYTES)),
            charged_bytes: Cell::new(0),
            sharing: Rc::default(),
            flight: flight.into(),
            most_bytes,
            anonymous: AnonymousClients::default(),
            pauses: Pauses::default(),
            search_turn: SearchTurn::default(),
            lingering: Lingering::default(),
        }
    }

    pub fn count(&self) -> usize {
        self.connections.borrow().len()
    }

    /// Of all the front's requests and replies.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.buffered_bytes() + self.flight.bytes()
    }

    /// A connection is charged just after it is given a reply, so the sum may lag.
    #[inline]
    pub fn buffered_bytes(&self) -> usize {
        self.charged_bytes.get().saturating_sub(self.sharing.repeated_bytes())
    }

    /// A reply as a connection keeps it.
    #[inline]
    pub fn hold(&self, reply: Bytes) -> Encoded {
        if reply.len() < LEAST_SHARED_BYTES {
            Encoded::Whole(reply)
        } else {
            Encoded::Shared(self.sharing.hold(reply).into())
        }
    }

    /// Counts the replies that the connection expects, and those that it is reading if it keeps up.
    #[inline]
    pub fn note_replies(&self, connection: &Connection) {
        let (pacing, ready) = (&connection.pacing, connection.output.borrow().ready_bytes());
        let expected = connection.output.borrow().expected_bytes();
        self.flight.note_expected(pacing.expected_bytes.replace(expected), expected);
        if ready == 0 {
            pacing.reading.reset();
        }
        let draining = if ready < SOCKET_BYTES || pacing.reading.is_slow() { 0 } else { ready };
        let before = pacing.draining_bytes.replace(draining);
        if before != draining {
            self.flight.note_draining(before, draining);
        }
    }

    pub fn all(&self) -> Vec<Rc<Connection>> {
        self.connections.borrow().values().cloned().collect()
    }

    /// How long any of them may go on with its slot map after a node has gone.
    pub fn longest_map_life(&self) -> Duration {
        let connections = self.connections.borrow();
        let keepers =
            connections.values().filter(|it| it.port == Port::Cluster && it.has(Quirk::KeepsItsMap));
        keepers.map(|it| map_life(&it.session.borrow().library_version)).max().unwrap_or_default()
    }

    /// Takes no more requests, and closes the connection once it has had its replies.
    pub fn end(&self, connection: &Rc<Connection>) {
        connection.cut_short();
        self.want_write(connection);
    }

    /// S72. Closes a connection that has finished sending, and lets its client read what was sent.
    pub fn release(&self, connection: &Connection) {
        let lingers = connection.lingers();
        if let Some(stream) = self.close(connection).filter(|_| lingers) {
            self.lingering.add(stream, connection.used_at());
        }
    }

    /// Closes at once, and so only if the client has gone, or does not read. Returns the socket, for a caller that has
    /// another use for it.
    pub fn close(&self, connection: &Connection) -> Option<Stream> {
        self.connections.borrow_mut().remove(&connection.id);
        self.anonymous.remove(connection);
        self.charged_bytes.update(|bytes| bytes - connection.charged.take());
        let stream = connection.shut();
        self.note_replies(connection);
        stream
    }

    pub fn want_visit(&self, connection: &Rc<Connection>) {
        if !connection.awaits_visit.replace(true) {
            let is_new = connection.input.borrow().received_bytes() == 0 && !connection.is_ending();
            self.rotations[usize::from(is_new)].add(connection.clone());
        }
    }

    #[inline]
    pub fn want_write(&self, connection: &Rc<Connection>) {
        if !connection.awaits_write.replace(true) {
            self.to_write.borrow_mut().push_back(connection.clone());
            self.write_wanted.notify();
        }
    }
}
