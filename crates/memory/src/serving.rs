//! The node's network side: accepts connections, and ties them to the storage.

mod lookahead;
mod metrics;
mod pacer;
mod replies;
mod requests;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, LocalBoxFuture, select};
use tenure_host::{Instant, Listener, PendingCallers, Stream, hooks, monitoring};
use tenure_verbs::wire::HEARTBEAT_INTERVAL;
use tenure_verbs::{ConnectError, LoginDelays, SUMMONS, Secrets, handshake};

pub use self::metrics::Standing;
use self::metrics::{Subject, Traffic};
use self::pacer::Pacer;
use self::replies::Replies;
use crate::storage::{self, Storage};
use crate::{Disk, Error};

const MOST_CONNECTIONS: usize = 32_768;
/// Enough for a large fleet to reconnect at once.
const MOST_UNPROVEN: usize = 16_384;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(5);
/// After a failed `accept`, which mostly means that the process is out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
const SUMMONS_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// `None` for a part of the array that has yet to be loaded, or lies beyond it.
type ReadArray = Rc<dyn Fn(Range<usize>) -> Option<Vec<u8>>>;
/// Says, after a [summons](SUMMONS), whether the disk may be erased.
pub type IsDispensable = fn(ReadArray, Secrets) -> LocalBoxFuture<'static, bool>;

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub size: u64,
    pub delay: Duration,
    /// Whether to wait out the delay by watching the clock, which must then move by itself.
    pub spin: bool,
    pub bandwidth_bits: Option<u64>,
    pub secrets: Secrets,
    /// How many threads to start, which obtain the array's memory ahead of its use.
    pub populating_threads: usize,
    pub is_dispensable: Option<IsDispensable>,
}

struct Node {
    options: Options,
    storage: Storage,
    inbound: Option<Rc<Pacer>>,
    outbound: Option<Rc<Pacer>>,
    /// Admitted connections, by name.
    connections: RefCell<BTreeMap<u128, Rc<Replies>>>,
    quiet_until: Cell<Instant>,
    traffic: Traffic,
}

/// Recovers the array and serves it, on the current runtime, until the disk fails. The caller must then drop
/// the runtime, which closes the connections.
///
/// A new disk's areas hold zeros: [`crate::image_area_bytes`] in the image, and eight blocks or more in the
/// journal. A mutation that carries more than a quarter of the journal is refused as out of range.
pub async fn serve(listener: Listener, disk: impl Disk, options: Options) -> Result<Infallible, Error> {
    serve_monitored(listener, None, Arc::default(), disk, options).await
}

/// As [`serve`], with metrics and health checks on `monitor`.
pub async fn serve_monitored(
    listener: Listener,
    monitor: Option<Listener>,
    standing: Arc<Standing>,
    disk: impl Disk,
    options: Options,
) -> Result<Infallible, Error> {
    let subject = Subject(Rc::default(), standing);
    if let Some(monitor) = monitor {
        tenure_host::spawn(monitoring::serve(monitor, subject.clone()));
    }
    let node = Rc::new(Node {
        storage: storage::recover(&disk, options.size).await?,
        inbound: options.bandwidth_bits.map(Pacer::start),
        outbound: options.bandwidth_bits.map(Pacer::start),
        options,
        connections: RefCell::default(),
        quiet_until: Cell::default(),
        traffic: Traffic::default(),
    });
    subject.0.get_or_init(|| node.clone());
    subject.1.recovered.get_or_init(|| ());
    node.storage.image().populate_in_background(node.options.populating_threads);
    let network = pin!(futures_util::future::join(node.accept_forever(&listener), node.beat_forever()));
    match select(select(pin!(node.storage.run(&disk)), pin!(node.dismissed())), network).await {
        Either::Left((failure, _)) => failure.factor_first().0,
        Either::Right(((never, _), _)) => Ok(never),
    }
}

