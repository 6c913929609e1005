//! The real machine: Linux, epoll, TCP and Unix sockets.

mod dialling;
mod far_end;
pub(crate) mod inherited;
mod long_turns;

use std::cell::{Ref, RefCell};
use std::io::{self, ErrorKind, IoSlice};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use bytes::BytesMut;
use mio::unix::SourceFd;
use mio::{Interest, Poll, Token};
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use rustix::net::{RecvFlags, SendFlags, recv, send};
use rustix::time::{ClockId, clock_gettime};
use slab::Slab;
use socket2::{Domain, Socket, TcpKeepalive, Type};

pub use self::far_end::has_unread;
pub use self::long_turns::turn_overrun;
use crate::descriptors::{self, Counted};
use crate::waiting::Waiter;
use crate::{
    Busyness, Direction, Ends, Event, Host, Instant, Room, Runtime, SocketId, WakeHandle, latest_reading,
    names,
};

const WAKE_HANDLE: Token = Token(usize::MAX);
const KEEPALIVE_AFTER: Duration = Duration::from_secs(300);
const BACKLOG: i32 = 4096;

/// Runs `main` on this thread, with the tasks that it spawns, until `main` ends.
pub fn block_on<T: 'static>(main: impl Future<Output = T> + 'static) -> io::Result<T> {
    block_on_layer(|os| os, main)
}

/// A host that is built on the real one, and uses its socket ids.
pub trait Layer: Host {
    /// Called with each event before the runtime has it.
    fn notice(&self, event: Event);
}

impl Layer for Os {
    fn notice(&self, _: Event) {}
}

/// As [`block_on`], on the host that `wrap` makes of the real one.
pub fn block_on_layer<L: Layer + 'static, T: 'static>(
    wrap: impl FnOnce(Rc<Os>) -> Rc<L>,
    main: impl Future<Output = T> + 'static,
) -> io::Result<T> {
    let poll = Poll::new()?;
    let wake_handle = Arc::new(mio::Waker::new(poll.registry(), WAKE_HANDLE)?);
    let _poll_and_wake_handle = [Counted::own(), Counted::own()];
    let lookups = Arc::new(Lookups { have_news: AtomicBool::new(false), wake_handle: wake_handle.clone() });
    let host = Rc::new(Os {
        poll,
        wake_handle,
        lookups,
        sockets: RefCell::default(),
        attempts: RefCell::default(),
        busyness: RefCell::default(),
    });
    let layer = wrap(host.clone());
    let runtime = Runtime::new(layer.clone());
    let output = Rc::new(RefCell::new(None));
    let slot = output.clone();
    runtime.enter(|| crate::spawn(async move { *slot.borrow_mut() = Some(main.await) }));

    let mut ready: Vec<epoll::Event> = Vec::new();
    let (mut waiter, mut watch) = (Waiter::default(), long_turns::Watch::new(&*host));
    loop {
        let failures = host.follow_dialling(&mut ready);
        let events = ready.drain(..).flat_map(translate).chain(failures);
        let due = runtime.turn(events.inspect(|&event| layer.notice(event)));
        watch.end_turn(&*host);
        if let Some(output) = output.take() {
            return Ok(output);
        }
        // Room for every socket and the wake handle. Otherwise a heartbeat's reply could wait for many turns
        // behind the events of clients.
        ready.reserve(host.sockets.borrow().len() + 1);
        let (poll, has_work_left) = (host.poll.registry().as_fd(), runtime.has_work_left());
        waiter.wait(poll, &mut ready, due, has_work_left, &host.busyness, || host.now())?;
    }
}

fn translate(event: epoll::Event) -> impl Iterator<Item = Event> {
    use epoll::EventFlags as Flags;
    let (flags, socket) = (event.flags, event.data.u64() as usize);
    let events = if socket == WAKE_HANDLE.0 {
        [Some(Event::WakeHandle), None]
    } else if flags.intersects(Flags::RDHUP | Flags::HUP | Flags::ERR) {
        [Some(Event::HungUp(socket)), None]
    } else {
        [
            flags.contains(Flags::IN).then_some(Event::Readable(socket)),
            flags.contains(Flags::OUT).then_some(Event::Writable(socket)),
        ]
    };
    events.into_iter().flatten()
}

