//! The client's end of a link to one memory node. Links to the members of one process can share a connection.
//!
//! A verb is queued when it is called, and all the verbs of a turn, or of a round trip, leave in one frame. Its future only
//! watches a slot, so it allocates nothing, and dropping it does not withdraw the verb.

mod received;
mod rounds;
mod strand;
mod trunk;
mod window;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::FutureExt;
use tenure_host::{Instant, Stream, hooks, timeout};

pub use self::received::Received;
pub use self::rounds::Rounds;
use self::strand::{Answer, Strand};
use self::trunk::Trunk;
use crate::handshake::{Introduced, PATIENCE};
use crate::wire::Verb;
use crate::{ConnectError, Greeting, Secrets, handshake};

/// What a worker's links share. The counts are cumulative.
#[derive(Default)]
pub struct Traffic {
    /// Of the links that carry requests.
    pub rounds: Rounds,
    /// C42: once this holds, which another thread may bring about, no link delivers another reply.
    pub is_halted: OnceCell<Box<dyn Fn() -> bool>>,
    /// Frames sent.
    pub round_trips: Cell<u64>,
    /// Calls that wrote to a socket. A frame may take several.
    pub sends: Cell<u64>,
    pub verbs: Cell<u64>,
    pub bytes_in: Cell<u64>,
    pub bytes_out: Cell<u64>,
    /// Those that further links may join, by process and lane.
    trunks: RefCell<BTreeMap<(u128, u8), Weak<Trunk>>>,
}

/// Why a verb has no answer. A mutation's outcome is then unknown, and must be settled (S3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkLost {
    #[error("the connection was closed")]
    Closed,
    #[error("the memory node stopped answering")]
    Silent,
    #[error("the memory node sent a malformed reply")]
    Garbled,
    #[error("a verb was longer than its range, or than the protocol allows")]
    Oversized,
    /// The one case that fails a single verb and leaves the link working.
    #[error("the range lies outside the memory node's array")]
    OutOfRange,
}

/// Never reconnects by itself. It closes when the last clone and the last verb's future are dropped.
#[derive(Clone)]
pub struct Link(Rc<Handle>);

struct Handle {
    strand: Rc<Strand>,
    greeting: Greeting,
    name: u128,
    lane: Option<u8>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.strand.lose(LinkLost::Closed);
    }
}

impl Link {
    /// On a connection of its own. Gives up after two seconds.
    pub async fn connect(
        address: &str,
        secrets: &Secrets,
        traffic: Rc<Traffic>,
    ) -> Result<Link, ConnectError> {
        Link::open(address, secrets, traffic, None, 0).await
    }

    /// The links of one `traffic` and `lane` to the members of one process share a connection, and so their frames.
    pub async fn connect_in_lane(
        address: &str,
        secrets: &Secrets,
        traffic: Rc<Traffic>,
        lane: u8,
    ) -> Result<Link, ConnectError> {
        Link::open(address, secrets, traffic, Some(lane), 0).await
    }

    /// Closes this link and opens its successor. Once that is open, each verb of this link has either been
    /// ordered before all of the successor's mutations, or will never apply.
    pub async fn reconnect(&self, address: &str, secrets: &Secrets) -> Result<Link, ConnectError> {
        self.close();
        Link::open(address, secrets, self.0.strand.trunk.traffic.clone(), self.0.lane, self.0.name).await
    }

    /// S210: every link begins with a handshake at its member's own address, so that alone decides whom it reaches.
    async fn open(
        address: &str,
        secrets: &Secrets,
        traffic: Rc<Traffic>,
        lane: Option<u8>,
        replaces: u128,
    ) -> Result<Link, ConnectError> {
        let stream = Stream::connect(address)?;
        let introduction = handshake::introduce(&stream, secrets, replaces);
        let Introduced { greeting, name, kin } =
            timeout(PATIENCE, introduction).await.ok_or(ConnectError::TimedOut)??;
        let key = lane.filter(|_| kin.process != 0).map(|lane| (kin.process.get(), lane));
        let live = || traffic.trunks.borrow().get(&key?)?.upgrade().filter(|trunk| !trunk.is_lost());
        if let Some(strand) = live().filter(|trunk| !trunk.is_silent()).and_then(|trunk| trunk.add_strand()) {
            let name = tenure_host::random();
            let joining = Handle { strand, greeting: greeting.clone(), name, lane };
            if let Some(link) = timeout(PATIENCE, Link::join(joining, kin.number.get())).await.flatten() {
                hooks::probe("link: joined a trunk");
                return Ok(link);
            }
        }
        let strand = Trunk::start(stream, traffic.clone(), key.is_some());
        strand.synced_count.set(greeting.synced_count);
        if let Some(key) = key {
            let mut trunks = traffic.trunks.borrow_mut();
            trunks.retain(|_, trunk| trunk.strong_count() > 0);
            trunks.insert(key, Rc::downgrade(&strand.trunk));
        }
        Ok(Link(Rc::new(Handle { strand, greeting, name, lane })))
    }

