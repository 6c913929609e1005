//! One lane a partition keeps its operations in order while the partition moves.
//!
//! S16, and the same order for a worker's own clients:
//! - Everything that a lane has in flight went the same way, and is run there in the order sent.
//! - Once one operation comes back not applied, none sent after it is applied either. The lane is *closed*,
//!   which this worker's store sees when it executes; a remote worker closes the lane's *generation*.
//! - A lane that is closed, has nowhere to send, or has a new destination *stalls*: it holds new operations
//!   until those in flight are back, and then sends all it holds again, oldest first, as a new generation.
//! - So work is sent twice only after an explicit "not applied".

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Instant, Signal, hooks, now, timeout};
use tenure_pool::PartitionId;

use super::placement::Outlook;
use crate::forward::Channel;
use crate::operation::{Answer, Operation, Operations, Origin};
use crate::worker::Worker;

/// Long enough for a takeover, and short enough to leave a retry within the promised 5 s.
const HOLD_ALONE: Duration = Duration::from_secs(3);
/// While the home is out of reach, the owner's lane and its store may each hold the request again.
const HOLD_WITHOUT_HOME: Duration = Duration::from_secs(1);
/// Replies are in order, so a held request also holds up those pipelined behind it. That is better than an
/// error for the moment that a planned move takes...
const HOLD_DURING_MOVE: Duration = Duration::from_secs(1);
/// ...but not for the length of a takeover.
const HOLD_DURING_TAKEOVER: Duration = Duration::ZERO;
/// How long a lane that has a new destination waits for the answers that the old one owes.
const DRAIN_PATIENCE: Duration = Duration::from_millis(500);
const TICK: Duration = Duration::from_millis(1);
const SHORTEST_PAUSE: Duration = Duration::from_micros(200);
const LONGEST_PAUSE: Duration = Duration::from_millis(20);
const TRY_AGAIN: Bytes = Bytes::from_static(b"-TRYAGAIN the slot is changing owner; nothing was changed\r\n");

#[derive(Clone, Default)]
enum Way {
    #[default]
    Here,
    Through(Rc<Channel>),
}

impl Way {
    fn is(&self, other: &Way) -> bool {
        match (self, other) {
            (Way::Here, Way::Here) => true,
            (Way::Through(one), Way::Through(other)) => Rc::ptr_eq(one, other),
            _ => false,
        }
    }
}

#[derive(Clone, Default)]
struct Lane {
    way: Way,
    in_flight: u32,
    generation: u32,
    closed: bool,
    stalled: bool,
    try_receiver: bool,
}

struct Stall {
    began: Instant,
    held: Operations,
    not_before: Instant,
}

pub struct Lanes {
    lanes: RefCell<Vec<Lane>>,
    stalls: RefCell<BTreeMap<PartitionId, Stall>>,
    attention_wanted: Signal,
    serial: Cell<u64>,
}

impl Lanes {
    pub fn new(partitions: usize) -> Lanes {
        Lanes {
            lanes: RefCell::new(vec![Lane::default(); partitions]),
            stalls: RefCell::default(),
            attention_wanted: Signal::default(),
            serial: Cell::new(0),
        }
    }

    #[inline]
    pub fn next_serial(&self) -> u64 {
        self.serial.replace(self.serial.get() + 1)
    }

    #[inline]
    pub fn is_closed(&self, partition: PartitionId) -> bool {
        self.with(partition, |lane| lane.closed)
    }

    pub fn held_count(&self) -> usize {
        self.stalls.borrow().values().map(|stall| stall.held.len()).sum()
    }

    /// Ends the pauses between tries, because there is news.
    pub(super) fn retry_now(&self) {
        self.stalls.borrow_mut().values_mut().for_each(|stall| stall.not_before = Instant::default());
        self.attention_wanted.notify();
    }

    #[inline]
    fn with<T>(&self, partition: PartitionId, action: impl FnOnce(&mut Lane) -> T) -> T {
        action(&mut self.lanes.borrow_mut()[usize::from(partition)])
    }

