//! Putting a worker together, and starting its standing tasks.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use tenure_control::{AddressTooLong, Control, Identity};
use tenure_host::{Mailbox, TimeSlice, next_turn, now, spawn};
use tenure_pool::{Leases, Pool};
use tenure_store::Store;

use super::address_conflicts;
use super::holder::StoreHolder;
use crate::channel::message::Message;
use crate::client::Clients;
use crate::flight::Flight;
use crate::heat::Heat;
use crate::latency::Latencies;
use crate::shared::Shared;
use crate::shared::slow_log::Sampler;
use crate::worker::channels::Channels;
use crate::worker::counters::Counters;
use crate::worker::doubts::Doubts;
use crate::worker::lanes::Lanes;
use crate::worker::maps::Maps;
use crate::worker::placement::Placement;
use crate::worker::waking::Waking;
use crate::worker::{Postboxes, ThreadMessage, Worker};
use crate::{forward, routing, serving};

const MANY_KEYS: usize = 1000;
const MESSAGES_PER_TURN: usize = 1024;

pub fn start_worker(
    node: Arc<Shared>,
    thread: u16,
    pool: Pool,
    postboxes: Postboxes,
    inbox: Mailbox<ThreadMessage>,
) -> Result<Rc<Worker>, AddressTooLong> {
    let config = &node.config;
    let threads = config.threads as u16;
    let leases = Leases::new(pool.clone());
    let cache_bytes = config.cache_bytes / config.threads;
    let options = tenure_store::Options { cache_bytes, ..config.store.clone() };
    let store = Store::new(pool.clone(), leases.clone(), options);
    let heat = Rc::new(Heat::default());
    let holder = StoreHolder { store: store.clone(), heat: heat.clone(), node: node.clone() };
    let identity = Identity { node: node.id(), address: config.advertise.clone(), thread, threads };
    let control = Control::start(pool.clone(), leases, holder, identity, node.planner.clone())?;
    let partitions = pool.layout().partitions as usize;
    let worker = Rc::new(Worker {
        thread,
        started: now(),
        leaving: Cell::new(false),
        cut_off_until: Cell::default(),
        clients: Clients::new(config.client_buffer_bytes, Flight::new(store.outlet(), config.threads)),
        placement: Placement::new(control.view(), partitions),
        lanes: Lanes::new(partitions),
        channels: Channels::new(threads),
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
        postboxes,
    });
    serving::start(&worker);
    spawn(routing::follow_changes(worker.clone()));
    spawn(routing::retry_stalled_lanes(worker.clone()));
    spawn(routing::answer_doubts(worker.clone()));
    forward::start(&worker);
    spawn(read_inbox(worker.clone(), inbox));
    if thread == 0 && worker.node.config.advertise_is_indirect {
        spawn(address_conflicts::leave_when_replaced(worker.clone()));
    }
    Ok(worker)
}

async fn read_inbox(worker: Rc<Worker>, mailbox: Mailbox<ThreadMessage>) {
    let (mut received, mut since_yield, time_slice) = (Vec::new(), 0, TimeSlice::default());
    loop {
        mailbox.receive(&mut received).await;
        for item in received.drain(..) {
            if time_slice.seems_over() || names_many_keys(&item) && time_slice.is_over() {
                time_slice.next().await;
            }
            match item {
                ThreadMessage::Forwarded { from, posted, message } => {
                    forward::receive_from_sibling(&worker, from, posted, message)
                }
                ThreadMessage::Run(callback) => callback(&worker),
            }
            since_yield += 1;
            if since_yield == MESSAGES_PER_TURN {
                since_yield = 0;
                next_turn().await;
            }
        }
    }
}

/// Then even taking it on is slow.
#[inline]
fn names_many_keys(item: &ThreadMessage) -> bool {
    matches!(item, ThreadMessage::Forwarded { message: Message::Order(order), .. } if order.work.key_count() > MANY_KEYS)
}
