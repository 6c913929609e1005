//! A host whose connections are another's, encrypted.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice};
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use rustc_hash::{FxHashMap, FxHashSet};
use tenure_host::{Ends, Event, Host, Instant, Room, SocketId, WakeHandle};

use crate::Tls;
use crate::session::{Raw, Session};

const READ_BYTES: usize = 64 << 10;
const LONGEST_LINGER: Duration = Duration::from_secs(5);
const MOST_LINGERING: usize = 256;
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

struct Open {
    session: Session,
    /// Of an accepted connection.
    peer: Option<IpAddr>,
    has_output: bool,
    has_failed: bool,
}

/// Closed by its user, who expects what it wrote to arrive, as the kernel would see to.
struct Lingering {
    socket: SocketId,
    session: Session,
    until: Instant,
}

pub struct Layer {
    os: Rc<dyn Host>,
    tls: Tls,
    plain_listeners: RefCell<FxHashSet<SocketId>>,
    open: RefCell<FxHashMap<SocketId, Box<Open>>>,
    /// Oldest first.
    lingering: RefCell<VecDeque<Lingering>>,
    scratch: RefCell<BytesMut>,
    warned: Cell<Option<Instant>>,
}

impl Layer {
    pub fn new(os: Rc<dyn Host>, tls: Tls) -> Layer {
        let (plain_listeners, open, lingering, warned) = Default::default();
        let scratch = RefCell::new(BytesMut::with_capacity(READ_BYTES));
        Layer { os, tls, plain_listeners, open, lingering, scratch, warned }
    }

    fn raw(&self, socket: SocketId) -> Raw<'_> {
        Raw(&*self.os, socket)
    }

    fn adopt(&self, socket: SocketId, session: Option<Session>, peer: Option<IpAddr>) {
        if let Some(session) = session {
            let open = Open { session, peer, has_output: false, has_failed: false };
            self.open.borrow_mut().insert(socket, Box::new(open));
        }
    }

    /// Discards input, and returns whether there is no more to wait for.
    fn wind_down(&self, socket: SocketId, session: &mut Session) -> bool {
        if session.is_handshaking() {
            let mut discarded = BytesMut::with_capacity(READ_BYTES);
            match session.read(self.raw(socket), &mut self.scratch.borrow_mut(), &mut discarded) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Ok(1..) => {}
                Ok(0) | Err(_) => return true,
            }
            if session.is_handshaking() {
                return false;
            }
        }
        session.say_goodbye(self.raw(socket));
        session.is_flushed()
    }

    fn end_long_lingers(&self, crowded: bool) {
        let mut lingering = self.lingering.borrow_mut();
        if let Some(oldest) = lingering.pop_front_if(|oldest| crowded || oldest.until < self.os.now()) {
            self.os.close(oldest.socket);
        }
    }

    /// At most once a second, so that a stranger cannot fill the log.
    fn warn(&self, peer: IpAddr, reason: &io::Error) {
        let now = self.os.now();
        if self.warned.get().is_none_or(|warned| warned + WARNING_INTERVAL <= now) {
            self.warned.set(Some(now));
            tracing::warn!(%peer, %reason, "dropped a connection");
        }
    }
}

impl tenure_host::os::Layer for Layer {
    fn notice(&self, event: Event) {
        self.end_long_lingers(false);
        let (Event::Readable(socket) | Event::Writable(socket) | Event::HungUp(socket)) = event else {
            return;
        };
        if let Some(open) = self.open.borrow_mut().get_mut(&socket) {
            if matches!(event, Event::HungUp(_)) {
                open.session.note_hang_up();
            }
            return open.session.flush(self.raw(socket));
        }
        self.lingering.borrow_mut().retain_mut(|closed| {
            let is_over = closed.socket == socket && self.wind_down(socket, &mut closed.session);
            if is_over {
                self.os.close(socket);
            }
            !is_over
        });
    }
}

impl Host for Layer {
    fn connect(&self, address: &str) -> io::Result<SocketId> {
        let connection = self.tls.trust.as_ref().map(|trust| trust.dial(address)).transpose()?;
        let socket = self.os.connect(address)?;
        self.adopt(socket, connection.map(Session::new), None);
        Ok(socket)
    }

    fn listen(&self, address: &str) -> io::Result<SocketId> {
        let listener = self.os.listen(address)?;
        if self.tls.plain_listen.as_deref() == Some(address) || tenure_host::is_path(address) {
            self.plain_listeners.borrow_mut().insert(listener);
        }
        Ok(listener)
    }