    /// No verb is sent before the member has answered. Until then it does not know the name, by which a successor ends them.
    async fn join(handle: Handle, member: u16) -> Option<Link> {
        let (name, length) = (handle.name.to_le_bytes(), size_of::<u32>() + Greeting::MAX_BYTES);
        let mut link = Link(Rc::new(handle));
        let opening =
            link.issue(Verb::Open, member.into(), length as u32, &[], Bytes::copy_from_slice(&name));
        let greeting = Greeting::decode_counted(&opening.await.ok()?.bytes)?;
        Rc::get_mut(&mut link.0).expect("nobody else has it yet").greeting = greeting;
        Some(link)
    }

    /// For a link that carries clients' requests: its frames will leave in the worker's [`Rounds`], and its
    /// mutations are marked as awaited.
    pub fn carry_requests(&self) {
        self.0.strand.is_awaited.set(true);
        self.0.strand.trunk.carries_requests.set(true);
    }

    pub fn greeting(&self) -> &Greeting {
        &self.0.greeting
    }

    /// Sees every mutation that was answered, on any connection, before this call. It does not wait for this
    /// link's unanswered ones. The bytes share a receive buffer: copy what is kept for long.
    #[inline]
    pub fn read(&self, address: u64, length: u32) -> Read {
        Read(Outstanding { tag: Some(self.0.strand.queue_read(address, length)), link: self.clone() })
    }

    /// Whether one more read would leave the link's queue short, and overtake nobody who awaits a turn.
    #[inline]
    pub fn has_room_to_read(&self) -> bool {
        self.0.strand.window.is_open()
    }

    /// Whether a verb would join a frame that is leaving anyway.
    #[inline]
    pub fn is_filling_frame(&self) -> bool {
        self.0.strand.trunk.is_filling_frame.get()
    }

    /// For readers whose number has no bound. Resolves when there is room for a read, or the link is lost.
    /// Turns go to whoever `began` first, so work that takes several reads waits only once.
    pub async fn turn_to_read(&self, began: Instant) {
        self.0.strand.window.turn(began).await;
    }

    /// `bytes` counts as zero-extended to `length`.
    pub fn write(
        &self,
        address: u64,
        length: u32,
        bytes: Bytes,
    ) -> impl Future<Output = Result<(), LinkLost>> + Unpin + use<> {
        self.issue(Verb::Write, address, length, &[], bytes).map(|answer| answer.map(drop))
    }

    /// `expected` and `new` count as zero-extended to `length`. True if the swap was made.
    pub fn cas(&self, address: u64, length: u32, expected: &[u8], new: Bytes) -> Swap {
        Swap(self.issue(Verb::Cas, address, length, expected, new))
    }

    /// Fails every unanswered verb, and all later ones.
    pub fn close(&self) {
        self.0.strand.lose(LinkLost::Closed);
    }

    pub async fn lost(&self) {
        self.0.strand.lost().await;
    }

    pub fn is_lost(&self) -> bool {
        self.0.strand.loss().is_some()
    }

    /// Counts verbs whose callers have given up, too.
    pub fn is_owed_replies(&self) -> bool {
        self.0.strand.is_owed_replies()
    }

    /// Whether it is owed replies, and its connection has heard nothing for half a second or more. A node that waits for its disk
    /// sends heartbeats.
    pub fn is_silent(&self) -> bool {
        self.0.strand.is_silent()
    }

    /// When a verb was last answered. A heartbeat is no answer.
    pub fn answered_at(&self) -> Instant {
        self.0.strand.window.answered_at()
    }

    /// The newest count of synced mutations that the node has reported on this link.
    pub fn synced_count(&self) -> u64 {
        self.0.strand.synced_count.get()
    }

    fn issue(&self, verb: Verb, address: u64, length: u32, expected: &[u8], new: Bytes) -> Outstanding {
        Outstanding {
            tag: Some(self.0.strand.queue(verb, address, length, expected, new)),
            link: self.clone(),
        }
    }
}

/// The future of [`Link::read`].
pub struct Read(Outstanding);

impl Read {
    /// For bytes that are only to be looked at.
    #[inline]
    pub fn poll_received(&mut self, context: &mut Context<'_>) -> Poll<Result<Received, LinkLost>> {
        self.0.poll_unpin(context).map_ok(|answer| answer.bytes)
    }

    /// Of its answer, if that has come.
    #[inline]
    pub fn prefetch(&self) {
        self.0.tag.inspect(|&tag| self.0.link.0.strand.prefetch_answer(tag));
    }
}

impl Future for Read {
    type Output = Result<Bytes, LinkLost>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(context).map_ok(|answer| answer.bytes.keep(&answer.bytes))
    }
}

/// The future of [`Link::cas`].
pub struct Swap(Outstanding);

impl Future for Swap {
    type Output = Result<bool, LinkLost>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(context).map_ok(|answer| answer.done)
    }
}

/// Owns a verb's slot until its answer has been taken.
struct Outstanding {
    link: Link,
    tag: Option<u32>,
}

impl Future for Outstanding {
    type Output = Result<Answer, LinkLost>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let answer = self.link.0.strand.poll_answer(self.tag.expect("polled after its end"), context);
        if answer.is_ready() {
            self.tag = None;
        }
        answer
    }
}

impl Drop for Outstanding {
    fn drop(&mut self) {
        if let Some(tag) = self.tag {
            self.link.0.strand.abandon(tag);
        }
    }
}