    /// `operation` is one to hold.
    #[cold]
    fn stall(&self, partition: PartitionId, operation: Option<Box<Operation>>) {
        let mut stalls = self.stalls.borrow_mut();
        let stall = stalls.entry(partition).or_insert_with(|| Stall {
            began: now(),
            held: Vec::new(),
            not_before: Instant::default(),
        });
        if let Some(mut operation) = operation {
            let now = now();
            if let Some(since) = operation.held_since {
                let pause = ((now - since) / 8).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
                stall.not_before = stall.not_before.max(now + pause);
            }
            operation.held_since.get_or_insert(now);
            stall.held.push(operation);
        }
        if !self.with(partition, |lane| std::mem::replace(&mut lane.stalled, true)) {
            self.attention_wanted.notify();
        }
    }
}

/// Sends an operation on its way, or holds it. It is concluded exactly once, perhaps before this returns.
#[inline]
pub fn submit(worker: &Rc<Worker>, operation: Box<Operation>) {
    let partition = operation.partition;
    if must_go_back(worker, &operation) {
        return operation.conclude(worker, Answer::Returned);
    }
    let way = way_for(worker, partition);
    let admitted = worker.lanes.with(partition, |lane| {
        let way = way.filter(|way| !lane.stalled && (lane.in_flight == 0 || lane.way.is(way)))?;
        lane.way = way.clone();
        lane.in_flight += 1;
        Some((way, lane.generation))
    });
    match admitted {
        Some((Way::Here, _)) => operation.run_here(worker),
        Some((Way::Through(channel), generation)) => channel.send(worker, operation, generation),
        None => worker.lanes.stall(partition, Some(operation)),
    }
}

/// Takes back an operation that was in flight.
#[inline]
pub fn settle(worker: &Worker, operation: Box<Operation>, answer: Answer) {
    let (lanes, partition) = (&worker.lanes, operation.partition);
    let not_applied = matches!(answer, Answer::Returned | Answer::Refused(_));
    let closes = not_applied && !hooks::sabotaged("S16.order");
    let is_drained = lanes.with(partition, |lane| {
        lane.in_flight -= 1;
        lane.closed |= closes;
        lane.stalled && lane.in_flight == 0
    });
    if is_drained {
        lanes.attention_wanted.notify();
    }
    if matches!(answer, Answer::Returned) {
        hooks::probe("compute: work came back from the wrong place");
        return lanes.stall(partition, Some(operation));
    }
    if not_applied {
        lanes.stall(partition, None);
    }
    operation.conclude(worker, answer);
}

#[inline]
fn way_for(worker: &Rc<Worker>, partition: PartitionId) -> Option<Way> {
    match worker.node.servers.thread_of(partition) {
        Some(thread) if thread == worker.thread => Some(Way::Here),
        Some(thread) => Some(Way::Through(worker.channels.sibling(thread).clone())),
        None => {
            let try_receiver = worker.lanes.with(partition, |lane| lane.try_receiver);
            let node = worker.placement.remote_server(worker, partition, try_receiver)?;
            worker.channels.peer(worker, node).map(Way::Through)
        }
    }
}

/// Only the worker that has the client looks beyond its own node, and a sibling's work is not passed on. So
/// forwarding cannot loop, and two lanes cannot each wait for work that the other holds.
#[inline]
fn must_go_back(worker: &Worker, operation: &Operation) -> bool {
    let Origin::Remote(requester) = &operation.origin else { return false };
    let server = worker.node.servers.thread_of(operation.partition);
    server.is_none_or(|thread| thread != worker.thread && requester.is_sibling)
        || requester.is_shut_out(operation.partition)
}

pub async fn tend_stalled_lanes(worker: Rc<Worker>) {
    let lanes = &worker.lanes;
    loop {
        lanes.attention_wanted.until(|| !lanes.stalls.borrow().is_empty()).await;
        let stalled: Vec<PartitionId> = lanes.stalls.borrow().keys().copied().collect();
        let soonest = stalled.into_iter().map(|partition| tend(&worker, partition)).min();
        timeout(soonest.unwrap_or(TICK), lanes.attention_wanted.notified()).await;
    }
}