pub struct Os {
    poll: Poll,
    wake_handle: Arc<mio::Waker>,
    lookups: Arc<Lookups>,
    sockets: RefCell<Slab<Endpoint>>,
    /// The sockets that may be [`Endpoint::Trying`].
    attempts: RefCell<Vec<SocketId>>,
    busyness: RefCell<Busyness>,
}

enum Endpoint {
    Open {
        socket: Socket,
        _counted: Counted,
    },
    /// To its user, a connection that is slow to be made.
    AwaitingLookup(String),
    /// Likewise. It has an open one, which may yet fail.
    Trying(Box<Endpoint>, Box<dialling::Attempt>),
    Failed(io::Error),
}

impl Endpoint {
    #[cold]
    fn failure(&self) -> io::Error {
        match self {
            Endpoint::Failed(error) => io::Error::new(error.kind(), error.to_string()),
            _ => ErrorKind::WouldBlock.into(),
        }
    }
}

/// Tells a thread that a name has been looked up.
struct Lookups {
    have_news: AtomicBool,
    wake_handle: Arc<mio::Waker>,
}

impl WakeHandle for Lookups {
    fn ring(&self) {
        self.have_news.store(true, Ordering::SeqCst);
        self.wake_handle.ring();
    }
}

impl WakeHandle for mio::Waker {
    fn ring(&self) {
        self.wake().expect("an open eventfd accepts a write");
    }
}

impl Os {
    #[inline(always)]
    fn socket(&self, id: SocketId) -> io::Result<Ref<'_, Socket>> {
        let open = Ref::filter_map(self.sockets.borrow(), |sockets| match &sockets[id] {
            Endpoint::Open { socket, .. } => Some(socket),
            _ => None,
        });
        open.map_err(|sockets| sockets[id].failure())
    }

    fn add(&self, make: impl FnOnce(SocketId) -> io::Result<Endpoint>) -> io::Result<SocketId> {
        let mut sockets = self.sockets.borrow_mut();
        let endpoint = make(sockets.vacant_key())?;
        Ok(sockets.insert(endpoint))
    }

    fn register(&self, id: SocketId, socket: Socket, counted: Counted) -> io::Result<Endpoint> {
        socket.set_tcp_nodelay(true)?;
        // These two are only tuning, so a kernel or a route that refuses them will do.
        // Where BBR is the default, it paces bursts by a timer.
        _ = socket.set_tcp_congestion(b"reno");
        // With few packets in flight, the first six retransmissions come at equal gaps, and not at doubling ones.
        _ = socket.set_tcp_thin_linear_timeouts(true);
        // Otherwise an idle connection to a machine that lost power would stay open for ever.
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))?;
        self.watch(id, socket, counted)
    }

    fn watch(&self, id: SocketId, socket: Socket, counted: Counted) -> io::Result<Endpoint> {
        socket.set_nonblocking(true)?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut SourceFd(&socket.as_raw_fd()), Token(id), interest)?;
        Ok(Endpoint::Open { socket, _counted: counted })
    }
}

fn socket_for(address: SocketAddr) -> io::Result<Socket> {
    Socket::new(Domain::for_address(address), Type::STREAM, None)
}

/// For a listener, which is made before its thread serves.
fn resolve(address: &str) -> io::Result<(Socket, SocketAddr)> {
    let address = names::look_up(address)?;
    Ok((socket_for(address)?, address))
}

/// Takes the place of a socket that a process has left behind, but of no other file.
fn listen_at_path(path: &str) -> io::Result<Socket> {
    let is_socket = std::fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
    if is_socket && UnixStream::connect(path).is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    {
        std::fs::remove_file(path)?;
    }
    UnixListener::bind(path).map(Socket::from)
}

