//! Sockets of the current runtime.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::BytesMut;

use crate::{Event, Host, Instant, SocketId, runtime};

#[derive(Default)]
struct Direction {
    blocked: bool,
    waker: Option<Waker>,
}

#[derive(Default)]
pub(crate) struct Readiness {
    directions: [Direction; 2],
    on_readable: Option<Box<dyn Fn()>>,
    has_hung_up: bool,
    /// It had nothing to read at this time. Only a listener keeps it up to date.
    empty_at: Instant,
}

const READ: usize = 0;
const WRITE: usize = 1;

impl Readiness {
    #[inline(always)]
    pub fn note(&mut self, event: Event, last_turn_began: Instant) {
        if self.directions[READ].blocked {
            self.empty_at = self.empty_at.max(last_turn_began);
        }
        self.has_hung_up |= matches!(event, Event::HungUp(_));
        if !matches!(event, Event::Writable(_)) && self.directions[READ].unblock() {
            self.on_readable.iter().for_each(|call| call());
        }
        if !matches!(event, Event::Readable(_)) {
            self.directions[WRITE].unblock();
        }
    }
}

impl Direction {
    /// Returns whether it was blocked.
    #[inline]
    fn unblock(&mut self) -> bool {
        self.waker.take().into_iter().for_each(Waker::wake);
        std::mem::take(&mut self.blocked)
    }
}

struct Socket {
    id: SocketId,
    host: Rc<dyn Host>,
}

impl Socket {
    fn adopt(id: SocketId) -> Socket {
        runtime::with(|core| {
            let mut sockets = core.sockets.borrow_mut();
            let length = sockets.len().max(id + 1);
            sockets.resize_with(length, Readiness::default);
            sockets[id] = Readiness::default();
            Socket { id, host: core.host.clone() }
        })
    }

    #[inline(always)]
    fn readiness<T>(&self, action: impl FnOnce(&mut Readiness) -> T) -> T {
        runtime::with(|core| action(&mut core.sockets.borrow_mut()[self.id]))
    }

    fn poll_ready(&self, direction: usize, context: &Context<'_>) -> Poll<()> {
        self.readiness(|readiness| {
            let direction = &mut readiness.directions[direction];
            if !direction.blocked {
                return Poll::Ready(());
            }
            direction.waker = Some(context.waker().clone());
            Poll::Pending
        })
    }

    /// Makes `call` unless the socket is known to block. `None` means that it would.
    #[inline(always)]
    fn attempt<T>(&self, direction: usize, call: impl FnOnce() -> io::Result<T>) -> io::Result<Option<T>> {
        if self.readiness(|readiness| readiness.directions[direction].blocked) {
            return Ok(None);
        }
        match call() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readiness(|readiness| readiness.directions[direction].blocked = true);
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.host.close(self.id);
    }
}

pub struct Listener(Socket);

impl Listener {
    pub fn bind(address: &str) -> io::Result<Listener> {
        // S145: callers may have waited at an inherited one for any time.
        let empty_at =
            crate::os::inherited::listener_at(address).map_or_else(crate::now, |_| Instant::default());
        let socket = Socket::adopt(runtime::with(|core| core.host.listen(address))?);
        socket.readiness(|readiness| readiness.empty_at = empty_at);
        Ok(Listener(socket))
    }

    /// The caller that was last accepted had not come by then.
    pub fn empty_at(&self) -> Instant {
        self.0.readiness(|readiness| readiness.empty_at)
    }

    pub async fn accept(&self) -> io::Result<(Stream, IpAddr)> {
        loop {
            let before = crate::latest_reading();
            if let Some((id, peer)) = self.0.attempt(READ, || self.0.host.accept(self.0.id))? {
                return Ok((Stream(Socket::adopt(id)), peer));
            }
            self.0.readiness(|readiness| readiness.empty_at = before);
            poll_fn(|context| self.0.poll_ready(READ, context)).await;
        }
    }
}

#[derive(Clone, Copy)]
pub struct Ends {
    pub local: SocketAddr,
    pub remote: SocketAddr,
}

/// A connection. One task at a time may wait to read, and one to write. Dropping it closes it.
pub struct Stream(Socket);