impl Node {
    async fn accept_forever(self: &Rc<Node>, listener: &Listener) -> Infallible {
        let pending_callers = PendingCallers::new(MOST_UNPROVEN);
        let (login_delays, salt) = (Rc::new(LoginDelays::default()), tenure_host::random());
        loop {
            pending_callers.make_room().await;
            match listener.accept().await {
                Ok((_, peer)) if self.connections.borrow().len() >= MOST_CONNECTIONS => {
                    self.warn(Some(peer), &"too many connections")
                }
                Ok((stream, peer)) => {
                    let (node, secrets) = (self.clone(), self.options.secrets.clone());
                    let login_delays = login_delays.clone();
                    let admission = pending_callers.attend(HANDSHAKE_PATIENCE, async move {
                        handshake::admit(&stream, &secrets, login_delays.of(peer, salt))
                            .await
                            .map(|admitted| (stream, admitted))
                    });
                    tenure_host::spawn(async move {
                        match admission.await.unwrap_or(Err(ConnectError::TimedOut)) {
                            Ok((stream, admitted)) => node.attend(&stream, peer, admitted).await,
                            // Port probes and health checks connect and leave.
                            Err(ConnectError::Network(_)) => {}
                            Err(error) => node.warn(Some(peer), &error),
                        }
                    });
                }
                Err(error) => {
                    self.warn(None, &error);
                    tenure_host::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn attend(&self, stream: &Stream, peer: IpAddr, admitted: handshake::Admitted) {
        if let Some(predecessor) = self.connections.borrow().get(&admitted.replaces) {
            hooks::probe("memory: a connection replaced one that was still open");
            predecessor.close();
        }
        let replies = Rc::new(Replies::new(&admitted.welcome(&self.storage.greeting())));
        self.connections.borrow_mut().insert(admitted.name, replies.clone());
        let work = futures_util::future::try_join(
            requests::receive(self, stream, &replies),
            replies.send(self, stream),
        );
        // The flag is tested first, so a replaced connection applies nothing more.
        if let Either::Right((Err(error), _)) = select(pin!(replies.closed()), pin!(work)).await
            && error.kind() == std::io::ErrorKind::InvalidData
        {
            self.warn(Some(peer), &error);
        }
        replies.close();
        self.connections.borrow_mut().remove(&admitted.name);
    }

    async fn beat_forever(&self) -> Infallible {
        loop {
            tenure_host::sleep(HEARTBEAT_INTERVAL).await;
            self.connections.borrow().values().for_each(|replies| replies.beat(self.storage.synced_count()));
        }
    }

    /// C24: a summons proves nothing, since anyone with the secret can write one.
    async fn dismissed(self: &Rc<Node>) -> Result<Infallible, Error> {
        let Some(is_dispensable) = self.options.is_dispensable else { return std::future::pending().await };
        let node = self.clone();
        let read: ReadArray = Rc::new(move |range| {
            let is_there = range.end as u64 <= node.options.size && node.storage.is_loaded(&range);
            is_there.then(|| node.storage.image().read(&range).to_vec())
        });
        let mut answered = None;
        loop {
            tenure_host::sleep(SUMMONS_INTERVAL).await;
            let summons = read(0..2 * SUMMONS.len()).filter(|stamp| stamp.starts_with(&SUMMONS));
            if summons.is_some() && summons != answered {
                answered = summons;
                if is_dispensable(read.clone(), self.options.secrets.clone()).await {
                    return Err(Error::Dismissed);
                }
            }
        }
    }

    /// At most once a second, so that a stranger cannot fill the log.
    fn warn(&self, peer: Option<IpAddr>, reason: &dyn std::fmt::Display) {
        if tenure_host::now() >= self.quiet_until.get() {
            self.quiet_until.set(tenure_host::now() + WARNING_INTERVAL);
            tracing::warn!(peer = peer.map(tracing::field::display), %reason, "dropped a connection");
        }
    }
}