    fn accept(&self, listener: SocketId) -> io::Result<(SocketId, IpAddr)> {
        let identity =
            self.tls.identity.as_ref().filter(|_| !self.plain_listeners.borrow().contains(&listener));
        let connection = identity.map(|identity| identity.accept()).transpose()?;
        let (socket, peer) = self.os.accept(listener)?;
        self.adopt(socket, connection.map(Session::new), Some(peer));
        Ok((socket, peer))
    }

    fn read(&self, socket: SocketId, buffer: &mut BytesMut) -> io::Result<usize> {
        let mut open = self.open.borrow_mut();
        let Some(open) = open.get_mut(&socket) else { return self.os.read(socket, buffer) };
        open.session.read(self.raw(socket), &mut self.scratch.borrow_mut(), buffer).map_err(|error| {
            open.has_failed |= error.kind() != ErrorKind::WouldBlock;
            match open.peer {
                // To a server it is one more connection that ended.
                Some(peer) if error.kind() == ErrorKind::InvalidData => {
                    self.warn(peer, &error);
                    ErrorKind::ConnectionAborted.into()
                }
                _ => error,
            }
        })
    }

    fn write(&self, socket: SocketId, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        let mut open = self.open.borrow_mut();
        let Some(open) = open.get_mut(&socket) else { return self.os.write(socket, pieces) };
        open.has_output = true;
        open.session.write(self.raw(socket), pieces)
    }

    fn close(&self, socket: SocketId) {
        self.plain_listeners.borrow_mut().remove(&socket);
        let open = self.open.borrow_mut().remove(&socket);
        // A dialler that gives up must not finish its handshake afterwards, and deliver a request late.
        if let Some(mut open) = open
            && open.has_output
            && !open.has_failed
            && (open.peer.is_some() || !open.session.is_handshaking())
            && !self.wind_down(socket, &mut open.session)
        {
            let until = self.os.now() + LONGEST_LINGER;
            self.lingering.borrow_mut().push_back(Lingering { socket, session: open.session, until });
            let crowded = self.lingering.borrow().len() > MOST_LINGERING || self.room() == Room::Exhausted;
            return self.end_long_lingers(crowded);
        }
        self.os.close(socket);
    }

    fn has_said_goodbye(&self, socket: SocketId, look_ahead: bool) -> bool {
        self.open.borrow_mut().get_mut(&socket).is_some_and(|open| {
            if look_ahead {
                open.session.look_ahead(self.raw(socket), &mut self.scratch.borrow_mut());
            }
            open.session.has_ended()
        })
    }

    fn now(&self) -> Instant {
        self.os.now()
    }

    fn time_running(&self) -> std::time::Duration {
        self.os.time_running()
    }

    fn time_busy(&self) -> std::time::Duration {
        self.os.time_busy()
    }

    fn time_behind(&self) -> std::time::Duration {
        self.os.time_behind()
    }

    fn wall_ms(&self) -> u64 {
        self.os.wall_ms()
    }

    fn machine(&self) -> u128 {
        self.os.machine()
    }

    fn random(&self) -> u128 {
        self.os.random()
    }

    fn wake_handle(&self) -> Arc<dyn WakeHandle> {
        self.os.wake_handle()
    }

    fn has_hung_up(&self, socket: SocketId) -> bool {
        self.os.has_hung_up(socket)
    }

    fn ends(&self, socket: SocketId) -> Option<Ends> {
        self.os.ends(socket)
    }

    fn unread_bytes(&self, socket: SocketId) -> u64 {
        self.os.unread_bytes(socket)
    }

    fn finish_sending(&self, socket: SocketId) -> io::Result<()> {
        if let Some(open) = self.open.borrow_mut().get_mut(&socket) {
            open.session.say_goodbye(self.raw(socket));
            if !open.session.is_flushed() {
                return Err(ErrorKind::WouldBlock.into());
            }
        }
        self.os.finish_sending(socket)
    }

    fn is_wearing_out(&self, socket: SocketId) -> bool {
        self.open.borrow().get(&socket).is_some_and(|open| open.session.is_wearing_out())
    }

    fn has_been_read(&self, socket: SocketId) -> bool {
        self.os.has_been_read(socket)
    }

    fn acknowledge(&self, socket: SocketId) {
        self.os.acknowledge(socket);
    }

    fn room(&self) -> Room {
        self.os.room()
    }
}
