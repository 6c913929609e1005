//! All of a worker's connections, and which of them have something to read or to write.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use tenure_host::{Signal, Stream};

use super::anonymous::AnonymousClients;
use super::arena::Arena;
use super::connection::Connection;
use super::pauses::Pauses;

const READ_ARENA_BYTES: usize = 1 << 20;
pub struct Clients {
    pub connections: RefCell<BTreeMap<u64, Rc<Connection>>>,
    pub to_visit: RefCell<VecDeque<Rc<Connection>>>,
    pub visit_wanted: Signal,
    pub to_write: RefCell<VecDeque<Rc<Connection>>>,
    pub write_wanted: Signal,
    pub arena: RefCell<Arena>,
    /// The sum of what each connection was last charged.
    pub bytes: Cell<usize>,
    pub most_bytes: usize,
    pub pauses: Pauses,
    pub anonymous: AnonymousClients,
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
            anonymous: AnonymousClients::default(),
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

    /// Takes no more requests, and closes the connection once it has had its replies.
    pub fn end(&self, connection: &Rc<Connection>) {
        connection.ending.set(true);
        self.want_write(connection);
    }

    /// Closes at once. Returns the socket, for a caller that has another use for it.
    pub fn close(&self, connection: &Connection) -> Option<Stream> {
        self.connections.borrow_mut().remove(&connection.id);
        self.anonymous.remove(connection);
        self.bytes.set(self.bytes.get() - connection.charged.take());
        connection.shut()
    }

    pub fn want_visit(&self, connection: &Rc<Connection>) {
        if !connection.awaits_visit.replace(true) {
            self.to_visit.borrow_mut().push_back(connection.clone());
            self.visit_wanted.notify();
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
