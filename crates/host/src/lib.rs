//! The machine as an input.
//!
//! Protocol code reaches the clock, randomness and the network only through this crate's free functions,
//! which act on the thread's current [`Runtime`]. A runtime runs tasks on one thread over a [`Host`]:
//! [`os`] in production, a seeded world in the simulator.

mod address;
mod busyness;
mod carousel;
mod chores;
mod clock;
mod cores;
mod descriptors;
pub mod hooks;
mod mailbox;
pub mod monitoring;
mod names;
mod net;
pub mod os;
mod pending_callers;
mod prefetch;
mod recycled;
mod reloaded;
mod runtime;
mod signal;
mod time_slice;
mod waiting;

use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;

pub use address::{host_and_port, is_path};
pub use busyness::{Busyness, Direction};
pub use carousel::Carousel;
pub use chores::Chores;
pub use clock::{Instant, latest_reading, machine, next_tick, now, sleep, sleep_until, timeout, wall_ms};
pub use descriptors::{Room, has_room_for_gateway};
pub use mailbox::{Mailbox, Postbox};
pub use names::{last_resolved, look_up};
pub use net::{Ends, Listener, Stream};
pub use pending_callers::PendingCallers;
pub use prefetch::{prefetch, prefetch_beyond};
pub use recycled::Recycled;
pub use reloaded::Reloaded;
pub use runtime::{Runtime, end_of_turn, give_way, next_turn, spawn, turn, turn_began};
pub use signal::Signal;
pub use time_slice::TimeSlice;
pub use waiting::{is_taking_it_easy, take_it_easy};

/// What a TLS port answers, in the clear, to a client that does not use TLS. To Redis clients it is an error reply.
pub const TLS_REQUIRED: &str = "-ERR TLS is required on this port\r\n";

/// Names a socket of one host. Ids are small and are reused after `close`.
pub type SocketId = usize;

/// What a host tells its runtime. Socket events are edge-triggered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Readable(SocketId),
    Writable(SocketId),
    /// The peer closed or reset the connection: from now on neither reads nor writes block.
    HungUp(SocketId),
    WakeHandle,
}

/// Makes a host report [`Event::WakeHandle`], from any thread.
pub trait WakeHandle: Send + Sync {
    fn ring(&self);
}

/// One thread's view of a machine. No call blocks: sockets return `WouldBlock` instead.
pub trait Host {
    /// A clock that keeps running while the process or machine is suspended.
    fn now(&self) -> Instant;
    fn wall_ms(&self) -> u64;
    /// How long this thread has had a core, so far.
    fn time_running(&self) -> Duration;
    /// How long it has been [busy](Busyness), so far.
    fn time_busy(&self) -> Duration;
    /// How long it has spent behind with its work, so far.
    fn time_behind(&self) -> Duration;
    /// The same for all processes that share a kernel, and so a wall clock.
    fn machine(&self) -> u128;
    /// Bits that no client can predict.
    fn random(&self) -> u128;
    /// Starts to connect. Failure may show only at the first read or write.
    fn connect(&self, address: &str) -> io::Result<SocketId>;
    /// Several threads of one process may listen on one address; each connection goes to one of them.
    fn listen(&self, address: &str) -> io::Result<SocketId>;
    fn accept(&self, listener: SocketId) -> io::Result<(SocketId, IpAddr)>;
    /// Appends to `buffer` within its spare capacity. Leaving some spare means the socket is drained.
    fn read(&self, socket: SocketId, buffer: &mut BytesMut) -> io::Result<usize>;
    fn write(&self, socket: SocketId, pieces: &[IoSlice<'_>]) -> io::Result<usize>;
    fn close(&self, socket: SocketId);
    /// Whether the peer has closed its half by now, which no event may have told yet.
    fn has_hung_up(&self, _socket: SocketId) -> bool {
        false
    }
    /// Whether the peer has said within the stream that it sends no more, as TLS can. No event tells of that.
    /// With `look_ahead`, it looks at some of what has not been read yet.
    fn has_said_goodbye(&self, _socket: SocketId, _look_ahead: bool) -> bool {
        false
    }
    /// `None` if the connection has failed, or the host has no ports.
    fn ends(&self, _socket: SocketId) -> Option<Ends> {
        None
    }
    /// About how many bytes have arrived and are still to be read.
    fn unread_bytes(&self, socket: SocketId) -> u64;
    /// Closes the sending half, behind what has been written. It would block while the host holds any of that itself.
    fn finish_sending(&self, socket: SocketId) -> io::Result<()>;
    /// After that, whether the peer's program is known to have read all that was written. One on another machine never is.
    fn has_been_read(&self, _socket: SocketId) -> bool {
        false
    }
    /// Whether the connection can carry only so much more, and should be replaced.
    fn is_wearing_out(&self, _socket: SocketId) -> bool {
        false
    }
    /// Tells the peer now, and not with the next reply, that its bytes have come.
    fn acknowledge(&self, _socket: SocketId) {}
    fn wake_handle(&self) -> Arc<dyn WakeHandle>;
    /// How many more sockets the process can afford.
    fn room(&self) -> Room {
        Room::Ample
    }
}

pub fn room() -> Room {
    runtime::with(|core| core.host.room())
}

pub fn time_running() -> Duration {
    runtime::with(|core| core.host.time_running())
}

pub fn time_busy() -> Duration {
    runtime::with(|core| core.host.time_busy())
}

pub fn time_behind() -> Duration {
    runtime::with(|core| core.host.time_behind())
}

pub fn random() -> u128 {
    runtime::with(|core| core.host.random())
}

/// A number in `0..bound`.
pub fn random_below(bound: u64) -> u64 {
    (random() % u128::from(bound)) as u64
}