impl Host for Os {
    fn now(&self) -> Instant {
        let time = clock_gettime(ClockId::Boottime);
        Instant(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
    }

    fn time_running(&self) -> Duration {
        clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it counts from zero")
    }

    fn time_busy(&self) -> Duration {
        self.busyness.borrow().busy
    }

    fn time_behind(&self) -> Duration {
        self.busyness.borrow().behind
    }

    fn wall_ms(&self) -> u64 {
        UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
    }

    fn machine(&self) -> u128 {
        *crate::clock::BOOT_ID
    }

    fn random(&self) -> u128 {
        rand::random()
    }

    fn connect(&self, address: &str) -> io::Result<SocketId> {
        self.add(|id| self.dial(id, address))
    }

    fn listen(&self, address: &str) -> io::Result<SocketId> {
        /// The addresses that this process has proved to be its own.
        static OWN: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());
        if let Some(socket) = inherited::listener_at(address) {
            return self.add(|id| self.watch(id, socket, Counted::own()));
        } else if crate::is_path(address) {
            return self.add(|id| self.watch(id, listen_at_path(address)?, Counted::own()));
        }
        let (socket, resolved) = resolve(address)?;
        let mut own = OWN.lock().expect("no thread panics while it binds");
        // SO_REUSEPORT would let a second process share the port silently, so the first thread listens without it.
        let is_own = own.contains(&resolved);
        socket.set_reuse_address(true)?;
        socket.set_reuse_port(is_own)?;
        socket.bind(&resolved.into())?;
        socket.listen(BACKLOG)?;
        socket.set_reuse_port(true)?;
        own.extend((!is_own).then_some(resolved));
        self.add(|id| self.register(id, socket, Counted::own()))
    }

    fn accept(&self, listener: SocketId) -> io::Result<(SocketId, IpAddr)> {
        let (socket, peer) = self.socket(listener)?.accept()?;
        let Some(peer) = peer.as_socket().map(|peer| peer.ip().to_canonical()) else {
            return Ok((
                self.add(|id| self.watch(id, socket, Counted::accepted()))?,
                Ipv4Addr::LOCALHOST.into(),
            ));
        };
        Ok((self.add(|id| self.register(id, socket, Counted::accepted()))?, peer))
    }

    fn read(&self, id: SocketId, buffer: &mut BytesMut) -> io::Result<usize> {
        let socket = self.socket(id)?;
        let receive = || Ok(recv(&*socket, buffer.spare_capacity_mut(), RecvFlags::empty())?.1);
        let count =
            self.busyness.borrow_mut().call(id, Direction::Read, latest_reading(), || self.now(), receive)?;
        // SAFETY: the kernel has initialised the first `count` bytes of the spare capacity.
        unsafe { buffer.set_len(buffer.len() + count) };
        Ok(count)
    }

    fn write(&self, id: SocketId, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        let socket = self.socket(id)?;
        let call = || match pieces {
            [piece] => Ok(send(&*socket, piece, SendFlags::empty())?),
            _ => socket.send_vectored(pieces),
        };
        self.busyness.borrow_mut().call(id, Direction::Write, latest_reading(), || self.now(), call)
    }

    fn close(&self, socket: SocketId) {
        self.sockets.borrow_mut().remove(socket);
    }

    fn has_hung_up(&self, socket: SocketId) -> bool {
        let look = |socket: Ref<'_, Socket>| {
            poll(&mut [PollFd::new(&*socket, PollFlags::RDHUP)], Some(&Timespec::default()))
        };
        !matches!(self.socket(socket).map(look), Ok(Ok(0) | Err(rustix::io::Errno::INTR)))
    }

    fn ends(&self, socket: SocketId) -> Option<Ends> {
        let socket = self.socket(socket).ok()?;
        let [local, remote] = [socket.local_addr(), socket.peer_addr()]
            .map(|end| end.ok()?.as_socket().map(|end| SocketAddr::new(end.ip().to_canonical(), end.port())));
        Some(Ends { local: local?, remote: remote? })
    }

    fn unread_bytes(&self, socket: SocketId) -> u64 {
        self.socket(socket).and_then(|socket| Ok(rustix::io::ioctl_fionread(&*socket)?)).unwrap_or(0)
    }

    fn finish_sending(&self, socket: SocketId) -> io::Result<()> {
        self.socket(socket)?.shutdown(std::net::Shutdown::Write)
    }

    fn has_been_read(&self, socket: SocketId) -> bool {
        self.socket(socket).is_ok_and(|socket| far_end::has_read_all(&socket) == Some(true))
    }

    fn acknowledge(&self, socket: SocketId) {
        // A connection that has failed says so at its next read.
        _ = self.socket(socket).and_then(|socket| socket.set_tcp_quickack(true));
    }

    fn wake_handle(&self) -> Arc<dyn WakeHandle> {
        self.wake_handle.clone()
    }

    fn room(&self) -> Room {
        descriptors::room()
    }
}

#[cfg(test)]
mod tests;
