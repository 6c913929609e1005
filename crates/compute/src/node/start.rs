//! Putting a worker together, and starting its standing tasks.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use tenure_control::{AddressTooLong, Control, Identity};
use tenure_host::{now, spawn};
use tenure_pool::{Leases, Pool};
use tenure_store::Store;

use super::address_conflicts;
use super::holder::StoreHolder;
use crate::client::Clients;
use crate::flight::Flight;
use crate::heat::Heat;
use crate::latency::Latencies;
use crate::shared::Shared;
use crate::shared::slow_log::Sampler;
use crate::worker::Worker;
use crate::worker::channels::Channels;
use crate::worker::counters::Counters;
use crate::worker::doubts::Doubts;
use crate::worker::lanes::Lanes;
use crate::worker::maps::Maps;
use crate::worker::placement::Placement;
use crate::worker::waking::Waking;
use crate::{forward, routing, serving};

pub fn start_worker(node: Rc<Shared>, pool: Pool) -> Result<Rc<Worker>, AddressTooLong> {
    let (config, leases) = (&node.config, Leases::new(pool.clone()));
    let options = tenure_store::Options { cache_bytes: config.cache_bytes, ..config.store.clone() };
    let store = Store::new(pool.clone(), leases.clone(), options);
    let heat = Rc::new(Heat::default());
    let holder = StoreHolder { store: store.clone(), heat: heat.clone(), node: node.clone() };
    let identity = Identity { node: node.id(), address: config.advertise.clone(), thread: 0, threads: 1 };
    let control = Control::start(pool.clone(), leases, holder, identity, node.process.planner.clone())?;
    let partitions = pool.layout().partitions as usize;
    let worker = Rc::new(Worker {
        started: now(),
        leaving: Cell::new(false),
        cut_off_until: Cell::default(),
        clients: Clients::new(config.client_buffer_bytes, Flight::new(store.outlet())),
        placement: Placement::new(control.view(), partitions),
        lanes: Lanes::new(partitions),
        channels: Channels::new(),
        doubts: Doubts::default(),
        recent_writes: Default::default(),
        waking: Waking::default(),
        maps: Maps::default(),
        counters: Counters::default(),
        latencies: Latencies::default(),
        slow_requests: Sampler::new(config.slowlog_threshold),
        max_value_bytes: store.limits().value_bytes,
        scratch: RefCell::default(),
        pool,
        store,
        control,
        heat,
        node,
    });
    serving::start(&worker);
    spawn(routing::follow_changes(worker.clone()));
    spawn(routing::retry_stalled_lanes(worker.clone()));
    spawn(routing::answer_doubts(worker.clone()));
    forward::start(&worker);
    if worker.node.config.advertise_is_indirect {
        spawn(address_conflicts::leave_when_replaced(worker.clone()));
    }
    Ok(worker)
}