impl Stream {
    /// Starts to connect. Failure may show only at the first read or write.
    pub fn connect(address: &str) -> io::Result<Stream> {
        runtime::with(|core| core.host.connect(address)).map(|id| Stream(Socket::adopt(id)))
    }

    pub fn ends(&self) -> Option<Ends> {
        self.0.host.ends(self.0.id)
    }

    /// Whether the peer is known to have stopped sending, even if not all it sent has been read.
    pub fn has_hung_up(&self) -> bool {
        self.0.readiness(|readiness| {
            // Only while a read is due anyway, which finds what the host has taken from the socket.
            let look_ahead = !readiness.directions[READ].blocked;
            readiness.has_hung_up || self.0.host.has_said_goodbye(self.0.id, look_ahead)
        })
    }

    /// Brings [`Stream::has_hung_up`] up to date, by a system call. It otherwise knows what came before this turn began.
    pub fn look_for_hang_up(&self) {
        self.0.readiness(|readiness| {
            readiness.has_hung_up = readiness.has_hung_up || self.0.host.has_hung_up(self.0.id)
        });
    }

    /// See [`Host::unread_bytes`].
    pub fn unread_bytes(&self) -> u64 {
        if self.is_readable() { self.0.host.unread_bytes(self.0.id) } else { 0 }
    }

    /// See [`Host::finish_sending`]. False if it must be repeated once the socket is writable.
    pub fn finish_sending(&self) -> bool {
        !matches!(self.0.attempt(WRITE, || self.0.host.finish_sending(self.0.id)), Ok(None))
    }

    /// See [`Host::has_been_read`].
    pub fn has_been_read(&self) -> bool {
        self.0.host.has_been_read(self.0.id)
    }

    /// See [`Host::is_wearing_out`].
    pub fn is_wearing_out(&self) -> bool {
        self.0.host.is_wearing_out(self.0.id)
    }

    /// See [`Host::acknowledge`].
    pub fn acknowledge(&self) {
        self.0.host.acknowledge(self.0.id);
    }

    /// `call` is made whenever the socket becomes readable, before any task runs. It must not use a socket.
    pub fn on_readable(&self, call: Option<Box<dyn Fn()>>) {
        self.0.readiness(|readiness| readiness.on_readable = call);
    }

    /// Whether a read may find something.
    #[inline]
    pub fn is_readable(&self) -> bool {
        self.0.readiness(|readiness| !readiness.directions[READ].blocked)
    }

    pub fn poll_readable(&self, context: &Context<'_>) -> Poll<()> {
        self.0.poll_ready(READ, context)
    }

    pub fn poll_writable(&self, context: &Context<'_>) -> Poll<()> {
        self.0.poll_ready(WRITE, context)
    }

    /// Appends to `buffer`, which must have spare capacity. `None`: nothing yet. `Some(0)`: the end.
    pub fn try_read(&self, buffer: &mut BytesMut) -> io::Result<Option<usize>> {
        let spare = buffer.capacity() - buffer.len();
        assert!(spare > 0, "a read needs room");
        let count = self.0.attempt(READ, || self.0.host.read(self.0.id, buffer))?;
        // A short read drained the socket; asking again would cost a system call a request.
        if count.is_some_and(|count| count > 0 && count < spare) {
            let has_ended = self.0.host.has_said_goodbye(self.0.id, false);
            self.0.readiness(|readiness| {
                readiness.directions[READ].blocked = !readiness.has_hung_up && !has_ended
            });
        }
        Ok(count)
    }

    /// Writes a prefix of `pieces`. `None`: the socket is full.
    pub fn try_write(&self, pieces: &[IoSlice<'_>]) -> io::Result<Option<usize>> {
        self.0.attempt(WRITE, || self.0.host.write(self.0.id, pieces))
    }

    /// Appends at least one byte to `buffer`, which must have spare capacity. The stream's end is an error.
    pub async fn read(&self, buffer: &mut BytesMut) -> io::Result<usize> {
        loop {
            match self.try_read(buffer)? {
                Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Some(count) => return Ok(count),
                None => poll_fn(|context| self.poll_readable(context)).await,
            }
        }
    }

    pub async fn write_all(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.try_write(&[IoSlice::new(bytes)])? {
                Some(count) => bytes = &bytes[count..],
                None => poll_fn(|context| self.poll_writable(context)).await,
            }
        }
        Ok(())
    }
}