/// Returns how soon the lane needs tending again, if it is still stalled.
fn tend(worker: &Rc<Worker>, partition: PartitionId) -> Duration {
    let (lanes, now) = (&worker.lanes, now());
    let Some(mut stall) = lanes.stalls.borrow_mut().remove(&partition) else { return TICK };
    stall.held.sort_by_key(|operation| operation.serial);
    let outlook = worker.placement.outlook(worker, partition);
    worker.control.doubt(partition);
    let mut held = Vec::with_capacity(stall.held.len());
    for operation in stall.held {
        match verdict(worker, &operation, now, outlook) {
            Some(answer) => operation.conclude(worker, answer),
            None => held.push(operation),
        }
    }

    stop_waiting_for_a_former_owner(worker, partition, stall.began);
    let is_ready = lanes.with(partition, |lane| lane.in_flight == 0) && now >= stall.not_before;
    if !is_ready || !held.is_empty() && way_for(worker, partition).is_none() {
        lanes.stalls.borrow_mut().insert(partition, Stall { held, ..stall });
        return if now < stall.not_before { TICK.min(stall.not_before - now) } else { TICK };
    }
    lanes.with(partition, |lane| {
        let (generation, try_receiver) = (lane.generation.wrapping_add(1), lane.try_receiver != lane.closed);
        *lane = Lane { generation, try_receiver, ..Lane::default() };
    });
    for operation in held {
        // One that is refused at once passes that on to those behind it.
        match inherited_refusal(&operation) {
            Some(refusal) => operation.conclude(worker, refusal),
            None => submit(worker, operation),
        }
    }
    SHORTEST_PAUSE
}

/// One that is cut off from a memory node may take seconds to answer, and its heir's clients would wait too.
fn stop_waiting_for_a_former_owner(worker: &Rc<Worker>, partition: PartitionId, stalled_at: Instant) {
    let awaited = worker.lanes.with(partition, |lane| (lane.in_flight > 0).then(|| lane.way.clone()));
    if let Some(awaited @ Way::Through(channel)) = &awaited
        && channel.quiet_since.get().map_or(stalled_at, |since| since.min(stalled_at)).elapsed()
            >= DRAIN_PATIENCE
        && way_for(worker, partition).is_some_and(|way| !way.is(awaited))
    {
        channel.given_up.set(true);
    }
}

/// Why a held operation should wait no longer, if it should not.
fn verdict(worker: &Worker, operation: &Operation, now: Instant, outlook: Outlook) -> Option<Answer> {
    if must_go_back(worker, operation) {
        return Some(Answer::Returned);
    }
    let patience = match &operation.origin {
        // It may have sent the request elsewhere since, and newer ones after it.
        Origin::Client(connection, _)
            if connection.is_closed() || connection.has_hung_up() && !outlook.is_expected_here =>
        {
            Duration::ZERO
        }
        // A request for a watched slot cannot be tried again, so it gets the full wait.
        Origin::Client(connection, ticket)
            if connection.has_requests_after(*ticket)
                && connection.session.borrow().watched_slot() != Some(operation.slot) =>
        {
            if outlook.is_expected_soon { HOLD_DURING_MOVE } else { HOLD_DURING_TAKEOVER }
        }
        _ if worker.pool.seat_failure(operation.partition).is_some() => HOLD_WITHOUT_HOME,
        _ => HOLD_ALONE,
    };
    if operation.held_since.is_some_and(|since| now - since >= patience) {
        hooks::probe("compute: a request was held for too long");
        return Some(Answer::Refused(explain_wait(worker, operation.partition)));
    }
    inherited_refusal(operation)
}

/// S15: a partition that has no owner because of a memory node says so. Its log may be on any of them.
fn explain_wait(worker: &Worker, partition: PartitionId) -> Bytes {
    let pool = &worker.pool;
    let refused = || {
        pool.members().into_iter().find_map(|member| {
            pool.failure(member).filter(|failure| failure.is_permanent() && pool.needs_witnesses())
        })
    };
    match pool.seat_failure(partition).or_else(refused).or_else(|| pool.silence(partition)) {
        Some(cause) => worker.encode_error(format_args!("TRYAGAIN nothing was changed: {cause}")),
        None => TRY_AGAIN,
    }
}

fn inherited_refusal(operation: &Operation) -> Option<Answer> {
    let Origin::Client(connection, ticket) = &operation.origin else { return None };
    connection.refusals.borrow().inherited_by(operation.slot, *ticket).map(Answer::Refused)
}
