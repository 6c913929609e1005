//! A front's state. The layers above act on it.

pub mod catalog;
pub mod channels;
pub mod costs;
pub mod counters;
pub mod doubts;
mod entrance;
pub mod feeds;
mod gateways;
pub mod lanes;
pub mod maps;
pub mod outbox;
pub mod placement;
pub mod slow_log;
pub mod subscriptions;
mod sweepers;
pub mod waiters;
pub mod waking;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Instant, Signal, TimeSlice, now};
use tenure_orders::{Layout, Order, RecentWrites, Routes, Scratch, Work};
use tenure_resp::{Protocol, Reply};
use tenure_users::Denial;

use self::catalog::CatalogCopy;
use self::channels::Channels;
use self::costs::Costs;
use self::counters::Counters;
use self::doubts::Doubts;
use self::entrance::Entrance;
use self::feeds::Feeds;
use self::gateways::Gateways;
use self::lanes::Lanes;
use self::maps::Maps;
use self::outbox::Outbox;
use self::placement::Placement;
use self::slow_log::SlowLog;
use self::subscriptions::Subscriptions;
use self::sweepers::Sweepers;
use self::waiters::Waiters;
use self::waking::Waking;
use crate::backend::Backend;
use crate::client::{Clients, Connection};
use crate::config::Config;
use crate::flight::Flight;
use crate::heat::Heat;
use crate::latency::Latencies;
use crate::operation::Batch;

pub struct Front {
    pub config: Config,
    pub(crate) layout: Layout,
    pub(crate) backend: Rc<dyn Backend>,
    /// The backend's next batch.
    pub(crate) batch: RefCell<Batch>,
    pub(crate) batch_begun: Signal,
    pub(crate) started: Instant,
    pub leaving: Cell<bool>,
    pub(crate) cut_off_until: Cell<Instant>,
    pub(crate) clients: Clients,
    pub(crate) placement: Placement,
    pub(crate) entrance: Entrance,
    pub(crate) lanes: Lanes,
    /// S23: the writes that have left on channels, by their connections.
    pub(crate) sent_writes: RecentWrites,
    pub(crate) channels: Channels,
    pub(crate) doubts: Doubts,
    pub(crate) feeds: Feeds,
    pub(crate) topics_changed: Signal,
    pub(crate) waiters: Waiters,
    pub(crate) subscriptions: Subscriptions,
    pub(crate) outbox: Outbox,
    pub(crate) catalog: CatalogCopy,
    pub(crate) waking: Waking,
    pub(crate) maps: Maps,
    pub(crate) sweepers: Sweepers,
    pub heat: Rc<Heat>,
    pub(crate) counters: Counters,
    pub(crate) latencies: Latencies,
    pub(crate) slow_log: SlowLog,
    pub costs: Costs,
    pub gateways: Gateways,
    /// S91: shared by all long checks of names against users' rules.
    pub(crate) matching: TimeSlice,
    scratch: Scratch,
}

impl Front {
    pub(crate) fn new(config: Config, routes: Routes, heat: Rc<Heat>, backend: Rc<dyn Backend>) -> Front {
        let partitions = config.layout.partitions.into();
        Front {
            layout: config.layout,
            batch: RefCell::default(),
            batch_begun: Signal::default(),
            started: now(),
            leaving: Cell::new(false),
            cut_off_until: Cell::default(),
            clients: Clients::new(config.client_buffer_bytes, Flight::new(backend.clone())),
            placement: Placement::new(routes, partitions),
            entrance: Entrance::default(),
            lanes: Lanes::new(partitions),
            sent_writes: RecentWrites::new(config.layout.partitions),
            channels: Channels::new(),
            doubts: Doubts::default(),
            feeds: Feeds::default(),
            topics_changed: Signal::default(),
            waiters: Waiters::default(),
            subscriptions: Subscriptions::default(),
            outbox: Outbox::new(),
            catalog: CatalogCopy::default(),
            waking: Waking::default(),
            maps: Maps::default(),
            sweepers: Sweepers::default(),
            counters: Counters::default(),
            latencies: Latencies::default(),
            slow_log: SlowLog::new(config.slowlog_threshold),
            costs: Costs::default(),
            gateways: Gateways::default(),
            matching: TimeSlice::default(),
            scratch: Scratch::default(),
            config,
            backend,
            heat,
        }
    }

    /// The error says why clients should not be sent here.
    pub fn readiness(&self) -> Result<(), &'static str> {
        let routes = self.placement.routes();
        if self.leaving.get() {
            Err("leaving")
        } else if self.is_cut_off() {
            Err("cut off from the pool")
        } else if !self.config.is_gateway() && !routes.is_alive(self.config.id) {
            Err("not yet in the plan")
        } else {
            routes.is_complete.then_some(()).ok_or("some slots have no owner")
        }
    }

    pub fn routes(&self) -> Rc<Routes> {
        self.placement.routes().clone()
    }

    pub fn routes_changed(&self) -> &Signal {
        &self.placement.changed
    }

    /// How long its clients may go on with their slot maps.
    pub fn map_life(&self) -> Duration {
        self.clients.longest_map_life()
    }

    /// See `forward::cut_off`.
    pub(crate) fn is_cut_off(&self) -> bool {
        now() < self.cut_off_until.get() && self.backend.has_fallen_silent()
    }

    /// Whether to forward this client's requests, because a redirect would make it fetch a map.
    pub(crate) fn owes_announcement(&self, connection: &Connection) -> bool {
        self.leaving.get() && connection.session.borrow().awaits_announcement
    }

    #[inline]
    pub(crate) fn order(&self, work: Work, protocol: Protocol, slot: u16, session: u64) -> Order {
        Order {
            work,
            protocol,
            slot,
            partition: self.layout.partition_of(slot),
            session,
            generation: 0,
            sending: None,
        }
    }

    #[inline]
    pub(crate) fn encode(&self, protocol: Protocol, write: impl FnOnce(&mut Reply<'_>)) -> Bytes {
        self.scratch.encode(protocol, write)
    }

    pub(crate) fn log_denial(
        &self,
        connection: &Connection,
        denial: Denial,
        context: &'static str,
        user: &[u8],
    ) {
        let client = connection.describe(tenure_host::now());
        self.config.acl.denials().note(denial, context, user, client, tenure_host::wall_ms());
    }

    pub(crate) fn encode_error(&self, message: impl std::fmt::Display) -> Bytes {
        self.scratch.error(message)
    }
}
