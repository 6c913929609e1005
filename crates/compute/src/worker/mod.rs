//! The state of a node. The layers above act on it.

pub mod channels;
pub mod counters;
pub mod doubts;
pub mod lanes;
pub mod maps;
pub mod placement;
pub mod recent_writes;
mod scratch;
pub mod waking;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use tenure_control::Control;
use tenure_host::{Instant, now};
use tenure_pool::Pool;
use tenure_resp::{Protocol, Reply};
use tenure_store::Store;

use self::channels::Channels;
use self::counters::Counters;
use self::doubts::Doubts;
use self::lanes::Lanes;
use self::maps::Maps;
use self::placement::Placement;
use self::recent_writes::RecentWrites;
use self::scratch::Scratch;
use self::waking::Waking;
use crate::client::{Clients, Connection};
use crate::heat::Heat;
use crate::latency::Latencies;
use crate::operation::{Operation, Origin};
use crate::shared::Shared;
use crate::shared::slow_log::Sampler;
use crate::work::Work;

/// An operation that the worker's own store has. The store calls back into `execution`.
pub struct Submitted {
    pub worker: Weak<Worker>,
    pub operation: Box<Operation>,
}

pub struct Worker {
    pub node: Rc<Shared>,
    pub started: Instant,
    pub leaving: Cell<bool>,
    pub cut_off_until: Cell<Instant>,
    pub pool: Pool,
    pub store: Store<Submitted>,
    pub control: Control,
    pub clients: Clients,
    pub placement: Placement,
    pub lanes: Lanes,
    pub channels: Channels,
    pub doubts: Doubts,
    pub recent_writes: RecentWrites,
    pub waking: Waking,
    pub maps: Maps,
    pub heat: Rc<Heat>,
    pub counters: Counters,
    pub latencies: Latencies,
    pub slow_requests: Sampler,
    pub max_value_bytes: usize,
    pub scratch: RefCell<Scratch>,
}

impl Worker {
    /// See `forward::cut_off`.
    pub fn is_cut_off(&self) -> bool {
        now() < self.cut_off_until.get() && self.control.has_fallen_silent()
    }

    /// Whether to forward this client's requests, because a redirect would make it fetch a map.
    pub fn owes_announcement(&self, connection: &Connection) -> bool {
        self.leaving.get() && connection.session.borrow().awaits_announcement
    }

    /// False for a write that another node may have given up on.
    #[inline]
    pub fn may_run(&self, operation: &Operation) -> bool {
        operation.permit.as_ref().is_none_or(|permit| self.node.fences.honours(permit, operation.partition))
    }

    /// Takes work on.
    #[inline]
    pub fn operation(
        &self,
        origin: Origin,
        work: Work,
        protocol: Protocol,
        slot: u16,
        session: u64,
    ) -> Box<Operation> {
        let (partition, serial) = (self.pool.partition_of(slot), self.lanes.next_serial());
        Operation::new(origin, work, protocol, slot, partition, session, serial)
    }

    #[inline]
    pub fn encode(&self, protocol: Protocol, write: impl FnOnce(&mut Reply<'_>)) -> Bytes {
        self.scratch.borrow_mut().fill(|buffer| write(&mut Reply::new(buffer, protocol)))
    }

    pub fn encode_error(&self, message: impl std::fmt::Display) -> Bytes {
        self.encode(Protocol::Resp2, |reply| reply.error(message))
    }
}
