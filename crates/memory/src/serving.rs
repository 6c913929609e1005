//! The node's network side: accepts connections, and ties them to the storage.

mod door;
mod lookahead;
mod metrics;
mod pacer;
mod pipe;
mod ports;
mod replies;
mod requests;
mod trunk;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, LocalBoxFuture, join3, select};
use tenure_host::{Listener, hooks, monitoring};
use tenure_verbs::buffers::Conduit;
use tenure_verbs::handshake::Kin;
use tenure_verbs::wire::{HEARTBEAT_INTERVAL, Reply, Status};
use tenure_verbs::{SUMMONS, Secrets};
use zerocopy::IntoBytes;

use self::door::Door;
pub use self::metrics::Standing;
use self::metrics::{Subject, Traffic};
use self::pacer::Pacer;
use self::pipe::{Bell, Pipe};
use self::ports::{Caller, Shortcut};
pub use self::ports::{Lobby, Ports};
use self::replies::Replies;
use crate::storage::{self, Storage};
use crate::{Disk, Error};

const SUMMONS_INTERVAL: Duration = Duration::from_secs(1);

/// Where a node's connections come from.
pub enum Entrance {
    Listener(Listener),
    /// From the process's [`Ports`].
    Lobby(Lobby),
}

impl From<Listener> for Entrance {
    fn from(listener: Listener) -> Entrance {
        Entrance::Listener(listener)
    }
}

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
    traffic: Traffic,
    shortcut: Arc<Shortcut>,
    has_ended: Cell<bool>,
}

/// C2: port threads outlive a boot, and would go on confirming its leases from its image.
struct EndOfBoot(Rc<Node>);

impl Drop for EndOfBoot {
    fn drop(&mut self) {
        if !hooks::sabotaged("C2.view") {
            self.0.shortcut.view.close();
        }
        self.0.has_ended.set(true);
        self.0.connections.borrow().values().for_each(|replies| replies.close());
    }
}

/// Recovers the array and serves it, on the current runtime, until the disk fails. Its connections then close.
///
/// A new disk's areas hold zeros: [`crate::image_area_bytes`] in the image, and eight blocks or more in the
/// journal. A mutation that carries more than a quarter of the journal is refused as out of range.
pub async fn serve(
    entrance: impl Into<Entrance>,
    disk: impl Disk,
    options: Options,
) -> Result<Infallible, Error> {
    serve_monitored(entrance.into(), None, Arc::default(), disk, options).await
}

/// As [`serve`], with metrics and health checks on `monitor`.
pub async fn serve_monitored(
    entrance: Entrance,
    monitor: Option<Listener>,
    standing: Arc<Standing>,
    disk: impl Disk,
    options: Options,
) -> Result<Infallible, Error> {
    let subject = Subject(Rc::default(), standing);
    if let Some(monitor) = monitor {
        tenure_host::spawn(monitoring::serve(monitor, subject.clone()));
        tenure_host::spawn(subject.clone().tell_of_traffic());
    }
    let storage = storage::recover(&disk, options.size).await?;
    let view = storage.image().view().clone();
    let node = Rc::new(Node {
        storage,
        shortcut: Arc::new(Shortcut { view, size: options.size, reads: 0.into(), bytes_out: 0.into() }),
        inbound: options.bandwidth_bits.map(Pacer::start),
        outbound: options.bandwidth_bits.map(Pacer::start),
        options,
        connections: RefCell::default(),
        traffic: Traffic::default(),
        has_ended: Cell::new(false),
    });
    let _end_of_boot = EndOfBoot(node.clone());
    subject.0.get_or_init(|| node.clone());
    subject.1.recovered.get_or_init(|| ());
    node.storage.image().populate_in_background(node.options.populating_threads);
    let network = pin!(join3(node.accept_forever(entrance), node.beat_forever(), node.open_view()));
    match select(select(pin!(node.storage.run(&disk)), pin!(node.dismissed())), network).await {
        Either::Left((failure, _)) => failure.factor_first().0,
        Either::Right(((never, ..), _)) => Ok(never),
    }
}

impl Node {
    async fn accept_forever(self: &Rc<Node>, entrance: Entrance) -> Infallible {
        let node = self.clone();
        match entrance {
            Entrance::Listener(listener) => {
                let door = Door::new(self.options.secrets.clone());
                door.accept_forever(listener, async move |stream, admitted| {
                    let welcome = |greeting: &[u8]| admitted.welcome(greeting, Kin::default());
                    node.attend(&stream, 0, [admitted.name, admitted.replaces], welcome).await
                })
                .await
            }
            Entrance::Lobby(lobby) => {
                let (bell, mut callers) = (Bell::of_this_thread(), Vec::new());
                loop {
                    lobby.0.receive(&mut callers).await;
                    callers
                        .drain(..)
                        .for_each(|caller| tenure_host::spawn(node.clone().receive(caller, bell.clone())));
                }
            }
        }
    }

    async fn receive(self: Rc<Node>, caller: Caller, bell: Bell) {
        let Caller { end, strand, tag, name, replaces, shortcut } = caller;
        if self.options.delay.is_zero() && self.options.bandwidth_bits.is_none() {
            shortcut.get_or_init(|| self.shortcut.clone());
        }
        let welcome = |greeting: &[u8]| {
            let reply =
                Reply::new(Status::Done, strand, tag, greeting.len() as u32, self.storage.synced_count());
            [reply.as_bytes(), greeting].concat()
        };
        // Its port thread passes on only whole and well-formed verbs.
        _ = self.attend(&Pipe { end, bell }, strand, [name, replaces], welcome).await;
    }

    async fn attend(
        &self,
        conduit: &dyn Conduit,
        strand: u8,
        [name, replaces]: [u128; 2],
        welcome: impl FnOnce(&[u8]) -> Vec<u8>,
    ) -> io::Result<()> {
        if self.has_ended.get() {
            return Ok(());
        }
        if let Some(predecessor) = self.connections.borrow().get(&replaces) {
            hooks::probe("memory: a connection replaced one that was still open");
            predecessor.close();
        }
        let replies = Rc::new(Replies::new(strand, &welcome(&self.storage.greeting().counted())));
        self.connections.borrow_mut().insert(name, replies.clone());
        let work = futures_util::future::try_join(
            requests::receive(self, conduit, &replies),
            replies.send(self, conduit),
        );
        // The flag is tested first, so a replaced connection applies nothing more.
        let outcome = match select(pin!(replies.closed()), pin!(work)).await {
            Either::Right((Err(error), _)) => Err(error),
            _ => Ok(()),
        };
        replies.close();
        self.connections.borrow_mut().remove(&name);
        outcome
    }

    async fn open_view(&self) {
        self.storage.progress.until(|| self.storage.unloaded_bytes() == 0).await;
        self.shortcut.view.open(self.storage.synced_count());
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
}
